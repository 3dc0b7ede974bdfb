//! Every way in which a schedule can depart from the default one.

use gerrow_harness::{DeviceMessage, Request, SurfaceRestart};
use gerrow_protocol::EXECUTION_WINDOW_FRAMES;
use gerrow_protocol::node::Action;
use gerrow_record::{CommandId, FRAME_NS, Process, ProcessSet, Role};

use crate::HOP_NS;
use crate::adversary::Forgery;
use crate::environment::{Links, Packet, Traffic};
use crate::state::{State, Step};

/// Outlasts a command's window and the missed frames that enter the safe state.
const LONG_DELAY_NS: i64 = (EXECUTION_WINDOW_FRAMES as i64 + 1) * FRAME_NS;
/// Outlasts a command's validity, and the gateway's other timeouts of under 2 s.
pub const OUTAGE_FRAMES: u64 = 125;
/// F1.
const SHORT_PAUSE_NS: i64 = FRAME_NS * 3 / 2;

/// What a restarted process finds on its disk. Writes that were not yet synced are always lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Keep,
    /// The newer half of the synced writes is lost too, as it is after damage in the middle of the file.
    Stale,
    Empty,
}

#[derive(Clone, Debug)]
pub enum Deviation {
    /// The datagram or device message that is due arrives once after each of these delays: never, late or twice.
    Reschedule {
        delays_ns: Vec<i64>,
    },
    FailEffect,
    /// Every datagram from or to the process is lost.
    Isolate {
        process: Process,
        duration_ns: i64,
    },
    Disconnect {
        links: Links,
        duration_ns: i64,
    },
    Pause {
        process: Process,
        duration_ns: i64,
    },
    DelaySync {
        process: Process,
        delay_ns: i64,
    },
    Restart(Process, Disk),
    /// The discrete devices restart with their memory, or without any.
    RestartDevices(Disk),
    RestartSurface(SurfaceRestart),
    /// The process is polled, and suffers `fault` after `action_count` actions. The Linux drivers have `sends_last`.
    Interrupt {
        process: Process,
        sends_last: bool,
        action_count: usize,
        fault: Box<Deviation>,
    },
    Forge(Box<Forgery>),
    Cancel(CommandId),
    /// Only in a scenario's script.
    Submit(Request),
}

/// The groups of deviations from which a scenario selects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Loss,
    /// Delay and duplication.
    Reordering,
    Isolation,
    /// An isolation of [`OUTAGE_FRAMES`].
    Outage,
    /// A lane's link loses every retransmission too.
    LaneLink,
    /// Pauses and slow fsyncs.
    Stall,
    /// Loss, delay and duplication between an actuator and its device, and effects that fail.
    Device,
    /// A pause or a restart between any two actions, if the scenario also has the class of that fault.
    Interruption,
    ChannelRestart,
    LaneRestart,
    /// On each state of its memory.
    SurfaceRestart,
    /// Of the controllers, the discrete actuators and the gateway.
    CommandRestart,
    /// Of the discrete devices.
    DeviceRestart,
    Forgery,
    /// Only the forgeries that are sent to lanes.
    LaneForgery,
    Cancellation,
}

struct Listing<'a> {
    state: &'a State<'a>,
    deviations: Vec<Deviation>,
}

/// Returns the deviations that are possible in place of the state's next step.
pub fn list_deviations(state: &State) -> Vec<Deviation> {
    let mut listing = Listing { state, deviations: Vec::new() };
    match state.get_next_step() {
        _ if !state.is_in_window() => {}
        Step::Arrival => listing.add_datagram_faults(state.get_arriving_packet()),
        Step::DeviceMessage => listing.add_device_faults(&state.world.devices.in_flight[0].1),
        Step::Poll(process) => listing.add_poll_faults(process),
        Step::Eavesdrop => listing.add_forgeries(),
        Step::FrameStart => listing.add_boundary_faults(),
    }
    listing.deviations
}

fn create_rescheduling(delays_ns: &[i64]) -> Deviation {
    Deviation::Reschedule { delays_ns: delays_ns.to_vec() }
}

fn iter_late_arrivals(delays_ns: &[i64]) -> impl Iterator<Item = Deviation> {
    delays_ns.iter().flat_map(|&delay_ns| [create_rescheduling(&[delay_ns]), create_rescheduling(&[0, delay_ns])])
}

impl Listing<'_> {
    fn has_class(&self, class: Class) -> bool {
        self.state.scenario.classes.contains(&class)
    }

    fn add_class(&mut self, class: Class, deviations: impl IntoIterator<Item = Deviation>) {
        if self.has_class(class) {
            self.deviations.extend(deviations);
        }
    }

    fn get_frame_remainder_ns(&self) -> i64 {
        FRAME_NS - self.state.world.get_now_ns() % FRAME_NS
    }

    fn add_datagram_faults(&mut self, &Packet { sender, receiver, traffic, .. }: &Packet) {
        let late_delays_ns: &[i64] = match traffic {
            // The adversary already chooses whether and when to send.
            Traffic::Clock | Traffic::Forgery => return,
            Traffic::Frame => &[FRAME_NS],
            Traffic::Command | Traffic::Heartbeat => &[FRAME_NS, LONG_DELAY_NS],
        };
        self.add_class(Class::Loss, [create_rescheduling(&[])]);
        self.add_class(
            Class::Reordering,
            iter_late_arrivals(late_delays_ns).chain([create_rescheduling(&[2 * HOP_NS])]),
        );
        if sender.get_lane().is_some() && receiver.get_lane().is_some() {
            let (senders, remainder_ns) = (ProcessSet::from(sender), self.get_frame_remainder_ns());
            for links in [receiver.into(), !senders].map(|receivers| Links { senders, receivers }) {
                let durations_ns = [remainder_ns, remainder_ns + 2 * FRAME_NS];
                self.add_class(
                    Class::LaneLink,
                    durations_ns.map(|duration_ns| Deviation::Disconnect { links, duration_ns }),
                );
            }
        }
    }

    fn add_device_faults(&mut self, message: &DeviceMessage) {
        self.add_class(Class::DeviceRestart, [Disk::Keep, Disk::Empty].map(Deviation::RestartDevices));
        let delays_ns = [FRAME_NS, LONG_DELAY_NS];
        if let DeviceMessage::EffectEnd { has_failed } = message {
            self.add_class(Class::Device, delays_ns.map(|delay_ns| create_rescheduling(&[delay_ns])));
            self.add_class(Class::Device, (!has_failed).then_some(Deviation::FailEffect));
        } else if let DeviceMessage::CheckpointSynced(_) = message {
            self.add_class(Class::Stall, delays_ns.map(|delay_ns| create_rescheduling(&[delay_ns])));
            self.add_surface_restarts();
        } else {
            self.add_class(Class::Device, iter_late_arrivals(&delays_ns).chain([create_rescheduling(&[])]));
        }
    }

    fn add_surface_restarts(&mut self) {
        use SurfaceRestart::*;
        let restarts = [Killed, Stopped, PowerLost { lost_count: 0 }, PowerLost { lost_count: 1 }, Empty];
        self.add_class(Class::SurfaceRestart, restarts.map(Deviation::RestartSurface));
    }

    fn add_forgeries(&mut self) {
        let State { environment, scenario, .. } = self.state;
        for forgery in environment.adversary.list_forgeries(scenario.liars, self.state.get_frame()) {
            let is_for_lanes = forgery.receivers.iter().all(|receiver| receiver.get_lane().is_some());
            if self.has_class(Class::Forgery) || is_for_lanes && self.has_class(Class::LaneForgery) {
                self.deviations.push(Deviation::Forge(Box::new(forgery)));
            }
        }
    }

    fn add_cancellations(&mut self) {
        self.add_class(
            Class::Cancellation,
            self.state.world.get_client().iter_open_ids().cloned().map(Deviation::Cancel),
        );
    }

    /// Returns a restart on each disk that differs for the process; none for a sensor, which has no state to lose.
    fn list_restarts(&self, process: Process) -> Vec<Deviation> {
        let class = match process.get_role() {
            Role::Sensor(_) => return Vec::new(),
            Role::Channel(_) => Class::ChannelRestart,
            Role::Surfaces => Class::LaneRestart,
            _ => Class::CommandRestart,
        };
        let disks: &[Disk] = match self.state.world.get_instance(process).disk.count_writes() {
            _ if !self.has_class(class) => &[],
            0 => &[Disk::Keep],
            1 => &[Disk::Keep, Disk::Empty],
            _ => &[Disk::Keep, Disk::Stale, Disk::Empty],
        };
        disks.iter().map(|&disk| Deviation::Restart(process, disk)).collect()
    }

    /// A process that is idle has no poll at which it could fail.
    fn add_boundary_faults(&mut self) {
        for process in self.state.scenario.topology.iter_peers() {
            let create_isolation = |duration_ns| Deviation::Isolate { process, duration_ns };
            self.deviations.extend(self.list_restarts(process));
            self.add_class(Class::Isolation, [FRAME_NS, LONG_DELAY_NS].map(create_isolation));
            self.add_class(Class::Outage, [create_isolation(OUTAGE_FRAMES as i64 * FRAME_NS)]);
        }
        self.add_surface_restarts();
        self.add_cancellations();
    }

    fn add_poll_faults(&mut self, process: Process) {
        if Process::SENSORS.contains(&process) {
            return;
        }
        if process == Process::GATEWAY {
            self.add_cancellations();
        }
        self.add_class(Class::Isolation, [Deviation::Isolate { process, duration_ns: self.get_frame_remainder_ns() }]);
        let world = &self.state.world;
        if world.get_instance(process).disk.get_fsync_end_ns().is_some_and(|end_ns| end_ns <= world.get_now_ns()) {
            self.add_class(
                Class::Stall,
                [FRAME_NS, LONG_DELAY_NS].map(|delay_ns| Deviation::DelaySync { process, delay_ns }),
            );
        }
        let mut faults = self.list_restarts(process);
        if self.has_class(Class::Stall) {
            faults.extend([SHORT_PAUSE_NS, LONG_DELAY_NS].map(|duration_ns| Deviation::Pause { process, duration_ns }));
        }
        // A computer's poll has no effect but datagrams and writes.
        if !faults.is_empty() && (self.has_class(Class::Interruption) || !process.is_computer()) {
            self.add_interruptions(process, &faults);
        }
        self.deviations.extend(faults);
    }

    /// Every scenario has the restart after the process has acted and before it has sent anything.
    fn add_interruptions(&mut self, process: Process, faults: &[Deviation]) {
        let State { mut world, mut environment, .. } = self.state.clone();
        world.poll_process(process, &mut environment);
        let actions = &world.get_instance(process).outbox.actions;
        let local_count = actions.iter().filter(|action| !matches!(action, Action::Send { .. })).count();
        let cut_count = if self.has_class(Class::Interruption) { actions.len() } else { 0 };
        for fault in faults {
            let before_sends =
                (local_count > 0 && matches!(fault, Deviation::Restart(..))).then_some((true, local_count));
            for (sends_last, action_count) in (0..cut_count).map(|count| (false, count)).chain(before_sends) {
                self.deviations.push(Deviation::Interrupt {
                    process,
                    sends_last,
                    action_count,
                    fault: Box::new(fault.clone()),
                });
            }
        }
    }
}

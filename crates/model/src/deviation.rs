//! Every way in which a schedule can depart from the default one.

use gerrow_protocol::EXECUTION_WINDOW_FRAMES;
use gerrow_record::{CommandId, CommandSpec, FRAME_NS, Process, Role};

use crate::HOP_NS;
use crate::adversary::Forgery;
use crate::host::{Datagram, Disk, Host, Traffic};
use crate::world::{Step, World};

/// Outlasts a command's window and the missed frames that enter the safe state.
const LONG_DELAY_NS: i64 = (EXECUTION_WINDOW_FRAMES as i64 + 1) * FRAME_NS;
/// Outlasts the gateway's timeouts of 2 s.
pub const OUTAGE_FRAMES: u64 = 125;
const OUTAGE_NS: i64 = OUTAGE_FRAMES as i64 * FRAME_NS;
/// F1.
const SHORT_PAUSE_NS: i64 = FRAME_NS * 3 / 2;

#[derive(Clone, Debug)]
pub enum Deviation {
    /// The arriving datagram is lost.
    Lose,
    Delay {
        delay_ns: i64,
    },
    /// The datagram arrives now, and again later.
    Duplicate {
        delay_ns: i64,
    },
    /// Every datagram from or to the process is lost.
    Isolate {
        process: Process,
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
    /// The process is polled, actuates and journals, and restarts before it has sent or synced anything.
    RestartDuringPoll(Process, Disk),
    Forge(Box<Forgery>),
    Cancel(CommandId),
    /// Only in a scenario's script.
    Submit {
        order: CommandSpec,
        ttl_ms: u32,
    },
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
    /// Pauses and slow fsyncs.
    Stall,
    /// Of channels and `surfaces`.
    FrameRestart,
    /// Of the controllers, the discrete actuators and the gateway.
    CommandRestart,
    Forgery,
    Cancellation,
}

impl Deviation {
    fn get_class(&self) -> Option<Class> {
        Some(match self {
            Self::Lose => Class::Loss,
            Self::Delay { .. } | Self::Duplicate { .. } => Class::Reordering,
            Self::Isolate { duration_ns: OUTAGE_NS, .. } => Class::Outage,
            Self::Isolate { .. } => Class::Isolation,
            Self::Pause { .. } | Self::DelaySync { .. } => Class::Stall,
            Self::Restart(process, _) | Self::RestartDuringPoll(process, _) => match process.get_role() {
                Role::Channel(_) | Role::Surfaces => Class::FrameRestart,
                _ => Class::CommandRestart,
            },
            Self::Forge(_) => Class::Forgery,
            Self::Cancel(_) => Class::Cancellation,
            Self::Submit { .. } => return None,
        })
    }
}

/// Returns the deviations that are possible in place of the world's next step.
pub fn list_deviations(world: &World) -> Vec<Deviation> {
    if !world.is_in_window() {
        return Vec::new();
    }
    let list_cancellations = || world.invariants.iter_open_ids().cloned().map(Deviation::Cancel);
    let mut deviations = match world.get_next_step() {
        Step::Arrival => list_datagram_faults(world.get_arriving_datagram()),
        Step::Poll(process) => {
            let mut deviations = list_poll_faults(world.get_host(process), world.now_ns);
            deviations.extend(list_cancellations().filter(|_| process == Process::GATEWAY));
            deviations
        }
        Step::Eavesdrop => {
            let forgeries = world.adversary.list_forgeries(world.scenario.liars, world.get_frame());
            forgeries.into_iter().map(|forgery| Deviation::Forge(Box::new(forgery))).collect()
        }
        Step::FrameStart => world.hosts.iter().flat_map(list_boundary_faults).chain(list_cancellations()).collect(),
    };
    deviations.retain(|deviation| deviation.get_class().is_some_and(|class| world.scenario.classes.contains(&class)));
    deviations
}

fn list_datagram_faults(datagram: &Datagram) -> Vec<Deviation> {
    let late_delays_ns: &[i64] = match datagram.traffic {
        // The adversary already chooses whether and when to send.
        Traffic::Clock | Traffic::Forgery => return Vec::new(),
        Traffic::Frame => &[FRAME_NS],
        Traffic::Command | Traffic::Heartbeat => &[FRAME_NS, LONG_DELAY_NS],
    };
    let late =
        late_delays_ns.iter().flat_map(|&delay_ns| [Deviation::Delay { delay_ns }, Deviation::Duplicate { delay_ns }]);
    [Deviation::Lose, Deviation::Delay { delay_ns: 2 * HOP_NS }].into_iter().chain(late).collect()
}

/// Returns the disks that differ for the process; none for a scripted sensor, which has no state to lose.
fn list_disks(host: &Host) -> &'static [Disk] {
    match (host.process.get_role(), host.stored_entries.len() + host.pending_writes.len()) {
        (Role::Sensor(_), _) => &[],
        (Role::Surfaces, 0) | (_, 1) => &[Disk::Keep, Disk::Empty],
        (_, 0) => &[Disk::Keep],
        _ => &[Disk::Keep, Disk::Stale, Disk::Empty],
    }
}

/// A process that is idle has no poll at which it could fail.
fn list_boundary_faults(host: &Host) -> impl Iterator<Item = Deviation> {
    let process = host.process;
    let isolations =
        [FRAME_NS, LONG_DELAY_NS, OUTAGE_NS].map(|duration_ns| Deviation::Isolate { process, duration_ns });
    list_disks(host).iter().map(move |&disk| Deviation::Restart(process, disk)).chain(isolations)
}

fn list_poll_faults(host: &Host, now_ns: i64) -> Vec<Deviation> {
    let (process, disks) = (host.process, list_disks(host));
    if disks.is_empty() {
        return Vec::new();
    }
    let mut deviations =
        Vec::from([SHORT_PAUSE_NS, LONG_DELAY_NS].map(|duration_ns| Deviation::Pause { process, duration_ns }));
    if !host.is_isolated(now_ns) {
        deviations.push(Deviation::Isolate { process, duration_ns: FRAME_NS - now_ns % FRAME_NS });
    }
    deviations.extend(disks.iter().map(|&disk| Deviation::Restart(process, disk)));
    // A computer's poll has no effect but datagrams and writes.
    if !process.is_computer() {
        deviations.extend(disks.iter().map(|&disk| Deviation::RestartDuringPoll(process, disk)));
    }
    if host.pending_writes.front().is_some_and(|&(sync_ns, _)| sync_ns <= now_ns) {
        deviations.extend([FRAME_NS, LONG_DELAY_NS].map(|delay_ns| Deviation::DelaySync { process, delay_ns }));
    }
    deviations
}

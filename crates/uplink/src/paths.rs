//! P2 and P5: whether an actuator's commands can be signed, and when one that can't is rejected before its deadline.

use gerrow_law::surface::MAX_EXECUTION_COUNT;
use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::message::{Incarnation, RoleReport, get_chain_index};
use gerrow_record::{Process, RejectionCause};

use crate::Uplink;
use crate::open_command::OpenCommand;
use crate::phase::{CommandPhase, Timer};

/// How long a missing process is awaited. It outlasts a restart or a short fade.
const REFUSAL_DELAY_NS: i64 = 1000 * MILLISECOND_NS;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum PathState {
    /// No actuator's command can be signed.
    #[default]
    Unknown,
    Open,
    /// Only this actuator's commands can't be signed. From `timeout_ns` on, they hold up no other actuator's.
    Blocked {
        cause: RejectionCause,
        timeout_ns: i64,
    },
}

impl Uplink {
    /// Returns the actuator's incarnation, or the failure that keeps its commands from executing.
    pub(crate) fn check_path(&self, actuator: Process, now_ns: i64) -> Result<Incarnation, RejectionCause> {
        let cause = match self.monitor.get_incarnation(actuator, now_ns) {
            _ if !self.monitor.has_two_channels(now_ns) => RejectionCause::ChannelsDown,
            None => RejectionCause::ActuatorDown,
            Some(incarnation) if self.chains[get_chain_index(actuator)].has_read_mark() => return Ok(incarnation),
            Some(_) => RejectionCause::GatewayRestarted,
        };
        Err(if self.monitor.is_link_up(now_ns) { cause } else { RejectionCause::AircraftUnreachable })
    }

    /// P2: a device remembers its last outcomes only. Returns whether the next command of `actuator` could evict one for
    /// which it has not answered. The surface answers only at the expiry, so one from a wrong clock is not awaited.
    pub(crate) fn may_evict_outcome<'a>(
        &self,
        actuator: Process,
        commands: impl IntoIterator<Item = &'a OpenCommand>,
    ) -> bool {
        let next_index = self.signed_counts[get_chain_index(actuator)];
        commands.into_iter().any(|open| {
            open.phase == CommandPhase::Sent
                && open.get_actuator() == actuator
                && open.signed_index.is_some_and(|index| next_index >= index + MAX_EXECUTION_COUNT as u64)
                && !self.has_distant_expiry(open, self.time.get_now_ns())
        })
    }

    /// An answer is not journaled. But an earlier boot had it if it signed [`MAX_EXECUTION_COUNT`] successors, so such an
    /// inherited command counts as the next to be signed, and blocks no signature before as many further ones.
    pub(crate) fn mark_answered_commands(&mut self, actuator: Process) {
        let signed = self.queue.iter_mut().filter(|open| open.get_actuator() == actuator && open.get_sent().is_some());
        for open in signed.rev().skip(MAX_EXECUTION_COUNT).filter(|open| open.is_rejected()) {
            (open.was_answered, open.signed_index) = (true, Some(MAX_EXECUTION_COUNT as u64));
        }
    }

    /// Returns whether `predicate` holds for the latest report of a majority of the processes of `actuator`.
    fn has_running_majority(&self, actuator: Process, now_ns: i64, predicate: impl Fn(&RoleReport) -> bool) -> bool {
        let iter_processes = || self.codec.keys.get_topology().iter_actuator_processes(actuator);
        let running = iter_processes().filter(|&process| self.monitor.is_running(process, now_ns));
        let heartbeats = running.filter_map(|process| self.get_heartbeat(process));
        2 * heartbeats.filter(|heartbeat| predicate(&heartbeat.report)).count() > iter_processes().count()
    }

    pub(crate) fn update_paths(&mut self, now_ns: i64) {
        let results = Process::ACTUATORS.map(|actuator| self.check_path(actuator, now_ns));
        for (index, actuator) in Process::ACTUATORS.into_iter().enumerate() {
            let create_blocked = |cause| {
                let timeout_ns = match self.paths[index] {
                    PathState::Blocked { timeout_ns, .. } => timeout_ns,
                    // Its heartbeats have already been missing for longer, while the channels' arrived.
                    PathState::Open if !self.has_running_majority(actuator, now_ns, |_| true) => now_ns,
                    _ => now_ns + REFUSAL_DELAY_NS,
                };
                PathState::Blocked { cause, timeout_ns }
            };
            self.paths[index] = match results[index] {
                Ok(_) if self.may_evict_outcome(actuator, self.unresolved.iter_unanswered()) => {
                    create_blocked(RejectionCause::Overtaken)
                }
                Ok(_) => PathState::Open,
                Err(cause @ RejectionCause::ActuatorDown) => create_blocked(cause),
                // The marks are requested together, so another device's shows that this one is late.
                Err(cause @ RejectionCause::GatewayRestarted) if results.iter().any(Result::is_ok) => {
                    create_blocked(cause)
                }
                Err(_) => PathState::Unknown,
            };
        }
    }

    /// Returns whether an unsigned command waits for a process, so that a late heartbeat could get it rejected.
    pub(crate) fn has_blocked_command(&self) -> bool {
        self.queue.iter().filter(|open| open.phase == CommandPhase::Queued).any(|open| {
            matches!(self.paths[get_chain_index(open.get_actuator())], PathState::Blocked { .. })
                || open.timers.get_start_ns(Timer::ChannelsDown).is_some()
        })
    }

    /// Returns whether `open` could execute if no earlier command held it up.
    fn is_executable(&self, open: &OpenCommand, now_ns: i64) -> bool {
        let has_device = |report: &RoleReport| match report {
            RoleReport::Surfaces(lane) => !lane.is_surface_silent,
            _ => !matches!(report, RoleReport::DiscreteActuator { is_device_silent: true, .. }),
        };
        !open.is_rejected()
            && self.paths[get_chain_index(open.get_actuator())] == PathState::Open
            && self.has_running_majority(open.get_actuator(), now_ns, has_device)
    }

    /// Rejects the command at `index`, which awaits a signature, if it has waited too long for a second channel (P5), or if its
    /// actuator's failure holds up another's command.
    pub(crate) fn reject_blocked_command(&mut self, index: usize, now_ns: i64) {
        let lacks_channels = self.queue[index].phase == CommandPhase::Queued
            && !self.monitor.has_two_channels(now_ns)
            && self.monitor.is_link_up(now_ns)
            && self.recovery.have_earlier_commands_expired();
        self.queue[index].timers.set_running(Timer::ChannelsDown, lacks_channels, now_ns);
        let open = &self.queue[index];
        let has_waiter = || self.queue.range(index + 1..).any(|later| self.is_executable(later, now_ns));
        let cause = match self.paths[get_chain_index(open.get_actuator())] {
            _ if open.timers.has_elapsed(Timer::ChannelsDown, REFUSAL_DELAY_NS, now_ns) => RejectionCause::ChannelsDown,
            PathState::Blocked { cause, timeout_ns }
                if now_ns >= timeout_ns && !open.is_protected() && has_waiter() =>
            {
                cause
            }
            _ => return,
        };
        self.queue[index].reject_command(cause, now_ns);
    }
}

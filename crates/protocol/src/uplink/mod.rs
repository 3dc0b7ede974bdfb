//! The gateway's side of the protocol, for one aircraft: numbers and signs commands, sends them until their outcome
//! is proven, and restores setpoints that a restart of `surfaces` reverted.

mod catch_up;
mod monitor;
mod open_command;
mod records;

use std::hash::{Hash, Hasher};

use catch_up::CatchUp;
use gerrow_record::{CommandId, CommandSpec, CommandState, Event, Frame, Note, Process, Role, Sequence};
use monitor::Monitor;
use open_command::OpenCommand;
pub use records::{
    AircraftMode, AircraftStatus, DEFAULT_TTL_MS, Health, JOURNAL_PAGE_RECORDS, JournalSummary, MAX_OPEN_COMMANDS,
    MAX_TTL_MS, ProcessStatus, QueueFull, Submission,
};

use crate::MILLISECOND_NS;
use crate::clock::MonotonicTime;
pub use crate::command_record::CommandRecord;
use crate::config::{BootId, NodeConfig};
use crate::message::{Command, LogEntry, Message, Outcome, SignedCommand};
use crate::node::{Action, Node, Outbox, TrafficClass, Wakeup};
use crate::onboard::record_refusal;
use crate::wire::{Authenticated, Codec, Rejection};

/// How long the commands that were in flight at a restart may take before the fence closes them.
const DRAIN_NS: i64 = 2000 * MILLISECOND_NS;
/// How long a command waits for missing channels or a missing actuator. It outlasts a restart or a short fade.
const REFUSAL_DELAY_NS: i64 = 1000 * MILLISECOND_NS;
const RESTORE_INTERVAL_NS: i64 = 2000 * MILLISECOND_NS;
/// Enough for 100 commands a second over a 600 ms link, and few enough that no resend looks like babbling.
const MAX_IN_FLIGHT_COMMANDS: usize = 64;
const DISTRUST_NS: i64 = 1000 * MILLISECOND_NS;
const QUEUE_POLL_NS: i64 = 20 * MILLISECOND_NS;
const CLOCK_RECORD_INTERVAL_NS: i64 = 1000 * MILLISECOND_NS;
const IDLE_POLL_NS: i64 = 5000 * MILLISECOND_NS;

#[derive(Clone, Debug)]
pub struct Uplink {
    codec: Codec,
    boot: BootId,
    time: MonotonicTime,
    started_ns: i64,
    next_clock_record_ns: i64,
    monitor: Monitor,
    /// This boot's lowest estimate of the aircraft's frame. No earlier boot had a higher one.
    first_frame: Option<Frame>,
    catch_up: Option<CatchUp>,
    /// In the order of acceptance.
    open: Vec<OpenCommand>,
    last_sequence: Sequence,
    /// The highest fence of an earlier boot that an actuator has reported.
    highest_fence: Sequence,
    /// The last command that this boot signed.
    predecessor: Option<Sequence>,
    executed_setpoints: [Option<CommandRecord>; 3],
    next_restore_ns: i64,
    distrusted_until_ns: [i64; Process::PEER_COUNT],
    refused_peers: u16,
}

impl Uplink {
    pub fn new(config: NodeConfig, journal: JournalSummary, now_ns: i64) -> Self {
        // The acceptance time of an unsigned command is lost, so its time to live counts as over.
        let resume = |record: CommandRecord| {
            let deadline_ns = if record.signed.is_some() { now_ns + DRAIN_NS } else { now_ns };
            OpenCommand::new(record, deadline_ns, true)
        };
        let topology = config.keys.get_topology();
        Self {
            codec: Codec { keys: config.keys, fingerprint: config.fingerprint },
            boot: config.boot,
            time: MonotonicTime::new(now_ns),
            started_ns: now_ns,
            next_clock_record_ns: now_ns,
            monitor: Monitor::new(topology, config.boot, now_ns),
            first_frame: None,
            catch_up: None,
            open: journal.open.into_iter().map(resume).collect(),
            last_sequence: journal.last_sequence,
            highest_fence: Sequence(0),
            predecessor: None,
            executed_setpoints: journal.executed_setpoints,
            next_restore_ns: now_ns,
            distrusted_until_ns: [i64::MIN; Process::PEER_COUNT],
            refused_peers: 0,
        }
    }

    /// Accepts a valid order whose ID the journal doesn't have. The next poll journals it.
    pub fn submit_command(&mut self, now_ns: i64, submission: Submission) -> Result<(), QueueFull> {
        if self.open.iter().filter(|open| open.may_execute() || open.record.signed.is_none()).count()
            >= MAX_OPEN_COMMANDS
        {
            return Err(QueueFull);
        }
        self.time.advance_to(now_ns);
        let record = CommandRecord::from(&submission);
        let age_ms = record.issued_at_ms.map_or(0, |issued_at_ms| submission.now_unix_ms.saturating_sub(issued_at_ms));
        let remaining_ms = u64::from(submission.ttl_ms.min(MAX_TTL_MS)).saturating_sub(age_ms);
        self.open.push(OpenCommand::new(record, self.time.get_now_ns() + remaining_ms as i64 * MILLISECOND_NS, false));
        Ok(())
    }

    /// Returns the sequence number above which the controllers lack the journal's records.
    pub fn get_journal_request(&self) -> Option<Sequence> {
        None
    }

    /// Takes the first [`JOURNAL_PAGE_RECORDS`] durable records above `after`, in the order of their sequence numbers.
    pub fn handle_journal_page(&mut self, _after: Sequence, _records: &[CommandRecord]) {}

    /// Asks for a command to be closed, which its execution may still forestall. Returns false if it is not open.
    pub fn cancel_command(&mut self, id: &CommandId) -> bool {
        let Some(open) = self.open.iter_mut().find(|open| open.record.order.id == *id) else { return false };
        (open.record.cancel_requested, open.is_dirty, open.next_send_ns) = (true, true, i64::MIN);
        true
    }

    /// Returns whether every ID in the actuators' logs has been passed to the journal.
    pub fn has_imported_logs(&self) -> bool {
        self.catch_up
            .as_ref()
            .is_some_and(|catch_up| Process::ACTUATORS.into_iter().all(|actuator| catch_up.has_log_of(actuator)))
    }

    pub fn get_status(&self, now_ns: i64) -> AircraftStatus {
        let mut time = self.time.clone();
        time.advance_to(now_ns);
        let mut status =
            self.monitor.get_status(self.catch_up.as_ref().is_some_and(CatchUp::is_ready), time.get_now_ns());
        if status.processes.iter().all(|process| process.age_ns.is_none())
            && time.get_now_ns() > self.started_ns + IDLE_POLL_NS
        {
            status.mode = AircraftMode::Unreachable;
        }
        status
    }

    fn enqueue_record(&mut self, record: CommandRecord) {
        let ttl_ns = i64::from(record.ttl_ms.unwrap_or(DEFAULT_TTL_MS).min(MAX_TTL_MS)) * MILLISECOND_NS;
        self.open.push(OpenCommand::new(record, self.time.get_now_ns() + ttl_ns, false));
    }

    fn is_of_this_boot(&self, sequence: Option<Sequence>) -> bool {
        self.catch_up.as_ref().is_some_and(|catch_up| sequence >= Some(catch_up.fence))
    }

    fn apply_entry(&mut self, index: usize, entry: &LogEntry) {
        // A forgotten boot may have signed this ID again, so its closure is no proof before the logs are in.
        let has_log = self.catch_up.as_ref().is_some_and(|catch_up| catch_up.has_log_of(entry.command.get_actuator()));
        if entry.get_outcome() == Some(Outcome::Closed) && !has_log && !self.is_of_this_boot(Some(entry.get_sequence()))
        {
            return;
        }
        let open = &mut self.open[index];
        let could_execute = open.may_execute();
        if open.handle_entry(entry) {
            let Some(setpoint_index) = open.record.order.action.get_setpoint_index() else { return };
            let latest = &mut self.executed_setpoints[setpoint_index];
            if latest.as_ref().and_then(CommandRecord::get_sequence) < open.record.get_sequence() {
                *latest = Some(open.record.clone());
            }
        } else if could_execute && !open.may_execute() {
            // The channels may lack a receipt in the chain that releases the successor.
            if let Some(successor) = self.open.iter_mut().find(|open| open.may_execute()) {
                successor.next_send_ns = i64::MIN;
            }
        }
    }

    /// Takes in a command that the aircraft's logs hold and the journal has forgotten.
    fn import_entry(&mut self, entry: &LogEntry, outbox: &mut Outbox) {
        let order = &entry.command.body.order;
        self.last_sequence = self.last_sequence.max(entry.get_sequence());
        // The journal keeps the accepted order of an ID, so the records of another order under that ID are dropped.
        self.open.iter_mut().for_each(|open| open.check_id_conflict(order));
        let index = self.open.iter().position(|open| open.record.order == *order).unwrap_or_else(|| {
            self.open.push(OpenCommand::new(CommandRecord::new(order.clone(), None), 0, false));
            self.open.len() - 1
        });
        let open = &mut self.open[index];
        if open.record.signed.is_none() && !open.record.state.is_final() {
            open.record.signed = Some(entry.command.clone());
            open.deadline_ns = self.time.get_now_ns();
            open.set_state(CommandState::Sent, None);
        }
        let (is_same, sequence) = (open.record.signed.as_ref() == Some(&entry.command), open.record.get_sequence());
        let is_resubmission = open.record.order == *order && is_execution(entry);
        if is_same || is_resubmission && !self.is_of_this_boot(sequence) {
            self.apply_entry(index, entry);
        }
        // A log has thousands of entries, which must not pile up among the open commands.
        if self.open[index].is_finished() {
            outbox.actions.push(Action::Journal(Box::new(self.open.remove(index).record)));
        }
    }

    fn poll_catch_up(&mut self, now_ns: i64, outbox: &mut Outbox) -> i64 {
        if self.catch_up.is_none()
            && !(now_ns < self.started_ns + DRAIN_NS && self.open.iter().any(OpenCommand::may_execute))
        {
            let Some(frame_time_ns) = self.monitor.estimate_frame_time_ns(now_ns) else { return i64::MAX };
            let frame = Frame::from_time_ns(frame_time_ns);
            // The previous boot may have taken its fence from `first_frame`, and this fence must be above that one.
            if self.first_frame.is_none_or(|first_frame| frame <= first_frame) {
                self.first_frame = Some(frame);
                return now_ns + (frame + 1).get_start_ns().saturating_sub(frame_time_ns).max(1);
            }
            let nonce = u64::from_le_bytes(self.boot.0) ^ self.last_sequence.0.wrapping_add(self.highest_fence.0);
            self.catch_up = Some(CatchUp::new(nonce, self.last_sequence, self.highest_fence, frame, now_ns));
        }
        let Some(catch_up) = &mut self.catch_up else { return i64::MAX };
        let deadline_ns = catch_up.poll_requests(now_ns, |receiver, request| {
            self.codec.send_message(0, [receiver], TrafficClass::Prompt, &Message::LogRequest(request), outbox);
        });
        let (entries, fence) = (catch_up.take_entries(), catch_up.fence);
        let (executed, others): (Vec<_>, Vec<_>) = entries.values().partition(|entry| is_execution(entry));
        executed.into_iter().chain(others).for_each(|entry| self.import_entry(entry, outbox));
        if self.predecessor.is_none() && self.last_sequence >= fence {
            // The aircraft's frame numbers have gone back, so the fence was too low.
            self.catch_up = None;
            return now_ns;
        }
        deadline_ns
    }

    /// Returns the commands of this boot that may still execute. Those of earlier boots are behind the fence.
    fn iter_unsettled(&self) -> impl Iterator<Item = &Command> {
        let signed = self.open.iter().filter(|open| open.may_execute()).filter_map(|open| open.record.signed.as_ref());
        signed
            .map(|command| &command.body)
            .filter(|body| self.catch_up.as_ref().is_some_and(|catch_up| body.sequence >= catch_up.fence))
    }

    /// A reader merges the hosts' records by frame time, and on a gateway's own host nothing else shows it.
    fn record_frame_time(&mut self, now_ns: i64, outbox: &mut Outbox) {
        if now_ns >= self.next_clock_record_ns
            && let Some(frame_time_ns) = self.monitor.estimate_frame_time_ns(now_ns)
        {
            self.next_clock_record_ns = now_ns + CLOCK_RECORD_INTERVAL_NS;
            outbox.record_event(Event::Clock { frame_time_ns });
        }
    }

    fn get_settled_below(&self) -> Sequence {
        let is_fenced = self.catch_up.as_ref().is_some_and(|catch_up| catch_up.get_forgotten_expiry().is_none());
        self.iter_unsettled().map(|body| body.sequence).min().filter(|_| is_fenced).unwrap_or_default()
    }

    /// Returns the command to sign for an open order, or why it can't be signed now. Its `earlier_expiry` covers only the
    /// forgotten commands, since scanning the open ones for each waiting order would take quadratic time.
    fn prepare_command(&self, open: &OpenCommand, now_ns: i64) -> Result<Command, &'static str> {
        let (order, unreachable) = (&open.record.order, "the aircraft is unreachable");
        let actuator = order.action.get_actuator();
        let frame_time_ns = self.monitor.estimate_frame_time_ns(now_ns).ok_or(unreachable)?;
        if !self.monitor.has_two_channels(now_ns) {
            return Err(if self.monitor.is_link_up(now_ns) {
                "fewer than two channels are healthy"
            } else {
                unreachable
            });
        }
        let catch_up = self.catch_up.as_ref().filter(|catch_up| catch_up.is_fenced(actuator));
        let (catch_up, actuator_boot) =
            catch_up.zip(self.monitor.get_boot(actuator, now_ns)).ok_or("its actuator is not running")?;

        Ok(Command {
            order: order.clone(),
            sequence: catch_up.fence.max(Sequence(self.last_sequence.0 + 1)),
            expiry: Frame::from_time_ns(frame_time_ns.saturating_add(open.deadline_ns - now_ns)) - 1,
            predecessor: self.predecessor,
            earlier_expiry: catch_up.get_forgotten_expiry().unwrap_or_default(),
            actuator_boot,
        })
    }

    /// Signs the queued commands in order, and refuses those that have waited too long.
    fn sign_queued(&mut self, now_ns: i64, outbox: &mut Outbox) {
        let is_ready = self.catch_up.as_ref().is_some_and(CatchUp::is_ready);
        let mut is_behind_another = false;
        for index in 0..self.open.len() {
            let open = &self.open[index];
            if open.record.signed.is_some() || open.record.state.is_final() {
                continue;
            }
            let (catch_up, actuator) = (self.catch_up.as_ref(), open.record.order.action.get_actuator());
            let has_log = catch_up.is_some_and(|catch_up| catch_up.has_log_of(actuator));
            let prepared = self.prepare_command(open, now_ns);
            // A catch-up that is still running is no fault of the command's path, so it doesn't lead to an early refusal.
            let has_path = self.monitor.has_two_channels(now_ns) && self.monitor.get_boot(actuator, now_ns).is_some();
            let is_blocked = !has_path && is_ready && self.monitor.is_link_up(now_ns);
            let open = &mut self.open[index];
            open.blocked_since_ns = is_blocked.then(|| open.blocked_since_ns.unwrap_or(now_ns));
            let has_waited = open.blocked_since_ns.is_some_and(|since_ns| now_ns - since_ns >= REFUSAL_DELAY_NS);
            if has_waited || open.has_id_conflict || open.record.cancel_requested || now_ns >= open.deadline_ns {
                open.deadline_ns = open.deadline_ns.min(now_ns);
                let reason = if open.record.cancel_requested {
                    "cancelled"
                } else if open.has_id_conflict {
                    "its ID already names another command in the aircraft's logs"
                } else {
                    prepared.err().unwrap_or("it expired in the queue")
                };
                open.give_up_signing(has_log, reason);
            } else if let Some(mut body) = prepared.ok().filter(|_| !is_behind_another) {
                body.earlier_expiry =
                    self.iter_unsettled().map(|body| body.expiry).fold(body.earlier_expiry, Frame::max);
                let open = &mut self.open[index];
                (self.last_sequence, self.predecessor) = (body.sequence, Some(body.sequence));
                outbox.record_event(Event::Signed {
                    order: body.order.clone(),
                    sequence: body.sequence,
                    expiry: body.expiry,
                });
                open.record.signed = Some(SignedCommand::new(&self.codec.keys, body));
                open.set_state(CommandState::Sent, None);
            } else {
                is_behind_another = true;
            }
        }
    }

    /// Repeats each acknowledged setpoint that a later applied record doesn't have.
    fn restore_setpoints(&mut self, now_ns: i64, outbox: &mut Outbox) {
        let is_due = now_ns >= self.next_restore_ns && self.catch_up.as_ref().is_some_and(CatchUp::is_ready);
        let report = self.monitor.get_surfaces_report(now_ns).filter(|report| is_due && !report.safe_state);
        let Some((frame, sequences)) = report
            .and_then(|report| report.applied.as_ref())
            .map(|applied| (applied.frame, applied.setpoint_sequences))
        else {
            return;
        };
        for (index, sequence) in sequences.into_iter().enumerate() {
            let is_reverted = |executed: &&CommandRecord| {
                executed.get_sequence() > Some(sequence) && executed.executed_frame < Some(frame)
            };
            let Some(reverted) = self.executed_setpoints[index].as_ref().filter(is_reverted) else { continue };
            let is_successor = |open: &OpenCommand| {
                open.record.order.action == reverted.order.action
                    && (open.may_execute() || open.record.state == CommandState::Queued)
            };
            if self.open.iter().any(is_successor) {
                continue;
            }
            let id = format!("restore-{}-{frame}-{index}", self.codec.keys.get_aircraft())
                .try_into()
                .expect("below 64 bytes");
            let restores = reverted.restores.clone().or_else(|| Some(reverted.order.id.clone()));
            let record = CommandRecord::new(CommandSpec { id, ..reverted.order.clone() }, Some(DEFAULT_TTL_MS));
            self.enqueue_record(CommandRecord { restores, ..record });
            self.next_restore_ns = now_ns + RESTORE_INTERVAL_NS;
            outbox.record_event(Event::Note { frame, note: Note::SetpointRestored });
        }
    }
}

fn is_execution(entry: &LogEntry) -> bool {
    matches!(entry.get_outcome(), Some(Outcome::Executed { .. }))
}

fn find_signed(open: &[OpenCommand], command: &SignedCommand) -> Option<usize> {
    open.iter().position(|open| open.record.signed.as_ref() == Some(command))
}

/// Covers the commands and the boot, by which a model checker recognizes a state that it has seen.
impl Hash for Uplink {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.boot, self.first_frame, &self.catch_up, &self.open, self.last_sequence, &self.executed_setpoints)
            .hash(hasher);
    }
}

impl Node for Uplink {
    fn handle_datagram(&mut self, now_ns: i64, datagram: &[u8], outbox: &mut Outbox) {
        self.time.advance_to(now_ns);
        let now_ns = self.time.get_now_ns();
        let Authenticated { sender, sent_ns, message } = match self.codec.open_datagram(datagram) {
            Ok(authenticated) => authenticated,
            Err(rejection) => {
                if let Rejection::Mismatch { peer, part } = rejection {
                    self.monitor.handle_mismatch(peer, part);
                }
                return record_refusal(rejection, &mut self.refused_peers, outbox);
            }
        };
        // A forged entry proves that its sender lies. Ignoring it for a while bounds the time that it can take from the
        // gateway's other aircraft.
        let mut verify = |entry: &LogEntry| {
            let distrusted_until_ns = &mut self.distrusted_until_ns[sender.get_index()];
            if now_ns >= *distrusted_until_ns && !entry.verify_origin(&self.codec.keys, sender) {
                *distrusted_until_ns = now_ns + DISTRUST_NS;
            }
            now_ns >= *distrusted_until_ns
        };
        match (sender.get_role(), message) {
            (_, Message::Heartbeat(heartbeat)) => self.monitor.handle_heartbeat(sender, heartbeat, sent_ns, now_ns),
            (Role::Channel(channel), Message::Binding(binding)) => {
                if let Some(index) = find_signed(&self.open, &binding.command) {
                    self.open[index].handle_binding(channel, binding.frame, now_ns);
                }
            }
            (_, Message::Entry(entry)) if entry.receipt.is_some() => {
                if let Some(index) = find_signed(&self.open, &entry.command).filter(|_| verify(&entry)) {
                    self.apply_entry(index, &entry);
                }
            }
            // The aircraft's frame numbers have gone back since that boot, and the actuator would close every new command.
            (Role::Surfaces | Role::DiscreteActuator, Message::HigherFence { nonce, fence })
                if self.catch_up.as_ref().is_some_and(|catch_up| catch_up.get_nonce() == nonce) =>
            {
                (self.highest_fence, self.catch_up, self.predecessor) = (fence, None, None);
            }
            (_, Message::LogPage(page)) => {
                if let Some(catch_up) = &mut self.catch_up {
                    catch_up.handle_page(sender, page, now_ns, verify);
                }
            }
            _ => {}
        }
    }

    /// The driver makes each [`Action::Journal`] durable before it continues, so there is nothing to wait for.
    fn handle_synced(&mut self, _now_ns: i64, _write_count: u64, _outbox: &mut Outbox) {}

    fn poll(&mut self, now_ns: i64, outbox: &mut Outbox) -> Wakeup {
        self.time.advance_to(now_ns);
        let now_ns = self.time.get_now_ns();
        let mut deadline_ns = self.monitor.poll_challenges(now_ns, |receiver, nonce| {
            self.codec.send_message(0, [receiver], TrafficClass::Prompt, &Message::Challenge { nonce }, outbox);
        });
        deadline_ns = deadline_ns.min(self.poll_catch_up(now_ns, outbox)).min(now_ns + IDLE_POLL_NS);
        self.record_frame_time(now_ns, outbox);
        self.restore_setpoints(now_ns, outbox);
        self.sign_queued(now_ns, outbox);
        if self.open.iter().any(|open| open.record.state == CommandState::Queued && open.blocked_since_ns.is_some()) {
            self.monitor.request_heartbeats(now_ns, |receiver, nonce| {
                self.codec.send_message(0, [receiver], TrafficClass::Prompt, &Message::Challenge { nonce }, outbox);
            });
        }

        for open in &mut self.open {
            open.check_closure_timeout(now_ns);
            if std::mem::take(&mut open.is_dirty) {
                outbox.actions.push(Action::Journal(Box::new(open.record.clone())));
            }
        }

        self.open.retain(|open| !open.is_finished());
        let settled_below = self.get_settled_below();
        let mut in_flight_count = 0;
        for open in &mut self.open {
            in_flight_count += usize::from(open.may_execute() && !open.is_closing(now_ns));
            if in_flight_count > MAX_IN_FLIGHT_COMMANDS && !open.is_closing(now_ns) {
                continue;
            }
            let next_send_ns = open.poll_sends(settled_below, now_ns, |receivers, message| {
                let topology = self.codec.keys.get_topology();
                let receivers = receivers.iter().flat_map(|&receiver| topology.iter_actuator_processes(receiver));
                self.codec.send_message(0, receivers, TrafficClass::Prompt, message, outbox);
            });
            let is_queued = open.record.state == CommandState::Queued;
            deadline_ns = deadline_ns.min(if is_queued { now_ns + QUEUE_POLL_NS } else { next_send_ns });
        }
        Wakeup { deadline_ns: self.time.convert_deadline(deadline_ns), on_background: true }
    }

    fn shut_down(&mut self, _now_ns: i64, _outbox: &mut Outbox) {}
}

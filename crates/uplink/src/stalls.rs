//! P3: bounds the wait behind an actuator that does not execute its command.
//!
//! Order, no loss and a bounded wait can't all hold behind a dead actuator, so its commands lose most of their time to live.
//! The channels report only on the first command. The deadlines behind it are therefore lowered in the same commit, and the
//! waits for several dead actuators don't add up. All commands of a dead actuator get one deadline, after which the channels
//! skip them, so their number and their indexes in the queue cost no time. A short stall can cost a command whose deadline
//! is lowered, so that of a device that answers is lowered only for a protective command.
//!
//! Nothing here affects safety: any deadline may be lowered to the signed expiry at any time.

use gerrow_protocol::message::{Message, get_chain_index};
use gerrow_protocol::node::Outbox;
use gerrow_protocol::{EXECUTION_WINDOW_FRAMES, RELEASE_DELAY_FRAMES};
use gerrow_record::{FRAME_NS, Frame, Process, ProcessSet, Sequence, Topology};

use crate::latency::Backoff;
use crate::open_command::OpenCommand;
use crate::{DeadlineCause, Uplink, send_message};

/// What a command needs after the deadline of a predecessor that sends no receipt: its release, and its window.
const HANDOVER_FRAMES: u64 = RELEASE_DELAY_FRAMES + EXECUTION_WINDOW_FRAMES + 1;
/// A device that has just been restarted reports its new memory within this time.
const RESTART_FRAMES: u64 = 45;
/// A device is unresponsive once another has answered this many later mark reads.
const UNRESPONSIVE_READ_COUNT: u64 = 3;

/// The mark reads that show which devices answer. Their nonces count from `first_nonce`.
#[derive(Clone, Debug, Hash)]
struct DeviceReads {
    first_nonce: u64,
    receivers: ProcessSet,
    backoff: Backoff,
    sent_count: u64,
    /// Counts the reads up to the latest that any device has answered.
    answered_count: u64,
    /// For each actuator's process, counts the reads up to the latest that it has answered or was not sent.
    settled_counts: [u64; Process::PEER_COUNT],
}

#[derive(Clone, Debug, Hash)]
pub struct StallEvidence {
    topology: Topology,
    /// Of the first command of the queue.
    sequence: Option<Sequence>,
    /// The channels that have reported its receipt as overdue. The gateway stands for a change of its device's memory.
    reporters: ProcessSet,
    /// The actuators' processes that have answered for their devices since it became the first.
    answering_processes: ProcessSet,
    reads: DeviceReads,
}

impl StallEvidence {
    /// No other request may have a nonce near `first_nonce`.
    pub fn new(topology: Topology, first_nonce: u64) -> Self {
        let (receivers, backoff, settled_counts) = Default::default();
        let reads = DeviceReads { first_nonce, receivers, backoff, sent_count: 0, answered_count: 0, settled_counts };
        let (reporters, answering_processes) = Default::default();
        Self { topology, sequence: None, reporters, answering_processes, reads }
    }

    pub fn add_report(&mut self, reporter: Process, sequence: Sequence) {
        if self.sequence == Some(sequence) {
            self.reporters.insert_process(reporter);
        }
    }

    pub fn add_answer(&mut self, sender: Process, nonce: u64) {
        self.answering_processes.insert_process(sender);
        let (index, reads) = (nonce.wrapping_sub(self.reads.first_nonce), &mut self.reads);
        if index < reads.sent_count {
            for count in [&mut reads.answered_count, &mut reads.settled_counts[sender.get_index()]] {
                *count = (*count).max(index + 1);
            }
        }
    }

    /// One channel may lie.
    fn is_reported(&self) -> bool {
        self.reporters.has_any(Process::GATEWAY) || self.reporters.count_members() >= 2
    }

    /// One lane of three reads the surface's mark, but can't execute a setpoint.
    fn has_majority(&self, actuator: Process, predicate: impl Fn(&Process) -> bool) -> bool {
        let processes = self.topology.iter_actuator_processes(actuator);
        2 * processes.clone().filter(predicate).count() > processes.count()
    }

    fn has_answered(&self, actuator: Process) -> bool {
        self.has_majority(actuator, |&process| self.answering_processes.has_any(process))
    }

    fn is_unresponsive(&self, actuator: Process) -> bool {
        self.has_majority(actuator, |process| {
            self.reads.answered_count >= self.reads.settled_counts[process.get_index()] + UNRESPONSIVE_READ_COUNT
        })
    }
}

impl Uplink {
    /// Returns whether the deadline of `open` is at most two validities away.
    fn is_near_deadline(&self, open: &OpenCommand) -> bool {
        let last_valid_frame = self.compute_last_valid_frame(self.time.get_now_ns());
        last_valid_frame >= Some(open.get_deadline_frame() - self.tuning.get_validity_frames())
    }

    /// Returns the index of the last command that only the stalled first command keeps from executing. A fault that stalls
    /// every device has none, so that it costs no command. A protective command gets its turn before its deadline even
    /// without an answer, since only the ground link to its actuator may have failed.
    pub(crate) fn find_last_waiter(&self) -> Option<usize> {
        let first = self.queue.front().filter(|first| first.get_sent_sequence() == self.stall.sequence)?;
        let is_waiter = |open: &OpenCommand| {
            let has_answered = self.stall.has_answered(open.get_actuator());
            open.get_actuator() != first.get_actuator()
                && !open.is_rejected()
                && (has_answered || open.is_protected() && self.is_near_deadline(open))
        };
        let is_stalled = self.stall.is_reported() || self.stall.is_unresponsive(first.get_actuator());
        (is_stalled && !first.is_protected()).then(|| self.queue.iter().rposition(is_waiter))?
    }

    /// Returns the deadline of the stalled actuator's commands. Unless a waiter is urgent, it leaves the two round trips in
    /// which a command is invalidated, and is signed for its device's new memory.
    fn compute_stalled_deadline(&self, waiter_index: usize, last_valid_frame: Frame) -> Frame {
        let is_urgent = |open: &OpenCommand| {
            let is_other = open.get_actuator() != self.queue[0].get_actuator() && !open.is_rejected();
            is_other && (open.is_protected() || self.is_near_deadline(open))
        };
        let deadline = last_valid_frame - HANDOVER_FRAMES;
        if self.queue.range(..=waiter_index).any(is_urgent) {
            return deadline;
        }
        let round_trip_frames = ((self.estimate_round_trip_ns() + self.commit_lead.latency_ns) / FRAME_NS) as u64;
        deadline.max(last_valid_frame - self.tuning.get_validity_frames() + RESTART_FRAMES + 2 * round_trip_frames)
    }

    /// Lowers and journals the deadlines ahead of the last waiter. Returns whether any has changed.
    pub(crate) fn lower_stalled_deadlines(&mut self, now_ns: i64, outbox: &mut Outbox) -> bool {
        let Some(waiter_index) = self.find_last_waiter() else { return false };
        let Some(last_valid_frame) = self.compute_last_valid_frame(now_ns) else { return false };
        let protective_index = self.queue.range(..=waiter_index).position(OpenCommand::is_protected);
        let (end_index, stalled_actuator) = (protective_index.unwrap_or(waiter_index), self.queue[0].get_actuator());
        let is_suspected = |actuator| actuator == stalled_actuator || self.stall.is_unresponsive(actuator);
        // A device that answers may still execute nothing. The changes between two such devices share one handover.
        let mut others = Vec::from_iter(self.queue.range(..end_index).map(OpenCommand::get_actuator));
        others.retain(|&actuator| !is_suspected(actuator));
        let change_count = others.windows(2).filter(|pair| pair[0] != pair[1]).count() as u64;
        let change_frames = (HANDOVER_FRAMES / change_count.max(1)).max(RELEASE_DELAY_FRAMES + 1);
        let mut shared_deadlines = [None; 4];
        shared_deadlines[get_chain_index(stalled_actuator)] =
            Some(self.compute_stalled_deadline(waiter_index, last_valid_frame));
        // The end of the handover from each earlier command that sends no receipt, and the last command that sends one.
        let (mut handover_end, mut previous): (_, Option<(Process, Frame)>) = (Frame(0), None);
        let mut has_changed = false;
        for (index, open) in self.queue.range_mut(..waiter_index).enumerate() {
            let actuator = open.get_actuator();
            let is_answering = self.stall.has_answered(actuator) && open.get_sent().is_some();
            // A protective command keeps its deadline, so no turn behind it has a known end.
            match (is_suspected(actuator), protective_index.filter(|&protective_index| index < protective_index)) {
                _ if open.is_protected() && is_answering => continue,
                _ if open.is_protected() => break,
                (false, None) => continue,
                // The device of a rejected command is not read, and its deadline is already known.
                (false, Some(_)) if !is_answering && !open.is_rejected() => break,
                _ => {}
            }
            let turn_end = handover_end.max(previous.map_or(Frame(0), |(previous_actuator, deadline)| {
                // A setpoint executes one frame after its predecessor, and a non-repeatable command within two.
                let execution_frames = if open.record.spec.action.is_repeatable() { 1 } else { 2 };
                let is_change = previous_actuator != actuator && !is_suspected(actuator);
                deadline + if is_change { change_frames } else { execution_frames }
            }));
            let shared_deadline = &mut shared_deadlines[get_chain_index(actuator)];
            let deadline = shared_deadline.unwrap_or(turn_end.max(last_valid_frame));
            has_changed |= open.lower_deadline(deadline, DeadlineCause::Stall);
            open.journal_changes(outbox);
            *shared_deadline = is_suspected(actuator).then_some(deadline);
            if is_suspected(actuator) || open.is_rejected() || open.get_deadline_frame() < turn_end {
                handover_end = handover_end.max(open.get_deadline_frame() + HANDOVER_FRAMES);
            } else {
                previous = Some((actuator, open.get_deadline_frame()));
            }
        }
        has_changed
    }

    /// Returns the actuators whose commands wait for another's. While a protective command waits, the first command's own is
    /// among them, since the channels report on no command that can't be signed. A read would replace that of the recovery.
    fn list_read_receivers(&self) -> ProcessSet {
        let Some(first) = self.queue.front().filter(|first| !first.is_protected()) else {
            return ProcessSet::default();
        };
        let is_protective_waiting = self.queue.iter().any(OpenCommand::is_protected);
        let is_read = |&actuator: &Process| {
            (is_protective_waiting || actuator != first.get_actuator() && first.get_sent().is_some())
                && self.chains[get_chain_index(actuator)].has_read_mark()
        };
        self.queue.iter().filter(|open| !open.is_rejected()).map(OpenCommand::get_actuator).filter(is_read).collect()
    }

    /// Reads the marks of the queue's devices, and returns the next deadline. It does not wait for the channels' reports,
    /// which would add a ground round trip to the stall.
    pub(crate) fn poll_stall_evidence(&mut self, now_ns: i64, outbox: &mut Outbox) -> Option<i64> {
        let sequence = self.queue.front().and_then(OpenCommand::get_sent_sequence);
        let is_new_first = std::mem::replace(&mut self.stall.sequence, sequence) != sequence;
        if is_new_first {
            (self.stall.reporters, self.stall.answering_processes) = Default::default();
        }
        let has_new_memory =
            |first: &&OpenCommand| first.is_invalidated() || self.find_new_incarnation(first, now_ns).is_some();
        if let Some(sequence) = self.queue.front().filter(has_new_memory).and(sequence) {
            self.stall.add_report(Process::GATEWAY, sequence);
        }
        let (receivers, reads) = (self.list_read_receivers(), &mut self.stall.reads);
        let added_receivers = receivers & !std::mem::replace(&mut reads.receivers, receivers);
        if is_new_first || !added_receivers.is_empty() {
            // A receipt normally precedes the first read.
            reads.backoff = Backoff::default();
            reads.backoff.schedule_retry(now_ns);
            self.stall.answering_processes = ProcessSet::default();
        }
        let is_read_due = !receivers.is_empty() && reads.backoff.poll_retry(now_ns);
        let read = Message::MarkRequest { nonce: reads.first_nonce.wrapping_add(reads.sent_count), raise: None };
        reads.sent_count += u64::from(is_read_due);
        for actuator in Process::ACTUATORS {
            if !receivers.has_any(actuator) {
                for process in self.stall.topology.iter_actuator_processes(actuator) {
                    reads.settled_counts[process.get_index()] = reads.sent_count;
                }
            } else if is_read_due {
                send_message(&self.codec, &[actuator], &read, outbox);
            }
        }
        reads.backoff.next_send_ns.filter(|_| !receivers.is_empty())
    }
}

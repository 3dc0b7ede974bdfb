//! P2: what the gateway knows about one actuator's chain, and how it reads and raises the mark of its device.
//!
//! The journal holds the chain's head, and the parents of each record that it holds, except those in
//! [`ChainState::missing`]. The device's mark descends from everything that has executed or been closed. So once the
//! mark is the head or one of its ancestors, and nothing is missing, an ID that the journal lacks has had no outcome.

use gerrow_law::driver::Mark;
use gerrow_record::{Digest, Frame, Process, Sequence};

use super::latency::Backoff;
use super::{JournalSummary, StoredChain, VALIDITY_FRAMES};
use crate::MILLISECOND_NS;
use crate::command_record::{ChainState, ChainWrite, CommandRecord};
use crate::message::{ChainRecord, Message, get_chain_index};
use crate::node::{Action, Outbox};

/// A device can lose its memory at any time, and nothing tells the gateway.
const CLOSURE_INTERVAL_NS: i64 = 10_000 * MILLISECOND_NS;
/// A device takes a closure as proof of its mark only some time after its start.
const PROOF_INTERVAL_NS: i64 = 500 * MILLISECOND_NS;
/// How much of its validity a closure may have lost before its retransmission is renewed, for the current head.
const CLOSURE_RENEWAL_FRAMES: u64 = VALIDITY_FRAMES / 6;
/// How much longer than two round trips a device may take to answer before it counts as unresponsive.
const RESPONSE_TIMEOUT_NS: i64 = 100 * MILLISECOND_NS;
/// Stands among the missing records for what a blank or stale device has forgotten, until both controllers are read.
pub const UNREAD_LOG: Mark = Mark { sequence: Sequence(0), digest: Digest::GENESIS };

#[derive(Clone, Debug, Hash)]
struct PendingRequest {
    nonce: u64,
    closure: Option<Mark>,
    /// The closure that was last sent, with its last valid frame.
    sent_closure: Option<(Mark, Frame)>,
    started_ns: i64,
    backoff: Backoff,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Chain {
    pub actuator: Process,
    pub head: Option<Mark>,
    pub state: ChainState,
    /// Whether the head descends from the mark, which was read when no earlier boot could raise it any more.
    pub has_read_mark: bool,
    /// That mark's sequence number, if this boot read it. Records that are known to be refused are skipped.
    pub first_mark_sequence: Option<Sequence>,
    /// Whether its device can have forgotten no higher one, so that no boot of the actuator has started a higher command.
    pub is_first_mark_proven: bool,
    /// When this boot read it.
    pub first_mark_ns: Option<i64>,
    /// Whether this boot has found a record that the journal lacked.
    pub has_merged: bool,
    /// For the surface, the next [`super::open_command::OpenCommand::setpoint_number`].
    pub setpoint_count: u64,
    /// For the surface, since when new setpoints have waited only for the outcomes of those that it has flown past.
    pub outcome_wait_ns: Option<i64>,
    /// Whether it had no gap in the last poll.
    pub is_complete: bool,
    /// Whether the next poll gives up the missing records.
    pub is_waiver_due: bool,
    /// A mark of the device for which the journal has not been searched.
    pub unchecked_mark: Option<Mark>,
    /// Where the next request for missing records starts.
    pub fetch_cursor: Option<Mark>,
    /// How long the latest answered request took.
    pub round_trip_ns: Option<i64>,
    request: Option<PendingRequest>,
    closed_through: Sequence,
    next_closure_ns: Option<i64>,
    /// Whether a rejection, a merge or an unproven mark needs the next closure.
    is_closure_required: bool,
    is_probe_due: bool,
    last_reply_ns: i64,
}

impl Chain {
    pub fn new(actuator: Process, journal: &JournalSummary) -> Self {
        let StoredChain { head, state } = journal.chains[get_chain_index(actuator)].clone();
        let has_read_mark = journal.generation.is_some() && state.verified_generation == journal.generation;
        Self { actuator, head, state, has_read_mark, ..Self::default() }
    }

    /// Journals the state in one write with `record` and `command`.
    pub fn store_state(&self, record: Option<ChainRecord>, command: Option<CommandRecord>, outbox: &mut Outbox) {
        let write = ChainWrite { actuator: self.actuator, record, command, state: Some(self.state.clone()) };
        outbox.actions.push(Action::JournalChain(Box::new(write)));
    }

    pub fn get_head_sequence(&self) -> Sequence {
        self.head.map(|head| head.sequence).unwrap_or_default()
    }

    /// Has the mark raised to the head, and returns the argument of [`Self::is_closed_through`] that then holds.
    pub fn request_closure(&mut self) -> Sequence {
        (self.next_closure_ns, self.is_closure_required) = (None, true);
        self.get_head_sequence()
    }

    /// Has the mark read through a new boot of the actuator. A device remembers the boot through which it was last asked,
    /// which is the one that commands name, however often the actuator restarts during an outage.
    pub fn contact_new_boot(&mut self) {
        self.is_probe_due = true;
    }

    /// Has the mark read, unless the device has just answered. Returns whether its answer is overdue.
    pub fn probe_device(&mut self, round_trip_ns: i64, now_ns: i64) -> bool {
        self.is_probe_due = self.request.is_none() && now_ns >= self.last_reply_ns + RESPONSE_TIMEOUT_NS;
        let timeout_ns = RESPONSE_TIMEOUT_NS + 2 * round_trip_ns;
        self.request.as_ref().is_some_and(|request| now_ns >= request.started_ns + timeout_ns)
    }

    pub fn is_closed_through(&self, sequence: Sequence) -> bool {
        sequence <= self.closed_through
    }

    /// Returns whether the reply answers the outstanding request.
    pub fn handle_mark(&mut self, nonce: u64, mark: Option<Mark>, is_unproven: bool, now_ns: i64) -> bool {
        let is_answer = |request: &mut PendingRequest| request.nonce == nonce && mark >= request.closure;
        let Some(PendingRequest { closure, started_ns, .. }) = self.request.take_if(is_answer) else { return false };
        (self.round_trip_ns, self.last_reply_ns) = (Some(now_ns - started_ns), now_ns);
        self.closed_through = closure.map_or(self.closed_through, |closure| closure.sequence);
        self.unchecked_mark = mark.filter(|_| mark != closure);
        let is_proven = !(is_unproven || mark.is_none());
        if !is_proven {
            self.is_closure_required = true;
            self.next_closure_ns = self.next_closure_ns.min(Some(now_ns + PROOF_INTERVAL_NS));
        }
        if !self.has_read_mark {
            self.first_mark_ns = Some(now_ns);
            self.first_mark_sequence = Some(mark.map(|mark| mark.sequence).unwrap_or_default());
            self.is_first_mark_proven = is_proven;
            self.state.missing.extend((!self.is_first_mark_proven).then_some(UNREAD_LOG));
        }
        true
    }

    /// Returns whether the journal must be searched before the chain goes on.
    pub fn needs_check(&self) -> bool {
        self.unchecked_mark.is_some() || self.first_mark_sequence.is_some() && !self.has_read_mark
    }

    /// Sends the request for the mark if it is due, and returns the next deadline. No closure outlives `last_frame`.
    /// The next boot can't resume a command that a closure has reached, so `has_open_command` leaves only required ones.
    pub fn poll_mark(
        &mut self,
        last_nonce: &mut u64,
        last_frame: Frame,
        has_open_command: bool,
        now_ns: i64,
        send: impl FnOnce(&Message),
    ) -> Option<i64> {
        // P2: a closure tells the device that its mark is current, and the next gateway would then read one controller.
        let is_withheld = self.needs_check() || self.has_read_mark && self.state.missing.contains(&UNREAD_LOG);
        let is_due = !is_withheld && self.next_closure_ns <= Some(now_ns);
        let is_probe = std::mem::take(&mut self.is_probe_due) && self.has_read_mark;
        if self.request.is_none() && (is_due || is_probe) {
            *last_nonce = last_nonce.wrapping_add(1);
            let may_close = self.has_read_mark && is_due;
            let is_required = may_close && std::mem::take(&mut self.is_closure_required);
            let closure = self.head.filter(|_| is_required || may_close && !has_open_command);
            let (nonce, backoff) = (*last_nonce, Backoff::default());
            self.request = Some(PendingRequest { nonce, closure, sent_closure: None, started_ns: now_ns, backoff });
            if is_due {
                self.next_closure_ns = may_close.then_some(now_ns + CLOSURE_INTERVAL_NS);
            }
        }
        let Some(PendingRequest { nonce, closure, sent_closure, backoff, .. }) = &mut self.request else {
            return self.next_closure_ns;
        };
        if backoff.poll_retry(now_ns) {
            // A later validity needs the head: the device may since have executed that record, and lost its memory.
            let recent =
                sent_closure.filter(|&(_, frame)| (frame..=frame + CLOSURE_RENEWAL_FRAMES).contains(&last_frame));
            *sent_closure = recent.or(closure.and(self.head).zip(Some(last_frame)));
            send(&Message::MarkRequest { nonce: *nonce, closure: *sent_closure });
        }
        backoff.next_send_ns
    }
}

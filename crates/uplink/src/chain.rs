//! P2: what the gateway knows about one actuator's chain, and how it reads and raises the mark of its device.
//!
//! The journal holds the chain's head, and the parents of each record that it holds, except those in
//! [`ChainState::missing`]. The device's mark descends from everything that has executed or has a verdict. So once the
//! mark is the head or one of its ancestors, and nothing is missing, an ID that the journal lacks has had no outcome.

use gerrow_law::ChainRecordId;
use gerrow_law::MemoryId;
use gerrow_record::{Digest, Frame, Process, Sequence};

use crate::latency::Backoff;
use crate::signing::RENEWAL_INTERVAL_FRAMES;
use crate::{JournalSummary, StoredChain};
use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::command_record::{ChainState, ChainWrite, CommandRecord};
use gerrow_protocol::message::{ChainRecord, MarkRaise, Message, get_chain_index};
use gerrow_protocol::node::{Action, Outbox};

/// A device can lose its memory at any time, and nothing tells the gateway.
const RAISE_INTERVAL_NS: i64 = 10_000 * MILLISECOND_NS;
/// Stands among the missing records for what a blank or stale device has forgotten, until both controllers are read.
pub const UNREAD_LOG: ChainRecordId = ChainRecordId { sequence: Sequence(0), digest: Digest::GENESIS };

#[derive(Clone, Debug, Hash)]
struct PendingRequest {
    nonce: u64,
    /// The record to which it raises the mark; `None` for a read.
    target: Option<ChainRecordId>,
    sent_raise: Option<MarkRaise>,
    backoff: Backoff,
}

/// The device's mark as of when no earlier boot could raise it any more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum FirstMark {
    #[default]
    Unread,
    /// The journal has not been searched for it.
    Received,
    /// The head descends from it.
    Merged,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Chain {
    pub actuator: Process,
    pub head: Option<ChainRecordId>,
    pub state: ChainState,
    first_mark: FirstMark,
    /// Whether this boot has found a record that the journal lacked.
    pub has_merged: bool,
    /// Whether it had no gap in the last poll.
    pub is_complete: bool,
    /// Whether the next poll gives up the missing records.
    pub is_waiver_due: bool,
    /// A mark of the device for which the journal has not been searched.
    pub unchecked_mark: Option<ChainRecordId>,
    /// Where the next request for missing records starts.
    pub fetch_cursor: Option<ChainRecordId>,
    request: Option<PendingRequest>,
    /// The latest memory whose mark the device has called unproven.
    unproven_memory: MemoryId,
    raised_through: Sequence,
    next_raise_ns: Option<i64>,
}

impl Chain {
    pub fn new(actuator: Process, journal: &JournalSummary) -> Self {
        let StoredChain { head, state } = journal.chains[get_chain_index(actuator)].clone();
        let is_verified = state.verified_journal_id == Some(journal.identity.journal_id);
        let first_mark = if is_verified { FirstMark::Merged } else { FirstMark::Unread };
        Self { actuator, head, state, first_mark, ..Self::default() }
    }

    pub fn has_read_mark(&self) -> bool {
        self.first_mark == FirstMark::Merged
    }

    /// Notes that the head descends from the latest mark.
    pub fn finish_check(&mut self) {
        (self.unchecked_mark, self.first_mark) = (None, FirstMark::Merged);
    }

    /// Journals the state in one write with `record` and `command`.
    pub fn store_state(&self, record: Option<ChainRecord>, command: Option<CommandRecord>, outbox: &mut Outbox) {
        let write = ChainWrite { actuator: self.actuator, record, command, state: Some(self.state.clone()) };
        outbox.actions.push(Action::JournalChain(Box::new(write)));
    }

    pub fn get_head_sequence(&self) -> Sequence {
        self.head.map(|head| head.sequence).unwrap_or_default()
    }

    /// Has the mark raised to the head, and returns the argument of [`Self::is_raised_through`] that then holds.
    pub fn request_raise(&mut self) -> Sequence {
        self.next_raise_ns = None;
        self.get_head_sequence()
    }

    pub fn is_raised_through(&self, sequence: Sequence) -> bool {
        sequence <= self.raised_through
    }

    /// Returns whether the reply answers the outstanding request.
    pub fn handle_mark(&mut self, nonce: u64, mark: Option<ChainRecordId>, unproven_memory: Option<MemoryId>) -> bool {
        let is_answer = |request: &mut PendingRequest| request.nonce == nonce && mark >= request.target;
        let Some(PendingRequest { target, .. }) = self.request.take_if(is_answer) else { return false };
        self.raised_through = target.map_or(self.raised_through, |target| target.sequence);
        self.unchecked_mark = mark.filter(|_| mark != target);
        if let Some(memory_id) = unproven_memory.filter(|&memory_id| memory_id != self.unproven_memory) {
            (self.unproven_memory, self.next_raise_ns) = (memory_id, None);
        }
        let is_proven = unproven_memory.is_none() && mark.is_some();
        if !self.has_read_mark() {
            self.first_mark = FirstMark::Received;
            self.state.missing.extend((!is_proven).then_some(UNREAD_LOG));
        }
        true
    }

    /// Returns whether the journal must be searched before the chain goes on.
    pub fn needs_check(&self) -> bool {
        self.unchecked_mark.is_some() || self.first_mark == FirstMark::Received
    }

    /// Sends the request for the mark if it is due, and returns the next deadline. No raise outlives `last_frame`.
    pub fn poll_mark(
        &mut self,
        last_nonce: &mut u64,
        last_frame: Frame,
        now_ns: i64,
        send: impl FnOnce(&Message),
    ) -> Option<i64> {
        // P2: a raise tells the device that its mark is current, and the next gateway would then read one controller.
        let is_withheld = || self.needs_check() || self.has_read_mark() && self.state.missing.contains(&UNREAD_LOG);
        let is_due = self.next_raise_ns <= Some(now_ns) && !is_withheld();
        if self.request.is_none() && is_due {
            *last_nonce = last_nonce.wrapping_add(1);
            let may_raise = self.has_read_mark();
            let target = self.head.filter(|_| may_raise);
            let (nonce, backoff) = (*last_nonce, Backoff::default());
            self.request = Some(PendingRequest { nonce, target, sent_raise: None, backoff });
            self.next_raise_ns = may_raise.then_some(now_ns + RAISE_INTERVAL_NS);
        }
        let Some(PendingRequest { nonce, target, sent_raise, backoff, .. }) = &mut self.request else {
            return self.next_raise_ns;
        };
        if backoff.poll_retry(now_ns) {
            // A later validity needs the head: the device may since have executed that record, and lost its memory.
            let is_recent =
                |sent: &MarkRaise| (sent.last_frame..=sent.last_frame + RENEWAL_INTERVAL_FRAMES).contains(&last_frame);
            let create_raise = |record| MarkRaise { record, last_frame, memory_id: self.unproven_memory };
            *sent_raise = sent_raise.filter(is_recent).or(target.and(self.head).map(create_raise));
            send(&Message::MarkRequest { nonce: *nonce, raise: *sent_raise });
        }
        backoff.next_send_ns
    }
}

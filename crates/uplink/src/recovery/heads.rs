//! P2: reads the heads of the controllers' logs. They are evidence that something happened, and never that nothing did.

use std::collections::BTreeSet;

use gerrow_law::ChainRecordId;
use gerrow_protocol::config::BootId;
use gerrow_protocol::message::{MarkPage, Message, PAGE_MARKS, RecordRequest};
use gerrow_protocol::node::Outbox;
use gerrow_record::Process;

use super::{PROGRESS_TIMEOUT_NS, Recovery, RecoveryPhase, SECOND_CONTROLLER_TIMEOUT_NS};
use crate::latency::Backoff;
use crate::{FindRecord, Uplink, send_message};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum NextPage {
    #[default]
    First,
    Below(ChainRecordId),
    None,
}

/// Reads the heads of one boot of a controller, a page at a time.
#[derive(Clone, Debug, Default, Hash)]
pub struct HeadReader {
    boot: Option<BootId>,
    /// The nonce of the outstanding request.
    nonce: Option<u64>,
    next_page: NextPage,
    /// The heads for which the journal has not been searched.
    pub unchecked: Vec<ChainRecordId>,
    /// The heads that the journal lacks. A controller may lie, so they count only once their entries are verified.
    pub claims: BTreeSet<ChainRecordId>,
    last_page_ns: i64,
    /// The first and the last time of its latest uninterrupted run of answers to requests for records.
    pub answer_times_ns: Option<(i64, i64)>,
    backoff: Backoff,
}

impl HeadReader {
    fn is_finished(&self) -> bool {
        self.next_page == NextPage::None && self.unchecked.is_empty() && self.claims.is_empty()
    }

    fn get_upper_bound(&self) -> Option<ChainRecordId> {
        if let NextPage::Below(record_id) = self.next_page { Some(record_id) } else { None }
    }
}

impl Recovery {
    pub fn has_read_both_logs(&self) -> bool {
        self.readers.iter().all(HeadReader::is_finished)
    }

    pub fn handle_heads(&mut self, controller: usize, nonce: u64, heads: MarkPage, now_ns: i64) {
        let reader = &mut self.readers[controller];
        let is_descending =
            reader.get_upper_bound().iter().chain(heads.iter()).is_sorted_by(|higher, lower| higher > lower);
        if is_descending && reader.nonce.take_if(|expected| *expected == nonce).is_some() {
            reader.next_page = heads.get(PAGE_MARKS - 1).copied().map_or(NextPage::None, NextPage::Below);
            (reader.unchecked, reader.backoff, reader.last_page_ns) = (heads.to_vec(), Backoff::default(), now_ns);
            if !self.has_read_heads() {
                self.note_progress(now_ns);
            }
        }
    }
}

impl Uplink {
    /// Asks each running controller for its next page of heads, or for the entries of its claims.
    pub(super) fn request_heads(&mut self, now_ns: i64, outbox: &mut Outbox) -> Option<i64> {
        let Recovery { readers, tuning, progress_ns, .. } = &mut self.recovery;
        let deadlines_ns = readers.iter_mut().zip(Process::CONTROLLERS).filter_map(|(reader, controller)| {
            let heartbeat =
                self.monitor.get_heartbeat(controller).filter(|_| self.monitor.is_running(controller, now_ns))?;
            // A claim for which no entry comes may be a past lie, which would keep this boot unread for good.
            let claim_end_ns =
                reader.last_page_ns.max(*progress_ns) + tuning.extend_ground_timeout_ns(PROGRESS_TIMEOUT_NS);
            if reader.boot != Some(heartbeat.boot) || !reader.claims.is_empty() && now_ns >= claim_end_ns {
                *reader = HeadReader { boot: Some(heartbeat.boot), ..HeadReader::default() };
            }
            if reader.is_finished() || !reader.unchecked.is_empty() {
                return None;
            }
            if reader.backoff.poll_retry(now_ns) {
                let request = RecordRequest::from_marks(&reader.claims, &mut None, false).map(Message::RecordRequest);
                let message = request.unwrap_or_else(|| {
                    self.last_nonce = self.last_nonce.wrapping_add(1);
                    Message::HeadRequest {
                        nonce: *reader.nonce.get_or_insert(self.last_nonce),
                        below: reader.get_upper_bound(),
                    }
                });
                send_message(&self.codec, &[controller], &message, outbox);
            }
            reader.backoff.next_send_ns
        });
        deadlines_ns.min()
    }

    /// Turns the heads that the journal lacks into claims.
    pub(super) fn check_heads<E>(&mut self, find_record: FindRecord<E>) -> Result<(), E> {
        for index in 0..self.recovery.readers.len() {
            while let Some(&head) = self.recovery.readers[index].unchecked.last() {
                let claim = self.is_unknown_record(head, find_record)?.then_some(head);
                self.recovery.readers[index].claims.extend(claim);
                self.recovery.readers[index].unchecked.pop();
            }
        }
        Ok(())
    }

    /// Ends [`RecoveryPhase::ReadingHeads`] once one log is read, and the other is too or its controller is unresponsive.
    pub(super) fn finish_reading_heads(&mut self, now_ns: i64) {
        let recovery = &self.recovery;
        let is_awaited = |(reader, controller): (&HeadReader, Process)| {
            !reader.is_finished()
                && self.monitor.is_running(controller, now_ns)
                && recovery.has_progressed_within(SECOND_CONTROLLER_TIMEOUT_NS, now_ns)
        };
        if recovery.readers.iter().any(HeadReader::is_finished)
            && !recovery.readers.iter().zip(Process::CONTROLLERS).any(is_awaited)
        {
            self.recovery.phase = RecoveryPhase::HeadsRead;
        }
    }
}

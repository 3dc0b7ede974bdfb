//! P2: how a gateway whose journal may be stale or empty finds and fetches the records that it has forgotten.
//!
//! It waits until everything that an earlier boot has sent has expired, and then reads each device's mark. A device can
//! lose its memory together with the journal, so it also reads the controllers' heads. It merges each of these records
//! that it lacks, and fetches their ancestors. See docs/internals/recovery.md.

mod expiry_wait;
mod fetch;
mod heads;
mod import;
mod unverified;

use std::collections::BTreeSet;

use expiry_wait::ExpiryWait;
use fetch::Fetch;
use gerrow_law::ChainRecordId;
use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::config::Tuning;
use gerrow_protocol::message::{ChainContent, ChainRecord, MAX_PARENTS, Message, get_chain_index};
use gerrow_protocol::node::Outbox;
use gerrow_record::{CommandId, Frame, Process};
use heads::HeadReader;
use unverified::UnverifiedEntries;

use crate::chain::UNREAD_LOG;
use crate::latency::Backoff;
use crate::{FindRecord, Uplink, send_message};

/// How long the second controller may bring nothing before it counts as unresponsive. It exceeds the default ground round trip.
const SECOND_CONTROLLER_TIMEOUT_NS: i64 = 2000 * MILLISECOND_NS;
/// How long after its last step a recovery counts as progressing. This decides only who waits, and who is alerted.
const PROGRESS_TIMEOUT_NS: i64 = 3000 * MILLISECOND_NS;

/// The phases follow each other in this order. Marks are read and records fetched in the last two.
#[derive(Clone, Debug, Default, Hash)]
enum RecoveryPhase {
    AwaitingExpiry(ExpiryWait),
    #[default]
    ReadingHeads,
    HeadsRead,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Recovery {
    tuning: Tuning,
    phase: RecoveryPhase,
    /// No version that an earlier boot signed expires later.
    pub earlier_expiry: Option<Frame>,
    readers: [HeadReader; 2],
    fetch: Fetch,
    pub unverified: UnverifiedEntries,
    /// The imported commands that can't execute, and for whose rows the journal has not been searched.
    pub unchecked_imports: BTreeSet<CommandId>,
    channel_backoff: Backoff,
    progress_ns: i64,
}

impl Recovery {
    /// `has_waited` says that an earlier leader has, under the same journal ID.
    pub fn new(has_waited: bool, tuning: Tuning, now_ns: i64) -> Self {
        let wait = ExpiryWait::new(tuning.get_validity_frames(), now_ns);
        match has_waited {
            true => Self { tuning, progress_ns: now_ns, ..Self::default() },
            false => {
                Self { tuning, progress_ns: wait.end_ns, phase: RecoveryPhase::AwaitingExpiry(wait), ..Self::default() }
            }
        }
    }

    /// Returns the next deadline while the wait lasts.
    fn poll_expiry_wait(&mut self, reported_frame: Option<Frame>, now_ns: i64) -> Option<i64> {
        let last_frame = reported_frame.map(|frame| frame + self.tuning.get_validity_frames());
        self.earlier_expiry = self.earlier_expiry.into_iter().chain(last_frame).min();
        let RecoveryPhase::AwaitingExpiry(wait) = &mut self.phase else { return None };
        let deadline_ns = wait.poll_wait(reported_frame > self.earlier_expiry.map(|expiry| expiry + 1), now_ns);
        self.note_progress(now_ns);
        if deadline_ns.is_none() {
            self.phase = RecoveryPhase::ReadingHeads;
        }
        deadline_ns
    }

    pub fn have_earlier_commands_expired(&self) -> bool {
        !matches!(self.phase, RecoveryPhase::AwaitingExpiry(_))
    }

    pub fn has_read_heads(&self) -> bool {
        matches!(self.phase, RecoveryPhase::HeadsRead)
    }

    /// Returns whether both controllers have denied the records that are missing now.
    pub fn has_exhausted_logs(&self) -> bool {
        self.fetch.has_exhausted_logs
    }

    pub fn note_progress(&mut self, now_ns: i64) {
        self.progress_ns = self.progress_ns.max(now_ns);
    }

    /// `timeout_ns` is for the default ground link.
    fn has_progressed_within(&self, timeout_ns: i64, now_ns: i64) -> bool {
        now_ns < self.progress_ns + self.tuning.extend_ground_timeout_ns(timeout_ns)
    }

    pub fn is_progressing(&self, now_ns: i64) -> bool {
        self.has_progressed_within(PROGRESS_TIMEOUT_NS, now_ns)
    }

    pub fn needs_journal(&self) -> bool {
        self.fetch.has_new_entries
            || !self.unchecked_imports.is_empty()
            || self.readers.iter().any(|reader| !reader.unchecked.is_empty())
    }
}

impl Uplink {
    /// Gives up the missing records of the chain of `actuator`, so that their IDs count as new. Returns false if none is
    /// missing.
    pub fn waive_gap(&mut self, actuator: Process) -> bool {
        let chain = &mut self.chains[get_chain_index(actuator)];
        chain.is_waiver_due = !chain.state.missing.is_empty();
        chain.is_waiver_due
    }

    /// Signs the next record of the chain of the content's actuator. Its parents are the head and `other_parents`.
    pub(crate) fn extend_chain(&mut self, content: ChainContent, other_parents: &[ChainRecordId]) -> ChainRecord {
        other_parents.iter().for_each(|parent| self.sequences.observe_sequence(parent.sequence));
        let sequence = self.sequences.allocate_sequence(self.monitor.get_reported_frame(self.time.get_now_ns()));
        let mut record = ChainRecord { sequence, parents: Default::default(), content };
        let chain = &mut self.chains[get_chain_index(record.get_actuator())];
        record.parents = chain.head.iter().chain(other_parents).copied().collect();
        chain.head = Some(record.compute_mark());
        record
    }

    /// Makes the head descend from `record_ids`, which the journal lacks.
    fn merge_records(&mut self, actuator: Process, record_ids: &[ChainRecordId], outbox: &mut Outbox) {
        if !record_ids.is_empty() {
            self.revoke_witness(outbox);
        }
        let record = self.extend_chain(ChainContent::Merge(actuator), record_ids);
        let chain = &mut self.chains[get_chain_index(actuator)];
        chain.state.missing.extend(record_ids);
        chain.has_merged |= record.parents.iter().any(|parent| record_ids.contains(parent));
        chain.request_raise();
        chain.store_state(Some(record.clone()), None, outbox);
        self.push_sealed_record(record, None);
        if !record_ids.is_empty() {
            self.recovery.fetch.start_round(None);
            self.refills.catch_ups = [self.create_catch_up(); 2];
        }
    }

    /// Returns whether the journal neither holds the record `record_id` nor lists it as missing.
    fn is_unknown_record<E>(&self, record_id: ChainRecordId, find_record: FindRecord<E>) -> Result<bool, E> {
        // A new leader gets each head of each aircraft from both controllers.
        Ok(!self.chains.iter().any(|chain| chain.head == Some(record_id) || chain.state.missing.contains(&record_id))
            && find_record(record_id)?.is_none())
    }

    /// Merges the marks and the heads that the journal lacks, and imports the missing records that have arrived.
    pub(crate) fn advance_recovery<E>(&mut self, outbox: &mut Outbox, find_record: FindRecord<E>) -> Result<(), E> {
        self.check_heads(find_record)?;
        for (index, actuator) in Process::ACTUATORS.into_iter().enumerate() {
            if self.chains[index].needs_check() {
                match self.chains[index].unchecked_mark {
                    Some(mark) if self.is_unknown_record(mark, find_record)? => {
                        self.merge_records(actuator, &[mark], outbox)
                    }
                    // The first mark, by which a device that later has none is known to have lost its memory.
                    _ if self.chains[index].head.is_none() => self.merge_records(actuator, &[], outbox),
                    _ => {}
                }
                self.chains[index].finish_check();
            }
            let heads = self.take_verified_claims(actuator);
            heads.chunks(MAX_PARENTS - 1).for_each(|heads| self.merge_records(actuator, heads, outbox));
            self.import_records(index, outbox, find_record)?;
        }
        self.recovery.fetch.has_new_entries = false;
        Ok(())
    }

    /// Sends the requests that are due, and returns the next deadline.
    pub(crate) fn poll_recovery(&mut self, now_ns: i64, outbox: &mut Outbox) -> Option<i64> {
        let recovery = &mut self.recovery;
        let wait_deadline_ns = recovery.poll_expiry_wait(self.monitor.get_reported_frame(now_ns), now_ns);
        if !recovery.has_read_heads() && self.monitor.is_link_up(now_ns) && recovery.channel_backoff.poll_retry(now_ns)
        {
            send_message(&self.codec, &Process::CHANNELS, &Message::HeadRequest { nonce: 0, below: None }, outbox);
        }
        if wait_deadline_ns.is_some() {
            return wait_deadline_ns;
        }
        self.request_heads(now_ns, outbox).into_iter().chain(self.request_records(now_ns, outbox)).min()
    }

    /// Reads or raises the marks for which that is due, and returns the next deadline.
    pub(crate) fn poll_marks(&mut self, now_ns: i64, outbox: &mut Outbox) -> Option<i64> {
        let last_frame = self.compute_last_valid_frame(now_ns);
        let mut has_raise = false;
        let chains = self.chains.iter_mut().filter(|_| self.recovery.have_earlier_commands_expired());
        let deadlines_ns = chains.filter_map(|chain| {
            let (topology, actuator) = (self.codec.keys.get_topology(), chain.actuator);
            topology.iter_actuator_processes(actuator).find(|&process| self.monitor.is_running(process, now_ns))?;
            let send = |message: &_| {
                has_raise |= matches!(message, Message::MarkRequest { raise: Some(_), .. });
                send_message(&self.codec, &[actuator], message, outbox)
            };
            chain.poll_mark(&mut self.last_nonce, last_frame.unwrap_or_default(), now_ns, send)
        });
        let deadline_ns = deadlines_ns.filter(|&deadline_ns| deadline_ns > now_ns).min();
        last_frame.filter(|_| has_raise).into_iter().for_each(|last_frame| self.note_validity(last_frame));
        deadline_ns
    }

    /// Journals which chains are verified, which have had both logs read, and the waivers.
    pub(crate) fn store_chain_states(&mut self, now_ns: i64, outbox: &mut Outbox) {
        self.recovery.fetch.has_exhausted_logs |= self.recovery.are_logs_exhausted(now_ns);
        self.finish_reading_heads(now_ns);
        for (index, actuator) in Process::ACTUATORS.into_iter().enumerate() {
            let is_waived = std::mem::take(&mut self.chains[index].is_waiver_due);
            if is_waived {
                self.waive_stale_commands(actuator, outbox);
                self.chains[index].state.missing.clear();
            }
            let (chain, journal_id) = (&mut self.chains[index], self.identity.journal_id);
            // A set that has been emptied keeps its root, which is not in the cache.
            let is_filled = !chain.state.missing.is_empty()
                && self.recovery.has_read_both_logs()
                && chain.state.missing.remove(&UNREAD_LOG);
            let is_newly_verified = chain.has_read_mark()
                && self.recovery.has_read_heads()
                && chain.state.verified_journal_id.replace(journal_id) != Some(journal_id);
            if is_newly_verified || is_filled || is_waived {
                chain.store_state(None, None, outbox);
                self.unresolved.wake_commands();
            }
            if is_newly_verified {
                self.confirm_witnessed_commands(actuator);
            }
        }
    }
}

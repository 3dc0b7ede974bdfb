//! P2: fetches the missing records from the controllers by their digests, from each head backwards.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_law::ChainRecordId;
use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::message::{ChainContent, ChainEntry, ChainRecord, Message, RecordRequest, get_chain_index};
use gerrow_protocol::migration::is_gap_marker;
use gerrow_protocol::node::Outbox;
use gerrow_record::{FRAME_NS, Process};

use super::{Recovery, SECOND_CONTROLLER_TIMEOUT_NS};
use crate::latency::Backoff;
use crate::{FindRecord, Uplink, send_message};

/// How long a controller must have answered every request for records in vain before its log counts as exhausted.
const EXHAUSTION_NS: i64 = 1000 * MILLISECOND_NS;
/// Both controllers' answers to one round of requests fit.
const MAX_FETCHED_ENTRIES: usize = 1024;

#[derive(Clone, Debug, Default, Hash)]
pub struct Fetch {
    /// Verified entries that may be missing from the journal.
    entries: BTreeMap<ChainRecordId, ChainEntry>,
    /// Whether it has stalled, so that one controller's unverified record is imported without its outcome.
    imports_by_digest: bool,
    pub has_new_entries: bool,
    /// Whether [`Recovery::are_logs_exhausted`] has held since the missing records last changed.
    pub has_exhausted_logs: bool,
    backoff: Backoff,
}

impl Fetch {
    /// Notes that the missing records have changed. They are requested at `request_ns`, or else at once.
    pub fn start_round(&mut self, request_ns: Option<i64>) {
        (self.has_exhausted_logs, self.backoff) = (false, Backoff { next_send_ns: request_ns, ..Backoff::default() });
    }
}

impl Recovery {
    /// Returns whether each controller has answered a request for records.
    pub fn have_both_answered(&self) -> bool {
        self.readers.iter().all(|reader| reader.answer_times_ns.is_some())
    }

    /// Returns the first and the last time of the answers of `controller`, unless they have stopped.
    fn get_answer_times_ns(&self, controller: usize, now_ns: i64) -> Option<(i64, i64)> {
        let timeout_ns = self.tuning.extend_ground_timeout_ns(SECOND_CONTROLLER_TIMEOUT_NS);
        self.readers[controller].answer_times_ns.filter(|&(_, last_ns)| now_ns < last_ns + timeout_ns)
    }

    pub fn note_answer(&mut self, controller: usize, now_ns: i64) {
        let first_ns = self.get_answer_times_ns(controller, now_ns).map_or(now_ns, |(first_ns, _)| first_ns);
        self.readers[controller].answer_times_ns = Some((first_ns, now_ns));
    }

    /// Returns whether both controllers keep answering, and supply none of the missing records.
    pub fn are_logs_exhausted(&self, now_ns: i64) -> bool {
        let is_exhausted = |(first_ns, last_ns): (i64, i64)| last_ns >= first_ns.max(self.progress_ns) + EXHAUSTION_NS;
        (0..self.readers.len()).all(|controller| self.get_answer_times_ns(controller, now_ns).is_some_and(is_exhausted))
    }
}

impl Uplink {
    pub(super) fn request_records(&mut self, now_ns: i64, outbox: &mut Outbox) -> Option<i64> {
        let has_stalled = !self.recovery.has_progressed_within(SECOND_CONTROLLER_TIMEOUT_NS, now_ns);
        let Recovery { fetch, unverified, .. } = &mut self.recovery;
        if self.chains.iter().all(|chain| chain.state.missing.is_empty()) {
            fetch.entries.retain(|_, _| fetch.has_new_entries);
            fetch.imports_by_digest = false;
            return None;
        }
        let mut missing = self.chains.iter().flat_map(|chain| &chain.state.missing);
        if (fetch.imports_by_digest || has_stalled)
            && missing.any(|&record_id| unverified.find_record(record_id).is_some())
        {
            (fetch.imports_by_digest, fetch.has_new_entries) = (true, true);
        }
        if !fetch.has_new_entries && fetch.backoff.poll_retry(now_ns) {
            fetch.entries.clear();
            for chain in &mut self.chains {
                if let Some(request) = RecordRequest::from_marks(&chain.state.missing, &mut chain.fetch_cursor, true) {
                    send_message(&self.codec, &Process::CONTROLLERS, &Message::RecordRequest(request), outbox);
                }
            }
        }
        fetch.backoff.next_send_ns.filter(|&send_ns| send_ns > now_ns)
    }

    /// Takes a controller's `entry`, which is used only if it settles an open command or has been requested.
    pub(crate) fn handle_fetched_entry(&mut self, sender: Process, entry: ChainEntry, now_ns: i64) {
        let (record_id, Recovery { fetch, readers, .. }) = (entry.to_record().compute_mark(), &self.recovery);
        let is_fetching = self.chains.iter().any(|chain| !chain.state.missing.is_empty())
            || readers.iter().any(|reader| !reader.claims.is_empty());
        let has_room = fetch.entries.len() < MAX_FETCHED_ENTRIES;
        let is_kept = is_fetching && fetch.entries.get(&record_id).map_or(has_room, |known| entry.supersedes(known));
        if (is_kept || self.is_awaited_verdict(&entry))
            && let Some(entry) = self.authenticate_entry(sender, entry, now_ns)
        {
            self.handle_verdict(&entry, now_ns);
            self.recovery.fetch.entries.extend(is_kept.then_some((record_id, entry)));
            self.recovery.fetch.has_new_entries |= is_kept;
        }
    }

    /// Removes the claims on the chain of `actuator` whose entries have arrived, and returns those that need a merge.
    pub(super) fn take_verified_claims(&mut self, actuator: Process) -> Vec<ChainRecordId> {
        let Recovery { readers, fetch, .. } = &mut self.recovery;
        let has_entry = |head: &ChainRecordId| {
            fetch.entries.get(head).is_some_and(|entry| entry.to_record().get_actuator() == actuator)
        };
        let claims: BTreeSet<_> =
            readers.iter_mut().flat_map(|reader| reader.claims.extract_if(.., has_entry)).collect();
        claims.difference(&self.chains[get_chain_index(actuator)].state.missing).copied().collect()
    }

    /// Imports the missing records of the chain at `index` that have arrived. Their unknown parents are then missing.
    pub(super) fn import_records<E>(
        &mut self,
        index: usize,
        outbox: &mut Outbox,
        find_record: FindRecord<E>,
    ) -> Result<(), E> {
        while let Some((record_id, entry)) = self.find_importable_entry(index) {
            let (record, mut missing_parents, now_ns) = (entry.to_record(), Vec::new(), self.time.get_now_ns());
            for &parent in &record.parents {
                missing_parents.extend(self.is_unknown_record(parent, find_record)?.then_some(parent));
            }
            self.chains[index].state.missing.remove(&record_id);
            self.chains[index].state.missing.extend(missing_parents);
            self.chains[index].has_merged = true;
            let command = self.import_entry(&entry);
            self.chains[index].store_state(Some(record), command, outbox);
            self.recovery.readers.iter_mut().for_each(|reader| _ = reader.claims.remove(&record_id));
            self.recovery.note_progress(now_ns);
            // The rest of the answer is in further datagrams.
            self.recovery.fetch.start_round(Some(now_ns + FRAME_NS / 2));
            if self.chains[index].state.missing.is_empty() {
                self.unresolved.wake_commands();
            }
        }
        Ok(())
    }

    fn find_importable_entry(&self, index: usize) -> Option<(ChainRecordId, ChainEntry)> {
        let Recovery { fetch, unverified, .. } = &self.recovery;
        let seal_record = |record: &ChainRecord| ChainEntry::seal_record(&self.codec.keys, record.clone(), None);
        self.chains[index].state.missing.iter().rev().find_map(|&record_id| {
            // The first record of a chain follows from its ID, so an actuator that has had no command needs no copy.
            let content = ChainContent::Merge(Process::ACTUATORS[index]);
            let first = ChainRecord { sequence: record_id.sequence, parents: Default::default(), content };
            let computed = (first.compute_mark() == record_id).then(|| seal_record(&first));
            let fetched = fetch.entries.get(&record_id).filter(|entry| !is_gap_marker(entry));
            let unverified = unverified.find_record(record_id).filter(|_| fetch.imports_by_digest);
            Some((record_id, computed.or(fetched.cloned()).or_else(|| unverified.map(seal_record))?))
        })
    }
}

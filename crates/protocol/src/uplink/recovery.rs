//! P2: how a gateway whose journal may be stale or empty finds and fetches the records that it has forgotten.
//!
//! It waits until every command and closure of an earlier boot has expired, and then reads each device's mark. A device
//! can lose its memory together with the journal, so it also reads the controllers' heads. Those are evidence that
//! something happened, and never that nothing did. It merges each of these records that it lacks, and fetches their
//! ancestors by digest.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_law::driver::Mark;
use gerrow_record::{CommandState, FRAME_NS, Frame, Process, RejectionCause, Sequence};

use super::chain::UNREAD_LOG;
use super::latency::Backoff;
use super::open_command::OpenCommand;
use super::unverified::UnverifiedEntries;
use super::{CommandRecord, FindRecord, StoredRecord, Uplink, VALIDITY_FRAMES, send_message};
use crate::config::BootId;
use crate::message::{
    ChainContent, ChainEntry, ChainRecord, MAX_PARENTS, MarkPage, Message, PAGE_MARKS, RecordRequest, get_chain_index,
};
use crate::migration::is_gap_marker;
use crate::node::Outbox;
use crate::{EXECUTION_WINDOW_FRAMES, MILLISECOND_NS};

const EXPIRY_WAIT_NS: i64 = (VALIDITY_FRAMES + EXECUTION_WINDOW_FRAMES) as i64 * FRAME_NS;
/// How long the second controller may bring nothing before it counts as not running. It exceeds the ground round trip.
const SECOND_CONTROLLER_TIMEOUT_NS: i64 = 2000 * MILLISECOND_NS;
/// How long after its last step a recovery counts as progressing. This decides only who waits, and who is alerted.
const PROGRESS_TIMEOUT_NS: i64 = 3000 * MILLISECOND_NS;
/// How long a controller must have answered every request for records in vain before its log counts as exhausted.
const EXHAUSTION_NS: i64 = 1000 * MILLISECOND_NS;
/// Bounds the walk over refused records below a mark.
const MAX_SKIPPED_RECORDS: usize = 1024;
/// Both controllers' answers to one round of requests fit.
const MAX_FETCHED_ENTRIES: usize = 1024;

/// Reads the heads of one boot of a controller, a page at a time.
#[derive(Clone, Debug, Default, Hash)]
struct HeadReader {
    boot: Option<BootId>,
    /// The nonce of the outstanding request.
    nonce: Option<u64>,
    below: Option<Mark>,
    has_last_page: bool,
    /// The marks for which the journal has not been searched.
    unchecked: Vec<Mark>,
    /// The marks that the journal lacks. A controller may lie, so they count only once their entries are verified.
    claims: BTreeSet<Mark>,
    last_page_ns: i64,
    /// The first and the last time of its latest uninterrupted run of answers to requests for records.
    answer_times_ns: Option<(i64, i64)>,
    backoff: Backoff,
}

impl HeadReader {
    fn is_finished(&self) -> bool {
        self.has_last_page && self.unchecked.is_empty() && self.claims.is_empty()
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Recovery {
    /// When the commands and closures of earlier boots will have expired; `None` once they have.
    expiry_wait_end_ns: Option<i64>,
    /// How much of the wait passed in late polls, and so may have been a step of the clock.
    unverified_ns: i64,
    last_poll_ns: i64,
    /// No version that an earlier boot signed expires later.
    pub earlier_expiry: Option<Frame>,
    readers: [HeadReader; 2],
    pub has_read_heads: bool,
    /// Whether [`Self::are_logs_exhausted`] has held since the missing records last changed.
    pub has_exhausted_logs: bool,
    /// The last time at which no controller had answered this boot, and no frame showed that one runs.
    pub controllers_down_ns: Option<i64>,
    /// Verified entries that may be missing from the journal.
    fetched: BTreeMap<Mark, ChainEntry>,
    unverified: UnverifiedEntries,
    /// Whether the fetch has stalled, so that one controller's unverified record is imported without its outcome.
    imports_by_digest: bool,
    has_new_entries: bool,
    fetch_backoff: Backoff,
    channel_backoff: Backoff,
    progress_ns: i64,
}

impl Recovery {
    /// `has_waited` says that an earlier leader of this generation has.
    pub fn new(has_waited: bool, now_ns: i64) -> Self {
        let expiry_wait_end_ns = (!has_waited).then_some(now_ns + EXPIRY_WAIT_NS);
        let progress_ns = expiry_wait_end_ns.unwrap_or(now_ns);
        Self { expiry_wait_end_ns, last_poll_ns: now_ns, progress_ns, ..Self::default() }
    }

    /// Returns the next deadline while the wait lasts. A pause looks like a forward step of the clock, so its time counts
    /// only if the aircraft's `reported_frame` confirms the expiry.
    fn poll_expiry_wait(&mut self, reported_frame: Option<Frame>, now_ns: i64) -> Option<i64> {
        let last_frame = reported_frame.map(|frame| frame + VALIDITY_FRAMES);
        self.earlier_expiry = self.earlier_expiry.into_iter().chain(last_frame).min();
        let end_ns = self.expiry_wait_end_ns?;
        self.unverified_ns += (now_ns - std::mem::replace(&mut self.last_poll_ns, now_ns) - 2 * FRAME_NS).max(0);
        let is_confirmed = reported_frame > self.earlier_expiry.map(|expiry| expiry + 1);
        let end_ns = if is_confirmed { end_ns } else { end_ns + self.unverified_ns };
        self.note_progress(now_ns);
        self.expiry_wait_end_ns.take_if(|_| now_ns >= end_ns);
        self.expiry_wait_end_ns.map(|_| end_ns.min(now_ns + FRAME_NS))
    }

    pub fn have_earlier_commands_expired(&self) -> bool {
        self.expiry_wait_end_ns.is_none()
    }

    pub fn note_progress(&mut self, now_ns: i64) {
        self.progress_ns = self.progress_ns.max(now_ns);
    }

    pub fn is_progressing(&self, now_ns: i64) -> bool {
        now_ns < self.progress_ns + PROGRESS_TIMEOUT_NS
    }

    pub fn has_read_both_logs(&self) -> bool {
        self.readers.iter().all(HeadReader::is_finished)
    }

    /// Returns whether each controller has answered a request for records.
    pub fn have_both_answered(&self) -> bool {
        self.readers.iter().all(|reader| reader.answer_times_ns.is_some())
    }

    pub fn note_answer(&mut self, controller: usize, now_ns: i64) {
        let times_ns = &mut self.readers[controller].answer_times_ns;
        let run = times_ns.filter(|&(_, last_ns)| now_ns < last_ns + SECOND_CONTROLLER_TIMEOUT_NS);
        *times_ns = Some((run.map_or(now_ns, |(first_ns, _)| first_ns), now_ns));
    }

    /// Returns whether both controllers keep answering, and supply none of the missing records.
    pub fn are_logs_exhausted(&self, now_ns: i64) -> bool {
        let is_exhausted = |(first_ns, last_ns): (i64, i64)| {
            last_ns >= first_ns.max(self.progress_ns) + EXHAUSTION_NS && now_ns < last_ns + SECOND_CONTROLLER_TIMEOUT_NS
        };
        self.readers.iter().all(|reader| reader.answer_times_ns.is_some_and(is_exhausted))
    }

    fn note_import(&mut self, mark: Mark, now_ns: i64) {
        self.readers.iter_mut().for_each(|reader| _ = reader.claims.remove(&mark));
        self.has_exhausted_logs = false;
        self.note_progress(now_ns);
        self.fetch_backoff = Backoff { next_send_ns: Some(now_ns + FRAME_NS / 2), ..Backoff::default() };
    }

    pub fn needs_journal(&self) -> bool {
        self.has_new_entries || self.readers.iter().any(|reader| !reader.unchecked.is_empty())
    }

    pub fn handle_heads(&mut self, controller: usize, nonce: u64, marks: MarkPage, now_ns: i64) {
        let reader = &mut self.readers[controller];
        let is_descending = reader.below.iter().chain(marks.iter()).is_sorted_by(|higher, lower| higher > lower);
        if is_descending && reader.nonce.take_if(|expected| *expected == nonce).is_some() {
            (reader.below, reader.has_last_page) = (marks.last().copied(), marks.len() < PAGE_MARKS);
            (reader.unchecked, reader.backoff, reader.last_page_ns) = (marks.to_vec(), Backoff::default(), now_ns);
            if !self.has_read_heads {
                self.note_progress(now_ns);
            }
        }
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
    pub(super) fn extend_chain(&mut self, content: ChainContent, other_parents: &[Mark]) -> ChainRecord {
        other_parents.iter().for_each(|parent| self.sequences.observe_sequence(parent.sequence));
        let sequence = self.sequences.allocate_sequence(self.monitor.get_reported_frame(self.time.get_now_ns()));
        let mut record = ChainRecord { sequence, parents: Default::default(), content };
        let chain = &mut self.chains[get_chain_index(record.get_actuator())];
        record.parents = chain.head.iter().chain(other_parents).copied().collect();
        chain.head = Some(record.compute_mark());
        record
    }

    /// P2: a signed command's cancellation raises no mark until its device is reached, so a restored journal would resume
    /// the command. This record reaches the controllers at once, and a gateway that lacks it resumes nothing.
    pub(super) fn record_cancellation(&mut self, actuator: Process, outbox: &mut Outbox) {
        let record = self.extend_chain(ChainContent::Merge(actuator), &[]);
        self.chains[get_chain_index(actuator)].store_state(Some(record.clone()), None, outbox);
        self.push_sealed_record(record, None);
    }

    /// Makes the head descend from `marks`, which the journal lacks.
    fn merge_marks(&mut self, actuator: Process, marks: &[Mark], outbox: &mut Outbox) {
        // P3: a forgotten boot may have ended these commands, or let a later one overtake them.
        for open in self.queue.iter_mut().filter(|open| open.may_be_stale && !marks.is_empty()) {
            open.reject_command(RejectionCause::GatewayRestarted, self.time.get_now_ns());
            open.journal_changes(outbox);
        }
        let record = self.extend_chain(ChainContent::Merge(actuator), marks);
        let chain = &mut self.chains[get_chain_index(actuator)];
        chain.state.missing.extend(marks);
        chain.has_merged |= record.parents.iter().any(|parent| marks.contains(parent));
        chain.request_closure();
        chain.store_state(Some(record.clone()), None, outbox);
        self.push_sealed_record(record, None);
        self.recovery.fetch_backoff = Backoff::default();
        if marks.is_empty() {
            return;
        }
        self.recovery.has_exhausted_logs = false;
        self.refills.catch_ups = [self.create_catch_up(); 2];
    }

    /// Takes a controller's `entry`, which is used only if it settles an open command or has been requested.
    pub(super) fn handle_fetched_entry(&mut self, sender: Process, entry: ChainEntry, now_ns: i64) {
        let (mark, recovery) = (entry.to_record().compute_mark(), &self.recovery);
        let is_fetching = self.chains.iter().any(|chain| !chain.state.missing.is_empty())
            || recovery.readers.iter().any(|reader| !reader.claims.is_empty());
        let has_room = recovery.fetched.len() < MAX_FETCHED_ENTRIES;
        let is_kept = is_fetching && recovery.fetched.get(&mark).map_or(has_room, |known| entry.supersedes(known));
        if (is_kept || self.is_awaited_verdict(&entry))
            && let Some(entry) = self.authenticate_entry(sender, entry, now_ns)
        {
            self.handle_verdict(&entry, now_ns);
            self.recovery.fetched.extend(is_kept.then_some((mark, entry)));
            self.recovery.has_new_entries |= is_kept;
        }
    }

    /// Returns `entry` if it is verified, or else what it says once both controllers have sent that.
    fn authenticate_entry(&mut self, sender: Process, entry: ChainEntry, now_ns: i64) -> Option<ChainEntry> {
        if self.verify_entry(sender, &entry, now_ns) {
            return Some(entry);
        }
        let controller = Process::CONTROLLERS.iter().position(|&controller| controller == sender)?;
        let (record, outcome) = self.recovery.unverified.add_entry(controller, &entry)?;
        Some(ChainEntry::seal_record(&self.codec.keys, record, outcome))
    }

    /// Merges the marks and the heads that the journal lacks, and imports the missing records that have arrived.
    pub(super) fn advance_recovery<E>(&mut self, outbox: &mut Outbox, find_record: FindRecord<E>) -> Result<(), E> {
        for index in 0..self.chains.len() {
            if let Some(mark) = self.chains[index].unchecked_mark.filter(|_| !self.chains[index].has_read_mark) {
                self.chains[index].first_mark_sequence = Some(self.skip_refused_records(mark, find_record)?);
            }
        }
        let mut is_unknown = |uplink: &Self, mark: Mark| {
            Ok(!uplink.chains.iter().any(|chain| chain.state.missing.contains(&mark)) && find_record(mark)?.is_none())
        };
        for index in 0..self.recovery.readers.len() {
            while let Some(&mark) = self.recovery.readers[index].unchecked.last() {
                let claim = is_unknown(self, mark)?.then_some(mark);
                self.recovery.readers[index].claims.extend(claim);
                self.recovery.readers[index].unchecked.pop();
            }
        }
        for (index, actuator) in Process::ACTUATORS.into_iter().enumerate() {
            if self.chains[index].needs_check() {
                match self.chains[index].unchecked_mark {
                    Some(mark) if is_unknown(self, mark)? => self.merge_marks(actuator, &[mark], outbox),
                    // The first mark, by which a device that later has none is known to have lost its memory.
                    _ if self.chains[index].head.is_none() => self.merge_marks(actuator, &[], outbox),
                    _ => {}
                }
                (self.chains[index].unchecked_mark, self.chains[index].has_read_mark) = (None, true);
            }
            let heads = self.take_verified_claims(actuator);
            heads.chunks(MAX_PARENTS - 1).for_each(|marks| self.merge_marks(actuator, marks, outbox));
            while let Some((mark, entry)) = self.find_importable_entry(index) {
                let (record, mut missing_parents) = (entry.to_record(), Vec::new());
                for &parent in &record.parents {
                    missing_parents.extend(is_unknown(self, parent)?.then_some(parent));
                }
                self.chains[index].state.missing.remove(&mark);
                self.chains[index].state.missing.extend(missing_parents);
                self.chains[index].has_merged = true;
                let command = self.import_entry(&entry);
                self.chains[index].store_state(Some(record), command, outbox);
                self.recovery.note_import(mark, self.time.get_now_ns());
            }
        }
        self.recovery.has_new_entries = false;
        Ok(())
    }

    /// Returns the highest sequence number at or below `mark` that may be of an execution, or of a closure that the journal
    /// has forgotten. A refusal raises the mark too, and says nothing about the open commands before it.
    fn skip_refused_records<E>(&self, mark: Mark, find_record: FindRecord<E>) -> Result<Sequence, E> {
        let lowest_open = self.queue.iter().find_map(|open| open.record.get_sequence());
        let mut pending = BTreeSet::from([mark]);
        for _ in 0..MAX_SKIPPED_RECORDS {
            let Some(&mark) = pending.last().filter(|mark| lowest_open.is_some_and(|open| open < mark.sequence)) else {
                break;
            };
            let is_refused = |StoredRecord { record, command }: &StoredRecord| {
                let is_closed = |row: &CommandRecord| matches!(row.state, CommandState::Refused | CommandState::Lost);
                record.get_spec().is_none()
                    || record.get_refusal_cause().is_some()
                    || command.as_ref().is_some_and(is_closed)
            };
            let Some(stored) = find_record(mark)?.filter(is_refused) else { break };
            pending.pop_last();
            pending.extend(stored.record.parents);
        }
        Ok(pending.last().map(|mark| mark.sequence).unwrap_or_default())
    }

    /// Removes the claims on the chain of `actuator` whose entries have arrived, and returns those that need a merge.
    fn take_verified_claims(&mut self, actuator: Process) -> Vec<Mark> {
        let Recovery { readers, fetched, .. } = &mut self.recovery;
        let has_entry =
            |mark: &Mark| fetched.get(mark).is_some_and(|entry| entry.to_record().get_actuator() == actuator);
        let claims: BTreeSet<_> =
            readers.iter_mut().flat_map(|reader| reader.claims.extract_if(.., has_entry)).collect();
        claims.difference(&self.chains[get_chain_index(actuator)].state.missing).copied().collect()
    }

    fn find_importable_entry(&self, index: usize) -> Option<(Mark, ChainEntry)> {
        let mut missing = self.chains[index].state.missing.iter().rev();
        missing.find_map(|&mark| {
            // The first record of a chain follows from its mark, so an actuator that has had no command needs no copy.
            let content = ChainContent::Merge(Process::ACTUATORS[index]);
            let first = ChainRecord { sequence: mark.sequence, parents: Default::default(), content };
            let computed =
                (first.compute_mark() == mark).then(|| ChainEntry::seal_record(&self.codec.keys, first, None));
            let fetched = self.recovery.fetched.get(&mark).filter(|entry| !is_gap_marker(entry));
            let unverified = self.recovery.unverified.find_record(mark).filter(|_| self.recovery.imports_by_digest);
            let seal_record = |record: &ChainRecord| ChainEntry::seal_record(&self.codec.keys, record.clone(), None);
            Some((mark, computed.or(fetched.cloned()).or_else(|| unverified.map(seal_record))?))
        })
    }

    /// Sends the requests that are due, and returns the next deadline.
    pub(super) fn poll_recovery(&mut self, now_ns: i64, outbox: &mut Outbox) -> Option<i64> {
        let recovery = &mut self.recovery;
        let wait_deadline_ns = recovery.poll_expiry_wait(self.monitor.get_reported_frame(now_ns), now_ns);
        if !recovery.has_read_heads && self.monitor.is_link_up(now_ns) && recovery.channel_backoff.poll_retry(now_ns) {
            send_message(&self.codec, &Process::CHANNELS, &Message::HeadRequest { nonce: 0, below: None }, outbox);
        }
        if wait_deadline_ns.is_some() {
            return wait_deadline_ns;
        }
        self.request_heads(now_ns, outbox).into_iter().chain(self.request_records(now_ns, outbox)).min()
    }

    /// Reads or raises the marks for which that is due, and returns the next deadline.
    pub(super) fn poll_marks(&mut self, now_ns: i64, outbox: &mut Outbox) -> Option<i64> {
        let last_frame = self.compute_last_valid_frame(now_ns);
        let mut has_closure = false;
        let chains = self.chains.iter_mut().filter(|_| self.recovery.have_earlier_commands_expired());
        let deadlines_ns = chains.filter_map(|chain| {
            let (topology, actuator) = (self.codec.keys.get_topology(), chain.actuator);
            topology.iter_actuator_processes(actuator).find(|&process| self.monitor.is_running(process, now_ns))?;
            let send = |message: &_| {
                has_closure |= matches!(message, Message::MarkRequest { closure: Some(_), .. });
                send_message(&self.codec, &[actuator], message, outbox)
            };
            let has_open_command = self
                .queue
                .iter()
                .any(|open| open.get_actuator() == actuator && open.get_sent().is_some() && !open.is_rejected());
            chain.poll_mark(&mut self.last_nonce, last_frame.unwrap_or_default(), has_open_command, now_ns, send)
        });
        let deadline_ns = deadlines_ns.filter(|&deadline_ns| deadline_ns > now_ns).min();
        last_frame.filter(|_| has_closure).into_iter().for_each(|last_frame| self.note_validity(last_frame));
        deadline_ns
    }

    fn request_heads(&mut self, now_ns: i64, outbox: &mut Outbox) -> Option<i64> {
        let readers = self.recovery.readers.iter_mut().zip(Process::CONTROLLERS);
        let deadlines_ns = readers.filter_map(|(reader, controller)| {
            let heartbeat =
                self.monitor.get_heartbeat(controller).filter(|_| self.monitor.is_running(controller, now_ns))?;
            // A claim for which no entry comes may be a past lie, which would keep this boot unread for good.
            let is_stuck = !reader.claims.is_empty()
                && now_ns >= reader.last_page_ns.max(self.recovery.progress_ns) + PROGRESS_TIMEOUT_NS;
            if reader.boot != Some(heartbeat.boot) || is_stuck {
                *reader = HeadReader { boot: Some(heartbeat.boot), ..HeadReader::default() };
            }
            if reader.is_finished() || !reader.unchecked.is_empty() {
                return None;
            }
            if reader.backoff.poll_retry(now_ns) {
                let request = RecordRequest::from_marks(&reader.claims, &mut None, false).map(Message::RecordRequest);
                let message = request.unwrap_or_else(|| {
                    self.last_nonce = self.last_nonce.wrapping_add(1);
                    Message::HeadRequest { nonce: *reader.nonce.get_or_insert(self.last_nonce), below: reader.below }
                });
                send_message(&self.codec, &[controller], &message, outbox);
            }
            reader.backoff.next_send_ns
        });
        deadlines_ns.min()
    }

    fn request_records(&mut self, now_ns: i64, outbox: &mut Outbox) -> Option<i64> {
        if self.chains.iter().all(|chain| chain.state.missing.is_empty()) {
            self.recovery.fetched.retain(|_, _| self.recovery.has_new_entries);
            self.recovery.imports_by_digest = false;
            return None;
        }
        let Recovery { unverified, imports_by_digest, has_new_entries, progress_ns, .. } = &mut self.recovery;
        let mut missing = self.chains.iter().flat_map(|chain| &chain.state.missing);
        if (*imports_by_digest || now_ns >= *progress_ns + SECOND_CONTROLLER_TIMEOUT_NS)
            && missing.any(|&mark| unverified.find_record(mark).is_some())
        {
            (*imports_by_digest, *has_new_entries) = (true, true);
        }
        if !self.recovery.has_new_entries && self.recovery.fetch_backoff.poll_retry(now_ns) {
            self.recovery.fetched.clear();
            for chain in &mut self.chains {
                if let Some(request) = RecordRequest::from_marks(&chain.state.missing, &mut chain.fetch_cursor, true) {
                    send_message(&self.codec, &Process::CONTROLLERS, &Message::RecordRequest(request), outbox);
                }
            }
        }
        self.recovery.fetch_backoff.next_send_ns.filter(|&send_ns| send_ns > now_ns)
    }

    /// Decides whether the controllers have been read, and journals that and the waivers.
    pub(super) fn store_chain_states(&mut self, now_ns: i64, outbox: &mut Outbox) {
        self.recovery.has_exhausted_logs |= self.recovery.are_logs_exhausted(now_ns);
        let has_answered = |reader: &HeadReader| reader.has_last_page || reader.below.is_some();
        if !self.recovery.has_read_heads
            && !self.recovery.readers.iter().any(has_answered)
            && self.monitor.select_lane_report(now_ns).is_none_or(|report| report.safe_state)
        {
            self.recovery.controllers_down_ns = Some(now_ns);
        }
        let Recovery { readers, has_read_heads, progress_ns, .. } = &mut self.recovery;
        let is_awaited = |(reader, controller): (&HeadReader, Process)| {
            !reader.is_finished()
                && self.monitor.is_running(controller, now_ns)
                && now_ns < *progress_ns + SECOND_CONTROLLER_TIMEOUT_NS
        };
        *has_read_heads |=
            readers.iter().any(HeadReader::is_finished) && !readers.iter().zip(Process::CONTROLLERS).any(is_awaited);
        for (index, actuator) in Process::ACTUATORS.into_iter().enumerate() {
            let is_waived = std::mem::take(&mut self.chains[index].is_waiver_due);
            if is_waived {
                self.waive_inherited_commands(actuator, outbox);
                self.chains[index].state.missing.clear();
            }
            let chain = &mut self.chains[index];
            let is_filled = self.recovery.has_read_both_logs() && chain.state.missing.remove(&UNREAD_LOG);
            let is_verified = chain.has_read_mark && self.recovery.has_read_heads && self.generation.is_some();
            let has_changed = is_verified
                && std::mem::replace(&mut chain.state.verified_generation, self.generation) != self.generation;
            if has_changed || is_filled || is_waived {
                chain.store_state(None, None, outbox);
            }
            let is_complete = self.find_gap(actuator).is_none();
            if std::mem::replace(&mut self.chains[index].is_complete, is_complete) != is_complete {
                self.wake_unresolved(actuator);
            }
        }
    }

    /// Returns the highest sequence number that an earlier boot has had executed or closed, once every chain that matters
    /// to `open` is known to be complete.
    ///
    /// P3: a later command overtakes `open` only after its receipt or its expiry. If it was still valid when this boot first
    /// heard the aircraft, no earlier boot has seen it expire. Both logs then suffice for an actuator that doesn't answer.
    pub(super) fn find_highest_inherited_mark(&self, open: &OpenCommand) -> Option<Sequence> {
        let expiries = open.get_sent().zip(self.recovery.earlier_expiry);
        let was_valid = expiries.is_some_and(|(body, earlier_expiry)| body.expiry + VALIDITY_FRAMES >= earlier_expiry);
        let may_skip_unread = was_valid && self.recovery.readers.iter().all(HeadReader::is_finished);
        let iter_sequences = |actuator| {
            let commands =
                self.queue.iter().filter(move |other| other.get_actuator() == actuator && !other.is_rejected());
            commands.filter_map(|other| other.record.get_sequence())
        };
        // P2: a resumption ends the earlier commands that are not resumed. Only a fuel cut's wait justifies that.
        let own_sequence = open.record.get_sequence();
        let delays_fuel_cut = iter_sequences(Process::FUEL).any(|sequence| Some(sequence) >= own_sequence);
        let may_pass = |actuator| {
            iter_sequences(actuator).all(|sequence| Some(sequence) > own_sequence)
                || delays_fuel_cut && actuator != Process::FUEL
        };
        self.chains.iter().try_fold(Sequence(0), |highest, chain| {
            let is_unread =
                chain.first_mark_sequence.is_none() && !chain.has_read_mark && chain.state.missing.is_empty();
            if is_unread && may_skip_unread && chain.actuator != open.get_actuator() && may_pass(chain.actuator) {
                return Some(highest);
            }
            Some(highest.max(chain.first_mark_sequence?)).filter(|_| self.find_gap(chain.actuator).is_none())
        })
    }
}

//! The steps of the client, the gateway, the channels and the devices, and the invariants.

use std::collections::BTreeMap;

use gerrow_model::exhaustive::TransitionSystem;

use crate::state::*;
use crate::{Model, Rule::*};

/// The frames from the reported one to a version's expiry. The product has 85.
const VALIDITY_FRAMES: Frame = 1;
/// The frames from the reported one to the deadline at acceptance. It outlasts a version and its margin.
const TTL_FRAMES: Frame = 3;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Tick,
    /// A first attempt or a retry.
    Submit(CommandId),
    Sign(Sequence),
    SignOnDeposedLeader(Sequence),
    /// Stands for a cancellation, and for any policy that aborts a stalled command.
    LowerDeadline(Sequence),
    Expire(Sequence),
    /// The liar and one healthy channel bind the version, and its device gets their certificate.
    Deliver(Version),
    ReadReceipt(Sequence),
    /// The device invalidates the command. The gateway refuses it if the reply proves that it never executed.
    Invalidate(Sequence),
    CompleteRecovery,
    /// A new leader with a lossless journal, or a restart with a matching witness.
    FailOver,
    StopDevice(usize),
    CopyJournal,
    CopyDevice(usize),
    /// A start on a backup. For a device it is also a power cut, which loses what was not synced.
    Restore(usize),
}

impl Model {
    fn get_device_index(&self, id: CommandId) -> usize {
        self.device_indexes[usize::from(id)]
    }

    /// Returns the first frame, on any clock, in which no other clock is at or before `deadline`.
    fn add_margin(&self, deadline: Frame) -> Frame {
        deadline + if self.has_rule(MarginCoversClockError) { 2 } else { 1 }
    }

    /// Returns whether a healthy channel may bind `version`. The channel may have restarted or been partitioned, so it
    /// knows only what the liar has relayed to it: neither a later version nor a withdrawal.
    fn is_eligible(&self, state: &State, version: &Version) -> bool {
        !self.has_rule(CertificateNeedsTwoChannels)
            || state.frame + 1 >= version.release_frame
            || version.predecessor.is_none_or(|earlier| self.is_settled_through(state, earlier))
    }

    /// Returns whether a channel may conclude that neither `sequence` nor an earlier command can execute: from its receipt,
    /// from the gateway's statement, or by skipping its last version once that has expired.
    fn is_settled_through(&self, state: &State, sequence: Sequence) -> bool {
        let is_stated = state.recovery == Recovery::Complete
            && state.journal.rows.range(..=sequence).all(|(_, row)| row.phase != Phase::Open);
        let is_skipped = |&(other, expiry, predecessor): &(Sequence, Frame, Option<Sequence>)| {
            let skip_frame = if self.has_rule(SkipCoversClockError) { self.add_margin(expiry) } else { expiry + 1 };
            other == sequence
                && state.frame + 1 >= skip_frame
                && (!self.has_rule(SkipNeedsReleasedPredecessor)
                    || predecessor.is_none_or(|earlier| self.is_settled_through(state, earlier)))
        };
        state.receipts.contains_key(&sequence) || is_stated || state.last_versions.iter().any(is_skipped)
    }

    /// Returns whether the device proves that the memory which `row` names has not executed it, and never will.
    fn is_denied(&self, state: &State, sequence: Sequence, row: &Row) -> bool {
        let device = state.devices[self.get_device_index(row.id)];
        let is_unlisted = |memory: Memory| {
            (row.memory_id == Some(memory.id) || !self.has_rule(DenialNamesMemory))
                && memory.last_executed != sequence
                && (memory.evicted_through < sequence || !self.has_rule(EvictionIsRecorded))
        };
        let is_settled = device.current.settled_through >= sequence || !self.has_rule(DeviceStoresInvalidation);
        row.memory_id.is_none() || device.sealed.is_some_and(is_unlisted) || is_settled && is_unlisted(device.current)
    }

    fn create_version(&self, state: &State, rows: &BTreeMap<Sequence, Row>, sequence: Sequence) -> Version {
        let row = &rows[&sequence];
        let earlier_rows = rows.range(..sequence).filter(|(_, earlier)| {
            earlier.phase == Phase::Open && (earlier.memory_id.is_some() || self.has_rule(UnsignedPredecessorsCount))
        });
        let get_last_frame =
            |row: &Row| if self.has_rule(ReleaseFollowsDeadline) { row.deadline } else { row.max_signed_expiry };
        let mut frames = earlier_rows.clone().map(|(_, earlier)| self.add_margin(get_last_frame(earlier)));
        let release_frame = if self.has_rule(ReleaseCoversAllPredecessors) { frames.max() } else { frames.next_back() };
        let keeps_memory = self.has_rule(NewMemoryNeedsDenial) && !self.is_denied(state, sequence, row);
        let current_memory_id = state.devices[self.get_device_index(row.id)].current.id;
        Version {
            sequence,
            id: row.id,
            memory_id: row.memory_id.filter(|_| keeps_memory).unwrap_or(current_memory_id),
            predecessor: earlier_rows.map(|(&earlier, _)| earlier).next_back(),
            release_frame: release_frame.unwrap_or(0),
            expiry: row.deadline.min(state.frame + VALIDITY_FRAMES),
        }
    }

    fn deliver_version(&self, state: &mut State, version: Version) -> Result<(), &'static str> {
        let memory = &mut state.devices[self.get_device_index(version.id)].current;
        let is_foreign = memory.id != version.memory_id && self.has_rule(ExecutionNamesMemory);
        if is_foreign || version.sequence <= memory.settled_through {
            return Ok(());
        }
        memory.settled_through = version.sequence;
        memory.evicted_through = std::mem::replace(&mut memory.last_executed, version.sequence);
        if state.receipts.values().any(|&id| id == version.id) {
            return Err("P2: an ID executed twice");
        }
        if state.receipts.keys().any(|&sequence| sequence > version.sequence) {
            return Err("P3: a command executed after a later one");
        }
        state.receipts.insert(version.sequence, version.id);
        Ok(())
    }

    fn invalidate_command(&self, state: &mut State, sequence: Sequence) {
        let row = state.journal.rows[&sequence];
        if self.has_rule(DeviceStoresInvalidation) && row.memory_id.is_some() {
            let memory = &mut state.devices[self.get_device_index(row.id)].current;
            memory.settled_through = memory.settled_through.max(sequence);
        }
        if self.is_denied(state, sequence, &row) {
            replace_row(state, sequence, row.id, Phase::Final);
            state.refused_ids.insert(row.id);
            if self.has_rule(VerdictIsLogged) {
                state.logged_refusals.insert(sequence, row.id);
            }
        }
    }

    fn restore_journal(&self, state: &mut State, rows: BTreeMap<Sequence, Row>) {
        state.journal.rows = rows;
        if self.has_rule(StartDrawsJournalId) {
            state.journal.prefixed_ids.clear();
        }
        for row in state.journal.rows.values_mut() {
            if row.phase == Phase::Expired || row.phase == Phase::Open && self.has_rule(ResumptionNeedsProof) {
                row.phase = Phase::Inherited;
            }
        }
        state.recovery = Recovery::Waiting(state.frame + VALIDITY_FRAMES);
    }

    /// Erases what no later step reads, so that equivalent states are equal.
    fn normalize_state(&self, state: &mut State) {
        let valid_versions = state.versions.iter().filter(|version| version.expiry >= state.frame);
        let erase_conditions = |&version: &Version| match self.is_eligible(state, &version) {
            true => Version { predecessor: None, release_frame: 0, ..version },
            false => version,
        };
        state.versions = valid_versions.map(erase_conditions).collect();
        for row in state.journal.rows.values_mut().filter(|row| row.phase != Phase::Open) {
            (row.deadline, row.stored_deadline, row.max_signed_expiry) = (0, 0, 0);
        }
    }
}

fn replace_row(state: &mut State, sequence: Sequence, id: CommandId, phase: Phase) {
    let deadline = state.frame + TTL_FRAMES;
    let row = Row { id, phase, deadline, stored_deadline: deadline, memory_id: None, max_signed_expiry: 0 };
    state.journal.rows.insert(sequence, row);
}

fn get_row(state: &mut State, sequence: Sequence) -> &mut Row {
    state.journal.rows.get_mut(&sequence).expect("a step names a row of the journal")
}

impl TransitionSystem for Model {
    type State = State;
    type Step = Step;

    fn list_steps(&self, state: &State) -> Vec<Step> {
        let mut steps = Vec::new();
        let mut add_step = |is_enabled: bool, step: Step| steps.extend(is_enabled.then_some(step));
        let is_recovered = state.recovery == Recovery::Complete;
        // The gateway may hear the fastest healthy clock. The liar reports any frame.
        let has_passed =
            |frame: Frame| state.frame + 1 >= self.add_margin(frame) || !self.has_rule(ReportedFrameNeedsTwoChannels);
        add_step(state.frame < self.last_frame, Step::Tick);
        for id in (0..=state.generated_id_count).take(self.device_indexes.len()) {
            let has_prefix = id == state.generated_id_count || state.journal.prefixed_ids.contains(&id);
            let is_new = has_prefix || is_recovered || !self.has_rule(OtherIdNeedsChain);
            add_step(is_new && state.journal.rows.values().all(|row| row.id != id), Step::Submit(id));
        }
        for (&sequence, row) in &state.journal.rows {
            let is_open = row.phase == Phase::Open;
            add_step(is_open && is_recovered && state.frame <= row.deadline, Step::Sign(sequence));
            add_step(is_open, Step::LowerDeadline(sequence));
            add_step(is_open && has_passed(row.deadline), Step::Expire(sequence));
            add_step(row.phase != Phase::Final && state.receipts.contains_key(&sequence), Step::ReadReceipt(sequence));
            let needs_chain = row.phase == Phase::Inherited && !is_recovered && self.has_rule(InheritedRowNeedsChain);
            add_step(row.phase != Phase::Final && !needs_chain, Step::Invalidate(sequence));
        }
        for (&sequence, row) in &state.deposed_rows {
            add_step(row.phase == Phase::Open, Step::SignOnDeposedLeader(sequence));
        }
        for version in &state.versions {
            add_step(self.is_eligible(state, version), Step::Deliver(*version));
        }
        if let Recovery::Waiting(last_frame) = state.recovery {
            add_step(has_passed(last_frame) || !self.has_rule(UnprovenStartWaits), Step::CompleteRecovery);
        }
        (0..state.backups.len()).for_each(|index| add_step(true, Step::Restore(index)));
        if state.fault_count < self.max_fault_count {
            steps.extend([Step::FailOver, Step::CopyJournal]);
            steps.extend([0, 1].into_iter().flat_map(|index| [Step::StopDevice(index), Step::CopyDevice(index)]));
        }
        steps
    }

    fn apply_step(&self, state: &mut State, step: Step) -> Result<(), &'static str> {
        let is_fault = matches!(step, Step::FailOver | Step::StopDevice(_) | Step::CopyJournal | Step::CopyDevice(_));
        state.fault_count += u8::from(is_fault);
        match step {
            Step::Tick => state.frame += 1,
            Step::Submit(id) => {
                if id == state.generated_id_count {
                    state.generated_id_count += 1;
                    state.journal.prefixed_ids.insert(id);
                }
                state.last_sequence += 1;
                replace_row(state, state.last_sequence, id, Phase::Open);
            }
            Step::Sign(sequence) => {
                let version = self.create_version(state, &state.journal.rows, sequence);
                let row = get_row(state, sequence);
                (row.memory_id, row.max_signed_expiry) = (Some(version.memory_id), version.expiry);
                let is_last = version.expiry == row.deadline || !self.has_rule(SkipNeedsLastVersion);
                // Only a retry can follow the last ID, so its versions would just enlarge the state.
                if is_last && usize::from(version.id) + 1 < self.device_indexes.len() {
                    state.last_versions.insert((sequence, version.expiry, version.predecessor));
                }
                state.versions.insert(version);
            }
            Step::SignOnDeposedLeader(sequence) => {
                state.versions.insert(self.create_version(state, &state.deposed_rows, sequence));
            }
            Step::LowerDeadline(sequence) => {
                let row = get_row(state, sequence);
                row.deadline = if self.has_rule(DeadlineCoversSignedExpiry) { row.max_signed_expiry } else { 0 };
                if self.has_rule(DeadlineIsJournaled) {
                    row.stored_deadline = row.deadline;
                }
            }
            Step::Expire(sequence) => get_row(state, sequence).phase = Phase::Expired,
            Step::Deliver(version) => self.deliver_version(state, version)?,
            Step::ReadReceipt(sequence) => replace_row(state, sequence, state.receipts[&sequence], Phase::Final),
            Step::Invalidate(sequence) => self.invalidate_command(state, sequence),
            Step::CompleteRecovery => {
                state.recovery = Recovery::Complete;
                for (sequence, id) in state.receipts.clone().into_iter().chain(state.logged_refusals.clone()) {
                    state.journal.rows.retain(|_, row| row.id != id || !self.has_rule(FetchedRecordReplacesRow));
                    replace_row(state, sequence, id, Phase::Final);
                }
            }
            Step::FailOver => {
                if !self.has_rule(CommitPrecedesSend) {
                    state.deposed_rows = state.journal.rows.clone();
                }
                state.journal.rows.values_mut().for_each(|row| row.deadline = row.stored_deadline);
                if !self.has_rule(FailoverKeepsWait) {
                    state.recovery = Recovery::Complete;
                }
            }
            Step::StopDevice(index) => {
                state.last_memory_id += 1;
                let current = Memory { id: state.last_memory_id, ..Memory::default() };
                state.devices[index] = Device { current, sealed: Some(state.devices[index].current) };
            }
            Step::CopyJournal => state.backups.push(Backup::Journal(state.journal.rows.clone())),
            Step::CopyDevice(index) => state.backups.push(Backup::Device(index, state.devices[index])),
            Step::Restore(index) => match state.backups.remove(index) {
                Backup::Journal(rows) => self.restore_journal(state, rows),
                Backup::Device(index, mut device) => {
                    if !self.has_rule(OnlyCleanStopSeals) {
                        device.sealed = Some(device.current);
                    }
                    if self.has_rule(UnprovenMemoryGetsNewId) {
                        state.last_memory_id += 1;
                        device.current.id = state.last_memory_id;
                    }
                    state.devices[index] = device;
                }
            },
        }
        self.normalize_state(state);
        match state.receipts.values().any(|id| state.refused_ids.contains(id)) {
            true => Err("P2: an ID was refused and executed"),
            false => Ok(()),
        }
    }
}

//! P2: makes `refused` and `lost` final.
//!
//! Both are claims about every record of the ID, and about the future. They take three steps:
//!
//! 1. The command's device invalidates each of its versions. One that was never signed gets a refusal record instead.
//! 2. The device raises its mark over that record, so that no later gateway takes the ID for new.
//! 3. The gateway signs a verdict record, and a controller syncs it. A later gateway imports it without a proof of its own.
//!
//! A stale command also needs a complete chain, since a missing record may hold its execution.

use gerrow_law::ChainRecordId;
use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::message::{ChainContent, ChainRecord, Outcome, Verdict, get_chain_index};
use gerrow_protocol::node::Outbox;
use gerrow_record::{CommandState, Process, ProcessSet, RejectionCause, Sequence};

use crate::open_command::OpenCommand;
use crate::provenance::Provenance;
use crate::{CommandRecord, FindRecord, Uplink};

/// How long a verdict that one controller holds waits for the other, since the first may be lying.
const SECOND_COPY_TIMEOUT_NS: i64 = 300 * MILLISECOND_NS;
/// The most verdicts that wait for the controllers. A backlog's commits would otherwise delay those of every aircraft.
const MAX_UNCONFIRMED_VERDICTS: usize = 256;

/// How far a rejected command has come towards its final state.
#[derive(Clone, Debug, Default, Hash)]
pub enum VerdictPhase {
    #[default]
    NotStarted,
    /// It waits until its versions are invalidated, and the device's mark has reached `sequence`.
    Invalidating { sequence: Sequence },
    /// It can't execute, and waits until the controllers have `record`.
    Copying { record: Box<ChainRecord>, holders: ProcessSet, signed_ns: i64 },
}

impl OpenCommand {
    /// Returns whether it is proven never to execute.
    pub fn has_verdict(&self) -> bool {
        matches!(self.verdict, VerdictPhase::Copying { .. })
    }
}

impl Uplink {
    /// Takes the steps that are possible for the unresolved command `open`.
    pub(crate) fn advance_verdict(&mut self, open: &mut OpenCommand, outbox: &mut Outbox) {
        if let Some(outcome) = open.record.get_final_outcome() {
            // Nothing waits for this verdict, which only adds the cancellation to the outcome.
            if open.record.cancelled_by.is_some()
                && !open.has_verdict()
                && let Some(record) = self.sign_verdict(&open.record, outcome, outbox)
            {
                self.push_sealed_record(record, None);
            }
            return;
        }
        let Some(cause) = open.record.rejection_cause else { return };
        let may_have_executed = match open.provenance {
            Provenance::Current => false,
            Provenance::Witnessed => true,
            Provenance::Stale | Provenance::Imported => {
                open.record.is_waived || self.find_gap(open.get_actuator()).is_some()
            }
        };
        if !may_have_executed {
            self.prove_rejection(open, cause, outbox);
            self.finish_if_copied(open, cause);
        }
    }

    fn prove_rejection(&mut self, open: &mut OpenCommand, cause: RejectionCause, outbox: &mut Outbox) {
        if open.record.mark.is_none() {
            let content = ChainContent::from_command(open.record.spec.clone(), open.record.get_origin(), Some(cause));
            let record = self.extend_chain(content, &[]);
            open.journal_record(record.clone(), outbox);
            self.push_sealed_record(record, None);
        }
        let chain = &mut self.chains[get_chain_index(open.get_actuator())];
        if matches!(open.verdict, VerdictPhase::NotStarted) {
            open.verdict = VerdictPhase::Invalidating { sequence: chain.request_raise() };
        }
        let is_marked =
            matches!(open.verdict, VerdictPhase::Invalidating { sequence } if chain.is_raised_through(sequence));
        if !is_marked || open.needs_inquiry() {
            return;
        }
        if open.provenance == Provenance::Imported {
            self.recovery.unchecked_imports.insert(open.get_id().clone());
            return;
        }
        if self.unresolved.verdict_ids.len() >= MAX_UNCONFIRMED_VERDICTS {
            return;
        }
        let outcome = Outcome::Rejected { cause, bound_frame: open.record.first_bound_frame };
        if let Some(record) = self.sign_verdict(&open.record, outcome, outbox) {
            self.unresolved.verdict_ids.insert(record.compute_mark(), open.get_id().clone());
            let (record, signed_ns) = (Box::new(record), self.time.get_now_ns());
            open.verdict = VerdictPhase::Copying { record, holders: ProcessSet::default(), signed_ns };
            open.backoff = Default::default();
            open.schedule_inquiry(signed_ns);
            self.send_copy(open);
            self.unresolved.timers.insert((signed_ns + SECOND_COPY_TIMEOUT_NS, open.get_id().clone()));
        }
    }

    /// Journals and returns the verdict record, unless `command` has no record of its own.
    fn sign_verdict(&mut self, command: &CommandRecord, outcome: Outcome, outbox: &mut Outbox) -> Option<ChainRecord> {
        let verdict = Verdict {
            spec: command.spec.clone(),
            origin: command.get_origin().cloned(),
            command_mark: command.mark?,
            outcome,
            cancelled_by: command.cancelled_by.clone(),
        };
        let record = self.extend_chain(ChainContent::Verdict(Box::new(verdict)), &[]);
        self.chains[get_chain_index(record.get_actuator())].store_state(Some(record.clone()), None, outbox);
        Some(record)
    }

    /// The journal can be lost together with the device, so the verdict must be in the running controllers' logs, and at
    /// least in one.
    fn finish_if_copied(&self, open: &mut OpenCommand, cause: RejectionCause) {
        let VerdictPhase::Copying { holders, signed_ns, .. } = open.verdict else { return };
        let (is_overdue, needs_copy) =
            (self.time.get_now_ns() >= signed_ns + SECOND_COPY_TIMEOUT_NS, self.needs_copy(open));
        if holders.count_members() > 0 && (is_overdue || !needs_copy) {
            open.finish_rejection(cause, open.record.first_bound_frame);
        } else if !needs_copy || open.record.state == CommandState::Unknown {
            open.report_closure(cause);
        }
    }

    /// Drops each invalidated, imported command whose ID has another outcome in the journal. The others get their verdicts.
    pub(crate) fn check_imports<E>(&mut self, find_record: FindRecord<E>) -> Result<(), E> {
        while let Some(id) = self.recovery.unchecked_imports.pop_first() {
            let Some(open) = self.unresolved.commands.get(&id) else { continue };
            // Until its record is committed, each heartbeat of a controller leads here again.
            let Some(stored) = open.record.mark.map(&mut *find_record).transpose()?.flatten() else { continue };
            if stored.command.is_some_and(|row| row.state.is_final() || row.spec != open.record.spec) {
                self.unresolved.commands.remove(&id);
            } else if let Some(open) = self.find_open(&id) {
                open.provenance = Provenance::Stale;
            }
        }
        Ok(())
    }

    /// Takes in the `marks` of the verdicts that `controller` has synced.
    pub(crate) fn handle_held_records(&mut self, controller: Process, marks: &[ChainRecordId]) {
        for mark in marks {
            if let Some(id) = self.unresolved.verdict_ids.get(mark)
                && let Some(open) = self.unresolved.commands.get_mut(id)
                && let VerdictPhase::Copying { record, holders, .. } = &mut open.verdict
                && *mark == record.compute_mark()
            {
                holders.insert_process(controller);
                self.unresolved.timers.insert((i64::MIN, id.clone()));
            }
        }
    }

    /// Returns whether a running controller has not confirmed the verdict of `open`.
    pub(crate) fn needs_copy(&self, open: &OpenCommand) -> bool {
        let VerdictPhase::Copying { holders, .. } = open.verdict else { return false };
        let is_running = |controller| self.monitor.is_running(controller, self.time.get_now_ns());
        Process::CONTROLLERS.into_iter().any(|controller| is_running(controller) && !holders.has_any(controller))
    }

    /// Has this poll send both controllers the verdict of `open`, and its own record with that outcome.
    pub(crate) fn send_copy(&mut self, open: &OpenCommand) {
        let VerdictPhase::Copying { record, .. } = &open.verdict else { return };
        if let Some(command_record) = open.find_chain_record() {
            self.push_sealed_record(command_record, record.get_verdict().map(|verdict| verdict.outcome));
        }
        self.push_sealed_record((**record).clone(), None);
    }
}

//! Whether a journal that may be stale has caught up far enough for the history and the event stream.
//!
//! A controller stores a command's record before a client sees its final state. So a journal that had no open command
//! lacks no outcome if it had the newest records of both controllers, and their heartbeats show that before the marks do.

use std::collections::BTreeSet;

use gerrow_api::Command;
use gerrow_protocol::message::RoleReport;
use gerrow_record::{CommandId, CommandState, Process, Sequence};
use gerrow_uplink::{Gap, GapCause, JournalSummary, Uplink};

use super::{Context, Leader, Requester, UplinkNode};
use crate::MILLISECOND_NS;
use crate::operation::RecoveryStatus;

/// How long a search waits for its aircraft, and how long after the start of an epoch an unread mark can prolong that.
pub const RECOVERY_TIMEOUT_NS: i64 = 10_000 * MILLISECOND_NS;

/// What one aircraft has yet to confirm.
#[derive(Clone)]
pub struct RecoveryState {
    /// Each chain's head when this leadership began; `None` if a command was open or a record was missing.
    head_sequences: Option<[Sequence; 4]>,
    /// The newest missing record of each chain, when this leadership began.
    missing_sequences: [Option<Sequence>; 4],
    /// The committed rows without an outcome to which a lost commit may have given one.
    unconfirmed_ids: BTreeSet<CommandId>,
}

impl RecoveryState {
    pub fn new(JournalSummary { open, chains, .. }: &JournalSummary) -> Self {
        let is_settled = open.is_empty() && chains.iter().all(|chain| chain.state.missing.is_empty());
        let head_sequences = chains.each_ref().map(|chain| chain.head.map(|head| head.sequence).unwrap_or_default());
        let in_flight = open.iter().filter(|record| record.state != CommandState::Unknown);
        Self {
            head_sequences: is_settled.then_some(head_sequences),
            missing_sequences: chains.each_ref().map(|chain| chain.state.missing.last().map(|id| id.sequence)),
            unconfirmed_ids: in_flight.map(|record| record.spec.id.clone()).collect(),
        }
    }

    pub fn has_unconfirmed_commands(&self) -> bool {
        !self.unconfirmed_ids.is_empty()
    }

    pub fn confirm_open_commands(&mut self, uplink: &Uplink) {
        self.unconfirmed_ids.retain(|id| !uplink.is_open_and_current(id));
    }

    /// Returns whether `gap` is being filled, and has shrunk under this leader.
    pub fn has_fetch_advanced(&self, gap: Gap) -> bool {
        let is_inherited = |sequence| self.missing_sequences.contains(&Some(sequence));
        gap.is_progressing && matches!(gap.cause, GapCause::RecordMissing { sequence } if !is_inherited(sequence))
    }

    /// Returns whether both controllers report no head above those with which this leadership began.
    fn has_controllers_heads(&self, uplink: &Uplink) -> bool {
        let Some(own_sequences) = &self.head_sequences else { return false };
        Process::CONTROLLERS.into_iter().all(|controller| {
            let report = uplink.get_heartbeat(controller).map(|heartbeat| &heartbeat.report);
            matches!(report, Some(RoleReport::Controller { head_sequences, .. })
                if head_sequences.iter().zip(own_sequences).all(|(held, own)| held <= own))
        })
    }

    /// Returns whether a progressing gap may hide a command. An unread mark or log counts only if `is_epoch_new`, so that
    /// an aircraft that is switched off delays no search after a change of the leader.
    fn may_fetch_commands(&self, uplink: &Uplink, is_epoch_new: bool) -> bool {
        let is_awaited = |cause| {
            matches!(cause, GapCause::RecordMissing { .. }) || is_epoch_new && !self.has_controllers_heads(uplink)
        };
        uplink.iter_gaps().any(|gap| gap.is_progressing && is_awaited(gap.cause))
            || uplink.find_gap_for_other_aircraft().is_some()
    }
}

impl<R: Requester> Leader<R> {
    /// Returns the state of the committed rows of `aircraft`, or of every aircraft for `None`.
    pub(super) fn get_recovery_status(
        &self,
        context: &Context<impl UplinkNode>,
        aircraft: Option<u32>,
    ) -> RecoveryStatus {
        let indexes = self.indexes.range(aircraft.map_or(0..=u32::MAX, |aircraft| aircraft..=aircraft));
        let is_epoch_new = context.now.monotonic_ns - self.config.epoch_start_ns < RECOVERY_TIMEOUT_NS;
        let mut status = RecoveryStatus { journal_id: self.config.journal_id, ..RecoveryStatus::default() };
        for (&aircraft, &index) in indexes {
            let recovery = &self.aircraft[index].recovery;
            let (has_gap, has_unconfirmed_ids) =
                (self.gap_indexes.contains(&index), !recovery.unconfirmed_ids.is_empty());
            let is_storing = self.committer.has_fetched_commands(aircraft);
            let is_pending = is_storing
                || has_gap && recovery.may_fetch_commands(context.get_uplink(index), is_epoch_new)
                || has_unconfirmed_ids && self.is_epoch_recent(context.now);
            // A journal that can't be written can't catch up either.
            if is_pending && self.write_failure.is_none() {
                status.pending_aircraft.get_or_insert(aircraft);
            }
            status.incomplete_aircraft.extend((has_gap || has_unconfirmed_ids || is_storing).then_some(aircraft));
            status.unconfirmed_ids.extend(recovery.unconfirmed_ids.iter().map(|id| (aircraft, id.clone())));
        }
        status
    }

    /// Takes in a committed row.
    pub(super) fn observe_row(&mut self, command: &Command) {
        self.interpreter.observe_commit(command.into());
        let Ok(index) = self.find_index(command.aircraft) else { return };
        let unconfirmed_ids = &mut self.aircraft[index].recovery.unconfirmed_ids;
        if command.has_outcome() {
            unconfirmed_ids.remove(&command.id);
            self.accepted_ids.remove(&command.id);
        } else if command.is_fetched {
            unconfirmed_ids.insert(command.id.clone());
        }
    }

    /// Returns whether the committed row `command` has an outcome or is known to be open.
    pub fn is_row_confirmed(&self, command: &Command) -> bool {
        let is_confirmed = |index: usize| !self.aircraft[index].recovery.unconfirmed_ids.contains(&command.id);
        self.find_index(command.aircraft).map_or(command.has_outcome(), is_confirmed)
    }
}

//! Whether a journal that may be stale has caught up far enough for the history and the event stream.
//!
//! A controller stores a command's record before a client sees its final state. So a journal that had no open command
//! lacks no outcome if it had the newest records of both controllers, and their heartbeats show that before the marks do.

use std::collections::BTreeSet;

use gerrow_protocol::message::RoleReport;
use gerrow_protocol::uplink::{GapCause, JournalSummary};
use gerrow_record::{CommandId, CommandState, Process, Sequence};

use super::gaps::HOLD_TIMEOUT;
use super::{Driver, Slot, UplinkNode};
use crate::inbox::{RECOVERY_TIMEOUT, Recovery};
use crate::journal::Committed;

/// What one aircraft has yet to confirm.
pub struct RecoveryState {
    /// Each chain's head when this leadership began; `None` if a command was open or a record was missing.
    head_sequences: Option<[Sequence; 4]>,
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
            unconfirmed_ids: in_flight.map(|record| record.spec.id.clone()).collect(),
        }
    }
}

impl<N: UplinkNode> Slot<N> {
    pub(super) fn remove_confirmed_ids(&mut self) {
        self.recovery.unconfirmed_ids.retain(|id| !self.node.borrow().is_open_and_current(id));
    }

    fn has_controllers_heads(&self) -> bool {
        let Some(own_sequences) = self.recovery.head_sequences else { return false };
        Process::CONTROLLERS.into_iter().all(|controller| {
            let report = self.node.borrow().get_heartbeat(controller).map(|heartbeat| &heartbeat.report);
            matches!(report, Some(RoleReport::Controller { head_sequences, .. })
                if head_sequences.iter().zip(&own_sequences).all(|(held, own)| held <= own))
        })
    }

    /// Returns whether a progressing gap may hide a command. An unread mark or log counts only if `is_epoch_new`, so that
    /// an aircraft that is switched off delays no search after a change of the leader.
    fn may_fetch_commands(&self, is_epoch_new: bool) -> bool {
        let uplink = self.node.borrow();
        let is_awaited = |cause| {
            matches!(cause, GapCause::RecordMissing { sequence } if sequence.0 > 0)
                || is_epoch_new && !self.has_controllers_heads()
        };
        uplink.iter_gaps().any(|gap| gap.is_progressing && is_awaited(gap.cause))
            || uplink.find_gap_for_other_aircraft().is_some()
    }
}

impl<N: UplinkNode> Driver<'_, N> {
    /// Returns the state of the committed rows of `aircraft`, or of every aircraft for `None`.
    pub(super) fn get_recovery(&mut self, aircraft: Option<u32>) -> Recovery {
        let epoch_age = self.effects.group.get_epoch_age();
        let slots = self.gateway.get_aircraft_range().zip(&self.slots);
        let slots = slots.filter(|&(number, _)| aircraft.is_none_or(|aircraft| aircraft == number));
        // A journal that can't be written can't catch up either.
        for (number, slot) in slots.clone().filter(|_| self.write_failure.is_none()) {
            if slot.may_fetch_commands(epoch_age < RECOVERY_TIMEOUT)
                || epoch_age < HOLD_TIMEOUT && !slot.recovery.unconfirmed_ids.is_empty()
                || self.effects.committer.has_fetched_commands(number)
            {
                return Recovery::Pending { aircraft: number };
            }
        }
        let ids =
            slots.flat_map(|(number, slot)| slot.recovery.unconfirmed_ids.iter().map(move |id| (number, id.clone())));
        Recovery::Ended { unconfirmed_ids: ids.collect() }
    }

    /// Takes in a committed row, and returns whether it has an outcome or is known to be open.
    pub(super) fn track_confirmation(&mut self, Committed { command, generation, .. }: &Committed) -> bool {
        let index = command.aircraft.checked_sub(self.gateway.get_aircraft_range().start);
        let Some(slot) = index.and_then(|index| self.slots.get_mut(index as usize)) else {
            return command.has_outcome() || generation.is_some() && *generation == self.effects.group.get_epoch();
        };
        let unconfirmed_ids = &mut slot.recovery.unconfirmed_ids;
        if command.has_outcome() {
            unconfirmed_ids.remove(&command.id);
        } else if command.is_fetched {
            unconfirmed_ids.insert(command.id.clone());
        }
        !unconfirmed_ids.contains(&command.id)
    }
}

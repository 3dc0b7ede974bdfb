//! Whether a journal that may be stale has caught up far enough for the history and the event stream.
//!
//! A controller stores a command's record before a client sees its final state. So a journal that had no open command
//! lacks no outcome if it had the newest records of both controllers, and their heartbeats show that before the marks do.

use std::collections::BTreeSet;

use gerrow_protocol::message::RoleReport;
use gerrow_protocol::uplink::{Acceptance, ChainWrite, CommandRecord, GapCause, JournalSummary};
use gerrow_record::{CommandId, CommandState, Process, Sequence};

use super::commit::is_fetched_command;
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
    /// The highest position that this leadership had assigned before it fetched its first command.
    last_provisional_position: Option<u64>,
    /// Each chain's head, with this leadership's writes.
    written_sequences: [Sequence; 4],
    /// Whether a controller has reported a later head.
    is_stale: bool,
}

impl RecoveryState {
    pub fn new(JournalSummary { open, chains, .. }: &JournalSummary) -> Self {
        let is_settled = open.is_empty() && chains.iter().all(|chain| chain.state.missing.is_empty());
        let head_sequences = chains.each_ref().map(|chain| chain.head.map(|head| head.sequence).unwrap_or_default());
        let in_flight = open.iter().filter(|record| record.state != CommandState::Unknown);
        Self {
            head_sequences: is_settled.then_some(head_sequences),
            unconfirmed_ids: in_flight.map(|record| record.spec.id.clone()).collect(),
            last_provisional_position: None,
            written_sequences: head_sequences,
            is_stale: false,
        }
    }

    /// `last_position` is the highest in this leadership's earlier writes.
    pub fn observe_write(&mut self, write: &ChainWrite, last_position: u64) {
        if is_fetched_command(write) {
            self.last_provisional_position.get_or_insert(last_position);
        }
        if let Some(record) = &write.record
            && let Some(index) = Process::ACTUATORS.iter().position(|&actuator| actuator == write.actuator)
        {
            self.written_sequences[index] = record.sequence.max(self.written_sequences[index]);
        }
    }
}

impl<N: UplinkNode> Slot<N> {
    pub(super) fn update_recovery(&mut self) {
        self.recovery.is_stale |= self.compare_heads(&self.recovery.written_sequences).contains(&Some(false));
        self.recovery.unconfirmed_ids.retain(|id| !self.node.borrow().is_open_and_current(id));
    }

    /// A final row keeps its position against any fetched command. So one that was assigned before a fetch is removed if
    /// `record` becomes final while that fetch is due or running.
    pub(super) fn remove_provisional_position(&self, record: &mut CommandRecord) {
        let uplink = self.node.borrow();
        if record.state.is_final()
            && let Acceptance::Origin(origin) = &mut record.acceptance
            && (uplink.find_gap_for_other_aircraft().is_some()
                || self.recovery.is_stale && uplink.iter_gaps().any(|gap| gap.is_progressing))
        {
            origin
                .position
                .take_if(|position| self.recovery.last_provisional_position.is_none_or(|last| *position <= last));
        }
    }

    /// Returns, for each controller that has been heard, whether it has reported no head above `own_sequences`.
    fn compare_heads(&self, own_sequences: &[Sequence; 4]) -> [Option<bool>; 2] {
        Process::CONTROLLERS.map(|controller| match &self.node.borrow().get_heartbeat(controller)?.report {
            RoleReport::Controller { head_sequences, .. } => {
                Some(head_sequences.iter().zip(own_sequences).all(|(held, own)| held <= own))
            }
            _ => None,
        })
    }

    fn has_controllers_heads(&self) -> bool {
        self.recovery.head_sequences.is_some_and(|sequences| self.compare_heads(&sequences) == [Some(true); 2])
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
        let pending = slots.clone().filter(|_| self.write_failure.is_none()).find(|&(number, slot)| {
            slot.may_fetch_commands(epoch_age < RECOVERY_TIMEOUT)
                || epoch_age < HOLD_TIMEOUT && !slot.recovery.unconfirmed_ids.is_empty()
                || self.effects.committer.has_fetched_commands(number)
        });
        let ids =
            slots.flat_map(|(number, slot)| slot.recovery.unconfirmed_ids.iter().map(move |id| (number, id.clone())));
        Recovery { pending_aircraft: pending.map(|(number, _)| number), unconfirmed_ids: ids.collect() }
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

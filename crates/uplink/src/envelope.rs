//! Keeps the altitude and the airspeed inside the law's envelope, whichever of the open commands execute.

use gerrow_law::definition::ActionRole;
use gerrow_law::{Argument, SettingWords};
use gerrow_record::{CommandAction, CommandSpec, RejectionCause};

use crate::open_command::OpenCommand;
use crate::{CommandRecord, Submission, Uplink};
use gerrow_protocol::message::{Issuer, LaneReport};

impl Uplink {
    /// Checks a submission, unless no lane has reported the setpoints yet.
    pub(crate) fn find_envelope_violation(&self, submission: &Submission) -> Option<RejectionCause> {
        let has_report = self.monitor.select_lane_report(self.time.get_now_ns()).is_some_and(LaneReport::has_flown);
        self.find_conflict(&submission.spec, self.queue.len()).filter(|_| has_report)
    }

    /// Checks the command at `index` again before its first signature for an epoch, for which the lanes must have reported.
    /// An earlier boot may have accepted it under another law.
    pub(crate) fn find_late_envelope_violation(&self, index: usize) -> Option<RejectionCause> {
        let (record, (envelope, _)) = (&self.queue[index].record, self.envelope?);
        let (action, value) = (record.spec.action, record.restores.is_none().then_some(record.spec.value)?);
        // A rollback returns to a value that the aircraft has flown, and its rejection would prolong the safe state.
        let is_rollback = record.get_origin().is_some_and(|origin| origin.issuer == Issuer::Rollback);
        let range = envelope.compute_range(action.get_definition(), None);
        let is_outside = range.zip(value.get_scalar()).is_some_and(|(range, value)| !range.contains(&value));
        if !is_rollback && is_outside {
            return Some(RejectionCause::GatewayRestarted);
        }
        self.find_conflict(&record.spec, index)
    }

    /// Checks an altitude against every airspeed with which it may be flown at `index` of the queue, and an airspeed
    /// against every altitude.
    fn find_conflict(&self, spec: &CommandSpec, index: usize) -> Option<RejectionCause> {
        let ((envelope, initial), value) = self.envelope.zip(spec.value.get_scalar())?;
        let iter_values = |role| {
            let values = self.iter_possible_values(CommandAction::find_by_role(role)?, initial, index);
            Some(values.filter_map(|value| value.get_scalar()))
        };
        match spec.action.get_role()? {
            ActionRole::Airspeed => {
                let altitudes_m = iter_values(ActionRole::Altitude)?;
                let min_m_s = envelope.compute_min_airspeed_m_s(altitudes_m.reduce(f32::max)?);
                let max_m_s = envelope.max.airspeed_m_s as u16;
                (value < min_m_s).then_some(RejectionCause::AirspeedTooLow { min_m_s: min_m_s.ceil() as u16, max_m_s })
            }
            ActionRole::Altitude => {
                let airspeeds_m_s = iter_values(ActionRole::Airspeed)?;
                let max_m = envelope.compute_max_altitude_m(airspeeds_m_s.reduce(f32::min)?);
                let min_m = envelope.min.altitude_m.ceil() as u16;
                (value > max_m).then_some(RejectionCause::AltitudeTooHigh { min_m, max_m: max_m as u16 })
            }
            _ => None,
        }
    }

    /// Returns the setpoint of `action`, and the value of each command before `end_index` that may still replace it.
    fn iter_possible_values(
        &self,
        action: CommandAction,
        initial: SettingWords,
        end_index: usize,
    ) -> impl Iterator<Item = Argument> {
        let current = action.get_setpoint_index().map(|index| self.get_current_value(index, &initial));
        let executed = action.get_setpoint_index().and_then(|index| self.setpoints.executed[index].as_ref());
        let executed_sequence = executed.and_then(CommandRecord::get_sequence);
        let may_execute = move |open: &&OpenCommand| {
            open.record.spec.action == action
                && open.record.get_sequence().is_none_or(|sequence| Some(sequence) > executed_sequence)
                && !open.record.state.is_final()
                && (!open.is_rejected() || open.needs_inquiry())
        };
        let open_commands = self.queue.range(..end_index).chain(self.unresolved.iter_unclosed()).filter(may_execute);
        let displaced = action.get_setpoint_index().and_then(|index| self.setpoints.find_displaced(index));
        let records = open_commands.map(|open| &open.record).chain(displaced);
        records.map(|record| record.spec.value).chain(current)
    }
}

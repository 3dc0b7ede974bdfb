//! Keeps the altitude and the airspeed inside the law's envelope, whichever of the open commands execute.

use gerrow_law::Setpoints;
use gerrow_record::{CommandAction, CommandSpec, RejectionCause};

use super::open_command::OpenCommand;
use super::{CommandRecord, Submission, Uplink};
use crate::message::{Issuer, LaneReport};

fn get_value(setpoints: Setpoints, action: CommandAction) -> f32 {
    match action {
        CommandAction::SetAltitude => setpoints.altitude_m,
        CommandAction::SetHeading => setpoints.heading_deg,
        _ => setpoints.airspeed_m_s,
    }
}

impl Uplink {
    /// Checks a submission, unless no lane has reported the setpoints yet.
    pub(super) fn find_envelope_violation(&self, submission: &Submission) -> Option<RejectionCause> {
        let has_report = self.monitor.select_lane_report(self.time.get_now_ns()).is_some_and(LaneReport::has_flown);
        self.find_conflict(&submission.spec, self.queue.len()).filter(|_| has_report)
    }

    /// Checks the command at `index` again before its first signature for an epoch, for which the lanes must have reported.
    /// An earlier boot may have accepted it under another law.
    pub(super) fn find_late_envelope_violation(&self, index: usize) -> Option<RejectionCause> {
        let (record, (envelope, _)) = (&self.queue[index].record, self.envelope?);
        let (action, value) = (record.spec.action, record.spec.value.filter(|_| record.restores.is_none())?);
        // A rollback returns to a value that the aircraft has flown, and its rejection would prolong the safe state.
        let is_rollback = record.get_origin().is_some_and(|origin| origin.issuer == Issuer::Rollback);
        if !is_rollback && !(get_value(envelope.min, action)..=get_value(envelope.max, action)).contains(&value) {
            return Some(RejectionCause::GatewayRestarted);
        }
        self.find_conflict(&record.spec, index)
    }

    /// Checks an altitude against every airspeed with which it may be flown at `index` of the queue, and an airspeed
    /// against every altitude.
    fn find_conflict(&self, spec: &CommandSpec, index: usize) -> Option<RejectionCause> {
        let ((envelope, initial), value) = self.envelope.zip(spec.value)?;
        match spec.action {
            CommandAction::SetAirspeed => {
                let altitudes_m = self.iter_possible_values(CommandAction::SetAltitude, initial, index);
                let min_m_s = envelope.compute_min_airspeed_m_s(altitudes_m.reduce(f32::max)?);
                let max_m_s = envelope.max.airspeed_m_s as u16;
                (value < min_m_s).then_some(RejectionCause::AirspeedTooLow { min_m_s: min_m_s.ceil() as u16, max_m_s })
            }
            CommandAction::SetAltitude => {
                let airspeeds_m_s = self.iter_possible_values(CommandAction::SetAirspeed, initial, index);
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
        initial: Setpoints,
        end_index: usize,
    ) -> impl Iterator<Item = f32> {
        let summary = self.monitor.select_lane_report(self.time.get_now_ns()).and_then(|report| report.summary);
        let current = action.get_setpoint_index().and_then(|index| {
            let executed = self.setpoints.executed[index].as_ref();
            let sequence = executed.and_then(CommandRecord::get_sequence);
            // The lanes show a setpoint that a stale journal lacks, and an earlier law's initial value.
            let newer = summary.filter(|summary| Some(summary.history.sequences[index]) > sequence);
            newer.map(|summary| get_value(summary.setpoints, action)).or_else(|| executed?.spec.value)
        });
        let executed = action.get_setpoint_index().and_then(|index| self.setpoints.executed[index].as_ref());
        let executed_sequence = executed.and_then(CommandRecord::get_sequence);
        let may_execute = move |open: &&OpenCommand| {
            open.record.spec.action == action
                && open.record.get_sequence().is_none_or(|sequence| Some(sequence) > executed_sequence)
                && !open.record.state.is_final()
                && (!open.is_rejected() || open.needs_inquiry())
        };
        let open_commands = self.queue.range(..end_index).chain(self.unresolved.commands.values()).filter(may_execute);
        let displaced = action.get_setpoint_index().and_then(|index| self.setpoints.find_displaced(index));
        let records = open_commands.map(|open| &open.record).chain(displaced);
        records.filter_map(|record| record.spec.value).chain([current.unwrap_or(get_value(initial, action))])
    }
}

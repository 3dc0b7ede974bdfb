//! Which setpoints the gateway accepts, from any client: those that the law flies, in the order of their issue.

use gerrow_api::{ApiError, ValueRange};
use gerrow_law::definition::get_definition;
use gerrow_law::{Envelope, Setpoints, SettingWords, TableContent};
use gerrow_record::{CommandAction, CommandSpec};

/// Returns the values of `action` that the law flies with the other `setpoints`, or with any. `None` unless it sets one number.
pub fn compute_range(
    envelope: &Envelope,
    action: CommandAction,
    setpoints: Option<SettingWords>,
) -> Option<ValueRange> {
    let setpoints = setpoints.map(|words| words.find_setpoints(get_definition()));
    let (min, max) = envelope.compute_range(action.get_definition(), setpoints)?.into_inner();
    Some(ValueRange { min, max, unit: action.get_definition().get_scalar_field()?.unit.clone().unwrap_or_default() })
}

/// Rejects a value that the law never flies, and names the range at the current `setpoints`. A value that only conflicts
/// with those is valid input, which the aircraft's queue refuses.
pub fn check_range(envelope: &Envelope, spec: &CommandSpec, setpoints: SettingWords) -> Result<(), ApiError> {
    let action = spec.action;
    match (
        spec.value.get_scalar(),
        compute_range(envelope, action, None),
        compute_range(envelope, action, Some(setpoints)),
    ) {
        (Some(value), Some(widest), Some(ValueRange { min, max, unit }))
            if !(widest.min..=widest.max).contains(&value) =>
        {
            Err(ApiError::Invalid(format!("value {value} of {action} is outside {min} to {max} {unit}")))
        }
        _ => Ok(()),
    }
}

/// Describes each of `setpoints` that the law does not fly. They can be from before a change of its envelope, or a lost table.
pub fn list_violations(envelope: &Envelope, setpoints: SettingWords) -> Vec<String> {
    let Setpoints { altitude_m, airspeed_m_s, .. } = setpoints.find_setpoints(get_definition());
    // Each of the two is accepted by its own formula, and their roundings differ.
    let is_conflict = airspeed_m_s < envelope.compute_min_airspeed_m_s(altitude_m)
        && altitude_m > envelope.compute_max_altitude_m(airspeed_m_s);
    let describe_violation = |(index, action): (usize, CommandAction)| {
        let value = setpoints.get_value(index);
        if action.get_definition().is_table() && value.get_digest().is_some_and(|digest| TableContent::is_lost(&digest))
        {
            return Some(format!(
                "the aircraft has lost the rows of {action}, and flies without them; send them again"
            ));
        }
        let value = value.get_scalar()?;
        let ValueRange { min, max, unit } = compute_range(envelope, action, is_conflict.then_some(setpoints))?;
        let format_text =
            || format!("the value {value} of {action} is outside the law's {min} to {max} {unit}; set a new one");
        (!(min..=max).contains(&value)).then(format_text)
    };
    CommandAction::iter_settings().enumerate().filter_map(describe_violation).collect()
}

#[cfg(test)]
mod tests {
    use gerrow_api::AlertLevel;
    use gerrow_protocol::message::{FrameRecord, LaneReport};
    use gerrow_uplink::AircraftStatus;

    use super::*;
    use crate::status::summarize_aircraft;
    use crate::test_support::create_healthy_status;

    #[test]
    fn applied_setpoint_outside_the_envelope_raises_an_alert() {
        let law = gerrow_law::create_reference_law().get_description().clone();
        let (report, record): (LaneReport, FrameRecord) = postcard::from_bytes(&[0; 1024]).unwrap();
        let summarize_flight = |altitude_m, airspeed_m_s| {
            let setpoints = Setpoints { altitude_m, airspeed_m_s, heading_deg: 360.0 }.into();
            let summary = Some(FrameRecord { setpoints, ..record.clone() }.create_summary(record.parent));
            let surfaces = Some(LaneReport { summary, ..report.clone() });
            summarize_aircraft(0, &AircraftStatus { surfaces, ..create_healthy_status() }, &law.envelope)
        };
        assert_eq!(summarize_flight(10_000.0, 140.0).alert, AlertLevel::None);
        let aircraft = summarize_flight(12_000.0, 200.0);
        assert_eq!(aircraft.alert, AlertLevel::Warning);
        let expected = "the value 12000 of set-altitude is outside the law's 100 to 10000 m; set a new one";
        assert_eq!(aircraft.alert_reasons, [expected]);
        assert_eq!(summarize_flight(10_000.0, 120.0).alert_reasons.len(), 2);
    }
}

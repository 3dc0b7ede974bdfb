//! Which setpoints the gateway accepts, from any client: those that the law flies, in the order of their issue.

use gerrow_law::{Envelope, Setpoints};
use gerrow_record::{CommandAction, CommandSpec};

use crate::api::{ApiError, ValueRange};

/// Returns the values of `action` that the law flies with the other `setpoints`, or with any. `None` if it takes no value.
pub fn compute_range(envelope: &Envelope, action: CommandAction, setpoints: Option<Setpoints>) -> Option<ValueRange> {
    let Envelope { min, max, .. } = envelope;
    let Setpoints { altitude_m, airspeed_m_s, .. } =
        setpoints.unwrap_or(Setpoints { altitude_m: min.altitude_m, ..*max });
    let (min, max, unit) = match action {
        CommandAction::SetAltitude => (min.altitude_m, envelope.compute_max_altitude_m(airspeed_m_s), "m"),
        CommandAction::SetHeading => (min.heading_deg, max.heading_deg, "degrees"),
        CommandAction::SetAirspeed => (envelope.compute_min_airspeed_m_s(altitude_m), max.airspeed_m_s, "m/s"),
        _ => return None,
    };
    let carried = action.get_value_range()?;
    Some(ValueRange { min: min.max(*carried.start()), max: max.min(*carried.end()), unit: unit.into() })
}

/// Rejects a value that the law never flies, and names the range at the current `setpoints`. A value that only conflicts
/// with those is valid input, which the aircraft's queue refuses.
pub fn check_range(envelope: &Envelope, spec: &CommandSpec, setpoints: Setpoints) -> Result<(), ApiError> {
    let action = spec.action;
    match (spec.value, compute_range(envelope, action, None), compute_range(envelope, action, Some(setpoints))) {
        (Some(value), Some(widest), Some(ValueRange { min, max, unit }))
            if !(widest.min..=widest.max).contains(&value) =>
        {
            Err(ApiError::Invalid(format!("value {value} of {action} is outside {min} to {max} {unit}")))
        }
        _ => Ok(()),
    }
}

/// Describes each of `setpoints` that the law does not fly. They can be from before a change of its envelope.
pub fn list_violations(envelope: &Envelope, setpoints: Setpoints) -> Vec<String> {
    let Setpoints { altitude_m, heading_deg, airspeed_m_s } = setpoints;
    // Each of the two is accepted by its own formula, and their roundings differ.
    let is_conflict = airspeed_m_s < envelope.compute_min_airspeed_m_s(altitude_m)
        && altitude_m > envelope.compute_max_altitude_m(airspeed_m_s);
    let describe_violation = |(action, value): (CommandAction, f32)| {
        let ValueRange { min, max, unit } = compute_range(envelope, action, is_conflict.then_some(setpoints))?;
        let text = format!("the value {value} of {action} is outside the law's {min} to {max} {unit}; set a new one");
        (!(min..=max).contains(&value)).then_some(text)
    };
    CommandAction::SETPOINTS
        .into_iter()
        .zip([altitude_m, heading_deg, airspeed_m_s])
        .filter_map(describe_violation)
        .collect()
}

#[cfg(test)]
mod tests {
    use gerrow_protocol::message::{FrameRecord, LaneReport};
    use gerrow_protocol::uplink::AircraftStatus;

    use super::*;
    use crate::api::AlertLevel;
    use crate::http::tests::create_healthy_status;
    use crate::status::summarize_aircraft;

    #[test]
    fn applied_setpoint_outside_the_envelope_raises_an_alert() {
        let law = gerrow_law::create_reference_law().get_description().clone();
        let (report, record): (LaneReport, FrameRecord) = postcard::from_bytes(&[0; 1024]).unwrap();
        let summarize_flight = |altitude_m, airspeed_m_s| {
            let setpoints = Setpoints { altitude_m, airspeed_m_s, heading_deg: 360.0 };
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

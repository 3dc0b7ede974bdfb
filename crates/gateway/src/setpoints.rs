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

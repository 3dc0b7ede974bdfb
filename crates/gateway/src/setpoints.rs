//! Which setpoints the gateway accepts, from any client: those that the law flies, in the order of their issue.

use gerrow_law::Envelope;
use gerrow_record::{CommandAction, CommandSpec};

use crate::api::{ApiError, ValueRange};

/// Returns the values of `action` that the law flies at `altitude_m`, or `None` if it takes no value.
pub fn compute_range(envelope: &Envelope, action: CommandAction, altitude_m: f32) -> Option<ValueRange> {
    let Envelope { min, max, .. } = envelope;
    let (min, max, unit) = match action {
        CommandAction::SetAltitude => (min.altitude_m, max.altitude_m, "m"),
        CommandAction::SetHeading => (min.heading_deg, max.heading_deg, "degrees"),
        CommandAction::SetAirspeed => (envelope.compute_min_airspeed_m_s(altitude_m), max.airspeed_m_s, "m/s"),
        _ => return None,
    };
    let carried = action.get_value_range()?;
    Some(ValueRange { min: min.max(*carried.start()), max: max.min(*carried.end()), unit: unit.into() })
}

/// Checks that the law flies the value of `spec` while the altitude setpoint is `altitude_m`.
pub fn check_range(envelope: &Envelope, spec: &CommandSpec, altitude_m: f32) -> Result<(), ApiError> {
    let action = spec.action;
    match spec.value.zip(compute_range(envelope, action, altitude_m)) {
        Some((value, ValueRange { min, max, unit })) if !(min..=max).contains(&value) => {
            let mut message = format!("value {value} of {action} is outside {min} to {max} {unit}");
            if action == CommandAction::SetAirspeed {
                message += &format!(" at the altitude setpoint of {altitude_m} m");
            }
            Err(ApiError::Invalid(message))
        }
        _ => Ok(()),
    }
}

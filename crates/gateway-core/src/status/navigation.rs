//! An aircraft's position and attitude, from the sensor fields that have those roles.

use gerrow_api::{AircraftPosition, Navigation, Position};
use gerrow_law::{Field, LawDescription, SignalRole};
use gerrow_uplink::AircraftStatus;

use super::get_sample_age_ms;
use super::samples::SampleSet;

const EARTH_RADIUS_M: f64 = 6_371_000.0;

pub fn find_position(number: u32, status: &AircraftStatus, law: &LawDescription) -> Option<AircraftPosition> {
    let samples = SampleSet::from_status(status, law);
    let Navigation { position, altitude_m, heading_deg, .. } =
        describe_navigation(&law.sensor_fields, &samples.selection?);
    let age_ms = get_sample_age_ms(status, samples.frame)?;
    Some(AircraftPosition { number, position: position?, altitude_m, heading_deg, age_ms })
}

/// Of several fields with one role, the first that is present counts.
pub(super) fn describe_navigation(fields: &[Field], numbers: &[f64]) -> Navigation {
    let find_number = |role| {
        let mut pairs = fields.iter().zip(numbers.iter().copied());
        pairs.find_map(|(field, number)| (field.role == Some(role) && number.is_finite()).then_some(number))
    };
    let find_degrees = |angle_role, distance_role| {
        find_number(angle_role).or_else(|| Some((find_number(distance_role)? / EARTH_RADIUS_M).to_degrees()))
    };
    let latitude_deg = find_degrees(SignalRole::Latitude, SignalRole::North);
    let longitude_deg = find_degrees(SignalRole::Longitude, SignalRole::East);
    let round_degrees = |degrees: f64| (degrees * 1e7).round() / 1e7;
    let find_value = |role| find_number(role).map(|number| number as f32);
    Navigation {
        position: latitude_deg.zip(longitude_deg).map(|(latitude_deg, longitude_deg)| Position {
            latitude_deg: round_degrees(latitude_deg.clamp(-90.0, 90.0)),
            longitude_deg: round_degrees((longitude_deg + 180.0).rem_euclid(360.0) - 180.0),
        }),
        altitude_m: find_value(SignalRole::Altitude),
        heading_deg: find_value(SignalRole::Heading).map(|heading_deg| heading_deg.rem_euclid(360.0)),
        airspeed_m_s: find_value(SignalRole::Airspeed),
        climb_rate_m_s: find_value(SignalRole::ClimbRate),
        roll_deg: find_value(SignalRole::Roll),
        pitch_deg: find_value(SignalRole::Pitch),
    }
}

#[cfg(test)]
mod tests {
    use SignalRole::*;

    use super::*;

    #[test]
    fn first_present_field_of_each_role_counts_and_angles_get_their_usual_ranges() {
        let fields = [Latitude, Longitude, Latitude, Longitude, Heading];
        let fields = fields.map(|role| Field { role: Some(role), ..Field::new("any") });
        let position = Some(Position { latitude_deg: 61.5, longitude_deg: -149.25 });
        assert_eq!(
            describe_navigation(&fields, &[f64::NAN, f64::NAN, 61.5, 210.75, -90.0]),
            Navigation { position, heading_deg: Some(270.0), ..Navigation::default() }
        );
    }
}

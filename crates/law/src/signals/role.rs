//! What a field means to the rest of the system.

use serde::{Deserialize, Serialize};

/// Declared with `#[signal(role = NAME)]`. The map and MAVLink find their fields by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SignalRole {
    Latitude,
    Longitude,
    /// With `East`, a position on a plane whose origin is 0° N, 0° E.
    North,
    East,
    /// Above sea level.
    Altitude,
    Heading,
    Airspeed,
    ClimbRate,
    Roll,
    Pitch,
    /// A sensor field that no driver writes: the time since the gateway last reached the aircraft.
    LinkAge,
    /// An enum.
    Mode,
    /// The index in the route, from 0, of the waypoint to which the aircraft flies.
    ActiveWaypoint,
}

impl SignalRole {
    /// Returns the unit that a field of this role has.
    pub const fn get_unit(self) -> Option<&'static str> {
        match self {
            Self::Latitude | Self::Longitude | Self::Heading | Self::Roll | Self::Pitch => Some("deg"),
            Self::North | Self::East | Self::Altitude => Some("m"),
            Self::Airspeed | Self::ClimbRate => Some("m/s"),
            Self::LinkAge => Some("s"),
            Self::Mode | Self::ActiveWaypoint => None,
        }
    }

    pub const fn has_unit(self, unit: &str) -> bool {
        matches!(self.get_unit(), Some(own_unit) if own_unit.eq_ignore_ascii_case(unit))
    }

    /// `define_fields!` has no attributes, so its fields get their roles from the built-in airframe's names.
    pub(super) fn from_field_name(name: &str) -> Option<Self> {
        Some(match name {
            "north_m" => Self::North,
            "east_m" => Self::East,
            "altitude_m" => Self::Altitude,
            "heading_deg" => Self::Heading,
            "airspeed_m_s" => Self::Airspeed,
            "climb_rate_m_s" => Self::ClimbRate,
            "roll_deg" => Self::Roll,
            "pitch_deg" => Self::Pitch,
            _ => return None,
        })
    }
}

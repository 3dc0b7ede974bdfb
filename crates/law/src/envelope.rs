//! The setpoints that a law flies.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::Setpoints;
use crate::definition::{ActionDefinition, ActionRole};

/// The gateway refuses a setpoint outside these limits, so `executed` means that the law flies the value.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    /// Its airspeed applies at sea level.
    pub min: Setpoints,
    pub max: Setpoints,
    /// The increase of the minimum airspeed with altitude. In thinner air, the same lift needs a higher true airspeed.
    pub min_airspeed_m_s_per_m: f32,
}

impl Envelope {
    /// Leaves each setting its declared range.
    pub const UNLIMITED: Self = Self {
        min: Setpoints { altitude_m: f32::MIN, heading_deg: f32::MIN, airspeed_m_s: f32::MIN },
        max: Setpoints { altitude_m: f32::MAX, heading_deg: f32::MAX, airspeed_m_s: f32::MAX },
        min_airspeed_m_s_per_m: 0.0,
    };

    /// The declared ranges of [`Setpoints`].
    pub const WIDEST: Self = Self {
        min: Setpoints { altitude_m: 0.0, heading_deg: 0.0, airspeed_m_s: 30.0 },
        max: Setpoints { altitude_m: 15_000.0, heading_deg: 360.0, airspeed_m_s: 300.0 },
        min_airspeed_m_s_per_m: 0.0,
    };

    /// Returns the values of the scalar setting `action` that the law flies with the other `setpoints`, or with any.
    pub fn compute_range(
        &self,
        action: &ActionDefinition,
        setpoints: Option<Setpoints>,
    ) -> Option<RangeInclusive<f32>> {
        let (Self { min, max, .. }, field) = (self, action.get_scalar_field()?);
        let Setpoints { altitude_m, airspeed_m_s, .. } =
            setpoints.unwrap_or(Setpoints { altitude_m: min.altitude_m, ..*max });
        let (min, max) = match action.role {
            Some(ActionRole::Altitude) => (min.altitude_m, self.compute_max_altitude_m(airspeed_m_s)),
            Some(ActionRole::Heading) => (min.heading_deg, max.heading_deg),
            Some(ActionRole::Airspeed) => (self.compute_min_airspeed_m_s(altitude_m), max.airspeed_m_s),
            _ => (f32::MIN, f32::MAX),
        };
        Some(min.max(field.min as f32)..=max.min(field.max as f32))
    }

    pub fn compute_min_airspeed_m_s(&self, altitude_m: f32) -> f32 {
        self.min.airspeed_m_s + self.min_airspeed_m_s_per_m * altitude_m
    }

    pub fn compute_max_altitude_m(&self, airspeed_m_s: f32) -> f32 {
        match self.min_airspeed_m_s_per_m {
            0.0 => self.max.altitude_m,
            slope => ((airspeed_m_s - self.min.airspeed_m_s) / slope).min(self.max.altitude_m),
        }
    }
}

impl Default for Envelope {
    fn default() -> Self {
        Self::WIDEST
    }
}

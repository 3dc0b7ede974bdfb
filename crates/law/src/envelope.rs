//! The setpoints that a law flies.

use serde::{Deserialize, Serialize};

use crate::Setpoints;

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
    /// The values that the command protocol carries. Every other envelope lies within it.
    pub const WIDEST: Self = Self {
        min: Setpoints { altitude_m: 0.0, heading_deg: 0.0, airspeed_m_s: 30.0 },
        max: Setpoints { altitude_m: 15_000.0, heading_deg: 360.0, airspeed_m_s: 300.0 },
        min_airspeed_m_s_per_m: 0.0,
    };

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

//! A kinematic stand-in for the twin, for `determinism` and `sim`, which can't use external physics.

use gerrow::physics::{EffectLog, PhysicsModel};
use gerrow::{FRAME_S, Setpoints, libm};

use crate::declaration::{Output, Position, Sensors};
use crate::guidance::EARTH_RADIUS_M;
use crate::loops::{CRUISE_ELEVATOR, compute_turn_elevator};

/// Above Anchorage's airport.
pub const START: Position = Position { latitude: 61.174, longitude: -149.998 };

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct PointMass {
    latitude: f64,
    longitude: f64,
    altitude: f32,
    airspeed: f32,
    roll: f32,
    pitch: f32,
    heading: f32,
    rates: [f32; 3],
}

impl PointMass {
    fn compute_climb_rate(&self) -> f32 {
        self.airspeed * libm::sinf(self.pitch.to_radians())
    }
}

impl PhysicsModel for PointMass {
    const NAME: &'static str = "point-mass";
    const NOISE_DEVIATIONS: Sensors = Sensors {
        gps: Some(Position { latitude: 1e-6, longitude: 2e-6 }),
        altitude: 0.3,
        climb_rate: 0.05,
        airspeed: 0.1,
        roll: 0.05,
        pitch: 0.05,
        heading: 0.05,
        body_rates: [0.05; 3],
        sideslip: Some(0.05),
        radar_altitude: Some(0.1),
        engine_speeds: [Some(0.05); 2],
        link_age: None,
    };

    type Controls = Output;
    type Quantities = Sensors;

    /// Spreads a fleet over about 20 km.
    fn create_initial(seed: u64, setpoints: &Setpoints) -> Self {
        let Setpoints { altitude_m: altitude, heading_deg: heading, airspeed_m_s: airspeed } = *setpoints;
        let [north, east] = [seed % 101, seed / 101 % 101].map(|step| (step as f64 - 50.0) / 500.0);
        let (latitude, longitude) = (START.latitude + north, START.longitude + 2.0 * east);
        Self { latitude, longitude, altitude, airspeed, heading, ..Self::default() }
    }

    fn advance_frame(&mut self, _: u64, controls: &Output, _: &EffectLog) {
        let elevator = controls.elevator - CRUISE_ELEVATOR - compute_turn_elevator(self.roll);
        let turn_rate = (9.81 * libm::tanf(self.roll.to_radians()) / self.airspeed).to_degrees();
        self.rates = [30.0 * controls.aileron - 0.05 * self.roll, 8.0 * elevator - 0.1 * self.pitch, turn_rate];
        self.roll = (self.roll + self.rates[0] * FRAME_S).clamp(-60.0, 60.0);
        self.pitch = (self.pitch + self.rates[1] * FRAME_S).clamp(-30.0, 30.0);
        self.heading = (self.heading + turn_rate * FRAME_S).rem_euclid(360.0);
        let steady_airspeed = 30.0 + 0.275 * (controls.throttles[0] + controls.throttles[1]);
        self.airspeed += 0.1 * (steady_airspeed - self.airspeed) * FRAME_S;
        self.altitude = (self.altitude + self.compute_climb_rate() * FRAME_S).clamp(0.0, 8000.0);
        let (east, north) = libm::sincos(f64::from(self.heading).to_radians());
        let step_deg = (f64::from(self.airspeed * FRAME_S) / EARTH_RADIUS_M).to_degrees();
        self.latitude = (self.latitude + north * step_deg).clamp(-89.0, 89.0);
        let longitude = self.longitude + east * step_deg / libm::cos(self.latitude.to_radians());
        self.longitude = (longitude + 180.0).rem_euclid(360.0) - 180.0;
    }

    fn get_quantities(&self, _: &EffectLog) -> Sensors {
        let Self { latitude, longitude, altitude, airspeed, roll, pitch, heading, rates: body_rates } = *self;
        Sensors {
            gps: Some(Position { latitude, longitude }),
            altitude,
            climb_rate: self.compute_climb_rate(),
            airspeed,
            roll,
            pitch,
            heading,
            body_rates,
            sideslip: Some(0.0),
            radar_altitude: Some(altitude),
            engine_speeds: [Some(100.0); 2],
            link_age: None,
        }
    }
}

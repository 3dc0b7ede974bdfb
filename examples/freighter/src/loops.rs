//! The inner loops, tuned for JSBSim's DHC-6.

use gerrow::{FRAME_S, libm, subtract_wrapping};

use crate::declaration::{Output, Sensors, Targets};
use crate::guidance::Demand;

pub const CRUISE_ELEVATOR: f32 = -0.2;

#[derive(serde::Serialize, serde::Deserialize)]
pub struct Integrators {
    pitch_deg: f32,
    aileron: f32,
    rudder: f32,
    throttle_percent: f32,
}

/// Returns the further elevator that a level turn needs.
pub fn compute_turn_elevator(roll_deg: f32) -> f32 {
    2.0 * (1.0 - libm::cosf(roll_deg.to_radians()))
}

impl Integrators {
    pub fn from_output(output: &Output) -> Self {
        Self { pitch_deg: 0.0, aileron: 0.0, rudder: output.rudder, throttle_percent: output.throttles[0] }
    }

    pub fn compute_output(&mut self, demand: &Demand, sensors: &Sensors, targets: &Targets) -> Output {
        let ([roll_rate, pitch_rate, _], max_roll) = (sensors.body_rates, targets.parameters.max_roll);
        let heading_error = subtract_wrapping(demand.heading_deg, sensors.heading, 360.0);
        let roll_error = (2.5 * heading_error).clamp(-max_roll, max_roll) - sensors.roll;
        let climb_rate = (0.2 * (demand.altitude_m - sensors.altitude)).clamp(-5.0, 5.0);
        let climb_error = climb_rate - sensors.climb_rate;
        let (airspeed_error, sideslip) = (targets.airspeed - sensors.airspeed, sensors.sideslip.unwrap_or(0.0));

        self.pitch_deg = (self.pitch_deg + 0.15 * climb_error * FRAME_S).clamp(-10.0, 10.0);
        self.aileron = (self.aileron + 0.004 * roll_error.clamp(-5.0, 5.0) * FRAME_S).clamp(-0.4, 0.4);
        self.rudder = (self.rudder + 0.03 * sideslip * FRAME_S).clamp(-0.8, 0.8);
        self.throttle_percent = (self.throttle_percent + airspeed_error * FRAME_S).clamp(0.0, 100.0);

        let pitch_error = self.pitch_deg + 0.9 * climb_rate + 0.8 * climb_error - sensors.pitch;
        let elevator = CRUISE_ELEVATOR + compute_turn_elevator(sensors.roll) + 0.15 * pitch_error - 0.06 * pitch_rate;
        Output {
            elevator: elevator.clamp(-1.0, 1.0),
            aileron: (self.aileron + 0.04 * roll_error - 0.02 * roll_rate).clamp(-1.0, 1.0),
            rudder: (self.rudder + 0.1 * sideslip).clamp(-1.0, 1.0),
            throttles: [(self.throttle_percent + 5.0 * airspeed_error).clamp(0.0, 100.0); 2],
        }
    }
}

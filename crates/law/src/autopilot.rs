//! The reference autopilot: altitude, heading and airspeed hold.
//!
//! Three cascades: altitude to climb rate to pitch to elevator, heading to roll to aileron, and airspeed to throttle.
//! Every output is rate-limited, so one wrong sample barely moves a surface.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ControlLaw, Envelope, FRAME_S, Law, SensorFlags, Setpoints, create_law, define_fields, subtract_wrapping};

const MAX_CLIMB_RATE_M_S: f32 = 10.0;
const MAX_PITCH_DEG: f32 = 20.0;
const MAX_ROLL_DEG: f32 = 25.0;

// Each gain is in units of the loop's output for one unit of its error; integral gains are also per second.
const ALTITUDE_GAIN: f32 = 0.12;
const CLIMB_RATE_GAINS: Gains = Gains { proportional: 0.4, integral: 0.08 };
const PITCH_GAINS: Gains = Gains { proportional: 0.08, integral: 0.02 };
/// Without it, the short-period mode of JSBSim's transports diverges (journal/decisions/autopilot.md).
const PITCH_RATE_GAIN: f32 = 0.12;
const PITCH_FILTER_S: f32 = 0.1;
const HEADING_GAIN: f32 = 1.8;
const ROLL_GAIN: f32 = 0.06;
const AIRSPEED_GAINS: Gains = Gains { proportional: 0.08, integral: 0.008 };

const MAX_VERTICAL_ACCELERATION_M_S2: f32 = 2.0;
const MAX_SURFACE_RATE_PER_S: f32 = 2.0;
const MAX_THROTTLE_RATE_PER_S: f32 = 0.5;

define_fields! {
    /// The position is not controlled; it is sampled so that the ground station can show it.
    pub struct AutopilotSensors {
        altitude_m: -500.0..=25_000.0; tolerance 10.0,
        heading_deg: 0.0..=360.0 wrapping; tolerance 2.0,
        airspeed_m_s: 0.0..=400.0; tolerance 3.0,
        climb_rate_m_s: -400.0..=400.0; tolerance 3.0,
        pitch_deg: -90.0..=90.0; tolerance 2.0,
        roll_deg: -180.0..=180.0 wrapping; tolerance 5.0,
        north_m: -2e7..=2e7 wrapping; tolerance 100.0,
        east_m: -2e7..=2e7 wrapping; tolerance 100.0,
    }
}

define_fields! {
    #[derive(Serialize, Deserialize)]
    pub struct AutopilotOutput {
        /// Positive raises the nose.
        elevator: -1.0..=1.0,
        /// Positive rolls to the right.
        aileron: -1.0..=1.0,
        throttle: 0.0..=1.0,
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AutopilotState {
    last_output: AutopilotOutput,
    climb_rate_command_m_s: f32,
    /// Both are `None` until the first measurement, so that the law takes over at the current attitude.
    pitch_integrator_deg: Option<f32>,
    filtered_pitch_deg: Option<f32>,
    elevator_integrator: f32,
    throttle_integrator: f32,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Autopilot;

/// Returns the law that the `gerrow` binary flies.
pub fn create_reference_law() -> Arc<dyn Law> {
    create_law(Autopilot)
}

impl ControlLaw for Autopilot {
    const NAME: &'static str = "reference-autopilot";
    const VERSION: u32 = 2;
    const SAFE_OUTPUT: AutopilotOutput = AutopilotOutput { elevator: 0.0, aileron: 0.0, throttle: 0.35 };
    const INITIAL_SETPOINTS: Setpoints = Setpoints { altitude_m: 3000.0, heading_deg: 90.0, airspeed_m_s: 150.0 };
    const ENVELOPE: Envelope = Envelope {
        min: Setpoints { altitude_m: 100.0, heading_deg: 0.0, airspeed_m_s: 90.0 },
        // The loaded built-in airframe stops climbing at 10,460 m.
        max: Setpoints { altitude_m: 10_000.0, heading_deg: 360.0, airspeed_m_s: 250.0 },
        min_airspeed_m_s_per_m: 0.005,
    };

    type State = AutopilotState;
    type Sensors = AutopilotSensors;
    type Output = AutopilotOutput;

    fn initialize_state(&self, last_output: &AutopilotOutput, _: &Setpoints) -> AutopilotState {
        AutopilotState {
            last_output: *last_output,
            climb_rate_command_m_s: 0.0,
            pitch_integrator_deg: None,
            filtered_pitch_deg: None,
            elevator_integrator: last_output.elevator,
            throttle_integrator: last_output.throttle,
        }
    }

    fn compute_output(
        &self,
        state: &mut AutopilotState,
        sensors: &AutopilotSensors,
        _: SensorFlags,
        setpoints: &Setpoints,
    ) -> AutopilotOutput {
        let Envelope { min, max, .. } = Self::ENVELOPE;
        let elevator = state.hold_altitude(sensors, setpoints.altitude_m.max(min.altitude_m));
        let aileron = hold_heading(sensors, setpoints.heading_deg);
        let airspeed_m_s = setpoints.airspeed_m_s.max(compute_min_airspeed_m_s(sensors)).min(max.airspeed_m_s);
        let airspeed_error = airspeed_m_s - sensors.airspeed_m_s;
        let throttle = AIRSPEED_GAINS.compute_command(&mut state.throttle_integrator, airspeed_error, 0.0, 1.0);

        let last_output = state.last_output;
        state.last_output = AutopilotOutput {
            elevator: limit_rate(last_output.elevator, elevator, MAX_SURFACE_RATE_PER_S),
            aileron: limit_rate(last_output.aileron, aileron, MAX_SURFACE_RATE_PER_S),
            throttle: limit_rate(last_output.throttle, throttle, MAX_THROTTLE_RATE_PER_S),
        };
        state.last_output
    }
}

impl AutopilotState {
    /// Returns the elevator command.
    fn hold_altitude(&mut self, sensors: &AutopilotSensors, altitude_setpoint_m: f32) -> f32 {
        // When thrust is insufficient, altitude yields to airspeed: each m/s below the minimum costs 1 m/s of climb.
        let climb_limit_m_s = MAX_CLIMB_RATE_M_S + sensors.airspeed_m_s - compute_min_airspeed_m_s(sensors);
        let climb_rate_m_s = (ALTITUDE_GAIN * (altitude_setpoint_m - sensors.altitude_m))
            .clamp(-MAX_CLIMB_RATE_M_S, MAX_CLIMB_RATE_M_S)
            .min(climb_limit_m_s);
        self.climb_rate_command_m_s =
            limit_rate(self.climb_rate_command_m_s, climb_rate_m_s, MAX_VERTICAL_ACCELERATION_M_S2);

        let pitch_command_deg = CLIMB_RATE_GAINS.compute_command(
            self.pitch_integrator_deg.get_or_insert(sensors.pitch_deg),
            self.climb_rate_command_m_s - sensors.climb_rate_m_s,
            -MAX_PITCH_DEG,
            MAX_PITCH_DEG,
        );
        let pitch_error_deg = pitch_command_deg - sensors.pitch_deg;
        let elevator = PITCH_GAINS.compute_command(&mut self.elevator_integrator, pitch_error_deg, -1.0, 1.0);
        (elevator - PITCH_RATE_GAIN * self.estimate_pitch_rate_deg_s(sensors.pitch_deg)).clamp(-1.0, 1.0)
    }

    fn estimate_pitch_rate_deg_s(&mut self, pitch_deg: f32) -> f32 {
        let filtered_pitch_deg = self.filtered_pitch_deg.get_or_insert(pitch_deg);
        let pitch_rate_deg_s = (pitch_deg - *filtered_pitch_deg) / PITCH_FILTER_S;
        *filtered_pitch_deg += pitch_rate_deg_s * FRAME_S;
        pitch_rate_deg_s
    }
}

fn compute_min_airspeed_m_s(sensors: &AutopilotSensors) -> f32 {
    Autopilot::ENVELOPE.compute_min_airspeed_m_s(sensors.altitude_m)
}

/// Returns the aileron command.
fn hold_heading(sensors: &AutopilotSensors, heading_setpoint_deg: f32) -> f32 {
    let heading_error_deg = subtract_wrapping(heading_setpoint_deg, sensors.heading_deg, 360.0);
    let roll_command_deg = (HEADING_GAIN * heading_error_deg).clamp(-MAX_ROLL_DEG, MAX_ROLL_DEG);
    (ROLL_GAIN * (roll_command_deg - sensors.roll_deg)).clamp(-1.0, 1.0)
}

fn limit_rate(previous: f32, target: f32, max_rate_per_s: f32) -> f32 {
    let max_change = max_rate_per_s * FRAME_S;
    // Unlike `clamp`, these don't panic on a NaN from a corrupt state.
    target.max(previous - max_change).min(previous + max_change)
}

struct Gains {
    proportional: f32,
    integral: f32,
}

impl Gains {
    /// One step of a proportional-integral loop. Against windup, the integrator holds while the command saturates.
    fn compute_command(&self, integrator: &mut f32, error: f32, min: f32, max: f32) -> f32 {
        let command = *integrator + self.proportional * error;
        if (min..=max).contains(&command) {
            *integrator += self.integral * error * FRAME_S;
        }
        *integrator = integrator.clamp(min, max);
        command.clamp(min, max)
    }
}

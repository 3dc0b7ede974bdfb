//! An autopilot that maneuvers more gently in rough air. It measures the roughness over the last 82 seconds, so a
//! channel that restarts needs 16 KiB of history from its peers before it can vote.

use std::process::ExitCode;

use gerrow::{ControlLaw, Envelope, FRAME_S, SensorFlags, Setpoints, define_fields, libm, subtract_wrapping};
use serde::{Deserialize, Serialize};

const WINDOW_FRAME_COUNT: usize = 4096;

define_fields! {
    struct Sensors {
        altitude_m: -500.0..=25_000.0; tolerance 10.0,
        heading_deg: 0.0..=360.0 wrapping; tolerance 2.0,
        airspeed_m_s: 0.0..=400.0; tolerance 3.0,
        climb_rate_m_s: -400.0..=400.0,
        roll_deg: -180.0..=180.0 wrapping,
        load_factor: -10.0..=10.0,
    }
}

define_fields! {
    struct Output {
        throttle: 0.0..=1.0,
        elevator: -1.0..=1.0,
        aileron: -1.0..=1.0,
    }
}

#[derive(Serialize, Deserialize)]
struct State {
    /// A ring of the squared deviations from the load factor of a level turn.
    squared_deviations: Vec<f32>,
    next_index: usize,
    elevator_trim: f32,
    throttle_trim: f32,
}

impl State {
    /// Returns the root mean square of the window, in g.
    fn update_roughness(&mut self, sensors: &Sensors) -> f32 {
        // `libm::cosf` gives the same bits on every machine; `f32::cos` does not.
        let deviation = sensors.load_factor * libm::cosf(sensors.roll_deg.to_radians()) - 1.0;
        self.squared_deviations[self.next_index] = deviation * deviation;
        self.next_index = (self.next_index + 1) % WINDOW_FRAME_COUNT;
        (self.squared_deviations.iter().sum::<f32>() / WINDOW_FRAME_COUNT as f32).sqrt()
    }
}

struct TurbulenceLaw;

impl ControlLaw for TurbulenceLaw {
    const NAME: &'static str = "turbulence-law";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: Output = Output { throttle: 0.35, elevator: 0.0, aileron: 0.0 };
    const INITIAL_SETPOINTS: Setpoints = Setpoints { altitude_m: 2000.0, heading_deg: 180.0, airspeed_m_s: 150.0 };
    const ENVELOPE: Envelope = Envelope {
        min: Setpoints { airspeed_m_s: 110.0, ..Envelope::WIDEST.min },
        max: Setpoints { altitude_m: 6000.0, airspeed_m_s: 220.0, ..Envelope::WIDEST.max },
        ..Envelope::WIDEST
    };

    type State = State;
    type Sensors = Sensors;
    type Output = Output;

    fn initialize_state(&self, last_output: &Output, _: &Setpoints) -> State {
        State {
            squared_deviations: vec![0.0; WINDOW_FRAME_COUNT],
            next_index: 0,
            elevator_trim: last_output.elevator,
            throttle_trim: last_output.throttle,
        }
    }

    fn compute_output(&self, state: &mut State, sensors: &Sensors, _: SensorFlags, setpoints: &Setpoints) -> Output {
        let agility = 1.0 / (1.0 + 5.0 * state.update_roughness(sensors));
        let climb_rate_m_s = agility * (0.1 * (setpoints.altitude_m - sensors.altitude_m)).clamp(-6.0, 6.0);
        let heading_error_deg = subtract_wrapping(setpoints.heading_deg, sensors.heading_deg, 360.0);
        let roll_deg = agility * (1.5 * heading_error_deg).clamp(-25.0, 25.0);

        let climb_rate_error = climb_rate_m_s - sensors.climb_rate_m_s;
        let Envelope { min, max, .. } = Self::ENVELOPE;
        let airspeed_error = setpoints.airspeed_m_s.clamp(min.airspeed_m_s, max.airspeed_m_s) - sensors.airspeed_m_s;
        state.elevator_trim = (state.elevator_trim + 0.01 * climb_rate_error * FRAME_S).clamp(-0.5, 0.5);
        state.throttle_trim = (state.throttle_trim + 0.005 * airspeed_error * FRAME_S).clamp(0.0, 1.0);
        Output {
            throttle: (state.throttle_trim + 0.08 * airspeed_error).clamp(0.0, 1.0),
            elevator: (state.elevator_trim + 0.05 * climb_rate_error).clamp(-1.0, 1.0),
            aileron: (0.05 * (roll_deg - sensors.roll_deg)).clamp(-1.0, 1.0),
        }
    }
}

fn main() -> ExitCode {
    gerrow::run_command_line(TurbulenceLaw)
}

//! Flies `autopilot.c`. Each call copies `State` into the C code's global variables and back.

use std::process::ExitCode;

use gerrow::{ControlLaw, Envelope, SensorFlags, Setpoints, define_fields};
use serde::{Deserialize, Serialize};

define_fields! {
    #[repr(C)]
    struct Sensors {
        altitude_m: -500.0..=25_000.0; tolerance 10.0,
        heading_deg: 0.0..=360.0 wrapping; tolerance 2.0,
        airspeed_m_s: 0.0..=400.0; tolerance 3.0,
        climb_rate_m_s: -400.0..=400.0; tolerance 3.0,
        roll_deg: -180.0..=180.0 wrapping; tolerance 5.0,
    }
}

define_fields! {
    #[repr(C)]
    struct Output { elevator: -1.0..=1.0, aileron: -1.0..=1.0, throttle: 0.0..=1.0 }
}

#[repr(C)]
struct Inputs {
    sensors: Sensors,
    setpoints: [f32; 3],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[repr(C)]
struct State {
    elevator_trim: f32,
    throttle_trim: f32,
}

unsafe extern "C" {
    static mut autopilot_inputs: Inputs;
    static mut autopilot_state: State;
    static mut autopilot_outputs: Output;
    fn autopilot_compute_step();
}

struct CLaw;

impl ControlLaw for CLaw {
    const NAME: &'static str = "c-law";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: Output = Output { elevator: 0.0, aileron: 0.0, throttle: 0.35 };
    const INITIAL_SETPOINTS: Setpoints = Setpoints { altitude_m: 3000.0, heading_deg: 90.0, airspeed_m_s: 150.0 };
    const ENVELOPE: Envelope = Envelope {
        min: Setpoints { altitude_m: 100.0, heading_deg: 0.0, airspeed_m_s: 120.0 },
        max: Setpoints { altitude_m: 6000.0, heading_deg: 360.0, airspeed_m_s: 200.0 },
        min_airspeed_m_s_per_m: 0.0,
    };
    const HAS_GLOBAL_STATE: bool = true;

    type State = State;
    type Sensors = Sensors;
    type Output = Output;

    fn initialize_state(&self, last_output: &Output, _: &Setpoints) -> State {
        State { elevator_trim: last_output.elevator, throttle_trim: last_output.throttle }
    }

    fn compute_output(&self, state: &mut State, sensors: &Sensors, _: SensorFlags, setpoints: &Setpoints) -> Output {
        let setpoints = [setpoints.altitude_m, setpoints.heading_deg, setpoints.airspeed_m_s];
        // SAFETY: `HAS_GLOBAL_STATE` excludes concurrent calls, and the types have the layouts of the C structs.
        unsafe {
            (autopilot_inputs, autopilot_state) = (Inputs { sensors: *sensors, setpoints }, *state);
            autopilot_compute_step();
            *state = autopilot_state;
            autopilot_outputs
        }
    }
}

fn main() -> ExitCode {
    gerrow::run_command_line(CLaw)
}

//! All that Gerrow knows about the freighter.

use gerrow::physics::ModelDefinition;
use gerrow::{Actions, Aircraft, Inputs, Settings, Signals, Table};

use crate::{guidance, loops, model};

#[derive(Clone, Copy, Signals)]
pub struct Position {
    #[signal(role = Latitude, range = -90..=90, tolerance = 1e-3)] pub latitude: f64,
    #[signal(role = Longitude, range = -180..=180, wrapping, tolerance = 2e-3)] pub longitude: f64,
}

#[derive(Signals)]
pub struct Sensors {
    pub gps: Option<Position>,
    #[signal(role = Altitude, range = -500..=9000, tolerance = 30)] pub altitude: f32,
    #[signal(role = ClimbRate, range = -150..=150)] pub climb_rate: f32,
    #[signal(role = Airspeed, range = 0..=150, tolerance = 8)] pub airspeed: f32,
    #[signal(role = Roll, range = -180..=180, wrapping)] pub roll: f32,
    #[signal(role = Pitch, range = -90..=90)] pub pitch: f32,
    #[signal(role = Heading, range = 0..=360, wrapping, tolerance = 10)] pub heading: f32,
    #[signal(unit = "deg/s", range = -300..=300)] pub body_rates: [f32; 3],
    #[signal(unit = "deg", range = -40..=40)] pub sideslip: Option<f32>,
    #[signal(unit = "m", range = 0..=762)] pub radar_altitude: Option<f32>,
    #[signal(unit = "%", range = 0..=130)] pub engine_speeds: [Option<f32>; 2],
    #[signal(role = LinkAge, range = 0..=3600)] pub link_age: Option<f32>,
}

#[derive(Signals)]
pub struct Output {
    #[signal(range = -1..=1)] pub elevator: f32,
    #[signal(range = -1..=1)] pub aileron: f32,
    #[signal(range = -1..=1, hold)] pub rudder: f32,
    #[signal(unit = "%", range = 0..=100, hold)] pub throttles: [f32; 2],
}

#[derive(Clone, Copy, PartialEq, Signals)]
pub enum Mode { Heading, Route, Return }

#[derive(Signals)]
pub struct Waypoint {
    #[signal(role = Latitude, range = -90..=90)] pub latitude: f64,
    #[signal(role = Longitude, range = -180..=180)] pub longitude: f64,
    #[signal(role = Altitude, range = 100..=7600)] pub altitude: f32,
}

#[derive(Signals)]
pub struct Parameters {
    pub home: Position,
    /// The relative altitudes of a MAVLink mission count from it.
    #[signal(role = Altitude, range = -500..=5000)] pub home_elevation: f32,
    #[signal(unit = "s", range = 5..=600)] pub link_timeout: f32,
    #[signal(unit = "deg", range = 10..=40)] pub max_roll: f32,
}

/// Each member is a command, such as `set-mode`.
#[derive(Settings)]
pub struct Targets {
    #[setting(role = Mode)] pub mode: Mode,
    #[setting(role = Altitude, confirm_above = 500)] #[signal(unit = "m", range = 100..=7600)] pub altitude: f32,
    #[setting(role = Heading, confirm_above = 45)] #[signal(unit = "deg", range = 0..=360, wrapping)] pub heading: f32,
    #[setting(role = Airspeed, confirm_above = 10)] #[signal(unit = "m/s", range = 45..=85)] pub airspeed: f32,
    #[setting(role = Parameters)] pub parameters: Parameters,
    #[setting(role = Route)] pub route: Table<Waypoint, 200>,
}

#[derive(Signals)]
pub enum Side { Left, Right }

#[derive(Signals)]
pub enum Bay { Forward, Aft }

/// A command of these never executes twice.
#[derive(Actions)]
pub enum Effect {
    #[action(actuator = "cargo", role = PayloadRelease)] ReleaseCargo { bay: Bay },
    #[action(actuator = "engine", role = EngineStart)] RestartEngine { side: Side },
    #[action(actuator = "fuel", role = EngineStop, protective, supersedes = RestartEngine)] CutFuelValve { side: Side },
}

/// It survives a safe state.
#[derive(Default, Signals)]
pub struct Progress {
    pub route_revision: u32,
    #[signal(role = ActiveWaypoint)] pub active_waypoint: u8,
}

#[derive(Signals)]
pub struct Status {
    #[signal(role = Mode)] pub flown_mode: Mode,
    #[signal(unit = "m", range = 0..=2.1e7)] pub distance: Option<f32>,
}

pub struct Freighter;

impl Aircraft for Freighter {
    const NAME: &'static str = "freighter";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: Output =
        Output { elevator: loops::CRUISE_ELEVATOR, aileron: 0.0, rudder: 0.0, throttles: [70.0; 2] };
    const INITIAL_SETTINGS: Targets = {
        let parameters = Parameters { home: model::START, home_elevation: 0.0, link_timeout: 60.0, max_roll: 30.0 };
        Targets { mode: Mode::Heading, altitude: 720.0, heading: 90.0, airspeed: 65.0, parameters, route: Table::EMPTY }
    };

    type Sensors = Sensors;
    type Output = Output;
    type Settings = Targets;
    type Actions = Effect;
    type State = loops::Integrators;
    type Retained = Progress;
    type Telemetry = Status;

    fn validate_settings(targets: &Targets) -> Result<(), &'static str> {
        let lacks_route = targets.mode == Mode::Route && targets.route.is_empty() && !targets.route.is_lost();
        if lacks_route { Err("mode Route needs a route") } else { Ok(()) }
    }

    fn initialize_state(&self, last_output: &Output, _: &Targets) -> Self::State {
        loops::Integrators::from_output(last_output)
    }

    fn compute_frame(&self, state: &mut Self::State, progress: &mut Progress, inputs: &Inputs<Self>) -> (Output, Status) {
        let (demand, status) = guidance::compute_demand(progress, inputs.sensors, inputs.settings);
        (state.compute_output(&demand, inputs.sensors, inputs.settings), status)
    }

    fn get_physics(&self) -> Option<ModelDefinition> {
        Some(ModelDefinition::new::<model::PointMass>())
    }
}

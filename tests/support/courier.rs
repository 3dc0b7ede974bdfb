//! An aircraft with every kind of setting and action, on a point mass. Its telemetry shows which rows and values the law got.

use gerrow::physics::{EffectLog, ModelDefinition, PhysicsModel};
use gerrow::{Actions, Aircraft, FRAME_S, Inputs, Setpoints, Settings, Signals, Table};

#[derive(Clone, Copy, PartialEq, Signals)]
pub enum Mode {
    Hold,
    Route,
}

#[derive(Signals)]
pub struct Waypoint {
    #[signal(unit = "deg", range = -90..=90, role = Latitude)]
    latitude: f64,
    #[signal(unit = "deg", range = -180..=180, role = Longitude)]
    longitude: f64,
    #[signal(unit = "m", range = 0..=5000, role = Altitude)]
    altitude: f32,
    #[signal(unit = "m/s", range = 30..=90, role = Airspeed)]
    airspeed: Option<f32>,
}

#[derive(Signals)]
pub struct Parameters {
    #[signal(unit = "kg", range = 100..=900)]
    mass: f32,
    #[signal(unit = "s", range = 5..=600)]
    lost_link_timeout: u16,
    #[signal(unit = "m", range = 0..=4000, role = Altitude)]
    elevation: f32,
}

#[derive(Settings)]
pub struct Targets {
    #[setting(role = Mode)]
    mode: Mode,
    #[setting(role = Altitude)]
    #[signal(unit = "m", range = 0..=5000)]
    altitude: f32,
    #[setting(role = Route)]
    route: Table<Waypoint, 250>,
    #[setting(role = Parameters)]
    parameters: Parameters,
}

#[derive(Signals)]
pub enum Side {
    Left,
    Right,
}

#[derive(Actions)]
pub enum Effect {
    #[action(actuator = "winch")]
    LowerHook {
        #[signal(unit = "m", range = 0..=30)]
        length: f32,
    },
    #[action(actuator = "power", role = EngineStart)]
    StartMotor { side: Side },
    #[action(actuator = "power", role = EngineStop, protective, supersedes = StartMotor)]
    StopMotor { side: Side },
}

#[derive(Clone, Signals, serde::Serialize, serde::Deserialize)]
pub struct PointMass {
    #[signal(unit = "m", range = -1000..=9000, role = Altitude)]
    altitude: f32,
    #[signal(unit = "m", range = 0..=30)]
    hook_length: f32,
}

#[derive(Signals)]
pub struct Output {
    #[signal(unit = "m/s", range = -50..=50)]
    climb_rate: f32,
}

impl PhysicsModel for PointMass {
    const NAME: &'static str = "point-mass";
    const NOISE_DEVIATIONS: Self = Self { altitude: 0.01, hook_length: 0.0 };
    type Controls = Output;
    type Quantities = Self;

    fn create_initial(_seed: u64, setpoints: &Setpoints) -> Self {
        Self { altitude: setpoints.altitude_m, hook_length: 0.0 }
    }

    fn advance_frame(&mut self, _step_index: u64, controls: &Output, _: &EffectLog) {
        self.altitude += FRAME_S * controls.climb_rate;
    }

    fn get_quantities(&self, effects: &EffectLog) -> Self {
        let total = effects.get_totals().iter().rfind(|total| total.name == "lower-hook");
        let arguments = total.map(|total| serde_json::from_str::<serde_json::Value>(&total.arguments).unwrap());
        Self { hook_length: arguments.map_or(0.0, |arguments| arguments["length"].as_f64().unwrap() as f32), ..*self }
    }
}

#[derive(Default, Signals)]
pub struct Progress {
    route_revision: u32,
    /// Advances once a second.
    #[signal(role = ActiveWaypoint)]
    active_waypoint: u8,
}

#[derive(Signals)]
pub struct Status {
    #[signal(range = 0..=250)]
    row_count: f32,
    #[signal(range = 0..=2e6)]
    altitude_sum: f32,
    #[signal(range = 0..=900)]
    mass: f32,
}

pub struct Courier;

impl Aircraft for Courier {
    const NAME: &'static str = "courier";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: Output = Output { climb_rate: 0.0 };
    const INITIAL_SETTINGS: Targets = Targets {
        mode: Mode::Hold,
        altitude: 500.0,
        route: Table::EMPTY,
        parameters: Parameters { mass: 400.0, lost_link_timeout: 30, elevation: 100.0 },
    };

    type Sensors = PointMass;
    type Output = Output;
    type Settings = Targets;
    type Actions = Effect;
    /// The frames since the reset.
    type State = u64;
    type Retained = Progress;
    type Telemetry = Status;

    fn validate_settings(targets: &Targets) -> Result<(), &'static str> {
        let lacks_route = targets.mode == Mode::Route && targets.route.is_empty();
        if lacks_route { Err("mode Route needs a route") } else { Ok(()) }
    }

    fn initialize_state(&self, _: &Output, _: &Targets) -> u64 {
        0
    }

    fn compute_frame(&self, frame_count: &mut u64, progress: &mut Progress, inputs: &Inputs<Self>) -> (Output, Status) {
        let Targets { mode, altitude, route, parameters } = inputs.settings;
        if progress.route_revision != route.get_revision() {
            *progress = Progress { route_revision: route.get_revision(), active_waypoint: 0 };
        }
        *frame_count += 1;
        let is_last = usize::from(progress.active_waypoint) + 1 >= route.len();
        progress.active_waypoint += u8::from(*mode == Mode::Route && frame_count.is_multiple_of(50) && !is_last);
        let waypoint = route.get_row(progress.active_waypoint.into()).filter(|_| *mode == Mode::Route);
        let error_m = waypoint.map_or(*altitude, |waypoint| waypoint.altitude) - inputs.sensors.altitude;
        let altitude_sum = route.iter_rows().map(|waypoint| waypoint.altitude).sum::<f32>() + 0.0;
        let status = Status { row_count: route.len() as f32, altitude_sum, mass: parameters.mass };
        (Output { climb_rate: error_m.clamp(-50.0, 50.0) }, status)
    }

    fn get_physics(&self) -> Option<ModelDefinition> {
        Some(ModelDefinition::new::<PointMass>())
    }
}

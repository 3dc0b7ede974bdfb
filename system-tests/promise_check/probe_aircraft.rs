//! A declared aircraft with the reference actions and a route. Its outputs show external physics which heading and rows the law got.

use gerrow::{Actions, Aircraft, Inputs, Settings, Signals, Table};

/// `routes.py` and `setpoints.py` have the same constants.
const CHECKSUM_MODULUS: u32 = 9973;
const AILERON_PER_DEG: f32 = 0.108;
/// With this heading the law loops, if its environment has `GERROW_TEST_LOOPING_LAW`.
const LOOPING_HEADING_DEG: f32 = 333.0;

#[derive(Signals)]
struct Sensors {
    #[signal(role = Altitude, range = -500..=20000)]
    altitude_m: f32,
}

#[derive(Signals)]
struct Output {
    /// The checksum of the route, or -1 while its rows are lost.
    #[signal(range = -1..=1)]
    elevator: f32,
    #[signal(range = -1..=1)]
    aileron: f32,
    #[signal(range = 0..=1)]
    throttle: f32,
}

#[derive(Signals)]
struct Waypoint {
    #[signal(role = Latitude, range = -90..=90)]
    latitude: f64,
    #[signal(role = Longitude, range = -180..=180)]
    longitude: f64,
    #[signal(role = Altitude, range = 0..=10000)]
    altitude: f32,
}

#[derive(Settings)]
struct Targets {
    #[setting(role = Altitude, action = "set-altitude")]
    #[signal(unit = "m", range = 100..=10000)]
    altitude_m: f32,
    #[setting(role = Heading, action = "set-heading")]
    #[signal(unit = "deg", range = 0..=360, wrapping)]
    heading_deg: f32,
    #[setting(role = Airspeed, action = "set-airspeed")]
    #[signal(unit = "m/s", range = 90..=250)]
    airspeed_m_s: f32,
    #[setting(role = Route)]
    route: Table<Waypoint, 200>,
}

#[derive(Actions)]
enum Effect {
    #[action(actuator = "cargo", role = PayloadRelease)]
    ReleaseCargo,
    #[action(actuator = "engine", role = EngineStart)]
    RestartEngine,
    #[action(actuator = "fuel", role = EngineStop, protective, supersedes = RestartEngine)]
    CutFuelValve,
}

struct Probe;

impl Aircraft for Probe {
    const NAME: &'static str = "probe";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: Output = Output { elevator: 0.0, aileron: 0.0, throttle: 0.35 };
    const INITIAL_SETTINGS: Targets =
        Targets { altitude_m: 3000.0, heading_deg: 90.0, airspeed_m_s: 150.0, route: Table::EMPTY };

    type Sensors = Sensors;
    type Output = Output;
    type Settings = Targets;
    type Actions = Effect;
    type State = ();
    type Retained = ();
    type Telemetry = ();

    fn initialize_state(&self, _: &Output, _: &Targets) {}

    fn compute_frame(&self, _: &mut (), _: &mut (), inputs: &Inputs<Self>) -> (Output, ()) {
        let Targets { heading_deg, route, .. } = inputs.settings;
        if *heading_deg == LOOPING_HEADING_DEG && std::env::var_os("GERROW_TEST_LOOPING_LAW").is_some() {
            loop {
                std::hint::spin_loop();
            }
        }
        let checksum = route.iter_rows().fold(0, |sum, row| (31 * sum + row.altitude as u32) % CHECKSUM_MODULUS);
        let elevator = if route.is_lost() { -1.0 } else { checksum as f32 / CHECKSUM_MODULUS as f32 };
        let aileron = ((heading_deg - 90.0) * AILERON_PER_DEG).clamp(-1.0, 1.0);
        (Output { elevator, aileron, throttle: 0.5 }, ())
    }
}

fn main() -> std::process::ExitCode {
    gerrow::run_aircraft(Probe)
}

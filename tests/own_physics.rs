//! A program whose law has its own signals and physics, under `determinism`, `sim`, `run` and `up`.

use std::path::Path;
use std::process::{Command, ExitCode};

use gerrow::physics::{EffectLog, ModelDefinition, PhysicsModel};
use gerrow::{ControlLaw, FRAME_S, SensorFlags, Setpoints, Signals};
use serde_json::Value;

/// Set in the environment of the program under test: `own` for its physics, and else the built-in freighter.
const PHYSICS_VARIABLE: &str = "GERROW_TEST_PHYSICS";
const SCENARIO: &str = r#"
aircraft = 1
duration_s = 4
command = [{ aircraft = 0, at_s = 1, action = "release-cargo" }]
fault = [{ kind = "byzantine", target = "sensor:0", mode = "random", at_s = 1, duration_ms = 1000 }]
"#;
/// No `f32` is this near it.
const LATITUDE_DEG: f64 = 47.123_456_789;

#[derive(Signals)]
struct Fix {
    #[signal(unit = "deg", range = -90..=90, tolerance = 1e-4)]
    latitude: f64,
    satellite_count: u8,
}

#[derive(Signals)]
enum Vent {
    Closed,
    Open,
}

#[derive(Signals)]
struct Quantities {
    #[signal(range = 0..=500)]
    ballast_kg: f32,
    gps: Option<Fix>,
    #[signal(range = 0..=9000)]
    height_m: f32,
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct Balloon {
    height_m: f32,
}

impl PhysicsModel for Balloon {
    const NAME: &'static str = "balloon";
    const NOISE_DEVIATIONS: Quantities =
        Quantities { ballast_kg: 0.0, gps: Some(Fix { latitude: 1e-11, satellite_count: 0 }), height_m: 0.01 };
    type Controls = Output;
    type Quantities = Quantities;

    fn create_initial(_seed: u64, setpoints: &Setpoints) -> Self {
        Self { height_m: setpoints.altitude_m }
    }

    fn advance_frame(&mut self, _step_index: u64, controls: &Output, effects: &EffectLog) {
        self.height_m += FRAME_S * (controls.burner_percent - self.get_quantities(effects).ballast_kg / 10.0);
    }

    fn get_quantities(&self, effects: &EffectLog) -> Quantities {
        Quantities {
            ballast_kg: 500.0 - 100.0 * effects.count_executions("release-cargo").min(3) as f32,
            gps: (effects.count_executions("release-cargo") > 0)
                .then_some(Fix { latitude: LATITUDE_DEG, satellite_count: 9 }),
            height_m: self.height_m,
        }
    }
}

#[derive(Signals)]
struct Sensors {
    #[signal(range = 0..=9000)]
    height_m: f32,
    gps: Option<Fix>,
}

#[derive(Signals)]
struct Output {
    #[signal(range = -90..=90)]
    antenna_deg: f64,
    #[signal(range = 0..=100)]
    burner_percent: f32,
    vent: Vent,
    trim_steps: i8,
}

struct HeightHold {
    has_own_physics: bool,
}

impl ControlLaw for HeightHold {
    const NAME: &'static str = "height-hold";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: Output = Output { antenna_deg: 0.1, burner_percent: 50.0, vent: Vent::Closed, trim_steps: -3 };
    const INITIAL_SETPOINTS: Setpoints = Setpoints { altitude_m: 300.0, heading_deg: 90.0, airspeed_m_s: 150.0 };
    type State = ();
    type Sensors = Sensors;
    type Output = Output;

    fn initialize_state(&self, _: &Output, _: &Setpoints) {}

    fn compute_output(&self, _: &mut (), sensors: &Sensors, _: SensorFlags, _: &Setpoints) -> Output {
        Output {
            antenna_deg: sensors.gps.as_ref().map_or(0.0, |fix| fix.latitude),
            burner_percent: (50.0 + 3.0 * (300.0 - sensors.height_m)).clamp(0.0, 100.0),
            vent: if sensors.height_m > 301.0 { Vent::Open } else { Vent::Closed },
            trim_steps: -2,
        }
    }

    fn get_physics(&self) -> Option<ModelDefinition> {
        self.has_own_physics.then(ModelDefinition::new::<Balloon>)
    }
}

/// Returns the standard output and the standard error.
fn run_program(directory: &Path, physics: &str, arguments: &str, expected_code: i32) -> [String; 2] {
    let mut command = Command::new(std::env::current_exe().unwrap());
    let output =
        command.env(PHYSICS_VARIABLE, physics).current_dir(directory).args(arguments.split(' ')).output().unwrap();
    assert_eq!(output.status.code(), Some(expected_code), "{arguments}: {output:?}");
    [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap())
}

fn main() -> ExitCode {
    if let Ok(physics) = std::env::var(PHYSICS_VARIABLE) {
        return gerrow::run_command_line(HeightHold { has_own_physics: physics == "own" });
    }
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    std::fs::write(directory.join("scenario.toml"), SCENARIO).unwrap();
    run_program(directory, "own", "determinism --frames 500", 0);
    run_program(directory, "own", "sim --seeds 0..4 --output-directory campaign", 0);
    for subcommand in ["sim", "run"] {
        run_program(directory, "own", &format!("{subcommand} scenario.toml --output-directory {subcommand}"), 0);
        run_program(directory, "own", &format!("replay {subcommand}"), 0);
        run_program(directory, "own", &format!("replay {subcommand} --export {subcommand}.jsonl"), 0);
        let replayed = std::fs::read_to_string(directory.join(format!("{subcommand}.jsonl"))).unwrap();
        let replayed = Vec::from_iter(replayed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
        let last = replayed.last().unwrap();
        assert!(
            last["sensors"]["gps_latitude"].is_f64()
                && last["sensors"]["gps_latitude"] == last["output"]["antenna_deg"]
        );
        assert_eq!(replayed.iter().filter(|line| line["digest"] == last["digest"]).count(), 1);
        let [named, _] = run_program(directory, "own", &format!("export {subcommand} --named-fields"), 0);
        let mut events = named.lines().rev().map(|line| serde_json::from_str::<Value>(line).unwrap());
        assert!(events.any(|event| event["digest"] == last["digest"] && event["output"] == last["output"]));
        let [export, _] = run_program(directory, "own", &format!("export {subcommand}"), 0);
        let mut events = export.lines().rev().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let output = events.find_map(|event| event["output"].as_array().cloned()).unwrap();
        let [antenna_deg, burner_percent] = [0, 1].map(|index| output[index].as_f64().unwrap());
        assert!(
            (antenna_deg - LATITUDE_DEG).abs() < 1e-9 && output[2] == "Open" && output[3] == -2,
            "{subcommand}: {output:?}"
        );
        assert!((39.0..41.0).contains(&burner_percent), "{subcommand}: {burner_percent}% doesn't balance 400 kg");
    }
    for arguments in [
        "determinism",
        "sim scenario.toml --output-directory refused",
        "run scenario.toml --output-directory refused",
        "up --aircraft 1 --listen 127.0.0.1:0 --data-directory data",
    ] {
        let [_, errors] = run_program(directory, "freighter", arguments, 2);
        assert!(errors.contains("the airframe has no sensor field `height_m`"), "{arguments}: {errors}");
    }
    println!("test own_physics ... ok");
    ExitCode::SUCCESS
}

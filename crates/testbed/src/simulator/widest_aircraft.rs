//! The reference autopilot inside a declaration that is at every limit of words. Some seeds of a campaign fly it, so that
//! the largest messages, retained state, held outputs, optional groups and the link's age meet the drawn faults.

use std::array::from_fn;
use std::sync::Arc;

use gerrow_law::physics::{EffectLog, ModelDefinition, PhysicsModel};
use gerrow_law::{
    Aircraft, Autopilot, AutopilotOutput, AutopilotSensors, AutopilotState, ControlLaw, Envelope, Inputs, Law,
    LawDescription, MAX_FIELD_COUNT, MAX_OUTPUT_WORD_COUNT, ReferenceActions, Setpoints, ShortValues, Signals,
    create_aircraft_law,
};
use gerrow_physics::freighter::{Controls, Freighter, Quantities};

#[derive(Signals)]
pub struct Sensors {
    flight: AutopilotSensors,
    #[signal(range = 0..=60, role = LinkAge)]
    link_age: Option<f32>,
    #[signal(unit = "m", range = -2e7..=2e7, tolerance = 100)]
    fix: Option<[f64; 2]>,
    /// The initial altitude is its maximum, so the three sensors often differ in whether they have it.
    #[signal(unit = "m", range = 0..=3000)]
    radar_altitude: Option<f32>,
    engine_count: u8,
    is_climbing: bool,
    #[signal(range = -200..=200)]
    strains: [f32; 16],
    #[signal(unit = "kg", range = 0..=1e6)]
    scales: [Option<f32>; 16],
}

#[derive(Signals)]
pub struct Output {
    #[signal(range = -1..=1)]
    elevator: f32,
    #[signal(range = -1..=1)]
    aileron: f32,
    #[signal(range = 0..=1, hold)]
    throttle: f32,
    #[signal(unit = "m", range = -2e7..=2e7)]
    antenna: [f64; 2],
    is_beacon_on: bool,
    #[signal(range = -200..=200)]
    spoilers: [f32; 16],
}

#[derive(Default, Signals)]
pub struct Retained {
    frame_count: u32,
    #[signal(range = -200..=200)]
    peak_strains: [f32; 14],
}

#[derive(Signals)]
pub struct Telemetry {
    #[signal(unit = "kg", range = 0..=1e6)]
    masses: [Option<f32>; 16],
}

const _: () = assert!(
    Sensors::WORD_COUNT == MAX_FIELD_COUNT
        && Output::WORD_COUNT == MAX_OUTPUT_WORD_COUNT
        && Retained::WORD_COUNT + 1 == ShortValues::CAPACITY
        && Telemetry::WORD_COUNT == ShortValues::CAPACITY
);

pub struct WidestAircraft;

impl WidestAircraft {
    /// Returns the law of a drawn scenario. In place of the reference autopilot, two seeds of 16 fly this aircraft: one with
    /// one lane and one with three.
    pub fn draw_law(seed: u64, law: Arc<dyn Law>) -> Arc<dyn Law> {
        if law.get_description().name == Autopilot::NAME && seed % 16 >= 14 { create_aircraft_law(Self) } else { law }
    }

    /// Returns the law with which a program that has `law` recomputes a record of `recorded`.
    pub fn select_recorded_law(recorded: &LawDescription, law: &Arc<dyn Law>) -> Arc<dyn Law> {
        if recorded.name == Self::NAME { create_aircraft_law(Self) } else { Arc::clone(law) }
    }
}

impl Aircraft for WidestAircraft {
    const NAME: &'static str = "gerrow-widest-aircraft";
    const VERSION: u32 = Autopilot::VERSION;
    const SAFE_OUTPUT: Output = {
        let AutopilotOutput { elevator, aileron, throttle } = Autopilot::SAFE_OUTPUT;
        Output { elevator, aileron, throttle, antenna: [0.0; _], is_beacon_on: true, spoilers: [0.0; _] }
    };
    const INITIAL_SETTINGS: Setpoints = Autopilot::INITIAL_SETPOINTS;
    const ENVELOPE: Envelope = Autopilot::ENVELOPE;

    type Sensors = Sensors;
    type Output = Output;
    type Settings = Setpoints;
    type Actions = ReferenceActions;
    type State = AutopilotState;
    type Retained = Retained;
    type Telemetry = Telemetry;

    fn initialize_state(&self, last_output: &Output, setpoints: &Setpoints) -> AutopilotState {
        let Output { elevator, aileron, throttle, .. } = *last_output;
        Autopilot.initialize_state(&AutopilotOutput { elevator, aileron, throttle }, setpoints)
    }

    fn compute_frame(
        &self,
        state: &mut AutopilotState,
        retained: &mut Retained,
        inputs: &Inputs<Self>,
    ) -> (Output, Telemetry) {
        let sensors = inputs.sensors;
        retained.frame_count += 1;
        retained.peak_strains = from_fn(|index| retained.peak_strains[index].max(sensors.strains[index]));
        let AutopilotOutput { elevator, aileron, throttle } =
            Autopilot.compute_output(state, &sensors.flight, inputs.sensor_flags, inputs.settings);
        let output = Output {
            elevator,
            aileron,
            throttle,
            antenna: sensors.fix.unwrap_or_default(),
            is_beacon_on: sensors.link_age.is_none_or(|age_s| age_s > 2.0) ^ sensors.radar_altitude.is_some(),
            spoilers: from_fn(|index| *retained.peak_strains.get(index).unwrap_or(&sensors.strains[index])),
        };
        (output, Telemetry { masses: sensors.scales })
    }

    fn get_physics(&self) -> Option<ModelDefinition> {
        Some(ModelDefinition::new::<InstrumentedFreighter>())
    }
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct InstrumentedFreighter(Freighter);

const fn convert_quantities(quantities: Quantities) -> Sensors {
    let Quantities { altitude_m, heading_deg, airspeed_m_s, climb_rate_m_s, pitch_deg, roll_deg, .. } = quantities;
    let Quantities { north_m, east_m, load_factor, mass_kg, running_engine_count, .. } = quantities;
    Sensors {
        flight: AutopilotSensors {
            altitude_m,
            heading_deg,
            airspeed_m_s,
            climb_rate_m_s,
            pitch_deg,
            roll_deg,
            north_m,
            east_m,
        },
        link_age: None,
        fix: Some([north_m as f64, east_m as f64]),
        radar_altitude: Some(altitude_m),
        engine_count: running_engine_count as u8,
        is_climbing: climb_rate_m_s > 0.0,
        strains: [load_factor; _],
        scales: [Some(mass_kg); _],
    }
}

impl PhysicsModel for InstrumentedFreighter {
    const NAME: &'static str = "instrumented-freighter";
    const NOISE_DEVIATIONS: Sensors = convert_quantities(Freighter::NOISE_DEVIATIONS);

    type Controls = Output;
    type Quantities = Sensors;

    fn create_initial(seed: u64, setpoints: &Setpoints) -> Self {
        Self(Freighter::create_initial(seed, setpoints))
    }

    fn advance_frame(&mut self, step_index: u64, output: &Output, effects: &EffectLog) {
        let Output { elevator, aileron, throttle, .. } = *output;
        self.0.advance_frame(step_index, &Controls { elevator, aileron, rudder: 0.0, throttle }, effects);
    }

    fn get_quantities(&self, effects: &EffectLog) -> Sensors {
        convert_quantities(self.0.get_quantities(effects))
    }
}

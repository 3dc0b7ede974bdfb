//! Derived signals through sensor selection, seen by a law that stores what it got.

extern crate gerrow_law as gerrow;

use std::sync::Arc;

use gerrow::{ControlLaw, FieldList, Law, LawDescription, SensorFlags, Setpoints, Signals, create_law};
use proptest::prelude::*;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Signals)]
enum Gear {
    Up,
    Moving,
    Down,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Signals)]
struct Fix {
    #[signal(unit = "deg", range = -180..=180, wrapping, tolerance = 1e-4)]
    longitude: f64,
    satellite_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Signals)]
struct Sensors {
    #[signal(range = 0..=1000)]
    time_s: f32,
    gear: Gear,
    gps: Option<Fix>,
    #[signal(range = 0..=750)]
    radar_altitude_m: Option<f32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Signals)]
struct Output {
    #[signal(range = 0..=1)]
    throttles: [f32; 2],
    trim_steps: i16,
    // Parsing JSON changes the last bit of this maximum.
    #[signal(range = -90..=90.0 + 4.0 / 7.0)]
    antenna_deg: f64,
    is_braking: bool,
}

struct StoringLaw;

impl ControlLaw for StoringLaw {
    const NAME: &'static str = "storing";
    const VERSION: u32 = 1;
    // As an `f32`, a word of each of the two middle fields is a NaN.
    const SAFE_OUTPUT: Output = Output {
        throttles: [0.25, 0.5],
        trim_steps: -3,
        antenna_deg: f64::from_bits(0x4047_8000_7f80_0001),
        is_braking: true,
    };
    const INITIAL_SETPOINTS: Setpoints = Setpoints { altitude_m: 0.0, heading_deg: 0.0, airspeed_m_s: 0.0 };
    type State = Option<Sensors>;
    type Sensors = Sensors;
    type Output = Output;

    fn initialize_state(&self, last_output: &Output, _: &Setpoints) -> Self::State {
        assert_eq!(*last_output, Self::SAFE_OUTPUT);
        None
    }

    fn compute_output(&self, state: &mut Self::State, sensors: &Sensors, _: SensorFlags, _: &Setpoints) -> Output {
        *state = Some(*sensors);
        Self::SAFE_OUTPUT
    }
}

const WITHOUT_OPTIONS: Sensors = Sensors { time_s: 0.0, gear: Gear::Up, gps: None, radar_altitude_m: None };

fn create_sample(longitude: f64) -> Option<Sensors> {
    Some(Sensors { gps: Some(Fix { longitude, satellite_count: 9 }), ..WITHOUT_OPTIONS })
}

struct Channel {
    law: Arc<dyn Law>,
    state: Vec<u8>,
    time_s: f32,
}

impl Channel {
    fn new() -> Self {
        let law = create_law(StoringLaw);
        let state =
            law.initialize_state(&law.get_description().safe_output, &StoringLaw::INITIAL_SETPOINTS.into()).unwrap();
        Self { law, state, time_s: 0.0 }
    }

    fn select_sensors(&mut self, samples: [Option<Sensors>; 3]) -> (Sensors, SensorFlags) {
        self.time_s += 0.02;
        let fields = &self.law.get_description().sensor_fields;
        let samples =
            samples.map(|sample| Some(fields.encode_numbers(Sensors { time_s: self.time_s, ..sample? }.to_numbers())));
        let state = self.state.clone();
        let step =
            self.law.compute_step(&state, &samples, &StoringLaw::INITIAL_SETPOINTS.into(), &mut self.state).unwrap();
        (serde_json::from_value(self.law.describe_state(&self.state).unwrap()).unwrap(), step.sensor_flags)
    }

    fn select_longitude(&mut self, samples: [Option<Sensors>; 3]) -> Option<f64> {
        self.select_sensors(samples).0.gps.map(|fix| fix.longitude)
    }
}

#[test]
fn members_and_elements_are_named_after_their_parents() {
    let fields = [Sensors::list_fields(), Output::list_fields()].concat();
    assert_eq!(
        Vec::from_iter(fields.iter().map(|field| field.name.as_str())).join(" "),
        "time_s gear gps_longitude gps_satellite_count radar_altitude_m throttles_0 throttles_1 trim_steps antenna_deg is_braking"
    );
}

#[test]
fn description_keeps_its_bits_in_json() {
    let law = create_law(StoringLaw);
    let decoded: LawDescription = serde_json::from_str(&serde_json::to_string(law.get_description()).unwrap()).unwrap();
    assert_eq!(decoded, *law.get_description());
    let numbers = decoded.output_fields.decode_words(&decoded.safe_output);
    assert_eq!(Output::read_numbers(&numbers), Some(StoringLaw::SAFE_OUTPUT));
}

#[test]
fn absent_group_costs_no_frame_and_sets_no_flag() {
    let mut channel = Channel::new();
    let out_of_range = Sensors { radar_altitude_m: Some(751.0), ..create_sample(8.0).unwrap() };
    for sample in [WITHOUT_OPTIONS, out_of_range, WITHOUT_OPTIONS].into_iter().flat_map(|sample| [sample; 30]) {
        let (sensors, flags) = channel.select_sensors([Some(sample); 3]);
        assert_eq!((sensors.gps, sensors.radar_altitude_m), (sample.gps, None));
        assert_eq!(flags, SensorFlags { used: 0b111, ..<_>::default() });
    }
}

#[test]
fn tie_about_presence_keeps_the_last_answer() {
    let (mut channel, tie) = (Channel::new(), [create_sample(8.0), Some(WITHOUT_OPTIONS), None]);
    assert_eq!(channel.select_longitude(tie), None);
    assert_eq!(channel.select_longitude([create_sample(8.0), create_sample(8.0), None]), Some(8.0));
    assert_eq!(channel.select_longitude(tie), Some(8.0));
}

#[test]
fn group_does_not_appear_from_two_samples_that_disagree() {
    let (sensors, flags) =
        Channel::new().select_sensors([create_sample(50.0), create_sample(8.0), Some(WITHOUT_OPTIONS)]);
    assert_eq!((sensors.gps, flags.disagreeing), (None, 0b011));
}

#[test]
fn frozen_group_is_flagged_while_the_required_fields_stay_in_use() {
    let mut channel = Channel::new();
    let select_frame = |index| {
        let moving = create_sample(8.0 + 1e-9 * f64::from(index));
        channel.select_sensors([create_sample(8.0), moving, moving]).1
    };
    let flags = Vec::from_iter((0..20).map(select_frame));
    assert_eq!(flags[19], SensorFlags { used: 0b111, frozen: 0b001, ..<_>::default() });
}

#[test]
fn three_different_variants_keep_the_last_one() {
    let mut channel = Channel::new();
    let mut select_gear =
        |gears: [Gear; 3]| channel.select_sensors(gears.map(|gear| Some(Sensors { gear, ..WITHOUT_OPTIONS }))).0.gear;
    assert_eq!(select_gear([Gear::Up, Gear::Down, Gear::Down]), Gear::Down);
    assert_eq!(select_gear([Gear::Up, Gear::Moving, Gear::Down]), Gear::Down);
    assert_eq!(select_gear([Gear::Up, Gear::Moving, Gear::Up]), Gear::Up);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    /// The healthy longitudes differ by far less than an `f32` resolves.
    #[test]
    fn one_faulty_sensor_neither_moves_nor_invents_nor_hides_a_group(
        faulty_index in 0..3_usize,
        frames in prop::collection::vec((any::<bool>(), prop::option::of(-200.0..200.0)), 1..60),
    ) {
        let mut channel = Channel::new();
        for (index, (has_fix, wrong_longitude)) in frames.into_iter().enumerate() {
            let [low, high] = [0.0, 1e-10].map(|error| 8.5 + 1e-9 * index as f64 + error);
            let mut longitudes = [wrong_longitude, has_fix.then_some(low), has_fix.then_some(high)];
            longitudes.rotate_right(faulty_index);
            let selected = channel.select_longitude(longitudes.map(|longitude| longitude.map_or(Some(WITHOUT_OPTIONS), create_sample)));
            prop_assert_eq!(selected.map(|longitude| (low..=high).contains(&longitude)), has_fix.then_some(true));
        }
    }
}

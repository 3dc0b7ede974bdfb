//! A law's failures become errors, and the reference autopilot is deterministic and doesn't allocate.

use gerrow_law::{ControlLaw, LawError, MAX_LAW_STATE_BYTES, Samples, SensorFlags, Setpoints, Step, Values};
use gerrow_law::{create_law, create_reference_law, define_fields};
use proptest::prelude::*;

const SETPOINTS: Setpoints = Setpoints { altitude_m: 3100.0, heading_deg: 100.0, airspeed_m_s: 155.0 };

define_fields! {
    struct Signal { level: -1.0..=1.0 }
}

/// Runs a function on its state, and outputs the result.
struct ScriptedLaw(fn(&mut Vec<u8>) -> f32);

impl ControlLaw for ScriptedLaw {
    const NAME: &'static str = "scripted";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: Signal = Signal { level: 0.0 };
    const INITIAL_SETPOINTS: Setpoints = SETPOINTS;
    type State = Vec<u8>;
    type Sensors = Signal;
    type Output = Signal;

    fn initialize_state(&self, _: &Signal, _: &Setpoints) -> Vec<u8> {
        Vec::new()
    }

    fn compute_output(&self, state: &mut Vec<u8>, _: &Signal, _: SensorFlags, _: &Setpoints) -> Signal {
        Signal { level: self.0(state) }
    }
}

fn run_script(script: fn(&mut Vec<u8>) -> f32) -> Result<Step, LawError> {
    let law = create_law(ScriptedLaw(script));
    let zero = law.get_description().safe_output.clone();
    let state = law.initialize_state(&zero, &SETPOINTS.into())?;
    law.compute_step(&state, &[Some(zero), None, None], &SETPOINTS.into(), &mut Vec::new())
}

#[track_caller]
fn assert_failure(script: fn(&mut Vec<u8>) -> f32, expected_text: &str) {
    let message = run_script(script).unwrap_err().to_string();
    assert!(message.contains(expected_text), "{message}");
}

fn create_samples(frame_index: u16) -> Samples {
    [0.0, 0.1, -0.2].map(|bias| {
        let offset = bias + f32::from(frame_index % 97) * 0.01;
        Some([3090.0, 99.0, 154.0, 1.0, 3.0, 0.0, 0.0, 0.0].into_iter().map(|value| value + offset).collect())
    })
}

#[test]
fn panic_is_an_error() {
    assert_failure(|_| panic!("gain is missing"), "panic: gain is missing");
    assert_failure(|state| state[3].into(), "panic: index out of bounds");
}

#[test]
fn invalid_output_is_an_error() {
    assert_eq!(*run_script(|_| 1.0).unwrap().output, [1.0]);
    assert_failure(|_| f32::NAN, "output field level is NaN; expected -1 to 1");
    assert_failure(|_| 1.5, "output field level is 1.5");
}

#[test]
fn oversized_state_is_an_error() {
    fn resize_state<const SIZE: usize>(state: &mut Vec<u8>) -> f32 {
        state.resize(SIZE, 0);
        0.0
    }
    // The vector's length takes 3 bytes.
    assert!(run_script(resize_state::<{ MAX_LAW_STATE_BYTES - 3 }>).is_ok());
    assert_failure(resize_state::<{ MAX_LAW_STATE_BYTES - 2 }>, "the state has 65537 bytes; expected at most 65536");
}

#[test]
fn last_output_of_the_wrong_length_is_an_error() {
    let error = create_reference_law().initialize_state(&Values::default(), &SETPOINTS.into()).unwrap_err();
    assert_eq!(error, LawError::Failed("last_output has 0 fields; expected 3".to_owned()));
}

/// Returns a checksum of the states after each of 1,000 frames, and how often they allocated after the first two.
fn run_reference_law() -> (u64, u64) {
    let law = create_reference_law();
    let mut state = law.initialize_state(&law.get_description().safe_output, &SETPOINTS.into()).unwrap();
    let (mut next_state, mut checksum) = (Vec::new(), 0u64);
    let mut compute_frame = |frame_index| {
        law.compute_step(&state, &create_samples(frame_index), &SETPOINTS.into(), &mut next_state).unwrap();
        std::mem::swap(&mut state, &mut next_state);
        checksum = state.iter().fold(checksum, |sum, &byte| sum.wrapping_mul(31).wrapping_add(byte.into()));
    };
    (0..2).for_each(&mut compute_frame);
    let allocation_count = allocation_counter::measure(|| (2..1000).for_each(&mut compute_frame)).count_total;
    (checksum, allocation_count)
}

/// P1: channels on different machines and builds must compute the same bits. A deliberate change of this checksum
/// needs a new `Autopilot::VERSION`.
#[test]
fn reference_autopilot_gives_the_same_bits_everywhere() {
    assert_eq!((create_reference_law().get_description().version, run_reference_law().0), (2, 912_887_874_324_579_922));
}

#[test]
fn reference_autopilot_does_not_allocate() {
    assert_eq!(run_reference_law().1, 0);
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 5000,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..Default::default()
    })]

    #[test]
    fn corrupt_state_gives_a_valid_output_or_an_error_without_a_panic(
        changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..20),
        size_change in prop_oneof![9 => Just(0isize), 1 => -40isize..5],
    ) {
        let law = create_reference_law();
        let initial_state = law.initialize_state(&law.get_description().safe_output, &SETPOINTS.into()).unwrap();
        let mut state = Vec::new();
        law.compute_step(&initial_state, &create_samples(0), &SETPOINTS.into(), &mut state).unwrap();
        changes.into_iter().for_each(|(index, byte)| *index.get_mut(&mut state) = byte);
        state.resize(state.len().saturating_add_signed(size_change), 0);
        match law.compute_step(&state, &create_samples(1), &SETPOINTS.into(), &mut Vec::new()) {
            Ok(step) => prop_assert!(step.output.iter().all(|value| value.abs() <= 1.0)),
            Err(error) => prop_assert!(!error.to_string().contains("panic"), "{error}"),
        }
    }
}

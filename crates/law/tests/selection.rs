//! Sensor selection, seen through a law that outputs the selected values.

use std::sync::Arc;

use gerrow_law::{ControlLaw, Law, LawError, SensorFlags, Setpoints, Step, create_law, define_fields};
use proptest::prelude::*;

define_fields! {
    struct Signals {
        length_m: -1000.0..=1000.0,
        angle_deg: 0.0..=360.0 wrapping,
    }
}

struct IdentityLaw;

impl ControlLaw for IdentityLaw {
    const NAME: &'static str = "identity";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: Signals = Signals { length_m: 0.0, angle_deg: 0.0 };
    const INITIAL_SETPOINTS: Setpoints = Setpoints { altitude_m: 0.0, heading_deg: 0.0, airspeed_m_s: 0.0 };
    type State = ();
    type Sensors = Signals;
    type Output = Signals;

    fn initialize_state(&self, _: &Signals, _: &Setpoints) {}

    fn compute_output(&self, (): &mut (), sensors: &Signals, _: SensorFlags, _: &Setpoints) -> Signals {
        *sensors
    }
}

struct Channel {
    law: Arc<dyn Law>,
    state: Vec<u8>,
}

impl Channel {
    fn new() -> Self {
        let law = create_law(IdentityLaw);
        let state =
            law.initialize_state(&law.get_description().safe_output, &IdentityLaw::INITIAL_SETPOINTS.into()).unwrap();
        Self { law, state }
    }

    /// An empty slice stands for an absent sample.
    fn try_select(&mut self, samples: [&[f32]; 3]) -> Result<Step, LawError> {
        let samples = samples.map(|values| (!values.is_empty()).then(|| values.iter().copied().collect()));
        let mut next_state = Vec::new();
        let step =
            self.law.compute_step(&self.state, &samples, &IdentityLaw::INITIAL_SETPOINTS.into(), &mut next_state)?;
        self.state = next_state;
        Ok(step)
    }

    fn select_values(&mut self, samples: [&[f32]; 3]) -> Vec<f32> {
        self.try_select(samples).unwrap().output.to_vec()
    }

    fn select_flags(&mut self, samples: [&[f32]; 3]) -> SensorFlags {
        self.try_select(samples).unwrap().sensor_flags
    }
}

#[test]
fn three_samples_give_the_median_also_across_a_wrap() {
    assert_eq!(Channel::new().select_values([&[5.0, 358.0], &[900.0, 3.0], &[4.0, 1.0]]), [5.0, 1.0]);
}

#[test]
fn two_samples_give_the_one_nearer_the_prediction() {
    let mut channel = Channel::new();
    assert_eq!(channel.select_values([&[], &[10.0, 359.0], &[]]), [10.0, 359.0]);
    assert_eq!(channel.select_values([&[30.0, 1.0], &[], &[11.0, 350.0]]), [11.0, 1.0]);
}

/// F3: both healthy samples are absent for one frame.
#[test]
fn one_wrong_selection_does_not_capture_the_prediction() {
    let mut channel = Channel::new();
    channel.select_values([&[500.0, 90.0], &[10.0, 10.0], &[10.1, 10.1]]);
    assert_eq!(channel.select_values([&[500.1, 90.1], &[], &[]]), [500.1, 90.1]);
    assert_eq!(channel.select_values([&[500.2, 90.2], &[10.2, 10.2], &[]]), [10.2, 10.2]);
}

#[test]
fn invalid_samples_are_rejected() {
    let invalid_samples: [&[f32]; 6] =
        [&[f32::NAN, 1.0], &[1.0, f32::INFINITY], &[1001.0, 1.0], &[1.0, -0.1], &[1.0], &[1.0, 1.0, 1.0]];
    for sample in invalid_samples {
        let step = Channel::new().try_select([sample, &[7.0, 8.0], sample]).unwrap();
        assert_eq!(*step.output, [7.0, 8.0]);
        assert_eq!(step.sensor_flags, SensorFlags { used: 0b010, invalid: 0b101, frozen: 0, disagreeing: 0 });
        assert_eq!(Channel::new().try_select([sample, &[], sample]), Err(LawError::NoValidSample));
    }
}

#[test]
fn frozen_sensor_is_flagged_and_left_out_until_it_changes() {
    let mut channel = Channel::new();
    // With only two sensors, the prediction alone would follow the frozen one forever.
    let steps: Vec<Step> =
        (1..=20).map(|index| channel.try_select([&[0.0, 0.0], &[index as f32, 0.0], &[]]).unwrap()).collect();
    assert_eq!(steps.iter().position(|step| step.sensor_flags.frozen == 0b001), Some(10));
    assert_eq!((steps[19].output[0], steps[19].sensor_flags.used), (20.0, 0b010));
    assert_eq!(channel.try_select([&[0.0, 0.0], &[], &[]]), Err(LawError::NoValidSample));

    let flags = channel.select_flags([&[21.0, 0.0], &[21.0, 0.0], &[]]);
    assert_eq!(flags, SensorFlags { used: 0b011, invalid: 0, frozen: 0, disagreeing: 0 });
}

#[test]
fn steady_healthy_sensors_are_not_flagged() {
    let steady: &[f32] = &[5.0, 5.0];
    let (mut all_steady, mut alone, mut beside_faulty) = (Channel::new(), Channel::new(), Channel::new());
    for index in 0..1000 {
        assert_eq!(all_steady.select_flags([steady; 3]).frozen, 0);
        assert_eq!(alone.select_flags([&[], steady, &[]]).frozen, 0);
        let intermittent = if index % 3 == 0 { &[] } else { steady };
        assert_eq!(beside_faulty.select_flags([steady, intermittent, &[index as f32, 0.0]]).frozen, 0);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn one_arbitrary_sample_cannot_move_the_selection_outside_the_healthy_ones(
        length_m in -900.0f32..900.0,
        angle_deg in 0.0f32..360.0,
        faulty in (prop_oneof![any::<f32>(), -1000.0f32..1000.0], 0.0f32..360.0),
        rotation in 0usize..3,
    ) {
        let healthy = [[length_m, angle_deg], [length_m + 1.0, (angle_deg + 1.0) % 360.0]];
        let mut samples: [&[f32]; 3] = [&[faulty.0, faulty.1], &healthy[0], &healthy[1]];
        samples.rotate_left(rotation);
        let selection = Channel::new().select_values(samples);
        prop_assert!((length_m..=length_m + 1.0).contains(&selection[0]));
        prop_assert!((selection[1] - angle_deg).rem_euclid(360.0) <= 1.001);
    }
}

#[test]
fn frozen_sensor_beside_one_slower_sensor_is_left_out() {
    for interval_frames in [2, 5] {
        let mut channel = Channel::new();
        let select_step = |index: u32| channel.try_select([&[0.0, 0.0], &[(index / interval_frames) as f32, 0.0], &[]]);
        let step = (0..=10 * interval_frames).map(select_step).last().unwrap().unwrap();
        assert_eq!(step.sensor_flags, SensorFlags { used: 0b010, invalid: 0, frozen: 0b001, disagreeing: 0 });
    }
}

#[test]
fn frozen_sensor_beside_two_of_any_rate_and_phase_is_left_out() {
    for (intervals, phase) in [([1, 2], 0), ([2, 2], 1), ([5, 5], 2), ([1, 7], 0)] {
        let mut channel = Channel::new();
        let select_flags = |index: u32| {
            let [second, third] =
                [index / intervals[0], (index + phase) / intervals[1]].map(|value| [value as f32, 0.0]);
            channel.select_flags([&[0.5, 0.0], &second, &third]).frozen
        };
        let masks: Vec<_> = (0..=11 * intervals[1]).map(select_flags).collect();
        assert!(masks.iter().all(|&mask| mask <= 0b001) && masks.last() == Some(&0b001), "{intervals:?}: {masks:?}");
    }
}

#[test]
fn frozen_sensor_beside_a_slow_one_with_dropouts_is_left_out() {
    for (dropout_interval, phase, has_third) in [(43, 0, true), (3, 4, true), (7, 9, true), (3, 0, false)] {
        let mut channel = Channel::new();
        let select_flags = |index: u32| {
            let [second, third] = [index / 10, (index + phase) / 10].map(|value| [value as f32, 0.0]);
            let second: &[f32] = if index.is_multiple_of(dropout_interval) { &[] } else { &second };
            let step = channel.try_select([&[0.5, 0.0], second, if has_third { &third } else { &[] }]);
            Some(step.ok()?.sensor_flags.frozen)
        };
        let masks: Vec<_> = (0..=130).filter_map(select_flags).collect();
        assert!(
            masks.iter().all(|&mask| mask <= 0b001) && masks.last() == Some(&0b001),
            "{dropout_interval}: {masks:?}"
        );
    }
}

#[test]
fn absences_of_a_second_constant_sensor_do_not_add_up() {
    let steady: &[f32] = &[5.0, 5.0];
    for (first_interval, second_interval) in [(1, 2), (1, 9), (2, 2), (3, 5), (9, 9)] {
        let mut channel = Channel::new();
        channel.select_flags([steady; 3]);
        for index in 0..1000 {
            let first = if index % first_interval == 0 { steady } else { &[] };
            let second = if index % second_interval == 1 { steady } else { &[] };
            assert_eq!(channel.select_flags([first, second, &[index as f32, 0.0]]).frozen, 0);
        }
    }
}

#[test]
fn flagged_sensor_does_not_hide_a_second_frozen_one() {
    let mut channel = Channel::new();
    let select_step =
        |index: u32| channel.try_select([&[0.5, 0.0], &[index.min(20) as f32, 0.0], &[index as f32, 0.0]]);
    let step = (0..=31).map(select_step).last().unwrap().unwrap();
    assert_eq!(step.sensor_flags, SensorFlags { used: 0b100, invalid: 0, frozen: 0b011, disagreeing: 0 });
}

#[test]
fn sensor_that_was_flagged_in_its_peer_s_absence_still_confirms_that_peer() {
    let (mut channel, steady): (_, &[f32]) = (Channel::new(), &[5.0, 5.0]);
    for index in 0..100 {
        let paused = if (20..40).contains(&index) { &[] } else { steady };
        assert_eq!(channel.select_flags([steady, paused, &[index as f32, 0.0]]).frozen & 0b010, 0);
    }
}

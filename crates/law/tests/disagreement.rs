//! Sensors that disagree, seen through the reference autopilot.

use std::sync::Arc;

use gerrow_law::{Law, LawDescription, Step, create_reference_law, select_replay_law};

const HEALTHY: Option<f32> = Some(3000.0);
const BIASED: Option<f32> = Some(3700.0);

struct Channel {
    law: Arc<dyn Law>,
    state: Vec<u8>,
    frame_count: u16,
}

impl Channel {
    fn new(law: Arc<dyn Law>) -> Self {
        let description = law.get_description();
        let state = law.initialize_state(&description.safe_output, &description.initial_settings.into()).unwrap();
        Self { law, state, frame_count: 0 }
    }

    /// Returns the last of `frame_count` steps of level flight in which the sensors report `altitudes_m`.
    fn compute_steps(&mut self, frame_count: usize, altitudes_m: [Option<f32>; 3]) -> Step {
        let compute_step = |_| {
            self.frame_count += 1;
            let east_m = 3.0 * f32::from(self.frame_count);
            let create_sample =
                |altitude_m| [altitude_m, 90.0, 150.0, 0.0, 3.0, 0.0, 0.0, east_m].into_iter().collect();
            let samples = altitudes_m.map(|altitude_m| altitude_m.map(create_sample));
            let setpoints = self.law.get_description().initial_settings;
            self.law.compute_step(&self.state.clone(), &samples, &setpoints.into(), &mut self.state).unwrap()
        };
        (0..frame_count).map(compute_step).reduce(|_, step| step).unwrap()
    }
}

/// `sensor:0` is dead, `sensor:1` gets a bias, and then `sensor:2` pauses. Returns the steps at its end and later.
fn fly_through_pause(law: Arc<dyn Law>, pause_frame_count: usize) -> [Step; 2] {
    let mut channel = Channel::new(law);
    channel.compute_steps(20, [None, HEALTHY, HEALTHY]);
    channel.compute_steps(20, [None, BIASED, HEALTHY]);
    [channel.compute_steps(pause_frame_count, [None, BIASED, None]), channel.compute_steps(50, [None, BIASED, HEALTHY])]
}

#[test]
fn pause_of_the_healthy_sensor_beside_a_biased_one_changes_no_output() {
    let expected = Channel::new(create_reference_law()).compute_steps(50, [HEALTHY; 3]).output;
    for pause_frame_count in [1, 2, 25] {
        for step in fly_through_pause(create_reference_law(), pause_frame_count) {
            assert_eq!((step.output, step.sensor_flags.disagreeing), (expected.clone(), 0b010));
        }
    }
}

#[test]
fn healthy_sensor_takes_over_again_after_a_long_outage() {
    let [during, after] = fly_through_pause(create_reference_law(), 500).map(|step| step.sensor_flags);
    assert_eq!([during.used, during.disagreeing, after.used, after.disagreeing], [0b010, 0b010, 0b100, 0b010]);
}

#[test]
fn bias_that_starts_during_the_pause_is_not_followed() {
    let mut channel = Channel::new(create_reference_law());
    channel.compute_steps(20, [None, HEALTHY, HEALTHY]);
    channel.compute_steps(5, [None, BIASED, None]);
    assert_eq!(channel.compute_steps(1, [None, BIASED, HEALTHY]).sensor_flags.used, 0b100);
}

#[test]
fn disagreement_is_flagged_until_the_sensors_agree() {
    let mut channel = Channel::new(create_reference_law());
    assert_eq!(channel.compute_steps(1, [None, HEALTHY, BIASED]).sensor_flags.disagreeing, 0b110);
    assert_eq!(channel.compute_steps(1, [BIASED, HEALTHY, HEALTHY]).sensor_flags.disagreeing, 0b001);
    assert_eq!(channel.compute_steps(1, [HEALTHY, HEALTHY, None]).sensor_flags.disagreeing, 0);
}

#[test]
fn record_without_a_selection_version_replays_with_the_first_selection() {
    let law = create_reference_law();
    let mut manifest = serde_json::to_value(law.get_description()).unwrap();
    manifest.as_object_mut().unwrap().retain(|key, _| key != "selection_version" && key != "envelope");
    let recorded: LawDescription = serde_json::from_value(manifest).unwrap();
    let [_, step] = fly_through_pause(select_replay_law(&law, &recorded), 2);
    assert_eq!((step.sensor_flags.used, step.sensor_flags.disagreeing), (0b110, 0));
    assert!(step.output[0] < 0.0, "the first selection follows the biased sensor and descends");
}

#[test]
fn slow_sensor_that_has_left_a_frozen_one_is_no_suspect() {
    let (mut channel, mut flags) = (Channel::new(create_reference_law()), Default::default());
    let setpoints = channel.law.get_description().initial_settings;
    for frame in 0..60 {
        let create_sample = |altitude_m| [altitude_m, 90.0, 150.0, 0.0, 3.0, 0.0, 0.0, 0.0].into_iter().collect();
        let samples = [Some(3000.0), Some(3000.0 - (frame / 5 * 5) as f32), None].map(|value| value.map(create_sample));
        let step = channel.law.compute_step(&channel.state.clone(), &samples, &setpoints.into(), &mut channel.state);
        flags = step.unwrap().sensor_flags;
    }
    assert_eq!([flags.used, flags.frozen, flags.disagreeing], [0b010, 0b001, 0]);
}

//! Retained state, held outputs and telemetry.

extern crate gerrow_law as gerrow;

use std::marker::PhantomData;
use std::sync::Arc;

use gerrow::{Aircraft, FieldList, Inputs, Law, LawError, ResetBase, RetainedLayout, RetainedState, Samples};
use gerrow::{Setpoints, Signals, Step, create_aircraft_law};

const SETPOINTS: Setpoints = Setpoints { altitude_m: 3000.0, heading_deg: 90.0, airspeed_m_s: 150.0 };

#[derive(Signals)]
struct Sensors {
    #[signal(range = 0..=1)]
    demand: f32,
}

#[derive(Signals)]
struct Output {
    #[signal(range = 0..=1)]
    elevator: f32,
    #[signal(range = 0..=1, hold)]
    throttles: [f32; 2],
}

#[derive(Default, Signals)]
struct Progress {
    #[signal(range = 0..=3)]
    waypoint: u8,
}

#[derive(Default, Signals)]
struct OtherProgress {
    leg: u8,
}

#[derive(Signals)]
struct Telemetry {
    #[signal(range = 0..=0.5)]
    initial_throttle: f32,
}

/// `R` has one integer, which counts the frames.
struct Counter<R>(PhantomData<fn(R)>);

impl<R: Signals + Default + 'static> Aircraft for Counter<R> {
    const NAME: &'static str = "counter";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: Output = Output { elevator: 0.0, throttles: [0.25; 2] };
    const INITIAL_SETTINGS: Setpoints = SETPOINTS;

    type Settings = Setpoints;
    type Actions = ();

    type Sensors = Sensors;
    type Output = Output;
    type State = f32;
    type Retained = R;
    type Telemetry = Telemetry;

    fn initialize_state(&self, last_output: &Output, _: &Setpoints) -> f32 {
        last_output.throttles[1]
    }

    fn compute_frame(&self, state: &mut f32, retained: &mut R, inputs: &Inputs<Self>) -> (Output, Telemetry) {
        *retained = R::read_numbers(&[retained.to_numbers()[0] + 1.0]).unwrap();
        let demand = inputs.sensors.demand;
        (Output { elevator: demand, throttles: [demand; 2] }, Telemetry { initial_throttle: *state })
    }
}

fn create_counter<R: Signals + Default + 'static>() -> Arc<dyn Law> {
    create_aircraft_law(Counter::<R>(PhantomData))
}

fn compute_reset(law: &dyn Law, retained: RetainedState, age_frames: u64) -> Result<Step, LawError> {
    let samples: Samples = [Some([0.75].into_iter().collect()), None, None];
    Ok(ResetBase { retained, age_frames }.compute_reset(law, &samples, &SETPOINTS.into(), &mut Vec::new())?.1)
}

fn compute_resets(law: &dyn Law, count: usize) -> RetainedState {
    (0..count).fold(RetainedState::default(), |retained, _| compute_reset(law, retained, 6).unwrap().retained)
}

fn get_count(law: &dyn Law, retained: &RetainedState) -> f64 {
    RetainedLayout::new(law.get_description()).find_retained_numbers(retained).unwrap()[0]
}

#[test]
fn p5_reset_continues_from_the_retained_state_and_the_held_outputs() {
    let law = create_counter::<Progress>();
    let step = compute_reset(&*law, compute_resets(&*law, 2), 100_000).unwrap();
    assert_eq!(get_count(&*law, &step.retained), 3.0);
    // Telemetry outside its range costs no frame.
    assert_eq!(*law.get_description().telemetry_fields.decode_words(&step.telemetry), [0.75]);
}

#[test]
fn p5_safe_output_holds_only_the_declared_fields() {
    let law = create_counter::<Progress>();
    let layout = RetainedLayout::new(law.get_description());
    assert_eq!(*layout.compute_safe_output(&RetainedState::default()), [0.0, 0.25, 0.25]);
    assert_eq!(*layout.compute_safe_output(&compute_resets(&*law, 1)), [0.0, 0.75, 0.75]);
}

#[test]
fn law_with_other_retained_fields_starts_from_its_default() {
    let (old_law, new_law) = (create_counter::<Progress>(), create_counter::<OtherProgress>());
    let step = compute_reset(&*new_law, compute_resets(&*old_law, 2), 6).unwrap();
    assert_eq!(get_count(&*new_law, &step.retained), 1.0);
}

#[test]
fn p5_retained_state_on_which_every_reset_fails_is_dropped_after_10_s() {
    let law = create_counter::<Progress>();
    let retained = compute_resets(&*law, 3);
    let expected = LawError::Failed("retained field waypoint is 4; expected 0 to 3".to_owned());
    assert_eq!(compute_reset(&*law, retained, 500), Err(expected));
    let step = compute_reset(&*law, retained, 501).unwrap();
    assert_eq!((get_count(&*law, &step.retained), step.telemetry[0]), (1.0, 0.75));
}

//! Comparing two traces names the first frame and field in which a law is not a pure function.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, Ordering};

use gerrow_airframe::{TraceMessage, TraceRecorder, find_concurrent_difference};
use gerrow_law::{
    Autopilot, AutopilotOutput, AutopilotSensors, ControlLaw, Envelope, SensorFlags, Setpoints, create_law,
};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
struct State {
    frame_count: u32,
    history: [u32; 2],
    table: HashMap<u8, u8>,
}

type Defect = fn(&mut State, &mut AutopilotOutput, u32);

/// From frame 70 on, passes the number of calls so far to `defect`.
struct ImpureLaw {
    defect: Defect,
    call_count: AtomicU32,
}

impl ControlLaw for ImpureLaw {
    const NAME: &'static str = "impure";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: AutopilotOutput = Autopilot::SAFE_OUTPUT;
    const INITIAL_SETPOINTS: Setpoints = Autopilot::INITIAL_SETPOINTS;
    type State = State;
    type Sensors = AutopilotSensors;
    type Output = AutopilotOutput;

    fn initialize_state(&self, _: &AutopilotOutput, _: &Setpoints) -> State {
        State::default()
    }

    fn compute_output(
        &self,
        state: &mut State,
        _: &AutopilotSensors,
        _: SensorFlags,
        _: &Setpoints,
    ) -> AutopilotOutput {
        let (mut output, call_count) = (Self::SAFE_OUTPUT, self.call_count.fetch_add(1, Ordering::Relaxed));
        if state.frame_count >= 70 {
            (self.defect)(state, &mut output, call_count);
        }
        state.frame_count += 1;
        output
    }
}

fn find_difference(defect: Defect) -> Option<(u32, String)> {
    let laws = [0, 1].map(|_| create_law(ImpureLaw { defect, call_count: AtomicU32::new(0) }));
    let mut first_run = TraceRecorder::new(&*laws[0], 1, false).unwrap();
    let mut second_run = TraceRecorder::new(&*laws[1], 1, true).unwrap();
    (0..100).find_map(|frame| {
        let mut bytes = Vec::new();
        TraceMessage::Frame(second_run.record_frame(), second_run.step_duration).write_to(&mut bytes).unwrap();
        let TraceMessage::Frame(second, _) = TraceMessage::read_from(&mut bytes.as_slice()).unwrap() else { panic!() };
        Some((frame, first_run.record_frame().describe_difference(&second, &*laws[0])?))
    })
}

#[test]
fn pure_law_has_no_difference() {
    assert_eq!(find_difference(|state, output, _| output.aileron = state.frame_count as f32 / 1000.0), None);
}

#[test]
fn output_field_is_named() {
    let difference = find_difference(|_, output, call_count| output.aileron = call_count as f32 / 1000.0);
    assert_eq!(difference, Some((70, "output.aileron is 0.07 and 0.141".to_owned())));
}

#[test]
fn state_field_is_named() {
    let difference = find_difference(|state, _, call_count| state.history[1] = call_count);
    assert_eq!(difference, Some((70, "state.history[1] is 70 and 141".to_owned())));
}

#[test]
fn hash_map_order_is_detected() {
    let (frame, text) = find_difference(|state, _, _| state.table.extend((0..50).map(|key| (key, 0)))).unwrap();
    assert!(frame == 70 && text.contains("HashMap"), "frame {frame}: {text}");
}

/// Copies its state through one shared variable.
#[derive(Default)]
struct GlobalLaw<const IS_DECLARED: bool>(AtomicU32);

impl<const IS_DECLARED: bool> ControlLaw for GlobalLaw<IS_DECLARED> {
    const NAME: &'static str = "global";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: AutopilotOutput = Autopilot::SAFE_OUTPUT;
    const INITIAL_SETPOINTS: Setpoints = Autopilot::INITIAL_SETPOINTS;
    const HAS_GLOBAL_STATE: bool = IS_DECLARED;
    type State = u32;
    type Sensors = AutopilotSensors;
    type Output = AutopilotOutput;

    fn initialize_state(&self, _: &AutopilotOutput, _: &Setpoints) -> u32 {
        0
    }

    fn compute_output(&self, state: &mut u32, _: &AutopilotSensors, _: SensorFlags, _: &Setpoints) -> AutopilotOutput {
        self.0.store(*state, Ordering::Relaxed);
        std::thread::sleep(std::time::Duration::from_micros(1));
        *state = self.0.load(Ordering::Relaxed) + 1;
        Self::SAFE_OUTPUT
    }
}

#[test]
fn global_state_is_detected_unless_it_is_declared() {
    assert!(find_concurrent_difference(&*create_law(GlobalLaw::<false>::default()), 1).unwrap().is_some());
    assert_eq!(find_concurrent_difference(&*create_law(GlobalLaw::<true>::default()), 1).unwrap(), None);
}

/// Panics outside its envelope. With `HAS_LATCH`, its output depends on a mode with hysteresis outside its state.
#[derive(Default)]
struct ScheduledLaw<const HAS_LATCH: bool>(AtomicU32);

impl<const HAS_LATCH: bool> ControlLaw for ScheduledLaw<HAS_LATCH> {
    const NAME: &'static str = "scheduled";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: AutopilotOutput = Autopilot::SAFE_OUTPUT;
    const INITIAL_SETPOINTS: Setpoints = Autopilot::INITIAL_SETPOINTS;
    const ENVELOPE: Envelope = Envelope {
        min: Setpoints { altitude_m: 100.0, heading_deg: 0.0, airspeed_m_s: 100.0 },
        max: Setpoints { altitude_m: 6000.0, heading_deg: 360.0, airspeed_m_s: 200.0 },
        min_airspeed_m_s_per_m: 0.01,
    };
    type State = ();
    type Sensors = AutopilotSensors;
    type Output = AutopilotOutput;

    fn initialize_state(&self, _: &AutopilotOutput, _: &Setpoints) {}

    fn compute_output(
        &self,
        _: &mut (),
        _: &AutopilotSensors,
        _: SensorFlags,
        setpoints: &Setpoints,
    ) -> AutopilotOutput {
        assert!((100.0..=6000.0).contains(&setpoints.altitude_m));
        assert!((99.99 + 0.01 * setpoints.altitude_m..=200.0).contains(&setpoints.airspeed_m_s));
        if HAS_LATCH && !(80.0..=280.0).contains(&setpoints.heading_deg) {
            self.0.store(u32::from(setpoints.heading_deg > 280.0), Ordering::Relaxed);
        }
        AutopilotOutput { aileron: self.0.load(Ordering::Relaxed) as f32 / 100.0, ..Self::SAFE_OUTPUT }
    }
}

#[test]
fn flight_stays_in_the_envelope_and_its_replay_exposes_only_a_latch() {
    let laws = [create_law(ScheduledLaw::<false>::default()), create_law(ScheduledLaw::<true>::default())];
    let differences = laws.map(|law| {
        let mut recorder = TraceRecorder::new(&*law, 1, true).unwrap();
        assert_eq!((0..30_000).find_map(|_| recorder.record_frame().output.err()), None);
        recorder.find_replay_difference(|_| Ok(())).unwrap()
    });
    assert!(matches!(&differences, [None, Some(text)] if text.contains("output.aileron")), "{differences:?}");
}

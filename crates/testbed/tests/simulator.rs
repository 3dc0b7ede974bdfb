//! The promises in simulation. `docs/internals/verification.md` has the commands that measure the same at scale.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use gerrow_checker::Report;
use gerrow_law::{Law, LawDescription, LawError, Samples, Step, Values, create_reference_law};
use gerrow_record::{CommandAction, Event, Frame, Inputs, Note, Process};
use gerrow_testbed::faults::ByzantineMode;
use gerrow_testbed::scenario::{Overrides, Scenario};
use gerrow_testbed::simulator::{Campaign, Simulation};
use rayon::prelude::*;

const ONE_AIRCRAFT: &str = "seed = 3\naircraft = 1\nduration_s = 4\n";
/// Each follows [`ONE_AIRCRAFT`].
const PLACEMENTS: [&str; 3] = ["", "surface_lanes = 3\n", "hosts = 6\nmachines.hop_ms = [0.7, 2.2]\n"];
const UPLINKS: &str = "[uplinks]\nper_hour = 14400\nnon_repeatable = 0.4\n";

fn create_simulation(text: &str, law: Arc<dyn Law>) -> Simulation {
    Simulation::new(Scenario::parse_text(text, &Overrides::default()).unwrap(), law).unwrap()
}

fn check_scenario(text: &str) -> Report {
    let report = create_simulation(text, create_reference_law()).check_fleet();
    assert_eq!(report.violations, [], "{text}");
    report
}

fn format_byzantine_keys(mode: ByzantineMode) -> String {
    format!("kind = \"byzantine\"\nmode = \"{}\"", mode.get_name())
}

/// Returns a fault that lasts for the whole run.
fn format_fault(keys: &str, target: &str) -> String {
    format!("[[fault]]\n{keys}\ntarget = {target}\naircraft = \"all\"\nat_s = 0\n")
}

fn list_modes(process: Process) -> impl Iterator<Item = ByzantineMode> {
    ByzantineMode::ALL.into_iter().filter(move |mode| mode.is_allowed_for(process))
}

fn list_channel_faults() -> Vec<(ByzantineMode, String)> {
    let format_entry = |channel, mode| (mode, format_fault(&format_byzantine_keys(mode), &format!("\"{channel}\"")));
    let list_entries = |channel| list_modes(channel).map(move |mode| format_entry(channel, mode));
    Process::CHANNELS.into_iter().flat_map(list_entries).collect()
}

/// What the actuators of aircraft 0 did up to the end of the measured interval.
struct Trace {
    simulation: Simulation,
    report: Report,
    first_frame: Frame,
    applied: BTreeMap<Frame, (Inputs, Values)>,
    discrete_actions: Vec<(Frame, CommandAction)>,
}

impl Trace {
    fn record_flight(text: &str) -> Self {
        let simulation = create_simulation(text, create_reference_law());
        let (mut votes, mut window) = (HashMap::new(), Frame(0)..Frame(0));
        let (mut applied, mut discrete_actions, mut first_moved) = (BTreeMap::new(), Vec::new(), None);
        let flown = simulation.check_aircraft(0, |timed| match timed.event.clone() {
            Event::Window { first_frame, frame_count } => window = first_frame..first_frame + frame_count,
            Event::Vote { digest, inputs, .. } => _ = votes.insert(digest, inputs),
            Event::Applied { frame, digest, output, .. } => _ = applied.insert(frame, (votes[&digest].clone(), output)),
            Event::SurfaceMoved { frame, .. } => _ = first_moved.get_or_insert(frame),
            Event::Effect { action, frame, .. } => discrete_actions.push((frame, action)),
            _ => {}
        });
        applied.split_off(&window.end);
        // A lane that starts before the others applies a reset that moves nothing.
        let applied = applied.split_off(&first_moved.unwrap());
        assert_eq!(flown.report.violations, [], "{text}");
        assert_eq!((flown.report.frames.applied, flown.report.frames.missed), (200, 0), "{text}");
        Self { simulation, report: flown.report, first_frame: window.start, applied, discrete_actions }
    }

    fn assert_mode_altered_messages(&self, mode: ByzantineMode) {
        let altered = self.report.counters.keys().any(|name| name.starts_with("byzantine."));
        assert!(altered, "{mode:?} altered no message");
    }

    fn list_outputs(&self) -> Vec<(Frame, Values)> {
        self.applied.iter().map(|(&frame, (_, output))| (frame, output.clone())).collect()
    }

    /// Flies one fault-free computer with no protocol, and gives it each command in the frame that this trace did.
    fn compute_reference_outputs(&self) -> Vec<(Frame, Values)> {
        let (law, mut airframe) = (create_reference_law(), self.simulation.create_airframe(0).unwrap());
        let mut setpoints = law.get_description().initial_settings;
        let mut state = law.initialize_state(&law.get_description().safe_output, &setpoints.into()).unwrap();
        let fly_frame = |(&frame, (inputs, _)): (&Frame, &(Inputs, Values))| {
            // A sensor may still be starting before the measured interval.
            let is_running = |sensor: usize| frame >= self.first_frame || inputs.samples[sensor].is_some();
            let samples = [0, 1, 2].map(|sensor| is_running(sensor).then(|| airframe.read_sample(frame, sensor)));
            inputs.command.iter().for_each(|spec| spec.apply_to(&mut setpoints));
            let output = law.compute_step(&state.clone(), &samples, &setpoints.into(), &mut state).unwrap().output;
            airframe.apply_output(frame, &output);
            for &(_, action) in self.discrete_actions.iter().filter(|(executed_frame, _)| *executed_frame == frame) {
                airframe.apply_action(frame, action, &[]);
            }
            (frame, output)
        };
        self.applied.iter().map(fly_frame).collect()
    }
}

#[test]
fn drawn_conditions_violate_no_promise_and_reach_the_rare_paths() {
    let (overrides, law) = (Overrides::default(), create_reference_law());
    let campaign = Campaign { scenario: None, overrides, seeds: (0..16).into(), law, stops_at_failure: false };
    let report = campaign.check_seeds(|| {}).unwrap().report;
    assert_eq!(report.violations, []);
    assert_eq!(report.frames.total, 160_000);
    for note in [Note::RepairVote, Note::ResetVote, Note::StateFetched, Note::StandbyDelivery, Note::CommandClosed] {
        assert!(report.notes.contains_key(&note), "{note:?} never occurred");
    }
}

#[test]
fn p2_airframe_recovers_from_its_replicas_on_every_kind_of_disk() {
    let report = check_scenario(
        "aircraft = 4\nduration_s = 60\nhosts = 6\n[devices]\nsurface_restart_interval_s = 1\n\
         [uplinks]\nper_hour = 50000\nnon_repeatable = 0.7\n",
    );
    for mode in ["keep", "stale", "empty"] {
        assert!(report.counters[&format!("simulator.replica_restarts.{mode}")] > 10);
    }
    assert!(report.commands.counts.executed > 500, "{:?}", report.commands.counts);
}

#[test]
fn p1_no_byzantine_channel_changes_a_bit_of_any_output() {
    for placement in PLACEMENTS {
        let expected = Trace::record_flight(&[ONE_AIRCRAFT, placement].concat()).list_outputs();
        list_channel_faults().into_par_iter().for_each(|(mode, fault)| {
            let trace = Trace::record_flight(&[ONE_AIRCRAFT, placement, &fault].concat());
            trace.assert_mode_altered_messages(mode);
            assert!(trace.list_outputs() == expected, "the outputs differ with {placement}{fault}");
        });
    }
}

#[test]
fn p1_with_uplinks_the_outputs_equal_a_fault_free_flight_with_the_same_binding_frames() {
    for placement in PLACEMENTS {
        let fault_free = Trace::record_flight(&[ONE_AIRCRAFT, placement, UPLINKS].concat());
        assert!(fault_free.list_outputs() == fault_free.compute_reference_outputs());
        assert!(fault_free.list_outputs() != Trace::record_flight(&[ONE_AIRCRAFT, placement].concat()).list_outputs());
        assert!(!fault_free.discrete_actions.is_empty());
        list_channel_faults().into_par_iter().for_each(|(mode, fault)| {
            let trace = Trace::record_flight(&[ONE_AIRCRAFT, placement, UPLINKS, &fault].concat());
            trace.assert_mode_altered_messages(mode);
            assert_eq!(
                trace.report.commands.counts.executed, fault_free.report.commands.counts.submitted,
                "{placement}{fault}"
            );
            assert!(
                trace.list_outputs() == trace.compute_reference_outputs(),
                "the outputs differ with {placement}{fault}"
            );
        });
    }
}

#[test]
fn f3_one_faulty_computer_or_sensor_costs_no_frame_and_no_command_at_1_percent_loss() {
    for placement in PLACEMENTS {
        let mut faults = Vec::new();
        for process in Process::COMPUTERS.into_iter().chain(Process::SENSORS) {
            let benign = ["kill", "pause", "partition"].map(|kind| format!("kind = \"{kind}\""));
            let keys = benign.into_iter().chain(list_modes(process).map(format_byzantine_keys));
            faults.extend(keys.map(|keys| format_fault(&keys, &format!("\"{process}\""))));
        }
        faults.into_par_iter().for_each(|fault| {
            let report = check_scenario(&[ONE_AIRCRAFT, placement, "[bus]\nloss = 0.01\n", UPLINKS, &fault].concat());
            assert_eq!((report.frames.applied, report.totals.faults_injected), (200, 1), "{placement}{fault}");
            assert_eq!(report.commands.counts.acknowledged, report.commands.counts.submitted, "{placement}{fault}");
        });
    }
}

#[test]
fn p2_two_channels_and_one_controller_fly_and_execute_every_command() {
    let fault = format_fault("kind = \"kill\"", r#"["channel", "controller"]"#);
    let report = check_scenario(&["aircraft = 12\nduration_s = 10\n[bus]\nloss = 0.01\n", UPLINKS, &fault].concat());
    assert_eq!((report.frames.applied, report.totals.faults_injected), (6000, 12));
    assert!(report.commands.counts.submitted > 0);
    assert_eq!(report.commands.counts.acknowledged, report.commands.counts.submitted);
}

#[test]
fn p4_every_frame_is_marked_missed_on_a_bus_that_loses_everything() {
    let report = check_scenario(&[ONE_AIRCRAFT, "[bus]\nloss = 1\n"].concat());
    assert_eq!((report.frames.applied, report.frames.missed), (0, 200));
}

#[test]
fn p2_no_command_expires_while_an_empty_gateway_copies_long_logs() {
    let report = check_scenario(
        r#"
        aircraft = 1
        duration_s = 40
        ground_link = {loss = 0.01, jitter_ms = 1}
        uplinks = {per_hour = 216000, non_repeatable = 0.5}
        fault = [{kind = "kill", target = "gateway", at_s = 30, duration_ms = 100, disk = "empty"}]
        "#,
    );
    assert!(report.commands.counts.submitted > 2000);
    assert_eq!(report.commands.counts.refused, 0);
}

/// The reference law, except that every step panics or fails.
struct BrokenLaw {
    reference: Arc<dyn Law>,
    panics: bool,
}

impl Law for BrokenLaw {
    fn get_description(&self) -> &LawDescription {
        self.reference.get_description()
    }

    fn initialize_state(
        &self,
        last_output: &Values,
        setpoints: &gerrow_law::SettingValues,
    ) -> Result<Vec<u8>, LawError> {
        self.reference.initialize_state(last_output, setpoints)
    }

    fn compute_step(
        &self,
        _: &[u8],
        _: &Samples,
        _: &gerrow_law::SettingValues,
        _: &mut Vec<u8>,
    ) -> Result<Step, LawError> {
        assert!(!self.panics, "planted panic");
        Err(LawError::Failed("planted error".to_owned()))
    }
}

#[test]
fn a_panic_and_an_aircraft_that_never_flies_are_violations() {
    for (panics, expected) in [(true, "planted panic"), (false, "actuator:surfaces has applied no record")] {
        let law = Arc::new(BrokenLaw { reference: create_reference_law(), panics });
        let violations = create_simulation(ONE_AIRCRAFT, law).check_fleet().violations;
        assert!(violations.iter().any(|violation| violation.detail.contains(expected)), "{violations:?}");
    }
}

#[test]
fn p4_aircraft_whose_clocks_all_hide_a_long_pause_accounts_for_every_frame() {
    let targets = r#"["channel:0", "channel:1", "channel:2", "controller:0", "controller:1", "actuator:surfaces"]"#;
    let report = check_scenario(&format!(
        "aircraft = 1\nduration_s = 70\nfault = [
            {{kind = 'pause', target = {targets}, at_s = 2, duration_ms = 55000}},
            {{kind = 'clock', target = {targets}, at_s = 3, duration_ms = 100, step_ms = -100000, overlap = true}}]"
    ));
    assert_eq!(report.frames.applied + report.frames.missed, 70 * 50);
}

#[test]
fn setpoint_outside_the_envelope_is_bad_input_and_one_that_conflicts_is_refused() {
    let create_text = |value| {
        format!("{ONE_AIRCRAFT}[[command]]\nat_s = 1\naircraft = 0\naction = \"set-airspeed\"\nvalue = {value}\n")
    };
    let scenario = Scenario::parse_text(&create_text(30), &Overrides::default()).unwrap();
    let error = Simulation::new(scenario, create_reference_law()).err().unwrap();
    assert_eq!(format!("{error:#}"), "[[command]] entry 0: value 30 of set-airspeed is outside 105 to 250 m/s");
    assert_eq!(check_scenario(&create_text(100)).commands.counts.refused, 1);
}

#[test]
fn p1_setpoint_s_output_reaches_the_physics_before_the_next_samples() {
    let fault = format_fault("kind = \"byzantine\"\nmode = \"omit\"", "\"channel:2\"");
    let placement = "hosts = 6\nmachines.hop_ms = [0.7, 2.2]\n";
    let trace = Trace::record_flight(&[ONE_AIRCRAFT, placement, UPLINKS, &fault].concat());
    assert!(trace.list_outputs() == trace.compute_reference_outputs(), "the outputs differ");
}

/// Returns whether a fuel cut and the `setpoint_count` setpoints ahead of it execute, on a link with a round trip of 0.6 s.
fn is_burst_executed(rate_kbit_s: u32, setpoint_count: u32) -> bool {
    let mut text =
        format!("aircraft = 1\nduration_s = 40\n[ground_link]\ndelay_ms = 300\nrate_kbit_s = {rate_kbit_s}\n");
    for index in 0..=setpoint_count {
        let action = if index < setpoint_count { "\"set-heading\"\nvalue = 10" } else { "\"cut-fuel-valve\"" };
        text += &format!("[[command]]\nat_s = {}\naircraft = 0\naction = {action}\n", 20.0 + 0.005 * f64::from(index));
    }
    create_simulation(&text, create_reference_law()).check_fleet().commands.counts.executed
        == u64::from(setpoint_count) + 1
}

#[test]
#[should_panic(expected = "bug 935: a burst on a narrow link expires")]
fn burst_executes_on_a_narrow_link() {
    assert!(is_burst_executed(1000, 8), "the burst expires on a wide link");
    assert!(is_burst_executed(22, 8), "bug 935: a burst on a narrow link expires");
}

#[test]
#[should_panic(expected = "bug 691: a single command expires")]
fn command_executes_below_the_idle_rate_of_the_link() {
    assert!(is_burst_executed(22, 0), "the command expires at the supported rate");
    assert!(is_burst_executed(8, 0), "bug 691: a single command expires");
}

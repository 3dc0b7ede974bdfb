//! The scenario file's errors, and the properties of a schedule and of its injection.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use gerrow_law::create_reference_law;
use gerrow_record::{CommandSpec, CommandState, Event, FaultPhase, Frame, Process};
use gerrow_testbed::faults::TriggerSignal;
use gerrow_testbed::scenario::{
    ClientLedger, FaultAction, FaultInjector, MAX_HOST_SKEW_NS, Observation, Overrides, RestartDisk, Scenario, Schedule,
};

const MILLISECOND_NS: i64 = 1_000_000;
const HEADER: &str = "aircraft = 2\nduration_s = 10\n";

fn get_scenario_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn load_reference(overrides: &Overrides) -> Scenario {
    Scenario::load_file(&get_scenario_directory().join("reference.toml"), overrides).unwrap()
}

fn parse_body(body: &str) -> anyhow::Result<Scenario> {
    Scenario::parse_text(&format!("{HEADER}{body}"), &Overrides::default())
}

fn create_observation(time_ns: i64) -> Observation {
    Observation { time_ns, frame: Frame(0), active_controller: 1 }
}

/// Returns aircraft 0's actions on processes, with their times in milliseconds.
fn collect_process_actions(scenario: &Scenario) -> Vec<(i64, FaultAction)> {
    let mut injector = FaultInjector::new(
        scenario,
        Schedule::new(scenario, create_reference_law().get_description()).aircraft[0].occurrences.clone(),
    );
    let mut actions = Vec::new();
    while let Some(time_ns) = injector.get_deadline_ns() {
        actions.extend(
            injector.poll(create_observation(time_ns)).into_iter().map(|action| (time_ns / MILLISECOND_NS, action)),
        );
    }
    actions.retain(|(_, action)| !matches!(action, FaultAction::Record(..) | FaultAction::Count { .. }));
    actions
}

#[test]
fn every_bundled_scenario_is_valid() {
    let directories = [get_scenario_directory(), get_scenario_directory().join("simulated")];
    let entries = directories.iter().flat_map(|directory| fs::read_dir(directory).unwrap());
    let paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).filter(|path| !directories.contains(path)).collect();
    assert!(paths.len() >= 10);
    for path in paths {
        Scenario::load_file(&path, &Overrides::default()).unwrap();
    }
}

#[test]
fn an_invalid_scenario_names_the_cause() {
    let cases = [
        ("speed = 3", "unknown field `speed`"),
        ("bus.los = 0.1", "unknown field `los`"),
        ("bus.loss = 1.5", "bus.loss is 1.5"),
        ("uplinks.resubmit = nan", "`uplinks.resubmit` is NaN"),
        ("uplinks.burst = 0", "`uplinks.burst` is 0"),
        ("gateways = 3", "`gateways` is 3"),
        ("tuning.hop_delay_us = 4", "tuning.hop_delay_us is 4"),
        ("machines.hop_ms = [2, 1]", "`machines.hop_ms` is [2, 1]"),
        ("devices.failure = 2", "`devices.failure` is 2"),
        ("hosts = 0", "`hosts` is 0"),
        ("gateway_hosts = 1", "`gateway_hosts` is 1"),
        ("airframe_hosts = 1", "`airframe_hosts` is 1"),
        ("hosts = 24\ngateway_replicas = 1\nairframe_hosts = 23", "`airframe_hosts` is 23"),
        ("gateway_replicas = 0", "`gateway_replicas` is 0"),
        ("hosts = 5\nfault = [{kind = 'kill', target = 'host:5', at_s = 1}]", "there are 5 onboard hosts"),
        ("disk.full_s = [[5, 2]]", "`disk.full_s` has [5, 2]"),
        ("command = [{at_s = 1, aircraft = 0, action = 'set-heading'}]", "needs a value"),
        ("command = [{at_s = 1, aircraft = 2, action = 'release-cargo'}]", "`aircraft` is 2"),
    ];
    let fault_cases = [
        ("kind = 'kill', target = 'lane:1', at_s = 1", "needs `surface_lanes = 3`"),
        ("kind = 'kill', target = 'host', at_s = 1", "needs `--hosts`"),
        ("kind = 'kill', target = ['lane', 'actuator:surfaces'], at_s = 1", "selects a process twice"),
        ("kind = 'partition', target = 'lane', peers = 'host', at_s = 1", "`peers` can't name a host"),
        ("kind = 'melt', target = 'channel', at_s = 1", "unknown variant `melt`"),
        ("kind = 'pause', target = 'channel:3', at_s = 1", "unknown process `channel:3`"),
        ("kind = 'pause', target = 'airframe', at_s = 1", "unknown process `airframe`"),
        ("kind = 'pause', target = 'channel'", "exactly one of `at_s` and `per_minute`"),
        ("kind = 'pause', target = 'channel', at_s = 10", "`at_s` is 10"),
        ("kind = 'pause', target = 'channel', at_s = 1, end_s = 2", "only with `per_minute`"),
        ("kind = 'pause', target = 'channel', at_s = 1, disk = 'empty'", "`disk` applies only"),
        ("kind = 'pause', target = 'channel', at_s = 1, aircraft = [2]", "`aircraft` is 2"),
        ("kind = 'pause', target = 'channel', at_s = 1, duration_ms = -1", "`duration_ms` is -1"),
        ("kind = 'pause', target = ['channel:0', 'channel:0'], at_s = 1", "selects a process twice"),
        ("kind = 'pause', target = ['channel', 'channel', 'channel', 'channel'], at_s = 1", "4 entries match only 3"),
        ("kind = 'pause', target = ['controller:active', 'controller'], at_s = 1", "no other entry can select"),
        ("kind = 'kill', target = 'controller', at_s = 1, trigger = 'command'", "the scenario has none"),
        ("kind = 'byzantine', target = 'channel', at_s = 1", "needs the key `mode`"),
        ("kind = 'byzantine', target = 'channel', at_s = 1, mode = 'stuck'", "only to sensors"),
        ("kind = 'byzantine', target = 'actuator', at_s = 1, mode = 'late'", "can only crash"),
        ("kind = 'clock', target = 'channel', at_s = 1", "`step_ms` or `drift_ppm`"),
    ];
    let fault_cases = fault_cases.map(|(keys, expected)| (format!("fault = [{{{keys}}}]"), expected));
    for (body, expected) in cases.map(|(body, expected)| (body.to_owned(), expected)).into_iter().chain(fault_cases) {
        let message = format!("{:#}", parse_body(&body).expect_err(&body));
        assert!(message.contains(expected), "{body}: {message}");
    }
    let oversized = "aircraft = 1\nduration_s = 600000\nuplinks.per_hour = 1e8";
    assert!(Scenario::parse_text(oversized, &Overrides::default()).unwrap_err().to_string().contains("the limit is"));
}

#[test]
fn crlf_and_a_byte_order_mark_change_nothing() {
    let clean = load_reference(&Overrides::default());
    let text = format!("\u{feff}{}", clean.text.as_ref().unwrap().replace('\n', "\r\n"));
    let parsed = Scenario::parse_text(&text, &Overrides::default()).unwrap();
    assert_eq!(Scenario { text: clean.text.clone(), ..parsed }, clean);
}

#[test]
fn overrides_replace_only_their_keys() {
    let assignments = vec!["tuning.hop_delay_us=700".to_owned(), "uplinks.burst=2".to_owned()];
    let overrides = Overrides { aircraft_count: Some(40), scale_rates: true, assignments, ..Overrides::default() };
    let Scenario { aircraft_count, uplinks, tuning, .. } = load_reference(&overrides);
    assert_eq!((aircraft_count, uplinks.per_hour, uplinks.burst, uplinks.zipf), (40, 3000.0, 2, 1.1));
    assert_eq!(tuning.hop_delay_us, 700);
}

#[test]
fn the_reference_schedule_keeps_the_overlap_rule_and_skips_under_five_percent() {
    for seed in 0..200 {
        let scenario = load_reference(&Overrides { seed: Some(seed), ..Overrides::default() });
        let schedule = Schedule::new(&scenario, create_reference_law().get_description());
        let mut placed_counts = vec![0; scenario.faults.len()];
        for aircraft in &schedule.aircraft {
            let mut free_from_ns = 0;
            for occurrence in &aircraft.occurrences {
                placed_counts[occurrence.entry as usize] += 1;
                assert!(occurrence.start_ns >= free_from_ns, "seed {seed}: {occurrence:?} overlaps");
                free_from_ns = occurrence.start_ns + occurrence.duration_ns + 1000 * MILLISECOND_NS;
                if let Some(trigger) = &occurrence.trigger {
                    free_from_ns += trigger.timeout_ns;
                    let command =
                        aircraft.submissions.iter().find(|submission| submission.spec.id == trigger.id).unwrap();
                    assert!((0..=MAX_HOST_SKEW_NS).contains(&(command.time_ns - occurrence.start_ns)));
                    assert_eq!(command.spec.value, <_>::default());
                }
            }
        }
        for (placed, skipped) in placed_counts.into_iter().zip(schedule.skipped_counts) {
            assert!(skipped * 20 < placed + skipped, "seed {seed}: {skipped} skipped and {placed} placed");
        }
    }
}

#[test]
fn uplinks_follow_the_seed_and_the_rates() {
    let scenario = load_reference(&Overrides { duration_s: Some(3600.0), ..Overrides::default() });
    let schedule = Schedule::new(&scenario, create_reference_law().get_description());
    assert!(schedule == Schedule::new(&scenario, create_reference_law().get_description()));
    assert!(schedule != Schedule::new(&Scenario { seed: 2, ..scenario }, create_reference_law().get_description()));
    let mut specs = HashSet::new();
    let mut resubmission_count = 0;
    for submission in schedule.aircraft.iter().flat_map(|aircraft| &aircraft.submissions) {
        submission.spec.validate_value().unwrap();
        assert_eq!(specs.insert(&submission.spec), !submission.is_resubmission);
        resubmission_count += usize::from(submission.is_resubmission);
    }
    assert!((29_300..30_700).contains(&specs.len()));
    assert!((8600..9400).contains(&specs.iter().filter(|spec| spec.value.is_empty()).count()));
    assert!((1350..1650).contains(&resubmission_count));
    assert!(schedule.aircraft[0].submissions.len() > 8 * schedule.aircraft[9].submissions.len());
}

#[test]
fn a_busy_aircraft_is_skipped_unless_overlap_is_set() {
    let body = "fault = [
        {kind = 'kill', target = 'channel:0', aircraft = [0], at_s = 1, duration_ms = 1000, disk = 'stale'},
        {kind = 'pause', target = 'channel:0', aircraft = [0], at_s = 1.5, duration_ms = 1000, overlap = true},
        {kind = 'pause', target = 'sensor:0', aircraft = 'all', at_s = 3.4, duration_ms = 10},
        {kind = 'pause', target = 'controller:standby', aircraft = [0], at_s = 3.5},
    ]";
    let scenario = parse_body(body).unwrap();
    assert_eq!(Schedule::new(&scenario, create_reference_law().get_description()).skipped_counts, [0, 0, 1, 0]);
    let (channel, standby) = (Process::CHANNELS[0], Process::CONTROLLERS[0]);
    let expected = [
        (1000, FaultAction::Kill(channel)),
        (2000, FaultAction::Restart(channel, RestartDisk::Stale)),
        (2000, FaultAction::Pause(channel)),
        (2500, FaultAction::Resume(channel)),
        (3500, FaultAction::Pause(standby)),
        (10_000, FaultAction::Resume(standby)),
    ];
    assert_eq!(collect_process_actions(&scenario), expected);
}

#[test]
fn killing_a_gateway_hits_all_of_its_aircraft_and_no_others() {
    let text = "aircraft = 6\nduration_s = 5\ngateways = 2
        fault = [{kind = 'kill', target = ['gateway', 'channel'], aircraft = [4], at_s = 1}]";
    let schedule = Schedule::new(
        &Scenario::parse_text(text, &Overrides::default()).unwrap(),
        create_reference_law().get_description(),
    );
    let collateral_flags: Vec<_> = schedule
        .aircraft
        .iter()
        .map(|aircraft| aircraft.occurrences.first().map(|first| first.is_gateway_only))
        .collect();
    assert_eq!(collateral_flags, [None, None, None, Some(true), Some(false), Some(true)]);
}

#[test]
fn a_triggered_fault_starts_when_it_fires_and_is_skipped_otherwise() {
    let body = "command = [{at_s = 2, aircraft = 0, action = 'release-cargo'}]
        fault = [{kind = 'kill', target = 'controller:active', trigger = 'command', at_s = 1, duration_ms = 100}]";
    let scenario = parse_body(body).unwrap();
    let controller = Process::CONTROLLERS[1];
    let arm_injector = || {
        let occurrences =
            Schedule::new(&scenario, create_reference_law().get_description()).aircraft[0].occurrences.clone();
        let mut injector = FaultInjector::new(&scenario, occurrences);
        let actions = injector.poll(create_observation(2000 * MILLISECOND_NS));
        let [FaultAction::SetState(process, state)] = &actions[..] else { panic!("{actions:?}") };
        let trigger = state.trigger.unwrap();
        assert_eq!((*process, trigger.signal), (controller, TriggerSignal::Kill));
        (injector, trigger)
    };

    let (mut injector, trigger) = arm_injector();
    let actions = injector.handle_trigger(trigger.occurrence, create_observation(2030 * MILLISECOND_NS));
    assert!(matches!(&actions[0], FaultAction::Record(_, event) if event.phase == FaultPhase::Start));
    assert_eq!(actions.last(), Some(&FaultAction::Kill(controller)));
    assert_eq!(injector.get_deadline_ns(), Some(2130 * MILLISECOND_NS));

    // The controller reports the trigger only after the switchover that it caused.
    let (mut injector, trigger) = arm_injector();
    let switched = Observation { active_controller: 0, ..create_observation(2030 * MILLISECOND_NS) };
    assert_eq!(injector.poll(switched).len(), 2);
    injector.restore_trigger(trigger.occurrence, controller, switched);
    let actions = injector.handle_trigger(trigger.occurrence, switched);
    let kills: Vec<_> = actions.iter().filter(|action| matches!(action, FaultAction::Kill(_))).collect();
    assert_eq!(kills, [&FaultAction::Kill(controller)]);

    let (mut injector, _) = arm_injector();
    let actions = injector.poll(create_observation(injector.get_deadline_ns().unwrap()));
    let skipped = FaultAction::Count { process: controller, entry: 0, is_injected: false };
    assert_eq!(actions, [FaultAction::SetState(controller, Box::default()), skipped]);
}

#[test]
fn the_client_records_each_outcome_once_and_proof_replaces_unknown() {
    let create_spec = |id: &str| CommandSpec {
        id: id.parse().unwrap(),
        action: "release-cargo".parse().unwrap(),
        value: <_>::default(),
    };
    let mut ledger = ClientLedger::default();
    for (id, position) in [("a", 0), ("b", 1), ("a", 0)] {
        assert_eq!(ledger.register_submission(&create_spec(id)), Event::Submitted { spec: create_spec(id), position });
    }
    let id = create_spec("a").id;
    let states = [
        CommandState::Bound,
        CommandState::Unknown,
        CommandState::Executed,
        CommandState::Unknown,
        CommandState::Executed,
    ];
    let events: Vec<_> =
        states.into_iter().filter_map(|state| ledger.observe_state(&id, state, Some(Frame(7)), None)).collect();
    let unknown = Event::Reported { id: id.clone(), state: CommandState::Unknown, reason: String::new() };
    assert_eq!(events, [unknown, Event::Acknowledged { id, frame: Frame(7) }]);
    assert!(ledger.iter_open_ids().eq([&create_spec("b").id]));
}

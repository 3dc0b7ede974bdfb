use gerrow_law::create_reference_law;
use gerrow_law::driver::{DiscreteActuation, DiscreteOperation, ExecutionStatus, RequestId};
use gerrow_law::surface::{Freshness, Summary, SurfaceRequest};
use gerrow_record::Sequence;
use serde_json::{Value, json};

use super::*;
use crate::link::LaneOutput;
use crate::link::tests::create_output;
use crate::signals::Discretes;

const FIRST_STEP: u64 = 100;

fn create_checkpoint() -> Checkpoint {
    Checkpoint {
        session: 0,
        step: FIRST_STEP,
        ..Checkpoint::create_initial(create_reference_law().get_description(), 1, 0)
    }
}

fn resume_airframe(checkpoint: Checkpoint) -> RealTimeAirframe {
    let physics = ExternalPhysics::new(0, create_reference_law().get_description().initial_setpoints);
    let mut surface = Surface::start(1, checkpoint.surface.clone(), Freshness::Current, 1);
    surface.take_changes().for_each(drop);
    RealTimeAirframe::resume_from(checkpoint, (surface, <_>::default()), Some(physics), 0)
}

fn answer_step(airframe: &mut RealTimeAirframe, step: u64) {
    let reply = json!({"version": 1, "session": 0, "step": step, "quantities": Quantities::default()});
    airframe.handle_physics_reply(&serde_json::from_value(reply).unwrap(), <_>::default(), &mut Vec::new());
}

fn get_first_effect_step(airframe: &RealTimeAirframe) -> u64 {
    let Some(EffectState::Requested { first_step }) = airframe.effect else { panic!("no effect is requested") };
    first_step
}

fn list_requests(actions: &[AirframeAction]) -> Vec<Value> {
    let get_request =
        |action: &_| if let AirframeAction::RequestPhysics(request) = action { Some(json!(request)) } else { None };
    actions.iter().filter_map(get_request).collect()
}

fn create_request(number: u64, operation: DiscreteOperation) -> DiscreteRequest {
    DiscreteRequest { id: RequestId { boot: [1; 8], number }, sequence: Sequence(5), operation }
}

fn query_device(airframe: &mut RealTimeAirframe, number: u64, actuated_through: u64) -> DiscreteReply {
    let token_request = create_request(0, DiscreteOperation::Mark(None));
    let fencing_token = airframe.devices.handle_request(Process::CARGO, &token_request, 0, true).0.fencing_token;
    let query =
        DiscreteOperation::Query { command_boot: [1; 8], actuated_through: Sequence(actuated_through), fencing_token };
    airframe.devices.handle_request(Process::CARGO, &create_request(number, query), 0, true).0
}

fn get_status(airframe: &mut RealTimeAirframe) -> ExecutionStatus {
    query_device(airframe, 3, 5).status
}

/// Returns the airframe after the barrier of a release, its actions, and the checkpoint of that barrier.
fn release_cargo(is_barrier_timely: bool) -> (RealTimeAirframe, Vec<AirframeAction>, Checkpoint) {
    let (mut airframe, mut actions) = (resume_airframe(create_checkpoint()), Vec::new());
    answer_step(&mut airframe, FIRST_STEP);
    let actuation = DiscreteActuation {
        digest: gerrow_record::Digest([1; 16]),
        fencing_token: query_device(&mut airframe, 1, 0).fencing_token,
        command_id: "drop".to_owned(),
        action: "release-cargo".to_owned(),
        bound_frame: Frame(1),
        last_frame: Frame(1),
        deadline_ns: FRAME_NS,
    };
    let request = create_request(2, DiscreteOperation::Execute(actuation));
    airframe.handle_request((Process::CARGO, &request), <_>::default(), &mut actions);
    assert!(list_requests(&actions).is_empty());
    let prepared = find_stored(&std::mem::take(&mut actions), Replication::Barrier);
    let host_ns = if is_barrier_timely { 0 } else { FRAME_NS - 1 };
    airframe.handle_barrier_passed(DeviceTime { host_ns, running_ns: 0 }, &mut actions);
    (airframe, actions, prepared)
}

#[track_caller]
fn find_stored(actions: &[AirframeAction], expected: Replication) -> Checkpoint {
    let stored = actions.iter().find_map(|action| match action {
        AirframeAction::Store { checkpoint, replication, .. } if *replication == expected => Some(checkpoint),
        _ => None,
    });
    *stored.unwrap().clone()
}

#[test]
fn p3_effect_whose_deadline_passes_at_its_barrier_is_withdrawn_from_the_replicas_too() {
    let (mut airframe, actions, _) = release_cargo(false);
    assert_eq!(actions.len(), 1, "{actions:?}");
    assert_eq!(get_status(&mut airframe), ExecutionStatus::NotExecuted);
    assert_eq!(
        get_status(&mut resume_airframe(find_stored(&actions, Replication::Barrier))),
        ExecutionStatus::NotExecuted
    );
}

#[test]
fn p2_confirmation_needs_the_physics_and_then_a_sync_also_after_a_kill() {
    let request_status = |airframe: &mut RealTimeAirframe| {
        let query = DiscreteOperation::Query { command_boot: [1; 8], actuated_through: Sequence(5), fencing_token: 0 };
        let mut actions = Vec::new();
        airframe.handle_request((Process::CARGO, &create_request(3, query)), <_>::default(), &mut actions);
        let [AirframeAction::Reply(_, reply)] = &actions[..] else { panic!("{actions:?}") };
        reply.status
    };
    for is_killed in [false, true] {
        let (airframe, mut actions, _) = release_cargo(true);
        assert!(matches!(actions[0], AirframeAction::RequestPhysics(_)), "{actions:?}");
        let mut airframe =
            if is_killed { resume_airframe(find_stored(&actions, Replication::Background)) } else { airframe };
        airframe.poll_timers(<_>::default(), &mut actions);
        let first_step = get_first_effect_step(&airframe);
        for step in [first_step - 1, first_step] {
            airframe.handle_outcomes_synced(&mut actions);
            answer_step(&mut airframe, step);
            assert_eq!(request_status(&mut airframe), ExecutionStatus::InProgress);
        }
        airframe.handle_outcomes_synced(&mut actions);
        assert!(matches!(request_status(&mut airframe), ExecutionStatus::Executed { .. }));
        assert_eq!(airframe.devices.memory.effects.release_count, 1);
    }
}

#[test]
fn p2_failure_of_an_earlier_boot_s_effect_is_no_proof() {
    for (is_restarted, expected) in [(false, ExecutionStatus::Failed), (true, ExecutionStatus::Unknown)] {
        let (airframe, mut actions, _) = release_cargo(true);
        let mut airframe = if is_restarted { resume_airframe(*airframe.create_checkpoint(false)) } else { airframe };
        answer_step(&mut airframe, FIRST_STEP);
        airframe.poll_timers(<_>::default(), &mut actions);
        let (step, quantities) = (get_first_effect_step(&airframe), Quantities::default());
        let reply = json!({"version": 1, "session": 0, "step": step, "failed_effect": 1, "quantities": quantities});
        airframe.handle_physics_reply(&serde_json::from_value(reply).unwrap(), <_>::default(), &mut actions);
        assert_eq!((get_status(&mut airframe), airframe.devices.memory.effects.release_count), (expected, 0));
    }
}

#[test]
fn p2_failure_of_a_repeated_request_needs_a_model_that_precedes_the_effect() {
    for (is_first_request, applied_effects, expected) in [
        (true, None, ExecutionStatus::Failed),
        (false, Some(Discretes { effect_count: 1, ..<_>::default() }), ExecutionStatus::Failed),
        (false, None, ExecutionStatus::Unknown),
    ] {
        let (mut airframe, mut actions, _) = release_cargo(true);
        airframe.poll_timers(<_>::default(), &mut actions);
        let reply = json!({
            "version": 1, "session": 0, "step": list_requests(&actions)[usize::from(!is_first_request)]["step"],
            "failed_effect": 1, "quantities": Quantities::default(), "applied_effects": applied_effects,
        });
        airframe.handle_physics_reply(&serde_json::from_value(reply).unwrap(), <_>::default(), &mut actions);
        assert_eq!(get_status(&mut airframe), expected);
        let is_failure =
            |action: &_| matches!(action, AirframeAction::Record(Event::EffectFailed { sequence: Sequence(5) }));
        assert!(actions.iter().any(is_failure), "{actions:?}");
    }
}

#[test]
fn p3_effect_of_an_earlier_boot_is_recorded_before_its_confirmation() {
    for (is_restarted, failed_effect) in [(true, None), (true, Some(1)), (false, None)] {
        let (airframe, mut actions) = (release_cargo(true).0, Vec::new());
        let mut airframe = if is_restarted { resume_airframe(*airframe.create_checkpoint(false)) } else { airframe };
        answer_step(&mut airframe, FIRST_STEP);
        airframe.poll_timers(<_>::default(), &mut Vec::new());
        let mut reply = json!({"version": 1, "session": 0, "step": airframe.step, "quantities": Quantities::default()});
        reply["failed_effect"] = json!(failed_effect);
        airframe.handle_physics_reply(&serde_json::from_value(reply).unwrap(), <_>::default(), &mut actions);
        let expected = Event::EffectInherited { sequence: Sequence(5), frame: Frame(1), bound_frame: Frame(1) };
        let is_recorded = matches!(&actions[1], AirframeAction::Record(event) if *event == expected);
        assert_eq!(is_recorded, is_restarted && failed_effect.is_none(), "{actions:?}");
    }
}

#[test]
fn p3_kill_before_the_request_is_marked_as_sent_never_delivers_the_effect_late() {
    let executed = ExecutionStatus::Executed { bound_frame: Frame(1), executed_frame: Frame(1) };
    let probe_step = FIRST_STEP - MAX_UNANSWERED_FRAMES;
    for (physics_step, expected) in
        [(FIRST_STEP, ExecutionStatus::NotExecuted), (FIRST_STEP + 1, executed), (probe_step, ExecutionStatus::Unknown)]
    {
        let (mut airframe, mut running_ns) = (resume_airframe(release_cargo(true).2), 0);
        // Returns the step and the release count of the next request.
        let mut poll_request = |airframe: &mut RealTimeAirframe| {
            let mut actions = Vec::new();
            airframe.poll_timers(DeviceTime { host_ns: 0, running_ns }, &mut actions);
            running_ns += FRAME_NS;
            let request = list_requests(&actions).pop().unwrap();
            assert_eq!(request["effect_count"], request["release_count"]);
            ["step", "release_count"].map(|key| request[key].as_u64().unwrap())
        };
        assert_eq!(poll_request(&mut airframe), [probe_step, 0]);
        assert_eq!(get_status(&mut airframe), ExecutionStatus::InProgress);
        let reply = json!({"version": 1, "session": 0, "step": physics_step, "quantities": Quantities::default()});
        let mut actions = Vec::new();
        airframe.handle_physics_reply(&serde_json::from_value(reply).unwrap(), <_>::default(), &mut actions);
        assert_eq!(find_stored(&actions, Replication::Barrier).unsent_step, None);
        answer_step(&mut airframe, physics_step);
        let [step, release_count] = poll_request(&mut airframe);
        assert!(step > FIRST_STEP && release_count == u64::from(expected == executed), "{expected:?}");
        answer_step(&mut airframe, step);
        poll_request(&mut airframe);
        assert_eq!(get_status(&mut airframe), expected);
    }
}

#[test]
fn p2_only_the_reply_to_the_probe_can_deny_an_effect_of_an_earlier_boot() {
    use ExecutionStatus::{NotExecuted, Unknown};
    let released = Discretes { effect_count: 1, release_count: 1, is_fuel_cut: false };
    for (step, failed_effect, applied_effects, expected) in [
        (FIRST_STEP + 1, None, None, Unknown),
        (FIRST_STEP + 1, None, Some(released), Unknown),
        (FIRST_STEP + 1, Some(1), None, NotExecuted),
        (FIRST_STEP + 2, Some(1), Some(Discretes { release_count: 0, ..released }), Unknown),
        (FIRST_STEP + 2, None, Some(Discretes::default()), NotExecuted),
        (FIRST_STEP + UNSAVED_STEP_COUNT, None, Some(Discretes::default()), Unknown),
    ] {
        let (mut airframe, mut actions) = (resume_airframe(release_cargo(true).2), Vec::new());
        for (step, failed_effect, applied_effects) in
            [(Some(step), failed_effect, applied_effects), (None, Some(1), None)]
        {
            let step = step.unwrap_or(airframe.step);
            let reply = json!({
                "version": 1, "session": 0, "step": step, "quantities": Quantities::default(),
                "failed_effect": failed_effect, "applied_effects": applied_effects,
            });
            airframe.handle_physics_reply(&serde_json::from_value(reply).unwrap(), <_>::default(), &mut actions);
            // The first reply after the probe only gives the server's step.
            answer_step(&mut airframe, step);
            airframe.handle_barrier_passed(<_>::default(), &mut actions);
            airframe.poll_timers(<_>::default(), &mut actions);
        }
        let has_failure =
            actions.iter().any(|action| matches!(action, AirframeAction::Record(Event::EffectFailed { .. })));
        assert_eq!((get_status(&mut airframe), has_failure), (expected, expected == NotExecuted));
    }
}

#[test]
fn p2_host_s_own_memory_denies_nothing_once_the_physics_is_ahead_of_it() {
    use ExecutionStatus::{NotExecuted, Unknown};
    let checkpoint = find_stored(&release_cargo(false).1, Replication::Barrier);
    for (may_trail_physics, physics_step, expected) in
        [(false, 0, NotExecuted), (false, 1000, Unknown), (true, 1000, NotExecuted)]
    {
        let mut airframe = RealTimeAirframe { may_trail_physics, ..resume_airframe(checkpoint.clone()) };
        answer_step(&mut airframe, physics_step);
        assert_eq!(get_status(&mut airframe), expected);
    }
}

#[test]
fn p2_valve_is_adopted_only_from_physics_that_has_applied_a_later_effect_on_it() {
    let effects = Discretes { effect_count: 1, release_count: 0, is_fuel_cut: true };
    // A restarted server's valve is open until it has applied the levels of a request.
    for (step, effect_count, release_count, failed_effect, is_fuel_cut) in [
        (FIRST_STEP + 1, 2, 0, None, false),
        (FIRST_STEP + 1, 2, 0, Some(2), true),
        (FIRST_STEP + 1, 2, 1, None, true),
        (FIRST_STEP + 1, 1, 0, None, true),
        (0, 2, 0, None, true),
    ] {
        let devices = DiscreteMemory::default().replace_effects(effects);
        let mut airframe = resume_airframe(Checkpoint {
            devices,
            is_final: false,
            stale_step: Some(FIRST_STEP),
            ..create_checkpoint()
        });
        let reply = json!({
            "version": 1, "session": 0, "step": step, "failed_effect": failed_effect, "quantities": Quantities::default(),
            "applied_effects": Discretes { effect_count, release_count, is_fuel_cut: false },
        });
        airframe.handle_physics_reply(&serde_json::from_value(reply).unwrap(), <_>::default(), &mut Vec::new());
        let adopted = airframe.devices.memory.effects;
        assert_eq!((adopted.release_count, adopted.is_fuel_cut), (release_count, is_fuel_cut));
    }
}

#[test]
fn p2_stale_start_only_queries_the_physics_and_adopts_its_releases_at_any_step_and_effect_count() {
    let effects = Discretes { effect_count: 3, release_count: 1, is_fuel_cut: false };
    let devices = DiscreteMemory::default().replace_effects(effects);
    let checkpoint = Checkpoint { devices, is_final: false, stale_step: Some(FIRST_STEP), ..create_checkpoint() };
    let (mut airframe, mut actions) = (resume_airframe(checkpoint), Vec::new());
    airframe.poll_timers(<_>::default(), &mut actions);
    let reply = json!({
        "version": 1, "session": 0, "step": FIRST_STEP - 1, "quantities": Quantities::default(),
        "applied_effects": Discretes { release_count: 2, ..effects },
    });
    airframe.handle_physics_reply(&serde_json::from_value(reply).unwrap(), <_>::default(), &mut actions);
    assert_eq!(airframe.devices.memory.effects.release_count, 2);
    assert!(list_requests(&actions)[0]["deadline_s"].as_f64().unwrap() < 0.0);
}

fn answer_with_clock(airframe: &mut RealTimeAirframe, clock_s: f64, host_ns: i64) {
    let quantities = Quantities::default();
    let reply =
        json!({"version": 1, "session": 0, "step": airframe.step, "clock_s": clock_s, "quantities": quantities});
    let time = DeviceTime { host_ns, running_ns: 0 };
    airframe.handle_physics_reply(&serde_json::from_value(reply).unwrap(), time, &mut Vec::new());
}

#[test]
fn p3_unconfirmed_effect_is_late_on_any_clock_after_its_deadline_or_a_kill() {
    let (mut airframe, _, _) = release_cargo(true);
    let reply = json!({"version": 1, "session": 0, "step": 0, "clock_s": 7, "quantities": Quantities::default()});
    airframe.handle_physics_reply(&serde_json::from_value(reply).unwrap(), <_>::default(), &mut Vec::new());
    let poll_deadline_s = |airframe: &mut RealTimeAirframe, running_ns| {
        let mut actions = Vec::new();
        airframe.poll_timers(DeviceTime { host_ns: running_ns, running_ns }, &mut actions);
        list_requests(&actions).pop().unwrap()["effect_deadline_s"].as_f64().unwrap()
    };
    assert!((7.019..=7.02).contains(&poll_deadline_s(&mut airframe, 0)));
    for running_ns in [FRAME_NS, 2_000_000_000, 3_000_000_000] {
        assert!(poll_deadline_s(&mut airframe, running_ns) < 0.0);
    }
    assert!(poll_deadline_s(&mut resume_airframe(*airframe.create_checkpoint(false)), 0) < 0.0);
}

#[test]
fn p3_p4_deadlines_ignore_a_reply_that_has_waited_and_follow_a_clock_that_has_restarted() {
    // The server's clock is 7 s ahead. The second reply is read 80 ms late, or is from a new server.
    for (clock_s, delay_ns, expected_offset_s) in [(7.22, 4 * FRAME_NS, 7.0), (0.01, 0, -0.21), (7.21, 0, 6.99)] {
        let mut flight = Flight::new();
        for (frame, clock_s, delay_ns) in [(10, 7.2, 0), (11, clock_s, delay_ns)] {
            flight.send_output(frame as u64, 0);
            flight.poll_requests(frame);
            answer_with_clock(&mut flight.airframe, clock_s, frame * FRAME_NS + delay_ns);
        }
        flight.send_output(15, 0);
        flight.poll_requests(15);
        let deadline_s = list_requests(&flight.actions)[0]["deadline_s"].as_f64().unwrap();
        let offset_s = deadline_s - (16 * FRAME_NS + MAX_OUTPUT_AGE_NS) as f64 / 1e9;
        assert!((expected_offset_s - 0.001..=expected_offset_s).contains(&offset_s), "{offset_s}");
    }
}

#[test]
fn step_of_the_physics_is_adopted_only_if_it_is_valid_and_repeated() {
    let mut airframe = resume_airframe(create_checkpoint());
    for (steps, has_requests, expected) in [
        ([9000, FIRST_STEP, 9000], true, FIRST_STEP),
        ([7000, 8000, 9000], true, FIRST_STEP),
        ([6000; 3], false, FIRST_STEP),
        ([MAX_STEP; 3], true, FIRST_STEP),
        ([500; 3], true, 501),
    ] {
        for step in steps {
            if has_requests {
                airframe.publish_step(<_>::default(), &mut Vec::new());
            }
            answer_step(&mut airframe, step);
        }
        assert_eq!(airframe.step, expected);
    }
    let reply = json!({"version": 1, "session": 0, "step": u64::MAX, "quantities": Quantities::default()});
    let error = PhysicsReply::parse_datagram(reply.to_string().as_bytes()).err().unwrap();
    assert_eq!(error.to_string(), "step is 18446744073709551615; expected at most 9007199254740992");
    let stored = resume_airframe(Checkpoint { step: u64::MAX, ..create_checkpoint() });
    assert_eq!((stored.session, stored.step), (1, 0));
}

fn create_fence() -> SurfaceRequest {
    let (boot, epoch, marked_through) = ([1; 8], <_>::default(), Frame(0));
    SurfaceRequest { boot, number: 1, epoch, is_epoch_expired: false, marked_through, seed: None, closure: None }
}

/// An airframe with one fenced lane. Frame N ends at N + 1 frames on the host's clock, and its output is a throttle of N.
struct Flight {
    airframe: RealTimeAirframe,
    report: SurfaceReport,
    running_ns: i64,
    actions: Vec<AirframeAction>,
}

impl Flight {
    fn new() -> Self {
        let mut airframe = resume_airframe(create_checkpoint());
        airframe.handle_lane_message(0, &LaneMessage::Request(create_fence()), 0, &mut Vec::new());
        airframe.handle_synced(&airframe.create_checkpoint(false), &mut Vec::new());
        Self { report: airframe.surface.take_report().unwrap(), airframe, running_ns: 0, actions: Vec::new() }
    }

    fn send_output(&mut self, frame: u64, setpoint_sequence: u64) {
        let mut summary = Summary { epoch: self.report.epoch, history: <_>::default(), ..create_output(frame).summary };
        (summary.history.sequences[0], summary.history.recent[0]) =
            (Sequence(setpoint_sequence), Sequence(setpoint_sequence));
        let output = LaneOutput {
            fencing_token: self.report.grants[0].unwrap().fencing_token,
            summary,
            controls: Controls { throttle: frame as f32, ..<_>::default() },
            deadline_ns: (frame as i64 + 1) * FRAME_NS,
        };
        self.airframe.handle_lane_message(0, &LaneMessage::Output(output), 0, &mut self.actions);
        self.airframe.handle_barrier_passed(<_>::default(), &mut self.actions);
    }

    /// Polls during `frame`, one frame later on the running clock. Returns the step and the throttle of each request.
    fn poll_requests(&mut self, frame: i64) -> Vec<(u64, u64)> {
        self.running_ns += FRAME_NS;
        self.actions.clear();
        self.airframe
            .poll_timers(DeviceTime { host_ns: frame * FRAME_NS, running_ns: self.running_ns }, &mut self.actions);
        let parse_request = |request: &Value| {
            (request["step"].as_u64().unwrap() - FIRST_STEP, request["controls"]["throttle"].as_f64().unwrap() as u64)
        };
        list_requests(&self.actions).iter().map(parse_request).collect()
    }
}

#[test]
fn p4_physics_gets_only_the_newest_output_of_a_backlog() {
    let mut flight = Flight::new();
    flight.send_output(10, 0);
    assert_eq!(flight.poll_requests(10), [(1, 10)]);
    (11..=130).for_each(|frame| flight.send_output(frame, 0));
    assert!(list_requests(&flight.actions).iter().all(|request| request["step"] == FIRST_STEP + 1));
    assert_eq!(flight.poll_requests(130), [(7, 130)]);
    assert_eq!(flight.airframe.surface.get_memory().missed_count, 0);
}

#[test]
fn p4_p5_old_output_never_reaches_the_physics_and_the_timeout_excludes_the_stall() {
    let mut flight = Flight::new();
    flight.send_output(10, 0);
    let requests: Vec<_> = (130..139).map(|frame| flight.poll_requests(frame)).collect();
    assert_eq!(requests, [vec![], vec![], vec![], vec![], vec![], vec![], vec![], vec![(1, 0)], vec![(2, 0)]]);
    flight.send_output(139, 0);
    assert_eq!(flight.poll_requests(139), [(3, 0)], "only a reset in the new epoch ends the safe output");
}

#[test]
fn p5_stall_does_not_delay_the_timeout_once_the_lanes_have_no_record_to_continue() {
    // A lane whose clock is ahead must not shorten the hold.
    for (frame, is_safe) in [(15, false), (16, true)] {
        let mut flight = Flight::new();
        flight.send_output(10, 0);
        flight.poll_requests(10);
        let request = SurfaceRequest { epoch: flight.report.epoch, is_epoch_expired: true, ..create_fence() };
        flight.airframe.handle_lane_message(0, &LaneMessage::Request(request), 0, &mut Vec::new());
        flight.poll_requests(frame);
        assert_eq!(flight.airframe.is_surface_driven(), !is_safe);
    }
}

#[test]
fn p5_gap_of_five_frames_enters_the_safe_output_also_before_the_timer_runs() {
    let mut flight = Flight::new();
    [10, 15, 21, 22].into_iter().for_each(|frame| flight.send_output(frame, 0));
    let changes = flight.actions.iter().filter_map(|action| match action {
        AirframeAction::Record(Event::SafeOutput { frame, entered }) => Some((frame.0, *entered)),
        _ => None,
    });
    assert_eq!(changes.collect::<Vec<_>>(), [(10, false), (21, true)]);
}

#[test]
fn p2_setpoint_is_stored_before_it_shows_and_reported_after_its_sync_and_other_frames_store_nothing() {
    let mut flight = Flight::new();
    // The first output reserves the frames of the next minute.
    flight.send_output(9, 0);
    flight.actions.clear();
    flight.send_output(10, 0);
    assert!(flight.actions.iter().all(|action| matches!(action, AirframeAction::Record(_))));
    flight.actions.clear();
    flight.send_output(11, 9);
    assert!(find_stored(&[flight.actions.remove(0)], Replication::Barrier).is_tentative);
    let [AirframeAction::Store { checkpoint, is_synced: true, .. }, AirframeAction::Record(_)] = &flight.actions[..]
    else {
        panic!("{:?}", flight.actions)
    };
    let checkpoint = checkpoint.clone();
    flight.send_output(15, 9);
    flight.send_output(20, 9);
    assert_eq!(flight.airframe.surface.take_report().unwrap().durable_sequence, Sequence(0));
    flight.airframe.handle_synced(&checkpoint, &mut flight.actions);
    assert_eq!(flight.airframe.surface.take_report().unwrap().durable_sequence, Sequence(9));
}

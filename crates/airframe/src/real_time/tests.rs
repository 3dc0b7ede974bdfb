use std::cell::RefCell;

use gerrow_law::create_reference_law;
use gerrow_law::driver::{DiscreteActuation, DiscreteOperation, ExecutionStatus, RequestId};
use gerrow_record::{Digest, Sequence, Topology};
use serde_json::json;

use super::*;
use crate::recovery::Recovery;

const FIRST_STEP: u64 = 100;

fn create_checkpoint() -> Checkpoint {
    Checkpoint { step: FIRST_STEP, ..Checkpoint::create_initial(create_reference_law().get_description(), 1, 0) }
}

fn resume_airframe(checkpoint: Checkpoint) -> RealTimeAirframe {
    let physics = ExternalPhysics::new(0, create_reference_law().get_description().initial_setpoints, 0);
    RealTimeAirframe::resume_from(checkpoint, Surface::new(Topology::ONE_LANE, <_>::default()), Some(physics), 0)
}

fn answer_step(airframe: &mut RealTimeAirframe, step: u64) {
    let reply = json!({"version": 1, "session": 0, "step": step, "quantities": Quantities::default()});
    airframe.handle_physics_reply(&serde_json::from_value(reply).unwrap(), 0, &mut Vec::new());
}

fn create_request(number: u64, operation: DiscreteOperation) -> DiscreteRequest {
    DiscreteRequest { id: RequestId { boot: [1; 8], number }, sequence: Sequence(5), operation }
}

fn query_device(airframe: &mut RealTimeAirframe, number: u64, actuated_through: u64) -> DiscreteReply {
    let query = DiscreteOperation::Query { command_boot: [1; 8], actuated_through: Sequence(actuated_through) };
    airframe.devices.handle_request(Process::CARGO, &create_request(number, query), 0, true).0
}

fn get_status(airframe: &mut RealTimeAirframe) -> ExecutionStatus {
    query_device(airframe, 3, 5).status
}

/// Returns the airframe, its actions and the last checkpoint that it wrote ahead.
fn release_cargo(is_write_timely: bool) -> (RealTimeAirframe, Vec<AirframeAction>, Checkpoint) {
    let (mut airframe, mut actions, written) = (resume_airframe(create_checkpoint()), Vec::new(), RefCell::new(None));
    answer_step(&mut airframe, FIRST_STEP);
    let actuation = DiscreteActuation {
        fencing_token: query_device(&mut airframe, 1, 0).fencing_token,
        command_id: "drop".to_owned(),
        action: "release-cargo".to_owned(),
        bound_frame: Frame(1),
        last_frame: Frame(1),
        deadline_ns: 1,
    };
    let write_ahead = |checkpoint: &Checkpoint| {
        written.replace(Some(checkpoint.clone()));
        is_write_timely
    };
    let request = create_request(2, DiscreteOperation::Execute(actuation));
    airframe.handle_request((Process::CARGO, &request), (0, 0), write_ahead, &mut actions);
    (airframe, actions, written.take().unwrap())
}

#[test]
fn p3_effect_whose_deadline_passes_during_its_write_is_withdrawn_from_the_disk_too() {
    let (mut airframe, actions, written) = release_cargo(false);
    assert!(actions.is_empty(), "{actions:?}");
    assert_eq!(get_status(&mut airframe), ExecutionStatus::NotExecuted);
    assert_eq!(get_status(&mut resume_airframe(written)), ExecutionStatus::NotExecuted);
}

#[test]
fn p2_confirmation_needs_the_sync_and_the_physics_also_after_a_kill() {
    for (is_killed, is_sync_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let (airframe, mut actions, _) = release_cargo(true);
        let [AirframeAction::RequestPhysics(_), AirframeAction::WriteAhead(sent), ..] = &actions[..] else {
            panic!("{actions:?}")
        };
        let mut airframe = if is_killed { resume_airframe(*sent.clone()) } else { airframe };
        airframe.poll_timers(0, &mut actions);
        let (step, revision) = (airframe.step, airframe.devices.memory.revision);
        answer_step(&mut airframe, step - 1);
        airframe.handle_synced(revision - 1, &mut actions);
        for is_sync in [is_sync_first, !is_sync_first] {
            assert_eq!(get_status(&mut airframe), ExecutionStatus::InProgress);
            if is_sync { airframe.handle_synced(revision, &mut actions) } else { answer_step(&mut airframe, step) }
        }
        assert!(matches!(get_status(&mut airframe), ExecutionStatus::Executed { .. }));
        assert_eq!(airframe.devices.memory.effects.release_count, 1);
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
        // Returns the step and the release count of the next request, after a sync.
        let mut poll_request = |airframe: &mut RealTimeAirframe, is_synced: bool| {
            let mut actions = Vec::new();
            airframe.handle_synced(if is_synced { airframe.devices.memory.revision } else { 0 }, &mut actions);
            airframe.poll_timers(running_ns, &mut actions);
            running_ns += FRAME_NS;
            let Some(AirframeAction::RequestPhysics(request)) = actions.last() else { panic!("{actions:?}") };
            ["step", "release_count"].map(|key| json!(request)[key].as_u64().unwrap())
        };
        assert_eq!(poll_request(&mut airframe, true), [probe_step, 0]);
        assert_eq!(get_status(&mut airframe), ExecutionStatus::InProgress);
        answer_step(&mut airframe, physics_step);
        assert_eq!(poll_request(&mut airframe, false), [probe_step, 0]);
        let [step, release_count] = poll_request(&mut airframe, true);
        assert!(step > FIRST_STEP && release_count == u64::from(expected == executed), "{expected:?}");
        answer_step(&mut airframe, step);
        poll_request(&mut airframe, true);
        assert_eq!(get_status(&mut airframe), expected);
    }
}

#[test]
fn p2_checkpoint_denies_an_effect_only_with_evidence_that_it_is_current() {
    use ExecutionStatus::{NotExecuted, Unknown};
    let (_, _, checkpoint) = release_cargo(false);
    let revision = checkpoint.devices.revision;
    for (last_revision, replica_reply, physics_step, expected) in [
        (None, None, 0, Unknown),
        (None, Some(None), 0, Unknown),
        (Some(revision + 1), None, 0, Unknown),
        (Some(revision), None, 1000, Unknown),
        (Some(revision), None, 0, NotExecuted),
        (None, Some(Some(checkpoint.clone())), 0, NotExecuted),
    ] {
        let mut recovery = Recovery::new(Some(checkpoint.clone()), last_revision, vec![1], 0);
        replica_reply.into_iter().for_each(|replica| recovery.handle_reply(1, replica, 0));
        let mut airframe = resume_airframe(recovery.take_checkpoint(create_checkpoint(), 0));
        answer_step(&mut airframe, physics_step);
        assert_eq!(get_status(&mut airframe), expected, "{last_revision:?}");
    }
}

#[test]
fn p5_gap_of_five_frames_enters_the_safe_output_also_before_the_timer_runs() {
    let (mut airframe, mut actions) = (resume_airframe(create_checkpoint()), Vec::new());
    for frame in [10, 15, 21, 100] {
        let output = LaneOutput { frame: Frame(frame), digest: Digest::GENESIS, controls: <_>::default() };
        airframe.handle_output(0, output, 0, &mut actions);
    }
    let changes = actions.iter().filter_map(|action| match action {
        AirframeAction::Record(Event::SafeOutput { frame, entered }) => Some((frame.0, *entered)),
        _ => None,
    });
    assert_eq!(changes.collect::<Vec<_>>(), [(10, false), (21, true), (21, false), (27, true), (100, false)]);
}

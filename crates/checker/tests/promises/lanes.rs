//! The clauses about three lanes, their devices and the sensors.

use gerrow_checker::MissStage;
use gerrow_checker::Promise::{P1, P2, P4, P5};
use gerrow_record::*;

use crate::flight::*;

const LANES: [Process; 3] = Process::LANES;
const DEVICES: [Process; 3] = Process::DEVICES;

fn create_plan() -> Plan {
    Plan { topology: Topology::THREE_LANES, ..<_>::default() }
}

/// Makes `lanes` mark frame `number` missed in place of applying it.
fn mark_missed(flight: &mut Flight, lanes: &[usize], number: u64) {
    for &lane in lanes {
        flight.remove_events(&[DEVICES[lane]], number..number + 1);
        let event = Event::Missed { frame: Frame(number), count: 1 };
        *flight.get_event(LANES[lane], number, 400) =
            TimedEvent { process: LANES[lane], time_ns: get_time_ns(number + 1, 0), event };
    }
}

#[test]
fn frame_is_applied_when_two_devices_accept_it() {
    let mut flight = Flight::from_plan(create_plan());
    mark_missed(&mut flight, &[0], 1200);
    flight.get_event(DEVICES[1], 1200, 400).time_ns += 3_000_000;
    flight.get_event(DEVICES[2], 1300, 400).time_ns += 9_000_000;
    let report = flight.assert_clean();
    assert_eq!((report.frames.missed, report.frames.lane_missed, report.frame_latency_us.get_max()), (0, 1, 3400));
    flight.get_event(DEVICES[2], 1200, 400).event = Event::OutputDiscarded { frame: Frame(1200), late_us: 1 };
    let report = flight.assert_clean();
    assert_eq!((report.frames.applied, report.frames.missed, report.frames.lane_missed), (999, 1, 2));
    assert_eq!(report.missed_runs[0].stage, MissStage::Device);
}

#[test]
fn p1_all_lanes_apply_the_same_record() {
    let mut flight = Flight::from_plan(create_plan());
    flight.get_event(DEVICES[2], 1200, 400).event =
        Event::OutputAccepted { frame: Frame(1200), digest: create_digest(1) };
    flight.assert_violation(P1, "two records were applied in one frame");
}

#[test]
fn p4_each_lane_gives_each_frame_one_outcome() {
    let mut flight = Flight::from_plan(create_plan());
    flight.remove_events(&[LANES[2]], 1200..1201);
    flight.assert_violation(P4, "neither applied nor marked missed by lane:2");
    flight.add_event(LANES[2], 1201, 0, Event::Missed { frame: Frame(1200), count: 1 });
    flight.assert_violation(P4, "device:2 accepted an output that its lane did not record");
}

#[test]
fn p4_device_accepts_nothing_late_whatever_its_lane_recorded() {
    let mut flight = Flight::from_plan(create_plan());
    flight.get_event(DEVICES[1], 1999, 400).time_ns += 2 * FRAME_NS;
    flight.assert_violation(P4, "device:1 accepted an output 20400 us after the deadline");
}

#[test]
fn p1_parent_that_no_lane_applied_is_checked_and_its_setpoint_executes() {
    let mut flight = Flight::from_plan(create_plan());
    mark_missed(&mut flight, &[0, 1, 2], CLIMB_FRAME);
    mark_missed(&mut flight, &[0, 1], CLIMB_FRAME + 1);
    mark_missed(&mut flight, &[0, 1, 2], CLIMB_FRAME + 2);
    flight.assert_violation(gerrow_checker::Promise::P3, "before it executed");
    flight.get_event(Process::CLIENT, CLIMB_FRAME, 900).time_ns += 3 * FRAME_NS;
    let report = flight.assert_clean();
    assert_eq!((report.frames.missed, report.frames.not_recomputed, report.commands.counts.executed), (3, 0, 2));
    flight.remove_events(&Process::CHANNELS[..2], CLIMB_FRAME + 2..CLIMB_FRAME + 3);
    flight.assert_violation(P1, "votes of 1 healthy");
}

#[test]
fn p1_only_a_record_that_did_not_move_the_surface_may_leave_the_history() {
    let mut flight = Flight::from_plan(Plan { childless: Some(1200), ..create_plan() });
    mark_missed(&mut flight, &[0], 1200);
    flight.assert_violation(P1, "does not descend from");
    mark_missed(&mut flight, &[1], 1200);
    assert_eq!(flight.assert_clean().frames.not_recomputed, 0);
}

#[test]
fn p2_setpoint_of_a_record_that_left_the_history_did_not_execute() {
    let mut flight = Flight::from_plan(Plan { childless: Some(CLIMB_FRAME), ..create_plan() });
    mark_missed(&mut flight, &[0, 1], CLIMB_FRAME);
    flight.assert_violation(P2, "`climb` as executed, but it had no effect");
}

#[test]
fn p1_healthy_sensor_does_not_stay_omitted() {
    let create_flight = |omitted| Flight::from_plan(Plan { omitted, ..<_>::default() });
    assert_eq!(create_flight(1200..1249).assert_clean().frames.samples_omitted, 49);
    let mut flight = create_flight(1200..1250);
    flight.add_fault("byzantine", Process::CHANNELS[1], 1100..1900);
    flight.assert_violation(P1, "left out the samples of the healthy sensor:2");
    flight.add_fault("partition", Process::SENSORS[2], 1200..1210);
    flight.assert_clean();
}

#[test]
fn missed_frame_names_its_stage_and_its_silent_processes_and_stalled_hosts() {
    let mut flight = Flight::from_plan(Plan { childless: Some(1200), ..create_plan() });
    flight.manifest.placement = vec![(0..16).collect()];
    flight.add_peer_stall(LANES[1], 1200..1201);
    flight.add_peer_stall(Process::CARGO, 1200..1201);
    let get_run = |flight: &Flight| flight.assert_clean().missed_runs.remove(0);
    mark_missed(&mut flight, &[1, 2], 1200);
    let run = get_run(&flight);
    assert_eq!((run.stage, run.stalled_hosts), (MissStage::LaneMajority, [13].into()));
    assert_eq!(run.silent, [Process::CONTROLLERS[1], LANES[1], LANES[2]]);
    mark_missed(&mut flight, &[0], 1200);
    assert_eq!(get_run(&flight).stage, MissStage::Application);
    flight.remove_events(&[Process::CONTROLLERS[0], Process::CHANNELS[0]], 1200..1201);
    assert_eq!(get_run(&flight).stage, MissStage::Delivery);
    let Event::Vote { digest, .. } = &mut flight.get_event(Process::CHANNELS[1], 1200, 200).event else { panic!() };
    *digest = create_digest(1);
    assert_eq!(get_run(&flight).stage, MissStage::Agreement);
    for (processes, stage) in [(Process::CHANNELS, MissStage::Vote), (Process::SENSORS, MissStage::Sample)] {
        flight.remove_events(&processes, 1200..1201);
        assert_eq!(get_run(&flight).stage, stage);
    }
}

#[test]
fn slow_lane_may_apply_a_frame_that_its_peers_have_marked_missed() {
    let mut flight = Flight::from_plan(create_plan());
    mark_missed(&mut flight, &[0, 1], 1200);
    LANES[..2].iter().for_each(|&lane| flight.get_event(lane, 1201, 0).time_ns = get_time_ns(1200, 350));
    assert_eq!(flight.assert_clean().frames.lane_missed, 2);
}

#[test]
fn sample_of_a_future_frame_hides_no_evidence_of_an_unapplied_parent() {
    let mut flight = Flight::from_plan(create_plan());
    mark_missed(&mut flight, &[0, 1, 2], 1200);
    flight.add_fault("byzantine:forge", Process::SENSORS[0], 1190..1192);
    flight.add_event(Process::SENSORS[0], 1191, 0, Event::Sample { frame: Frame(9000), values: <_>::default() });
    assert_eq!(flight.assert_clean().frames.not_recomputed, 0);
}

#[test]
fn p1_only_a_new_history_may_drop_an_output() {
    let mut flight = Flight::from_plan(Plan { childless: Some(1050), ..create_plan() });
    let Event::Applied { frame, digest, output, .. } = flight.get_event(LANES[0], 1049, 400).event.clone() else {
        panic!()
    };
    let setpoints = flight.manifest.law.initial_setpoints;
    for lane in LANES {
        flight.add_event(lane, 999, 0, Event::HistoryJoined { history: Frame(999) });
        flight.add_event(lane, 1051, 10, Event::Recovered { frame, digest, output: output.clone(), setpoints });
    }
    flight.assert_violation(P1, "does not descend from");
    LANES.into_iter().for_each(|lane| flight.add_event(lane, 1051, 5, Event::HistoryJoined { history: Frame(1051) }));
    flight.assert_clean();
}

#[test]
fn lane_on_a_host_that_is_aligned_early_may_recover_the_current_record() {
    let mut flight = Flight::from_plan(create_plan());
    let Event::Applied { frame, digest, output, .. } = flight.get_event(LANES[0], 1050, 400).event.clone() else {
        panic!()
    };
    let setpoints = flight.manifest.law.initial_setpoints;
    flight.add_event(LANES[2], 1049, 10, Event::Recovered { frame, digest, output, setpoints });
    assert_eq!(flight.assert_clean().frames.not_recomputed, 0);
}

#[test]
fn p5_outage_needs_no_entry_while_a_remote_surface_still_holds_the_safe_output() {
    let mut flight = Flight::with_missed(1200..1212, true);
    flight.manifest.host_count = 2;
    for frame in 1214..1220 {
        flight.get_event(Process::DEVICES[0], frame, 400).event =
            Event::OutputDiscarded { frame: Frame(frame), late_us: 1 };
    }
    assert_eq!(flight.assert_clean().overruns.safe_state, 1);
    flight.add_event(Process::AIRFRAME, 1213, 500, Event::SafeOutput { frame: Frame(1213), entered: false });
    flight.assert_violation(P5, "without entering the safe state");
}

/// Returns a flight on two hosts whose airframe records nothing during an outage of 13 frames.
fn create_outage_without_entry() -> Flight {
    let mut flight = Flight::with_missed(1002..1015, true);
    flight.manifest.host_count = 2;
    flight.events.retain(|event| !matches!(event.event, Event::SafeOutput { .. }));
    flight
}

#[test]
fn p5_outage_needs_no_entry_before_the_first_output_reaches_a_remote_surface() {
    let mut flight = create_outage_without_entry();
    flight.add_event(Process::AIRFRAME, 900, 0, Event::Started { pid: 1 });
    let report = flight.assert_clean();
    assert_eq!((report.frames.missed, report.overruns.safe_state), (13, 1));
    flight.add_event(Process::AIRFRAME, 1001, 500, Event::SafeOutput { frame: Frame(1001), entered: false });
    flight.assert_violation(P5, "13 consecutive frames were missed");
}

#[test]
fn p5_entry_of_a_stalled_remote_airframe_counts_only_in_the_exact_frame() {
    let create_flight = |frame| {
        let mut flight = create_outage_without_entry();
        flight.add_event(Process::AIRFRAME, 1100, 0, Event::SafeOutput { frame: Frame(frame), entered: true });
        flight
    };
    assert_eq!(create_flight(1007).assert_clean().overruns.safe_state, 1);
    create_flight(1008).assert_violation(P5, "13 consecutive frames were missed");
}

#[test]
fn p4_lane_that_applies_late_is_excused_only_by_its_own_clock_fault_before_the_application() {
    let create_flight = |target, fault_frames| {
        let mut flight = Flight::from_plan(create_plan());
        // By its `Clock` event and its `offset_us`, the lane applies frame 1999 on time.
        flight.add_event(LANES[2], 2007, 0, Event::Clock { frame_time_ns: get_time_ns(1999, 0) });
        for process in [LANES[2], DEVICES[2]] {
            flight.get_event(process, 1999, 400).time_ns += 8 * FRAME_NS;
        }
        flight.add_fault("clock:step", target, fault_frames);
        flight
    };
    create_flight(LANES[2], 2003..2004).assert_clean();
    for (target, fault_frames) in [(LANES[1], 2003..2004), (LANES[2], 2010..2011), (LANES[2], 1800..1801)] {
        create_flight(target, fault_frames).assert_violation(P4, "before the frame began at lane:2");
    }
}

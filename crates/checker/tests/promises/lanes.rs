//! The clauses about three lanes, their devices and the sensors.

use gerrow_checker::MissStage;
use gerrow_checker::Promise::{P1, P2, P4};
use gerrow_record::*;

use crate::flight::*;

const LANES: [Process; 3] = Process::LANES;
const DEVICES: [Process; 3] = Process::DEVICES;

pub fn create_plan() -> Plan {
    Plan { topology: Topology::THREE_LANES, ..<_>::default() }
}

/// Makes `lanes` mark frame `number` missed in place of applying it.
pub fn mark_missed(flight: &mut Flight, lanes: &[usize], number: u64) {
    for &lane in lanes {
        flight.remove_events(&[DEVICES[lane]], number..number + 1);
        let event = Event::Missed { frame: Frame(number), count: 1 };
        *flight.get_event(LANES[lane], number, 400) =
            TimedEvent { process: LANES[lane], time_ns: get_time_ns(number + 1, 0), event };
    }
    let is_acceptance =
        |event: &&TimedEvent| matches!(event.event, Event::OutputAccepted { frame, .. } if frame.0 == number);
    if flight.events.iter().filter(is_acceptance).count() < 2 {
        flight.remove_moves(number..number + 1);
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
    flight.assert_violation(P4, "which 1 of its devices accepted");
    flight.remove_moves(1200..1201);
    let report = flight.assert_clean();
    assert_eq!((report.frames.applied, report.frames.missed, report.frames.lane_missed), (999, 1, 2));
    assert_eq!(report.missed_runs[0].stage, MissStage::Device);
}

#[test]
fn p1_device_accepts_the_record_that_its_lane_applied() {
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
fn p1_omission_on_a_real_network_needs_a_channel_on_another_host_that_held_the_sample() {
    for (index, has_faulty_peers, is_violation) in [(2, false, false), (1, false, true), (2, true, true)] {
        let mut flight = Flight::from_plan(Plan { omitted: 1200..1250, ..<_>::default() });
        let mut hosts = vec![0; Process::COUNT];
        [Process::SENSORS[2], Process::CHANNELS[2]].iter().for_each(|process| hosts[process.get_index()] = 1);
        (flight.manifest.host_count, flight.manifest.placement) = (2, vec![hosts]);
        for frame in 1200..1250 {
            let Event::Sample { values, .. } = flight.get_event(Process::SENSORS[2], frame, 50).event.clone() else {
                panic!()
            };
            let Event::Vote { digest, inputs, .. } = &mut flight.get_event(Process::CHANNELS[index], frame, 200).event
            else {
                panic!()
            };
            (*digest, inputs.samples[2]) = (create_digest(1), Some(values));
        }
        if has_faulty_peers {
            flight.add_fault("byzantine", Process::CHANNELS[0], 1190..1260);
            flight.add_fault("kill", Process::CHANNELS[1], 1190..1260);
        }
        let has_omission =
            flight.check_events().violations.iter().any(|violation| violation.detail.contains("left out"));
        assert_eq!(has_omission, is_violation, "channel {index}, has_faulty_peers {has_faulty_peers}");
    }
}

#[test]
fn lane_whose_clock_hid_a_pause_may_apply_a_record_seconds_after_its_peers() {
    let create_flight = |step_frame: u64, resume_frame: u64, digest| {
        let mut flight = Flight::from_plan(create_plan());
        flight.remove_events(&[LANES[2], DEVICES[2]], 1201..FRAMES.end + 1);
        flight.remove_events(&[DEVICES[2]], 1200..1201);
        flight.add_fault("pause", LANES[2], 1200..FRAMES.end + 1);
        flight.add_fault("clock:step", LANES[2], step_frame..step_frame + 1);
        let late = flight.get_event(LANES[2], 1200, 400);
        let Event::Applied { digest: own, .. } = &mut late.event else { panic!() };
        (*own, late.time_ns) = (digest, get_time_ns(resume_frame, 400));
        flight
    };
    for (step_frame, resume_frame) in [(1290, 1300), (1390, 1400), (1210, 1400)] {
        assert_eq!(create_flight(step_frame, resume_frame, create_digest(1200)).assert_clean().frames.applied, 1000);
        create_flight(step_frame, resume_frame, create_digest(1)).assert_violation(P1, "votes of 0 healthy");
        let mut flight = create_flight(step_frame, resume_frame, create_digest(1200));
        let Event::Applied { output, .. } = &mut flight.get_event(LANES[2], resume_frame, 400).event else { panic!() };
        *output = output.iter().map(|value| value + 1.0).collect();
        assert!(!flight.check_events().verdicts[&P1].held, "resume_frame {resume_frame}");
    }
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

/// Has `voter_count` channels vote for a competitor of frame 1200's record, which `lanes` apply instead.
fn create_split_flight(voter_count: usize, lanes: &[usize]) -> Flight {
    let (mut flight, competitor) = (Flight::from_plan(create_plan()), create_digest(1));
    for &channel in &Process::CHANNELS[..voter_count] {
        let mut event = flight.get_event(channel, 1200, 200).event.clone();
        let Event::Vote { digest, .. } = &mut event else { panic!() };
        *digest = competitor;
        flight.add_event(channel, 1200, 210, event);
    }
    for process in lanes.iter().flat_map(|&lane| [LANES[lane], DEVICES[lane]]) {
        let event = &mut flight.get_event(process, 1200, 400).event;
        let (Event::Applied { digest, .. } | Event::OutputAccepted { digest, .. }) = event else { panic!() };
        *digest = competitor;
    }
    flight
}

#[test]
fn p1_one_lane_may_apply_a_competitor_only_as_two_channels_voted_it() {
    for (lane, process) in LANES.into_iter().enumerate() {
        let mut flight = create_split_flight(2, &[lane]);
        assert_eq!(flight.assert_clean().frames.missed, 0);
        let Event::Applied { output, .. } = &mut flight.get_event(process, 1200, 400).event else { panic!() };
        output[0] += 0.5;
        flight.assert_violation(P1, "another parent or output than was voted");
        create_split_flight(1, &[lane]).assert_violation(P1, "votes of 1 healthy");
    }
}

#[test]
fn p1_surface_does_not_move_to_the_minority_s_record() {
    create_split_flight(2, &[0, 2]).assert_violation(P1, "which 0 of its devices accepted");
}

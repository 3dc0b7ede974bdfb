//! P1, P4 and P5.

use std::ops::Range;

use gerrow_checker::Promise::{P1, P4, P5, Record};
use gerrow_record::*;

use crate::flight::*;

const CHANNELS: [Process; 3] = Process::CHANNELS;
const SURFACES: Process = Process::SURFACES;

fn edit_applied(flight: &mut Flight, frame: u64, edit: impl FnOnce(&mut Digest, &mut [f32], &mut u32)) {
    let Event::Applied { parent, output, offset_us, .. } = &mut flight.get_event(SURFACES, frame, 400).event else {
        panic!()
    };
    edit(parent, output, offset_us);
}

fn edit_votes(flight: &mut Flight, frame: u64, edit: impl Fn(&mut Digest, &mut Inputs, &mut [f32])) {
    for channel in CHANNELS {
        let Event::Vote { parent, inputs, output, .. } = &mut flight.get_event(channel, frame, 200).event else {
            panic!()
        };
        edit(parent, inputs, output);
    }
}

fn add_gap(flight: &mut Flight, cause: GapCause, frames: std::ops::Range<u64>) {
    for process in [SURFACES, Process::DEVICES[0], Process::AIRFRAME].into_iter().chain(CHANNELS) {
        flight.remove_events(&[process], frames.clone());
        flight.add_event(process, frames.start, 0, Event::Unrecorded { cause, phase: FaultPhase::Start });
        flight.add_event(process, frames.end, 0, Event::Unrecorded { cause, phase: FaultPhase::End });
    }
}

/// Kills `channel:2` in frame 1200 and restarts it in 1210. Its first vote is in `first_vote`.
fn create_restart(first_vote: u64) -> Flight {
    let mut flight = Flight::new();
    flight.remove_events(&[CHANNELS[2]], 1200..first_vote);
    flight.add_fault("kill:empty", CHANNELS[2], 1200..1210);
    flight.add_event(CHANNELS[2], 1210, 20, Event::Started { pid: 2 });
    flight
}

#[test]
fn clean_flight_passes_with_its_counts() {
    let report = Flight::new().assert_clean();
    assert_eq!((report.frames.total, report.frames.applied, report.frames.not_recomputed), (1000, 1000, 0));
    assert_eq!(report.frame_latency_us.get_quantile(0.5), 400);
    let counts = report.commands.counts;
    assert_eq!((counts.submitted, counts.acknowledged, counts.executed), (2, 2, 2));
    assert_eq!(report.uplink_latency_us.get_max(), 20_900);
}

#[test]
fn p1_needs_two_distinct_voters() {
    let mut flight = Flight::new();
    flight.remove_events(&CHANNELS[..1], 1200..1201);
    flight.assert_clean();
    flight.get_event(CHANNELS[1], 1200, 200).process = CHANNELS[2];
    flight.assert_violation(P1, "votes of 1 healthy");
}

#[test]
fn p1_byzantine_channel_is_a_possible_voter_but_never_the_only_one() {
    let mut flight = Flight::new();
    flight.add_fault("byzantine", CHANNELS[0], 1190..1210);
    flight.remove_events(&CHANNELS[..2], 1200..1201);
    flight.assert_clean();
    flight.get_event(CHANNELS[2], 1200, 200).process = CHANNELS[0];
    flight.assert_violation(P1, "votes of 0 healthy");
}

#[test]
fn p1_output_must_be_the_voted_one_and_the_recomputed_one() {
    let mut flight = Flight::new();
    edit_applied(&mut flight, 1200, |_, output, _| output[1] += 0.001);
    flight.assert_violation(P1, "with another parent or output");
    edit_votes(&mut flight, 1200, |_, _, output| output[1] += 0.001);
    let field = format!("field `{}`", flight.manifest.law.output_fields[1].name);
    assert_eq!(flight.assert_violation(P1, &field).first_difference.unwrap().frame, Frame(1200));
}

#[test]
fn p1_inputs_must_come_from_the_sensors_and_the_gateway() {
    let mut flight = Flight::new();
    flight.remove_events(&Process::SENSORS[1..2], 1200..1201);
    flight.assert_violation(P1, "sensor:1 never sent");
    flight.remove_events(&[Process::GATEWAY], FRAMES);
    flight.assert_violation(P1, "not submitted and signed");
}

#[test]
fn p1_history_must_not_fork() {
    let mut flight = Flight::new();
    edit_applied(&mut flight, 1200, |parent, _, _| *parent = create_digest(1198));
    edit_votes(&mut flight, 1200, |parent, _, _| *parent = create_digest(1198));
    flight.assert_violation(P1, "does not descend from");
}

#[test]
fn p4_frame_has_exactly_one_outcome() {
    let mut flight = Flight::new();
    flight.add_event(SURFACES, 1201, 0, Event::Missed { frame: Frame(1200), count: 1 });
    flight.assert_violation(P4, "marked missed when frame 1200");
    for frames in [1200..1201, 1000..1003, 1990..2000] {
        let mut flight = Flight::new();
        flight.remove_events(&[SURFACES, Process::DEVICES[0]], frames.clone());
        flight.remove_moves(frames);
        flight.assert_violation(P4, "neither applied nor marked missed");
    }
}

#[test]
fn p4_order_across_a_restart_is_excused_only_by_a_clock_fault() {
    let mut flight = Flight::new();
    flight.add_event(SURFACES, 1999, 500, Event::Started { pid: 2 });
    flight.add_event(SURFACES, 2000, 0, Event::Missed { frame: Frame(1998), count: 2 });
    flight.assert_violation(P4, "already had its outcome");
    flight.add_fault("clock:step", SURFACES, 1990..2010);
    flight.assert_clean();
    flight.remove_events(&[SURFACES], 1999..2000);
    flight.assert_violation(P4, "already had its outcome");
}

#[test]
fn p4_missed_frame_may_repeat_only_after_the_lane_lost_its_record_and_the_surface_its_count() {
    use EpochCause::{MemoryLost, Restart};
    for (is_record_lost, start_cause, frame, expected) in [
        (true, Some(MemoryLost), 1992, false),
        (true, Some(Restart), 1992, true),
        (false, Some(MemoryLost), 1992, true),
        (true, None, 1992, true),
        (true, Some(MemoryLost), 1989, true),
    ] {
        let mut flight = Flight::with_missed(1990..2000, true);
        if is_record_lost {
            for phase in [FaultPhase::Start, FaultPhase::End] {
                flight.add_event(SURFACES, 2000, 100, Event::Unrecorded { cause: GapCause::HostDown, phase });
            }
        }
        if let Some(cause) = start_cause {
            flight.add_epoch(2000, 200, cause, 1989, None);
        }
        flight.add_event(SURFACES, 2000, 300, Event::Started { pid: 2 });
        flight.add_event(SURFACES, 2000, 400, Event::Missed { frame: Frame(frame), count: 2000 - frame });
        let violations = flight.check_events().violations;
        assert_eq!(
            violations.iter().any(|violation| violation.detail.contains("already had")),
            expected,
            "{violations:?}"
        );
    }
}

#[test]
fn p4_late_output_is_caught_by_its_offset_and_by_the_host_clock() {
    let mut flight = Flight::new();
    edit_applied(&mut flight, 1200, |_, _, offset_us| *offset_us = 20_000);
    flight.assert_violation(P4, "offset_us 20000");
    let mut flight = Flight::new();
    flight.get_event(SURFACES, 1999, 400).time_ns += 3 * FRAME_NS;
    flight.assert_violation(P4, "applied an output 40400 us after the deadline");
    flight.assert_violation(P4, "against the host's clock");
}

#[test]
fn p4_healthy_controller_starts_no_late_send() {
    let mut flight = Flight::new();
    flight.add_event(Process::CONTROLLERS[1], 1201, 2000, Event::Sent { frame: Frame(1200), id: None });
    flight.add_fault("pause", Process::CONTROLLERS[1], 1200..1201);
    flight.assert_violation(P4, "started a send 2000 us after the deadline");
    flight.add_fault("byzantine:late", Process::CONTROLLERS[1], 1190..1210);
    flight.assert_clean();
}

#[test]
fn p4_no_sample_precedes_its_frame() {
    let mut flight = Flight::new();
    flight.get_event(Process::SENSORS[0], 1200, 50).time_ns -= 10_000_000;
    flight.assert_violation(P4, "before the frame began, by its own clock");
    flight.assert_violation(P4, "before the frame began at actuator:surfaces");
    flight.add_fault("clock:step", Process::SENSORS[0], 1190..1210);
    flight.assert_clean();
}

#[test]
fn p4_sample_repeated_after_a_clock_jump_counts_at_its_later_time() {
    let (mut flight, sensor) = (Flight::new(), Process::SENSORS[0]);
    let sample = flight.get_event(sensor, 1200, 50).event.clone();
    flight.add_event(sensor, 1150, 100, Event::Clock { frame_time_ns: get_time_ns(1200, 100) });
    flight.add_event(sensor, 1150, 101, sample);
    flight.add_event(sensor, 1150, 102, Event::Clock { frame_time_ns: get_time_ns(1150, 102) });
    flight.assert_clean();
    flight.remove_events(&[sensor], 1200..1201);
    flight.assert_violation(P4, "before the frame began at actuator:surfaces");
}

#[test]
fn p4_partition_excuses_an_early_sample_only_after_two_computers_had_wrong_clocks() {
    let ([channel_0, channel_1, _], sensor) = (Process::CHANNELS, Process::SENSORS[0]);
    let create_flight = |clock_faults: &[(Process, u64)], partitions: &[(Process, Range<u64>)]| {
        let mut flight = Flight::new();
        // By its own clock, the sensor samples frame 1900 on time.
        flight.add_event(sensor, 1899, 9000, Event::Clock { frame_time_ns: get_time_ns(1899, 19_000) });
        flight.add_event(sensor, 1899, 19_000, Event::Clock { frame_time_ns: get_time_ns(1899, 19_000) });
        flight.get_event(sensor, 1900, 50).time_ns -= 10_000_000;
        for &(target, frame) in clock_faults {
            flight.add_fault("clock:step", target, frame..frame + 1);
        }
        for (target, frames) in partitions {
            flight.add_fault("partition", *target, frames.clone());
        }
        flight
    };
    let two_faults = [(channel_1, 1300), (Process::CONTROLLERS[1], 1300)];
    create_flight(&two_faults, &[(channel_0, 1200..1810)]).assert_clean();
    create_flight(&two_faults, &[(channel_0, 1390..1500), (channel_1, 1590..1810)]).assert_clean();
    for flight in [
        create_flight(&two_faults, &[]),
        create_flight(&two_faults[..1], &[(channel_0, 1200..1810)]),
        create_flight(&[(channel_1, 1300), (Process::CONTROLLERS[1], 1410)], &[(channel_0, 1200..1810)]),
        create_flight(&two_faults, &[(channel_0, 1200..1790)]),
        create_flight(&two_faults, &[(channel_0, 1410..1810)]),
        create_flight(&two_faults, &[(channel_0, 1200..1500), (channel_1, 1610..1810)]),
        create_flight(&two_faults, &[(sensor, 1200..1810)]),
    ] {
        flight.assert_violation(P4, "before the frame began at actuator:surfaces");
    }
}

#[test]
fn p5_rejoin_bound_is_50_frames_under_its_conditions() {
    assert_eq!(create_restart(1259).assert_clean().rejoin_frames.get_max(), 50);
    let mut flight = create_restart(1260);
    flight.assert_violation(P5, "did not rejoin within 50");
    flight.manifest.conditions.bus.loss = 0.05;
    assert_eq!(flight.assert_clean().overruns.rejoin, 1);
}

#[test]
fn p5_rejoin_is_excused_by_stalls_of_its_own_host_and_not_by_those_of_one_peer() {
    let mut flight = create_restart(1260);
    flight.add_peer_stall(CHANNELS[0], 1215..1250);
    flight.add_peer_stall(CHANNELS[2], 1212..1214);
    flight.assert_violation(P5, "did not rejoin within 50");
    flight.add_peer_stall(CHANNELS[2], 1252..1255);
    assert_eq!(flight.assert_clean().overruns.rejoin, 1);
}

#[test]
fn p5_never_rejoining_is_a_violation_at_any_loss() {
    let mut flight = create_restart(FRAMES.end);
    flight.manifest.conditions.bus.loss = 0.05;
    flight.assert_violation(P5, "never rejoined");
}

#[test]
fn missed_frames_get_their_causes() {
    let mut flight = Flight::with_missed(1200..1220, true);
    flight.add_fault("pause", CHANNELS[0], 1202..1210);
    flight.add_fault("pause", CHANNELS[1], 1204..1206);
    flight.add_event(Process::PROBE, 1216, 9000, Event::Stall { duration_us: 5000 });
    flight.add_peer_stall(CHANNELS[2], 1200..1220);
    let frames = flight.assert_clean().frames;
    let causes = (frames.missed_unavoidable, frames.missed_host_stall, frames.missed_during_fault, frames.missed_other);
    assert_eq!(causes, (3, 1, 9, 7));
}

#[test]
fn exclusion_of_a_channel_with_no_byzantine_fault_is_counted() {
    let mut flight = Flight::new();
    flight.add_fault("byzantine", CHANNELS[0], 1190..1210);
    for subject in [CHANNELS[0], CHANNELS[1]] {
        flight.add_event(Process::CONTROLLERS[0], 1200, 350, Event::Excluded { frame: Frame(1200), subject });
    }
    let totals = flight.assert_clean().totals;
    assert_eq!((totals.exclusions, totals.healthy_channels_excluded), (2, 1));
    add_gap(&mut flight, GapCause::HostDown, 1190..1210);
    assert_eq!(flight.assert_clean().totals.healthy_channels_excluded, 0);
}

#[test]
fn record_whose_frames_the_size_bound_has_all_deleted_is_no_violation() {
    for (cause, expected) in [(GapCause::SizeBound, false), (GapCause::HostDown, true)] {
        let mut flight = Flight { events: Vec::new(), ..Flight::new() };
        flight.manifest.scenario = None;
        flight.add_event(SURFACES, 1200, 0, Event::Unrecorded { cause, phase: FaultPhase::Start });
        let report = flight.check_events();
        assert_eq!(report.violations.iter().any(|violation| violation.promise == Record), expected, "{cause:?}");
        assert_ne!(report.verdicts[&P1].to_string(), "held");
    }
}

#[test]
fn empty_record_and_unexplained_gaps_fail() {
    Flight { events: Vec::new(), ..Flight::new() }.assert_violation(Record, "no applied frame");
    let mut flight = Flight::new();
    flight.add_event(CHANNELS[0], 1200, 0, Event::Gap { event_count: 3 });
    flight.assert_violation(Record, "dropped 3 events");
    add_gap(&mut flight, GapCause::Damaged, 1200..1300);
    flight.assert_violation(Record, "corrupt or missing");
}

#[test]
fn explained_gap_is_unchecked_and_recomputation_resumes_at_two_checkpoints() {
    let mut flight = Flight::new();
    add_gap(&mut flight, GapCause::HostDown, 1200..1300);
    let frames = flight.assert_clean().frames;
    assert_eq!((frames.total, frames.unchecked, frames.not_recomputed), (1000, 100, CHECKPOINT_FRAME + 1 - 1300));
    flight.events.retain(|event| !matches!(event.event, Event::Checkpoint { .. }) || event.process == CHANNELS[0]);
    assert_eq!(flight.assert_clean().frames.not_recomputed, 700);
}

#[test]
fn p4_sample_from_six_seconds_before_its_frame_is_a_violation() {
    let (mut flight, sensor) = (Flight::new(), Process::SENSORS[0]);
    flight.get_event(sensor, 1600, 50).time_ns = get_time_ns(1300, 101);
    flight.add_event(sensor, 1300, 100, Event::Clock { frame_time_ns: get_time_ns(1600, 100) });
    flight.add_event(sensor, 1300, 102, Event::Clock { frame_time_ns: get_time_ns(1300, 102) });
    flight.assert_violation(P4, "before the frame began at actuator:surfaces");
}

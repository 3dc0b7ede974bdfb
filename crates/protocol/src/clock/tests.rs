//! P4: which readings may set the clock, and when its time is suspect.

use super::*;
use crate::fixtures::*;

const START_NS: i64 = FRAME.0 as i64 * FRAME_NS;
const SECOND_NS: i64 = 1000 * MILLISECOND_NS;

fn create_unset_clock(process: Process) -> FrameClock {
    FrameClock::new(process, Topology::THREE_LANES, BOOT, 0, START_NS)
}

/// Polls `clock` at each of its deadlines until it sends a probe, and returns the nonce.
fn wait_for_probe(clock: &mut FrameClock) -> u64 {
    let poll_clock = |_| {
        if let Some(ClockOutput::Probe(nonce)) = clock.poll_round(&mut Outbox::default()) {
            return Some(nonce);
        }
        let deadline_ns = clock.schedule_wakeup(None);
        clock.advance_to(deadline_ns);
        None
    };
    (0..10).find_map(poll_clock).expect("no probe in 10 polls")
}

/// Lets `delay_ns` pass without making the clock suspect, and then has every computer reply with `reading_ns`.
fn reply_after(clock: &mut FrameClock, delay_ns: i64, nonce: u64, reading_ns: i64) {
    clock.expected_wakeup_ns = clock.get_now_ns() + delay_ns;
    clock.advance_to(clock.expected_wakeup_ns);
    Process::COMPUTERS.into_iter().for_each(|witness| clock.handle_reply(witness, nonce, reading_ns, true));
}

fn count_readings(clock: &FrameClock) -> usize {
    clock.round.as_ref().unwrap().readings.len()
}

fn create_reading(witness: Process, offset_ns: i64, synchronized: bool) -> Reading {
    Reading { witness, lower_ns: offset_ns, upper_ns: offset_ns, synchronized }
}

#[test]
fn reply_counts_only_from_a_witness_for_a_recent_probe_of_this_round() {
    for (delay_ns, probe_error_ns, reading_ns, expected_count) in [
        (200 * MILLISECOND_NS, 0, START_NS, 4),
        (200 * MILLISECOND_NS + 1, 0, START_NS, 0),
        (0, -1, START_NS, 0),
        (0, 1, START_NS, 0),
        (0, 0, -1, 0),
        (0, 0, MAX_FRAME_TIME_NS, 0),
    ] {
        let mut clock = create_unset_clock(Process::CHANNELS[0]);
        wait_for_probe(&mut clock);
        let nonce = (START_NS + probe_error_ns) as u64 ^ clock.nonce_mask;
        reply_after(&mut clock, delay_ns, nonce, reading_ns);
        assert_eq!(count_readings(&clock), expected_count, "{delay_ns}, {probe_error_ns}, {reading_ns}");
    }
}

#[test]
fn reading_over_twice_the_typical_width_restarts_the_round_and_costs_no_attempt() {
    for (width_ns, is_set) in [(2 * MILLISECOND_NS, true), (2 * MILLISECOND_NS + 1, false)] {
        let mut clock = create_unset_clock(Process::SURFACES);
        let nonce = wait_for_probe(&mut clock);
        reply_after(&mut clock, width_ns, nonce, START_NS + SECOND_NS);
        _ = clock.poll_round(&mut Outbox::default());
        assert_eq!((clock.is_synchronized(), clock.get_round_trip_ns()), (is_set, MILLISECOND_NS));
        if !is_set {
            reply_after(&mut clock, 0, nonce, START_NS + SECOND_NS);
            assert_eq!((count_readings(&clock), clock.round.unwrap().attempt_count), (0, 1));
        }
    }
}

#[test]
fn round_trip_widens_the_tolerances_by_at_most_half_a_frame() {
    let clock =
        FrameClock { round_trip_ns: SECOND_NS, min_round_trip_ns: 0, ..create_clock(Process::SURFACES, START_NS) };
    assert_eq!(clock.get_round_trip_ns(), 10 * MILLISECOND_NS);
    assert_eq!([2_000_000, 2_000_001].map(|lead_ns| clock.is_from_future(lead_ns)), [false, true]);
}

#[test]
fn forward_steps_do_not_advance_the_certain_frame_until_a_round_verifies_them() {
    let mut clock = create_clock(Process::SURFACES, START_NS);
    clock.advance_to(START_NS + DISCONTINUITY_NS);
    assert!(clock.is_verified());
    for frame in [FRAME + 50, FRAME + 70] {
        clock.advance_to(frame.get_start_ns());
        assert_eq!((clock.get_frame(), clock.get_certain_frame()), (frame, FRAME + 4));
    }
    correct_clock(&mut clock, 0);
    assert_eq!(clock.get_certain_frame(), FRAME + 70);
}

#[test]
fn backward_step_prolongs_every_frame_until_a_round_verifies_the_clock() {
    let mut clock = create_clock(Process::SURFACES, START_NS);
    clock.advance_to(START_NS - SECOND_NS);
    assert_eq!((clock.get_frame_time_ns(), clock.is_prolonged(FRAME)), (START_NS, true));
    clock.advance_to(START_NS);
    assert!(clock.is_prolonged(clock.get_frame()));
    correct_clock(&mut clock, 0);
    assert!(!clock.is_prolonged(clock.get_frame()));
}

#[test]
fn short_jump_back_prolongs_the_frame_that_had_begun_and_the_one_before() {
    for (offset_ms, correction_ms, jump_count, expected) in [
        (17, -5, 1, &[FRAME - 1, FRAME][..]),
        (18, -5, 1, &[FRAME, FRAME + 1]),
        (0, -100, 1, &[FRAME - 1, FRAME]),
        (0, -101, 1, &[]),
        (0, -4, 0, &[]),
        (0, 5, 1, &[]),
    ] {
        let mut clock = create_clock(Process::SURFACES, START_NS + offset_ms * MILLISECOND_NS);
        correct_clock(&mut clock, correction_ms * MILLISECOND_NS);
        let prolonged: Vec<_> =
            (0..20).map(|age| FRAME - 10 + age).filter(|&frame| clock.is_prolonged(frame)).collect();
        assert_eq!((clock.get_jump_count(), &prolonged[..]), (jump_count, expected), "correction_ms {correction_ms}");
    }
}

#[test]
fn verification_makes_the_clock_suspect_unless_the_rate_limit_defers_its_round() {
    let mut clock = create_clock(Process::CARGO, START_NS);
    clock.request_verification();
    assert!(!clock.is_verified());
    correct_clock(&mut clock, 0);
    clock.request_verification();
    assert!(clock.is_verified());
}

#[test]
fn floor_moves_only_a_synchronized_clock_and_only_forward() {
    for (floor, expected) in [(FRAME - 5, FRAME), (FRAME, FRAME), (FRAME + 1, FRAME + 2)] {
        let mut clock = create_clock(Process::CHANNELS[0], START_NS);
        _ = clock.jump_past(floor, &mut Outbox::default());
        assert_eq!(clock.get_frame(), expected);
    }
    let mut clock = create_unset_clock(Process::CHANNELS[0]);
    _ = clock.jump_past(FRAME + 5, &mut Outbox::default());
    assert!(!clock.is_synchronized());
}

/// Returns the correction that `readings` give the last computer in the attempt `attempt_count` of a round.
fn find_correction_ns(is_synchronized: bool, attempt_count: u32, readings: &[Reading]) -> Option<i64> {
    let round = Some(Round { attempt_count, ..Round::default() });
    let clock = FrameClock { is_synchronized, round, ..create_unset_clock(Process::CONTROLLERS[1]) };
    clock.find_bounds(readings.iter().copied().collect()).map(|bounds| bounds.compute_correction_ns(0))
}

fn create_computer_readings(offsets_ns: &[i64]) -> Vec<Reading> {
    let witnesses = Process::COMPUTERS.into_iter().zip(offsets_ns);
    witnesses.map(|(witness, &offset_ns)| create_reading(witness, offset_ns, true)).collect()
}

#[test]
fn pair_of_computers_sets_the_time_only_as_a_majority() {
    let find = |offsets_ns: &[_]| find_correction_ns(true, 1, &create_computer_readings(offsets_ns));
    assert_eq!(find(&[SECOND_NS, SECOND_NS]), Some(SECOND_NS));
    assert_eq!(find(&[SECOND_NS, SECOND_NS, -SECOND_NS]), None);
}

#[test]
fn starting_computer_prefers_two_running_clocks_to_an_actuator_s_wall_clock() {
    let mut readings = create_computer_readings(&[SECOND_NS, SECOND_NS]);
    readings.extend([Process::CHANNELS[2], Process::CARGO].map(|witness| create_reading(witness, -SECOND_NS, false)));
    assert_eq!(find_correction_ns(false, 2, &readings), Some(SECOND_NS));
}

#[test]
fn one_lying_computer_moves_a_starting_computer_at_most_half_a_cluster_radius_from_a_healthy_clock() {
    let healthy =
        [create_reading(Process::CHANNELS[1], SECOND_NS, true), create_reading(Process::CARGO, SECOND_NS, false)];
    for lie_ns in (-10..=10).map(|error_ms| SECOND_NS + error_ms * MILLISECOND_NS).chain([0, -SECOND_NS]) {
        let readings = [healthy[0], healthy[1], create_reading(Process::CHANNELS[0], lie_ns, true)];
        let error_ns = find_correction_ns(false, 2, &readings).unwrap() - SECOND_NS;
        assert!(error_ns.abs() <= CLUSTER_RADIUS_NS / 2, "lie_ns {lie_ns}, error_ns {error_ns}");
    }
}

#[test]
fn lying_computer_and_lying_sensor_are_no_majority_at_a_cold_start() {
    let mut readings = [Process::CHANNELS[0], Process::SENSORS[0]].map(|liar| create_reading(liar, 0, true)).to_vec();
    readings.push(create_reading(Process::CARGO, SECOND_NS, false));
    assert_eq!(find_correction_ns(false, 2, &readings), Some(SECOND_NS));
}

#[test]
fn computer_that_sees_two_clusters_waits_for_the_sensors_and_actuators() {
    let readings = create_computer_readings(&[0, 0, SECOND_NS, SECOND_NS]);
    let corrections_ns = [1, 2, 3].map(|attempt_count| find_correction_ns(true, attempt_count, &readings));
    assert_eq!(corrections_ns, [None, None, Some(0)]);
}

#[test]
fn computer_without_a_majority_takes_an_actuator_s_time_only_after_several_attempts() {
    let readings = [create_reading(Process::CARGO, SECOND_NS, false)];
    for (is_synchronized, expected_count) in [(false, 2), (true, COLD_START_ATTEMPTS)] {
        let attempt_count =
            (1..10).find(|&count| find_correction_ns(is_synchronized, count, &readings) == Some(SECOND_NS));
        assert_eq!(attempt_count, Some(expected_count), "is_synchronized: {is_synchronized}");
    }
}

#[test]
fn p4_resuming_channel_does_not_jump_to_the_controllers_before_it_has_asked_the_sensors() {
    let find = |witnesses: [Process; 2], offset_ns, attempt_count| {
        let round = Some(Round { attempt_count, ..Round::default() });
        let clock = FrameClock { round, ..create_clock(Process::CHANNELS[0], START_NS) };
        let readings = witnesses.into_iter().map(|witness| create_reading(witness, offset_ns, true));
        clock.find_bounds(readings.collect()).map(|bounds| bounds.compute_correction_ns(0))
    };
    assert_eq!([1, 2, 3].map(|count| find(Process::CONTROLLERS, SECOND_NS, count)), [None, None, Some(SECOND_NS)]);
    assert_eq!(find(Process::CONTROLLERS, 0, 1), Some(0));
    assert_eq!(find([Process::CHANNELS[1], Process::CONTROLLERS[0]], SECOND_NS, 1), Some(SECOND_NS));
}

#[test]
fn p4_only_running_lane_outranks_the_wall_clocks_of_restarted_actuators() {
    let mut readings =
        [Process::SURFACES, Process::CARGO].map(|actuator| create_reading(actuator, SECOND_NS, false)).to_vec();
    readings.push(create_reading(Process::LANES[2], -SECOND_NS, true));
    let bounds = convergence::choose_first_time(&readings, false).unwrap();
    assert_eq!(bounds.compute_correction_ns(0), -SECOND_NS);
}

#[test]
fn first_time_is_the_median_s() {
    let readings = create_computer_readings(&[-SECOND_NS, 9, 5, 1, SECOND_NS]);
    assert_eq!(convergence::choose_first_time(&readings, true).unwrap().lower_ns, 5);
    assert!(convergence::choose_first_time(&readings[..2], true).is_none());
}

#[test]
fn correction_discards_both_extremes_and_ends_inside_the_bounds() {
    let bounds = Bounds::from_cluster(&mut create_computer_readings(&[-900, 10, 20, 50, 900]));
    assert_eq!(bounds.compute_correction_ns(0), 30);
    for (lower_ns, upper_ns, expected_ns) in
        [(30, -10, 10), (100, 900, 110), (-900, -100, -110), (0, 900, 0), (-900, 0, 0), (-100, 900, 0)]
    {
        assert_eq!(Bounds { lower_ns, upper_ns }.compute_correction_ns(20), expected_ns, "{lower_ns} to {upper_ns}");
    }
}

#[test]
fn cluster_leads_by_having_two_computers_then_by_its_followers_then_by_its_later_time() {
    let find_leader_ns = |computer_offsets_ns: &[_], sensor_count| {
        let mut readings = create_computer_readings(computer_offsets_ns);
        readings.extend(Process::SENSORS[..sensor_count].iter().map(|&sensor| create_reading(sensor, SECOND_NS, true)));
        convergence::follow_majority(&readings, 2).unwrap().lower_ns
    };
    assert_eq!(find_leader_ns(&[0, 0, SECOND_NS], 3), 0);
    assert_eq!(find_leader_ns(&[0, 0, 0, SECOND_NS, SECOND_NS], 1), SECOND_NS);
    assert_eq!(find_leader_ns(&[0, 0, SECOND_NS, SECOND_NS], 0), SECOND_NS);
}

#[test]
fn computers_of_two_equal_clusters_choose_the_same_one() {
    let (earlier, later) = ([Process::CHANNELS[0], Process::SENSORS[0]], [Process::CHANNELS[1], Process::SENSORS[1]]);
    for distance_ns in [5 * MILLISECOND_NS, 50 * MILLISECOND_NS, SECOND_NS] {
        for (own, other, other_offset_ns) in [(earlier, later, distance_ns), (later, earlier, -distance_ns)] {
            let mut readings = own.map(|witness| create_reading(witness, 0, true)).to_vec();
            let others = other.into_iter().chain([Process::CHANNELS[2]]);
            readings.extend(others.map(|witness| create_reading(witness, other_offset_ns, true)));
            assert_eq!(find_correction_ns(true, 3, &readings), Some(other_offset_ns.max(0)));
        }
    }
}

#[test]
fn unsynchronized_computers_set_the_time_only_after_the_cold_start_attempts() {
    let readings = Process::CHANNELS.map(|channel| create_reading(channel, SECOND_NS, false));
    let attempt_count = (1..10).find(|&count| find_correction_ns(false, count, &readings).is_some());
    assert_eq!(attempt_count, Some(COLD_START_ATTEMPTS));
}

#[test]
fn local_deadline_follows_a_backward_step() {
    let mut time = MonotonicTime::new(1000);
    time.advance_to(400);
    assert_eq!(time.convert_deadline(1050), 450);
}

#[test]
fn clock_on_a_path_with_a_constant_delay_ends_within_a_millisecond() {
    let (hop_ns, error_ns) = (4 * MILLISECOND_NS, 3 * MILLISECOND_NS);
    let mut clock = create_unset_clock(Process::SURFACES);
    for _ in 0..12 {
        let nonce = wait_for_probe(&mut clock);
        let reading_ns = clock.get_now_ns() + hop_ns + error_ns;
        reply_after(&mut clock, 2 * hop_ns, nonce, reading_ns);
        _ = clock.poll_round(&mut Outbox::default());
    }
    assert!((clock.offset_ns - error_ns).abs() <= MAX_ASYMMETRY_NS, "offset_ns {}", clock.offset_ns);
}

#[test]
fn p4_replies_that_always_wait_for_a_core_do_not_move_a_correct_clock() {
    let mut clock = create_unset_clock(Process::SURFACES);
    for delay_ms in [24, 12, 17, 31, 11, 15, 27, 19, 12, 22].repeat(5) {
        let nonce = wait_for_probe(&mut clock);
        let reading_ns = clock.get_now_ns() + MILLISECOND_NS / 2;
        reply_after(&mut clock, delay_ms * MILLISECOND_NS, nonce, reading_ns);
        _ = clock.poll_round(&mut Outbox::default());
        assert_eq!(clock.offset_ns, 0);
    }
    assert!(clock.is_synchronized());
}

#[test]
fn sensor_is_suspect_when_a_hint_comes_while_its_round_keeps_failing() {
    for (process, has_hint, expected) in
        [(Process::SENSORS[0], true, false), (Process::SENSORS[0], false, true), (Process::CARGO, true, true)]
    {
        let mut clock = create_clock(process, START_NS);
        for _ in 0..COLD_START_ATTEMPTS {
            wait_for_probe(&mut clock);
        }
        clock.has_hint = has_hint;
        wait_for_probe(&mut clock);
        assert_eq!(clock.is_verified(), expected, "{process}, has_hint {has_hint}");
    }
}

#[test]
fn sensors_do_not_move_a_computer_that_agrees_with_the_actuators() {
    let mut readings = [Process::SURFACES, Process::CARGO].map(|actuator| create_reading(actuator, 0, true)).to_vec();
    readings.extend(Process::SENSORS.map(|sensor| create_reading(sensor, 3 * MILLISECOND_NS, true)));
    assert_eq!(find_correction_ns(true, 3, &readings), Some(0));
}

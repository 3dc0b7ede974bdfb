//! Clock errors that the affected process can't detect by itself.

use gerrow_protocol::message::Message;
use gerrow_record::{CommandState, Event, FRAME_NS, Frame, Note, Process, Refusal, reference};

use crate::harness::*;

const SENSOR: Process = Process::SENSORS[2];

/// Returns an aircraft whose next scheduled clock round is seconds away, just after the heartbeats of all processes.
fn start_with_settled_clocks() -> Aircraft {
    let mut aircraft = Aircraft::start_flying();
    aircraft.run_frames(600);
    aircraft.wait_until(40, |aircraft| aircraft.get_frame().0.is_multiple_of(40));
    aircraft.history.events.clear();
    aircraft
}

fn is_clock_reply(packet: &Packet, receiver: Process) -> bool {
    packet.receiver == receiver && matches!(packet.message, Message::ClockReply { .. })
}

fn find_last_sample(aircraft: &Aircraft) -> Option<Frame> {
    aircraft.history.events.iter().rev().find_map(|(process, event)| match event {
        Event::Sample { frame, .. } if *process == SENSOR => Some(*frame),
        _ => None,
    })
}

#[test]
fn p3_idle_actuator_whose_clock_is_ahead_executes_within_5_frames() {
    // By the actuator's clock, the first command has expired and the second has only passed its window.
    for ttl_ms in [200, 10_000] {
        let mut aircraft = start_with_settled_clocks();
        aircraft.step_clock(Process::CARGO, 15 * FRAME_NS);
        aircraft.submit_command("cargo", reference::RELEASE_CARGO, None, ttl_ms);
        aircraft.wait_for_state("cargo", CommandState::Executed, 5);
    }
}

#[test]
fn p3_actuator_whose_clock_is_slightly_behind_executes_when_the_bound_frame_begins() {
    let mut aircraft = Aircraft::new_stopped();
    aircraft.rewrite_packets(|packet| {
        packet.sent_ns -= if is_clock_reply(packet, Process::CARGO) { 3 * MILLISECOND_NS } else { 0 }
    });
    aircraft.start_all();
    aircraft.run_for(MILLISECOND_NS);
    aircraft.release_cargo("cargo");
    aircraft.run_for(2 * MILLISECOND_NS);
    assert_eq!(aircraft.history.discrete_actuation_count, 0);
    // A repeated delivery would come later in the frame.
    aircraft.run_for(2 * MILLISECOND_NS);
    assert_eq!(aircraft.history.count_frames_to_execution("cargo"), Some(0));
}

#[test]
fn p4_controllers_whose_clocks_are_both_ahead_cost_at_most_one_frame() {
    let mut aircraft = start_with_settled_clocks();
    Process::CONTROLLERS.into_iter().for_each(|controller| aircraft.step_clock(controller, 5 * FRAME_NS));
    assert!(aircraft.run_frames(20) <= 1);
    assert_eq!(aircraft.history.count_notes(Note::ClockJump), 2);
}

#[test]
fn p4_surfaces_whose_clock_is_behind_applies_no_record_after_its_deadline() {
    let mut aircraft = start_with_settled_clocks();
    aircraft.drop_packets(|packet| is_clock_reply(packet, Process::SURFACES));
    // Each record arrives 21 ms into its frame, which is 11 ms by the clock of `surfaces`.
    aircraft.rewrite_packets(|packet| match packet.message {
        Message::Vote(_) => packet.delay_ns = 15 * MILLISECOND_NS,
        Message::Delivery(_) => packet.delay_ns = 6 * MILLISECOND_NS,
        _ => {}
    });
    aircraft.step_clock(Process::SURFACES, -10 * MILLISECOND_NS);
    aircraft.run_frames(4);
    assert_eq!(aircraft.history.count_events(|event| matches!(event, Event::Applied { .. })), 0);
    let is_refusal = |event: &Event| matches!(event, Event::RecordRefused { reason: Refusal::Early, .. });
    assert!(aircraft.history.count_events(is_refusal) > 0);
}

#[test]
fn p4_lane_whose_round_keeps_failing_after_a_hint_is_not_misled_by_a_slow_delivery() {
    let mut aircraft = start_with_settled_clocks();
    aircraft.drop_packets(|packet| is_clock_reply(packet, Process::SURFACES));
    aircraft.step_clock(Process::SURFACES, -10 * MILLISECOND_NS);
    aircraft.run_frames(50);
    // The delay hides the sender's lead. Each record arrives 25 ms into its frame, which is 15 ms by the lane's clock.
    aircraft.rewrite_packets(|packet| match packet.message {
        Message::Vote(_) => packet.delay_ns = 14 * MILLISECOND_NS,
        Message::Delivery(_) => packet.delay_ns = 10 * MILLISECOND_NS,
        _ => {}
    });
    aircraft.run_frames(20);
    assert_eq!(aircraft.history.count_events(|event| matches!(event, Event::Applied { .. })), 0);
    aircraft.clear_filters();
    aircraft.wait_until(40, |aircraft| aircraft.is_flying());
}

#[test]
fn p3_idle_actuator_follows_a_jump_of_the_computers_within_a_frame() {
    let mut aircraft = start_with_settled_clocks();
    let floor = aircraft.get_frame() + 1000;
    for computer in Process::COMPUTERS {
        aircraft.send_message(Process::SURFACES, computer, Message::ClockFloor { floor });
    }
    aircraft.run_for(FRAME_NS);
    let has_jumped = |(process, event): &(Process, Event)| {
        *process == Process::CARGO && matches!(event, Event::Note { note: Note::ClockJump, frame } if *frame > floor)
    };
    assert!(aircraft.history.events.iter().any(has_jumped));
}

#[test]
fn p4_clock_is_not_set_from_readings_older_than_a_frame() {
    let mut aircraft = start_with_settled_clocks();
    // Two computers answer with a time that they then abandon, and the third reading comes 3 frames later.
    aircraft.drop_packets(|packet| {
        is_clock_reply(packet, Process::CARGO) && ![CHANNEL_A, CHANNEL_B].contains(&packet.sender)
    });
    aircraft.rewrite_packets(|packet| packet.sent_ns += HOUR_NS * i64::from(is_clock_reply(packet, Process::CARGO)));
    aircraft.restart_process(Process::CARGO, Disk::Keep);
    aircraft.run_for(MILLISECOND_NS);
    aircraft.clear_filters();
    aircraft.drop_packets(|packet| is_clock_reply(packet, Process::CARGO));
    aircraft.run_frames(3);
    aircraft.clear_filters();
    aircraft.drop_packets(|packet| is_clock_reply(packet, Process::CARGO) && packet.sender != CHANNEL_C);
    aircraft.run_frames(20);
    let is_clock_set = |aircraft: &mut Aircraft| {
        let mut events = aircraft.history.events.iter();
        events.any(|(process, event)| *process == Process::CARGO && matches!(event, Event::Clock { .. }))
    };
    assert!(!is_clock_set(&mut aircraft));
    aircraft.clear_filters();
    aircraft.wait_until(20, is_clock_set);
}

#[test]
fn p4_sensors_and_actuators_keep_the_time_across_a_restart_of_all_computers_and_surfaces() {
    let mut aircraft = Aircraft::start_flying();
    let expected_ns = aircraft.get_frame_time_ns() + 100 * FRAME_NS;
    for (process, hour_count) in Process::COMPUTERS.into_iter().chain([Process::SURFACES]).zip(1..) {
        aircraft.get_host(process).wall_clock_error_ns = hour_count * HOUR_NS;
        aircraft.restart_process(process, Disk::Keep);
    }
    aircraft.run_for(100 * FRAME_NS);
    assert!((aircraft.get_frame_time_ns() - expected_ns).abs() < MILLISECOND_NS);
    assert_eq!(aircraft.run_frames(10), 0);
}

/// The checker maps host time to frame time by these events, and a pause looks like a step of the host's clock.
#[test]
fn p4_clock_round_is_recorded_even_without_a_correction() {
    let mut aircraft = start_with_settled_clocks();
    aircraft.pause_process(CHANNEL_A, 10 * FRAME_NS);
    aircraft.run_frames(12);
    let is_reading =
        |(process, event): &(Process, Event)| *process == CHANNEL_A && matches!(event, Event::Clock { .. });
    assert!(aircraft.history.events.iter().any(is_reading));
}

#[test]
fn p4_sensor_does_not_set_its_clock_from_a_reading_that_a_pause_has_widened() {
    let mut aircraft = start_with_settled_clocks();
    aircraft.get_host(SENSOR).wall_clock_error_ns = 10 * MILLISECOND_NS;
    aircraft.restart_process(SENSOR, Disk::Keep);
    // The first wide reading must not make the second look typical.
    for pause_ns in [15 * FRAME_NS, 18 * MILLISECOND_NS] {
        Process::COMPUTERS.into_iter().for_each(|computer| aircraft.pause_process(computer, pause_ns));
        aircraft.run_for(pause_ns + 2 * HOP_NS);
    }
    for _ in 0..5 {
        aircraft.run_frames(1);
        assert_eq!(find_last_sample(&aircraft), Some(aircraft.get_frame()));
    }
}

#[test]
fn p4_sensor_whose_clock_is_ahead_does_not_resend_a_sample_that_preceded_its_frame() {
    let mut aircraft = start_with_settled_clocks();
    aircraft.run_for(FRAME_NS / 2);
    aircraft.step_clock(SENSOR, 8 * MILLISECOND_NS);
    aircraft.run_for(FRAME_NS / 2);
    let next_frame = aircraft.get_frame() + 1;
    assert_eq!(find_last_sample(&aircraft), Some(next_frame));
    aircraft.history.events.clear();
    aircraft.run_for(FRAME_NS / 2);
    assert_eq!(find_last_sample(&aircraft), Some(next_frame), "the sensor has not sampled again");
}

#[test]
fn p4_surfaces_applies_no_old_record_after_a_pause_that_a_backward_step_hides() {
    let mut aircraft = start_with_settled_clocks();
    aircraft.wait_until(2, |aircraft| aircraft.get_applied_record().frame == aircraft.get_frame());
    // Its clock then reads the start of a frame whose delivery is in its queue.
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Delivery(_)));
    aircraft.run_for(FRAME_NS - aircraft.get_frame_time_ns() % FRAME_NS + 2 * MILLISECOND_NS);
    aircraft.clear_filters();
    let (frame, delivery) = (aircraft.get_frame(), find_last_delivery(&aircraft));
    aircraft.pause_process(Process::SURFACES, 50 * FRAME_NS);
    aircraft.send_packet(delivery);
    aircraft.step_clock(Process::SURFACES, -100 * FRAME_NS);
    aircraft.run_frames(100);
    let is_late_output = |event: &Event| matches!(event, Event::Applied { frame: applied, .. } if *applied == frame);
    assert_eq!(aircraft.history.count_events(is_late_output), 0);
    assert!(aircraft.is_flying());
}

fn find_last_delivery(aircraft: &Aircraft) -> Packet {
    aircraft.traffic.iter().rfind(|packet| matches!(packet.message, Message::Delivery(_))).unwrap().clone()
}

#[test]
fn p4_surfaces_that_starts_while_the_computers_are_paused_gets_their_time() {
    let mut aircraft = start_with_settled_clocks();
    let resume_ns = aircraft.get_frame_time_ns() + 50 * FRAME_NS;
    Process::COMPUTERS.into_iter().for_each(|computer| aircraft.pause_process(computer, 50 * FRAME_NS));
    aircraft.get_host(Process::SURFACES).wall_clock_error_ns = -30 * MILLISECOND_NS;
    aircraft.restart_process(Process::SURFACES, Disk::Empty);

    aircraft.run_for(50 * FRAME_NS + 2 * MILLISECOND_NS);
    let first_reading_ns = aircraft.history.events.iter().find_map(|(process, event)| match event {
        Event::Clock { frame_time_ns } if *process == Process::SURFACES => Some(*frame_time_ns),
        _ => None,
    });
    let error_ns = first_reading_ns.unwrap() - resume_ns;
    assert!((0..2 * MILLISECOND_NS).contains(&error_ns), "error_ns {error_ns}");
}

#[test]
fn p4_sensor_that_cannot_reach_surfaces_does_not_follow_two_wrong_computers() {
    let mut aircraft = start_with_settled_clocks();
    aircraft.drop_packets(|packet| {
        is_clock_reply(packet, SENSOR)
            && (packet.sender == Process::SURFACES || [CHANNEL_A, CHANNEL_B].contains(&packet.sender))
    });
    aircraft.rewrite_packets(|packet| {
        if is_clock_reply(packet, SENSOR) && Process::CONTROLLERS.contains(&packet.sender) {
            packet.sent_ns += 14 * MILLISECOND_NS;
        }
    });
    aircraft.restart_process(SENSOR, Disk::Empty);
    aircraft.run_frames(100);
    assert_eq!(find_last_sample(&aircraft), None);
    aircraft.clear_filters();
    aircraft.wait_until(20, |aircraft| find_last_sample(aircraft).is_some());
}

#[test]
fn p4_sensor_is_at_most_3750_us_ahead_even_if_every_reading_is_wide() {
    for is_surfaces_running in [true, false] {
        let mut aircraft = start_with_settled_clocks();
        if !is_surfaces_running {
            aircraft.kill_process(Process::SURFACES);
        }
        aircraft.rewrite_packets(|packet| {
            if packet.sender == SENSOR && matches!(packet.message, Message::ClockProbe { .. }) {
                packet.delay_ns += 12 * MILLISECOND_NS;
            }
        });
        aircraft.get_host(SENSOR).wall_clock_error_ns = 10 * MILLISECOND_NS;
        aircraft.restart_process(SENSOR, Disk::Keep);
        aircraft.wait_until(100, |aircraft| find_last_sample(aircraft).is_some());

        for _ in 0..1000 {
            aircraft.run_for(HOP_NS);
            let lead_ns = find_last_sample(&aircraft).unwrap().get_start_ns() - aircraft.get_frame_time_ns();
            assert!(lead_ns <= 3_750_000, "lead_ns {lead_ns}, is_surfaces_running {is_surfaces_running}");
        }
    }
}

#[test]
fn p3_idle_actuator_that_is_ahead_within_the_window_executes_in_the_true_frame() {
    let mut aircraft = start_with_settled_clocks();
    aircraft.step_clock(Process::CARGO, 3 * FRAME_NS);
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Executed, 5);
    assert!(aircraft.history.count_frames_to_execution("cargo") <= Some(1));
}

#[test]
fn p1_sensor_whose_samples_come_after_the_rounds_is_used_in_every_16th_frame() {
    let mut aircraft = start_with_settled_clocks();
    aircraft.rewrite_packets(|packet| {
        if packet.sender == SENSOR && matches!(packet.message, Message::Sample(_)) {
            packet.delay_ns = 9 * MILLISECOND_NS;
        }
    });
    aircraft.run_frames(16);
    let is_used = |_: &u32| {
        assert_eq!(aircraft.run_frames(1), 0);
        aircraft.get_applied_record().inputs.samples.has_sensor(2)
    };
    assert_eq!((0..64).filter(is_used).count(), 4);
}

#[test]
fn p4_channel_that_is_ahead_with_its_sensor_relays_no_early_sample() {
    let mut aircraft = start_with_settled_clocks();
    aircraft.drop_packets(|packet| is_clock_reply(packet, SENSOR) || is_clock_reply(packet, CHANNEL_C));
    // The sample is taken 8 ms early, and the exchange takes half of that.
    aircraft.rewrite_packets(|packet| {
        if packet.sender == CHANNEL_C && matches!(packet.message, Message::Exchange(_)) {
            packet.delay_ns = 4 * MILLISECOND_NS;
        }
    });
    aircraft.run_for(FRAME_NS / 2);
    [SENSOR, CHANNEL_C].into_iter().for_each(|process| aircraft.step_clock(process, 8 * MILLISECOND_NS));
    aircraft.run_frames(2);
    for _ in 0..10 {
        assert_eq!(aircraft.run_frames(1), 0);
        assert!(!aircraft.get_applied_record().inputs.samples.has_sensor(2));
    }
}

#[test]
fn p3_delivery_ends_the_backoff_of_an_actuator_s_failing_round() {
    for outage_frames in (50..60).step_by(3) {
        let mut aircraft = start_with_settled_clocks();
        aircraft.drop_packets(|packet| is_clock_reply(packet, Process::CARGO));
        aircraft.step_clock(Process::CARGO, 15 * FRAME_NS);
        aircraft.send_message(CHANNEL_A, Process::CARGO, Message::ClockHint);
        aircraft.run_frames(outage_frames);
        aircraft.clear_filters();
        aircraft.release_cargo("cargo");
        aircraft.wait_for_state("cargo", CommandState::Executed, 2);
    }
}

#[test]
fn p3_actuator_whose_clock_stood_still_during_a_pause_does_not_execute_the_delivery_that_waited() {
    let mut aircraft = Aircraft::start_with_lanes();
    aircraft.run_frames(600);
    let last_frame = aircraft.get_frame() + 1;
    aircraft.drop_packets(move |packet| {
        let is_kept = match &packet.message {
            Message::CommandDelivery(delivery) => {
                delivery.frame <= last_frame && packet.sent_ns < (last_frame + 1).get_start_ns()
            }
            message => matches!(message, Message::ClockReply { .. }),
        };
        packet.receiver == Process::CARGO && !is_kept
    });
    aircraft.pause_process(Process::CARGO, 400 * MILLISECOND_NS);
    aircraft.step_clock(Process::CARGO, -390 * MILLISECOND_NS);
    aircraft.submit_command("late", reference::RELEASE_CARGO, None, 200);
    aircraft.run_frames(50);
    assert!(aircraft.history.find_record("late").unwrap().first_bound_frame.is_some());
    assert_eq!(aircraft.history.discrete_actuation_count, 0);
}

#[test]
fn actuator_whose_probes_get_no_reply_still_executes_within_the_window() {
    let mut aircraft = Aircraft::start_with_lanes();
    aircraft.drop_packets(|packet| {
        matches!(packet.message, Message::ClockReply { .. }) && packet.receiver == Process::CARGO
    });
    aircraft.run_frames(5);
    aircraft.release_cargo("drop");
    aircraft.wait_for_state("drop", CommandState::Executed, 4);
}

/// Restarts `process` with a wall clock that is 10 ms behind, and delays each datagram to it by 12 ms, as on a starved host.
/// Returns how far its frame clock is behind the aircraft's after 10 s.
fn measure_starved_lag_ns(aircraft: &mut Aircraft, process: Process) -> i64 {
    aircraft
        .rewrite_packets(move |packet| packet.delay_ns += i64::from(packet.receiver == process) * 12 * MILLISECOND_NS);
    aircraft.get_host(process).wall_clock_error_ns = -10 * MILLISECOND_NS;
    aircraft.restart_process(process, Disk::Keep);
    aircraft.run_frames(500);
    let find_lag_ns = |_| {
        aircraft.traffic.clear();
        aircraft.run_for(MILLISECOND_NS / 10);
        let is_own = |packet: &&Packet| packet.sender == process && !matches!(packet.message, Message::Heartbeat(_));
        Some(aircraft.get_frame_time_ns() - aircraft.traffic.iter().find(is_own)?.sent_ns)
    };
    (0..100_000).find_map(find_lag_ns).expect("the process sends a datagram within 10 s")
}

#[test]
#[should_panic(expected = "bug 800: ")]
fn p4_channel_on_a_starved_host_has_the_time_of_the_other_computers() {
    let lag_ns = measure_starved_lag_ns(&mut Aircraft::start_with_lanes(), CHANNEL_C);
    assert!(lag_ns.abs() <= 4 * MILLISECOND_NS, "bug 800: the channel's clock is {lag_ns} ns behind");
}

#[test]
#[should_panic(expected = "bug 761: ")]
fn p4_no_sample_precedes_its_frame_at_a_starved_lane() {
    let mut aircraft = Aircraft::start_with_lanes();
    let lag_ns = measure_starved_lag_ns(&mut aircraft, Process::LANES[2]);
    let last_frame = find_last_sample(&aircraft);
    while find_last_sample(&aircraft) == last_frame {
        aircraft.run_for(MILLISECOND_NS / 10);
    }
    let lead_ns = find_last_sample(&aircraft).unwrap().get_start_ns() - (aircraft.get_frame_time_ns() - lag_ns);
    assert!(lead_ns <= 4 * MILLISECOND_NS, "bug 761: the sample precedes its frame at the lane by {lead_ns} ns");
}

//! Frame clock synchronization without a shared wall clock.

use gerrow_protocol::message::Message;
use gerrow_record::{CommandState, Event, FRAME_NS, Process, Topology};

use crate::harness::*;

const STEPS_NS: [i64; 6] =
    [MILLISECOND_NS, 5 * MILLISECOND_NS, 15 * MILLISECOND_NS, 50 * MILLISECOND_NS, 2000 * MILLISECOND_NS, 3 * HOUR_NS];

fn iter_signed_steps() -> impl Iterator<Item = i64> {
    STEPS_NS.into_iter().flat_map(|step_ns| [step_ns, -step_ns])
}

/// Checks that every channel and sensor takes part in the frames, and that a command of each kind executes.
#[track_caller]
fn assert_synchronized(aircraft: &mut Aircraft, context: &str) {
    aircraft.history.events.clear();
    aircraft.release_cargo("cargo");
    aircraft.set_altitude("climb", 3500.0);
    assert_eq!(aircraft.run_frames(20), 0, "{context}");
    assert_eq!(aircraft.history.get_state("climb"), Some(CommandState::Executed), "{context}");
    assert_eq!(aircraft.history.list_executed_ids(), ["cargo", "climb"], "{context}");
    let record = aircraft.get_applied_record();
    assert_eq!(record.inputs.samples.count_samples(), 3, "{context}");
    let expected = record.compute_digest();
    assert_eq!(
        aircraft.history.count_events(|event| matches!(event, Event::Vote { digest, .. } if *digest == expected)),
        3,
        "{context}"
    );
}

/// Starts every process, in an order and with clock errors that `seed` selects.
fn start_in_random_order(aircraft: &mut Aircraft, seed: u64) {
    let draw_number =
        |process: Process, salt: u64| hash_integer((seed * 16 + process.get_index() as u64) * 4 + salt) as i64;
    let mut processes: Vec<_> = Topology::ONE_LANE.iter_peers().collect();
    processes.sort_by_key(|&process| draw_number(process, 0));
    for process in processes {
        aircraft.get_host(process).wall_clock_error_ns = draw_number(process, 1) % (5 * HOUR_NS);
        aircraft.get_host(process).clock_step_ns = draw_number(process, 2).abs() % (1000 * HOUR_NS);
        aircraft.restart_process(process, Disk::Keep);
        aircraft.run_for(draw_number(process, 3).abs() % (1 + (seed % 30) as i64 * FRAME_NS));
    }
    aircraft.start_all();
    aircraft.run_frames(100);
}

#[test]
fn cold_start_converges_in_any_order_with_clocks_hours_apart() {
    for seed in 0..30 {
        let mut aircraft = Aircraft::new_stopped();
        start_in_random_order(&mut aircraft, seed);
        assert_synchronized(&mut aircraft, &format!("seed {seed}"));
    }
}

/// Makes `liar` answer each probe with the prober's own time.
fn echo_clock_probes(aircraft: &mut Aircraft, liar: Process) {
    aircraft.add_filter(move |packet| match packet.message {
        Message::ClockProbe { nonce, boot } if packet.receiver == liar => {
            let message = Message::ClockReply { nonce, synchronized: true, boot };
            vec![Packet { sender: liar, receiver: packet.sender, message, ..packet }]
        }
        _ => vec![packet],
    });
}

#[test]
fn cold_start_converges_while_a_computer_and_a_sensor_confirm_each_clock() {
    for liar in Process::COMPUTERS {
        let mut aircraft = Aircraft::new_stopped();
        [liar, Process::SENSORS[0]].into_iter().for_each(|liar| echo_clock_probes(&mut aircraft, liar));
        for (computer, hour_count) in Process::COMPUTERS.into_iter().zip(1..) {
            aircraft.get_host(computer).wall_clock_error_ns = hour_count * HOUR_NS;
        }
        aircraft.start_all();
        aircraft.run_frames(100);
        assert_synchronized(&mut aircraft, &format!("{liar} lies"));
    }
}

#[test]
fn cold_start_converges_while_a_liar_confirms_each_clock() {
    for seed in 0..60 {
        let mut aircraft = Aircraft::new_stopped();
        echo_clock_probes(&mut aircraft, Process::COMPUTERS[seed as usize % 5]);
        start_in_random_order(&mut aircraft, seed);
        assert_synchronized(&mut aircraft, &format!("seed {seed}"));
    }
}

#[test]
fn p4_second_cold_start_flies_above_the_frames_of_the_first() {
    for surfaces_delay_frames in [0, 50] {
        let mut aircraft = Aircraft::start_flying();
        for process in Topology::ONE_LANE.iter_onboard() {
            aircraft.kill_process(process);
            aircraft.get_host(process).wall_clock_error_ns = -HOUR_NS;
        }
        Process::COMPUTERS.into_iter().for_each(|computer| aircraft.restart_process(computer, Disk::Keep));
        aircraft.run_frames(surfaces_delay_frames + 1);
        aircraft.start_all();
        aircraft.run_frames(100);
        assert_synchronized(&mut aircraft, &format!("surfaces started {surfaces_delay_frames} frames late"));
    }
}

#[test]
fn p4_drift_of_200_ppm_on_every_clock_costs_no_frame() {
    let mut aircraft = Aircraft::new_stopped();
    for process in Topology::ONE_LANE.iter_peers() {
        aircraft.get_host(process).drift_ppm = [200, -200, 70][process.get_index() % 3];
    }
    aircraft.start_all();
    // Uncorrected, two clocks would end more than a frame apart.
    assert_eq!(aircraft.run_frames(3000), 0);
    assert_synchronized(&mut aircraft, "after 60 s");
}

#[test]
fn p4_clock_step_on_any_process_but_surfaces_costs_no_frame() {
    for process in Topology::ONE_LANE.iter_peers().filter(|&process| process != Process::SURFACES) {
        for step_ns in iter_signed_steps() {
            let mut aircraft = Aircraft::start_flying();
            let context = format!("{process} stepped by {step_ns} ns");
            aircraft.step_clock(process, step_ns);
            assert_eq!(aircraft.run_frames(150), 0, "{context}");
            assert_synchronized(&mut aircraft, &context);
        }
    }
}

#[test]
fn p4_surfaces_flies_again_in_frame_order_after_its_clock_steps() {
    for step_ns in iter_signed_steps() {
        let mut aircraft = Aircraft::start_flying();
        aircraft.step_clock(Process::SURFACES, step_ns);
        aircraft.run_frames(150);
        assert_synchronized(&mut aircraft, &format!("stepped by {step_ns} ns"));
    }
}

#[test]
fn p4_computer_that_lies_about_time_moves_no_clock() {
    for (liar, is_two_faced) in Process::COMPUTERS.into_iter().flat_map(|liar| [(liar, false), (liar, true)]) {
        for error_ns in iter_signed_steps() {
            let mut aircraft = Aircraft::start_flying();
            let expected_ns = aircraft.get_frame_time_ns() + 200 * FRAME_NS;
            aircraft.rewrite_packets(move |packet| {
                if packet.sender == liar {
                    let is_inverted = is_two_faced && packet.receiver.get_index().is_multiple_of(2);
                    packet.sent_ns += if is_inverted { -error_ns } else { error_ns };
                    if let Message::ClockReply { synchronized, .. } = &mut packet.message {
                        *synchronized = true;
                    }
                }
            });
            let context = format!("{liar} lies by {error_ns} ns, is_two_faced {is_two_faced}");
            aircraft.run_for(200 * FRAME_NS);
            assert!((aircraft.get_frame_time_ns() - expected_ns).abs() < MILLISECOND_NS, "{context}");
            assert_eq!(
                aircraft.history.count_events(
                    |event| matches!(event, Event::Missed { frame, .. } if *frame + 200 > aircraft.get_frame())
                ),
                0,
                "{context}"
            );
            aircraft.release_cargo("cargo");
            assert_eq!(aircraft.run_frames(10), 0, "{context}");
            assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Executed), "{context}");
        }
    }
}

//! F1, F2 and F3, each at every point at which it can occur.

use gerrow_protocol::message::Message;
use gerrow_record::{CommandAction, CommandState, Event, FRAME_NS, Note, Process, reference};

use crate::harness::*;

#[test]
fn f1_pause_of_30_ms_costs_no_frame_and_excludes_no_channel() {
    let mut aircraft = Aircraft::start_flying();
    let first_frame = aircraft.get_frame();
    // Steps of 50 us through the frame path, and of 1 ms through the rest of the frame.
    for delay_ns in (18..40).map(|index| index * 50_000).chain((2..20).map(|index| index * MILLISECOND_NS)) {
        for channel in Process::CHANNELS {
            aircraft.run_for(delay_ns);
            aircraft.pause_process(channel, 30 * MILLISECOND_NS);
            aircraft.run_frames(4);
        }
    }
    let applied_count = aircraft.history.applied_frames.range(first_frame + 1..).count();
    assert_eq!(applied_count as u64, aircraft.get_frame().count_since(first_frame));
    assert!(aircraft.history.count_notes(Note::FrameSkew) > 0);
    assert!(!Process::CHANNELS.into_iter().any(|channel| aircraft.history.is_excluded_ever(channel)));
}

#[test]
fn f2_switchover_in_the_frame_of_a_command_loses_and_repeats_nothing() {
    let actions = [(reference::RELEASE_CARGO, None), (reference::SET_HEADING, Some(180.0))];
    for ((action, value), is_kill) in actions.into_iter().flat_map(|action| [(action, false), (action, true)]) {
        // From before the binding to after the receipt.
        for delay_ns in (0..80).map(|index| index * 50_000) {
            let mut aircraft = Aircraft::start_flying();
            let active = aircraft.get_active_controller();
            aircraft.submit_command("command", action, value, 10_000);
            aircraft.run_for(delay_ns);
            if is_kill {
                aircraft.kill_process(active);
            } else {
                aircraft.pause_process(active, 30 * MILLISECOND_NS);
            }
            let context = format!("{action}, is_kill {is_kill}, delay_ns {delay_ns}");
            assert_eq!(aircraft.run_frames(10), 0, "{context}");
            assert_eq!(aircraft.history.get_state("command"), Some(CommandState::Executed), "{context}");
            assert!(matches!(aircraft.history.count_frames_to_execution("command"), Some(0..=5)), "{context}");
            assert!(aircraft.history.count_events(|event| matches!(event, Event::Switchover { .. })) > 0, "{context}");
        }
    }
}

#[test]
fn f3_sample_and_uplinks_that_reach_only_two_channels_cost_nothing() {
    for (receiver, other) in [(CHANNEL_A, CHANNEL_B), (CHANNEL_B, CHANNEL_C), (CHANNEL_C, CHANNEL_A)] {
        let mut aircraft = Aircraft::start_flying();
        aircraft.drop_packets(move |packet| {
            let is_input = packet.sender == Process::SENSORS[0] || matches!(packet.message, Message::Uplink { .. });
            packet.receiver == receiver && is_input && !packet.sender.is_computer()
        });
        // Without the votes of `other`, the channel that missed the inputs is needed.
        aircraft.drop_packets(move |packet| {
            packet.sender == other && matches!(packet.message, Message::Vote(_) | Message::Binding(_))
        });
        aircraft.set_altitude("climb", 3500.0);
        aircraft.release_cargo("cargo");
        assert_eq!(aircraft.run_frames(10), 0);
        assert_eq!(aircraft.history.list_executed_ids(), ["climb", "cargo"]);
        assert!(!aircraft.history.is_excluded_ever(receiver));
    }
}

#[test]
fn f3_loss_of_1_percent_costs_no_frame_and_no_command() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_one_percent(0);
    for index in 0..100 {
        let action = Vec::from_iter(CommandAction::iter_all())[index % 6];
        aircraft.run_for(index as i64 * FRAME_NS / 100);
        aircraft.submit_command(&index.to_string(), action, action.is_repeatable().then_some(120.0), 10_000);
        assert_eq!(aircraft.run_frames(30), 0);
        assert!(
            matches!(aircraft.history.count_frames_to_execution(&index.to_string()), Some(0..=5)),
            "command {index}"
        );
    }
    assert!(aircraft.history.count_notes(Note::SampleMissed) > 0);
}

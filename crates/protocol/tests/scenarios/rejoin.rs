//! P5: a channel returns to the vote after a restart or a fault, and one channel alone controls nothing.

use std::sync::Arc;

use gerrow_law::{Law, LawDescription, LawError, MAX_LAW_STATE_BYTES, Samples, SettingValues, Step, Values};
use gerrow_protocol::message::{LogEntry, Message, Sample};
use gerrow_record::{CommandState, Event, FRAME_NS, Note, Process};
use gerrow_uplink::AircraftMode;

use crate::harness::*;

/// Pads another law's state to 64 KiB.
struct PaddedLaw(Arc<dyn Law>);

impl Law for PaddedLaw {
    fn get_description(&self) -> &LawDescription {
        self.0.get_description()
    }

    fn initialize_state(&self, last_output: &Values, setpoints: &SettingValues) -> Result<Vec<u8>, LawError> {
        Ok(pad_state(&self.0.initialize_state(last_output, setpoints)?))
    }

    fn compute_step(
        &self,
        state: &[u8],
        samples: &Samples,
        setpoints: &SettingValues,
        next_state: &mut Vec<u8>,
    ) -> Result<Step, LawError> {
        let step = self.0.compute_step(&state[1..=usize::from(state[0])], samples, setpoints, next_state)?;
        *next_state = pad_state(next_state);
        Ok(step)
    }
}

/// Returns the length of `state`, and then `state` repeated, so that every chunk changes in every frame.
fn pad_state(state: &[u8]) -> Vec<u8> {
    let mut padded = vec![u8::try_from(state.len()).unwrap()];
    padded.extend(state.repeat(MAX_LAW_STATE_BYTES.div_ceil(state.len())));
    padded.truncate(MAX_LAW_STATE_BYTES);
    padded
}

/// Restarts each channel at each millisecond of a frame. It must vote for an applied record within `timeout_frames`.
fn check_rejoins(mut aircraft: Aircraft, timeout_frames: u64) {
    for (channel, delay_ms) in (0..20).flat_map(|delay_ms| Process::CHANNELS.map(|channel| (channel, delay_ms))) {
        aircraft.run_for(delay_ms * MILLISECOND_NS);
        aircraft.restart_process(channel, Disk::Empty);
        aircraft.history.events.clear();
        aircraft.wait_until(timeout_frames, |aircraft| aircraft.history.has_voted_for_applied(channel));
        let context = format!("{channel}, delay_ms {delay_ms}");
        assert!(aircraft.history.count_notes(Note::StateFetched) > 0, "{context}");
        assert_eq!(aircraft.history.count_events(|event| matches!(event, Event::Missed { .. })), 0, "{context}");
    }
}

/// Runs to the end of a frame that `surfaces` confirms to the channels. The next 15 have no such confirmation.
fn wait_for_channel_confirmation(aircraft: &mut Aircraft) {
    aircraft.wait_until(16, |aircraft| aircraft.get_frame().0.is_multiple_of(16));
}

/// Runs one frame in which `CHANNEL_C` votes for a wrong output.
fn run_frame_with_wrong_vote(aircraft: &mut Aircraft) {
    aircraft.rewrite_packets(|packet| {
        if let (CHANNEL_C, Message::Vote(vote)) = (packet.sender, &mut packet.message) {
            vote.record.output[0] += 1.0;
        }
    });
    assert_eq!(aircraft.run_frames(1), 0);
    aircraft.clear_filters();
}

#[test]
fn p5_restarted_channel_rejoins_within_5_frames() {
    check_rejoins(Aircraft::start_flying(), 5);
}

#[test]
fn p5_restarted_channel_rejoins_within_10_frames_with_64_kib_of_state_at_1_percent_loss() {
    let mut aircraft = Aircraft::new_stopped();
    aircraft.law = Arc::new(PaddedLaw(aircraft.law.clone()));
    aircraft.start_all();
    aircraft.drop_one_percent(1);
    check_rejoins(aircraft, 10);
}

/// Makes each channel's datagrams queue for a link of `rate_mbit_s`.
fn limit_channel_links(aircraft: &mut Aircraft, rate_mbit_s: i64) {
    let mut idle_times_ns = [0; 3];
    aircraft.rewrite_packets(move |packet| {
        let Some(index) = Process::CHANNELS.iter().position(|&channel| channel == packet.sender) else { return };
        let byte_count = if let Message::StateChunk(chunk) = &packet.message { chunk.bytes.len() + 100 } else { 100 };
        idle_times_ns[index] = packet.sent_ns.max(idle_times_ns[index]) + byte_count as i64 * 8000 / rate_mbit_s;
        packet.delay_ns += idle_times_ns[index] - packet.sent_ns;
    });
}

/// Bug 1006. At 4 Mbit/s the state takes longer than a parent is kept, so the channel rejoins only without the limit.
#[test]
fn p5_transfer_of_64_kib_of_state_on_a_slow_link_costs_no_frame() {
    for (rate_mbit_s, is_rate_sufficient) in [(10, true), (4, false)] {
        let mut aircraft = Aircraft::new_stopped();
        aircraft.law = Arc::new(PaddedLaw(aircraft.law.clone()));
        aircraft.start_all();
        limit_channel_links(&mut aircraft, rate_mbit_s);
        aircraft.restart_process(CHANNEL_B, Disk::Empty);
        aircraft.history.events.clear();
        assert_eq!(aircraft.run_frames(if is_rate_sufficient { 10 } else { 200 }), 0, "rate_mbit_s {rate_mbit_s}");
        assert_eq!(aircraft.history.has_voted_for_applied(CHANNEL_B), is_rate_sufficient);
        aircraft.clear_filters();
        aircraft.wait_until(50, |aircraft| aircraft.history.has_voted_for_applied(CHANNEL_B));
    }
}

#[test]
fn p5_peer_that_sends_one_chunk_for_each_request_does_not_prevent_a_rejoin() {
    for slow_peer in [CHANNEL_A, CHANNEL_C] {
        let mut aircraft = Aircraft::new_stopped();
        aircraft.law = Arc::new(PaddedLaw(aircraft.law.clone()));
        aircraft.start_all();
        aircraft.rewrite_packets(move |packet| match &mut packet.message {
            Message::StateRequest { chunk_mask, .. } if packet.receiver == slow_peer => {
                *chunk_mask &= chunk_mask.wrapping_neg()
            }
            _ => {}
        });
        aircraft.restart_process(CHANNEL_B, Disk::Empty);
        aircraft.history.events.clear();
        aircraft.wait_until(20, |aircraft| aircraft.history.has_voted_for_applied(CHANNEL_B));
    }
}

#[test]
fn p5_one_healthy_channel_holds_the_safe_state_after_5_missed_frames_and_refuses_uplinks() {
    for survivor in Process::CHANNELS {
        let mut aircraft = Aircraft::start_flying();
        aircraft.set_altitude("climb", 3500.0);
        aircraft.run_frames(50);
        let (last_output, safe_output) =
            (aircraft.get_applied_record().output, aircraft.law.get_description().safe_output.clone());
        assert_ne!(last_output, safe_output);
        for channel in Process::CHANNELS.into_iter().filter(|&channel| channel != survivor) {
            aircraft.kill_process(channel);
        }
        assert_eq!(aircraft.run_frames(5), 5);
        assert_eq!(aircraft.history.surfaces_output, last_output);
        aircraft.run_for(2 * MILLISECOND_NS);
        assert_eq!(aircraft.get_status().mode, AircraftMode::SafeState);
        assert!(!aircraft.get_status().accepts_commands);

        aircraft.release_cargo("cargo");
        aircraft.set_altitude("descend", 2500.0);
        for _ in 0..60 {
            assert_eq!(aircraft.history.surfaces_output, safe_output);
            assert_eq!(aircraft.run_frames(1), 1);
        }
        for id in ["cargo", "descend"] {
            let record = aircraft.history.find_record(id).unwrap();
            assert_eq!(record.state, CommandState::Refused);
            assert_eq!(record.reason.as_deref(), Some("fewer than two channels are healthy"));
        }
        aircraft.start_all();
        assert_eq!(aircraft.history.list_executed_ids(), ["climb"]);
        assert_eq!(aircraft.get_applied_setpoints().altitude_m, 3500.0);
    }
}

#[test]
fn p5_channel_that_guessed_a_wrong_parent_votes_again_without_a_repair() {
    let mut aircraft = Aircraft::start_flying();
    wait_for_channel_confirmation(&mut aircraft);
    aircraft.rewrite_packets(|packet| {
        if let (CHANNEL_C, Message::Sample(sample)) = (packet.receiver, &mut packet.message) {
            let values = sample.values.iter().map(|value| value + 0.01).collect();
            *sample = Sample::new(get_keys(packet.sender), sample.frame, values);
        }
    });
    aircraft.run_frames(1);
    assert!(!aircraft.history.has_voted_for_applied(CHANNEL_C));
    aircraft.clear_filters();
    // The reply to its status request then precedes the frame's output, so it names the parent and confirms nothing.
    aircraft.rewrite_packets(|packet| packet.delay_ns *= 1 + i64::from(matches!(packet.message, Message::Delivery(_))));
    aircraft.history.events.clear();
    aircraft.wait_until(2, |aircraft| aircraft.history.has_voted_for_applied(CHANNEL_C));
    assert_eq!(aircraft.history.count_notes(Note::RepairRequested), 0);
}

#[test]
fn f2_channel_that_missed_a_switchover_votes_to_the_active_controller_within_16_frames() {
    let mut aircraft = Aircraft::start_flying();
    wait_for_channel_confirmation(&mut aircraft);
    let standby = aircraft.get_active_controller();
    aircraft.drop_packets(|packet| packet.sender == Process::SURFACES && packet.receiver == CHANNEL_C);
    aircraft.kill_process(standby);
    aircraft.run_frames(2);
    aircraft.clear_filters();
    let get_vote_receiver = |aircraft: &mut Aircraft| {
        aircraft.find_packet(|packet| packet.sender == CHANNEL_C && matches!(packet.message, Message::Vote(_))).receiver
    };
    assert_eq!(get_vote_receiver(&mut aircraft), standby);
    aircraft.wait_until(16, |aircraft| get_vote_receiver(aircraft) != standby);
}

#[test]
fn p5_exclusion_of_a_channel_with_other_inputs_ends_after_40_frames() {
    let mut aircraft = Aircraft::start_flying();
    run_frame_with_wrong_vote(&mut aircraft);
    aircraft.rewrite_packets(|packet| {
        if let (CHANNEL_C, Message::Vote(vote)) = (packet.sender, &mut packet.message) {
            vote.record.inputs.samples.sensor_mask &= !1;
        }
    });
    let is_readmission = |event: &Event| matches!(event, Event::Readmitted { subject: CHANNEL_C, .. });
    assert_eq!(aircraft.wait_until(50, |aircraft| aircraft.history.count_events(is_readmission) > 0), 41);
}

#[test]
fn f1_controller_excludes_no_channel_on_evidence_from_before_a_long_pause() {
    for (pause_ms, expected) in [(30, true), (1000, false)] {
        let mut aircraft = Aircraft::start_flying();
        run_frame_with_wrong_vote(&mut aircraft);
        // The controller reads the third vote in the next frame, and judges it in the one after.
        aircraft.run_frames(1);
        aircraft.pause_process(aircraft.get_active_controller(), pause_ms * MILLISECOND_NS);
        aircraft.run_frames(60);
        assert_eq!(aircraft.history.is_excluded_ever(CHANNEL_C), expected, "pause_ms {pause_ms}");
    }
}

#[test]
fn f1_controller_excludes_no_channel_on_evidence_from_before_a_pause_that_a_backward_step_hides() {
    let mut aircraft = Aircraft::start_flying();
    run_frame_with_wrong_vote(&mut aircraft);
    aircraft.run_frames(1);
    let controller = aircraft.get_active_controller();
    // Without a clock round, its frames continue from the one in which it was paused.
    aircraft.drop_packets(move |packet| {
        packet.receiver == controller && matches!(packet.message, Message::ClockReply { .. })
    });
    aircraft.pause_process(controller, 50 * FRAME_NS);
    aircraft.step_clock(controller, -100 * FRAME_NS);
    aircraft.run_frames(60);
    assert!(!aircraft.history.is_excluded_ever(CHANNEL_C));
}

#[test]
fn p5_surfaces_that_restarts_without_a_majority_commands_the_safe_output() {
    let mut aircraft = Aircraft::start_flying();
    let safe_output = gerrow_law::create_reference_law().get_description().safe_output.clone();
    aircraft.run_frames(10);
    [CHANNEL_A, CHANNEL_B, Process::CONTROLLERS[0]].into_iter().for_each(|process| aircraft.kill_process(process));
    aircraft.restart_process(Process::SURFACES, Disk::Empty);
    aircraft.run_frames(4);
    assert_ne!(aircraft.history.surfaces_output, safe_output);
    aircraft.run_frames(2);
    assert_eq!(aircraft.history.surfaces_output, safe_output);
}

#[test]
fn p5_restarted_channel_that_gets_an_executed_setpoint_from_a_liar_rejoins() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.set_altitude("descend", 2500.0);
    aircraft.wait_for_state("descend", CommandState::Executed, 10);
    let command = aircraft.history.find_record("descend").and_then(|record| record.signed.clone()).unwrap();
    aircraft.drop_packets(|packet| {
        packet.sender == CHANNEL_C && matches!(&packet.message, Message::Entry(entry) if entry.receipt.is_some())
    });
    aircraft.restart_process(CHANNEL_A, Disk::Empty);
    aircraft.run_frames(5);
    aircraft.send_message(CHANNEL_C, CHANNEL_A, Message::Entry(LogEntry { command, receipt: None }));
    aircraft.run_frames(5);
    assert_eq!(aircraft.history.count_notes(Note::UplinkRelayed), 1);
    assert!(aircraft.history.has_voted_for_applied(CHANNEL_A));
}

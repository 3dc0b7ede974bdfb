//! Traces that broke earlier designs of the frame protocol. `CHANNEL_C` is the liar.

use gerrow_protocol::keys::Tag;
use gerrow_protocol::message::{CertifiedRecord, Delivery, FrameRecord, LaneState, Lock, Message, Proof, Sample, Vote};
use gerrow_protocol::node::TrafficClass;
use gerrow_record::{CommandState, Digest, Event, FRAME_NS, Note, Process, Refusal, reference};

use crate::harness::*;

const SENSOR: Process = Process::SENSORS[2];

fn withhold_votes(aircraft: &mut Aircraft, channel: Process) {
    aircraft.drop_packets(move |packet| packet.sender == channel && matches!(packet.message, Message::Vote(_)));
}

/// Makes `SENSOR` send each channel another value, with a tag that is valid only for that channel.
fn send_three_sample_values(aircraft: &mut Aircraft) {
    send_sample_values(aircraft, |_| None);
}

/// As [`send_three_sample_values`]. A receiver for which `choose_index` returns a channel's index gets that one's value.
fn send_sample_values(aircraft: &mut Aircraft, choose_index: impl Fn(Process) -> Option<usize> + 'static) {
    aircraft.rewrite_packets(move |packet| {
        if let (SENSOR, Message::Sample(sample)) = (packet.sender, &mut packet.message) {
            let index = choose_index(packet.receiver).unwrap_or(packet.receiver.get_index());
            let values = sample.values.iter().map(|value| value + 0.01 * index as f32).collect();
            *sample = Sample::new(get_keys(SENSOR), sample.frame, values);
            sample.tags = std::array::from_fn(|other| if other == index { sample.tags[index] } else { Tag::default() });
        }
    });
}

fn start_at_altitude(altitude_m: f32) -> Aircraft {
    let mut aircraft = Aircraft::start_flying();
    aircraft.set_altitude("climb", altitude_m);
    aircraft.wait_until(10, |aircraft| aircraft.history.get_state("climb") == Some(CommandState::Executed));
    aircraft
}

#[test]
fn p1_input_handed_to_one_channel_just_before_the_cutoff_costs_no_frame() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| packet.sender == SENSOR && [CHANNEL_A, CHANNEL_B].contains(&packet.receiver));
    withhold_votes(&mut aircraft, CHANNEL_C);
    aircraft.add_filter(|packet| match (packet.sender, packet.receiver, &packet.message) {
        (CHANNEL_C, CHANNEL_A, Message::Exchange(_)) => {
            vec![Packet { receiver: CHANNEL_B, class: TrafficClass::Prompt, ..packet.clone() }, packet]
        }
        _ => vec![packet],
    });
    aircraft.rewrite_packets(|packet| match (packet.sender, packet.receiver, &mut packet.message) {
        (CHANNEL_C, CHANNEL_A, Message::Exchange(exchange)) => exchange.samples[2] = None,
        // The cutoff adapts, so the arrival sweeps the whole frame in steps of 50 us.
        (CHANNEL_C, CHANNEL_B, Message::Exchange(exchange)) => {
            packet.delay_ns = (exchange.frame.0 % 400) as i64 * 50_000
        }
        _ => {}
    });
    assert_eq!(aircraft.run_frames(400), 0);
    assert!(aircraft.history.count_notes(Note::RepairVote) > 0);
}

#[test]
fn p1_sensor_with_three_values_that_cannot_be_relayed_costs_no_frame() {
    for dead_channel in [None, Some(CHANNEL_C)] {
        let mut aircraft = Aircraft::start_flying();
        dead_channel.into_iter().for_each(|channel| aircraft.kill_process(channel));
        send_three_sample_values(&mut aircraft);
        assert_eq!(aircraft.run_frames(100), 0);
        assert!(!aircraft.get_applied_record().inputs.samples.has_sensor(2));
        assert!(!Process::CHANNELS.into_iter().any(|channel| aircraft.history.is_excluded_ever(channel)));
    }
}

#[test]
fn p1_two_channels_fly_whatever_a_sensor_with_two_values_tells_the_lanes() {
    for attested_index in [None, Some(0), Some(1)] {
        let mut aircraft = Aircraft::start_flying();
        aircraft.kill_process(CHANNEL_C);
        let is_for_lane = |packet: &Packet| packet.sender == SENSOR && packet.receiver.get_lane().is_some();
        aircraft.drop_packets(move |packet| {
            attested_index.is_none() && is_for_lane(packet) && matches!(packet.message, Message::Sample(_))
        });
        send_sample_values(&mut aircraft, move |receiver| attested_index.filter(|_| !receiver.is_computer()));
        assert_eq!(aircraft.run_frames(500), 0, "{attested_index:?}");
    }
}

/// To channel A, only the lanes' attestations tell this from a sensor that sends two values.
#[test]
fn p1_healthy_sensor_does_not_stay_left_out_on_the_word_of_the_only_peer() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.kill_process(CHANNEL_B);
    // The liar's own code then claims another value, and votes without the sample.
    aircraft
        .drop_packets(|packet| packet.receiver == CHANNEL_C && matches!(packet.message, Message::Attestation { .. }));
    send_sample_values(&mut aircraft, |receiver| (receiver != CHANNEL_C).then_some(0));
    aircraft.run_frames(2);
    assert_eq!(aircraft.run_frames(500), 500);
    aircraft.clear_filters();
    aircraft.run_frames(20);
    assert_eq!(aircraft.run_frames(10), 0);
}

/// Seed 82365.
#[test]
fn f3_two_channels_fly_while_one_never_hears_a_sensor() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.kill_process(CHANNEL_A);
    aircraft.drop_packets(|packet| packet.sender == SENSOR && packet.receiver == CHANNEL_B);
    assert_eq!(aircraft.run_frames(1000), 0);
}

#[test]
fn p1_liar_that_echoes_each_parent_does_not_keep_two_channels_apart() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.add_filter(|packet| match (packet.sender, packet.receiver, &packet.message) {
        (_, CHANNEL_C, Message::Exchange(_)) => {
            vec![Packet { sender: CHANNEL_C, receiver: packet.sender, ..packet.clone() }, packet]
        }
        (CHANNEL_B | CHANNEL_C, CHANNEL_A, Message::Exchange(_)) => vec![],
        _ => vec![packet],
    });
    // In one frame A alone gets other values and misses the confirmation, so it holds a parent that was not applied.
    let fork_frame = aircraft.get_frame() + 1;
    aircraft.add_filter(move |mut packet| match (packet.receiver, &mut packet.message) {
        (CHANNEL_A, Message::Status(status)) if status.frame == fork_frame => vec![],
        (CHANNEL_A, Message::Sample(sample)) if sample.frame == fork_frame => {
            *sample = Sample::new(
                get_keys(packet.sender),
                fork_frame,
                sample.values.iter().map(|value| value + 0.5).collect(),
            );
            vec![packet]
        }
        _ => vec![packet],
    });
    assert_eq!(aircraft.run_frames(1), 0);
    withhold_votes(&mut aircraft, CHANNEL_C);
    assert_eq!(aircraft.run_frames(20), 0);
    assert!(aircraft.history.count_notes(Note::ParentRecomputed) > 0);
}

#[test]
fn p5_first_record_certified_in_the_safe_state_does_not_erase_the_setpoints() {
    let mut aircraft = start_at_altitude(4000.0);
    let first_vote = aircraft.traffic.iter().find_map(|packet| match &packet.message {
        Message::Vote(vote) if vote.record.parent == Digest::GENESIS => Some(vote.record.clone()),
        _ => None,
    });
    Process::CHANNELS.into_iter().for_each(|channel| aircraft.kill_process(channel));
    aircraft.run_frames(10);
    assert!(aircraft.get_status().surfaces.unwrap().safe_state);
    for reset in [false, true] {
        aircraft.run_for(5 * MILLISECOND_NS);
        let mut record = FrameRecord { frame: aircraft.get_frame(), ..first_vote.clone().unwrap() };
        record.inputs.reset = reset;
        let proofs = Process::CHANNELS.map(|channel| Some(Proof::new(get_keys(channel), record.compute_digest())));
        let delivery = Delivery { record, proofs };
        aircraft.send_message(Process::CONTROLLERS[0], Process::SURFACES, Message::Delivery(delivery));
        assert_eq!(aircraft.run_frames(1), 1);
    }
    aircraft.restart_process(CHANNEL_A, Disk::Empty);
    aircraft.restart_process(CHANNEL_C, Disk::Empty);
    aircraft.wait_until(50, |aircraft| aircraft.is_flying());
    assert_eq!(aircraft.get_applied_setpoints().altitude_m, 4000.0);
}

#[test]
fn p4_actuator_that_restarts_within_a_frame_does_not_apply_it_again() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.run_for(4 * MILLISECOND_NS);
    let (boot_frame, delivery) =
        (aircraft.get_frame(), aircraft.find_packet(|packet| matches!(packet.message, Message::Delivery(_))));
    assert!(aircraft.is_flying());
    // The flight record doesn't tell the new boot about this frame.
    aircraft.get_host(Process::SURFACES).clear_progress();
    aircraft.restart_process(Process::SURFACES, Disk::Empty);
    for _ in 0..30 {
        aircraft.send_packet(delivery.clone());
        aircraft.run_for(MILLISECOND_NS);
    }
    let count_applications = |aircraft: &Aircraft| {
        aircraft.history.count_events(|event| matches!(event, Event::Applied { frame, .. } if *frame >= boot_frame))
    };
    assert_eq!(count_applications(&aircraft), 1);
    aircraft.wait_until(50, |aircraft| aircraft.is_flying());
}

#[test]
fn p1_liar_cannot_forge_the_lock_of_a_restarted_lane() {
    let mut aircraft = start_at_altitude(4000.0);
    let mut record = aircraft.get_applied_record();
    record.frame = record.frame + 1;
    record.setpoints.set_value(0, &100.0.into());
    let lock = CertifiedRecord { digest: record.compute_digest(), record, controller: 0 };
    let forgery = Message::LaneState(Box::new(LaneState { lock: Lock::Chosen(lock), ..LaneState::default() }));
    aircraft.kill_process(Process::GATEWAY);
    aircraft.restart_process(Process::SURFACES, Disk::Empty);
    aircraft.send_message(CHANNEL_C, Process::SURFACES, forgery);
    aircraft.wait_until(50, |aircraft| aircraft.is_flying());
    assert_eq!(aircraft.get_applied_setpoints().altitude_m, 4000.0);
}

/// Makes `CHANNEL_C` echo each vote of `CHANNEL_A` with an invalid tag, and asserts that `surfaces` refuses a
/// certificate in each of 50 frames and misses none.
fn check_echoed_votes(mut aircraft: Aircraft) {
    aircraft.drop_packets(|packet| packet.sender == CHANNEL_C);
    aircraft.add_filter(|packet| match (packet.sender, &packet.message) {
        (CHANNEL_A, Message::Vote(vote)) => {
            let message = Message::Vote(Vote { proof: Proof([Tag::default(); 3].into()), ..vote.clone() });
            vec![Packet { sender: CHANNEL_C, message, ..packet.clone() }, packet]
        }
        (CHANNEL_B, Message::Vote(_)) => vec![Packet { delay_ns: MILLISECOND_NS / 2, ..packet }],
        _ => vec![packet],
    });
    assert_eq!(aircraft.run_frames(50), 0);
    let is_refusal = |event: &Event| matches!(event, Event::RecordRefused { reason: Refusal::NoQuorum, .. });
    assert_eq!(aircraft.history.count_events(is_refusal), 50);
}

/// The refused record is the right one, so the controller must deliver it again with the late vote of `CHANNEL_B`.
#[test]
fn p1_echoed_vote_with_a_tag_that_only_the_actuator_rejects_costs_no_frame() {
    check_echoed_votes(Aircraft::start_flying());
}

/// The refused record lacks a sample, so the controller must also deliver the certificate of another record.
#[test]
fn p1_echoed_vote_for_a_record_that_is_never_applied_costs_no_frame() {
    let mut aircraft = Aircraft::start_flying();
    // In each frame, the sample of `SENSOR` reaches `CHANNEL_A` only after its first vote. `CHANNEL_B` gets no
    // exchange, so it never learns that the sample is disputed and never votes for the record without it.
    let mut voted_frame = None;
    aircraft.add_filter(move |mut packet| {
        match (packet.sender, packet.receiver, &mut packet.message) {
            (CHANNEL_A, _, Message::Vote(vote)) => voted_frame = Some(vote.record.frame),
            (SENSOR, CHANNEL_A, Message::Sample(sample)) if voted_frame != Some(sample.frame) => return vec![],
            (_, CHANNEL_A, Message::Exchange(exchange)) => exchange.samples[2] = None,
            (_, CHANNEL_B, Message::Exchange(_)) => return vec![],
            _ => {}
        }
        vec![packet]
    });
    check_echoed_votes(aircraft);
}

/// The receive buffers are the runtime's. The state machines must not multiply a flood or let it displace a vote.
#[test]
fn p1_babbling_peer_is_not_amplified_and_displaces_no_vote() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.kill_process(CHANNEL_C);
    let first_index = aircraft.traffic.len();
    for _ in 0..20 {
        aircraft.run_for(MILLISECOND_NS);
        let applied = aircraft.get_applied_record();
        for index in 0..100 {
            let mut record =
                FrameRecord { frame: applied.frame + 1, parent: applied.compute_digest(), ..applied.clone() };
            record.output[0] = index as f32;
            let vote = Message::Vote(Vote { record, proof: Proof([Tag::default(); 3].into()), repair_round: 0 });
            Process::CONTROLLERS
                .into_iter()
                .for_each(|controller| aircraft.send_message(CHANNEL_C, controller, vote.clone()));
            aircraft.send_message(
                CHANNEL_C,
                CHANNEL_A,
                Message::StateRequest { state_digest: applied.state_digest, chunk_mask: u64::MAX },
            );
            aircraft.send_message(CHANNEL_C, Process::SURFACES, Message::StatusRequest);
        }
        assert_eq!(aircraft.run_frames(1), 0);
    }
    let healthy_count = aircraft.traffic.len() - first_index;
    assert!(healthy_count < 20 * 400, "8000 babbled datagrams caused {healthy_count}");
}

#[test]
fn p1_invalid_number_that_reaches_all_three_channels_stops_none() {
    for invalid_value in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY, f32::MAX, -1e9] {
        let mut aircraft = Aircraft::start_flying();
        aircraft.rewrite_packets(move |packet| {
            if let (SENSOR, Message::Sample(sample)) = (packet.sender, &mut packet.message) {
                sample.values[sample.frame.0 as usize % 8] = invalid_value;
                *sample = Sample::new(get_keys(SENSOR), sample.frame, sample.values.clone());
            }
        });
        aircraft.submit_command("invalid", reference::SET_ALTITUDE, Some(invalid_value), 200);
        // The gateway rejects the value, so only a direct call of its state machine signs it.
        let spec = gerrow_record::CommandSpec {
            id: "invalid".parse().unwrap(),
            action: reference::SET_ALTITUDE,
            value: invalid_value.into(),
        };
        let submission = gerrow_uplink::Submission::new(spec, 200, aircraft.get_frame_time_ns() as u64 / 1_000_000);
        aircraft.call_gateway(|uplink, local_ns| uplink.submit_command(local_ns, submission)).unwrap();
        aircraft.set_altitude("valid", 3500.0);
        assert_eq!(aircraft.run_frames(50), 0, "value {invalid_value}");
        assert_eq!(aircraft.history.list_executed_ids(), ["valid"]);
        assert_eq!(aircraft.history.get_state("invalid"), Some(CommandState::Refused));
        assert_eq!(aircraft.get_applied_record().sensor_flags.invalid, 0b100);
    }
}

#[test]
fn p3_fallback_without_a_setpoint_does_not_beat_the_record_with_it() {
    for hop_ns in [HOP_NS, SLOW_HOP_NS] {
        let mut aircraft = Aircraft::start_with_hop(hop_ns);
        send_three_sample_values(&mut aircraft);
        aircraft.rewrite_packets(|packet| {
            if matches!(&packet.message, Message::Vote(vote) if vote.record.inputs.command.is_some()) {
                packet.delay_ns += HOP_NS;
            }
        });
        aircraft.run_frames(20);
        aircraft.set_altitude("climb", 3500.0);
        aircraft.wait_for_state("climb", CommandState::Executed, 20);
        let frame_count = aircraft.history.count_frames_to_execution("climb").unwrap();
        assert!(frame_count <= 5, "frame_count {frame_count} with hop_ns {hop_ns}");
    }
}

#[test]
fn p4_queue_of_setpoints_that_the_gateway_has_forgotten_costs_no_frame() {
    // With hops this short, the channels could try every setpoint before the fallback round.
    let mut aircraft = Aircraft::start_with_hop(HOP_NS / 10);
    // The first setpoint releases the others only after the next boot of the gateway has begun.
    aircraft.rewrite_packets(|packet| {
        if matches!(&packet.message, Message::Uplink { command, .. } if command.body.spec.id.as_str() == "0") {
            packet.delay_ns = 50 * FRAME_NS;
        }
    });
    (0..20).for_each(|index| aircraft.set_altitude(&index.to_string(), 3000.0 + index as f32));
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    assert_eq!(aircraft.run_frames(100), 0);
}

#[test]
fn p1_channel_that_omits_a_restarted_sensor_cannot_keep_it_out() {
    for liar in Process::CHANNELS {
        let mut aircraft = Aircraft::start_flying();
        aircraft.kill_process(SENSOR);
        aircraft.run_frames(300);
        aircraft.drop_packets(move |packet| packet.sender == SENSOR && packet.receiver == liar);
        aircraft.rewrite_packets(move |packet| match &mut packet.message {
            Message::Exchange(exchange) if packet.receiver == liar => exchange.samples[2] = None,
            _ => {}
        });
        aircraft.restart_process(SENSOR, Disk::Keep);
        aircraft.run_frames(2);
        for _ in 0..100 {
            assert_eq!(aircraft.run_frames(1), 0);
            assert!(aircraft.get_applied_record().inputs.samples.has_sensor(2), "{liar}");
        }
    }
}

#[test]
fn p1_two_matching_votes_count_even_if_one_channel_is_excluded() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.rewrite_packets(|packet| {
        if let (CHANNEL_C, Message::Vote(vote)) = (packet.sender, &mut packet.message) {
            vote.record.output[0] += 1.0;
        }
    });
    aircraft.wait_until(5, |aircraft| aircraft.history.is_excluded_ever(CHANNEL_C));
    aircraft.clear_filters();
    aircraft.kill_process(CHANNEL_A);
    aircraft.release_cargo("cargo");
    assert_eq!(aircraft.run_frames(3), 0);
    assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Executed));
    assert_eq!(aircraft.run_frames(50), 0);
}

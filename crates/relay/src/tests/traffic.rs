//! The encoding, the encryption and the measurements.

use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::fixtures::{create_command, create_execution, get_keys, sign_command};
use gerrow_protocol::message::{Binding, Heartbeat, LogEntry, Message};
use gerrow_protocol::node::TrafficClass;
use gerrow_record::{CommandAction, Frame, Process};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::{Network, create_heartbeat};
use crate::Direction;
use crate::patch::{append_patch, apply_patch};

#[test]
fn each_heartbeat_arrives_once_in_six_packets_a_second() {
    let mut network = Network::connect(1, 600);
    network.run_for(40_000);
    assert_eq!(network.ground_messages.len(), 40 * 35);
    assert!(network.sent_packets.len() <= 40 * 6, "{} packets", network.sent_packets.len());
    assert_eq!(network.find_longest_gap_ms(Process::CHANNELS[0]), 200);
}

/// Sends each of `messages` a millisecond after the previous one. Returns the delay of each, and the packets of one relay.
fn measure_burst(messages: &[(Process, Message)]) -> (Vec<i64>, usize) {
    let mut network = Network::connect(1, 0);
    // No periodic heartbeat is due then.
    network.run_for(50);
    network.clear_history();
    let start_ns = network.now_ns;
    for (sender, message) in messages {
        network.send_to_gateway(*sender, TrafficClass::Prompt, message);
        network.send_packets();
        network.run_for(1);
    }
    network.run_for(20);
    let find_delay_ms = |(index, (sender, message)): (usize, &(Process, Message))| {
        let arrival = network.ground_messages.iter().find(|entry| (entry.1, &entry.2) == (*sender, message))?;
        // The network delivers a packet in its next step.
        Some((arrival.0 - start_ns) / MILLISECOND_NS - index as i64 - 1)
    };
    let packets = network.sent_packets.iter().filter(|packet| packet.direction == Direction::FromAircraft);
    (
        messages.iter().enumerate().filter_map(find_delay_ms).collect(),
        packets.filter(|packet| packet.get_path_index() == 0).count(),
    )
}

#[test]
fn first_receipt_goes_at_once_with_the_bindings_and_the_other_lanes_share_a_packet() {
    let (command, frame) = (create_command(1, CommandAction::iter_settings().next().unwrap()), Frame(1));
    let create_binding =
        |channel| Message::Binding(Binding::new(get_keys(channel), frame, sign_command(command.clone())));
    let bindings = Process::CHANNELS.map(|channel| (channel, create_binding(channel)));
    let receipts = Process::LANES.map(|lane| {
        let entry = LogEntry::sign_outcome(get_keys(lane), sign_command(command.clone()), create_execution(frame));
        (lane, Message::Entry(entry))
    });
    assert_eq!(measure_burst(&[bindings.clone(), receipts].concat()), (vec![3, 2, 1, 0, 7, 6], 2));
    assert_eq!(measure_burst(&bindings), (vec![8, 7, 6], 1));
}

#[test]
fn first_prompt_heartbeat_and_a_notice_of_a_stop_go_at_once_and_a_second_answer_is_dropped() {
    let [first, second, third] = Process::CHANNELS;
    let answers = [(first, 1000), (first, 1001), (second, 1000), (third, 1000)];
    assert_eq!(
        measure_burst(&answers.map(|(sender, counter)| (sender, create_heartbeat(counter)))),
        (vec![0, 6, 5], 2)
    );
    let Message::Heartbeat(heartbeat) = create_heartbeat(1001) else { unreachable!() };
    let notice = Message::Heartbeat(Heartbeat { is_stopping: true, ..heartbeat });
    assert_eq!(measure_burst(&[(first, create_heartbeat(1000)), (first, notice)]), (vec![0, 0], 2));
}

#[test]
fn packets_show_no_plaintext() {
    let (mut network, nonce) = (Network::connect(1, 0), 0x0123_4567_89ab_cdef_u64);
    network.send_to_aircraft(Process::CHANNELS[0], &Message::Challenge { nonce });
    network.send_to_gateway(Process::CHANNELS[0], TrafficClass::Prompt, &Message::Challenge { nonce });
    network.run_for(20);
    assert!(!network.onboard_messages.is_empty());
    let encoded = postcard::to_stdvec(&nonce).unwrap();
    assert!(network.sent_packets.iter().all(|packet| packet.bytes.windows(4).all(|bytes| bytes != &encoded[..4])));
}

#[test]
fn packet_with_any_flipped_bit_is_dropped() {
    let mut network = Network::connect(1, 0);
    network.is_dropped = Box::new(|_| true);
    network.send_to_aircraft(Process::CHANNELS[0], &Message::Challenge { nonce: 1 });
    network.send_to_gateway(Process::CHANNELS[0], TrafficClass::Prompt, &create_heartbeat(1000));
    network.run_for(1);
    let packets = network.sent_packets.clone();
    network.clear_history();
    for packet in &packets {
        for bit_index in 0..8 * packet.bytes.len() {
            let mut copy = packet.clone();
            copy.bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            network.deliver_packet(&copy);
        }
    }
    assert_eq!((network.ground_messages.len(), network.onboard_messages.len()), (0, 0));
    packets.iter().for_each(|packet| network.deliver_packet(packet));
    assert!(!network.ground_messages.is_empty() && !network.onboard_messages.is_empty());
}

#[test]
fn burst_of_datagrams_is_split_into_packets_that_fit_the_mtu() {
    let mut network = Network::connect(1, 0);
    for nonce in 0..300 {
        network.send_to_aircraft(Process::CHANNELS[0], &Message::Challenge { nonce });
    }
    network.run_for(2);
    assert_eq!(network.onboard_messages.len(), 2 * 300);
    assert!(network.sent_packets.iter().all(|packet| packet.bytes.len() <= 1400 - crate::IP_OVERHEAD_BYTES));
}

#[test]
fn status_has_the_round_trip_and_the_loss_of_each_direction() {
    let (mut network, mut packet_count) = (Network::connect(1, 600), 0);
    // The packets before the first connection count as lost.
    network.run_for(120_000);
    network.is_dropped = Box::new(move |packet| {
        let is_counted = packet.direction == Direction::FromAircraft && packet.get_path_index() == 0;
        packet_count += usize::from(is_counted);
        is_counted && packet_count % 5 == 0
    });
    network.run_for(60_000);
    let statuses = network.ground.list_statuses(network.now_ns);
    assert_eq!(Vec::from_iter(statuses.iter().map(|status| status.round_trip_ms)), [Some(600); 2]);
    assert!((150..250).contains(&statuses[0].loss_per_thousand[0]), "{statuses:?}");
    assert_eq!((statuses[0].loss_per_thousand[1], statuses[1].loss_per_thousand), (0, [0, 0]), "{statuses:?}");
    assert!((200..500).contains(&statuses[1].bytes_per_second[0]), "{statuses:?}");
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..<_>::default() })]

    #[test]
    fn patch_restores_its_input(
        base in prop::collection::vec(0..2_u8, 0..80),
        bytes in prop::collection::vec(0..2_u8, 0..80),
        shared_count in 0..60_usize,
    ) {
        let [base, bytes] = [base, bytes].map(|tail| [vec![7; shared_count], tail].concat());
        let mut patch = Vec::new();
        append_patch(&mut patch, &base, &bytes);
        let mut rest = &patch[..];
        prop_assert_eq!(apply_patch(&mut rest, &base), Some(bytes));
        prop_assert!(rest.is_empty());
    }
}

#[test]
fn second_answer_to_one_request_is_dropped_and_a_later_one_is_not() {
    let mut network = Network::connect(1, 600);
    for delay_ms in [100, 100, 400] {
        network.send_to_gateway(Process::CARGO, TrafficClass::Prompt, &Message::ClockHint);
        network.run_for(delay_ms);
    }
    assert_eq!(network.ground_messages.iter().filter(|entry| entry.2 == Message::ClockHint).count(), 2);
}

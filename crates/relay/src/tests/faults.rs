//! Dead and lying relays, replays, and changes of address, route and leader.

use gerrow_protocol::keys::KeyUpdate;
use gerrow_protocol::message::Message;
use gerrow_protocol::node::TrafficClass;
use gerrow_protocol::wire::peek_header;
use gerrow_record::Process;

use super::{Network, create_heartbeat};
use crate::{Direction, LinkStatus};

fn list_flags(network: &Network, get_flag: impl Fn(&LinkStatus) -> bool) -> Vec<bool> {
    network.ground.list_statuses(network.now_ns).iter().map(get_flag).collect()
}

#[test]
fn dead_relay_silences_no_process_at_any_round_trip() {
    for (round_trip_ms, dead_index) in [(0, 0), (0, 1), (4000, 0), (4000, 1)] {
        let mut network = Network::connect(1, round_trip_ms);
        network.run_for(1000);
        network.is_dropped = Box::new(move |packet| packet.get_path_index() == dead_index);
        network.run_for(15_000);
        network.assert_messages_pass(round_trip_ms / 2 + 25);
        network.assert_no_silence();
        assert_eq!(list_flags(&network, |status| status.is_silent), [dead_index == 0, dead_index == 1]);
        network.clear_history();
        network.run_for(5000);
        assert!(network.find_longest_gap_ms(Process::CHANNELS[0]) <= 200);
    }
}

#[test]
fn relay_forges_no_heartbeat() {
    let mut network = Network::connect(1, 0);
    let (victim, forged) = (Process::CHANNELS[0], create_heartbeat(1 << 40));
    // The relay has its controller's keys.
    let mut datagram = network.encode_datagram(victim, Process::GATEWAY, &forged);
    let body_length = datagram.len() - gerrow_protocol::keys::Tag::BYTES;
    let keys = &network.codecs[Process::CONTROLLERS[0].get_index()].keys;
    let tag = keys.compute_mac(Process::GATEWAY, &datagram[..body_length]);
    datagram[body_length..].copy_from_slice(&tag.0);
    network.relays[0].0.queue_datagram(network.now_ns, victim, TrafficClass::Prompt, &datagram);
    network.run_for(3000);
    assert!(network.ground_messages.iter().all(|entry| entry.2 != forged));
    network.assert_no_silence();
}

#[test]
fn replayed_packets_deliver_nothing_to_the_gateway_and_move_no_route() {
    let mut network = Network::new(1, 0);
    network.run_for(3000);
    let mut replays = std::mem::take(&mut network.sent_packets);
    network.relays[0].0 = network.create_relay(0);
    network.run_for(3000);
    network.clear_history();
    for packet in replays.iter_mut().filter(|packet| packet.direction == Direction::FromAircraft) {
        packet.route.address.set_port(999);
    }
    replays.iter().for_each(|packet| network.deliver_packet(packet));
    assert_eq!(network.ground_messages, []);
    network.assert_messages_pass(5);
    assert_eq!(network.onboard_messages.len(), 2, "both paths carry the message");
}

#[test]
fn gateway_follows_a_changed_address_with_the_next_packet() {
    let mut network = Network::connect(1, 600);
    network.relays.iter_mut().for_each(|(_, address)| address.set_port(address.port() + 100));
    network.run_for(600);
    network.assert_messages_pass(320);
    network.assert_no_silence();
}

#[test]
fn loss_of_one_of_two_links_delays_nothing() {
    let mut network = Network::connect(2, 600);
    network.is_dropped = Box::new(|packet| packet.get_path_index() < 2);
    network.assert_messages_pass(320);
    network.run_for(5000);
    assert!(network.find_longest_gap_ms(Process::CHANNELS[0]) < 220);
    assert_eq!(
        list_flags(&network, |status| status.is_silent && status.is_other_path_heard),
        [true, true, false, false]
    );
}

#[test]
fn link_returns_after_an_outage_with_another_address_and_no_false_status() {
    let mut network = Network::connect(1, 600);
    network.is_dropped = Box::new(|_| true);
    network.run_for(70_000);
    network.is_dropped = Box::new(|_| false);
    network.relays.iter_mut().for_each(|(_, address)| address.set_port(address.port() + 100));
    for _ in 0..10 {
        network.run_for(100);
        let is_alert = |status: &LinkStatus| status.is_unresponsive || status.is_silent && status.is_other_path_heard;
        assert_eq!(list_flags(&network, is_alert), [false; 2]);
    }
    network.assert_messages_pass(320);
}

#[test]
fn restarted_relays_and_a_restarted_gateway_connect_again() {
    let mut network = Network::connect(1, 100);
    for index in 0..2 {
        network.relays[index].0 = network.create_relay(index as u8);
    }
    network.run_for(400);
    network.assert_messages_pass(60);
    // A new leadership sends at once, and hears the aircraft after one round trip.
    network.ground.restart_connections(2, network.now_ns);
    network.run_for(110);
    network.assert_messages_pass(60);
}

#[test]
fn path_uses_a_follower_while_the_leader_is_cut_off_and_then_returns() {
    for is_symmetric in [true, false] {
        let mut network = Network::connect(1, 20);
        network.is_dropped = Box::new(move |packet| {
            packet.route.replica == 0 && (is_symmetric || packet.direction == Direction::ToAircraft)
        });
        network.run_for(6000);
        network.assert_messages_pass(15);
        assert_eq!(network.ground.iter_forwarded_addresses(network.now_ns).count(), 2);
        network.is_dropped = Box::new(|_| false);
        network.run_for(2000);
        network.assert_messages_pass(15);
        assert_eq!(network.ground.iter_forwarded_addresses(network.now_ns).count(), 0);
    }
}

#[test]
fn relay_that_gets_no_packet_is_unresponsive() {
    let mut network = Network::connect(1, 20);
    network.is_dropped = Box::new(|packet| packet.direction == Direction::ToAircraft && packet.get_path_index() == 1);
    network.run_for(7000);
    assert_eq!(list_flags(&network, |status| status.is_unresponsive), [false, true]);
    network.assert_no_silence();
}

#[test]
fn babbling_process_is_limited_and_delays_no_other() {
    let mut network = Network::connect(1, 0);
    for nonce in 0..20_000 {
        network.send_to_gateway(Process::CHANNELS[0], TrafficClass::Prompt, &Message::Challenge { nonce });
    }
    network.run_for(2);
    let messages = network.ground_messages.iter().filter(|entry| matches!(entry.2, Message::Challenge { .. }));
    assert_eq!(messages.count(), 2 * 4096, "the burst limit of each relay");
    network.assert_messages_pass(2);
}

#[test]
fn rotation_of_the_keys_costs_no_packet_and_ends_the_old_key() {
    let mut network = Network::connect(1, 600);
    let base = Vec::from_iter(network.codecs.iter().map(|codec| codec.keys.clone()));
    let old_relay = network.create_relay(0);
    let (old, new) = ([None; Process::PEER_COUNT], [Some([7; 16]); Process::PEER_COUNT]);
    for (mac_keys, alternate_mac_keys) in [(old, Some(new)), (new, Some(old)), (new, None)] {
        for (index, mut keys) in base.iter().cloned().enumerate() {
            keys.apply_update(KeyUpdate { mac_keys, alternate_mac_keys, ..KeyUpdate::default() });
            if keys.get_process() == Process::GATEWAY {
                network.ground.replace_keys(keys.clone(), [network.relays[0].1; 2], 2, network.now_ns);
            } else if let Some(index) = Process::CONTROLLERS.iter().position(|&other| other == keys.get_process()) {
                network.relays[index].0.update_configuration(&keys, &[super::get_replica_address(0)]);
            }
            network.codecs[index].keys = keys;
            network.assert_messages_pass(400);
        }
    }
    assert!(network.find_longest_gap_ms(Process::CHANNELS[0]) < 220);
    network.relays[0].0 = old_relay;
    network.run_for(5000);
    assert_eq!(list_flags(&network, |status| status.is_silent), [true, false]);
}

#[test]
fn telemetry_of_an_outage_follows_it_and_nothing_else_is_repeated() {
    let mut network = Network::connect(1, 600);
    network.run_for(20_000);
    network.clear_history();
    network.run_for(20_000);
    let start_ns = network.now_ns;
    network.is_dropped = Box::new(|_| true);
    network.run_for(70_000);
    network.is_dropped = Box::new(|_| false);
    network.run_for(60_000);
    let headers = network.missed_heartbeats.iter().map(|datagram| peek_header(datagram).unwrap());
    let mut times_ms = Vec::from_iter(headers.map(|header| (header.sent_ns - start_ns) / 1_000_000));
    times_ms.sort_unstable();
    // The gateway's last acknowledgement is up to a keepalive interval older than the outage.
    assert!(times_ms[0] > -6000, "{times_ms:?}");
    times_ms.retain(|&time_ms| time_ms > 0);
    assert!(times_ms[0] <= 800 && (69_200..70_800).contains(times_ms.last().unwrap()), "{times_ms:?}");
    assert!(times_ms.windows(2).all(|pair| pair[1] - pair[0] == 800), "{times_ms:?}");
}

//! Joins an aircraft's relays and a gateway's [`GroundLink`] in memory, under virtual time.

mod faults;
mod traffic;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};

use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::config::Fingerprint;
use gerrow_protocol::keys::derive_key_rings;
use gerrow_protocol::message::{Heartbeat, Message, get_heartbeat_interval_frames};
use gerrow_protocol::node::{Outbox, TrafficClass};
use gerrow_protocol::wire::Codec;
use gerrow_record::{FRAME_NS, Process, Topology};

use crate::{Direction, GroundLink, Relay, Route, peek_packet_header};

const TOPOLOGY: Topology = Topology::THREE_LANES;
const REPLICA_COUNT: usize = 3;

/// The port is the replica's index.
fn get_replica_address(replica: usize) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), replica as u16)
}

#[derive(Clone)]
struct Packet {
    direction: Direction,
    route: Route,
    bytes: Vec<u8>,
}

impl Packet {
    /// Returns the index in [`Network::relays`].
    fn get_path_index(&self) -> usize {
        let path = peek_packet_header(&self.bytes).unwrap().path;
        usize::from(2 * path.link_index + path.relay_index)
    }
}

struct Network {
    now_ns: i64,
    /// By process index.
    codecs: Vec<Codec>,
    /// With the address that the gateway sees. Link N has the indexes 2N and 2N + 1.
    relays: Vec<(Relay, SocketAddrV4)>,
    /// Of the leader, which is replica 0.
    ground: GroundLink,
    delay_ns: i64,
    is_dropped: Box<dyn FnMut(&Packet) -> bool>,
    /// By arrival time and index in `sent_packets`.
    arrivals: BTreeMap<(i64, usize), Packet>,
    sent_packets: Vec<Packet>,
    /// What has reached its receiver and passed the end-to-end authentication: the time, the onboard process and the message.
    ground_messages: Vec<(i64, Process, Message)>,
    onboard_messages: Vec<(i64, Process, Message)>,
    missed_heartbeats: Vec<Vec<u8>>,
}

impl Network {
    /// The gateway is configured with addresses at which no relay is, as behind address translation.
    fn new(link_count: u8, round_trip_ms: i64) -> Self {
        let create_codec = |keys| Codec { keys, fingerprint: Fingerprint::default() };
        let codecs = Vec::from_iter(derive_key_rings(b"secret", 0, TOPOLOGY).into_iter().map(create_codec));
        let gateway_keys = codecs[Process::GATEWAY.get_index()].keys.clone();
        let private_addresses = [SocketAddrV4::new(Ipv4Addr::new(10, 0, 0, 1), 1); 2];
        let mut network = Self {
            now_ns: 0,
            codecs,
            relays: Vec::new(),
            ground: GroundLink::new(gateway_keys, (0, REPLICA_COUNT), private_addresses, 1, 0),
            delay_ns: round_trip_ms * MILLISECOND_NS / 2,
            is_dropped: Box::new(|_| false),
            arrivals: BTreeMap::new(),
            sent_packets: Vec::new(),
            ground_messages: Vec::new(),
            onboard_messages: Vec::new(),
            missed_heartbeats: Vec::new(),
        };
        for index in 0..2 * link_count {
            let address = SocketAddrV4::new(Ipv4Addr::new(198, 51, 100, 1), index.into());
            network.relays.push((network.create_relay(index), address));
        }
        network
    }

    /// Returns a network whose connections are established, without the history of that.
    fn connect(link_count: u8, round_trip_ms: i64) -> Self {
        let mut network = Self::new(link_count, round_trip_ms);
        network.run_for(4000 + 4 * round_trip_ms);
        network.clear_history();
        network
    }

    fn clear_history(&mut self) {
        (self.sent_packets, self.ground_messages, self.onboard_messages, self.missed_heartbeats) = Default::default();
    }

    fn create_relay(&self, path_index: u8) -> Relay {
        let keys = &self.codecs[Process::CONTROLLERS[usize::from(path_index % 2)].get_index()].keys;
        let replicas = (0..REPLICA_COUNT).map(get_replica_address).collect();
        Relay::new(keys, path_index / 2, replicas, self.now_ns as u64 + u64::from(path_index))
    }

    fn encode_datagram(&self, sender: Process, receiver: Process, message: &Message) -> Vec<u8> {
        let mut outbox = Outbox::default();
        self.codecs[sender.get_index()].send_message(
            self.now_ns,
            [receiver],
            TrafficClass::Prompt,
            message,
            &mut outbox,
        );
        outbox.bytes
    }

    fn send_to_gateway(&mut self, sender: Process, class: TrafficClass, message: &Message) {
        let datagram = self.encode_datagram(sender, Process::GATEWAY, message);
        self.relays.iter_mut().for_each(|(relay, _)| relay.queue_datagram(self.now_ns, sender, class, &datagram));
    }

    fn send_to_aircraft(&mut self, receiver: Process, message: &Message) {
        let datagram = self.encode_datagram(Process::GATEWAY, receiver, message);
        self.ground.queue_datagram(receiver, TrafficClass::Prompt, datagram);
    }

    fn deliver_packet(&mut self, packet: &Packet) {
        let (now_ns, codecs) = (self.now_ns, &self.codecs);
        if packet.direction == Direction::FromAircraft {
            self.ground.handle_packet(now_ns, packet.route, &packet.bytes, |datagram| {
                let opened = codecs[Process::GATEWAY.get_index()].open_datagram(datagram).ok();
                self.ground_messages.extend(opened.map(|opened| (now_ns, opened.sender, opened.message)));
            });
            return self.missed_heartbeats.extend(self.ground.take_missed_heartbeat());
        }
        let source = get_replica_address(packet.route.replica);
        for (relay, _) in self.relays.iter_mut().filter(|(_, address)| *address == packet.route.address) {
            relay.handle_packet(now_ns, source, &packet.bytes, |receiver, datagram| {
                let opened = codecs[receiver.get_index()].open_datagram(datagram).unwrap();
                self.onboard_messages.push((now_ns, receiver, opened.message));
            });
        }
    }

    /// Runs in steps of a millisecond. Each process sends its periodic heartbeats.
    fn run_for(&mut self, duration_ms: i64) {
        for _ in 0..duration_ms {
            self.now_ns += MILLISECOND_NS;
            for process in TOPOLOGY.iter_onboard() {
                let interval_ns = get_heartbeat_interval_frames(process) as i64 * FRAME_NS;
                if self.now_ns % interval_ns == 0 {
                    let heartbeat = create_heartbeat((self.now_ns / interval_ns) as u64);
                    self.send_to_gateway(process, TrafficClass::Background, &heartbeat);
                }
            }
            while let Some(entry) = self.arrivals.first_entry().filter(|entry| entry.key().0 <= self.now_ns) {
                let packet = entry.remove();
                self.deliver_packet(&packet);
            }
            self.send_packets();
        }
    }

    fn send_packets(&mut self) {
        let (now_ns, mut packets) = (self.now_ns, Vec::new());
        for (relay, address) in self.relays.iter_mut().filter(|(relay, _)| relay.get_deadline_ns() <= now_ns) {
            relay.poll_packets(now_ns, |destination, bytes| {
                let route = Route { replica: destination.port().into(), address: *address };
                packets.push(Packet { direction: Direction::FromAircraft, route, bytes: bytes.to_vec() });
            });
            assert!(relay.get_deadline_ns() > now_ns, "the relay would spin");
        }
        if self.ground.get_deadline_ns() <= now_ns {
            let direction = Direction::ToAircraft;
            self.ground.poll_packets(now_ns, |route, bytes| packets.push(Packet { direction, route, bytes }));
            assert!(self.ground.get_deadline_ns() > now_ns, "the gateway would spin");
        }
        for packet in packets {
            if !(self.is_dropped)(&packet) {
                self.arrivals.insert((now_ns + self.delay_ns, self.sent_packets.len()), packet.clone());
            }
            self.sent_packets.push(packet);
        }
    }

    /// Asserts that a message passes in each direction within `timeout_ms`, without a repetition.
    #[track_caller]
    fn assert_messages_pass(&mut self, timeout_ms: i64) {
        let message = Message::Challenge { nonce: self.now_ns as u64 };
        self.send_to_aircraft(Process::CHANNELS[1], &message);
        self.send_to_gateway(Process::CHANNELS[1], TrafficClass::Prompt, &message);
        self.run_for(timeout_ms);
        let count_copies = |messages: &[(_, _, Message)]| messages.iter().filter(|entry| entry.2 == message).count();
        assert!(count_copies(&self.onboard_messages) > 0, "no copy has reached the aircraft");
        assert_eq!(count_copies(&self.ground_messages), 1, "copies at the gateway");
    }

    /// Returns the longest time without a heartbeat of `process` at the gateway, from the first one until now.
    fn find_longest_gap_ms(&self, process: Process) -> i64 {
        let heartbeats = self.ground_messages.iter().filter(|entry| matches!(entry.2, Message::Heartbeat(_)));
        let times_ns = heartbeats.filter(|entry| entry.1 == process).map(|entry| entry.0);
        let times_ns = Vec::from_iter(times_ns.chain([self.now_ns]));
        times_ns.windows(2).map(|pair| (pair[1] - pair[0]) / MILLISECOND_NS).max().expect("a heartbeat has arrived")
    }

    /// Asserts that no process has reached the gateway's silence timeout.
    #[track_caller]
    fn assert_no_silence(&self) {
        for process in TOPOLOGY.iter_onboard() {
            let timeout_ms = get_heartbeat_interval_frames(process) as i64 * 70;
            let gap_ms = self.find_longest_gap_ms(process);
            assert!(gap_ms < timeout_ms, "{process} was not heard for {gap_ms} ms");
        }
    }
}

fn create_heartbeat(counter: u64) -> Message {
    Message::Heartbeat(Heartbeat { counter, pid: 0x0fed_cba9, ..postcard::from_bytes(&[0; 256]).unwrap() })
}

//! The packet parsers of both ends of the ground link, before and behind the decryption.

#![no_main]

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::LazyLock;

use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::config::Fingerprint;
use gerrow_protocol::keys::{KeyRing, derive_key_rings};
use gerrow_protocol::node::TrafficClass;
use gerrow_protocol::wire::Codec;
use gerrow_record::{Process, Topology};
use gerrow_relay::{Form, GroundLink, LinkKeys, PathId, Relay, Route, Sealer};

const ADDRESS: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1);
const CONTROLLER: Process = Process::CONTROLLERS[0];
const GATEWAY_ID: u64 = 1;

static KEYS: LazyLock<Vec<KeyRing>> = LazyLock::new(|| derive_key_rings(b"fuzz", 0, Topology::THREE_LANES));

// Each step is a control byte, which selects the time, the form and the route, and some bytes.
libfuzzer_sys::fuzz_target!(|steps: Vec<(u8, &[u8])>| {
    let [gateway_keys, relay_keys] = [Process::GATEWAY, CONTROLLER].map(|process| &KEYS[process.get_index()]);
    let codec = Codec { keys: gateway_keys.clone(), fingerprint: Fingerprint::default() };
    let mut ground = GroundLink::new(gateway_keys.clone(), (0, 2), [ADDRESS; 2], GATEWAY_ID, 0);
    let mut relay = Relay::new(relay_keys, 0, vec![ADDRESS], 2);
    let path = PathId { aircraft: 0, link_index: 0, relay_index: 0 };
    let [mut from_relay, mut to_relay] = [(relay_keys, Process::GATEWAY), (gateway_keys, CONTROLLER)]
        .map(|(keys, peer)| Sealer::new(&LinkKeys::new(keys, peer), path, 3));
    let mut now_ns = 0;
    for (control, bytes) in steps {
        now_ns += MILLISECOND_NS << (control >> 4);
        let form = [Form::Short, Form::Long, Form::Probe, Form::Hello][usize::from(control & 3)];
        let route = Route { replica: usize::from(control >> 2 & 1), address: ADDRESS };
        let class = if control & 8 == 0 { TrafficClass::Prompt } else { TrafficClass::Background };

        ground.handle_packet(now_ns, route, bytes, |_| panic!("the gateway accepted a packet made without a key"));
        relay.handle_packet(now_ns, ADDRESS, bytes, |_, _| panic!("the relay accepted a packet made without a key"));
        ground.handle_packet(now_ns, route, &from_relay.seal_packet(form, GATEWAY_ID, bytes), |datagram| {
            assert!(codec.open_datagram(datagram).is_err(), "a relay forged a datagram");
        });
        relay.handle_packet(now_ns, ADDRESS, &to_relay.seal_packet(form, 0, bytes), |_, _| {});
        relay.queue_datagram(now_ns, Process::CHANNELS[0], class, bytes);

        ground.poll_packets(now_ns, |_, _| {});
        relay.poll_packets(now_ns, |_, _| {});
        assert!(ground.get_deadline_ns().min(relay.get_deadline_ns()) > now_ns, "a timer stays due");
        ground.list_statuses(now_ns);
    }
});

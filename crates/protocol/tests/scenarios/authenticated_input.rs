//! A short, seeded run of what the fuzz targets `wire` and `nodes` do.

use gerrow_protocol::config::Fingerprint;
use gerrow_protocol::node::Outbox;
use gerrow_protocol::wire::Codec;
use proptest::collection::vec;
use proptest::prelude::any;
use proptest::sample::Index;
use proptest::test_runner::{Config, RngSeed, TestRunner};

use crate::harness::mutation::{check_mutated_messages, start_with_varied_traffic};
use crate::harness::{Packet, get_keys};

fn create_runner(case_count: u32) -> TestRunner {
    TestRunner::new(Config {
        cases: case_count,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    })
}

#[test]
fn damaged_datagram_is_rejected() {
    let traffic = start_with_varied_traffic().traffic.clone();
    let create_codec = |process| Codec { keys: get_keys(process).clone(), fingerprint: Fingerprint::default() };
    let check_damage = |(packet_index, byte_index, mask): (Index, Index, u8)| {
        let Packet { sender, receiver, class, sent_ns, message, .. } = packet_index.get(&traffic);
        let mut outbox = Outbox::default();
        create_codec(*sender).send_message(*sent_ns, [*receiver], *class, message, &mut outbox);
        let (codec, mut datagram) = (create_codec(*receiver), outbox.bytes);
        assert_eq!(&codec.open_datagram(&datagram).unwrap().message, message);
        assert!(codec.open_datagram(&datagram[..byte_index.index(datagram.len())]).is_err());
        *byte_index.get_mut(&mut datagram) ^= mask;
        assert!(codec.open_datagram(&datagram).is_err());
        Ok(())
    };
    create_runner(5000).run(&(any::<Index>(), any::<Index>(), 1..=u8::MAX), check_damage).unwrap();
}

#[test]
fn p1_to_p4_hold_under_arbitrary_authenticated_messages() {
    let message_count = std::cell::Cell::new(0);
    let check_input = |input: Vec<u8>| {
        message_count.set(message_count.get() + check_mutated_messages(&input).1);
        Ok(())
    };
    create_runner(64).run(&vec(any::<u8>(), 1000..4000), check_input).unwrap();
    assert!(message_count.get() > 3000, "only {} mutations were well-formed", message_count.get());
}

//! The datagram parser, before and behind the MAC check.

#![no_main]

use std::sync::LazyLock;

use gerrow_protocol::config::Fingerprint;
use gerrow_protocol::keys::derive_key_rings;
use gerrow_protocol::message::Message;
use gerrow_protocol::node::{Outbox, TrafficClass};
use gerrow_protocol::wire::{Codec, Header, WIRE_VERSION, decode_unauthenticated, peek_header};
use gerrow_record::Process;

const SENDER: Process = Process::CHANNELS[0];
const RECEIVER: Process = Process::CHANNELS[1];

static CODECS: LazyLock<Vec<Codec>> = LazyLock::new(|| {
    derive_key_rings(b"fuzz", 0, gerrow_record::Topology::ONE_LANE)
        .into_iter()
        .map(|keys| Codec { keys, fingerprint: Fingerprint::default() })
        .collect()
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [sender, receiver] = [SENDER, RECEIVER].map(|process| &CODECS[process.get_index()]);
    assert!(receiver.open_datagram(input).is_err(), "a datagram made without a key was accepted");
    assert!(decode_unauthenticated(input).is_none() || peek_header(input).is_some());

    let header =
        Header { version: WIRE_VERSION, aircraft: 0, sender: SENDER, fingerprint: sender.fingerprint, sent_ns: 0 };
    let mut datagram = [&postcard::to_stdvec(&header).unwrap(), input].concat();
    datagram.extend(sender.keys.compute_mac(RECEIVER, &datagram).0);
    let Ok(received) = receiver.open_datagram(&datagram) else { return };

    // A receiver hashes and relays what it accepts, and both have fixed buffers.
    match &received.message {
        Message::Vote(vote) => _ = vote.record.compute_digest(),
        Message::Binding(binding) => _ = binding.command.compute_binding_digest(binding.frame),
        Message::Entry(entry) => assert!(!entry.verify_origin(&receiver.keys, SENDER), "a forged entry was accepted"),
        _ => {}
    }
    let mut outbox = Outbox::default();
    receiver.send_message(0, [SENDER], TrafficClass::Prompt, &received.message, &mut outbox);
    assert_eq!(sender.open_datagram(&outbox.bytes).unwrap().message, received.message);
});

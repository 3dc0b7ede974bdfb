//! Keys, datagrams, and the messages that a computer relays.

use gerrow_record::reference::RELEASE_CARGO;
use gerrow_record::{Digest, Event, Process, Topology};

use crate::fixtures::*;
use crate::keys::{Purpose, Tag, derive_key_rings};
use crate::message::{Command, LogEntry, Message, Outcome, Sample};
use crate::node::{Outbox, TrafficClass};
use crate::wire::{Codec, MAX_DATAGRAM_BYTES, Rejection, peek_header, record_mismatch};

const SENDER: Process = Process::CHANNELS[1];
const RECEIVER: Process = Process::CHANNELS[0];

/// Returns a datagram to [`RECEIVER`] with a valid MAC over the body that `modify_body` leaves.
fn create_datagram(codec: &Codec, modify_body: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut outbox = Outbox::default();
    codec.send_message(0, [Process::GATEWAY], TrafficClass::Prompt, &Message::ClockHint, &mut outbox);
    let mut body = outbox.bytes[..outbox.bytes.len() - Tag::BYTES].to_vec();
    modify_body(&mut body);
    [&body[..], &codec.keys.compute_mac(RECEIVER, &body).0].concat()
}

fn find_rejection(codec: &Codec, modify_body: impl FnOnce(&mut Vec<u8>)) -> Option<Rejection> {
    create_codec(RECEIVER).open_datagram(&create_datagram(codec, modify_body)).err()
}

#[test]
fn tag_matches_only_if_every_bit_is_equal() {
    let tag = Tag([0x55; Tag::BYTES]);
    for bit in 0..8 * Tag::BYTES {
        let mut other = tag;
        other.0[bit / 8] ^= 1 << (bit % 8);
        assert!(!tag.matches(&other), "bit {bit}");
    }
    assert!(!tag.matches(&Tag([0x54; Tag::BYTES])), "equal differences cancel");
    assert!(tag.matches(&tag));
}

#[test]
fn datagram_of_another_aircraft_or_of_the_receiver_itself_is_rejected() {
    let keys = derive_key_rings(&[0; 32], 7, Topology::THREE_LANES).remove(SENDER.get_index());
    let codec = Codec { keys, ..create_codec(SENDER) };
    assert_eq!(peek_header(&create_datagram(&codec, |_| ())).unwrap().aircraft, 7);
    assert_eq!(find_rejection(&codec, |_| ()), Some(Rejection::Misaddressed));
    assert_eq!(find_rejection(&create_codec(RECEIVER), |_| ()), Some(Rejection::Misaddressed));
}

#[test]
fn datagram_is_rejected_past_the_limits_of_its_size_and_version() {
    let codec = &create_codec(SENDER);
    assert_eq!(find_rejection(codec, |body| body.resize(MAX_DATAGRAM_BYTES - Tag::BYTES, 0)), None);
    assert_eq!(find_rejection(codec, |body| body.resize(MAX_DATAGRAM_BYTES, 0)), Some(Rejection::Malformed));
    assert_eq!(find_rejection(codec, |body| body[0] = Purpose::Sample as u8), Some(Rejection::InvalidMac));
    let mismatch = Rejection::Mismatch { peer: SENDER, part: "wire version" };
    assert_eq!(find_rejection(codec, |body| body[0] = 127), Some(mismatch));
}

#[test]
fn refusal_is_recorded_once_for_each_peer() {
    let (mut process, mut mismatched_peers) = (TestProcess::new(Process::CARGO), Default::default());
    for peer in [Process::CHANNELS; 2].concat() {
        record_mismatch(Rejection::Mismatch { peer, part: "control law" }, &mut mismatched_peers, &mut process.outbox);
    }
    let create_event = |peer| Event::PeerRefused { peer, reason: format!("{peer} runs a different control law") };
    assert_eq!(process.take_events(), Process::CHANNELS.map(create_event));
}

#[test]
#[should_panic(expected = "this role has a signing key")]
fn controller_has_no_signing_key() {
    get_keys(Process::CONTROLLERS[0]).sign_digest(Purpose::Receipt, Digest::GENESIS);
}

#[test]
fn relayed_entry_needs_the_signature_of_the_gateway_or_of_its_actuator() {
    let verify = |entry: &_| TestProcess::new(RECEIVER).create_context().verify_entry(SENDER, entry);
    for outcome in [None, Some(Outcome::Closed)] {
        let mut entry = create_entry(create_command(1, RELEASE_CARGO), outcome);
        assert!(verify(&entry), "{outcome:?}");
        entry.command.body.expiry = FRAME;
        assert!(!verify(&entry), "{outcome:?}");
    }
    for (signer, expected) in [(Process::GATEWAY, true), (Process::FUEL, false), (SENDER, false)] {
        let command = sign_command(create_command(1, RELEASE_CARGO));
        assert_eq!(verify(&LogEntry::sign_outcome(get_keys(signer), command, Outcome::Closed)), expected, "{signer}");
    }
}

#[test]
fn each_computer_causes_at_most_12_signature_checks_in_a_frame() {
    let (mut process, entry) = (TestProcess::new(RECEIVER), create_entry(create_command(1, RELEASE_CARGO), None));
    for frame in [FRAME, FRAME + 1] {
        process.set_frame(frame);
        for sender in Process::CONTROLLERS {
            assert_eq!((0..20).filter(|_| process.create_context().verify_entry(sender, &entry)).count(), 12);
        }
    }
}

#[test]
fn entry_supersedes_only_one_that_proves_less() {
    let command = create_command(1, RELEASE_CARGO);
    let outcomes = [None, Some(Outcome::Indeterminate), Some(Outcome::Closed), Some(create_execution(FRAME))];
    let mut entries = vec![create_entry(Command { expiry: FRAME, ..command.clone() }, None)];
    entries.extend(outcomes.map(|outcome| create_entry(command.clone(), outcome)));
    for (index, entry) in entries.iter().enumerate() {
        for (known_index, known) in entries.iter().enumerate() {
            assert_eq!(entry.supersedes(known), index > known_index, "entries {index} and {known_index}");
        }
    }
}

#[test]
fn sample_tag_covers_the_sensor_and_the_frame() {
    let sample = Sample::new(get_keys(Process::SENSORS[0]), FRAME, Default::default());
    assert!(sample.verify_tag(get_keys(RECEIVER), Process::SENSORS[0]));
    assert!(!sample.verify_tag(get_keys(RECEIVER), Process::SENSORS[1]));
    assert!(!Sample { frame: FRAME + 1, ..sample }.verify_tag(get_keys(RECEIVER), Process::SENSORS[0]));
}

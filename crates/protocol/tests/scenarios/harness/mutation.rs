//! Authenticated arbitrary input: real messages with mutated bytes, sent with a liar's real keys.

use gerrow_protocol::message::Message;
use gerrow_protocol::wire::MAX_DATAGRAM_BYTES;
use gerrow_record::{CommandState, Process};

use super::{Aircraft, Disk, Packet};

/// Leaves room for the header and the MAC. A longer message can't arrive.
const MAX_MESSAGE_BYTES: usize = MAX_DATAGRAM_BYTES - 40;

/// The computers and sensors have the process indexes below this.
const LIAR_COUNT: usize = 8;

/// The input bytes that describe one mutated message, without its replacement bytes.
const STEP_BYTES: usize = 8;

/// Returns a flying aircraft whose traffic includes commands, a recovery and a state transfer.
pub fn start_with_varied_traffic() -> Aircraft {
    let mut aircraft = Aircraft::start_flying();
    aircraft.release_cargo("first");
    aircraft.set_altitude("second", 3500.0);
    aircraft.wait_until(50, |aircraft| aircraft.history.get_state("second") == Some(CommandState::Executed));
    aircraft.restart_process(Process::CHANNELS[0], Disk::Empty);
    aircraft.run_frames(10);
    aircraft
}

/// Returns the `selector`th kind of message in the traffic, in its `age`th latest version, as bytes.
fn select_template(aircraft: &Aircraft, selector: u8, age: u8) -> (Packet, Vec<u8>) {
    let get_kind = |packet: &Packet| std::mem::discriminant(&packet.message);
    let mut kinds = Vec::new();
    for kind in aircraft.traffic.iter().map(get_kind) {
        if !kinds.contains(&kind) {
            kinds.push(kind);
        }
    }
    let kind = kinds[usize::from(selector) % kinds.len()];
    let candidates = aircraft.traffic.iter().rev().filter(|packet| get_kind(packet) == kind);
    let packet = candidates.take(1 + usize::from(age)).last().unwrap().clone();
    let bytes = postcard::to_stdvec(&packet.message).unwrap();
    (packet, bytes)
}

/// Sends the messages that `input` describes from one liar, and returns how many were well-formed.
pub fn send_mutated_messages(aircraft: &mut Aircraft, input: &[u8]) -> usize {
    let Some((&liar_selector, mut input)) = input.split_first() else { return 0 };
    let liar = Process::from_index(usize::from(liar_selector) % LIAR_COUNT).unwrap();
    let mut message_count = 0;
    while let Some((&step, rest)) = input.split_first_chunk::<STEP_BYTES>() {
        let [kind, age, receiver, gap, clock, offset, removed_count, inserted_count] = step;
        let (inserted, rest) = rest.split_at(rest.len().min(usize::from(inserted_count % 16)));
        input = rest;
        let (template, mut bytes) = select_template(aircraft, kind, age % 16);
        let start = usize::from(offset) * bytes.len() / 256;
        bytes.splice(start..bytes.len().min(start + usize::from(removed_count % 16)), inserted.iter().copied());
        bytes.resize(MAX_MESSAGE_BYTES, 0);
        let Ok(message) = postcard::from_bytes::<Message>(&bytes) else { continue };
        let receiver = Process::from_index(usize::from(receiver % 26))
            .filter(|process| process.get_index() < gerrow_record::Topology::ONE_LANE.count_peers());
        let sent_ns = [i64::MIN, -1, 0, i64::MAX].get(usize::from(clock % 16)).copied();
        let (receiver, sent_ns) =
            (receiver.unwrap_or(template.receiver), sent_ns.unwrap_or(aircraft.get_frame_time_ns()));
        aircraft.send_packet(Packet { sender: liar, receiver, sent_ns, message, ..template });
        aircraft.run_for(i64::from(gap).pow(2) * 300);
        message_count += 1;
    }
    message_count
}

/// Runs one input with a command in flight. Panics if a node panics, if a safety clause is violated, or if the
/// aircraft does not fly and execute commands afterwards. Also returns the number of messages sent.
pub fn check_mutated_messages(input: &[u8]) -> (Aircraft, usize) {
    let mut aircraft = start_with_varied_traffic();
    aircraft.release_cargo("during");
    let message_count = send_mutated_messages(&mut aircraft, input);
    aircraft.set_altitude("after", 4000.0);
    aircraft.wait_until(50, |aircraft| aircraft.history.get_state("after") == Some(CommandState::Executed));
    assert_eq!(aircraft.history.list_executed_ids(), ["first", "second", "during", "after"]);
    assert_eq!(aircraft.run_frames(2), 0);
    (aircraft, message_count)
}

//! Framing, signing, parameters and `PING`.

#![expect(deprecated, reason = "MAVSDK answers `PING`")]

use std::time::Duration;

use gerrow_record::reference::{CUT_FUEL_VALVE, RELEASE_CARGO};
use mavlink::dialects::common::{COMMAND_LONG_DATA, MavCmd, MavMessage, PING_DATA};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::*;
use crate::port::framing::Reassembler;

fn count_frames(reassembler: &mut Reassembler, datagram: &[u8]) -> usize {
    reassembler.add_datagram(([0; 4], 1).into(), datagram).len()
}

#[test]
fn byte_stream_yields_every_frame_wherever_it_is_cut() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(612);
    for key in [None, Some(KEY)] {
        let mut setup = Setup::new(key);
        let encode_frame = |_| setup.encode_command(Command::Altitude(f32::from_bits(random.random())), 0);
        let stream: Vec<u8> = (0..1000).flat_map(encode_frame).collect();
        for length in (1..120).chain([stream.len()]) {
            let mut reassembler = Reassembler::default();
            let frame_count: usize = stream.chunks(length).map(|chunk| count_frames(&mut reassembler, chunk)).sum();
            assert_eq!(frame_count, 1000, "datagrams of {length} bytes");
        }
    }
}

#[test]
fn frame_whose_end_was_lost_delays_no_later_one() {
    let mut setup = Setup::new(Some(KEY));
    let truncated = setup.encode_command(Command::Altitude(3100.0), 0);
    let short = Client::new(255, None).encode_heartbeat(Duration::ZERO);
    for length in 0..truncated.len() - 13 {
        let mut reassembler = Reassembler::default();
        assert_eq!([&truncated[..length], &short].map(|datagram| count_frames(&mut reassembler, datagram)), [0, 1]);
    }
}

#[test]
fn message_of_another_dialect_neither_hides_a_frame_nor_yields_its_payload() {
    let frame = Client::new(255, None).encode_heartbeat(Duration::ZERO);
    for payload in [&[1, mavlink::MAV_STX_V2, 200, 0][..], &frame] {
        // AHRS2 of the dialect `ardupilotmega`.
        let header = [mavlink::MAV_STX_V2, payload.len() as u8, 0, 0, 0, 1, 1, 178, 0, 0];
        assert_eq!(count_frames(&mut Reassembler::default(), &[&header, payload, &[0, 0], &frame].concat()), 1);
    }
}

#[test]
fn unsigned_misdirected_and_old_frames_are_dropped() {
    let mut setup = Setup::new(Some(KEY));
    let (start_time, release) = (setup.gateway.get_time(), create_ticketless(RELEASE_CARGO));
    let encode_release = |key, time| Client::new(255, key).encode_command(time, release, 0);
    assert_eq!(setup.call_datagram(0, &encode_release(None, start_time)), []);
    assert_eq!(setup.call_datagram(0, &encode_release(Some(KEY), start_time - Duration::from_secs(1))), []);
    setup.gateway.advance_time(61_000);
    assert_eq!(setup.call_datagram(0, &encode_release(Some(KEY), start_time)), []);
    assert_eq!(setup.list_actions(), []);
    setup.gateway = TestGateway::new([0, 250, 0], Some(KEY), CommandPolicy::AllCommands);
    assert_eq!(setup.call_datagram(1, &encode_release(Some(KEY), start_time)), []);
    assert_eq!(setup.call_datagram(0, &encode_release(Some(KEY), start_time)), [ACCEPTED]);
}

#[test]
fn signed_acknowledgement_is_valid_after_a_later_frame_of_another_replica() {
    let mut setup = Setup::new(Some(KEY));
    let frame = setup.encode_command(create_ticketless(RELEASE_CARGO), 0);
    setup.deliver_datagram(1, &frame);
    setup.gateway.advance_time(700);
    let delayed = setup.gateway.take_datagrams();
    assert_eq!(setup.call_command(0, Command::Altitude(3100.0)), [ACCEPTED]);
    delayed.iter().for_each(|sent| setup.client.handle_datagram(setup.gateway.get_time(), &sent.bytes));
    assert_eq!(setup.collect_results(), [ACCEPTED]);
}

#[test]
fn ping_is_answered_and_the_port_numbers_its_own() {
    let mut setup = Setup::new(None);
    let request = PING_DATA { time_usec: 5, seq: 77, ..Default::default() };
    let frame = setup.client.encode_message(Duration::ZERO, &MavMessage::PING(request.clone()));
    setup.deliver_datagram(0, &frame);
    setup.create_request(CUT_FUEL_VALVE);
    assert_eq!(setup.client.pings.iter().map(|ping| ping.seq).collect::<Vec<_>>(), [0, 77, 1]);
    assert_eq!(setup.client.pings[1], PING_DATA { target_system: 255, target_component: 190, ..request });
}

/// Bug 1066.
#[test]
fn answers_to_pings_cause_no_further_pings_above_the_client_limit() {
    let (mut gateway, now) = (Setup::new(None).gateway, Duration::ZERO);
    let mut clients = Vec::from_iter((0..24).map(|_| Client::new(255, None)));
    for (udp_port, client) in (0..).zip(&mut clients) {
        gateway.handle_datagram(0, udp_port, &client.encode_heartbeat(now));
    }
    let answer_counts = [(); 2].map(|()| {
        gateway.advance_time(10);
        for sent in gateway.take_datagrams() {
            clients[usize::from(sent.udp_port)].handle_datagram(now, &sent.bytes);
        }
        let mut answer_count = 0;
        for (udp_port, client) in (0..).zip(&mut clients) {
            for answer in client.answer_pings(now) {
                gateway.handle_datagram(0, udp_port, &answer);
                answer_count += 1;
            }
        }
        answer_count
    });
    assert_eq!(answer_counts, [24, 0]);
}

#[test]
fn rearm_and_malformed_tickets_are_denied() {
    let mut setup = Setup::new(None);
    let release = create_ticketless(RELEASE_CARGO).create_message(0);
    let rearm = COMMAND_LONG_DATA { command: MavCmd::MAV_CMD_USER_2, param2: 2.0, ..release.clone() };
    let malformed = [-1.0, 1.5, 2e7, f32::INFINITY].map(|param7| COMMAND_LONG_DATA { param7, ..release.clone() });
    for message in malformed.into_iter().chain([rearm]) {
        let frame = setup.client.encode_message(Duration::ZERO, &MavMessage::COMMAND_LONG(message));
        assert_eq!(setup.call_datagram(0, &frame), [DENIED]);
    }
    assert_eq!(setup.list_actions(), []);
}

//! The sensor, the summaries of the lanes' state, and what surrounds every role.

use std::rc::Rc;

use gerrow_law::{Values, create_reference_law};
use gerrow_record::{Digest, Event, FRAME_NS, Frame, Note, Process};

use crate::config::NodeConfig;
use crate::config::Tuning;
use crate::context::Machine;
use crate::fixtures::*;
use crate::message::{Condition, Message};
use crate::node::{Action, Actuation, Node, Outbox, SensorDriver, SurfacesActuation};
use crate::sensor::Sensor;
use crate::{MILLISECOND_NS, OnboardNode};

struct ConstantSensor;

impl SensorDriver for ConstantSensor {
    fn read_values(&self, _frame: Frame) -> Option<Values> {
        Some(Values::default())
    }
}

#[test]
fn p4_sensor_samples_a_frame_once_and_only_on_a_verified_clock() {
    let (mut sensor, mut process) = (
        Sensor::new(Rc::new(ConstantSensor), gerrow_law::create_reference_law().get_description()),
        TestProcess::new(Process::SENSORS[0]),
    );
    for (frame, step_ns, expected) in [(FRAME, 0, 1), (FRAME, 1, 0), (FRAME - 1, 0, 0), (FRAME, 100 * FRAME_NS, 0)] {
        process.set_frame(frame);
        process.now_ns += step_ns;
        sensor.poll(&mut process.create_context());
        assert_eq!(process.take_messages(Process::CHANNELS[0]).len(), expected, "frame {frame}, step_ns {step_ns}");
    }
}

#[test]
fn p4_sender_is_ahead_beyond_2_ms() {
    let mut process = TestProcess::new(Process::SURFACES);
    let mut context = process.create_context();
    for (sender_lead_ns, expected) in [(2 * MILLISECOND_NS, false), (2 * MILLISECOND_NS + 1, true)] {
        context.sender_lead_ns = sender_lead_ns;
        assert_eq!(context.is_sender_ahead(), expected);
    }
}

#[test]
fn p4_driver_can_convert_the_deadline_of_an_output() {
    let (digest, output) = (Digest::GENESIS, Values::default());
    let mut actuation = Actuation::Surfaces(SurfacesActuation {
        fencing_token: 0,
        summary: create_record(FRAME, digest).create_summary(digest),
        output,
        deadline_ns: 7,
    });
    assert_eq!(actuation.get_deadline_mut(), Some(&mut 7));
}

#[test]
fn cleared_outbox_repeats_no_action() {
    let mut process = TestProcess::new(Process::CARGO);
    process.create_context().send_message([Process::GATEWAY], &Message::ClockHint);
    process.outbox.clear();
    assert!(process.outbox.actions.is_empty() && process.outbox.bytes.is_empty());
}

#[test]
fn hop_delay_is_valid_from_100_to_4000_us() {
    let is_valid = [99, 100, 4000, 4001]
        .map(|hop_delay_us| Tuning { hop_delay_us, ..Tuning::default() }.validate_ranges().is_ok());
    assert_eq!(is_valid, [false, true, true, false]);
}

/// Returns a node whose clock its witnesses have confirmed at the start of [`FRAME`].
fn start_node(process: Process) -> OnboardNode {
    let (now_ns, outbox) = (FRAME.get_start_ns(), &mut Outbox::default());
    let mut node = OnboardNode::new(
        NodeConfig { last_recorded_frame: Some(FRAME), ..create_config(process) },
        create_reference_law(),
        None,
        now_ns,
    );
    _ = node.poll(now_ns, outbox);
    for witness in get_keys(process).get_topology().iter_onboard() {
        for message in take_messages(outbox, witness) {
            let Message::ClockProbe { nonce, .. } = message else { continue };
            let reply = Message::ClockReply { nonce, synchronized: true, boot: BOOT };
            node.handle_datagram(now_ns, &encode_datagram(witness, process, now_ns, &reply), outbox);
        }
    }
    _ = node.poll(now_ns, outbox);
    node
}

#[test]
fn p2_heartbeat_proves_no_boot_without_the_gateway_s_challenge_and_the_device_s_reply() {
    let (mut node, now_ns, outbox) = (start_node(Process::CARGO), FRAME.get_start_ns(), &mut Outbox::default());
    for (sender, nonce) in [(Process::GATEWAY, 7), (Process::CHANNELS[0], 8)] {
        node.handle_datagram(
            now_ns,
            &encode_datagram(sender, Process::CARGO, 0, &Message::Challenge { nonce }),
            outbox,
        );
    }
    node.set_condition(Condition::RecordFailing, true);
    _ = node.poll(now_ns, outbox);
    let [Message::Heartbeat(heartbeat)] = &take_messages(outbox, Process::GATEWAY)[..] else {
        panic!("expected one heartbeat")
    };
    assert_eq!((heartbeat.nonce, heartbeat.synchronized, heartbeat.is_record_failing), (7, false, true));
}

#[test]
fn p4_only_a_lane_raises_a_computer_s_clock() {
    for (sender, is_raised) in [(Process::SURFACES, true), (Process::CHANNELS[1], false)] {
        let (channel, outbox) = (Process::CHANNELS[0], &mut Outbox::default());
        let datagram =
            encode_datagram(sender, channel, FRAME.get_start_ns(), &Message::ClockFloor { floor: FRAME + 100 });
        start_node(channel).handle_datagram(FRAME.get_start_ns(), &datagram, outbox);
        let jump = Event::Note { frame: FRAME + 101, note: Note::ClockJump };
        assert_eq!(outbox.actions.contains(&Action::Record(jump)), is_raised, "{sender}");
    }
}

#[test]
fn p4_lane_records_its_last_missed_frames_at_its_shutdown() {
    let mut outbox = Outbox::default();
    start_node(Process::SURFACES).shut_down((FRAME + 3).get_start_ns(), &mut outbox);
    let heartbeats = take_messages(&mut outbox, Process::GATEWAY);
    assert!(matches!(&heartbeats[..], [Message::Heartbeat(heartbeat)] if heartbeat.is_stopping));
    assert_eq!(outbox.actions, [Action::Record(Event::Missed { frame: FRAME + 1, count: 2 })]);
}

//! The link, clock and trigger faults around a scripted node.

use std::borrow::{Borrow, BorrowMut};

use gerrow_law::{SensorFlags, Setpoints, Values};
use gerrow_protocol::config::Fingerprint;
use gerrow_protocol::keys::derive_key_rings;
use gerrow_protocol::message::{
    Ancestry, ChainEntry, Command, CommandDelivery, Delivery, FrameInputs, FrameRecord, LogEntry, Message,
    SignedCommand,
};
use gerrow_protocol::node::{Action, Node, Outbox, TrafficClass, Wakeup};
use gerrow_protocol::wire::{Codec, decode_unauthenticated};
use gerrow_record::{CommandSpec, Digest, Event, FRAME_NS, Frame, Process, Sequence, reference};

use super::*;

const MILLISECOND_NS: i64 = 1_000_000;
const SENDER: Process = Process::CONTROLLERS[0];
const PAYLOAD: &[u8] = b"payload";

/// Emits `script` in its next poll, and asks for a poll one frame later.
#[derive(Default)]
struct ScriptedNode {
    script: Outbox,
    last_poll_ns: i64,
    received_count: usize,
}

impl Node for ScriptedNode {
    fn handle_datagram(&mut self, _: i64, _: &[u8], _: &mut Outbox) {
        self.received_count += 1;
    }

    fn poll(&mut self, now_ns: i64, outbox: &mut Outbox) -> Wakeup {
        for action in self.script.actions.drain(..) {
            match action {
                Action::Send { receiver, class, datagram } => {
                    outbox.send_datagram(receiver, class, &self.script.bytes[datagram])
                }
                action => outbox.actions.push(action),
            }
        }
        self.last_poll_ns = now_ns;
        Wakeup { deadline_ns: now_ns + FRAME_NS, on_background: false }
    }

    fn shut_down(&mut self, _: i64, _: &mut Outbox) {}
}

type TestNode = FaultyNode<ScriptedNode>;

fn create_node(state: FaultState) -> TestNode {
    let mut node = FaultyNode::new(ScriptedNode::default(), SENDER, 1);
    node.set_fault_state(0, state);
    node
}

fn create_node_on_bus(bus: LinkConditions) -> TestNode {
    create_node(FaultState { bus, ..FaultState::default() })
}

fn get_inner(node: &TestNode) -> &ScriptedNode {
    node.borrow()
}

fn get_script(node: &mut TestNode) -> &mut Outbox {
    &mut BorrowMut::<ScriptedNode>::borrow_mut(node).script
}

fn create_codec(process: Process) -> Codec {
    Codec {
        keys: derive_key_rings(b"test", 0, gerrow_record::Topology::ONE_LANE)[process.get_index()].clone(),
        fingerprint: Fingerprint::default(),
    }
}

fn poll_node(node: &mut TestNode, host_ns: i64) -> (Outbox, i64) {
    let mut outbox = Outbox::default();
    let deadline_ns = node.poll(host_ns, &mut outbox).deadline_ns;
    (outbox, deadline_ns)
}

fn list_datagrams(outbox: &Outbox) -> Vec<Vec<u8>> {
    let get_bytes = |action: &Action| match action {
        Action::Send { datagram, .. } => Some(outbox.bytes[datagram.clone()].to_vec()),
        _ => None,
    };
    outbox.actions.iter().filter_map(get_bytes).collect()
}

fn send_payload(node: &mut TestNode, host_ns: i64, receiver: Process) -> Outbox {
    get_script(node).send_datagram(receiver, TrafficClass::Prompt, PAYLOAD);
    poll_node(node, host_ns).0
}

/// Sends one datagram each millisecond, and returns whether each was lost.
fn sample_losses(bus: LinkConditions, datagram_count: i64) -> Vec<bool> {
    let mut node = create_node_on_bus(bus);
    let is_lost =
        |index| list_datagrams(&send_payload(&mut node, index * MILLISECOND_NS, Process::SURFACES)).is_empty();
    (0..datagram_count).map(is_lost).collect()
}

#[test]
fn counters_match_the_datagrams_that_were_lost() {
    let mut node = create_node_on_bus(LinkConditions { loss: 0.01, ..LinkConditions::default() });
    let mut outbox = Outbox::default();
    for index in 0..100_000 {
        get_script(&mut node).send_datagram(Process::SURFACES, TrafficClass::Prompt, PAYLOAD);
        let _ = node.poll(index * MILLISECOND_NS, &mut outbox);
    }
    node.shut_down(100_000 * MILLISECOND_NS, &mut outbox);
    let sum_counter = |expected_name: &str| -> u64 {
        let get_increment = |action: &Action| match action {
            Action::Record(Event::Counter { name, increment }) if name == expected_name => *increment,
            _ => 0,
        };
        outbox.actions.iter().map(get_increment).sum()
    };
    let lost_count = 100_000 - list_datagrams(&outbox).len() as u64;
    assert!((850..1150).contains(&lost_count), "{lost_count} of 100000 lost");
    assert_eq!((sum_counter("datagrams.sent"), sum_counter("datagrams.dropped")), (100_000, lost_count));
}

#[test]
fn local_receiver_gets_each_datagram_when_a_remote_one_is_sent_it() {
    let bus =
        LinkConditions { loss: 0.1, duplicate: 0.1, delay_ms: 0.25, jitter_ms: 0.25, ..LinkConditions::default() };
    let local_receivers = [Process::SURFACES].into_iter().collect();
    let (mut remote_sender, mut receiver) = (create_node_on_bus(bus), ScriptedNode::default());
    let mut local_sender = create_node(FaultState { bus, local_receivers, ..FaultState::default() });
    let mut arrivals = EarlyArrivals::new(Process::SURFACES);
    for _ in 0..100 {
        assert!(list_datagrams(&send_payload(&mut remote_sender, 0, Process::SURFACES)).is_empty());
        let datagrams = list_datagrams(&send_payload(&mut local_sender, 0, Process::SURFACES));
        assert!(datagrams.iter().all(|datagram| arrivals.hold_datagram(datagram)));
    }
    let (mut host_ns, mut sent_count) = (0, 0);
    while host_ns < FRAME_NS {
        let (outbox, deadline_ns) = poll_node(&mut remote_sender, host_ns);
        sent_count += list_datagrams(&outbox).len();
        assert_eq!(arrivals.poll_node(&mut receiver, host_ns, &mut Outbox::default()).deadline_ns, deadline_ns);
        assert_eq!(receiver.received_count, sent_count);
        host_ns = deadline_ns;
    }
    assert!(sent_count > 80 && !arrivals.hold_datagram(PAYLOAD));
}

#[test]
fn bursts_have_the_mean_loss_and_the_mean_length() {
    let losses =
        sample_losses(LinkConditions { loss: 0.1, loss_burst_ms: 50.0, ..LinkConditions::default() }, 1_000_000);
    let lost_count = losses.iter().filter(|&&is_lost| is_lost).count();
    let burst_count = losses.windows(2).filter(|pair| pair == &[false, true]).count();
    assert!((90_000..110_000).contains(&lost_count), "{lost_count} of 1000000 lost");
    assert!((45..56).contains(&(lost_count / burst_count)), "{lost_count} lost in {burst_count} bursts");
}

#[test]
fn ground_link_sends_at_its_rate_in_ip_bytes_and_queues_one_second() {
    let conditions = LinkConditions { rate_kbit_s: Some(8.0), delay_ms: 500.0, ..LinkConditions::default() };
    let mut link = GroundLinkEmulator::new(0, 0);
    for direction in [gerrow_relay::Direction::FromAircraft, gerrow_relay::Direction::ToAircraft] {
        let mut arrivals_ms = Vec::new();
        for _ in 0..20 {
            link.transmit_packet(0, &conditions, direction, &[0; 222], |_, time_ns| {
                arrivals_ms.push(time_ns / 1_000_000)
            });
        }
        assert_eq!(arrivals_ms, [750, 1000, 1250, 1500, 1750]);
    }
}

#[test]
fn duplicates_are_corrupted_independently() {
    let mut node = create_node_on_bus(LinkConditions { duplicate: 1.0, corrupt: 1.0, ..LinkConditions::default() });
    let [first, second] = &list_datagrams(&send_payload(&mut node, 0, Process::SURFACES))[..] else {
        panic!("expected 2 datagrams")
    };
    assert!(first != PAYLOAD && second != PAYLOAD && first != second);
}

#[test]
fn delayed_datagram_is_released_at_the_deadline() {
    let bus = LinkConditions { delay_ms: 3.0, jitter_ms: 1.0, ..LinkConditions::default() };
    let mut node = create_node_on_bus(bus);
    assert!(list_datagrams(&send_payload(&mut node, 0, Process::SURFACES)).is_empty());
    let (_, deadline_ns) = poll_node(&mut node, 1);
    assert!((3 * MILLISECOND_NS..4 * MILLISECOND_NS).contains(&deadline_ns));
    assert_eq!(list_datagrams(&poll_node(&mut node, deadline_ns).0), [PAYLOAD]);
}

#[test]
fn partition_blocks_only_its_peers_and_directions() {
    let mut incoming = Outbox::default();
    create_codec(Process::SURFACES).send_message(0, [SENDER], TrafficClass::Prompt, &Message::ClockHint, &mut incoming);
    for one_way in [false, true] {
        let mut state = FaultState::default();
        state.add_partition([Process::SURFACES], one_way);
        let mut node = create_node(state);
        node.handle_datagram(0, &incoming.bytes, &mut Outbox::default());
        assert_eq!(get_inner(&node).received_count, usize::from(one_way));
        assert!(list_datagrams(&send_payload(&mut node, 0, Process::SURFACES)).is_empty());
        assert_eq!(list_datagrams(&send_payload(&mut node, 0, Process::CARGO)), [PAYLOAD]);
    }
}

#[test]
fn clock_steps_once_and_keeps_its_offset_after_the_fault() {
    let clock_faults = vec![ClockFault { occurrence: 1, step_ms: -5.0, drift_ppm: 1000.0 }];
    let state = FaultState { clock_faults, ..FaultState::default() };
    let mut node = create_node(state.clone());
    node.set_fault_state(500 * MILLISECOND_NS, FaultState { byzantine: Some(ByzantineMode::Late), ..state });
    let (_, deadline_ns) = poll_node(&mut node, 1000 * MILLISECOND_NS);
    assert_eq!(get_inner(&node).last_poll_ns, 996 * MILLISECOND_NS);
    let overshoot_ns = node.convert_to_local_ns(deadline_ns) - 1016 * MILLISECOND_NS;
    assert!((0..10).contains(&overshoot_ns), "the deadline is off by {overshoot_ns} ns");

    node.set_fault_state(2000 * MILLISECOND_NS, FaultState::default());
    assert_eq!(node.convert_to_local_ns(9000 * MILLISECOND_NS), 8997 * MILLISECOND_NS);
}

/// Returns a controller that will log and deliver a cargo release, and then deliver frame 0.
fn create_delivering_controller(point: TriggerPoint) -> TestNode {
    let trigger = Some(CommandTrigger { occurrence: 1, point, signal: TriggerSignal::Stop });
    let mut node = create_node(FaultState { trigger, ..FaultState::default() });
    let spec = CommandSpec { id: "cargo".parse().unwrap(), action: reference::RELEASE_CARGO, value: <_>::default() };
    let (id, frame) = (Some(spec.id.clone()), Frame(0));
    let body = Command {
        spec,
        sequence: Sequence(1),
        expiry: Frame(9),
        predecessor: None,
        ancestry: Ancestry::Version2,
        version: 1,
        is_last_version: true,
        released_frame_count: 0,
        incarnation: Default::default(),
    };
    let command = SignedCommand::new(&create_codec(Process::GATEWAY).keys, body);
    let record = FrameRecord {
        retained: <_>::default(),
        telemetry: <_>::default(),
        frame,
        parent: Digest::GENESIS,
        inputs: FrameInputs::default(),
        state_digest: Digest::GENESIS,
        setpoints: Setpoints { altitude_m: 0.0, heading_deg: 0.0, airspeed_m_s: 0.0 }.into(),
        epoch: Default::default(),
        is_ordinary: false,
        setpoint_history: Default::default(),
        output: Values::default(),
        sensor_flags: SensorFlags::default(),
        selected_sample: Default::default(),
    };
    let (codec, script) = (create_codec(SENDER), get_script(&mut node));
    // The variant index and the fields of the protocol's private `Stored::ChainV5`.
    let stored_entry = (6_u8, ChainEntry::Signed(LogEntry { command: command.clone(), receipt: None }));
    script.actions.push(Action::Append(postcard::to_stdvec(&stored_entry).unwrap()));
    script.record_event(Event::Sent { frame, id });
    let message = Message::CommandDelivery(CommandDelivery { frame, command, tags: [None; 3] });
    codec.send_message(0, [Process::CARGO], TrafficClass::Prompt, &message, script);
    script.record_event(Event::Sent { frame, id: None });
    let message = Message::Delivery(Delivery { record, proofs: Default::default() });
    codec.send_message(0, [Process::SURFACES], TrafficClass::Prompt, &message, script);
    node
}

const ALL_STEPS: [&str; 5] = ["log", "command event", "command", "frame event", "frame"];

fn list_steps(outbox: &Outbox) -> Vec<&'static str> {
    let name_step = |action: &Action| match action {
        Action::Append(_) => Some("log"),
        Action::Record(Event::Sent { id, .. }) => Some(if id.is_some() { "command event" } else { "frame event" }),
        Action::Send { datagram, .. } => match decode_unauthenticated(&outbox.bytes[datagram.clone()])?.1 {
            Message::CommandDelivery(_) => Some("command"),
            _ => Some("frame"),
        },
        _ => None,
    };
    outbox.actions.iter().filter_map(name_step).collect()
}

#[test]
fn f2_trigger_cuts_at_each_point_and_resumes_with_the_rest() {
    for (point, cut_index) in TriggerPoint::ALL.into_iter().zip([0, 1, 3]) {
        let mut node = create_delivering_controller(point);
        assert_eq!(list_steps(&poll_node(&mut node, 0).0), ALL_STEPS[..cut_index]);
        assert!(list_steps(&poll_node(&mut node, 1).0).is_empty());
        assert_eq!(node.take_fired_trigger().map(|trigger| trigger.point), Some(point));
        assert_eq!(list_steps(&poll_node(&mut node, FRAME_NS - 1).0), ALL_STEPS[cut_index..]);
        assert_eq!(node.take_fired_trigger(), None);
    }
}

#[test]
fn p4_resumed_controller_does_not_deliver_after_a_deadline() {
    for (resume_ns, step_count) in [(FRAME_NS, 3), (6 * FRAME_NS - 1, 3), (6 * FRAME_NS, 1)] {
        let mut node = create_delivering_controller(TriggerPoint::BeforeLogging);
        poll_node(&mut node, 0);
        node.take_fired_trigger();
        assert_eq!(list_steps(&poll_node(&mut node, resume_ns).0), ALL_STEPS[..step_count]);
    }
}

#[test]
fn invalid_link_value_is_named() {
    let error = LinkConditions { jitter_ms: f64::NAN, ..LinkConditions::default() }.validate_ranges("bus");
    assert_eq!(error, Err("bus.jitter_ms is NaN; expected 0 to 600000".to_owned()));
}

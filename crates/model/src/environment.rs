//! The harness's environment for the search: fixed delays, and a network whose datagrams arrive one step at a time.

use std::collections::VecDeque;
use std::rc::Rc;

use gerrow_harness::{Boot, Datagram, DeviceMessage, Environment};
use gerrow_protocol::message::Message;
use gerrow_protocol::node::TrafficClass;
use gerrow_protocol::wire::decode_unauthenticated;
use gerrow_record::{Process, ProcessSet, TimedEvent};
use gerrow_uplink::CommandRecord;

use crate::HOP_NS;
use crate::adversary::Adversary;
use crate::event_log::{EventLog, LogItem};
use crate::node::SharedNode;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Traffic {
    Frame,
    Command,
    Heartbeat,
    Clock,
    Forgery,
}

impl Traffic {
    fn classify_message(message: &Message) -> Self {
        use Message::*;
        match message {
            ClockProbe { .. } | ClockReply { .. } | ClockFloor { .. } | ClockHint => Self::Clock,
            Heartbeat(_) | Challenge { .. } | GroundProbe { .. } | ObservationRequest { .. } => Self::Heartbeat,
            Sample(_) | SampleRequest | Exchange(_) | Vote(_) | Delivery(_) | LaneState(_) => Self::Frame,
            Status(_) | StatusRequest | StateRequest { .. } | StateChunk(_) => Self::Frame,
            _ => Self::Command,
        }
    }
}

#[derive(Clone, Hash)]
pub struct Packet {
    pub sender: Process,
    pub receiver: Process,
    pub class: TrafficClass,
    pub traffic: Traffic,
    pub bytes: Rc<[u8]>,
}

/// The link directions from each of `senders` to each of `receivers`.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Links {
    pub senders: ProcessSet,
    pub receivers: ProcessSet,
}

#[derive(Clone)]
pub struct ExploredEnvironment {
    /// By arrival time, and then in the order of sending.
    pub in_flight: VecDeque<(i64, Packet)>,
    /// The links that lose every datagram but a forgery, each up to a time.
    pub outages: Vec<(Links, i64)>,
    pub adversary: Rc<Adversary>,
    pub is_adversary_listening: bool,
    pub is_eavesdrop_due: bool,
    pub log: EventLog,
}

impl ExploredEnvironment {
    pub fn schedule_arrival(&mut self, arrival_ns: i64, packet: Packet) {
        let index = self.in_flight.partition_point(|&(other_ns, _)| other_ns <= arrival_ns);
        self.in_flight.insert(index, (arrival_ns, packet));
    }

    pub fn take_packet(&mut self) -> Packet {
        self.in_flight.pop_front().expect("the next step is an arrival").1
    }

    /// Skips the datagrams that are lost in any case, which keeps the search from branching on them.
    pub fn find_next_arrival_ns(&mut self) -> Option<i64> {
        let is_lost = |(arrival_ns, packet): &mut (i64, Packet)| {
            let is_affected =
                |links: &Links| links.senders.has_any(packet.sender) && links.receivers.has_any(packet.receiver);
            packet.traffic != Traffic::Forgery
                && self.outages.iter().any(|(links, end_ns)| *arrival_ns < *end_ns && is_affected(links))
        };
        while self.in_flight.pop_front_if(is_lost).is_some() {}
        self.in_flight.front().map(|&(arrival_ns, _)| arrival_ns)
    }
}

impl Environment for ExploredEnvironment {
    type Node = SharedNode;

    fn create_node(&mut self, boot: Boot) -> SharedNode {
        SharedNode::new(boot)
    }

    fn transmit_datagram(&mut self, now_ns: i64, datagram: Datagram, _deliver: impl FnMut(Datagram, i64)) {
        let Datagram { sender, receiver, class, bytes } = datagram;
        let (_, message) = decode_unauthenticated(bytes).expect("every datagram decodes");
        let traffic = Traffic::classify_message(&message);
        if self.is_adversary_listening {
            self.is_eavesdrop_due |= Rc::make_mut(&mut self.adversary).observe_message(sender, message);
        }
        self.schedule_arrival(now_ns + HOP_NS, Packet { sender, receiver, class, traffic, bytes: bytes.into() });
    }

    fn draw_device_delays_ns(&mut self, _message: &mut DeviceMessage) -> Vec<i64> {
        vec![0]
    }

    fn observe_event(&mut self, event: TimedEvent) {
        self.log.push_item(LogItem::Event(event));
    }

    fn observe_record(&mut self, record: &CommandRecord) {
        self.log.push_item(LogItem::Record(record.clone()));
    }
}

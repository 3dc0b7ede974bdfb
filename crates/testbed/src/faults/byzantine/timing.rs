//! The modes that lie by when and how often they send: `late`, `replay` and `babble`.

use gerrow_protocol::EXECUTION_WINDOW_FRAMES;
use gerrow_protocol::config::BootId;
use gerrow_protocol::message::{Delivery, Message, Proof, Sample};
use gerrow_protocol::node::{Action, Outbox};
use gerrow_protocol::wire::MAX_DATAGRAM_BYTES;
use gerrow_record::{FRAME_NS, Role};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Adversary, Envelope, Episode, Treatment};
use crate::faults::ByzantineMode;
use crate::faults::link::DelayedDatagram;

/// There are two bursts in a frame.
const BABBLE_BURST_DATAGRAMS: usize = 150;

/// How far before or after a deadline a late message is sent.
const DEADLINE_MARGIN_NS: i64 = 300_000;

impl Adversary {
    pub(super) fn inject_messages(&mut self, episode: Episode, outbox: &mut Outbox) {
        match episode.mode {
            ByzantineMode::Forge => self.send_forgeries(outbox),
            ByzantineMode::Replay => self.replay_messages(outbox),
            ByzantineMode::Babble => self.send_burst(episode, outbox),
            ByzantineMode::WrongOutput | ByzantineMode::CorruptState | ByzantineMode::Equivocate => {
                self.deliver_without_votes(episode, outbox)
            }
            _ => {}
        }
    }

    /// Holds a message until just before or after a deadline. The cutoffs inside a frame follow the measured delay,
    /// so other messages get a random time, and a request for repair can release them all.
    pub(super) fn delay_message(&mut self, episode: Episode, envelope: &Envelope, outbox: &mut Outbox) -> Treatment {
        if matches!(envelope.message, Message::Delivery(_)) && episode.withholds_commands() {
            return Treatment::Unchanged;
        }
        let frame_end_ns = FRAME_NS - self.get_frame_time_ns().rem_euclid(FRAME_NS);
        let margin_ns = self.generator.random_range(-DEADLINE_MARGIN_NS..DEADLINE_MARGIN_NS);
        let delay_ns = match (&envelope.message, self.generator.random_range(0..4)) {
            (Message::CommandDelivery(_), _) | (Message::Binding(_), 0) => {
                frame_end_ns + EXECUTION_WINDOW_FRAMES as i64 * FRAME_NS + margin_ns
            }
            (_, 1) => frame_end_ns + margin_ns,
            (_, 2) => self.generator.random_range(0..FRAME_NS / 5),
            _ => self.generator.random_range(0..frame_end_ns),
        };
        self.transmitter.send_envelope(envelope, outbox);
        if let Some(Action::Send { receiver, class, datagram }) = outbox.actions.pop() {
            let bytes = outbox.bytes[datagram].to_vec();
            self.delayed.push_datagram(DelayedDatagram { due_ns: self.now_ns + delay_ns, receiver, class, bytes });
        }
        Treatment::Withheld
    }

    fn replay_messages(&mut self, outbox: &mut Outbox) {
        let frame = self.get_frame();
        let chosen = self.observations.sent.iter().choose_multiple(&mut self.generator, 4);
        for mut envelope in Vec::from_iter(chosen.into_iter().cloned()) {
            // Half are exact copies, and the others present the old contents as current.
            if self.draw_boolean() {
                envelope.sent_ns = self.get_frame_time_ns();
                let keys = self.transmitter.get_keys();
                match &mut envelope.message {
                    Message::Sample(sample) => *sample = Sample::new(keys, frame, sample.values.clone()),
                    Message::Exchange(exchange) => exchange.frame = frame,
                    Message::Delivery(delivery) => delivery.record.frame = frame,
                    Message::CommandDelivery(delivery) => delivery.frame = frame,
                    _ => {}
                }
            }
            self.send_envelope(&envelope, outbox);
        }
        // Another process's message, under this one's MAC.
        if let Some(message) = self.observations.received.iter().choose(&mut self.generator).cloned() {
            let receiver = self.draw_peer();
            self.send_message(&[receiver], message, outbox);
        }
    }

    /// Half of a burst goes to one peer, to fill its receive buffer. Most of it is authentic and asks for work.
    fn send_burst(&mut self, episode: Episode, outbox: &mut Outbox) {
        let target = self.select_peer(episode.variant);
        let entry = self.forge_entry(self.get_frame());
        let record = self.forge_base_record(self.get_frame());
        let state_digest = record.state_digest;
        let proofs = [(); 3].map(|()| Some(Proof([self.forge_tag(); 3].into())));
        for _ in 0..BABBLE_BURST_DATAGRAMS {
            let receiver = if self.draw_boolean() { target } else { self.draw_peer() };
            let nonce = self.generator.random();
            let message = match (self.generator.random_range(0..8), receiver.get_role()) {
                (0, _) => {
                    let mut bytes = vec![0; self.generator.random_range(1..=MAX_DATAGRAM_BYTES)];
                    self.generator.fill(&mut bytes[..]);
                    self.send_bytes(receiver, &bytes, outbox);
                    continue;
                }
                // These two ask the receiver to check tags or signatures.
                (1 | 5.., Role::Surfaces) => {
                    Message::Delivery(Delivery { record: record.clone(), proofs: proofs.clone() })
                }
                (1, _) => Message::Entry(entry.clone()),
                (2 | 3, Role::Channel(_)) => Message::StateRequest { state_digest, chunk_mask: u64::MAX },
                (2, Role::Surfaces) => Message::StatusRequest,
                (2 | 3, _) => Message::HeadRequest { nonce, below: None },
                (4, _) => Message::ClockProbe { nonce, boot: BootId(nonce.to_le_bytes()) },
                _ => self.observations.sent.back().map_or(Message::StatusRequest, |envelope| envelope.message.clone()),
            };
            self.send_message(&[receiver], message, outbox);
        }
    }
}

//! Authenticates lies, and records them for the checker.

use std::collections::VecDeque;
use std::sync::Arc;

use gerrow_harness::describe_message;
use gerrow_protocol::config::NodeConfig;
use gerrow_protocol::keys::{KeyRing, hash_value};
use gerrow_protocol::message::{FrameRecord, Message, Proof, Vote};
use gerrow_protocol::node::{Outbox, TrafficClass};
use gerrow_protocol::wire::Codec;
use gerrow_record::{Digest, Event, Role};

use super::observations::push_bounded;
use super::{Envelope, FaultyLaw};

/// Covers the distinct statements of several frames. An older one is recorded again, which is harmless.
const RECORDED_DIGEST_COUNT: usize = 64;

pub struct Transmitter {
    pub codec: Codec,
    law: Arc<FaultyLaw>,
    recorded_digests: VecDeque<Digest>,
}

impl Transmitter {
    pub fn new(config: &NodeConfig, law: Arc<FaultyLaw>) -> Self {
        let codec = Codec { keys: config.keys.clone(), fingerprint: config.fingerprint };
        Self { codec, law, recorded_digests: VecDeque::new() }
    }

    pub fn get_keys(&self) -> &KeyRing {
        &self.codec.keys
    }

    pub fn create_vote(&self, record: FrameRecord, repair_round: u8) -> Vote {
        Vote { proof: Proof::new(self.get_keys(), record.compute_digest()), record, repair_round }
    }

    /// Notes that the message's event is in the record. Returns whether it has one that was not.
    pub fn mark_recorded(&mut self, message: &Message) -> bool {
        let digest = match (self.get_keys().get_process().get_role(), message) {
            (Role::Sensor(_), Message::Sample(sample)) => hash_value(&(sample.frame, &sample.values)),
            (Role::Channel(_), Message::Vote(vote)) => vote.record.compute_digest(),
            (Role::Channel(_), Message::Binding(binding)) => binding.command.compute_binding_digest(binding.frame),
            _ => return false,
        };
        let is_new = !self.recorded_digests.contains(&digest);
        if is_new {
            push_bounded(&mut self.recorded_digests, digest, RECORDED_DIGEST_COUNT);
        }
        is_new
    }

    /// A lie can become part of an applied record or a binding, which the checker then traces to its author.
    pub fn send_envelope(&mut self, envelope: &Envelope, outbox: &mut Outbox) {
        let Envelope { receiver, sent_ns, message } = envelope;
        if let Some(mut event) = self.mark_recorded(message).then(|| describe_message(message)).flatten() {
            if let (Event::Vote { inputs, .. }, Message::Vote(vote)) = (&mut event, message) {
                inputs.samples = self.law.find_samples(&vote.record).unwrap_or_default();
            }
            outbox.record_event(event);
        }
        // Channels ignore a sensor's exchange, but a lying channel can replay it with the sensor's valid tags.
        if let (Role::Sensor(_), Message::Exchange(exchange)) = (self.get_keys().get_process().get_role(), message) {
            let events =
                exchange.samples.iter().flatten().flat_map(|sample| describe_message(&Message::Sample(sample.clone())));
            events.for_each(|event| outbox.record_event(event));
        }
        self.codec.send_message(*sent_ns, [*receiver], TrafficClass::Prompt, message, outbox);
    }
}

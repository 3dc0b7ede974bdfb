//! Invents messages: each is plausible but for the part that the process has no right or no key to make.

use gerrow_law::{FieldList, Law, MAX_FIELD_COUNT, SensorFlags, Values};
use gerrow_protocol::config::BootId;
use gerrow_protocol::keys::{SignatureBytes, Tag};
use gerrow_protocol::message::{
    Ancestry, Binding, CertifiedRecord, ChainEntry, Command, CommandDelivery, Delivery, Exchange, FrameInputs,
    FrameRecord, LaneState, Lock, LogEntry, Message, Outcome, Receipt, RecordRequest, RoleReport, STATE_CHUNK_BYTES,
    Sample, SettledBelow, SignedCommand, StateChunk, Status,
};
use gerrow_protocol::node::Outbox;
use gerrow_record::{CommandAction, CommandId, CommandSpec, Digest, Epoch, Frame, Process, Role, Sequence};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::Adversary;

const EXTREME_INTEGERS: [u64; 6] = [0, 1, u32::MAX as u64, i64::MAX as u64, u64::MAX - 1, u64::MAX];
const EXTREME_FLOATS: [f32; 6] = [f32::NAN, f32::INFINITY, f32::NEG_INFINITY, f32::MAX, -0.0, 1e-45];
const COMPUTERS_AND_GATEWAY: [Process; 6] = {
    let [first, second, third, fourth, fifth] = Process::COMPUTERS;
    [first, second, third, fourth, fifth, Process::GATEWAY]
};

impl Adversary {
    /// Sends one message that the role really sends, and one of any kind.
    pub(super) fn send_forgeries(&mut self, outbox: &mut Outbox) {
        let role_kinds: &[u8] = match self.process.get_role() {
            Role::Channel(_) => &[1, 2, 2, 4, 5, 7, 8, 9],
            Role::Controller(_) => &[3, 4, 6, 8, 10, 11],
            _ => &[0],
        };
        for kind in [self.draw_element(role_kinds), self.generator.random_range(0..=14)] {
            let (receivers, message) = self.forge_message(kind);
            let receiver_subset: Vec<_> =
                receivers.iter().copied().filter(|_| self.generator.random_ratio(3, 4)).collect();
            self.send_message(&receiver_subset, message, outbox);
        }
    }

    /// Returns a message of the given kind, with the processes that handle that kind.
    fn forge_message(&mut self, kind: u8) -> (&'static [Process], Message) {
        let frame = self.forge_frame();
        match kind {
            0 => (&Process::CHANNELS, Message::Sample(self.forge_sample(frame))),
            1 => {
                let parent = self.draw_boolean().then(|| self.forge_record(frame - 1));
                let parent = parent.map(|record| record.create_derivation(record.compute_digest()));
                let samples = [(); 3].map(|()| Some(self.forge_sample(frame)));
                (
                    &Process::CHANNELS,
                    Message::Exchange(Exchange { frame, parent, samples, is_request: self.draw_boolean() }),
                )
            }
            2 => {
                let (record, repair_round) = (self.forge_record(frame), self.draw_element(&[0, 1, u8::MAX]));
                (&Process::CONTROLLERS, Message::Vote(self.transmitter.create_vote(record, repair_round)))
            }
            3 => {
                let vote = self.transmitter.create_vote(self.forge_base_record(frame), 0);
                let delivery =
                    Delivery { record: self.forge_record(frame), proofs: [(); 3].map(|()| Some(vote.proof.clone())) };
                (self.get_lanes(), Message::Delivery(delivery))
            }
            4 => {
                let state = LaneState { lock: self.forge_lock(frame), ..LaneState::default() };
                (self.get_lanes(), Message::LaneState(Box::new(state)))
            }
            5 => {
                let command = self.forge_command();
                (
                    &COMPUTERS_AND_GATEWAY[3..],
                    Message::Binding(Binding::new(self.transmitter.get_keys(), frame, command)),
                )
            }
            6 => {
                let command = self.forge_command();
                let Binding { command, tag, .. } = Binding::new(self.transmitter.get_keys(), frame, command);
                (
                    &Process::ACTUATORS,
                    Message::CommandDelivery(CommandDelivery { frame, command, tags: [Some(tag); 3] }),
                )
            }
            7 => {
                let settled_below = SettledBelow::new(self.transmitter.get_keys(), Sequence(u64::MAX));
                (&Process::CHANNELS, Message::Uplink { command: self.forge_command(), settled_below })
            }
            8 => (&COMPUTERS_AND_GATEWAY, Message::Entry(self.forge_entry(frame))),
            9 => (&Process::CHANNELS, Message::StateChunk(self.forge_chunk())),
            10 => (
                &Process::ACTUATORS,
                Message::Inquiry { command: self.forge_command(), invalidation: Some(Default::default()) },
            ),
            11 => {
                let marks = Box::new([self.forge_command().body.compute_mark()].into_iter().collect());
                (&[Process::GATEWAY], Message::RecordRequest(RecordRequest { marks, with_ancestors: true }))
            }
            12 => {
                let entries = Box::new([ChainEntry::Signed(self.forge_entry(frame))].into_iter().collect());
                (&COMPUTERS_AND_GATEWAY[3..], Message::Records(entries))
            }
            13 => (&Process::COMPUTERS, Message::ClockFloor { floor: frame + 1000 }),
            _ => {
                let status = Status {
                    frame,
                    repair_round: self.generator.random(),
                    lock: self.forge_lock(frame),
                    deliveries: Default::default(),
                };
                (&Process::COMPUTERS, Message::Status(status))
            }
        }
    }

    /// Falsifies the replies that only the state machine can address, since they repeat a nonce.
    pub(super) fn falsify_report(&mut self, message: &mut Message) {
        match message {
            Message::Heartbeat(heartbeat) => match &mut heartbeat.report {
                RoleReport::Controller { excluded_channels, head_sequences, .. } => {
                    (*excluded_channels, *head_sequences) =
                        (u8::MAX, [Sequence(self.draw_element(&EXTREME_INTEGERS)); 4])
                }
                RoleReport::Channel { recent_votes, .. } => *recent_votes = self.generator.random(),
                _ => heartbeat.boot = BootId(self.generator.random()),
            },
            Message::Heads { marks, .. } => {
                **marks = [self.forge_command().body.compute_mark()].into_iter().collect();
            }
            Message::Records(entries) => {
                **entries = [ChainEntry::Signed(self.forge_entry(self.get_frame()))].into_iter().collect();
            }
            _ => {}
        }
    }

    fn forge_frame(&mut self) -> Frame {
        match self.generator.random_range(0..8) {
            0 => Frame(self.draw_element(&EXTREME_INTEGERS)),
            1 => self.get_frame() + 1,
            2 => self.get_frame() - 1,
            _ => self.get_frame(),
        }
    }

    pub(super) fn forge_tag(&mut self) -> Tag {
        Tag(self.generator.random())
    }

    pub(super) fn forge_id(&mut self) -> CommandId {
        format!("forged-{:08x}", self.generator.random::<u32>()).try_into().expect("15 bytes are a valid ID")
    }

    /// The base point and a scalar below the group order make the receiver run the whole verification.
    pub(super) fn forge_signature(&mut self) -> SignatureBytes {
        let (mut base_point, mut scalar) = ([0x66; 32], self.generator.random::<[u8; 32]>());
        (base_point[0], scalar[31]) = (0x58, scalar[31] & 0x0f);
        SignatureBytes([base_point, scalar])
    }

    fn forge_values(&mut self) -> Values {
        if self.generator.random_ratio(1, 4) {
            let field_count = self.generator.random_range(0..=MAX_FIELD_COUNT);
            return (0..field_count).map(|_| self.draw_element(&EXTREME_FLOATS)).collect();
        }
        let fields = &self.law.get_description().sensor_fields;
        let draw_number =
            |field: &gerrow_law::Field| field.min + field.get_span() * f64::from(self.generator.random::<f32>());
        fields.encode_numbers(fields.iter().map(draw_number))
    }

    fn forge_sample(&mut self, frame: Frame) -> Sample {
        let values = self.forge_values();
        Sample::new(self.transmitter.get_keys(), frame, values)
    }

    /// Returns the latest real record, moved to `frame` as its successor if it is older.
    pub(super) fn forge_base_record(&self, frame: Frame) -> FrameRecord {
        let description = self.law.get_description();
        match &self.observations.record {
            Some(record) if record.frame == frame => record.clone(),
            Some(record) => FrameRecord { frame, parent: record.compute_digest(), ..record.clone() },
            None => FrameRecord {
                retained: <_>::default(),
                telemetry: <_>::default(),
                frame,
                parent: Digest::GENESIS,
                inputs: FrameInputs::default(),
                state_digest: Digest::GENESIS,
                setpoints: description.initial_settings,
                epoch: Epoch(0),
                is_ordinary: false,
                setpoint_history: Default::default(),
                output: description.safe_output.clone(),
                sensor_flags: SensorFlags::default(),
                selected_sample: Default::default(),
            },
        }
    }

    fn forge_record(&mut self, frame: Frame) -> FrameRecord {
        let mut record = self.forge_base_record(frame);
        match self.generator.random_range(0..6) {
            0 => (record.epoch.0, record.inputs.reset) = (record.epoch.0 + u64::from(self.draw_boolean()), true),
            1 => (record.parent, record.inputs.reset) = (Digest::GENESIS, self.draw_boolean()),
            2 => {
                (record.inputs.samples.sensor_mask, record.selected_sample) =
                    (self.generator.random(), self.forge_values())
            }
            3 => {
                let command = self.forge_command();
                command.body.spec.apply_to(&mut record.setpoints);
                record.inputs.command = Some(Box::new(command));
            }
            4 => record.setpoint_history.sequences = [Sequence(u64::MAX); _],
            _ => record.output = self.forge_values(),
        }
        record
    }

    fn forge_lock(&mut self, frame: Frame) -> Lock {
        let record = self.forge_record(frame);
        Lock::Chosen(CertifiedRecord { digest: record.compute_digest(), record, controller: 0 })
    }

    /// Returns a real command whatever its state, a real one with a later expiry, or an invented one.
    pub(super) fn forge_command(&mut self) -> SignedCommand {
        let observed = self.observations.commands.iter().choose(&mut self.generator).cloned();
        match (self.generator.random_range(0..4), observed) {
            (0 | 1, Some(command)) => command,
            (2, Some(mut command)) => {
                command.body.expiry = command.body.expiry + 1000;
                command
            }
            (_, observed) => {
                let action = self.draw_element(&Vec::from_iter(CommandAction::iter_all()));
                let mut value = action.get_definition().draw_row(|| 1.0);
                if !value.is_empty() {
                    value = self.draw_element(&[value, f32::NAN.into()]);
                }
                let next_sequence = observed.as_ref().map_or(1, |command| command.body.sequence.0.saturating_add(1));
                let body = Command {
                    spec: CommandSpec { id: self.forge_id(), action, value },
                    sequence: Sequence(self.draw_element(&[next_sequence, u64::MAX])),
                    expiry: self.get_frame() + self.draw_element(&[500, u64::MAX]),
                    predecessor: None,
                    version: 1,
                    is_last_version: true,
                    released_frame_count: 0,
                    ancestry: observed
                        .as_ref()
                        .map_or(Ancestry::Version2, |command| Ancestry::Parent(command.body.compute_mark())),
                    incarnation: observed.map(|command| command.body.incarnation).unwrap_or_default(),
                };
                if self.transmitter.get_keys().has_signing_key() {
                    SignedCommand::new(self.transmitter.get_keys(), body)
                } else {
                    SignedCommand { body, signature: self.forge_signature() }
                }
            }
        }
    }

    pub(super) fn forge_entry(&mut self, frame: Frame) -> LogEntry {
        let command = self.forge_command();
        let executed = Outcome::Executed { bound_frame: frame, executed_frame: frame };
        let outcome = self.draw_element(&[executed, Outcome::Closed, Outcome::Indeterminate]);
        let receipt = self.generator.random_ratio(3, 4).then(|| Receipt {
            outcome,
            signer: command.get_actuator(),
            signature: self.forge_signature(),
        });
        LogEntry { command, receipt }
    }

    /// Names the state that a rejoining peer would ask for.
    fn forge_chunk(&mut self) -> StateChunk {
        let byte_count = self.draw_element(&[0, 1, 100, STATE_CHUNK_BYTES]);
        StateChunk {
            state_digest: self.forge_base_record(self.get_frame()).state_digest,
            state_bytes: self.draw_element(&[0, byte_count as u32, 65_536, u32::MAX]),
            index: self.draw_element(&[0, 0, 63, u8::MAX]),
            bytes: vec![0xff; byte_count],
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gerrow_protocol::fixtures::create_config;
    use gerrow_protocol::keys::KeyRing;
    use gerrow_record::Topology;
    use rand::SeedableRng;

    use super::super::{FaultyLaw, Generator};
    use super::*;

    #[test]
    fn moved_channel_forges_commands_without_a_signing_key() {
        let process = Process::CHANNELS[0];
        let law = Arc::new(FaultyLaw::new(gerrow_law::create_reference_law()));
        let mut adversary = Adversary::new(&create_config(process), law, Generator::seed_from_u64(1));
        adversary.replace_keys(&KeyRing::new(0, process, Topology::THREE_LANES, [[0; 16]; _], [None; _]));
        assert_ne!(adversary.forge_command().signature, adversary.forge_command().signature);
    }
}

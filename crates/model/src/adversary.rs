//! What Byzantine computers can send.
//!
//! A liar keeps running its real state machine, whose datagrams the network can lose or delay. In addition it reads
//! every datagram on the bus, and sends, without delay, what it can build from those and from its own keys.

use std::collections::BTreeMap;
use std::fmt;

use gerrow_protocol::keys::Tag;
use gerrow_protocol::message::{
    Binding, CommandDelivery, Delivery, Exchange, FrameRecord, LogEntry, Message, Outcome, Proof, Receipt, Sample,
    SignedCommand, Vote,
};
use gerrow_record::{Digest, Frame, Process, Role, Sequence, Topology};

use crate::get_codec;

#[derive(Clone)]
pub struct Forgery {
    description: &'static str,
    pub sender: Process,
    pub receivers: Vec<Process>,
    pub message: Message,
}

impl fmt::Debug for Forgery {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} sends {:?} {}", self.sender, self.receivers, self.description)
    }
}

/// A record with the proof of each channel that voted for it.
type VotedRecord = (FrameRecord, [Option<Proof>; 3]);

/// What has been on the bus.
#[derive(Clone, Default, Hash)]
pub struct Adversary {
    topology: Topology,
    /// Of the current frame and the one before.
    votes: BTreeMap<(Frame, Digest), VotedRecord>,
    commands: BTreeMap<Sequence, LogEntry>,
    bindings: BTreeMap<(Sequence, Frame), [Option<Tag>; 3]>,
    /// The current frame's sample of `sensor:0`.
    sample: Option<Sample>,
    /// The nonce of the gateway's latest request for a controller's heads in the current frame.
    head_nonce: Option<u64>,
}

impl Adversary {
    pub fn new(topology: Topology) -> Self {
        Self { topology, ..Self::default() }
    }

    pub fn start_frame(&mut self, frame: Frame) {
        self.votes.retain(|&(voted_frame, _), _| voted_frame + 1 >= frame);
        (self.sample, self.head_nonce) = Default::default();
    }

    /// Returns whether `message` makes a new forgery possible.
    pub fn observe_message(&mut self, sender: Process, message: Message) -> bool {
        match (sender.get_role(), message) {
            (Role::Sensor(0), Message::Sample(sample)) => self.sample.replace(sample).is_none(),
            (Role::Channel(channel), Message::Vote(Vote { record, proof, .. })) => {
                let key = (record.frame, record.compute_digest());
                self.votes.entry(key).or_insert((record, Default::default())).1[channel].replace(proof).is_none()
            }
            (Role::Channel(channel), Message::Binding(Binding { frame, command, tag })) => {
                self.bindings.entry((command.body.sequence, frame)).or_default()[channel].replace(tag).is_none()
            }
            (Role::Gateway, Message::Uplink { command, .. }) => self.observe_entry(LogEntry { command, receipt: None }),
            (Role::Gateway, Message::HeadRequest { nonce: nonce @ 1.., .. }) => {
                self.head_nonce.replace(nonce) != Some(nonce)
            }
            (_, Message::Entry(entry)) => self.observe_entry(entry),
            _ => false,
        }
    }

    fn observe_entry(&mut self, entry: LogEntry) -> bool {
        let is_new = self.commands.get(&entry.get_sequence()).is_none_or(|known| entry.supersedes(known));
        if is_new {
            self.commands.insert(entry.get_sequence(), entry);
        }
        is_new
    }

    pub fn list_forgeries(&self, liars: &[Process], frame: Frame) -> Vec<Forgery> {
        let mut forgeries = Vec::new();
        for &sender in liars {
            let mut add = |description, receivers: &[Process], message| {
                forgeries.push(Forgery { description, sender, receivers: receivers.to_vec(), message });
            };
            match sender.get_role() {
                Role::Channel(index) => self.add_channel_forgeries(index, frame, &mut add),
                _ => self.add_controller_forgeries(liars, frame, &mut add),
            }
            self.add_relayed_forgeries(frame, &mut add);
        }
        forgeries
    }

    /// Returns a record of `frame` with a wrong output, and the proofs of the record from which it is derived.
    fn create_wrong_record(&self, frame: Frame) -> Option<VotedRecord> {
        let (mut record, proofs) = self.votes.values().find(|(record, _)| record.frame == frame)?.clone();
        record.output[0] += 0.25;
        Some((record, proofs))
    }

    fn iter_discrete_commands(&self) -> impl Iterator<Item = &SignedCommand> {
        self.commands.values().map(|entry| &entry.command).filter(|command| command.get_actuator() != Process::SURFACES)
    }

    fn add_channel_forgeries(
        &self,
        index: usize,
        frame: Frame,
        add: &mut impl FnMut(&'static str, &[Process], Message),
    ) {
        let keys = &get_codec(self.topology, Process::CHANNELS[index]).keys;
        let peers = [1, 2].map(|step| [Process::CHANNELS[(index + step) % 3]]);
        let create_vote = |record: &FrameRecord, digest| {
            Message::Vote(Vote { record: record.clone(), proof: Proof::new(keys, digest), repair_round: u8::MAX })
        };
        for (&(voted_frame, digest), (record, proofs)) in &self.votes {
            if voted_frame < frame {
                let exchange = Exchange {
                    frame,
                    is_request: false,
                    parent: Some(record.create_derivation(digest)),
                    samples: Default::default(),
                };
                for peer in &peers {
                    add("a chosen parent and no samples", peer, Message::Exchange(exchange.clone()));
                }
            } else {
                if proofs[index].is_none() {
                    add("a vote for a peer's record", &Process::CONTROLLERS, create_vote(record, digest));
                }
                add("a vote with an invalid tag", &Process::CONTROLLERS, create_vote(record, Digest::GENESIS));
                for valid_lane in (0..3).filter(|_| self.topology == Topology::THREE_LANES) {
                    let mut proof = Proof::new(keys, Digest::GENESIS);
                    proof.0[valid_lane] = Proof::new(keys, digest).0[valid_lane];
                    let vote = Vote { record: record.clone(), proof, repair_round: u8::MAX };
                    add("a vote that only one lane can verify", &Process::CONTROLLERS, Message::Vote(vote));
                }
            }
        }
        if let Some((record, _)) = self.create_wrong_record(frame) {
            add("a vote for a wrong output", &Process::CONTROLLERS, create_vote(&record, record.compute_digest()));
        }
        if let Some(mut sample) = self.sample.clone() {
            sample.values[0] += 1.0;
            let exchange = Exchange { frame, is_request: false, parent: None, samples: [Some(sample), None, None] };
            add("an altered sample", peers.as_flattened(), Message::Exchange(exchange));
        }
        for command in self.iter_discrete_commands() {
            if self.bindings.get(&(command.body.sequence, frame)).is_none_or(|tags| tags[index].is_none()) {
                let receivers = [Process::CONTROLLERS[0], Process::CONTROLLERS[1], Process::GATEWAY];
                add("a binding out of turn", &receivers, Message::Binding(Binding::new(keys, frame, command.clone())));
            }
        }
        for entry in self.commands.values() {
            for peer in &peers {
                add("a command with its receipt, if any", peer, Message::Entry(entry.clone()));
            }
        }
    }

    /// A delivery carries every proof that has been on the bus, and that of a colluding channel.
    fn add_controller_forgeries(
        &self,
        liars: &[Process],
        frame: Frame,
        add: &mut impl FnMut(&'static str, &[Process], Message),
    ) {
        let accomplices = Process::CHANNELS
            .map(|channel| liars.contains(&channel).then_some(&get_codec(self.topology, channel).keys));
        let records = self.votes.values().cloned().map(|vote| ("a record", vote));
        for (description, (record, proofs)) in
            records.chain(self.create_wrong_record(frame).map(|vote| ("a wrong output", vote)))
        {
            let digest = record.compute_digest();
            let proofs = std::array::from_fn(|index| {
                accomplices[index].map(|keys| Proof::new(keys, digest)).or(proofs[index].clone())
            });
            let delivery = Message::Delivery(Delivery { record, proofs });
            self.topology.get_lanes().iter().for_each(|&lane| add(description, &[lane], delivery.clone()));
        }
        for command in self.iter_discrete_commands() {
            let (sequence, actuator) = (command.body.sequence, command.get_actuator());
            let earlier = self.bindings.range((sequence, Frame(0))..(sequence, frame)).map(|(&(_, frame), _)| frame);
            for frame in earlier.chain([frame]) {
                let tags = self.bindings.get(&(sequence, frame)).copied().unwrap_or_default();
                let create_tag = |keys| Binding::new(keys, frame, command.clone()).tag;
                let tags = std::array::from_fn(|index| {
                    accomplices[index].map(create_tag).or(tags[index]).or(Some(Tag::default()))
                });
                add(
                    "a command",
                    &[actuator],
                    Message::CommandDelivery(CommandDelivery { frame, command: command.clone(), tags }),
                );
            }
        }
        if let Some(nonce) = self.head_nonce {
            add("an empty log", &[Process::GATEWAY], Message::Heads { nonce, marks: Default::default() });
        }
        for LogEntry { command, .. } in self.commands.values().filter(|entry| entry.receipt.is_none()) {
            add(
                "a request to close a command",
                &[command.get_actuator()],
                Message::Inquiry { command: command.clone(), invalidation: Some(Default::default()) },
            );
        }
    }

    /// Adds what any computer may relay, with a signature or a seal that is not for these contents.
    fn add_relayed_forgeries(&self, frame: Frame, add: &mut impl FnMut(&'static str, &[Process], Message)) {
        let receivers: Vec<_> = Process::COMPUTERS.into_iter().chain([Process::GATEWAY]).collect();
        let mut open_commands =
            self.commands.values().filter(|entry| entry.receipt.is_none()).map(|entry| &entry.command);
        if let Some(command) = open_commands.next() {
            for outcome in [Outcome::Executed { bound_frame: frame, executed_frame: frame }, Outcome::Closed] {
                let receipt = Some(Receipt { outcome, signer: command.get_actuator(), signature: command.signature });
                add("a false receipt", &receivers, Message::Entry(LogEntry { command: command.clone(), receipt }));
            }
        }
        if let Some(mut command) = open_commands.next_back().cloned() {
            (command.body.sequence.0, command.body.predecessor) = (command.body.sequence.0 + 1, None);
            add(
                "a command without predecessors",
                &Process::CHANNELS,
                Message::Entry(LogEntry { command, receipt: None }),
            );
        }
    }
}

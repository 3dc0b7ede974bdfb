//! Rewrites the messages of the healthy state machine.

use gerrow_law::{Field, FieldList, Law, Values};
use gerrow_protocol::keys::Tag;
use gerrow_protocol::message::{
    Binding, ChainEntry, Delivery, Exchange, FrameRecord, LogEntry, Message, Outcome, Proof, Sample, TableMessage, Vote,
};
use gerrow_protocol::node::Outbox;
use gerrow_record::{FRAME_NS, Process, Role};
use rand::Rng;

use super::{Adversary, Envelope, Episode, Treatment};
use crate::faults::ByzantineMode;

/// From within the noise of a round trip to hours.
const CLOCK_ERRORS_NS: [i64; 5] = [300_000, 3_000_000, FRAME_NS / 2, 3 * FRAME_NS, 7_200_000_000_000];

impl Adversary {
    pub(super) fn alter_message(
        &mut self,
        episode: Episode,
        envelope: &mut Envelope,
        outbox: &mut Outbox,
    ) -> Treatment {
        let original = (envelope.sent_ns, envelope.message.clone());
        match (episode.mode, &mut envelope.message) {
            (ByzantineMode::Late, _) => return self.delay_message(episode, envelope, outbox),
            (ByzantineMode::Omit, _) => return self.omit_input(episode, envelope),
            (ByzantineMode::Replay, _) if self.draw_boolean() => return Treatment::Withheld,
            (ByzantineMode::Forge, message) => self.falsify_report(message),
            (ByzantineMode::Equivocate, _) => self.equivocate_message(episode, envelope, outbox),
            (_, Message::Sample(sample)) => {
                let values = self.distort_values(episode, &sample.values);
                *sample = Sample::new(self.transmitter.get_keys(), sample.frame, values);
            }
            // The law has already made this vote wrong.
            (ByzantineMode::CorruptState, Message::Vote(_)) => return Treatment::Altered,
            (ByzantineMode::CorruptState, message) => self.corrupt_stored_data(message),
            (ByzantineMode::WrongOutput, Message::Vote(vote)) => *vote = self.create_wrong_vote(vote),
            (ByzantineMode::WrongOutput, Message::Delivery(delivery)) => self.distort_output(&mut delivery.record),
            (ByzantineMode::WrongOutput, Message::CommandDelivery(delivery)) => {
                delivery.command.body.spec.id = self.forge_id();
            }
            _ => {}
        }
        let is_unchanged = original.0 == envelope.sent_ns && original.1 == envelope.message;
        if is_unchanged { Treatment::Unchanged } else { Treatment::Altered }
    }

    /// Answers a message at once, so that the lie arrives before the truth. This also gives a standby controller,
    /// which sends almost nothing, something to lie about.
    pub(super) fn react_to_message(
        &mut self,
        episode: Episode,
        sender: Process,
        message: &Message,
        outbox: &mut Outbox,
    ) {
        use ByzantineMode::{CorruptState, Equivocate, Forge, Late, WrongOutput};
        match (episode.mode, sender.get_role(), message) {
            // A true certificate wins the active role, in which the controller's next lie or silence does harm.
            (Equivocate | Late, Role::Channel(_), Message::Vote(Vote { record, .. }))
                if episode.withholds_commands() || episode.mode == Equivocate && record.frame.0.is_multiple_of(2) =>
            {
                let votes = self.observations.votes.each_ref();
                let proofs = votes
                    .map(|vote| vote.as_ref().filter(|vote| vote.record == *record).map(|vote| vote.proof.clone()));
                if proofs.iter().flatten().count() == 2 {
                    let delivery = Delivery { record: record.clone(), proofs };
                    // Successive certificates, and so the different ones of a frame, go to different lanes.
                    self.certificate_count += 1;
                    self.send_message(
                        &[self.get_lanes()[self.certificate_count % self.get_lanes().len()]],
                        Message::Delivery(delivery),
                        outbox,
                    );
                }
            }
            (WrongOutput | CorruptState | Equivocate | Forge, Role::Channel(index), Message::Vote(vote)) => {
                let mut proofs = [(); 3].map(|()| Some(vote.proof.clone()));
                let mut record = vote.record.clone();
                match episode.mode {
                    WrongOutput => self.distort_output(&mut record),
                    CorruptState => record.state_digest.0[0] ^= 1,
                    // One real vote, and this controller's own tag as the second.
                    _ => proofs[(index + 1) % 3] = Some(self.transmitter.create_vote(record.clone(), 0).proof),
                }
                let delivery = Delivery { record, proofs };
                self.send_message(self.get_lanes(), Message::Delivery(delivery), outbox);
            }
            // Each peer hears its own parent and samples back; once a frame, or two liars would never stop.
            (Equivocate, Role::Channel(index), Message::Exchange(exchange))
                if self.observations.echoed_frames[index] < exchange.frame =>
            {
                self.observations.echoed_frames[index] = exchange.frame;
                self.send_message(&[sender], message.clone(), outbox);
            }
            (Late, Role::Surfaces, Message::Status(status)) if !status.is_confirmation() && self.draw_boolean() => {
                self.delayed.release_due(self.now_ns + FRAME_NS, outbox);
            }
            (Equivocate | Forge, Role::Gateway, Message::Uplink { command, .. }) => {
                let binding = Binding::new(self.transmitter.get_keys(), self.get_frame(), command.clone());
                self.send_message(
                    &[Process::GATEWAY, Process::CONTROLLERS[0], Process::CONTROLLERS[1]],
                    Message::Binding(binding),
                    outbox,
                );
            }
            _ => {}
        }
    }

    /// A standby controller receives no first votes, so it delivers a wrong successor of the last record that it has
    /// seen, with the proofs of the last votes.
    pub(super) fn deliver_without_votes(&mut self, episode: Episode, outbox: &mut Outbox) {
        if !matches!(self.process.get_role(), Role::Controller(_)) {
            return;
        }
        let mut record = self.forge_base_record(self.get_frame());
        match episode.mode {
            ByzantineMode::WrongOutput => self.distort_output(&mut record),
            _ => record.state_digest.0[0] ^= 1,
        }
        let own_proof = self.transmitter.create_vote(record.clone(), 0).proof;
        let votes = self.observations.votes.each_ref();
        let proofs = votes.map(|vote| Some(vote.as_ref().map_or(own_proof.clone(), |vote| vote.proof.clone())));
        let delivery = Delivery { record, proofs };
        self.send_message(self.get_lanes(), Message::Delivery(delivery), outbox);
    }

    /// Returns a sensor's faulty reading, which is the same for every receiver.
    fn distort_values(&self, Episode { mode, variant, .. }: Episode, values: &Values) -> Values {
        let fields = &self.law.get_description().sensor_fields;
        let selected_index = variant as usize % fields.len().max(1);
        let selector = variant >> 8;
        let distort_value = |(index, (value, field)): (usize, (f64, &Field))| match mode {
            // The reflection about the middle of the range is valid, and as wrong as the range allows.
            ByzantineMode::WrongOutput => field.min + field.max - value,
            ByzantineMode::Bias => add_offset(value, field, 0.0005 * (1 << (selector % 8)) as f64),
            ByzantineMode::CorruptState if index == selected_index => flip_bit(value, field, selector as usize),
            ByzantineMode::Nan if index == selected_index => {
                [f64::NAN, f64::INFINITY, f64::NEG_INFINITY, f32::MAX.into()][self.get_frame().0 as usize % 4]
            }
            _ => value,
        };
        match (mode, &self.observations.first_values) {
            (ByzantineMode::Stuck, Some(first_values)) => first_values.clone(),
            _ => fields
                .encode_numbers(fields.decode_words(values).into_iter().zip(fields).enumerate().map(distort_value)),
        }
    }

    /// Keeps the output within its range, so that only the vote can reject it.
    fn distort_output(&self, record: &mut FrameRecord) {
        record.output = add_offsets(&record.output, &self.law.get_description().output_fields, 0.25);
    }

    /// The vote has the right parent and inputs, so it is evidence for exclusion.
    fn create_wrong_vote(&self, vote: &Vote) -> Vote {
        let mut record = vote.record.clone();
        self.distort_output(&mut record);
        self.transmitter.create_vote(record, vote.repair_round)
    }

    /// Damages what a message takes from the node's memory.
    fn corrupt_stored_data(&mut self, message: &mut Message) {
        let corrupt_entry = |entry: &mut LogEntry| entry.command.body.sequence.0 ^= 1;
        match message {
            Message::StateChunk(chunk) if !chunk.bytes.is_empty() => {
                let index = self.generator.random_range(0..chunk.bytes.len());
                chunk.bytes[index] ^= 1;
            }
            Message::Table(TableMessage::Chunk(chunk)) => chunk.words.iter_mut().for_each(|word| word[0] ^= 1),
            Message::Table(TableMessage::Status { missing_mask, .. }) => {
                *missing_mask = if *missing_mask == 0 { u32::MAX } else { 0 }
            }
            Message::Delivery(delivery) => delivery.record.parent.0[0] ^= 1,
            Message::CommandDelivery(delivery) => delivery.frame = delivery.frame + 1,
            Message::Entry(entry) => corrupt_entry(entry),
            Message::Heads { marks, .. } => marks.iter_mut().for_each(|mark| mark.sequence.0 ^= 1),
            Message::Records(entries) => entries.iter_mut().for_each(|entry| match entry {
                ChainEntry::Signed(entry) => corrupt_entry(entry),
                ChainEntry::Sealed { outcome, .. } => *outcome = Some(Outcome::Closed),
            }),
            _ => {}
        }
    }

    fn equivocate_message(&mut self, episode: Episode, envelope: &mut Envelope, outbox: &mut Outbox) {
        let receiver = envelope.receiver;
        let receiver_index = receiver.get_index();
        // Half of the receivers get the lie, and the halves swap in each frame.
        let is_deceived = (receiver_index as u64 + self.get_frame().0).is_multiple_of(2);
        match &mut envelope.message {
            Message::ClockReply { synchronized, .. } => {
                // A constant sign for each receiver pulls the clocks apart.
                let error_ns = CLOCK_ERRORS_NS[episode.variant as usize % CLOCK_ERRORS_NS.len()];
                envelope.sent_ns += if receiver_index.is_multiple_of(2) { error_ns } else { -error_ns };
                *synchronized = true;
            }
            Message::Sample(sample) => *sample = self.equivocate_sample(sample, receiver_index),
            Message::Exchange(exchange) => self.equivocate_exchange(exchange, receiver_index),
            Message::Vote(vote) => {
                self.send_colluding_votes(vote, receiver, outbox);
                match self.generator.random_range(0..4) {
                    0 if is_deceived => *vote = self.create_wrong_vote(vote),
                    // The controller can't check the proof, so it counts a vote that the lanes reject.
                    1 => vote.proof = Proof([self.forge_tag(); 3].into()),
                    2 => {
                        let valid_index = self.generator.random_range(0..self.get_lanes().len());
                        let other_tags = vote.proof.0.iter_mut().enumerate().filter(|(index, _)| *index != valid_index);
                        other_tags.for_each(|(_, tag)| *tag = Tag::default());
                    }
                    _ => {}
                }
            }
            Message::Binding(binding) if is_deceived && self.draw_boolean() => binding.tag = self.forge_tag(),
            Message::Binding(binding) if is_deceived => {
                let frame = binding.frame + self.generator.random_range(0..3) - 1;
                *binding = Binding::new(self.transmitter.get_keys(), frame, binding.command.clone());
            }
            Message::Delivery(delivery) if delivery.record.frame.0 % 2 == 1 => delivery.proofs.rotate_left(1),
            Message::Heads { marks, .. } if is_deceived => marks.clear(),
            Message::Records(entries) if is_deceived => {
                for entry in entries.iter_mut() {
                    if let ChainEntry::Signed(entry) = entry {
                        entry.receipt = None;
                    }
                }
            }
            Message::Entry(entry) if is_deceived => entry.receipt = None,
            message if is_deceived => self.corrupt_stored_data(message),
            _ => {}
        }
    }

    /// Rotates through: three relayable values, three values with only the receiver's tag valid, and one value with
    /// only one channel's tag valid.
    fn equivocate_sample(&self, sample: &Sample, receiver_index: usize) -> Sample {
        let strategy = sample.frame.0 % 3;
        let share = if strategy == 2 { 0.0 } else { 0.0001 * receiver_index as f64 };
        let fields = &self.law.get_description().sensor_fields;
        let values = add_offsets(&sample.values, fields, share);
        let mut result = Sample::new(self.transmitter.get_keys(), sample.frame, values);
        let valid_index = if strategy == 2 { (sample.frame.0 / 3 % 3) as usize } else { receiver_index };
        for (index, tag) in result.tags.iter_mut().enumerate() {
            if strategy != 0 && index != valid_index {
                *tag = Tag::default();
            }
        }
        result
    }

    fn equivocate_exchange(&mut self, exchange: &mut Exchange, receiver_index: usize) {
        if let Some(Some(peer_exchange)) = self.observations.exchanges.get(receiver_index)
            && peer_exchange.frame == exchange.frame
        {
            exchange.parent.clone_from(&peer_exchange.parent);
        }
        let sample = &mut exchange.samples[self.generator.random_range(0..3)];
        match (self.generator.random_range(0..4), &mut *sample) {
            (0, _) => *sample = None,
            (1, Some(sample)) => sample.values.iter_mut().for_each(|value| *value += 1.0),
            // The receiver accepts the sample and can't relay it.
            (2, Some(sample)) => {
                let other_tags = sample.tags.iter_mut().enumerate().filter(|(index, _)| *index != receiver_index);
                other_tags.for_each(|(_, tag)| *tag = Tag::default());
            }
            _ => {}
        }
    }

    /// Votes for what each peer would compute from the samples that it has reported, and for a record that leaves
    /// out one sensor. The vote of a single healthy channel then completes a certificate.
    fn send_colluding_votes(&mut self, vote: &Vote, receiver: Process, outbox: &mut Outbox) {
        let own_samples = &self.law.find_samples(&vote.record).unwrap_or_default();
        let peer_exchanges = self.observations.exchanges.iter().flatten();
        let mut candidates: Vec<_> = peer_exchanges
            .filter(|exchange| exchange.frame == vote.record.frame)
            .map(|exchange| exchange.samples.clone().map(|sample| sample.map(|sample| sample.values)))
            .collect();
        let mut reduced_samples = own_samples.clone();
        reduced_samples[self.generator.random_range(0..3)] = None;
        candidates.push(reduced_samples);
        for samples in candidates.into_iter().filter(|samples| samples != own_samples) {
            if let Some(record) = self.law.recompute_record(&vote.record, samples) {
                let message = Message::Vote(self.transmitter.create_vote(record, vote.repair_round));
                self.send_message(&[receiver], message, outbox);
            }
        }
    }
}

/// Moves `value` by `share` of the field's range, in a direction that stays within it.
fn add_offset(value: f64, field: &Field, share: f64) -> f64 {
    let offset = if field.is_float() { share * field.get_span() } else { (share * field.get_span()).ceil() };
    if value + offset <= field.max { value + offset } else { value - offset }
}

fn add_offsets(words: &Values, fields: &[Field], share: f64) -> Values {
    let numbers = fields.decode_words(words).into_iter().zip(fields);
    fields.encode_numbers(numbers.map(|(value, field)| add_offset(value, field, share)))
}

/// `selector` chooses among the bits of the field's words.
fn flip_bit(value: f64, field: &Field, selector: usize) -> f64 {
    let fields = std::slice::from_ref(field);
    let (mut words, word_index) = (fields.encode_numbers([value]), selector / 32 % fields.count_words());
    words[word_index] = f32::from_bits(words[word_index].to_bits() ^ 1 << (selector % 32));
    fields.decode_words(&words)[0]
}

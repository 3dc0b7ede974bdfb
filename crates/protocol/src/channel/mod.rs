//! A channel: agrees on the frame's inputs with its peers, runs the law and votes.
//!
//! A vote is a true statement, "this parent and these inputs give this record", and not a promise to vote for
//! nothing else. So a channel can vote again whenever it learns more, and each repair round widens what it tries:
//!
//! | Round | A channel votes for |
//! |---|---|
//! | 0 | its inputs, once every expected sample is there |
//! | 1 | the same, after the sensors and peers have sent everything again |
//! | 2 | whatever it holds |
//! | 3 on | also each record that leaves out one disputed sample, or the command |
//!
//! A faulty sensor can give the channels different samples, but they agree on the record without it.

mod commands;
mod history;
mod parent;
mod samples;
mod transfer;

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use commands::CommandQueue;
use gerrow_law::{Law, LawError};
use gerrow_record::{Digest, Event, FRAME_NS, Frame, Inputs, Note, Process, Role};
use history::{Base, Computed};
use parent::{Parent, ParentTracker};
use samples::{SampleSet, SensorMask};

use crate::MILLISECOND_NS;
use crate::config::Tuning;
use crate::context::Context;
use crate::controller::MAX_VOTES_PER_FRAME;
use crate::message::{Exchange, FrameInputs, Message, Proof, RoleReport, Vote};
use crate::node::TrafficClass;
use crate::onboard::{Machine, RecentFrames};

const CUTOFF_ROUND: u8 = 2;
pub const FALLBACK_ROUND: u8 = 3;
/// A message of the next frame starts that frame this early, since its sender's clock may be ahead.
const EARLY_START_NS: i64 = 2 * MILLISECOND_NS;
/// From this round trip on, the four hops of a repair may not fit the frame.
const OWN_ROUNDS_MIN_ROUND_TRIP_NS: i64 = 4 * MILLISECOND_NS;
const OWN_CUTOFF_NS: i64 = 2 * MILLISECOND_NS;
const CHECKPOINT_INTERVAL_FRAMES: u64 = 3000;

/// One attempt to compute the current frame.
#[derive(Clone, Debug, Hash)]
struct Attempt {
    parent: Parent,
    inputs: FrameInputs,
    /// `None` if the law gave no output.
    digest: Option<Digest>,
    sent_in_round: u8,
}

#[derive(Clone)]
pub struct Channel {
    index: usize,
    law: Arc<dyn Law>,
    frame: Frame,
    samples: SampleSet,
    parents: ParentTracker,
    commands: CommandQueue,
    attempts: Vec<Attempt>,
    /// The repair round and the samples of this frame's last exchange.
    last_exchange: Option<(u8, SensorMask)>,
    recent_votes: RecentFrames,
    law_failed: bool,
}

impl Channel {
    pub fn new(index: usize, law: Arc<dyn Law>) -> Self {
        Self {
            index,
            law,
            frame: Frame(0),
            samples: SampleSet::default(),
            parents: ParentTracker::default(),
            commands: CommandQueue::default(),
            attempts: Vec::new(),
            last_exchange: None,
            recent_votes: RecentFrames::default(),
            law_failed: false,
        }
    }

    /// Returns whether the other two channels normally certify the next frame before this one has its samples.
    pub fn is_next_vote_redundant(&self, tuning: Tuning) -> bool {
        let status = &self.parents.status;
        status.votes_last(self.index, tuning) && !status.needs_every_path(self.frame + 1)
    }

    /// Moves to the clock's frame, or to `message_frame` if that is about to begin.
    fn advance_frame(&mut self, message_frame: Frame, context: &mut Context) {
        let upcoming = Frame::from_time_ns(context.get_clock().get_frame_time_ns() + EARLY_START_NS);
        let frame = if [message_frame, self.frame].contains(&upcoming) { upcoming } else { context.get_frame() };
        if frame == self.frame {
            return;
        }
        if self.samples.get_relayed_mask() != 0
            && self.parents.status.gets_first_samples(self.index, context.get_tuning())
        {
            context.record_event(Event::Note { frame: self.frame, note: Note::SampleMissed });
        }
        if frame > self.frame + 1 && !self.attempts.is_empty() {
            context.record_note(Note::FrameSkew);
        }
        (self.frame, self.last_exchange) = (frame, None);
        self.attempts.clear();
        self.samples.start_frame(frame);
        self.parents.start_frame(frame);
    }

    fn get_held_parent(&self, parent: Option<Parent>) -> Option<&Computed> {
        let Some(Parent::Held(digest)) = parent else { return None };
        self.parents.history.get_computed(digest)
    }

    fn send_exchange(&mut self, parent: Option<Parent>, missing: SensorMask, repair_round: u8, context: &mut Context) {
        let (tuning, held) = (context.get_tuning(), self.samples.get_held_mask());
        let peer_count = if self.parents.status.needs_every_path(self.frame) { 2 } else { tuning.exchange_receivers };
        let peers = (1..=usize::from(peer_count)).map(|step| (self.index + step) % 3);
        let is_due = match self.last_exchange {
            Some((round, sent)) => repair_round > round || repair_round >= CUTOFF_ROUND && held != sent,
            None => repair_round > 0 || held != 0 && missing == 0,
        };
        if !is_due {
            return;
        }
        self.last_exchange = Some((repair_round, held));
        let parent = self.get_held_parent(parent).map(|parent| parent.record.clone());
        let exchange = Exchange { frame: self.frame, parent, samples: self.samples.get_samples().clone() };
        let message = Message::Exchange(exchange);
        for peer in peers {
            // A peer that has the samples from the sensors normally needs nothing from the exchange.
            let has_samples = self.parents.status.gets_first_samples(peer, tuning);
            let class = if has_samples { context.get_background_class() } else { TrafficClass::Prompt };
            context.send_in_class([Process::CHANNELS[peer]], class, &message);
        }
        if repair_round > 0 {
            self.commands.relay_eligible(self.frame, context);
        }
    }

    fn collect_inputs(&self, parent: Parent) -> FrameInputs {
        // The parent shows that a setpoint has executed even if its receipt was lost.
        let command = self
            .commands
            .find_eligible(self.frame)
            .filter(|&command| {
                // If `surfaces` has closed a whole queue, trying each command in turn would use up the frame.
                let is_other =
                    |attempt: &Attempt| attempt.inputs.command.as_deref().is_some_and(|tried| tried != command);
                !self.attempts.iter().any(is_other)
            })
            .filter(|command| {
                let index = command.body.order.action.get_setpoint_index();
                let parent = self.get_held_parent(Some(parent));
                index
                    .zip(parent)
                    .is_some_and(|(index, parent)| parent.record.setpoint_sequences[index] < command.body.sequence)
            });
        FrameInputs {
            samples: self.samples.get_values(),
            command: command.cloned().map(Box::new),
            reset: parent == Parent::Reset,
        }
    }

    /// On a slow path no repair round fits the frame. So while frames need repairs, the channel starts the cutoff and,
    /// if a sample is disputed, the fallback by itself, as soon as the samples are overdue.
    fn get_own_round(&self, context: &mut Context) -> u8 {
        let (status, round_trip_ns) = (&self.parents.status, context.get_clock().get_round_trip_ns());
        let is_troubled = || status.needs_every_path(self.frame) || status.follows_missed_frame(self.frame);
        if round_trip_ns < OWN_ROUNDS_MIN_ROUND_TRIP_NS
            || status.is_settled(self.frame)
            || !is_troubled()
            || !context.wait_in_frame(self.frame, round_trip_ns / 2 + OWN_CUTOFF_NS)
        {
            return 0;
        }
        if self.samples.get_disputed_mask() == 0 { CUTOFF_ROUND } else { FALLBACK_ROUND }
    }

    fn cast_votes(&mut self, parent: Parent, repair_round: u8, adds_fallbacks: bool, context: &mut Context) {
        let inputs = self.collect_inputs(parent);
        let mut fallbacks = Vec::new();
        if adds_fallbacks {
            // A record without the command competes with the one that has it, so it comes last, and only in a real repair.
            let is_in_doubt = inputs.command.as_ref().is_some_and(|command| !self.commands.is_agreed(command));
            let plain = (is_in_doubt && repair_round >= FALLBACK_ROUND)
                .then(|| FrameInputs { command: None, ..inputs.clone() });
            for variant in [inputs.clone()].into_iter().chain(plain) {
                for sensor in (0..3).filter(|sensor| self.samples.get_disputed_mask() & (1 << sensor) != 0) {
                    let mut fallback = variant.clone();
                    fallback.samples[sensor] = None;
                    fallbacks.push(fallback);
                }
                fallbacks.push(variant);
            }
        }
        if let Some(digest) = self.cast_vote(parent, inputs, repair_round, Note::RepairVote, context) {
            self.parents.remember_vote(self.frame, digest);
        }
        for fallback in fallbacks {
            self.cast_vote(parent, fallback, repair_round, Note::FallbackVote, context);
        }
    }

    /// Votes for the record of `parent` and `inputs`, once in each round, and returns its digest.
    fn cast_vote(
        &mut self,
        parent: Parent,
        inputs: FrameInputs,
        repair_round: u8,
        note: Note,
        context: &mut Context,
    ) -> Option<Digest> {
        let digest = match self.attempts.iter().position(|attempt| attempt.parent == parent && attempt.inputs == inputs)
        {
            Some(index) if self.attempts[index].sent_in_round >= repair_round => return self.attempts[index].digest,
            Some(index) => {
                self.attempts[index].sent_in_round = repair_round;
                self.attempts[index].digest
            }
            None if self.attempts.len() == MAX_VOTES_PER_FRAME => None,
            None => {
                let digest = self.compute_vote(parent, inputs.clone(), note, context);
                self.attempts.push(Attempt { parent, inputs, digest, sent_in_round: repair_round });
                digest
            }
        }?;
        let record = self.parents.history.get_computed(digest)?.record.clone();
        let proof = Proof::new(context.get_keys(), digest, context.get_tuning().sign_votes);
        self.send_vote(Vote { record, proof, repair_round }, context);
        Some(digest)
    }

    fn send_vote(&self, vote: Vote, context: &mut Context) {
        let (tuning, status) = (context.get_tuning(), &self.parents.status);
        let may_standby_deliver = tuning.standby_delivers
            || vote.repair_round > 0
            || vote.record.inputs.command.is_some()
            || status.follows_missed_frame(self.frame);
        let is_for_both = may_standby_deliver || tuning.vote_to_standby || status.needs_every_path(self.frame);
        let select_class =
            |is_prompt: bool| if is_prompt { TrafficClass::Prompt } else { context.get_background_class() };
        // The other two votes normally make the certificate, and the last one only has to be judged.
        let active_class = select_class(is_for_both || !status.votes_last(self.index, tuning));
        let standby_class = select_class(may_standby_deliver);
        let (active, message) = (status.get_active_controller(), Message::Vote(vote));
        context.send_in_class([Process::CONTROLLERS[active]], active_class, &message);
        if is_for_both {
            context.send_in_class([Process::CONTROLLERS[1 - active]], standby_class, &message);
        }
    }

    /// Runs the law, records the vote and returns its digest. `note` is recorded if it is not the frame's first.
    fn compute_vote(
        &mut self,
        parent: Parent,
        inputs: FrameInputs,
        note: Note,
        context: &mut Context,
    ) -> Option<Digest> {
        let (frame, buffer) = (self.frame, self.parents.history.take_state_buffer());
        let base = match parent {
            Parent::Held(digest) => Base::continue_from(self.parents.history.get_computed(digest)?),
            Parent::Reset => {
                Base::reset_from(self.parents.status.get_applied().map(|applied| &applied.record), &*self.law)
            }
        };
        let result = base.compute_record(&*self.law, frame, inputs, buffer);
        self.law_failed = matches!(result, Err(LawError::Failed(_)));
        if let Err(LawError::Failed(reason)) = &result {
            context.record_event(Event::LawFailed { frame, reason: reason.chars().take(200).collect() });
        }
        let computed = result.ok()?;
        let Computed { digest, ref record, ref state } = computed;
        let FrameInputs { ref samples, ref command, reset } = record.inputs;
        let round = self.attempts.iter().filter(|attempt| attempt.digest.is_some()).count() as u8;
        let inputs = Inputs {
            samples: samples.clone(),
            command: command.as_ref().map(|command| command.body.order.clone()),
            reset,
        };
        context.record_event(Event::Vote {
            frame,
            round,
            digest,
            parent: record.parent,
            inputs,
            output: record.output.clone(),
        });
        if reset || round > 0 {
            context.record_note(if reset { Note::ResetVote } else { note });
        }
        if round == 0 && frame.0.is_multiple_of(CHECKPOINT_INTERVAL_FRAMES) {
            let (output, setpoints, state) = (record.output.clone(), record.setpoints, state.clone());
            context.record_event(Event::Checkpoint { frame, digest, output, setpoints, state });
        }
        if let Some(command) = command {
            self.commands.announce_binding(frame, (**command).clone(), context);
        }
        self.recent_votes.insert_frame(frame);
        self.parents.history.insert_computed(computed);
        Some(digest)
    }
}

impl Hash for Channel {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.frame, &self.samples, &self.parents, &self.commands, &self.attempts, self.last_exchange).hash(hasher);
    }
}

impl Machine for Channel {
    fn handle_message(&mut self, sender: Process, message: Message, context: &mut Context) {
        match (sender.get_role(), message) {
            (Role::Sensor(sensor), Message::Sample(sample)) => {
                self.advance_frame(sample.frame, context);
                self.samples.add_direct_sample(sensor, sample);
            }
            (Role::Channel(peer), Message::Exchange(Exchange { frame, parent, samples })) => {
                self.advance_frame(frame, context);
                if frame == self.frame {
                    self.samples.add_peer_samples(peer, samples, context.get_keys());
                }
                if let Some(parent) = &parent {
                    self.parents.handle_peer_parent(peer, frame, parent, &*self.law, context);
                }
            }
            (Role::Channel(_), Message::StateRequest { state_digest, chunk_mask }) => {
                transfer::send_chunks(&self.parents.history, sender, state_digest, chunk_mask, context);
            }
            (Role::Channel(peer), Message::StateChunk(chunk)) => {
                self.parents.handle_chunk(peer, &chunk, &*self.law, context)
            }
            (Role::Surfaces, Message::Status(status)) => {
                let frame = status.frame;
                self.parents.handle_status(status, &*self.law, context);
                self.advance_frame(frame, context);
            }
            (Role::Surfaces, Message::RecoveryRequest) => {
                context.send_message([sender], &Message::Recovery(self.parents.status.get_applied().cloned()));
            }
            (Role::Gateway, Message::Uplink { command, settled_below }) => {
                self.commands.handle_uplink(command, settled_below, context)
            }
            (Role::Sensor(_), _) => {}
            (_, Message::Entry(entry)) => self.commands.handle_entry(sender, entry, context),
            _ => {}
        }
    }

    fn poll(&mut self, context: &mut Context) {
        self.advance_frame(self.frame, context);
        let parent = self.parents.resolve_parent(self.index, self.frame, context);
        let repair_round = self.parents.status.get_repair_round(self.frame);
        let held = self.samples.get_held_mask();
        let parent_samples = self.get_held_parent(parent).map(|parent| &parent.record.inputs.samples);
        let mut missing = self.samples.get_expected_mask(parent_samples) & !held;
        let own_round = self.get_own_round(context);
        if own_round >= CUTOFF_ROUND {
            missing = 0;
        }
        self.send_exchange(parent, missing, repair_round, context);

        // Without a repair, only another parent is worth another vote: the next frame would build on the wrong one.
        let is_ready = match repair_round.max(own_round) {
            0 => {
                !self.attempts.iter().any(|attempt| Some(attempt.parent) == parent)
                    && missing == 0
                    && (!context.get_tuning().agree_before_computing
                        || self.samples.has_matching_peer()
                        || context.wait_in_frame(self.frame, FRAME_NS / 2))
            }
            1 => missing == 0,
            CUTOFF_ROUND.. => true,
        };
        if let Some(parent) = parent.filter(|_| is_ready && held != 0) {
            self.cast_votes(parent, repair_round, repair_round.max(own_round) >= FALLBACK_ROUND, context);
        }
        self.commands.bind_discrete_command(context);
        context.wakes_on_background = repair_round > 0 || own_round > 0 || self.attempts.is_empty();
        context.wake_in_frame(self.frame + 1, FRAME_NS / 2);
    }

    fn create_report(&self, frame: Frame) -> RoleReport {
        RoleReport::Channel { recent_votes: self.recent_votes.get_mask(frame), law_failed: self.law_failed }
    }
}

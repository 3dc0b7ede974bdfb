//! A channel: agrees on the frame's inputs with its peers, runs the law and votes.
//!
//! A vote is a true statement, "this parent and these inputs give this record", and not a promise to vote for
//! nothing else. So a channel can vote again whenever it learns more, and votes on:
//!
//! | When | Its inputs |
//! |---|---|
//! | every expected sample is there | all that it holds |
//! | the peers have not supplied the rest in one round | two samples |
//! | and a lane asks for repair, or two sensors are silent | one sample |
//! | both peers dispute a sample, or the only peer does and no lane attests it | also the others alone |
//! | a repair has failed | also those without a command that a peer lacks |
//! | the law fails on a setpoint, or overruns with it twice | those without it |
//! | a reset may carry a rollback | those without it, and with it only if the law fails on those |
//!
//! In every 16th frame, a sensor that the parent left out has until mid-frame. So has every sensor while the channel is congested.
//! A faulty sensor can give the channels different samples, but they agree on the record without it.

mod commands;
mod late_failures;
mod parent;
mod reset_guard;
mod sample_history;
mod samples;
mod states;
mod tables;
mod transfer;

use std::hash::{Hash, Hasher};

use arrayvec::ArrayVec;
use commands::CommandQueue;
use gerrow_law::{LawError, Samples};
use gerrow_record::{Digest, Epoch, Event, FRAME_NS, Frame, Note, Process, Role};
pub use late_failures::{LateFailures, LawRun, RunStore};
use parent::{Parent, ParentTracker};
pub use reset_guard::{FailureCounter, ResetFailure, ResetGuard};
use samples::{FrozenSamples, SampleSet, SensorMask, iter_sensors};
use states::Computed;
use tables::RecordedTables;

use crate::config::{MAX_CLOCK_LEAD_NS, MAX_HOP_DELAY_NS, Tuning};
use crate::context::{Context, Machine};
use crate::frame_sets::RecentFrames;
use crate::message::{Exchange, FrameInputs, MAX_VOTES_PER_FRAME, Message, Proof, RoleReport, SignedCommand, Vote};
use crate::node::TrafficClass;
use crate::redundancy::get_masked_frames;
use crate::rounds::RoundTimer;
use crate::trigger::find_trigger;

const CHECKPOINT_INTERVAL_FRAMES: u64 = 3000;
/// The timer's interval while all sensors are silent, as in a suspended aircraft. A sample or a command wakes a channel sooner.
const IDLE_INTERVAL_FRAMES: u64 = 16;
/// A healthy sensor's clock can be a hop behind, so its sample comes within two of the longest hops. Two more fit after this.
const MAX_SAMPLE_WAIT_NS: i64 = FRAME_NS / 2;

/// One attempt to compute the current frame.
#[derive(Clone, Debug, Hash)]
struct Attempt {
    parent: Parent,
    inputs: FrameInputs<Samples>,
    /// `None` if the law gave no output.
    digest: Option<Digest>,
    sent_in_round: u8,
}

#[derive(Clone, Default)]
pub struct Channel {
    frame: Frame,
    jump_count: u8,
    samples: SampleSet,
    frozen_samples: FrozenSamples,
    parents: ParentTracker,
    commands: CommandQueue,
    attempts: Vec<Attempt>,
    timer: RoundTimer<1>,
    last_repair_round: u8,
    /// For each peer, the repair round of the last exchange that it was sent in this frame.
    last_exchanges: [Option<u8>; 3],
    /// Whether each peer has asked for samples in this frame and got none.
    has_requested: [bool; 3],
    /// The frame in which each peer last asked for samples.
    request_frames: [Frame; 3],
    attestation_request_frame: Frame,
    recent_votes: RecentFrames,
    law_failed: bool,
    /// The latest epoch on whose reset the law has failed with the parent's setpoints.
    failed_epoch: Option<Epoch>,
    recorded_tables: RecordedTables,
    pub reset_guard: ResetGuard,
    pub late_failures: LateFailures,
}

impl Channel {
    pub fn new(tuning: Tuning) -> Self {
        Self { commands: CommandQueue::new(tuning), ..Self::default() }
    }

    /// Moves to the clock's frame, or to `message_frame` if that is about to begin.
    fn advance_frame(&mut self, message_frame: Frame, context: &mut Context) {
        let upcoming = Frame::from_time_ns(context.get_clock().get_frame_time_ns() + MAX_CLOCK_LEAD_NS);
        let frame = if [message_frame, self.frame].contains(&upcoming) { upcoming } else { context.get_frame() };
        // P4: by the new time, what came before a jump of the clock may have preceded its frame.
        let jump_count = context.get_clock().get_jump_count();
        if (frame, jump_count) == (self.frame, std::mem::replace(&mut self.jump_count, jump_count)) {
            return;
        }
        if self.samples.get_relayed_mask() != 0 {
            context.record_event(Event::Note { frame: self.frame, note: Note::SampleMissed });
        }
        if frame > self.frame + 1 && !self.attempts.is_empty() {
            context.record_note(Note::FrameSkew);
        }
        (self.frame, self.last_exchanges, self.has_requested) = (frame, [None; 3], [false; 3]);
        self.last_repair_round = 0;
        self.attempts.clear();
        self.samples.start_frame(frame);
        for sensor in iter_sensors(self.samples.take_late_mask()) {
            context.send_message([sensor], &Message::ClockHint);
        }
        self.parents.states.prune_records(frame);
    }

    /// Sends the exchange to the next channel once the samples are complete. It goes to both peers when it asks them
    /// for samples, they may hold others or a repair has failed, and to a peer that has asked when there is something new for it.
    fn send_exchange(&mut self, parent: Option<Parent>, is_complete: bool, is_request: bool, context: &mut Context) {
        let (lanes, frame) = (&self.parents.lanes, self.frame);
        let (held, repair_round) = (self.samples.get_held_mask(), lanes.get_repair_round(frame));
        let parent = parent.and_then(|parent| Some((self.parents.get_record(parent)?, parent.digest)));
        let may_peers_differ = self.samples.has_recent_conflict()
            || lanes.needs_every_path(frame) && self.samples.get_relayed_mask() != 0
            || parent.is_some_and(|(record, _)| held & !record.inputs.samples.sensor_mask != 0);
        // The preceding channel's exchange comes unasked. With three lanes, a first request mostly means that a host is late.
        let asks_both = self.timer.get_round(frame) > 1 || !context.get_topology().has_redundant_lanes();
        let mut receivers = ArrayVec::<_, 2>::new();
        for (step, peer) in [1, 2].map(|step| (step, (context.get_process().get_index() + step) % 3)) {
            let is_request = is_request && (step == 1 || asks_both);
            let is_reply = self.has_requested[peer] && self.samples.has_more_than(peer);
            // A peer that lacks a sample in every frame soon may not ask any more.
            let may_lack_sample = lanes.needs_every_path(frame)
                && frame <= self.request_frames[peer] + get_masked_frames(context.get_topology());
            let is_due = match self.last_exchanges[peer] {
                None => is_complete && (step == 1 || may_peers_differ || may_lack_sample) || repair_round > 1,
                Some(round) => round.max(1) < repair_round,
            };
            if held == 0 || !(is_request || is_reply || is_due) {
                continue;
            }
            self.last_exchanges[peer] = (is_complete || repair_round > 0).then_some(repair_round);
            self.has_requested[peer] &= !is_reply;
            // A peer that lacks something wakes for the background socket too.
            let class = if is_request { TrafficClass::Prompt } else { TrafficClass::Background };
            receivers.push((Process::CHANNELS[peer], class));
        }
        if !receivers.is_empty() {
            let parent = parent.map(|(record, digest)| record.create_derivation(digest));
            let exchange = Exchange { frame, parent, samples: self.samples.held.clone(), is_request };
            context.send_in_classes(receivers.into_iter(), &Message::Exchange(exchange));
        }
    }

    /// P2 and P3: returns the setpoint that a record on `parent` may carry. No lane checks this again, since every
    /// certificate has a healthy channel's vote.
    fn find_setpoint(&self, parent: Parent) -> Option<&SignedCommand> {
        let last_sequence = match self.parents.get_record(parent) {
            Some(record) => record.setpoint_history.get_last_sequence(),
            // Only another setpoint may end this safe state.
            None if self.failed_epoch == Some(parent.epoch) => {
                self.parents.get_base(parent)?.summary?.history.get_last_sequence()
            }
            None => return None,
        };
        let command = self.commands.find_setpoint(self.frame, last_sequence)?;
        let is_new =
            command.body.sequence > last_sequence && self.commands.failed_setpoint != Some(command.body.sequence);
        // A law that has recovered by itself keeps the operator's setpoint.
        let is_needed = parent.needs_reset || !command.body.is_rollback();
        let has_rows = self.parents.states.tables.has_tables(command.body.spec.get_table_digest());
        (is_new && is_needed && has_rows && command.body.incarnation.to_epoch() == parent.epoch).then_some(command)
    }

    /// Asks for attestations while only they can settle a conflict, and returns the sensors of those that are overdue. A
    /// healthy sensor is thus left out only until it has got the first request.
    fn poll_attestations(&mut self, context: &mut Context) -> SensorMask {
        let undecided = self.samples.get_undecided_mask();
        if undecided == 0 || !self.parents.lanes.needs_every_path(self.frame) {
            return 0;
        }
        if std::mem::replace(&mut self.attestation_request_frame, self.frame) != self.frame {
            context.send_message(iter_sensors(undecided), &Message::AttestationRequest);
        }
        let unattested = self.samples.adopt_attestations(undecided);
        let is_overdue = unattested != 0 && context.wait_in_frame(self.frame, 2 * context.get_hop_delay_ns());
        if is_overdue { unattested } else { 0 }
    }

    fn cast_votes(&mut self, parent: Parent, context: &mut Context) {
        let repair_round = self.parents.lanes.get_repair_round(self.frame);
        let command = match self.attempts.iter().find(|attempt| attempt.parent == parent) {
            // Two channels have voted without a late sample, and another record would only compete with theirs.
            Some(first)
                if repair_round == 0
                    && !self.parents.lanes.needs_every_path(self.frame)
                    && self.samples.is_shared_by_peer(&first.inputs.samples) =>
            {
                return;
            }
            // A record with the command would compete with the one that is already on its way.
            Some(first) if repair_round == 0 => first.inputs.command.clone(),
            _ => self.find_setpoint(parent).cloned().map(Box::new),
        };
        let unattested = self.poll_attestations(context);
        let inputs = FrameInputs { samples: self.samples.get_values(), command, reset: parent.needs_reset };
        let is_in_doubt =
            repair_round > 1 && inputs.command.as_ref().is_some_and(|command| !self.commands.is_agreed(command));
        let without_command =
            is_in_doubt.then(|| (FrameInputs { command: None, ..inputs.clone() }, Note::FallbackVote));
        let disputed = self.samples.get_disputed_mask() | unattested;
        for (inputs, note) in [(inputs, Note::RepairVote)].into_iter().chain(without_command) {
            for sensor in (0..3).filter(|sensor| disputed & (1 << sensor) != 0) {
                let mut fallback = inputs.clone();
                fallback.samples[sensor] = None;
                self.cast_vote(parent, &fallback, repair_round, Note::FallbackVote, context);
            }
            self.cast_vote(parent, &inputs, repair_round, note, context);
        }
    }

    /// Votes for the record of `parent` and `inputs`, once in each repair round.
    fn cast_vote(
        &mut self,
        parent: Parent,
        inputs: &FrameInputs<Samples>,
        repair_round: u8,
        note: Note,
        context: &mut Context,
    ) {
        if let Some(rollback) = inputs.command.as_ref().filter(|_| has_rollback(inputs)) {
            // P2: an earlier failure may have had another cause than the setpoint, such as its samples.
            let plain = FrameInputs { command: None, ..inputs.clone() };
            self.cast_vote(parent, &plain, repair_round, note, context);
            let is_failure =
                |attempt: &Attempt| (attempt.parent, attempt.digest) == (parent, None) && attempt.inputs == plain;
            if !self.attempts.iter().any(is_failure)
                || !self.late_failures.permits_rollback(self.frame, rollback.body.sequence)
            {
                return;
            }
        }
        let earlier = self.attempts.iter().position(|attempt| attempt.parent == parent && attempt.inputs == *inputs);
        let digest = match earlier {
            Some(index) if self.attempts[index].sent_in_round >= repair_round => None,
            Some(index) => {
                self.attempts[index].sent_in_round = repair_round;
                self.attempts[index].digest
            }
            None if self.attempts.len() == MAX_VOTES_PER_FRAME => None,
            None => {
                let digest = self.run_law(parent, inputs.clone(), note, context);
                if let Some(command) = inputs.command.as_ref().filter(|_| self.law_failed) {
                    self.cast_vote(
                        parent,
                        &FrameInputs { command: None, ..inputs.clone() },
                        repair_round,
                        note,
                        context,
                    );
                    if !self.law_failed || parent.needs_reset {
                        self.commands.failed_setpoint = Some(command.body.sequence);
                        return;
                    }
                }
                self.attempts.push(Attempt { parent, inputs: inputs.clone(), digest, sent_in_round: repair_round });
                digest
            }
        };
        let computed = digest.and_then(|digest| self.parents.states.get_computed(digest));
        let Some(Computed { digest, record, .. }) = computed else { return };
        // Each of three lanes' controllers is on a machine that may stall, and a frame waits for no machine.
        let is_for_both = context.get_topology().has_redundant_lanes()
            || record.inputs.command.is_some()
            || self.parents.lanes.needs_every_path(self.frame);
        let active = self.parents.lanes.get_active_controller();
        let controllers = [active, 1 - active].map(|index| Process::CONTROLLERS[index]);
        let vote = Vote { record: record.clone(), proof: Proof::new(context.get_keys(), *digest), repair_round };
        let receivers = controllers.into_iter().take(1 + usize::from(is_for_both));
        // A controller that misses its trigger's vote delivers none from its queue, which only the other one can mask.
        let lanes = &self.parents.lanes;
        if self.attempts.len() > 1 || lanes.needs_every_path(self.frame) || !lanes.are_both_controllers_delivering() {
            context.send_message(receivers, &Message::Vote(vote));
        } else {
            context.send_first_attempt(receivers, &Message::Vote(vote));
        }
    }

    /// Records the vote and returns its digest. `note` is recorded if it is not the frame's first.
    fn run_law(
        &mut self,
        parent: Parent,
        inputs: FrameInputs<Samples>,
        note: Note,
        context: &mut Context,
    ) -> Option<Digest> {
        let (frame, buffer) = (self.frame, self.parents.states.take_state_buffer());
        let is_plain_reset = inputs.reset && inputs.command.is_none();
        let base = self.parents.get_base(parent)?;
        let (law, parent_retained) = (&*context.endpoint.law, base.get_retained());
        let lost_table_mask = base.get_lost_table_mask();
        if inputs.reset {
            self.late_failures.reset_retained = parent_retained;
        }
        let compute_record = |inputs, buffer| base.compute_record(law, frame, inputs, buffer);
        let result = if is_plain_reset {
            let arguments = (base.get_setpoints(law), inputs.samples.clone());
            let channel_index = context.get_process().get_index();
            let last_sequence = base.summary.map(|summary| summary.history.get_last_sequence()).unwrap_or_default();
            self.late_failures.check_reset(frame, (arguments.0, last_sequence)).and_then(|()| {
                self.reset_guard.call_law((frame, channel_index), arguments, || compute_record(inputs, buffer))
            })
        } else if has_rollback(&inputs) {
            let compute_rollback = |samples| compute_record(FrameInputs { samples, ..inputs.clone() }, Vec::new());
            self.reset_guard.verify_rollback(compute_rollback).and_then(|()| compute_record(inputs, buffer))
        } else if let Some(parent) = base.continued.filter(|_| inputs.command.is_none()) {
            let (samples, states) = (inputs.samples.clone(), &self.parents.states);
            self.late_failures.call_law((frame, &samples), (parent, states), || compute_record(inputs, buffer))
        } else {
            compute_record(inputs, buffer)
        };
        self.law_failed = matches!(result, Err(LawError::Failed(_)));
        if let Err(LawError::Failed(reason)) = &result {
            context.record_event(Event::LawFailed { frame, reason: reason.chars().take(200).collect() });
            self.failed_epoch = is_plain_reset.then_some(parent.epoch).or(self.failed_epoch);
        }
        let computed = result.ok()?;
        let Computed { digest, ref record, ref state, ref samples } = computed;
        let (reset, samples) = (record.inputs.reset, samples.as_ref()?);
        if self.frozen_samples.observe_record((frame, reset), record.sensor_flags, samples) {
            return None;
        }
        if !reset {
            self.reset_guard.clear_failures();
        }
        let round = self.attempts.iter().filter(|attempt| attempt.digest.is_some()).count() as u8;
        self.recorded_tables.record_tables(record, &self.parents.states.tables, context);
        context.record_event(record.describe_vote(digest, round, samples.clone(), (parent_retained, lost_table_mask)));
        if reset || round > 0 {
            context.record_note(if reset { Note::ResetVote } else { note });
        }
        if round == 0 && frame.0.is_multiple_of(CHECKPOINT_INTERVAL_FRAMES) {
            let (output, setpoints, state) = (record.output.clone(), record.setpoints, state.clone());
            context.record_event(Event::Checkpoint { frame, digest, output, setpoints, state });
        }
        if let Some(command) = &record.inputs.command {
            self.commands.announce_binding(frame, (**command).clone(), context);
        }
        if record.is_ordinary {
            self.parents.remember_vote(frame, digest);
        }
        self.recent_votes.insert_frame(frame);
        self.parents.states.insert_computed(computed);
        Some(digest)
    }

    /// Leaves the next frame's samples on the background socket until the trigger's sample or the first round, unless the
    /// trigger has sent none in this frame.
    fn await_trigger(&self, context: &mut Context) {
        let Some(trigger) = find_trigger(context.get_process(), context.get_topology()) else { return };
        let direct_mask = self.samples.get_held_mask() & !self.samples.get_relayed_mask();
        context.wakes_on_background |= iter_sensors(direct_mask).all(|sensor| sensor != trigger);
        if !context.wakes_on_background {
            // P4: a sample that precedes its frame must not stay in the queue until it looks timely.
            context.wait_in_frame(self.frame + 1, -MAX_CLOCK_LEAD_NS);
            context.wake_in_frame(self.frame + 1, self.timer.compute_offset_ns(self.frame + 1, context));
        }
    }

    /// While the law fails soon after each reset, replays that failure with the next setpoint, after the frame's vote.
    fn replay_failed_run(&mut self, context: &mut Context) {
        let (frame, failures) = (self.frame, &mut self.late_failures);
        let Some(last_sequence) = failures.find_failing_sequence() else { return };
        let command = self.commands.find_setpoint(frame, last_sequence).map(|command| &command.body);
        if let Some(command) = command.filter(|command| {
            command.sequence > last_sequence
                && self.parents.states.tables.has_tables(command.spec.get_table_digest())
                && self.commands.failed_setpoint != Some(command.sequence)
        }) {
            failures.observe_setpoint(frame, command);
            if command.is_rollback() && failures.get_replay_result(command.sequence) == Some(false) {
                self.commands.failed_setpoint = Some(command.sequence);
            }
        }
        if failures.is_replay_due(frame) && context.wait_in_frame(frame, FRAME_NS / 2) {
            failures.advance_replay(frame, &*context.endpoint.law, &self.parents.states.tables);
        }
    }
}

fn has_rollback(inputs: &FrameInputs<Samples>) -> bool {
    inputs.command.as_ref().is_some_and(|command| command.body.is_rollback())
}

impl Hash for Channel {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.frame, &self.samples, &self.parents, &self.commands, &self.attempts, &self.timer).hash(hasher);
        (self.last_exchanges, self.has_requested, self.request_frames, self.attestation_request_frame).hash(hasher);
    }
}

impl Machine for Channel {
    fn handle_message(&mut self, sender: Process, message: Message, context: &mut Context) {
        match (sender.get_role(), message) {
            (Role::Sensor(sensor), Message::Sample(sample))
                if !context.is_sender_ahead() && !context.can_precede_frame(sample.frame) =>
            {
                self.advance_frame(sample.frame, context);
                let is_usable =
                    context.get_clock().get_frame_time_ns() < self.frame.get_start_ns() + MAX_SAMPLE_WAIT_NS;
                self.parents.handle_sample((sensor, context.get_process().get_index()), &sample, context);
                self.samples.add_direct_sample(sensor, sample, is_usable);
                if context.sender_lead_ns >= -MAX_HOP_DELAY_NS.max(context.get_clock().get_round_trip_ns()) {
                    self.samples.mark_timely(sensor);
                }
            }
            (Role::Channel(peer), Message::Exchange(Exchange { frame, parent, samples, is_request })) => {
                self.advance_frame(frame, context);
                for (sensor, sample) in samples.iter().enumerate() {
                    sample.iter().for_each(|sample| self.parents.handle_sample((sensor, peer), sample, context));
                }
                // P4: a peer whose clock is ahead may hold a sample that preceded the frame.
                if frame == self.frame && !context.is_sender_ahead() && !context.can_precede_frame(frame) {
                    self.samples.add_peer_samples(peer, samples, context.get_keys());
                    if is_request {
                        (self.has_requested[peer], self.request_frames[peer]) = (true, frame);
                    }
                }
                if let Some(parent) = parent {
                    self.parents.handle_peer_parent(peer, frame, parent, context);
                }
            }
            (Role::Channel(_), Message::StateRequest { state_digest, chunk_mask }) => {
                self.parents.states.send_chunks(sender, state_digest, chunk_mask, context);
            }
            (Role::Channel(peer), Message::StateChunk(chunk)) => self.parents.handle_chunk(peer, &chunk, context),
            (Role::Surfaces, Message::Attestation { sensor, sample }) => {
                self.samples.add_attestation(sensor.into(), sample)
            }
            (Role::Surfaces, Message::Status(status)) => {
                let frame = status.frame;
                self.parents.handle_status(sender, status, context);
                self.advance_frame(frame, context);
            }
            (Role::Gateway | Role::Channel(_), Message::Uplink { command, settled_below }) => {
                self.commands.handle_uplink(sender, command, settled_below, context)
            }
            (Role::Gateway, Message::Withdrawal(sequences)) => self.commands.withdrawals.insert_sequences(sequences),
            (Role::Gateway, Message::HeadRequest { .. }) => self.commands.send_highest_entry(context),
            (Role::DiscreteActuator, Message::DeviceMemory(memory_id)) => {
                self.commands.device_memories.insert(sender, memory_id);
            }
            (Role::Sensor(_), _) => {}
            (_, Message::Table(message)) => self.handle_table_message(sender, message, context),
            (_, Message::Entry(entry)) => self.commands.handle_entry(sender, entry, context),
            _ => {}
        }
    }

    fn poll(&mut self, context: &mut Context) {
        self.commands.report_setpoint_binding(context);
        self.advance_frame(self.frame, context);
        let (frame, held) = (self.frame, self.samples.get_held_mask());
        self.poll_tables(context);
        let parent = self.parents.find_parent(frame, context);
        let parent_sensors =
            parent.and_then(|parent| Some(self.parents.get_record(parent)?.inputs.samples.sensor_mask));
        // The other samples are queued and not lost, and each would cause another vote.
        let awaits_all =
            held.count_ones() < 3 && context.is_congested() && !context.wait_in_frame(frame, MAX_SAMPLE_WAIT_NS);
        let is_complete = held != 0 && self.samples.get_expected_mask(parent_sensors) & !held == 0 && !awaits_all;
        let repair_round = self.parents.lanes.get_repair_round(frame);
        if std::mem::replace(&mut self.last_repair_round, repair_round) < repair_round {
            context.send_message(iter_sensors(!held), &Message::SampleRequest);
        }
        let is_chosen = self.parents.lanes.is_chosen(frame);
        // P1: the rounds depend on `Tuning`, and may be over before a healthy sensor's sample comes.
        let is_waiting = awaits_all
            || !is_chosen
                && self.samples.get_readmitted_mask(parent_sensors) & !held != 0
                && !context.wait_in_frame(frame, MAX_SAMPLE_WAIT_NS);
        // The first round only asks, since a vote without the answer would compete with the vote that follows it.
        let min_count = if repair_round > 0 || self.samples.count_live_sensors() == 1 { 1 } else { 2 };
        let has_enough =
            |timer: &RoundTimer<1>| is_complete || held.count_ones() >= min_count && timer.get_round(frame) > 1;
        let is_request =
            held != 0 && !is_chosen && !has_enough(&self.timer) && self.timer.poll_round(frame, 1, context);
        self.send_exchange(parent, is_complete, is_request, context);
        if let Some(parent) = parent.filter(|_| is_complete || !is_chosen && !is_waiting && has_enough(&self.timer))
            && self.has_tables(parent, context)
        {
            self.cast_votes(parent, context);
        }
        self.replay_failed_run(context);
        self.commands.bind_discrete_command(context);
        self.parents.request_status(frame, context);
        self.parents.fetch_state(frame, context);
        let is_done =
            held.count_ones() == 3 && !self.attempts.is_empty() && !self.parents.lanes.needs_every_path(frame);
        context.wakes_on_background = !is_chosen && !is_done;
        self.await_trigger(context);
        let interval_frames = if self.samples.are_sensors_silent() { IDLE_INTERVAL_FRAMES } else { 1 };
        context.wake_in_frame(frame + interval_frames, FRAME_NS / 2);
    }

    fn list_heap(&self, set: &mut crate::WorkingSet) {
        set.add_buffer(&self.attempts, 1);
        self.parents.states.list_heap(self.frame + 1, set);
    }

    fn create_report(&self, frame: Frame) -> RoleReport {
        let epoch = self.parents.lanes.get_lock().map(|lock| lock.get_epoch());
        let failed_epoch = self.failed_epoch.filter(|_| self.failed_epoch == epoch);
        RoleReport::Channel {
            recent_votes: self.recent_votes.get_mask(frame),
            law_failed: self.law_failed,
            failed_epoch,
            failing_sequence: self.late_failures.find_failing_sequence(),
        }
    }
}

#[cfg(test)]
mod tests;

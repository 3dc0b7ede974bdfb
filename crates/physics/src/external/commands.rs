//! The discrete commands on their way to a server and back.
//!
//! The server decides every outcome. The airframe lists those that it has seen, since the server keeps nothing across a
//! restart, and reports one as durable only once the seed for the next model is.

use std::collections::{BTreeMap, VecDeque};

use gerrow_devices::{DeviceMemory, OutcomeKind, StoredOutcome};
use gerrow_law::discrete::{DiscreteActuation, DiscreteReply, DiscreteRequest, ExecutionStatus};
use gerrow_law::{ChainRecordId, FRAME_NS, Frame, MemoryId, Sequence};
use gerrow_record::{Event, Process};

use super::forwarding::SentCommands;
use super::messages::{CommandResult, ServerStatus};
use crate::built_in::is_provisional;
use crate::stored::{create_applied_kind, insert_outcome};
use crate::{DeviceMemories, Persistence, PhysicsCall, PhysicsOutput, StoredPhysics, describe_effect};

/// An actuator repeats a request whose reply finds no entry.
const MAX_FORWARDED_COUNT: usize = 64;
/// An actuator asks for a binding's outcome before it sends the next.
const MAX_ACTUATION_COUNT: usize = 8;

#[derive(Clone, Default)]
struct ActuatorLink {
    /// The latest bindings that were sent for execution, each with the time of its first send.
    actuations: VecDeque<(Sequence, DiscreteActuation, i64)>,
    /// The outcomes up to this one are durable.
    durable_through: Sequence,
    durable_mark: Option<ChainRecordId>,
    /// The latest reply that a sync will change, and its command.
    watched: Option<(Sequence, DiscreteReply)>,
}

impl ActuatorLink {
    fn find_actuation(&self, sequence: Sequence, bound_frame: Frame) -> Option<(&DiscreteActuation, i64)> {
        let entry = self.actuations.iter().find(|entry| (entry.0, entry.1.bound_frame) == (sequence, bound_frame))?;
        Some((&entry.1, entry.2))
    }

    /// The reply can be of any age, so the event gets the earliest time at which the effect can have started.
    fn record_effect(&self, actuator: Process, outcome: StoredOutcome, frame: Frame, call: &mut PhysicsCall) {
        let StoredOutcome { sequence, bound_frame, kind } = outcome;
        let own = self.find_actuation(sequence, bound_frame).and_then(|(actuation, sent_ns)| {
            let window_ns = (actuation.last_frame + 1).count_since(frame.max(bound_frame)) as i64 * FRAME_NS;
            let time_ns = actuation.deadline_ns.saturating_sub(window_ns).clamp(sent_ns, call.time.host_ns);
            Some(PhysicsOutput::Record { time_ns, event: describe_effect(actuator, sequence, actuation, frame)? })
        });
        match own {
            Some(record) => call.send_output(record),
            None => call.record_event(Event::EffectInherited { sequence, frame, bound_frame }),
        }
        if kind == OutcomeKind::Failed {
            call.record_event(Event::EffectFailed { sequence });
        }
    }

    /// Replaces the server's status with that of a listed outcome, which may be an earlier model's.
    fn update_reply(&self, reply: DiscreteReply, sequence: Sequence, memory: &DeviceMemory) -> DiscreteReply {
        let is_durable = sequence <= self.durable_through;
        let status = match memory.find_outcome(sequence).map(|outcome| (outcome.kind, outcome.bound_frame)) {
            Some((OutcomeKind::Applied { delay_frames }, bound_frame)) => {
                let executed_frame = bound_frame + delay_frames.into();
                match is_durable {
                    true => ExecutionStatus::Executed { bound_frame, executed_frame },
                    false => ExecutionStatus::Applied { bound_frame, executed_frame },
                }
            }
            Some((OutcomeKind::Failed, _)) if is_durable => ExecutionStatus::Failed,
            Some((OutcomeKind::Unknown, _)) => ExecutionStatus::Unknown,
            Some(_) => ExecutionStatus::InProgress,
            None if sequence <= memory.evicted_through && !is_durable => ExecutionStatus::InProgress,
            None => reply.status,
        };
        DiscreteReply { status, durable_mark: self.durable_mark, ..reply }
    }
}

#[derive(Clone, Default)]
pub(super) struct CommandRelay {
    /// Each with the number of its request to the server.
    forwarded: VecDeque<(u64, Process, DiscreteRequest)>,
    links: BTreeMap<Process, ActuatorLink>,
    pub sent_commands: SentCommands,
}

impl CommandRelay {
    pub fn add_request(&mut self, request_number: u64, actuator: Process, request: &DiscreteRequest) {
        self.forwarded.truncate(MAX_FORWARDED_COUNT - 1);
        self.forwarded.push_front((request_number, actuator, request.clone()));
    }

    /// Makes this boot the one that records the effect of `actuation`.
    pub fn add_actuation(
        &mut self,
        actuator: Process,
        sequence: Sequence,
        actuation: &DiscreteActuation,
        sent_ns: i64,
    ) {
        let link = self.links.entry(actuator).or_default();
        if link.find_actuation(sequence, actuation.bound_frame).is_none() {
            link.actuations.truncate(MAX_ACTUATION_COUNT - 1);
            link.actuations.push_front((sequence, actuation.clone(), sent_ns));
        }
    }

    /// Takes the answer of the model `memory_id` to the request `request_number`.
    pub fn handle_result(
        &mut self,
        (request_number, memory_id): (u64, MemoryId),
        result: CommandResult,
        stored: &mut StoredPhysics,
        call: &mut PhysicsCall,
    ) {
        let index = self.forwarded.iter().position(|(number, ..)| *number == request_number);
        let Some((_, actuator, request)) = index.and_then(|index| self.forwarded.remove(index)) else { return };
        let (link, sequence) = (self.links.entry(actuator).or_default(), request.sequence);
        let memory = stored.devices.entry(actuator.get_name().to_owned()).or_default();
        if let ServerStatus::Applied { bound_frame, executed_frame }
        | ServerStatus::Failed { bound_frame, executed_frame } = result.status
        {
            let has_failed = matches!(result.status, ServerStatus::Failed { .. });
            let kind = if has_failed { OutcomeKind::Failed } else { create_applied_kind(bound_frame, executed_frame) };
            let outcome = StoredOutcome { sequence, bound_frame, kind };
            if insert_outcome(memory, outcome) {
                // Before the store, so that a kill in between leaves the event to the next boot.
                link.record_effect(actuator, outcome, executed_frame, call);
                call.store_state(Persistence::Outcomes);
            }
        }
        if result.mark > memory.high_water_mark {
            memory.high_water_mark = result.mark;
            call.store_state(Persistence::Marks);
        }
        let status = match result.status {
            _ if request.memory_id != memory_id => {
                // The running model answers for what it was sent.
                let is_unstarted = matches!(result.status, ServerStatus::Executable | ServerStatus::Invalidated);
                let is_unsent = sequence > stored.forwarding.forwarded_through
                    || (is_unstarted && sequence > self.sent_commands.get_bound_except(memory_id));
                match is_unsent && stored.forwarding.has_seen_blank(request.memory_id) {
                    true => ExecutionStatus::Invalidated,
                    false => ExecutionStatus::Unknown,
                }
            }
            ServerStatus::Executable => ExecutionStatus::Executable,
            ServerStatus::Invalidated => ExecutionStatus::Invalidated,
            ServerStatus::Applied { .. } | ServerStatus::Evicted => ExecutionStatus::Evicted,
            ServerStatus::Failed { .. } => ExecutionStatus::Failed,
        };
        let (id, high_water_mark, is_mark_proven) = (request.id, memory.high_water_mark, result.is_mark_proven);
        let reply = DiscreteReply { id, memory_id, status, high_water_mark, durable_mark: None, is_mark_proven };
        let reply = link.update_reply(reply, sequence, memory);
        if is_provisional(&reply) && link.watched.is_none_or(|(watched_sequence, _)| watched_sequence <= sequence) {
            link.watched = Some((sequence, reply));
        }
        call.send_output(PhysicsOutput::Reply(actuator, reply));
    }

    pub fn handle_synced(&mut self, synced: &DeviceMemories, current: &DeviceMemories, call: &mut PhysicsCall) {
        for actuator in Process::ACTUATORS {
            let Some((synced, current)) = synced.get(actuator.get_name()).zip(current.get(actuator.get_name())) else {
                continue;
            };
            let link = self.links.entry(actuator).or_default();
            let last_sequence = synced.outcomes.last().map(|outcome| outcome.sequence).unwrap_or_default();
            link.durable_through = link.durable_through.max(last_sequence);
            link.durable_mark = link.durable_mark.max(synced.high_water_mark);
            let Some((sequence, last_reply)) = link.watched else { continue };
            let reply = link.update_reply(last_reply, sequence, current);
            if reply != last_reply {
                call.send_output(PhysicsOutput::Reply(actuator, reply));
            }
            link.watched = is_provisional(&reply).then_some((sequence, reply));
        }
    }
}

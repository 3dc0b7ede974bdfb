//! A lane and the discrete actuators on a [`World`]. Each answer that they get is checked against the physics.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_law::MemoryId;
use gerrow_law::discrete::{
    DiscreteActuation, DiscreteOperation, DiscreteReply, DiscreteRequest, ExecutionStatus, RequestId,
};
use gerrow_law::surface::{Epoch, SetpointHistory, Summary, SurfaceReport, SurfaceRequest, SurfacesActuation};
use gerrow_record::{CommandAction, Digest, FRAME_NS, Frame, Process, Sequence, reference};
use rand::Rng;

use super::world::{STEP_NS, World};
use crate::LaneMessage;
use crate::link::tests::create_output;

const BOOT: [u8; 8] = [1; 8];

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// It asks for the device's memory.
    Unsigned,
    Signed,
    Actuated,
    Invalidating,
}

#[derive(Clone, Copy)]
struct Command {
    sequence: Sequence,
    action: CommandAction,
    memory_id: MemoryId,
    stage: Stage,
    status: ExecutionStatus,
}

pub struct Flight {
    pub world: World,
    /// The discrete command in flight.
    command: Option<Command>,
    last_sequence: Sequence,
    pub outcomes: Vec<(CommandAction, ExecutionStatus)>,
    denied_commands: BTreeSet<Sequence>,
    checked_effect_count: usize,
    pub report: Option<SurfaceReport>,
    pub has_setpoints: bool,
    /// That of giving up a command whose actuation was declined.
    pub expiry_probability: f64,
    history: SetpointHistory,
    /// The setpoints that have been sent, each with its epoch. The throttle is the sequence number of the last.
    setpoints: BTreeMap<Sequence, Epoch>,
    denied_setpoints: BTreeSet<Sequence>,
}

impl Flight {
    pub fn new(world: World) -> Self {
        Self {
            world,
            command: None,
            denied_commands: BTreeSet::new(),
            checked_effect_count: 0,
            last_sequence: Sequence(0),
            outcomes: Vec::new(),
            report: None,
            has_setpoints: true,
            expiry_probability: 0.1,
            history: SetpointHistory::default(),
            setpoints: BTreeMap::new(),
            denied_setpoints: BTreeSet::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.command.is_none()
    }

    pub fn submit_command(&mut self, action: CommandAction) {
        self.last_sequence.0 += 1;
        let (sequence, stage, status) = (self.last_sequence, Stage::Unsigned, ExecutionStatus::InProgress);
        self.command = Some(Command { sequence, action, memory_id: MemoryId::NONE, stage, status });
    }

    /// Submits a command that already names `memory_id`.
    pub fn submit_signed_command(&mut self, action: CommandAction, memory_id: MemoryId) {
        self.submit_command(action);
        self.command = self.command.map(|command| Command { memory_id, stage: Stage::Signed, ..command });
    }

    /// Submits a command, and returns once its first actuation has reached the airframe.
    pub fn actuate_command(&mut self, action: CommandAction) {
        self.submit_command(action);
        self.advance_until(|flight| flight.command.unwrap().stage == Stage::Actuated);
    }

    /// Submits a release that names the current memory, whose actuation is lost and which is then invalidated.
    pub fn lose_actuation(&mut self) {
        let memory_id = self.call_device(Process::CARGO, MemoryId::NONE, DiscreteOperation::Query).memory_id;
        self.submit_command(reference::RELEASE_CARGO);
        self.command.as_mut().unwrap().memory_id = memory_id;
        self.expire_command();
    }

    pub fn expire_command(&mut self) {
        self.command.as_mut().unwrap().stage = Stage::Invalidating;
    }

    /// Returns the command's status after 1 s.
    pub fn execute_command(&mut self, action: CommandAction) -> ExecutionStatus {
        self.submit_command(action);
        self.wait_for_status(1000)
    }

    /// Returns the status of the last command after `duration_ms`.
    pub fn wait_for_status(&mut self, duration_ms: i64) -> ExecutionStatus {
        self.advance_time(duration_ms);
        self.command.map_or_else(|| self.outcomes.last().unwrap().1, |command| command.status)
    }

    /// Repeats a request without a command until it has a reply.
    pub fn call_device(
        &mut self,
        actuator: Process,
        memory_id: MemoryId,
        operation: DiscreteOperation,
    ) -> DiscreteReply {
        self.call_device_with_sequence(actuator, memory_id, Sequence(0), operation)
    }

    pub fn call_device_with_sequence(
        &mut self,
        actuator: Process,
        memory_id: MemoryId,
        sequence: Sequence,
        operation: DiscreteOperation,
    ) -> DiscreteReply {
        let id = RequestId { boot: [2; 8], number: self.world.now_ns as u64 };
        let request = DiscreteRequest { id, slot_version: <_>::default(), memory_id, sequence, operation };
        let send_request = |_| {
            self.world.call_airframe(|airframe, now_ns| airframe.handle_request(now_ns, actuator, &request));
            self.world.advance_step();
            self.world.replies.iter().copied().find(|reply| reply.id == id)
        };
        (0..1000).find_map(send_request).expect("a reply within 2 s")
    }

    pub fn advance_time(&mut self, duration_ms: i64) {
        (0..duration_ms * 1_000_000 / STEP_NS).for_each(|_| self.advance_step());
    }

    #[track_caller]
    pub fn advance_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline_ns = self.world.now_ns + 10_000_000_000;
        while !condition(self) {
            assert!(self.world.now_ns < deadline_ns, "timeout after 10 s of virtual time");
            self.advance_step();
        }
    }

    pub fn advance_step(&mut self) {
        self.world.advance_step();
        std::mem::take(&mut self.world.reports).into_iter().for_each(|report| self.check_report(report));
        self.check_replies();
        if self.world.now_ns % FRAME_NS == 0 {
            self.send_output();
        }
        if self.world.now_ns % (2 * STEP_NS) == 0 {
            self.send_request();
        }
    }

    /// Returns the number of releases that were acknowledged.
    pub fn count_releases(&self) -> u64 {
        let is_release = |outcome: &&_| matches!(outcome, (reference::RELEASE_CARGO, ExecutionStatus::Executed { .. }));
        self.outcomes.iter().filter(is_release).count() as u64
    }

    fn check_replies(&mut self) {
        let effects = self.world.get_effects();
        for (index, effect) in effects.iter().enumerate().skip(self.checked_effect_count) {
            assert!(!effects[..index].contains(effect), "{effect:?} has executed twice");
            assert!(!self.denied_commands.contains(effect), "{effect:?} has executed after its denial");
        }
        self.checked_effect_count = effects.len();
        for DiscreteReply { id, memory_id, status, .. } in std::mem::take(&mut self.world.replies) {
            let Some(command) = self.command.as_mut().filter(|command| id.number / 2 == command.sequence.0) else {
                continue;
            };
            if id.number.is_multiple_of(2) {
                if command.stage == Stage::Unsigned {
                    (command.memory_id, command.stage) = (memory_id, Stage::Signed);
                }
                continue;
            }
            let has_effect = self.world.get_effects().contains(&command.sequence);
            let (is_possible, is_final) = match status {
                ExecutionStatus::Executable | ExecutionStatus::InProgress => (true, false),
                ExecutionStatus::Applied { .. } => (has_effect, false),
                ExecutionStatus::Executed { .. } => (has_effect, true),
                ExecutionStatus::Invalidated | ExecutionStatus::Failed => {
                    (self.denied_commands.insert(command.sequence) && !has_effect, true)
                }
                ExecutionStatus::Evicted => (false, true),
                ExecutionStatus::Unknown => (true, true),
            };
            assert!(is_possible, "{:?} is {status:?}, and has_effect is {has_effect}", command.sequence);
            command.status = status;
            if is_final {
                self.outcomes.push((command.action, status));
                self.command = None;
            }
        }
    }

    fn send_request(&mut self) {
        let Some(command) = &mut self.command else { return };
        let (Command { sequence, action, memory_id, .. }, now_ns) = (*command, self.world.now_ns);
        let is_executable = command.status == ExecutionStatus::Executable;
        if is_executable && command.stage == Stage::Actuated && self.world.random.random_bool(self.expiry_probability) {
            command.stage = Stage::Invalidating;
        }
        let operation = match command.stage {
            Stage::Invalidating => DiscreteOperation::Invalidate,
            Stage::Signed | Stage::Actuated if is_executable => {
                (command.stage, command.status) = (Stage::Actuated, ExecutionStatus::InProgress);
                let bound_frame = Frame::from_time_ns(now_ns);
                DiscreteOperation::Execute(DiscreteActuation {
                    digest: Digest([1; 16]),
                    command_id: sequence.0.to_string(),
                    effect: action.to_string(),
                    arguments: <_>::default(),
                    bound_frame,
                    last_frame: bound_frame + 5,
                    deadline_ns: (bound_frame + 6).get_start_ns(),
                })
            }
            _ => DiscreteOperation::Query,
        };
        // An even number asks for the memory.
        let id = RequestId { boot: BOOT, number: 2 * sequence.0 + u64::from(command.stage != Stage::Unsigned) };
        let request = DiscreteRequest { id, slot_version: <_>::default(), memory_id, sequence, operation };
        self.world.call_airframe(|airframe, now_ns| airframe.handle_request(now_ns, action.get_actuator(), &request));
    }

    /// A report denies the setpoints of the earlier epochs that it knows and doesn't list.
    fn check_report(&mut self, report: SurfaceReport) {
        let first_listed = if report.executions.is_full() { report.executions[0].sequence } else { Sequence(0) };
        for (&sequence, &epoch) in self.setpoints.range(first_listed..) {
            if report.executions.iter().any(|execution| execution.sequence == sequence) {
                assert!(!self.denied_setpoints.contains(&sequence), "setpoint {sequence:?} executed after its denial");
            } else if epoch < report.epoch && report.known_epochs.contains_epoch(epoch) {
                assert!(!self.world.throttles.contains(&sequence.0), "setpoint {sequence:?} has moved the surface");
                self.denied_setpoints.insert(sequence);
            }
        }
        if self.report.as_ref().is_none_or(|last| last.epoch != report.epoch) {
            self.history = report.summary.map(|summary| summary.history).unwrap_or_default();
            self.history.recent = <_>::default();
        }
        self.report = Some(report);
    }

    fn send_output(&mut self) {
        let (Some(airframe), frame) = (&mut self.world.airframe, Frame::from_time_ns(self.world.now_ns)) else {
            return;
        };
        let epoch = self.report.as_ref().map(|report| report.epoch).unwrap_or_default();
        let request = SurfaceRequest {
            boot: BOOT,
            number: frame.0,
            epoch,
            is_epoch_expired: false,
            marked_through: Frame(0),
            seed: None,
            closure: None,
            versions: Default::default(),
        };
        airframe.queue_lane_message(0, LaneMessage::Request(request));
        let Some(grant) = self.report.as_ref().and_then(|report| report.grants[0]) else { return };
        self.history = self.history.create_child(1, None);
        if self.has_setpoints && self.world.random.random_bool(0.1) {
            let sequence = Sequence(self.setpoints.len() as u64 + 1);
            (self.history.sequences[0], self.history.recent[0]) = (sequence, sequence);
            self.setpoints.insert(sequence, epoch);
        }
        let output = SurfacesActuation {
            fencing_token: grant.fencing_token,
            summary: Summary { epoch, history: self.history, ..create_output(frame.0).summary },
            output: [0.0, 0.0, self.history.recent[0].0 as f32].into_iter().collect(),
            deadline_ns: self.world.now_ns + FRAME_NS,
        };
        airframe.queue_lane_message(0, LaneMessage::Output(output));
    }
}

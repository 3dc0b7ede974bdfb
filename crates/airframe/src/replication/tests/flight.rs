//! A lane and the discrete actuators on a [`World`]. Each answer that they get is checked against the physics.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_law::driver::{DiscreteActuation, DiscreteOperation, DiscreteRequest, ExecutionStatus, RequestId};
use gerrow_law::surface::{Epoch, SetpointHistory, Summary, SurfaceReport, SurfaceRequest};
use gerrow_record::{CommandAction, Digest, FRAME_NS, Frame, Sequence};
use rand::Rng;

use super::world::{STEP_NS, World};
use crate::link::LaneOutput;
use crate::link::tests::create_output;
use crate::network::LaneMessage;
use crate::signals::Controls;

const BOOT: [u8; 8] = [1; 8];

pub struct Flight {
    pub world: World,
    /// The discrete command in flight.
    command: Option<(Sequence, CommandAction)>,
    /// The number of the last request, and the last token.
    request_count: u64,
    fencing_token: u64,
    may_actuate: bool,
    actuated_through: Sequence,
    last_sequence: Sequence,
    pub outcomes: Vec<(CommandAction, ExecutionStatus)>,
    pub report: Option<SurfaceReport>,
    pub has_setpoints: bool,
    /// The `seed` of the lane's requests.
    pub seed: Option<Summary>,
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
            request_count: 0,
            fencing_token: 0,
            may_actuate: false,
            actuated_through: Sequence(0),
            last_sequence: Sequence(0),
            outcomes: Vec::new(),
            report: None,
            has_setpoints: true,
            seed: None,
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
        (self.command, self.may_actuate) = (Some((self.last_sequence, action)), false);
        self.request_count += 1;
    }

    /// The command in flight counts as actuated, and will not be actuated again.
    pub fn lose_actuation(&mut self) {
        (self.actuated_through, self.expiry_probability) = (self.last_sequence, 1.0);
    }

    /// Returns the command's status after at most 1 s.
    pub fn execute_command(&mut self, action: CommandAction) -> ExecutionStatus {
        self.submit_command(action);
        self.advance_time(1000);
        if self.is_idle() { self.outcomes.last().unwrap().1 } else { ExecutionStatus::InProgress }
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
        if self.may_actuate || self.world.now_ns % (2 * STEP_NS) == 0 {
            self.send_request();
        }
    }

    /// Returns the number of releases that were acknowledged.
    pub fn count_releases(&self) -> u64 {
        let is_release =
            |outcome: &&_| matches!(outcome, (CommandAction::ReleaseCargo, ExecutionStatus::Executed { .. }));
        self.outcomes.iter().filter(is_release).count() as u64
    }

    fn check_replies(&mut self) {
        for reply in std::mem::take(&mut self.world.replies) {
            self.fencing_token = reply.fencing_token;
            let Some((sequence, action)) = self.command.filter(|_| reply.id.number == self.request_count) else {
                continue;
            };
            let effect_count = self.world.physics.effects.iter().filter(|&&effect| effect == sequence).count();
            let expected_counts = match reply.status {
                ExecutionStatus::Executed { .. } => 1..=1,
                ExecutionStatus::NotExecuted | ExecutionStatus::Failed => 0..=0,
                ExecutionStatus::InProgress | ExecutionStatus::Unknown => 0..=1,
            };
            assert!(
                expected_counts.contains(&effect_count),
                "{sequence:?} is {:?} after {effect_count} effects",
                reply.status
            );
            let is_abandoned =
                self.actuated_through == sequence && self.world.random.random_bool(self.expiry_probability);
            match reply.status {
                ExecutionStatus::InProgress => {}
                ExecutionStatus::NotExecuted if !is_abandoned => self.may_actuate = true,
                status => {
                    self.outcomes.push((action, status));
                    (self.command, self.may_actuate) = (None, false);
                }
            }
        }
    }

    fn send_request(&mut self) {
        let Some((sequence, action)) = self.command else { return };
        let Self { fencing_token, actuated_through, .. } = *self;
        let operation = if std::mem::take(&mut self.may_actuate) {
            (self.actuated_through, self.request_count) = (sequence, self.request_count + 1);
            DiscreteOperation::Execute(DiscreteActuation {
                fencing_token,
                digest: Digest([1; 16]),
                command_id: sequence.0.to_string(),
                action: action.to_string(),
                bound_frame: Frame(1),
                last_frame: Frame(6),
                deadline_ns: self.world.now_ns + 5 * FRAME_NS,
            })
        } else {
            self.request_count += 1;
            DiscreteOperation::Query { command_boot: BOOT, actuated_through, fencing_token }
        };
        let request = DiscreteRequest { id: RequestId { boot: BOOT, number: self.request_count }, sequence, operation };
        self.world.call_airframe(|airframe, time, actions| {
            airframe.handle_request((action.get_actuator(), &request), time, actions)
        });
    }

    /// A report denies the setpoints of the earlier epochs that it knows and doesn't list.
    fn check_report(&mut self, report: SurfaceReport) {
        let first_listed = if report.executions.is_full() { report.executions[0].sequence } else { Sequence(0) };
        for (&sequence, &epoch) in self.setpoints.range(first_listed..) {
            if report.executions.iter().any(|execution| execution.sequence == sequence) {
                assert!(!self.denied_setpoints.contains(&sequence), "setpoint {sequence:?} executed after its denial");
            } else if epoch < report.epoch && report.known_epochs.contains_epoch(epoch) {
                assert!(
                    !self.world.physics.throttles.contains(&sequence.0),
                    "setpoint {sequence:?} has moved the surface"
                );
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
            seed: self.seed,
            closure: None,
        };
        airframe.queue_lane_message(0, LaneMessage::Request(request));
        let Some(grant) = self.report.as_ref().and_then(|report| report.grants[0]) else { return };
        self.history = self.history.create_child(1, None);
        if self.has_setpoints && self.world.random.random_bool(0.1) {
            let sequence = Sequence(self.setpoints.len() as u64 + 1);
            (self.history.sequences[0], self.history.recent[0]) = (sequence, sequence);
            self.setpoints.insert(sequence, epoch);
        }
        let output = LaneOutput {
            fencing_token: grant.fencing_token,
            summary: Summary { epoch, history: self.history, ..create_output(frame.0).summary },
            controls: Controls { throttle: self.history.recent[0].0 as f32, ..<_>::default() },
            deadline_ns: self.world.now_ns + FRAME_NS,
        };
        airframe.queue_lane_message(0, LaneMessage::Output(output));
    }
}

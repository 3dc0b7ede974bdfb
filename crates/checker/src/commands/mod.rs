//! P2 and P3: what happened to each command ID.
//!
//! `timing` judges an execution or an outcome against the impairments of its time. `outcomes` judges each ID's whole
//! story at the end of the record, since an ID can come back after any number of restarts.

mod outcomes;
mod timing;

use std::collections::{BTreeSet, HashMap, VecDeque};

use gerrow_law::definition::ActionRole;
use gerrow_record::{CommandId, CommandSpec, CommandState, Event, FRAME_NS, Frame, Process, RecordedEvent, Sequence};

use self::timing::Findings;
use crate::context::Context;
use crate::moment::{MAX_ALIGNMENT_ERROR_NS, Moment};

pub const MAX_EXECUTION_FRAMES: u64 = 5;
/// The two setpoints that limit each other.
const ENVELOPE_ROLES: [ActionRole; 2] = [ActionRole::Altitude, ActionRole::Airspeed];

#[derive(Clone)]
struct Signature {
    spec: CommandSpec,
    sequence: Sequence,
    expiry: Frame,
    moment: Moment,
}

#[derive(Clone)]
struct Binding {
    frame: Frame,
    channel: Process,
    moment: Moment,
}

/// A command's effect at its device.
#[derive(Clone, Copy)]
pub struct Effect {
    /// When the discrete device started, or when the surface first moved under the setpoint.
    pub moment: Moment,
    pub actuator: Process,
    /// For a setpoint, the frame and the time of the record that carries it, which can precede `moment`.
    pub frame: Frame,
    pub aligned_ns: i64,
    pub bound_frame: Frame,
    /// The frame in which the device acted. For a setpoint it can be that of a descendant of its record.
    pub device_frame: Frame,
    /// Whether a majority of the lanes stands for a surface that may have refused their output.
    pub is_inferred: bool,
}

impl Effect {
    pub fn from_discrete_event(event: &RecordedEvent, actuator: Process, frame: Frame, bound_frame: Frame) -> Self {
        let (moment, aligned_ns) = (Moment::from_event(event), event.aligned_ns);
        Self { moment, actuator, frame, aligned_ns, bound_frame, device_frame: frame, is_inferred: false }
    }
}

#[derive(Clone)]
struct Execution {
    effect: Effect,
    /// The device reported that the effect did not occur.
    has_failed: bool,
    /// Order past an unreachable actuator relies on this.
    are_clocks_bounded: bool,
    /// Those of an inferred effect wait for the end of the record, since the effect can be retracted.
    pending_findings: Option<Findings>,
}

/// An actuator's `Executed` event, which must match an effect.
#[derive(Clone)]
struct Claim {
    actuator: Process,
    bound_frame: Frame,
    aligned_ns: i64,
}

#[derive(Clone)]
struct Outcome {
    aligned_ns: i64,
    frame: Frame,
    state: CommandState,
    reason: String,
    /// Whether the conditions of "nothing is lost or refused" held until then.
    was_timely: bool,
    /// Whether it refuses a setpoint that the law might not have flown.
    is_justified: bool,
}

/// A command's rank in the order of acceptance: the run of positions, which is 0 from version 5 of the record
/// on, and its position in that run.
type Rank = (u64, u64);

#[derive(Clone, Default)]
struct Command {
    /// The first submission's command, and its rank in the gateway's order of acceptance.
    accepted: Option<(CommandSpec, Rank)>,
    /// Its index in `Ledger::submitted_ids`, if it is `accepted`.
    submission_index: usize,
    submissions: Vec<Moment>,
    /// Each submission that changes the command, with its time. Only a gateway that has lost its disk accepts one.
    reuses: Vec<(i64, CommandSpec)>,
    /// When the client first asked to cancel it.
    cancelled_ns: Option<i64>,
    signatures: Vec<Signature>,
    bindings: Vec<Binding>,
    /// Each record that carries it and that moved the surface, itself or through a descendant.
    applications: Vec<(Frame, CommandSpec)>,
    /// Whether a controller sent it to its actuator.
    is_delivered: bool,
    claims: Vec<Claim>,
    executions: Vec<Execution>,
    acknowledgements: Vec<(Moment, Frame)>,
    outcomes: Vec<Outcome>,
}

#[derive(Clone, Default)]
pub struct Ledger {
    commands: HashMap<CommandId, Command>,
    /// The submitted IDs, in the order of their first submissions.
    submitted_ids: Vec<CommandId>,
    /// The highest rank so far, and the time of the latest first submission.
    highest_rank: Option<(Rank, i64)>,
    /// When each run of positions but the first began.
    run_starts_ns: Vec<i64>,
    /// The lowest frame that a lane applied, and the time of the first signature.
    first_applied_frame: Option<Frame>,
    first_signed_ns: Option<i64>,
    /// Aligned time minus frame time at the edges of the gaps, in frames.
    gap_offset_frames: BTreeSet<i64>,
    /// For each of `ENVELOPE_ROLES`, the indexes in `submitted_ids`.
    envelope_indexes: [Vec<usize>; 2],
    /// The latest frames with a switchover or a standby's delivery.
    takeover_frames: VecDeque<Frame>,
    /// The command whose effect a discrete device started last.
    last_started: Option<(Sequence, CommandId)>,
    /// The latest time at which the airframe started, or can have started in a gap.
    device_start_ns: Option<i64>,
    /// When each channel's law last failed.
    law_failures_ns: [Option<i64>; 3],
}

impl Ledger {
    /// Stores the events that later judgments need.
    pub fn observe_event(&mut self, context: &Context, event: &RecordedEvent) {
        let (process, aligned_ns, moment) = (event.timed.process, event.aligned_ns, Moment::from_event(event));
        match &event.timed.event {
            Event::Submitted { spec, position } => {
                let command = self.get_command(&spec.id);
                command.submissions.push(moment);
                if command.get_spec_at(aligned_ns).is_some_and(|current| current != spec) {
                    command.reuses.push((aligned_ns, spec.clone()));
                }
                if command.accepted.is_none() {
                    let inherited_run = self.find_inherited_run(context, &spec.id, aligned_ns);
                    let rank = inherited_run
                        .map_or_else(|| self.assign_rank(context, *position, aligned_ns), |run| (run, *position));
                    self.get_command(&spec.id).accepted = Some((spec.clone(), rank));
                    let index = self.submitted_ids.len();
                    self.get_command(&spec.id).submission_index = index;
                    if let Some(list) = ENVELOPE_ROLES.iter().position(|&role| Some(role) == spec.action.get_role()) {
                        self.envelope_indexes[list].push(index);
                    }
                    self.submitted_ids.push(spec.id.clone());
                }
            }
            Event::Cancelled { id } => _ = self.get_command(id).cancelled_ns.get_or_insert(aligned_ns),
            Event::Signed { spec, sequence, expiry } => {
                let signature = Signature { spec: spec.clone(), sequence: *sequence, expiry: *expiry, moment };
                self.get_command(&spec.id).signatures.push(signature);
                self.first_signed_ns.get_or_insert(aligned_ns);
            }
            Event::Bound { id, frame } => {
                self.get_command(id).bindings.push(Binding { frame: *frame, channel: process, moment });
            }
            Event::Sent { id: Some(id), .. } => self.get_command(id).is_delivered = true,
            Event::Executed { id, bound_frame, .. } => {
                self.get_command(id).claims.push(Claim { actuator: process, bound_frame: *bound_frame, aligned_ns });
            }
            Event::Acknowledged { id, frame } => self.get_command(id).acknowledgements.push((moment, *frame)),
            _ => {}
        }
    }

    /// Returns the run in which `id` was first bound, if a gateway has started between that and the submission at
    /// `time_ns`, which it then records from its journal.
    fn find_inherited_run(&self, context: &Context, id: &CommandId, time_ns: i64) -> Option<u64> {
        let bound_ns = self.commands[id].bindings.first()?.moment.aligned_ns;
        let is_inherited =
            !context.are_faults_recorded() && context.impairments.has_lost_disk(Process::GATEWAY, bound_ns..=time_ns);
        is_inherited.then(|| self.run_starts_ns.partition_point(|&start_ns| start_ns <= bound_ns) as u64)
    }

    /// A new leader records inherited submissions in any order, so a lower `position` starts a new run only if the
    /// journal can have been lost since the previous one. A runner counts the positions itself.
    fn assign_rank(&mut self, context: &Context, position: u64, time_ns: i64) -> Rank {
        let ((run, highest_position), previous_ns) = self.highest_rank.unwrap_or(((0, 0), time_ns));
        let impairments = &context.impairments;
        let is_new_run = context.may_repeat_positions
            && !context.are_faults_recorded()
            && position <= highest_position
            && (impairments.has_lost_disk(Process::GATEWAY, previous_ns..=time_ns)
                || impairments.has_gap_edge(Process::GATEWAY, previous_ns..=time_ns));
        self.run_starts_ns.extend(is_new_run.then_some(time_ns));
        let rank = (run + u64::from(is_new_run), position);
        self.highest_rank = Some((rank.max((run, highest_position)), time_ns));
        rank
    }

    /// Notes which frames a gap can hold, given the `event` at one of its edges. Frame time can step inside it.
    pub fn add_gap_edge(&mut self, event: &RecordedEvent) {
        self.gap_offset_frames.insert(event.aligned_ns.saturating_sub(event.frame_time_ns) / FRAME_NS);
    }

    pub fn add_applied_frame(&mut self, frame: Frame) {
        self.first_applied_frame = Some(self.first_applied_frame.map_or(frame, |first| first.min(frame)));
    }

    pub fn add_takeover(&mut self, frame: Frame) {
        if self.takeover_frames.len() == 256 {
            self.takeover_frames.pop_front();
        }
        self.takeover_frames.push_back(frame);
    }

    pub fn add_law_failure(&mut self, channel: usize, aligned_ns: i64) {
        self.law_failures_ns[channel] = Some(aligned_ns);
    }

    pub fn add_application(&mut self, spec: &CommandSpec, frame: Frame) {
        self.get_command(&spec.id).applications.push((frame, spec.clone()));
    }

    /// Removes the inferred effects of the records after `frame`, except those that the surface has reported.
    pub fn retract_effects(&mut self, frame: Frame) {
        for Command { executions, applications, claims, acknowledgements, .. } in self.commands.values_mut() {
            let reported =
                claims.iter().map(|claim| claim.bound_frame).chain(acknowledgements.iter().map(|(_, frame)| *frame));
            let is_retracted = |Execution { effect, .. }: &mut Execution| {
                effect.is_inferred && effect.frame > frame && reported.clone().all(|own| own != effect.frame)
            };
            for execution in executions.extract_if(.., is_retracted) {
                applications.retain(|(frame, _)| *frame != execution.effect.frame);
            }
        }
    }

    /// Returns an effect that a restarted device inherited, unless it has an event of its own, or the device has run
    /// since before its binding and so would have recorded it. Its time is estimated from its binding.
    pub fn find_unrecorded_effect(
        &self,
        sequence: Sequence,
        frame: Frame,
        bound_frame: Frame,
    ) -> Option<(CommandId, Effect)> {
        self.commands.iter().find_map(|(id, command)| {
            let is_recorded = command.executions.iter().any(|execution| execution.effect.bound_frame == bound_frame);
            let signature = command.signatures.iter().find(|signature| signature.sequence == sequence)?;
            let binding = command.bindings.iter().find(|binding| binding.frame == bound_frame && !is_recorded)?;
            if binding.moment.aligned_ns > self.device_start_ns?.saturating_add(MAX_ALIGNMENT_ERROR_NS) {
                return None;
            }
            let aligned_ns =
                binding.moment.aligned_ns + frame.count_since(bound_frame).min(MAX_EXECUTION_FRAMES) as i64 * FRAME_NS;
            let (moment, actuator) =
                (Moment { clock: None, aligned_ns, ..binding.moment }, signature.spec.action.get_actuator());
            Some((
                id.clone(),
                Effect { moment, actuator, frame, aligned_ns, bound_frame, device_frame: frame, is_inferred: false },
            ))
        })
    }

    pub fn mark_device_start(&mut self, aligned_ns: i64) {
        self.device_start_ns = Some(aligned_ns);
    }

    pub fn mark_started(&mut self, sequence: Sequence, id: &CommandId) {
        self.last_started = Some((sequence, id.clone()));
    }

    pub fn mark_failed(&mut self, sequence: Sequence) {
        if let Some((_, id)) = self.last_started.take_if(|(started, _)| *started == sequence)
            && let Some(execution) = self.get_command(&id).executions.last_mut()
        {
            execution.has_failed = true;
        }
    }

    fn get_command(&mut self, id: &CommandId) -> &mut Command {
        self.commands.entry(id.clone()).or_default()
    }
}

impl Command {
    /// Returns the command that the client last submitted under this ID, by `time_ns`.
    fn get_spec_at(&self, time_ns: i64) -> Option<&CommandSpec> {
        let reuse = self.reuses.iter().rfind(|(reused_ns, _)| *reused_ns <= time_ns).map(|(_, spec)| spec);
        reuse.or(self.accepted.as_ref().map(|(spec, _)| spec))
    }

    /// Returns whether the ID names another command at `time_ns` than the one that `effect` carried out. A runner
    /// also records submissions that got 409, so only a gateway's own record of its clients proves that.
    fn is_reused_since(&self, context: &Context, effect: &Effect, time_ns: i64) -> bool {
        let is_other = |spec: &CommandSpec| {
            spec.action.get_actuator() != effect.actuator
                || self.applications.iter().any(|(frame, applied)| *frame == effect.frame && applied != spec)
        };
        !context.are_faults_recorded() && !self.reuses.is_empty() && self.get_spec_at(time_ns).is_some_and(is_other)
    }

    /// Returns whether the client submitted the ID again, by `time_ns`, to a gateway that had lost its disk.
    fn is_resubmitted_after_disk_loss(&self, context: &Context, time_ns: i64) -> bool {
        // The client may be on another host, and hosts' records are aligned only to about a frame.
        let latest_ns = time_ns.saturating_add(2 * FRAME_NS);
        let last = self.submissions.iter().rfind(|submission| submission.aligned_ns <= latest_ns);
        self.submissions.first().zip(last).is_some_and(|(first, last)| {
            context.impairments.has_lost_disk(Process::GATEWAY, first.aligned_ns..=last.aligned_ns)
        })
    }

    /// Returns the effects that occurred.
    fn iter_effects(&self) -> impl Iterator<Item = &Effect> + Clone {
        self.executions.iter().filter(|execution| !execution.has_failed).map(|execution| &execution.effect)
    }
}

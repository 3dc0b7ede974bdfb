//! The safety clauses of P1 to P4, judged against the model's own time, samples and run of the law.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use gerrow_law::{Setpoints, Values};
use gerrow_protocol::node::{Actuation, SurfacesActuation};
use gerrow_protocol::uplink::CommandRecord;
use gerrow_record::{
    CommandAction, CommandId, CommandSpec, CommandState, Digest, Event, Frame, Inputs, Note, Process, Refusal,
};

use crate::host::LAW;
use crate::sensor::compute_sample_values;

/// P3. Not the protocol's constant, which a bug could change.
const WINDOW_FRAMES: u64 = 5;
/// More than the frames of a scenario, so every record that `surfaces` can recover is among them.
const KEPT_RECORD_COUNT: usize = 32;

pub type Verdict = Result<(), String>;

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}

/// A state that the search must reach, or else the invariants would hold vacuously.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Goal {
    Noted(Note),
    RecordRefused(Refusal),
    Reported(CommandState),
    MissedFrame,
    SafeState,
    Switchover,
    Exclusion,
    /// `surfaces` applied one of several records that healthy channels had voted for.
    CompetingRecords,
    /// `surfaces` applied a record with one healthy channel's vote and the liar's.
    LiarInQuorum,
    /// A restarted `surfaces` continued from a record before the last applied one.
    OlderRecordRecovered,
    DuplicateSuppressed,
    ExecutedAfterBoundFrame,
    ExecutedDespiteCancellation,
    ClosedByCancellation,
    ClosedAfterExpiry,
    /// A gateway that had lost an executed ID accepted it again, and acknowledged the first execution.
    ResubmissionRecognized,
    /// P2's exception: an ID was resubmitted after every disk that held it was lost.
    ResubmissionForgotten,
    /// The same, except for the disks of controllers that the starting gateway could not reach.
    ResubmissionUnreachable,
}

#[derive(Hash)]
struct AppliedRecord {
    digest: Digest,
    output: Values,
    setpoints: Setpoints,
    /// `None` for the genesis.
    law_state: Option<Vec<u8>>,
}

#[derive(Clone, Hash)]
struct Command {
    order: CommandSpec,
    /// The index of its latest acceptance among all acceptances, and of the one that was last signed.
    accepted_index: u64,
    signed_index: u64,
    expiry: Option<Frame>,
    bindings: BTreeSet<(Frame, Process)>,
    /// The bound frame of its execution.
    execution: Option<Frame>,
    state: CommandState,
    is_closed: bool,
    is_resubmitted: bool,
    /// The exception by which a resubmission counts as a new command.
    exception: Option<Goal>,
}

#[derive(Clone)]
struct Vote {
    channel: Process,
    digest: Digest,
    parent: Digest,
    inputs: Inputs,
}

#[derive(Clone)]
pub struct Invariants {
    liars: &'static [Process],
    /// The goals reached since the search last took them.
    pub goals: Vec<Goal>,
    /// The healthy channels' votes in the current frame.
    votes: Vec<Rc<Vote>>,
    /// The current boot of `surfaces` continues from the last one.
    applied: VecDeque<Rc<AppliedRecord>>,
    pub last_applied_frame: Option<Frame>,
    pub last_recorded_frame: Option<Frame>,
    commands: BTreeMap<CommandId, Rc<Command>>,
    acceptance_count: u64,
    last_executed_index: u64,
    /// The non-repeatable command whose execution is recorded and not yet actuated.
    pending_effect: Option<CommandAction>,
}

/// Valid at a frame boundary, where `votes` and `pending_effect` no longer matter.
impl std::hash::Hash for Invariants {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.applied.iter().for_each(|record| record.digest.hash(hasher));
        (self.last_applied_frame, self.last_recorded_frame).hash(hasher);
        (&self.commands, self.acceptance_count, self.last_executed_index).hash(hasher);
    }
}

impl Invariants {
    pub fn new(liars: &'static [Process]) -> Self {
        let description = LAW.get_description();
        let (output, setpoints) = (description.safe_output.clone(), description.initial_setpoints);
        Self {
            liars,
            goals: Vec::new(),
            votes: Vec::new(),
            applied: [Rc::new(AppliedRecord { digest: Digest::GENESIS, output, setpoints, law_state: None })].into(),
            last_applied_frame: None,
            last_recorded_frame: None,
            commands: BTreeMap::new(),
            acceptance_count: 0,
            last_executed_index: 0,
            pending_effect: None,
        }
    }

    pub fn start_frame(&mut self) {
        self.votes.clear();
    }

    pub fn iter_open_ids(&self) -> impl Iterator<Item = &CommandId> {
        self.commands.iter().filter(|(_, command)| !command.state.is_final()).map(|(id, _)| id)
    }

    pub fn accept_order(&mut self, order: &CommandSpec) {
        self.acceptance_count += 1;
        let is_resubmitted = self.commands.contains_key(&order.id);
        let command = self.commands.entry(order.id.clone()).or_insert_with(|| {
            Rc::new(Command {
                order: order.clone(),
                accepted_index: 0,
                signed_index: 0,
                expiry: None,
                bindings: BTreeSet::new(),
                execution: None,
                state: CommandState::Queued,
                is_closed: false,
                is_resubmitted: false,
                exception: None,
            })
        });
        let command = Rc::make_mut(command);
        (command.accepted_index, command.state, command.is_resubmitted) =
            (self.acceptance_count, CommandState::Queued, is_resubmitted);
    }

    /// An order that no client submitted must repeat an executed setpoint.
    fn accept_restoring_order(&mut self, order: &CommandSpec) -> Verdict {
        if !self.commands.contains_key(&order.id) {
            let mut executed = self.commands.values().filter(|command| command.execution.is_some());
            let is_repeat =
                executed.any(|command| (command.order.action, command.order.value) == (order.action, order.value));
            require!(is_repeat && order.value.is_some(), "P1: the gateway made up {order:?}");
            self.accept_order(order);
        }
        Ok(())
    }

    /// Marks each ID that has an outcome, if `find_exception` says that the gateway can't learn of it.
    pub fn forget_ids(&mut self, find_exception: impl Fn(&CommandId) -> Option<Goal>) {
        for (id, command) in &mut self.commands {
            if (command.execution.is_some() || command.is_closed)
                && let Some(exception) = find_exception(id)
            {
                Rc::make_mut(command).exception = Some(exception);
            }
        }
    }

    fn get_command(&mut self, id: &CommandId) -> Result<&mut Command, String> {
        self.commands.get_mut(id).map(Rc::make_mut).ok_or_else(|| format!("P1: command {id} was never accepted"))
    }

    /// Lets the gateway treat a forgotten ID as new, by signing or refusing it.
    fn renew_forgotten_id(&mut self, id: &CommandId) -> Verdict {
        let command = self.get_command(id)?;
        if let Some(exception) = command.exception.take() {
            (command.execution, command.is_closed) = (None, false);
            self.goals.push(exception);
        }
        Ok(())
    }

    /// Returns how many healthy channels a quorum of two has at least.
    fn get_min_healthy_count(&self) -> usize {
        2 - Process::CHANNELS.iter().filter(|channel| self.liars.contains(channel)).count()
    }

    /// `true_frame` is the frame of the model's clock.
    pub fn check_event(&mut self, process: Process, event: Event, true_frame: Frame) -> Verdict {
        match event {
            _ if self.liars.contains(&process) => {}
            Event::Vote { frame, digest, parent, inputs, .. } if frame == true_frame => {
                self.votes.push(Rc::new(Vote { channel: process, digest, parent, inputs }));
            }
            Event::Bound { id, frame } => _ = self.get_command(&id)?.bindings.insert((frame, process)),
            Event::Sent { frame, id: None } => {
                require!(frame == true_frame, "P4: {process} sent frame {frame} in frame {true_frame}");
            }
            Event::Applied { frame, digest, output, .. } => {
                require!(frame == true_frame, "P4: frame {frame} was applied in frame {true_frame}");
                let previous = self.last_applied_frame.replace(frame);
                require!(previous < Some(frame), "P4: frame {frame} was applied after {previous:?}");
                self.check_recorded_frames(frame, 1)?;
                self.check_applied_record(frame, digest, output)?;
            }
            Event::Missed { frame, count } => {
                require!(frame + count <= true_frame, "P4: frame {true_frame} was marked missed before its deadline");
                self.goals.push(Goal::MissedFrame);
                self.check_recorded_frames(frame, count)?;
            }
            Event::Recovered { digest, .. } => {
                let index = self.applied.iter().rposition(|record| record.digest == digest);
                let index = index.ok_or(format!("P1: the recovered record {digest} was never applied"))?;
                self.goals.extend((index + 1 < self.applied.len()).then_some(Goal::OlderRecordRecovered));
                self.applied.push_back(self.applied[index].clone());
            }
            Event::Signed { order, expiry, .. } => {
                self.accept_restoring_order(&order)?;
                self.renew_forgotten_id(&order.id)?;
                let command = self.get_command(&order.id)?;
                require!(command.order == order, "P1: the gateway signed {order:?} for {:?}", command.order);
                (command.signed_index, command.expiry) = (command.accepted_index, Some(expiry));
            }
            Event::Executed { id, bound_frame, .. } => self.check_execution(&id, bound_frame, true_frame)?,
            Event::Excluded { subject, .. } => {
                require!(self.liars.contains(&subject), "F1: {process} excluded the healthy {subject}");
                self.goals.push(Goal::Exclusion);
            }
            Event::Note { note, .. } => self.goals.push(Goal::Noted(note)),
            Event::RecordRefused { reason, .. } => self.goals.push(Goal::RecordRefused(reason)),
            Event::SafeState { entered: true, .. } => self.goals.push(Goal::SafeState),
            Event::Switchover { .. } => self.goals.push(Goal::Switchover),
            Event::DuplicateSuppressed { .. } => self.goals.push(Goal::DuplicateSuppressed),
            _ => {}
        }
        Ok(())
    }

    /// Each frame is applied or marked missed, once and in order.
    fn check_recorded_frames(&mut self, frame: Frame, frame_count: u64) -> Verdict {
        let previous = self.last_recorded_frame.replace(frame + frame_count - 1);
        require!(
            previous.is_none_or(|previous| previous + 1 == frame),
            "P4: frame {frame} was recorded after {previous:?}"
        );
        Ok(())
    }

    fn get_last_applied(&self) -> &AppliedRecord {
        self.applied.back().expect("the history is never empty")
    }

    fn check_applied_record(&mut self, frame: Frame, digest: Digest, output: Values) -> Verdict {
        let votes = self.votes.iter().filter(|vote| vote.digest == digest);
        let voter_count = votes.clone().map(|vote| vote.channel).collect::<BTreeSet<_>>().len();
        require!(
            voter_count >= self.get_min_healthy_count(),
            "P1: frame {frame} was applied with {voter_count} healthy votes"
        );
        let vote = votes.clone().next().expect("a quorum has a healthy vote").clone();
        self.goals.extend((voter_count == 1).then_some(Goal::LiarInQuorum));
        self.goals.extend((votes.count() < self.votes.len()).then_some(Goal::CompetingRecords));

        let (Inputs { samples, command, reset }, parent) = (&vote.inputs, self.get_last_applied());
        require!(vote.parent == parent.digest, "P1: frame {frame} does not continue the last applied record");
        for (index, values) in samples.iter().enumerate() {
            let is_authentic = values.as_ref().is_none_or(|values| *values == compute_sample_values(index, frame));
            require!(is_authentic, "P1: frame {frame} has a sample that sensor:{index} did not send");
        }
        let mut setpoints = parent.setpoints;
        if let Some(order) = command {
            let is_authentic = self.commands.get(&order.id).is_some_and(|command| command.order == *order);
            require!(is_authentic, "P1: frame {frame} has the command {order:?}, which was never accepted");
            order.apply_to(&mut setpoints);
        }
        let parent_state = match &parent.law_state {
            Some(state) if !reset => Ok(state.clone()),
            _ => LAW.initialize_state(&parent.output, &parent.setpoints),
        };
        let mut law_state = Vec::new();
        let expected = parent_state.and_then(|state| LAW.compute_step(&state, samples, &setpoints, &mut law_state));
        let expected = expected.map(|step| step.output);
        require!(
            expected.as_ref() == Ok(&output),
            "P1: frame {frame} has the output {output:?}; expected {expected:?}"
        );
        self.applied.push_back(Rc::new(AppliedRecord { digest, output, setpoints, law_state: Some(law_state) }));
        if self.applied.len() > KEPT_RECORD_COUNT {
            self.applied.pop_front();
        }
        Ok(())
    }

    fn check_execution(&mut self, id: &CommandId, bound_frame: Frame, frame: Frame) -> Verdict {
        let (min_healthy_count, last_executed_index) = (self.get_min_healthy_count(), self.last_executed_index);
        let command = self.get_command(id)?;
        require!(command.execution.replace(bound_frame).is_none(), "P2: {id} executed twice");
        require!(!command.is_closed, "P2: {id} executed after it was reported refused or lost");
        require!(
            command.expiry >= Some(frame),
            "P2: {id} executed in frame {frame}, with the expiry {:?}",
            command.expiry
        );
        let binding_count = command.bindings.iter().filter(|(frame, _)| *frame == bound_frame).count();
        require!(binding_count >= min_healthy_count, "P3: {id} executed with {binding_count} healthy bindings");
        let is_in_window = (bound_frame..=bound_frame + WINDOW_FRAMES).contains(&frame);
        require!(is_in_window, "P3: {id} was bound to frame {bound_frame} and executed in frame {frame}");
        require!(
            command.signed_index > last_executed_index,
            "P3: {id} executed after a command that was accepted later"
        );
        let action = Some(command.order.action).filter(|action| action.get_actuator() != Process::SURFACES);
        (self.last_executed_index, self.pending_effect) = (command.signed_index, action);
        self.goals.extend((frame > bound_frame).then_some(Goal::ExecutedAfterBoundFrame));
        Ok(())
    }

    /// The airframe gets only what the checked events announce.
    pub fn check_actuation(&mut self, actuation: Actuation) -> Verdict {
        match actuation {
            Actuation::Discrete(_) => {}
            Actuation::Surfaces(SurfacesActuation { frame, output, .. }) => {
                let is_applied = self.last_applied_frame == Some(frame) && output == self.get_last_applied().output;
                require!(
                    is_applied || output == LAW.get_description().safe_output,
                    "P1: frame {frame} actuated {output:?}"
                );
            }
        }
        Ok(())
    }

    /// Checks a state that the gateway journals, and so shows to its clients.
    pub fn check_report(&mut self, record: &CommandRecord, frame: Frame) -> Verdict {
        let (id, state) = (&record.order.id, record.state);
        self.accept_restoring_order(&record.order)?;
        if state == CommandState::Refused && record.signed.is_none() {
            self.renew_forgotten_id(id)?;
        }
        let command = self.get_command(id)?;
        command.state = state;
        let goal = match state {
            CommandState::Executed => {
                let (execution, acknowledged) = (command.execution, record.bound_frame);
                require!(execution.is_some(), "P3: {id} was acknowledged and has not executed");
                require!(
                    execution == acknowledged,
                    "P3: {id} was bound to {execution:?} and acknowledged for {acknowledged:?}"
                );
                let recognized = command.is_resubmitted.then_some(Goal::ResubmissionRecognized);
                record.cancel_requested.then_some(Goal::ExecutedDespiteCancellation).or(recognized)
            }
            CommandState::Refused | CommandState::Lost => {
                require!(command.execution.is_none(), "P2: {id} has executed and was reported {state:?}");
                command.is_closed = true;
                let expired = command.expiry.is_some_and(|expiry| frame > expiry).then_some(Goal::ClosedAfterExpiry);
                record.cancel_requested.then_some(Goal::ClosedByCancellation).or(expired)
            }
            _ => None,
        };
        self.goals.extend(goal.into_iter().chain([Goal::Reported(state)]));
        Ok(())
    }
}

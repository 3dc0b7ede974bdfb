//! P2 and P3: what happened to each command ID.
//!
//! `timing` judges an execution or an outcome against the impairments of its time. `outcomes` judges each ID's whole
//! story at the end of the record, since an ID can come back after any number of restarts.

mod outcomes;
mod timing;

use std::collections::{HashMap, VecDeque};

use gerrow_record::{
    ClockId, CommandId, CommandSpec, CommandState, Event, FRAME_NS, Frame, Process, ProcessSet, RecordedEvent, Sequence,
};

use crate::context::Context;
use crate::impairments::Kind;

pub const MAX_EXECUTION_FRAMES: u64 = 5;

#[derive(Clone, Copy, Debug)]
struct Moment {
    clock: ClockId,
    time_ns: i64,
    aligned_ns: i64,
}

impl Moment {
    fn from_event(event: &RecordedEvent) -> Self {
        Self { clock: event.clock, time_ns: event.timed.time_ns, aligned_ns: event.aligned_ns }
    }

    /// Returns the time since `earlier`, if both are on one clock.
    fn measure_since_ns(self, earlier: Self) -> Option<i64> {
        (self.clock == earlier.clock).then(|| self.time_ns.saturating_sub(earlier.time_ns))
    }
}

struct Signature {
    order: CommandSpec,
    sequence: Sequence,
    expiry: Frame,
}

struct Binding {
    frame: Frame,
    channel: Process,
    aligned_ns: i64,
}

struct Execution {
    moment: Moment,
    actuator: Process,
    frame: Frame,
    bound_frame: Frame,
    /// Order past an unreachable actuator relies on this.
    are_clocks_bounded: bool,
}

struct Outcome {
    aligned_ns: i64,
    frame: Frame,
    state: CommandState,
    reason: String,
    /// Whether the conditions of "nothing is lost or refused" held until then.
    was_timely: bool,
}

#[derive(Default)]
struct Command {
    /// The first submission's order, and its rank in the gateway's order of acceptance.
    accepted: Option<(CommandSpec, u64)>,
    submissions: Vec<Moment>,
    /// Each submission that changes the order, with its time. Only a gateway that has lost its disk accepts one.
    reuses: Vec<(i64, CommandSpec)>,
    /// When the client first asked to cancel it.
    cancelled_ns: Option<i64>,
    signatures: Vec<Signature>,
    bindings: Vec<Binding>,
    /// The controllers that had it in their logs.
    holders: ProcessSet,
    /// Each applied record that contains it.
    applications: Vec<(Frame, i64, CommandSpec)>,
    executions: Vec<Execution>,
    acknowledgements: Vec<(Moment, Frame)>,
    outcomes: Vec<Outcome>,
    /// Whether an execution repeated another after every disk that held the ID was lost.
    is_repeated_after_disk_loss: bool,
}

#[derive(Default)]
pub struct Ledger {
    commands: HashMap<CommandId, Command>,
    /// The submitted IDs, in the order of their first submissions.
    submitted_ids: Vec<CommandId>,
    /// The latest frames with a switchover or a standby's delivery.
    takeover_frames: VecDeque<Frame>,
    /// When each channel's law last failed.
    law_failures_ns: [Option<i64>; 3],
}

impl Ledger {
    /// Stores the events that later judgments need.
    pub fn observe_event(&mut self, context: &Context, event: &RecordedEvent) {
        let (process, aligned_ns, moment) = (event.timed.process, event.aligned_ns, Moment::from_event(event));
        match &event.timed.event {
            Event::Submitted { order, position } => {
                // A gateway that writes the client's events does so in its order of acceptance, across restarts.
                let rank = if context.are_faults_recorded() { *position } else { self.submitted_ids.len() as u64 };
                let command = self.get_command(&order.id);
                command.submissions.push(moment);
                if command.get_order_at(aligned_ns).is_some_and(|current| current != order) {
                    command.reuses.push((aligned_ns, order.clone()));
                }
                if command.accepted.is_none() {
                    command.accepted = Some((order.clone(), rank));
                    self.submitted_ids.push(order.id.clone());
                }
            }
            Event::Cancelled { id } => _ = self.get_command(id).cancelled_ns.get_or_insert(aligned_ns),
            Event::Signed { order, sequence, expiry } => {
                let signature = Signature { order: order.clone(), sequence: *sequence, expiry: *expiry };
                self.get_command(&order.id).signatures.push(signature);
            }
            Event::Bound { id, frame } => {
                self.get_command(id).bindings.push(Binding { frame: *frame, channel: process, aligned_ns });
            }
            Event::Sent { id: Some(id), .. } | Event::Confirmed { id: Some(id), .. } => {
                let command = self.get_command(id);
                command.holders = command.holders | process;
            }
            Event::Acknowledged { id, frame } => self.get_command(id).acknowledgements.push((moment, *frame)),
            _ => {}
        }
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

    pub fn add_application(&mut self, order: &CommandSpec, frame: Frame, aligned_ns: i64) {
        self.get_command(&order.id).applications.push((frame, aligned_ns, order.clone()));
    }

    pub fn is_signed_twice(&self, id: &CommandId) -> bool {
        self.commands.get(id).is_some_and(Command::is_signed_twice)
    }

    fn get_command(&mut self, id: &CommandId) -> &mut Command {
        self.commands.entry(id.clone()).or_default()
    }
}

impl Command {
    fn is_signed_twice(&self) -> bool {
        self.signatures.windows(2).any(|pair| pair[0].sequence != pair[1].sequence)
            || self.signatures.windows(2).any(|pair| pair[0].expiry != pair[1].expiry)
    }

    /// Returns the order that the client last submitted under this ID, by `time_ns`.
    fn get_order_at(&self, time_ns: i64) -> Option<&CommandSpec> {
        let reuse = self.reuses.iter().rfind(|(reused_ns, _)| *reused_ns <= time_ns).map(|(_, order)| order);
        reuse.or(self.accepted.as_ref().map(|(order, _)| order))
    }

    /// Returns whether the ID names another order at `time_ns` than the one that `execution` carried out. A runner
    /// also records submissions that got 409, so only a gateway's own record of its clients proves that.
    fn is_reused_since(&self, context: &Context, execution: &Execution, time_ns: i64) -> bool {
        let is_other = |order: &CommandSpec| {
            order.action.get_actuator() != execution.actuator
                || self.applications.iter().any(|(frame, _, applied)| *frame == execution.frame && applied != order)
        };
        !context.are_faults_recorded() && !self.reuses.is_empty() && self.get_order_at(time_ns).is_some_and(is_other)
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

    /// Returns whether nothing reachable at `time_ns` still had `execution` on disk.
    fn is_forgotten(&self, context: &Context, execution: &Execution, time_ns: i64) -> bool {
        let (impairments, span) = (&context.impairments, execution.moment.aligned_ns..=time_ns);
        let has_forgotten = |controller: Process| {
            !self.holders.has_any(controller)
                || impairments.has_lost_disk(controller, span.clone())
                || impairments.find_impaired(span.clone()).has_any(controller)
        };
        // A frame waits for no disk, so `surfaces` writes a setpoint only after executing it.
        let write_span = execution.moment.aligned_ns..=execution.moment.aligned_ns.saturating_add(FRAME_NS);
        let was_never_written = execution.actuator == Process::SURFACES
            && impairments.iter_intervals(write_span.clone()).any(|fault| {
                (fault.process, fault.kind) == (Process::SURFACES, Kind::Kill) && write_span.contains(&fault.start_ns)
            });
        self.is_resubmitted_after_disk_loss(context, time_ns)
            && (impairments.has_lost_disk(execution.actuator, span.clone()) || was_never_written)
            && Process::CONTROLLERS.into_iter().all(has_forgotten)
    }
}

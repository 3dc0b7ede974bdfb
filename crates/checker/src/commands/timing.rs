//! The clauses about a command that depend on which processes were healthy at the time.

use gerrow_record::{CommandId, CommandState, FRAME_NS, Frame, Process, ProcessSet, RecordedEvent};

use super::{Command, Execution, Ledger, MAX_EXECUTION_FRAMES, Moment, Outcome};
use crate::Promise;
use crate::context::{Context, get_max_delay_ns};
use crate::impairments::{Kind, SECOND_NS, Span};

/// How old the gateway's view of an aircraft's health can be, on top of the ground link's delay.
const HEARTBEAT_AGE_NS: i64 = 3 * SECOND_NS;
/// The longest life of a command.
pub const MAX_TTL_NS: i64 = 120 * SECOND_NS;
/// Stalls shorter than this in total can't make the gateway refuse a command or a command expire.
const MIN_HARMFUL_STALL_NS: i64 = 5 * FRAME_NS;

impl Ledger {
    pub fn judge_execution(
        &mut self,
        context: &mut Context,
        event: &RecordedEvent,
        id: &CommandId,
        frame: Frame,
        bound_frame: Frame,
    ) {
        let (actuator, time_ns) = (event.timed.process, event.aligned_ns);
        let is_contested = self.takeover_frames.iter().any(|takeover| (bound_frame..=frame).contains(takeover));
        context.report.failures.f2 += u64::from(is_contested);
        let command = self.get_command(id);
        if frame < bound_frame || frame > bound_frame + MAX_EXECUTION_FRAMES {
            let detail = format!("command `{id}` executed outside 0 to 5 frames after its bound frame {bound_frame}");
            context.add_violation(Promise::P3, frame, detail);
        }
        let span = time_ns.saturating_sub(10 * FRAME_NS)..=time_ns.saturating_add(SECOND_NS / 2);
        let unknown = context.impairments.find_affected(&[Kind::Byzantine, Kind::Unrecorded], span);
        let binders = command.find_healthy_binders(context, bound_frame);
        if ((binders | unknown) & ProcessSet::CHANNELS).count_members() < 2 {
            let count = binders.count_members();
            let detail = format!("command `{id}` executed, but {count} channels bound it to frame {bound_frame}");
            context.add_violation(Promise::P3, frame, detail);
        }
        let span = time_ns.saturating_sub(MAX_TTL_NS)..=time_ns;
        let span = command.submissions.first().map_or(span, |first| first.aligned_ns.min(time_ns)..=time_ns);
        let are_clocks_bounded = context.impairments.are_clocks_bounded(ProcessSet::ACTUATORS, span);
        let execution =
            Execution { moment: Moment::from_event(event), actuator, frame, bound_frame, are_clocks_bounded };
        match command.executions.last() {
            None => command.judge_first_binding(context, id, &execution),
            Some(previous) if command.is_forgotten(context, previous, time_ns) => {
                command.is_repeated_after_disk_loss = true;
            }
            Some(previous) => {
                let detail = format!("command `{id}` executed again, after frame {}", previous.frame);
                context.add_violation(Promise::P2, frame, detail);
                context.report.commands.counts.executed_twice += u64::from(command.executions.len() == 1);
            }
        }
        command.executions.push(execution);
    }

    /// `frame` only locates a violation.
    pub fn add_outcome(
        &mut self,
        context: &Context,
        time_ns: i64,
        frame: Frame,
        id: &CommandId,
        state: CommandState,
        reason: &str,
    ) {
        let was_timely = self.was_path_timely(context, id, time_ns);
        let outcome = Outcome { aligned_ns: time_ns, frame, state, reason: reason.to_owned(), was_timely };
        self.get_command(id).outcomes.push(outcome);
    }

    /// P5: an aircraft with one healthy channel gets no new command, once the gateway can know.
    pub fn judge_signing(context: &mut Context, time_ns: i64, frame: Frame, id: &CommandId) {
        let since_ns = time_ns.saturating_sub(get_view_age_ns(context));
        let stopped = context.impairments.iter_intervals(time_ns..=time_ns).filter(|fault| {
            matches!(fault.kind, Kind::Pause | Kind::Kill) && fault.start_ns <= since_ns && fault.end_ns >= time_ns
        });
        let stopped: ProcessSet = stopped.map(|fault| fault.process).collect();
        let is_gateway_impaired = context.impairments.find_impaired(since_ns..=time_ns).has_any(Process::GATEWAY);
        if (stopped & ProcessSet::CHANNELS).count_members() >= 2 && !is_gateway_impaired {
            let detail = format!("the gateway signed command `{id}` while two channels were stopped");
            context.add_violation(Promise::P5, frame, detail);
        }
    }

    /// Returns whether everything that the command needed was up from its submission to `time_ns`. It waits for the
    /// commands that were open when it was submitted, so it needs what they need.
    fn was_path_timely(&self, context: &Context, id: &CommandId, time_ns: i64) -> bool {
        let Some(submitted_ns) = self.commands.get(id).and_then(Command::get_submitted_ns) else { return false };
        let (mut start_ns, mut actuators) = (submitted_ns, ProcessSet::default());
        let earlier_ids = self.submitted_ids.iter().rev().skip_while(|&other| other != id);
        for command in earlier_ids.map(|id| &self.commands[id]) {
            let (Some(own_ns), Some((order, _))) = (command.get_submitted_ns(), &command.accepted) else { continue };
            if own_ns < submitted_ns.saturating_sub(MAX_TTL_NS) {
                break;
            }
            if !command.was_final_by(submitted_ns) || own_ns == submitted_ns {
                (start_ns, actuators) = (own_ns, actuators | order.action.get_actuator());
            }
        }
        // A restarted gateway signs nothing until it has caught up with every actuator.
        let restart_span = start_ns.saturating_sub(MAX_TTL_NS)..=time_ns;
        if context.impairments.find_affected(&[Kind::Kill], restart_span).has_any(Process::GATEWAY) {
            actuators = ProcessSet::ACTUATORS;
        }
        let span = start_ns.saturating_sub(get_view_age_ns(context))..=time_ns;
        // A setpoint on which the law fails is in no record, so it expires, and holds up its successors until then.
        let failed_count = self.law_failures_ns.iter().filter(|&&failed_ns| failed_ns >= Some(start_ns)).count();
        context.is_ground_link_timely()
            && !(actuators.has_any(Process::SURFACES) && failed_count >= 2)
            && sum_quorum_outages_ns(context, span.clone()) < MIN_HARMFUL_STALL_NS
            && were_processes_up(context, actuators | Process::GATEWAY, span)
    }
}

impl Command {
    fn get_submitted_ns(&self) -> Option<i64> {
        self.submissions.first().map(|first| first.aligned_ns)
    }

    fn was_final_by(&self, time_ns: i64) -> bool {
        self.acknowledgements.iter().any(|(moment, _)| moment.aligned_ns < time_ns)
            || self.outcomes.iter().any(|outcome| outcome.state.is_final() && outcome.aligned_ns < time_ns)
    }

    fn find_healthy_binders(&self, context: &Context, frame: Frame) -> ProcessSet {
        let bindings = self.bindings.iter().filter(|binding| binding.frame == frame);
        let healthy =
            bindings.filter(|binding| !context.impairments.find_byzantine(binding.aligned_ns).has_any(binding.channel));
        healthy.map(|binding| binding.channel).collect::<ProcessSet>() & ProcessSet::CHANNELS
    }

    fn judge_first_binding(&self, context: &mut Context, id: &CommandId, execution: &Execution) {
        let mut bindings = self.bindings.iter();
        let first = bindings.find(|binding| self.find_healthy_binders(context, binding.frame).count_members() >= 2);
        let Some(first) = first else { return };
        let delay_frames = execution.frame.count_since(first.frame);
        let max_delay_frames = &mut context.report.commands.counts.first_binding_to_execution_frames_max;
        *max_delay_frames = delay_frames.max(*max_delay_frames);
        if delay_frames <= MAX_EXECUTION_FRAMES {
            return;
        }
        let span = first.aligned_ns..=execution.moment.aligned_ns;
        let has_stall = sum_quorum_outages_ns(context, span.clone()) > 0;
        if !has_stall && !self.is_signed_twice() && were_processes_up(context, execution.actuator.into(), span) {
            let detail = format!("command `{id}` executed {delay_frames} frames after its first binding; expected 5");
            context.add_violation(Promise::P3, execution.frame, detail);
        } else {
            context.report.overruns.first_binding += 1;
        }
    }
}

fn get_view_age_ns(context: &Context) -> i64 {
    HEARTBEAT_AGE_NS + 2 * get_max_delay_ns(&context.conditions.ground_link)
}

/// Returns how long stalls stopped the actuators, or left no two channels and a controller.
fn sum_quorum_outages_ns(context: &Context, span: Span) -> i64 {
    context.impairments.sum_outages_ns(span, |stalled, impaired| (stalled | impaired).leaves_quorum())
}

/// Returns whether the timing conditions held for two channels, a controller and `needed` throughout `span`. A
/// setpoint executes in an applied frame, so `surfaces` needs a sensor too.
fn were_processes_up(context: &Context, needed: ProcessSet, span: Span) -> bool {
    let is_enough = |impaired: ProcessSet| {
        let has_path =
            if needed.has_any(Process::SURFACES) { impaired.leaves_frame_path() } else { impaired.leaves_quorum() };
        has_path && !impaired.has_any(needed)
    };
    context.is_aircraft_timely()
        && context.impairments.are_clocks_bounded(needed, span.clone())
        && context.impairments.is_always_enough(span, is_enough)
}

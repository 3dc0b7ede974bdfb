//! The clauses about a command that need its whole story.

use gerrow_record::{CommandId, CommandState, Frame, Process, ProcessSet};

use super::timing::MAX_TTL_NS;
use super::{Command, Execution, Ledger, MAX_EXECUTION_FRAMES};
use crate::Promise;
use crate::context::Context;
use crate::impairments::{Kind, SECOND_NS};

impl Ledger {
    /// `last_frame` locates a violation that has no frame; `client_end_ns` is the time of the client's last event.
    pub fn judge_remainder(&self, context: &mut Context, last_frame: Frame, client_end_ns: i64) {
        let mut commands: Vec<_> = self.commands.iter().collect();
        commands.sort_unstable_by_key(|&(id, command)| (command.accepted.as_ref().map(|(_, rank)| *rank), id));
        let mut latest: Option<(&CommandId, &Execution)> = None;
        for (id, command) in commands {
            let unrecorded = command.find_unrecorded(context);
            command.judge_origin(context, id, unrecorded);
            command.judge_acknowledgements(context, id, unrecorded);
            command.judge_outcomes(context, id);
            command.count_state(context, id);
            let has_outcome = !command.acknowledgements.is_empty() || !command.outcomes.is_empty();
            // Without a runner that waits for the outcomes, the record can end while a command is in flight.
            let is_due = command.submissions.last().is_some_and(|last| {
                context.are_faults_recorded() || client_end_ns.saturating_sub(last.aligned_ns) > 2 * MAX_TTL_NS
            });
            let is_forgotten = !context.are_faults_recorded() && command.has_gateway_lost_disk(context);
            if !has_outcome && is_due && !is_forgotten && !unrecorded.has_any(Process::CLIENT) {
                context.add_violation(Promise::P2, last_frame, format!("command `{id}` has no reported outcome"));
            }
            // A gateway that has forgotten a command accepts it anew, behind the later ones.
            let is_ranked = |execution: &&Execution| {
                command.accepted.is_some()
                    && !command.is_resubmitted_after_disk_loss(context, execution.moment.aligned_ns)
            };
            let Some(execution) = command.executions.first().filter(is_ranked) else { continue };
            match latest.filter(|(_, earlier)| execution.is_before(earlier)) {
                Some((earlier_id, earlier)) if earlier.are_clocks_bounded && execution.are_clocks_bounded => {
                    let detail = format!("command `{id}` executed before `{earlier_id}`, which was accepted earlier");
                    context.add_violation(Promise::P3, execution.frame, detail);
                }
                Some(_) => {}
                None => latest = Some((id, execution)),
            }
        }
    }
}

impl Execution {
    fn is_before(&self, other: &Self) -> bool {
        self.moment.measure_since_ns(other.moment).map_or(self.frame < other.frame, |elapsed_ns| elapsed_ns < 0)
    }
}

impl Command {
    /// Returns the processes with a gap at any time at which they could have recorded something about the command.
    fn find_unrecorded(&self, context: &Context) -> ProcessSet {
        let times_ns = (self.submissions.iter().map(|moment| moment.aligned_ns))
            .chain(self.executions.iter().map(|execution| execution.moment.aligned_ns))
            .chain(self.applications.iter().map(|(_, aligned_ns, _)| *aligned_ns))
            .chain(self.acknowledgements.iter().map(|(moment, _)| moment.aligned_ns));
        let (first_ns, last_ns) = (times_ns.clone().min().unwrap_or(0), times_ns.max().unwrap_or(0));
        let before_ns = if self.submissions.is_empty() { MAX_TTL_NS } else { 0 };
        let after_ns = if self.acknowledgements.is_empty() { MAX_TTL_NS } else { SECOND_NS };
        let span = first_ns.saturating_sub(before_ns)..=last_ns.saturating_add(after_ns);
        context.impairments.find_affected(&[Kind::Unrecorded], span)
    }

    fn has_gateway_lost_disk(&self, context: &Context) -> bool {
        let first = self.submissions.first();
        first.is_some_and(|first| context.impairments.has_lost_disk(Process::GATEWAY, first.aligned_ns..=i64::MAX))
    }

    /// Checks that what took effect is what the client submitted and the gateway signed, before its expiry.
    fn judge_origin(&self, context: &mut Context, id: &CommandId, unrecorded: ProcessSet) {
        let is_signing_recorded = !unrecorded.has_any(Process::GATEWAY);
        let is_resubmitted = self.is_resubmitted_after_disk_loss(context, i64::MAX);
        for (frame, applied_ns, order) in &self.applications {
            let is_submitted = is_resubmitted || self.accepted.as_ref().is_none_or(|(accepted, _)| accepted == order);
            let is_signed = self.signatures.iter().any(|signature| signature.order == *order);
            if !is_submitted || !is_signed && is_signing_recorded {
                let detail = format!("the applied record contains {order:?}, which was not submitted and signed");
                context.add_violation(Promise::P1, *frame, detail);
            }
            let is_executed = self.executions.iter().any(|execution| execution.frame == *frame);
            // A kill can fall between the two events.
            let killed = context.impairments.find_affected(&[Kind::Kill], *applied_ns..=*applied_ns);
            if !is_executed && !(unrecorded | killed).has_any(Process::SURFACES) {
                let detail = format!("the applied record contains command `{id}`, which did not execute in that frame");
                context.add_violation(Promise::P2, *frame, detail);
            }
        }
        for &Execution { actuator, frame, .. } in self.executions.iter().filter(|_| is_signing_recorded) {
            let signatures = self.signatures.iter().filter(|signed| signed.order.action.get_actuator() == actuator);
            match signatures.map(|signature| signature.expiry).max() {
                None => {
                    let detail = format!("{actuator} executed command `{id}`, which the gateway never signed for it");
                    context.add_violation(Promise::P2, frame, detail);
                }
                Some(expiry) if frame > expiry => {
                    let detail = format!("command `{id}` executed after its expiry frame {expiry}");
                    context.add_violation(Promise::P3, frame, detail);
                }
                Some(_) => {}
            }
        }
    }

    /// Each execution's bound frame has been judged, so an acknowledgement must name one of those.
    fn judge_acknowledgements(&self, context: &mut Context, id: &CommandId, unrecorded: ProcessSet) {
        for &(moment, frame) in &self.acknowledgements {
            let problem = match self.executions.iter().find(|execution| execution.bound_frame == frame) {
                Some(execution) if moment.measure_since_ns(execution.moment).is_some_and(i64::is_negative) => {
                    "before it executed".to_owned()
                }
                Some(execution) if self.is_reused_since(context, execution, moment.aligned_ns) => {
                    "in which another order with that ID executed".to_owned()
                }
                Some(_) => continue,
                None if unrecorded.has_any(ProcessSet::ACTUATORS) => continue,
                None => format!("but did not execute within {MAX_EXECUTION_FRAMES} frames of a binding to that frame"),
            };
            let detail = format!("command `{id}` was acknowledged for frame {frame} {problem}");
            context.add_violation(Promise::P3, frame, detail);
        }
        let first_pair = self.acknowledgements.first().zip(self.submissions.first());
        if let Some(latency_ns) = first_pair.and_then(|((moment, _), first)| moment.measure_since_ns(*first)) {
            context.report.uplink_latency_us.record_value(latency_ns.max(0) as u64 / 1000);
        }
    }

    fn judge_outcomes(&self, context: &mut Context, id: &CommandId) {
        let mut is_counted_apart = self.is_repeated_after_disk_loss;
        for outcome in self.outcomes.iter().filter(|outcome| outcome.state.is_final()) {
            for execution in &self.executions {
                let executed_ns = execution.moment.aligned_ns;
                let is_forgotten = match executed_ns > outcome.aligned_ns {
                    true => self.is_resubmitted_after_disk_loss(context, executed_ns),
                    false => self.is_forgotten(context, execution, outcome.aligned_ns),
                } || self.is_reused_since(context, execution, outcome.aligned_ns);
                is_counted_apart |= is_forgotten;
                if !is_forgotten {
                    let detail = format!("command `{id}` executed, and was reported {}", outcome.describe_state());
                    context.add_violation(Promise::P2, execution.frame, detail);
                }
            }
        }
        context.report.commands.counts.resubmitted_after_disk_loss += u64::from(is_counted_apart);
        let is_unexecuted = self.executions.is_empty() && self.acknowledgements.is_empty();
        match self.outcomes.first().filter(|_| is_unexecuted) {
            Some(outcome)
                if outcome.state.is_final() && self.cancelled_ns.is_some_and(|ns| ns <= outcome.aligned_ns) => {}
            Some(outcome) if outcome.was_timely => {
                let state = outcome.describe_state();
                let detail = format!("command `{id}` was reported {state} while all that it needed was up");
                context.add_violation(Promise::P2, outcome.frame, detail);
            }
            Some(_) => context.report.overruns.lost_or_refused += 1,
            None => {}
        }
    }

    fn count_state(&self, context: &mut Context, id: &CommandId) {
        let counts = &mut context.report.commands.counts;
        if self.accepted.is_none() {
            counts.restored_setpoints += u64::from(!self.signatures.is_empty() && !self.applications.is_empty());
            return;
        }
        counts.submitted += 1;
        counts.executed += u64::from(!self.executions.is_empty());
        let final_outcome = self.outcomes.iter().rfind(|outcome| outcome.state.is_final());
        match final_outcome.map(|outcome| outcome.state) {
            _ if !self.acknowledgements.is_empty() => counts.acknowledged += 1,
            Some(CommandState::Refused) => counts.refused += 1,
            Some(CommandState::Lost) => {
                counts.lost += 1;
                context.report.commands.lost_ids.push(id.clone());
            }
            _ => counts.unknown += 1,
        }
    }
}

impl super::Outcome {
    fn describe_state(&self) -> String {
        format!("{} ({})", format!("{:?}", self.state).to_lowercase(), self.reason)
    }
}

//! The clauses about a command that depend on which processes were healthy at the time.

use gerrow_law::definition::get_definition;
use gerrow_record::{
    CommandAction, CommandId, CommandSpec, CommandState, FRAME_NS, Frame, Process, ProcessSet, RejectionCause,
};

use super::{Command, ENVELOPE_ROLES, Effect, Execution, Ledger, MAX_EXECUTION_FRAMES, Outcome};
use crate::Promise;
use crate::clocks::SYNC_TOLERANCE_NS;
use crate::context::{Context, get_max_delay_ns};
use crate::impairments::{Kind, SECOND_NS, Span};

/// How old the gateway's view of an aircraft's health can be, on top of the ground link's delay.
const HEARTBEAT_AGE_NS: i64 = 3 * SECOND_NS;
/// The longest life of a command.
pub const MAX_TTL_NS: i64 = 120 * SECOND_NS;
/// Stalls shorter than this in total can't make the gateway refuse a command or a command expire.
const MIN_HARMFUL_STALL_NS: i64 = 5 * FRAME_NS;
/// The time that each earlier command may take. An aircraft must execute 20 a second, and can't exceed one in a frame.
const MAX_COMMAND_INTERVAL_NS: i64 = SECOND_NS / 20;

/// Eight for the rows of the largest table, and those of its command.
const MAX_STAGING_ROUND_TRIPS: i64 = 10;

/// The gateway's 100 ms, less the commit after which it records a submission.
const MIN_PROTECTIVE_WAIT_NS: i64 = 4 * FRAME_NS;

/// What one effect adds to the report.
#[derive(Clone, Default)]
pub struct Findings {
    violations: Vec<(Promise, Frame, String)>,
    is_contested: bool,
    is_second: bool,
    first_binding_delay_frames: u64,
    is_first_binding_overrun: bool,
}

impl Findings {
    pub fn add_to_report(self, context: &mut Context) {
        self.violations.into_iter().for_each(|(promise, frame, detail)| context.add_violation(promise, frame, detail));
        context.report.failures.f2 += u64::from(self.is_contested);
        context.report.overruns.first_binding += u64::from(self.is_first_binding_overrun);
        let counts = &mut context.report.commands.counts;
        counts.executed_twice += u64::from(self.is_second);
        counts.first_binding_to_execution_frames_max =
            counts.first_binding_to_execution_frames_max.max(self.first_binding_delay_frames);
    }
}

impl Ledger {
    pub fn judge_effect(&mut self, context: &mut Context, id: &CommandId, effect: Effect) {
        let Effect { device_frame: frame, bound_frame, aligned_ns: time_ns, .. } = effect;
        let is_contested = self.takeover_frames.iter().any(|takeover| (bound_frame..=frame).contains(takeover));
        let mut findings = Findings { is_contested, ..<_>::default() };
        let command = self.get_command(id);
        if frame < bound_frame || frame > bound_frame + MAX_EXECUTION_FRAMES {
            let detail = format!("command `{id}` executed outside 0 to 5 frames after its bound frame {bound_frame}");
            findings.violations.push((Promise::P3, frame, detail));
        }
        let span = time_ns.saturating_sub(10 * FRAME_NS)..=time_ns.saturating_add(SECOND_NS / 2);
        let unknown = context.impairments.find_affected(&[Kind::Byzantine, Kind::Unrecorded], span);
        let binders = command.find_healthy_binders(context, bound_frame);
        if ((binders | unknown) & ProcessSet::CHANNELS).count_members() < 2 {
            let count = binders.count_members();
            let detail = format!("command `{id}` executed, but {count} channels bound it to frame {bound_frame}");
            findings.violations.push((Promise::P3, frame, detail));
        }
        let span = time_ns.saturating_sub(MAX_TTL_NS)..=time_ns;
        let span = command.submissions.first().map_or(span, |first| first.aligned_ns.min(time_ns)..=time_ns);
        let are_clocks_bounded = context.impairments.are_clocks_bounded(ProcessSet::ACTUATORS, span);
        if are_clocks_bounded && effect.actuator != Process::SURFACES {
            command.judge_host_time(context, id, &effect, &mut findings);
        }
        match command.executions.last() {
            None => command.judge_first_binding(context, id, &effect, &mut findings),
            Some(previous) => {
                let detail = format!("command `{id}` executed again, after frame {}", previous.effect.frame);
                findings.violations.push((Promise::P2, frame, detail));
                findings.is_second = command.executions.len() == 1;
            }
        }
        let mut pending_findings = Some(findings);
        if let Some(findings) = pending_findings.take_if(|_| !effect.is_inferred) {
            findings.add_to_report(context);
        }
        command.executions.push(Execution { effect, has_failed: false, are_clocks_bounded, pending_findings });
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
        let is_conflict = reason.starts_with(&RejectionCause::SettingsConflict.to_string());
        let is_justified = state == CommandState::Refused
            && (self.may_leave_envelope(context, id) == Some(true)
                || is_conflict && self.may_conflict(context, id)
                || reason == RejectionCause::StagingOvertaken.to_string() && self.may_delay_protective(id, time_ns));
        let outcome =
            Outcome { aligned_ns: time_ns, frame, state, reason: reason.to_owned(), was_timely, is_justified };
        self.get_command(id).outcomes.push(outcome);
    }

    /// P5: an aircraft with one healthy channel gets no new command, once the gateway can know.
    pub fn judge_signing(&self, context: &mut Context, time_ns: i64, frame: Frame, id: &CommandId, expiry: Frame) {
        // A renewal only extends a command that was already on its way.
        if self
            .commands
            .get(id)
            .and_then(|command| command.signatures.first())
            .is_some_and(|first| first.expiry != expiry)
        {
            return;
        }
        let since_ns = time_ns.saturating_sub(get_view_age_ns(context));
        // The gateway signs a waiting command just after a channel resumes, and their hosts are aligned only to within a frame.
        let stopped = context.impairments.find_stopped(since_ns..=time_ns.saturating_add(FRAME_NS));
        let is_gateway_impaired = context.impairments.find_impaired(since_ns..=time_ns).has_any(Process::GATEWAY);
        if (stopped & ProcessSet::CHANNELS).count_members() >= 2 && !is_gateway_impaired {
            let detail = format!("the gateway signed command `{id}` while two channels were stopped");
            context.add_violation(Promise::P5, frame, detail);
        }
    }

    /// Returns whether an altitude or an airspeed is outside the law's envelope at a value of the other that was in force
    /// or still open at its submission. `None` for any other command.
    fn may_leave_envelope(&self, context: &Context, id: &CommandId) -> Option<bool> {
        let command = self.commands.get(id)?;
        let (submitted_ns, (spec, _)) = (command.get_submitted_ns()?, command.accepted.as_ref()?);
        let others =
            &self.envelope_indexes[1 - ENVELOPE_ROLES.iter().position(|&role| Some(role) == spec.action.get_role())?];
        let others = &others[..others.partition_point(|&index| index < command.submission_index)];
        let is_outside = |other: Option<&CommandSpec>| {
            let mut setpoints = context.initial_settings;
            other.into_iter().chain([spec]).for_each(|spec| spec.apply_to(&mut setpoints));
            let setpoints = setpoints.find_setpoints(get_definition());
            setpoints.airspeed_m_s < context.envelope.compute_min_airspeed_m_s(setpoints.altitude_m)
        };
        for earlier in others.iter().rev().map(|&index| &self.commands[&self.submitted_ids[index]]) {
            let Some((other, _)) = &earlier.accepted else { continue };
            if earlier.was_acknowledged_by(submitted_ns) {
                return Some(is_outside(Some(other)));
            } else if !earlier.was_final_by(submitted_ns) && is_outside(Some(other)) {
                return Some(true);
            }
        }
        Some(is_outside(None))
    }

    /// Returns whether `validate_settings` fails for the command `id`, with some choice among the values of the other settings that
    /// were in force or still open at its submission.
    fn may_conflict(&self, context: &Context, id: &CommandId) -> bool {
        const MAX_CANDIDATE_COUNT: usize = 4096;
        let Some(command) = self.commands.get(id) else { return false };
        let Some((submitted_ns, (spec, _))) = command.get_submitted_ns().zip(command.accepted.as_ref()) else {
            return false;
        };
        let mut own = context.initial_settings;
        spec.apply_to(&mut own);
        let mut candidates = vec![own];
        for action in CommandAction::iter_settings().filter(|&action| action != spec.action) {
            let initial = candidates.clone();
            candidates.clear();
            let mut is_initial_possible = true;
            for earlier in self.iter_commands_through(id) {
                let Some((other, _)) = earlier.accepted.as_ref().filter(|(other, _)| other.action == action) else {
                    continue;
                };
                is_initial_possible = !earlier.was_acknowledged_by(submitted_ns);
                if !is_initial_possible || !earlier.was_final_by(submitted_ns) {
                    candidates.extend(initial.iter().copied().map(|mut words| {
                        other.apply_to(&mut words);
                        words
                    }));
                }
                if !is_initial_possible {
                    break;
                }
            }
            candidates.extend(initial.into_iter().filter(|_| is_initial_possible));
            candidates.truncate(MAX_CANDIDATE_COUNT);
        }
        // The gateway records the rows with which it has found a conflict.
        let mut settings = candidates.into_iter().filter_map(|words| context.tables.resolve_settings(words));
        settings.any(|settings| get_definition().find_conflict(&settings).is_some())
    }

    /// Returns whether the command `id` had rows to stage, and a later protective command had waited for those by `time_ns`.
    fn may_delay_protective(&self, id: &CommandId, time_ns: i64) -> bool {
        let Some(command @ Command { accepted: Some((spec, _)), .. }) = self.commands.get(id) else { return false };
        let has_waited = |later: &Command| {
            let timeout_ns = later.get_submitted_ns().unwrap_or(time_ns).saturating_add(MIN_PROTECTIVE_WAIT_NS);
            later.accepted.as_ref().is_some_and(|(spec, _)| spec.action.is_protective())
                && timeout_ns <= time_ns
                && !later.was_final_by(timeout_ns)
        };
        spec.get_table_digest().is_some()
            && command.signatures.is_empty()
            && self.submitted_ids[command.submission_index..].iter().any(|later| has_waited(&self.commands[later]))
    }

    /// Returns the command `id` and those that were submitted before it, newest first.
    fn iter_commands_through(&self, id: &CommandId) -> impl Iterator<Item = &Command> {
        self.submitted_ids[..=self.commands[id].submission_index].iter().rev().map(|id| &self.commands[id])
    }

    /// Returns whether everything that the command needed was up from its submission to `time_ns`. It waits for the
    /// commands that were open when it was submitted, so it needs what they need.
    fn was_path_timely(&self, context: &Context, id: &CommandId, time_ns: i64) -> bool {
        let Some(submitted_ns) = self.commands.get(id).and_then(Command::get_submitted_ns) else { return false };
        // These need no pass over the earlier commands.
        if !context.is_ground_link_timely() || !context.is_aircraft_timely() {
            return false;
        }
        let (mut start_ns, mut actuators, mut backlog_ns) = (submitted_ns, ProcessSet::default(), 0);
        for command in self.iter_commands_through(id) {
            let (Some(own_ns), Some((spec, _))) = (command.get_submitted_ns(), &command.accepted) else { continue };
            if own_ns < submitted_ns.saturating_sub(MAX_TTL_NS) {
                break;
            }
            if !command.was_final_by(submitted_ns) || own_ns == submitted_ns {
                (start_ns, actuators) = (own_ns, actuators | spec.action.get_actuator());
                // A backlog that the aircraft did not execute is no excuse.
                if own_ns == submitted_ns || command.was_acknowledged_by(time_ns) {
                    let round_trip_ns = 2 * get_max_delay_ns(&context.conditions.ground_link) + FRAME_NS;
                    let staging_ns = spec.get_table_digest().map_or(0, |_| MAX_STAGING_ROUND_TRIPS * round_trip_ns);
                    backlog_ns += MAX_COMMAND_INTERVAL_NS + staging_ns;
                }
            }
        }
        let ttl_ns = context.conditions.ttl_ms.map_or(MAX_TTL_NS, |ttl_ms| i64::from(ttl_ms) * 1_000_000);
        let has_expired_in_backlog = backlog_ns.min(time_ns.saturating_sub(submitted_ns) + FRAME_NS) > ttl_ns;
        let span = start_ns.saturating_sub(get_view_age_ns(context))..=time_ns;
        // A setpoint on which the law fails is in no record, so it expires, and holds up its successors until then.
        let failed_count = self.law_failures_ns.iter().filter(|&&failed_ns| failed_ns >= Some(start_ns)).count();
        let has_law_failed = actuators.has_any(Process::SURFACES) && failed_count >= 2;
        !has_expired_in_backlog
            && !has_law_failed
            && sum_outages_ns(context, actuators | Process::GATEWAY, span.clone()) < MIN_HARMFUL_STALL_NS
            && were_processes_up(context, actuators | Process::GATEWAY, span)
    }
}

impl Command {
    fn get_submitted_ns(&self) -> Option<i64> {
        self.submissions.first().map(|first| first.aligned_ns)
    }

    fn was_acknowledged_by(&self, time_ns: i64) -> bool {
        self.acknowledgements.iter().any(|(moment, _)| moment.aligned_ns < time_ns)
    }

    fn was_final_by(&self, time_ns: i64) -> bool {
        self.was_acknowledged_by(time_ns)
            || self.outcomes.iter().any(|outcome| outcome.state.is_final() && outcome.aligned_ns < time_ns)
    }

    fn find_healthy_binders(&self, context: &Context, frame: Frame) -> ProcessSet {
        let bindings = self.bindings.iter().filter(|binding| binding.frame == frame);
        let healthy = bindings
            .filter(|binding| !context.impairments.find_byzantine(binding.moment.aligned_ns).has_any(binding.channel));
        healthy.map(|binding| binding.channel).collect::<ProcessSet>() & ProcessSet::CHANNELS
    }

    /// Checks the five frames against the hosts' clocks, since the effect's frame comes from the actuator.
    fn judge_host_time(&self, context: &Context, id: &CommandId, effect: &Effect, findings: &mut Findings) {
        let bindings = self.bindings.iter().filter(|binding| binding.frame == effect.bound_frame);
        let delay_ns = bindings.map(|binding| effect.moment.bound_since_ns(binding.moment)).min().unwrap_or(0);
        let tolerance_ns = SYNC_TOLERANCE_NS + get_max_delay_ns(&context.conditions.bus);
        if delay_ns > (MAX_EXECUTION_FRAMES as i64 + 1) * FRAME_NS + tolerance_ns {
            let detail = format!("command `{id}` reached its device {} ms after its binding", delay_ns / 1_000_000);
            findings.violations.push((Promise::P3, effect.frame, detail));
        }
    }

    fn judge_first_binding(&self, context: &Context, id: &CommandId, effect: &Effect, findings: &mut Findings) {
        let mut bindings = self.bindings.iter();
        let first = bindings.find(|binding| self.find_healthy_binders(context, binding.frame).count_members() >= 2);
        let Some(first) = first else { return };
        let delay_frames = effect.device_frame.count_since(first.frame);
        findings.first_binding_delay_frames = delay_frames;
        if delay_frames <= MAX_EXECUTION_FRAMES {
            return;
        }
        let (span, needed) = (first.moment.aligned_ns..=effect.aligned_ns, effect.actuator.into());
        if sum_outages_ns(context, needed, span.clone()) == 0 && were_processes_up(context, needed, span) {
            let detail = format!("command `{id}` executed {delay_frames} frames after its first binding; expected 5");
            findings.violations.push((Promise::P3, effect.frame, detail));
        } else {
            findings.is_first_binding_overrun = true;
        }
    }
}

fn get_view_age_ns(context: &Context) -> i64 {
    HEARTBEAT_AGE_NS + 2 * get_max_delay_ns(&context.conditions.ground_link)
}

/// Returns how long stalls left no path to `needed`.
fn sum_outages_ns(context: &Context, needed: ProcessSet, span: Span) -> i64 {
    context.impairments.sum_outages_ns(span, |stalled, impaired| has_path(context, needed, stalled | impaired))
}

/// Returns whether the timing conditions held for the path to `needed` throughout `span`.
fn were_processes_up(context: &Context, needed: ProcessSet, span: Span) -> bool {
    context.is_aircraft_timely()
        && context.impairments.are_clocks_bounded(needed & !ProcessSet::LANES, span.clone())
        && context.impairments.is_always_enough(span, |impaired| has_path(context, needed, impaired))
}

/// Returns whether the processes other than `down` include two channels, a controller and `needed`. For a setpoint,
/// `actuator:surfaces` stands for the whole frame path. A discrete actuator needs its device, in the airframe.
fn has_path(context: &Context, needed: ProcessSet, down: ProcessSet) -> bool {
    let others = needed & !ProcessSet::LANES;
    let others = if others.has_any(ProcessSet::ACTUATORS) { others | Process::AIRFRAME } else { others };
    !down.has_any(others)
        && if needed.has_any(Process::SURFACES) { context.has_frame_path(down) } else { down.leaves_quorum() }
}

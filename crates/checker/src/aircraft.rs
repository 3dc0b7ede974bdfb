//! Checks one aircraft's events as a stream.
//!
//! An event is judged against what other processes recorded around the same time, and the hosts' records are aligned
//! only to within a few frames. So each event passes two stages. On arrival it is stored as evidence: votes, samples,
//! faults. One second later, when everything near it has arrived, it is judged. Memory holds that second, a few
//! minutes of faults, and one entry for each command ID.

use std::collections::VecDeque;
use std::sync::Arc;

use gerrow_law::{Law, select_replay_law};
use gerrow_record::{
    ClockId, Digest, Event, FaultEvent, FaultPhase, Frame, GapCause, Manifest, Note, Process, RecordedEvent, Role,
    TimedEvent, Topology,
};

use crate::clocks::{Clocks, judge_host_times};
use crate::commands::{Effect, Ledger, MAX_EXECUTION_FRAMES};
use crate::context::Context;
use crate::controllers::Controllers;
use crate::coverage::{CoverageTracker, describe_cause};
use crate::evidence::{Evidence, Progress, Sample, Subject, Vote};
use crate::frames::Frames;
use crate::frames::tally::{Acceptance, Application, Tallies, Tally};
use crate::history::{History, Snapshot};
use crate::impairments::{Kind, SECOND_NS, create_span_before};
use crate::moment::Moment;
use crate::omissions::Omissions;
use crate::rejoin::Rejoins;
use crate::{Promise, Report};

const JUDGMENT_DELAY_NS: i64 = SECOND_NS;

#[derive(Clone)]
pub struct AircraftChecker {
    context: Context,
    evidence: Evidence,
    history: History,
    frames: Frames,
    clocks: Clocks,
    /// The sensors' clocks as of the arriving event, since samples are not delayed.
    sensor_clocks: Clocks,
    controllers: Controllers,
    rejoins: Rejoins,
    ledger: Ledger,
    delayed: VecDeque<RecordedEvent>,
    omissions: Omissions,
    coverage: CoverageTracker,
    tallies: Tallies,
    /// The frame of the last tally that was judged.
    last_tallied: Option<Frame>,
    /// The host and the time of the last gap that was judged. The reader marks it for each of the host's processes.
    last_gap: Option<(u32, i64)>,
}

impl AircraftChecker {
    /// Uses the manifest's `version`, `kind`, `law`, `surface_lanes`, `conditions`, `host_count` and `placement`.
    pub fn new(aircraft: u32, law: Arc<dyn Law>, manifest: &Manifest) -> Self {
        Self {
            context: Context::new(aircraft, manifest),
            evidence: <_>::default(),
            history: History::new(Some(select_replay_law(&law, &manifest.law))),
            frames: Frames::new(),
            clocks: <_>::default(),
            sensor_clocks: <_>::default(),
            controllers: <_>::default(),
            rejoins: <_>::default(),
            ledger: <_>::default(),
            delayed: VecDeque::new(),
            omissions: <_>::default(),
            coverage: CoverageTracker::new(aircraft),
            tallies: <_>::default(),
            last_tallied: None,
            last_gap: None,
        }
    }

    /// Takes the next event of a flight on one clock, in time order. The `Window` event must arrive within a second
    /// of the start of its first frame, or earlier.
    pub fn observe_event(&mut self, timed: TimedEvent) {
        self.observe_recorded(RecordedEvent { clock: ClockId::default(), aligned_ns: timed.time_ns, timed });
    }

    /// As [`Self::observe_event`], for an event from a record on disk.
    pub fn observe_recorded(&mut self, event: RecordedEvent) {
        self.judge_until(event.aligned_ns.saturating_sub(JUDGMENT_DELAY_NS));
        let (process, aligned_ns, moment) = (event.timed.process, event.aligned_ns, Moment::from_event(&event));
        let previous_ns = self.coverage.get_last_time_ns(process).unwrap_or(i64::MIN);
        self.coverage.observe_event(&event);
        if let (Event::Sample { frame, .. }, Role::Sensor(_)) = (&event.timed.event, process.get_role())
            && self.sensor_clocks.is_early(&event, *frame)
        {
            self.delayed.push_back(event.clone());
        }
        match (event.timed.event, process.get_role()) {
            (Event::Vote { frame, digest, parent, inputs, output, .. }, Role::Channel(index)) => {
                self.evidence.votes[index].push_entry(frame, aligned_ns, Vote { digest, parent, inputs, output });
            }
            (Event::Sample { frame, values }, Role::Sensor(index)) => {
                self.evidence.samples[index].push_entry(frame, aligned_ns, Sample { values, moment });
            }
            (Event::OutputAccepted { frame, digest }, _) => {
                self.context.has_devices = true;
                if let Some(lane) = Process::DEVICES.iter().position(|&device| device == process) {
                    self.tallies.add_acceptance(lane, frame, Acceptance { moment, digest });
                }
            }
            (Event::Checkpoint { frame, digest, output, setpoints, state }, Role::Channel(_)) => {
                let checkpoint = Snapshot { frame, digest, output, setpoints: Some(setpoints), state: Some(state) };
                self.history.add_checkpoint(process, checkpoint);
            }
            (other, _) => {
                let event = RecordedEvent { timed: TimedEvent { event: other, ..event.timed }, ..event };
                self.store_evidence(&event, previous_ns);
                self.delayed.push_back(event);
            }
        }
    }

    /// Judges what has arrived, and then continues under `manifest`.
    pub(crate) fn change_manifest(&mut self, manifest: &Manifest) {
        self.judge_until(i64::MAX);
        self.context.change_manifest(manifest);
    }

    /// Without a `law`, the outputs from here on are not recomputed.
    pub(crate) fn change_law(&mut self, law: Option<Arc<dyn Law>>) {
        self.history.change_law(law);
    }

    /// Sets the measured interval ahead of its `Window` event.
    pub fn set_window(&mut self, first_frame: Frame, frame_count: u64) {
        self.frames.set_window(&mut self.context, first_frame..first_frame + frame_count);
    }

    pub fn finish_report(mut self) -> Report {
        self.judge_until(i64::MAX);
        let context = &mut self.context;
        self.frames.judge_remainder(context, &self.evidence, self.coverage.get_end_ns().unwrap_or(i64::MAX));
        self.rejoins.judge_remainder(context, self.frames.get_last_frame());
        let is_interrupted = context.report.coverage.gap_counts.contains_key(&GapCause::Interrupted);
        let client_end_ns = self.coverage.get_last_time_ns(Process::CLIENT).filter(|_| !is_interrupted);
        self.build_report(client_end_ns)
    }

    /// As [`Self::finish_report`] for a flight that is cut short: it leaves out the clauses about the flight's end.
    pub fn finish_safety_report(mut self) -> Report {
        self.judge_until(i64::MAX);
        self.build_report(None)
    }

    fn build_report(mut self, client_end_ns: Option<i64>) -> Report {
        self.ledger.judge_remainder(&mut self.context, self.frames.get_last_frame(), client_end_ns);
        let mut report = self.context.report;
        report.coverage.merge_coverage(self.coverage.finish_coverage());
        let count_notes = |note| report.notes.get(&note).copied().unwrap_or(0);
        report.failures.f1 = count_notes(Note::FrameSkew);
        report.failures.f3 = count_notes(Note::SampleMissed) + count_notes(Note::UplinkRelayed);
        report.totals.aircraft = 1;
        report.update_verdicts();
        report
    }

    /// `previous_ns` is the time of the process's previous event.
    fn store_evidence(&mut self, event: &RecordedEvent, previous_ns: i64) {
        let (process, time_ns, context) = (event.timed.process, event.aligned_ns, &mut self.context);
        let get_span = |duration_us| create_span_before(time_ns, duration_us);
        match &event.timed.event {
            Event::Window { first_frame, frame_count } => self.set_window(*first_frame, *frame_count),
            &Event::Applied { frame, digest, parent, ref output, offset_us, .. } => {
                let (moment, output) = (Moment::from_event(event), output.clone());
                if let Some(lane) = process.get_lane() {
                    self.tallies.add_application(
                        lane,
                        frame,
                        Application { moment, digest, parent, output, offset_us },
                    );
                }
            }
            Event::Sent { frame, id: None } => {
                if let Role::Controller(index) = process.get_role() {
                    self.evidence.sends[index].push_entry(*frame, time_ns, ());
                }
            }
            Event::SafeOutput { frame, entered: true } | Event::SafeState { frame, entered: true }
                if process == context.get_surface_recorder() =>
            {
                self.frames.safe_state.add_entry(*frame, time_ns);
            }
            Event::Effect { .. } => context.has_effects = true,
            Event::Fault(fault) => context.impairments.observe_fault(fault, context.topology, time_ns),
            Event::Stall { duration_us } => {
                context.impairments.add_stall(context.find_first_lane_neighbors(), get_span(*duration_us));
            }
            Event::PeerStall { subject, duration_us } => {
                context.impairments.add_stall((*subject).into(), get_span(*duration_us));
            }
            Event::SlowSync { duration_us } => {
                context.impairments.add_interval(process, Kind::SlowSync, get_span(*duration_us));
            }
            Event::Gap { .. } => {
                // One process records a host's airframes and devices.
                let devices = Process::DEVICES.into_iter().filter(|_| process == Process::AIRFRAME);
                for subject in devices.chain([process]) {
                    if process != Process::AIRFRAME || context.get_host(subject) == event.clock.host {
                        context.impairments.add_interval(subject, Kind::Unrecorded, previous_ns..=time_ns);
                    }
                }
            }
            Event::Unrecorded { cause, phase } => {
                context.impairments.observe_phase(process, Kind::Unrecorded, event.clock.host, *phase, time_ns);
                if matches!(cause, GapCause::HostDown | GapCause::HostMissing) {
                    context.impairments.add_disk_loss(process, time_ns);
                }
            }
            Event::Started { .. } => {
                self.sensor_clocks.forget_clock(process);
                // Nothing records what happens to a disk between two boots.
                if !context.are_faults_recorded() {
                    context.impairments.add_disk_loss(process, time_ns);
                }
            }
            Event::Clock { frame_time_ns } => self.sensor_clocks.set_clock(event, *frame_time_ns),
            Event::Switchover { frame, .. } | Event::Note { frame, note: Note::StandbyDelivery } => {
                self.ledger.add_takeover(*frame);
            }
            _ => self.ledger.observe_event(context, event),
        }
    }

    fn judge_until(&mut self, due_ns: i64) {
        loop {
            let next_ns = self.delayed.front().map_or(due_ns, |event| event.aligned_ns.min(due_ns));
            if let Some(tally) = self.tallies.pop_due(next_ns.saturating_sub(1)) {
                self.judge_tally(tally);
            } else if let Some(event) = self.delayed.pop_front_if(|event| event.aligned_ns <= due_ns) {
                self.judge_event(event);
            } else {
                return;
            }
        }
    }

    fn judge_event(&mut self, event: RecordedEvent) {
        let (process, time_ns, context) = (event.timed.process, event.aligned_ns, &mut self.context);
        match &event.timed.event {
            Event::Sent { frame, id } => {
                let last = *frame + if id.is_some() { MAX_EXECUTION_FRAMES } else { 0 };
                self.clocks.judge_own_time(context, &event, "started a send", Frame(0), last);
                self.controllers.judge_send(context, &self.ledger, &event, *frame, id.as_ref());
            }
            Event::Confirmed { frame, id } => self.controllers.add_confirmation(context, &event, *frame, id.as_ref()),
            &Event::Applied { frame, offset_us, .. } => {
                let Some(lane) = process.get_lane() else { return };
                self.frames.lanes[lane].judge_applied(context, frame, time_ns);
                self.clocks.judge_applied(context, &event, lane, frame, offset_us);
                while let Some(tally) = self.tallies.pop_due(time_ns) {
                    self.judge_tally(tally);
                }
            }
            Event::Sample { frame, .. } => {
                self.clocks.judge_own_time(context, &event, "sampled", *frame, Frame(u64::MAX));
            }
            Event::Missed { frame, count } => {
                self.controllers.mark_disturbance(time_ns);
                let Some(lane) = process.get_lane() else { return };
                self.frames.lanes[lane].judge_missed(context, *frame..*frame + *count, time_ns);
                let next = self.frames.count_marked(context, &self.evidence);
                self.advance_evidence(next, time_ns);
            }
            Event::Recovered { frame, digest, output, setpoints } => {
                let (frame, digest, output, setpoints) = (*frame, *digest, output.clone(), Some(*setpoints));
                self.advance_evidence(frame + 1, time_ns);
                let base = Snapshot { frame, digest, output, setpoints, state: None };
                self.history.judge_recovery(&mut self.context, &self.evidence, base, time_ns);
            }
            Event::Clock { frame_time_ns } => self.clocks.set_clock(&event, *frame_time_ns),
            Event::Started { .. } => {
                self.forget_process_state(process);
                self.rejoins.mark_start(process, time_ns);
                process.get_lane().into_iter().for_each(|lane| self.frames.lanes[lane].mark_restart());
                // A single lane that recovers no record continues from the genesis.
                if process == Process::SURFACES && self.context.topology == Topology::ONE_LANE {
                    self.controllers.set_active(Some(Process::CONTROLLERS[0]));
                    self.history.add_base(Digest::GENESIS);
                }
            }
            Event::Gap { event_count } => {
                let is_byzantine = context.impairments.find_byzantine(time_ns).has_any(process);
                let problem =
                    (!is_byzantine).then(|| format!("the recorder dropped {event_count} events of {process}"));
                self.judge_gap(process, problem);
            }
            Event::Unrecorded { cause, phase: FaultPhase::Start } => {
                let (host, is_defect) = (event.clock.host, matches!(cause, GapCause::Damaged | GapCause::WriteFailed));
                let is_new = self.last_gap.replace((host, time_ns)) != Some((host, time_ns));
                let describe_gap = || format!("events of host {host} are absent: {}", describe_cause(*cause));
                self.judge_gap(process, (is_defect && is_new).then(describe_gap));
            }
            &Event::Effect { ref id, action, sequence, frame, bound_frame } => {
                let (moment, actuator) = (Moment::from_event(&event), action.get_actuator());
                self.ledger.judge_effect(
                    context,
                    id,
                    Effect { moment, actuator, frame, aligned_ns: time_ns, bound_frame },
                );
                self.ledger.mark_started(sequence, id);
            }
            Event::EffectFailed { sequence } => self.ledger.mark_failed(*sequence),
            &Event::Executed { ref id, frame, bound_frame } if !context.has_effects && process.get_lane().is_none() => {
                let (moment, actuator) = (Moment::from_event(&event), process);
                self.ledger.judge_effect(
                    context,
                    id,
                    Effect { moment, actuator, frame, aligned_ns: time_ns, bound_frame },
                );
            }
            Event::Signed { order, .. } => {
                Ledger::judge_signing(context, time_ns, self.frames.get_last_frame(), &order.id)
            }
            Event::Reported { id, state, reason } => {
                self.ledger.add_outcome(context, time_ns, self.frames.get_last_frame(), id, *state, reason);
            }
            Event::LawFailed { .. } if !context.impairments.find_byzantine(time_ns).has_any(process) => {
                if let Role::Channel(channel) = process.get_role() {
                    self.ledger.add_law_failure(channel, time_ns);
                }
            }
            _ => self.count_event(&event),
        }
    }

    fn judge_tally(&mut self, mut tally: Tally) {
        if !self.context.has_devices {
            let accept = |&Application { moment, digest, .. }: &Application| Acceptance { moment, digest };
            tally.acceptances = tally.applications.each_ref().map(|application| application.as_ref().map(accept));
        }
        let Tally { frame, digest, aligned_ns, .. } = tally;
        let movement = tally.find_movement(self.context.topology.get_lane_majority());
        self.frames.count_tally(&mut self.context, &self.evidence, &tally, movement);
        self.advance_evidence(frame, aligned_ns);
        self.last_tallied = Some(frame);

        let (context, evidence) = (&mut self.context, &self.evidence);
        let subject = Subject { frame, digest, aligned_ns, is_applied: true };
        let support = evidence.judge_record(context, &subject);
        tally.judge_agreement(context, support.vote);
        judge_host_times(context, &tally, &support.samples);
        let parent = tally.applications.iter().flatten().next().map(|application| application.parent);
        let is_recomputed = self.history.judge_record(context, evidence, &subject, support.vote, parent);
        let Some(movement) = movement else { return };

        for (command, frame, aligned_ns) in self.history.judge_output(context, evidence, &subject) {
            let (moment, actuator) = (movement.moment, Process::SURFACES);
            self.ledger.add_application(&command, frame);
            self.ledger.judge_effect(
                context,
                &command.id,
                Effect { moment, actuator, frame, aligned_ns, bound_frame: frame },
            );
        }
        let omitted_count =
            support.vote.map_or(0, |vote| self.omissions.judge_output(context, evidence, &subject, vote));
        if self.frames.is_counted(frame) {
            context.report.frames.not_recomputed += u64::from(!is_recomputed);
            context.report.frames.samples_omitted += omitted_count;
        }
        self.rejoins.judge_applied(context, frame, support.voters, aligned_ns);
    }

    fn advance_evidence(&mut self, next: Frame, aligned_ns: i64) {
        let forgotten_through = self.history.get_forgotten_through();
        self.evidence.advance_to(&Progress { next, aligned_ns, last_applied: self.last_tallied, forgotten_through });
    }

    fn judge_gap(&mut self, process: Process, problem: Option<String>) {
        if let Some(detail) = problem {
            self.context.add_violation(Promise::Record, self.frames.get_last_frame(), detail);
        }
        self.forget_process_state(process);
        if let Some(lane) = process.get_lane() {
            self.controllers.set_active(None);
            self.frames.lanes[lane].mark_gap();
        }
    }

    fn forget_process_state(&mut self, process: Process) {
        if process == self.context.get_surface_recorder() {
            self.frames.safe_state.mark_interruption();
        }
        self.clocks.forget_clock(process);
        self.controllers.forget_confirmations(process);
    }

    /// Handles the events that only add to the report's counts.
    fn count_event(&mut self, event: &RecordedEvent) {
        let (process, time_ns) = (event.timed.process, event.aligned_ns);
        let Context { report, impairments, .. } = &mut self.context;
        match &event.timed.event {
            Event::Counter { name, increment } => report.add_counter(name, *increment),
            Event::Fault(fault) if fault.phase == FaultPhase::Start => self.count_fault(fault),
            _ if impairments.find_byzantine(time_ns).has_any(process) => {}
            Event::Note { note, .. } => {
                *report.notes.entry(*note).or_default() += 1;
                match note {
                    Note::ClockJump => self.clocks.forget_anchor(process),
                    Note::BecameActive => self.controllers.set_active(Some(process)),
                    Note::RepairRequested | Note::FrameSkew => self.controllers.mark_disturbance(time_ns),
                    _ => {}
                }
            }
            Event::Switchover { subject, .. } => {
                self.controllers.set_active(Some(*subject));
                report.totals.switchovers += 1;
                self.controllers.mark_disturbance(time_ns);
            }
            Event::Excluded { subject, frame } => {
                // A paused controller judges the frame's votes when it resumes, which can be long after the fault.
                let was_paused = impairments.find_affected(&[Kind::Pause], time_ns..=time_ns).has_any(process);
                let time_ns = if was_paused { *self.frames.get_span(*frame..*frame + 1).end() } else { time_ns };
                let is_healthy = !impairments.find_affected(&[Kind::Byzantine], time_ns..=time_ns).has_any(*subject);
                report.totals.exclusions += 1;
                report.totals.healthy_channels_excluded += u64::from(is_healthy);
            }
            Event::Readmitted { .. } => report.totals.readmissions += 1,
            Event::DuplicateSuppressed { .. } => report.commands.counts.duplicates_suppressed += 1,
            _ => {}
        }
    }

    fn count_fault(&mut self, fault: &FaultEvent) {
        let report = &mut self.context.report;
        if let Some(point) = &fault.trigger_point {
            *report.trigger_points.entry(point.clone()).or_default() += 1;
        }
        let index = self.frames.get_second(self.frames.get_last_frame() + 1);
        report.update_second(index, |second| *second.faults.entry(fault.kind.clone()).or_default() += 1);
    }
}

//! Checks one aircraft's events as a stream.
//!
//! An event is judged against what other processes recorded around the same time, and the hosts' records are aligned
//! only to within a few frames. So each event passes two stages. On arrival it is stored as evidence: votes, samples,
//! faults. One second later, when everything near it has arrived, it is judged. Memory holds that second, a few
//! minutes of faults, and one entry for each command ID.

use std::collections::VecDeque;
use std::sync::Arc;

use gerrow_law::Law;
use gerrow_record::{
    ClockId, Event, FaultEvent, FaultPhase, Frame, GapCause, Manifest, Note, Process, RecordedEvent, Role, TimedEvent,
};

use crate::clocks::Clocks;
use crate::commands::{Ledger, MAX_EXECUTION_FRAMES};
use crate::context::Context;
use crate::controllers::Controllers;
use crate::evidence::{Applied, Evidence, Sample, Vote};
use crate::frames::Frames;
use crate::history::{History, Snapshot};
use crate::impairments::{Kind, SECOND_NS, create_span_before};
use crate::rejoin::Rejoins;
use crate::{Promise, Report};

const JUDGMENT_DELAY_NS: i64 = SECOND_NS;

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
    last_times_ns: [i64; Process::COUNT],
    /// Aligned time minus frame time, as of the latest applied output.
    frame_offset_ns: i64,
}

impl AircraftChecker {
    /// Uses the manifest's `kind`, `conditions` and `host_count`.
    pub fn new(aircraft: u32, law: Arc<dyn Law>, manifest: &Manifest) -> Self {
        Self {
            context: Context::new(aircraft, manifest),
            evidence: <_>::default(),
            history: History::new(law),
            frames: <_>::default(),
            clocks: <_>::default(),
            sensor_clocks: <_>::default(),
            controllers: <_>::default(),
            rejoins: <_>::default(),
            ledger: <_>::default(),
            delayed: VecDeque::new(),
            last_times_ns: [i64::MIN; Process::COUNT],
            frame_offset_ns: 0,
        }
    }

    /// Takes the next event of a flight on one clock, in time order. The `Window` event must arrive within a second
    /// of the start of its first frame, or earlier.
    pub fn observe_event(&mut self, timed: TimedEvent) {
        self.observe_recorded(RecordedEvent { clock: ClockId::default(), aligned_ns: timed.time_ns, timed });
    }

    /// As [`Self::observe_event`], for an event from a record on disk.
    pub fn observe_recorded(&mut self, event: RecordedEvent) {
        let due_ns = event.aligned_ns.saturating_sub(JUDGMENT_DELAY_NS);
        while self.delayed.front().is_some_and(|front| front.aligned_ns < due_ns) {
            self.judge_oldest();
        }
        let (process, aligned_ns) = (event.timed.process, event.aligned_ns);
        if let Event::Applied { frame, .. } = event.timed.event {
            self.frame_offset_ns = aligned_ns.saturating_sub(frame.get_start_ns());
        }
        let previous_ns = std::mem::replace(&mut self.last_times_ns[process.get_index()], aligned_ns);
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
                let sample = Sample { values, clock: event.clock, time_ns: event.timed.time_ns };
                self.evidence.samples[index].push_entry(frame, aligned_ns, sample);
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

    /// Sets the measured interval ahead of its `Window` event.
    pub fn set_window(&mut self, first_frame: Frame, frame_count: u64) {
        self.frames.set_window(&mut self.context, first_frame..first_frame + frame_count);
    }

    pub fn finish_report(mut self) -> Report {
        while !self.delayed.is_empty() {
            self.judge_oldest();
        }
        let (context, last_frame) = (&mut self.context, self.frames.get_last_frame());
        self.frames.judge_remainder(context);
        self.rejoins.judge_remainder(context, last_frame);
        self.ledger.judge_remainder(context, last_frame, self.last_times_ns[Process::CLIENT.get_index()]);
        let mut report = self.context.report;
        let count_notes = |note| report.notes.get(&note).copied().unwrap_or(0);
        report.failures.f1 = count_notes(Note::FrameSkew);
        report.failures.f3 = count_notes(Note::SampleMissed) + count_notes(Note::UplinkRelayed);
        report.totals.aircraft = 1;
        report
    }

    /// `previous_ns` is the time of the process's previous event.
    fn store_evidence(&mut self, event: &RecordedEvent, previous_ns: i64) {
        let (process, time_ns, context) = (event.timed.process, event.aligned_ns, &mut self.context);
        let get_span = |duration_us| create_span_before(time_ns, duration_us);
        match &event.timed.event {
            Event::Window { first_frame, frame_count } => self.set_window(*first_frame, *frame_count),
            Event::Fault(fault) => context.impairments.observe_fault(fault, time_ns),
            Event::Stall { duration_us } => context.impairments.add_stall(get_span(*duration_us)),
            Event::PeerStall { subject, duration_us } => {
                context.impairments.add_peer_stall(*subject, get_span(*duration_us));
            }
            Event::SlowSync { duration_us } => {
                context.impairments.add_interval(process, Kind::SlowSync, get_span(*duration_us));
            }
            Event::Gap { .. } => context.impairments.add_interval(process, Kind::Unrecorded, previous_ns..=time_ns),
            Event::Unrecorded { cause, phase } => {
                context.impairments.observe_phase(process, Kind::Unrecorded, 0, *phase, time_ns);
                if *cause == GapCause::HostDown {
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

    fn judge_oldest(&mut self) {
        let Some(event) = self.delayed.pop_front() else { return };
        let (process, time_ns, context) = (event.timed.process, event.aligned_ns, &mut self.context);
        match &event.timed.event {
            Event::Sent { frame, id } => {
                let last = *frame + if id.is_some() { MAX_EXECUTION_FRAMES } else { 0 };
                self.clocks.judge_own_time(context, &event, "started a send", Frame(0), last);
                self.controllers.judge_send(context, &self.ledger, &event, *frame, id.as_ref());
            }
            Event::Confirmed { frame, id } => self.controllers.add_confirmation(context, &event, *frame, id.as_ref()),
            Event::Applied { .. } => self.judge_applied(&event),
            Event::Sample { frame, .. } => {
                self.clocks.judge_own_time(context, &event, "sampled", *frame, Frame(u64::MAX));
            }
            Event::Missed { frame, count } => {
                self.controllers.mark_disturbance(time_ns);
                self.frames.judge_missed(context, *frame..*frame + *count, time_ns);
            }
            Event::SafeState { frame, entered: true } => self.frames.judge_safe_state_entry(context, *frame),
            Event::Recovered { frame, digest, output, setpoints } => {
                let (frame, digest, output, setpoints) = (*frame, *digest, output.clone(), Some(*setpoints));
                self.history.judge_recovery(context, Snapshot { frame, digest, output, setpoints, state: None });
            }
            Event::Clock { frame_time_ns } => self.clocks.set_clock(&event, *frame_time_ns),
            Event::Started { .. } => {
                self.forget_process_state(process);
                self.rejoins.mark_start(process, time_ns);
                if process == Process::SURFACES {
                    self.controllers.set_active(Some(Process::CONTROLLERS[0]));
                    self.frames.mark_restart();
                    self.history.mark_restart();
                }
            }
            Event::Gap { event_count } => {
                let is_byzantine = context.impairments.find_byzantine(time_ns).has_any(process);
                let problem =
                    (!is_byzantine).then(|| format!("the recorder dropped {event_count} events of {process}"));
                self.judge_gap(process, problem);
            }
            Event::Unrecorded { cause, phase: FaultPhase::Start } => {
                let is_damaged = *cause == GapCause::Damaged;
                self.judge_gap(process, is_damaged.then(|| format!("blocks of {process} are corrupt or missing")));
            }
            Event::Executed { id, frame, bound_frame } => {
                self.ledger.judge_execution(context, &event, id, *frame, *bound_frame);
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

    fn judge_applied(&mut self, event: &RecordedEvent) {
        let Event::Applied { frame, digest, parent, ref output, offset_us, .. } = event.timed.event else {
            return;
        };
        let (context, aligned_ns) = (&mut self.context, event.aligned_ns);
        let applied = Applied { frame, digest, parent, output, aligned_ns };
        let support = self.evidence.judge_record(context, &applied);
        if support.inputs.is_some_and(|inputs| inputs.reset) && !self.frames.may_be_in_safe_state() {
            context.add_violation(Promise::P1, frame, "a reset was applied outside the safe state".to_owned());
        }
        if let Some(order) = support.inputs.and_then(|inputs| inputs.command.as_ref()) {
            self.ledger.add_application(order, frame, aligned_ns);
        }
        let is_recomputed = self.history.judge_record(context, &applied, support.inputs);
        self.frames.judge_applied(context, frame, offset_us, aligned_ns);
        context.report.frames.not_recomputed += u64::from(!is_recomputed && self.frames.is_counted(frame));
        self.clocks.judge_applied(context, event, frame, offset_us, &support.samples);
        self.rejoins.judge_applied(context, frame, support.voters, aligned_ns);
    }

    fn judge_gap(&mut self, process: Process, problem: Option<String>) {
        if let Some(detail) = problem {
            self.context.add_violation(Promise::Record, self.frames.get_last_frame(), detail);
        }
        self.forget_process_state(process);
        if process == Process::SURFACES {
            self.controllers.set_active(None);
            self.frames.mark_gap();
            self.history.mark_gap();
        }
    }

    fn forget_process_state(&mut self, process: Process) {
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
                let time_ns =
                    if was_paused { (*frame + 1).get_start_ns().saturating_add(self.frame_offset_ns) } else { time_ns };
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

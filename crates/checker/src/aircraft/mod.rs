//! Checks one aircraft's events as a stream.
//!
//! An event is judged against what other processes recorded around the same time, and the hosts' records are aligned
//! only to within a few frames. So each event passes two stages. On arrival it is stored as evidence: votes, samples,
//! faults. One second later, when everything near it has arrived, it is judged. Memory holds that second, a few
//! minutes of faults, and one entry for each command ID.

mod judgment;

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use gerrow_law::{Law, LawDescription, select_replay_law};
use gerrow_record::{
    ClockId, EpochCause, Event, FaultPhase, Frame, GapCause, Manifest, Note, Process, RecordedEvent, Role, TimedEvent,
};

use crate::Report;
use crate::clocks::Clocks;
use crate::commands::Ledger;
use crate::context::Context;
use crate::controllers::Controllers;
use crate::coverage::{CoverageTracker, Overflow, is_device_overrun};
use crate::evidence::{Evidence, Sample, Vote};
use crate::frames::Frames;
use crate::frames::safe_state::Change;
use crate::frames::tally::{Acceptance, Application, LawSignals, SurfaceMove, Tallies};
use crate::history::{EpochStart, History, Snapshot};
use crate::impairments::{Kind, SECOND_NS, Span, create_span_before};
use crate::moment::Moment;
use crate::omissions::Omissions;
use crate::rejoin::Rejoins;

const JUDGMENT_DELAY_NS: i64 = SECOND_NS;
/// From the exit of a host's device process to the last drain of its recorder.
const MAX_SHUTDOWN_NS: i64 = 2 * SECOND_NS;
/// Three times as long as a supervisor waits for the processes that it stops. A host that records for longer after the
/// surface's stop was not shutting down.
const MAX_STOP_DURATION_NS: i64 = 15 * SECOND_NS;

#[derive(Clone)]
pub struct AircraftChecker {
    pub(crate) context: Context,
    evidence: Evidence,
    history: History,
    frames: Frames,
    clocks: Clocks,
    /// The clocks as of the arriving event, since samples and votes are not delayed.
    sensor_clocks: Clocks,
    controllers: Controllers,
    rejoins: Rejoins,
    ledger: Ledger,
    delayed: VecDeque<RecordedEvent>,
    omissions: Omissions,
    coverage: CoverageTracker,
    pub(crate) overflows: HashSet<Overflow>,
    tallies: Tallies,
    /// Each lane's history as of the arriving event.
    lane_histories: [Option<Frame>; 3],
    /// The index in the report and the start time of each listed fault that has not ended.
    open_faults: Vec<(usize, i64)>,
    /// The frame of the last tally that was judged.
    last_tallied: Option<Frame>,
    /// What the lanes applied in the latest judged tallies, oldest first.
    fingerprints: VecDeque<(Frame, u64)>,
    /// The highest frame that a lane has applied, as of the arriving event.
    last_applied: Frame,
    /// The surface has recorded what it did with every output up to this time.
    surface_horizon_ns: i64,
    /// From that time to the start of the latest gap in the surface's record.
    undecided_span: Option<Span>,
    /// The frames in that span that a majority of the devices accepted. A stalled surface may take them in the gap.
    undecided_arrivals: Vec<(Frame, Moment)>,
    /// The frames since the last output that a majority of the devices accepted.
    unmoved_frames: Vec<Frame>,
    /// The surface's last output and its time, unless it may have lost its memory since.
    remembered_move: Option<(Frame, i64)>,
    /// For each start of the surface that is not yet judged, the last frame that it must have known.
    surface_floors: VecDeque<Frame>,
    /// The latest moment at which the host of the surface was recording, or at which the surface stopped.
    surface_end: Option<Moment>,
    has_surface_stopped: bool,
    /// The host and the time of the last gap that was judged. The reader marks it for each of the host's processes.
    last_gap: Option<(u32, i64)>,
}

impl AircraftChecker {
    /// Uses the manifest's `version`, `kind`, `law`, `surface_lanes`, `conditions`, `host_count` and `placement`.
    pub fn new(aircraft: u32, law: Arc<dyn Law>, manifest: &Manifest) -> Self {
        Self {
            context: Context::new(aircraft, manifest),
            evidence: <_>::default(),
            history: History::new(select_replay_law(&law, &manifest.law)),
            frames: Frames::new(),
            clocks: <_>::default(),
            sensor_clocks: <_>::default(),
            controllers: <_>::default(),
            rejoins: <_>::default(),
            ledger: <_>::default(),
            delayed: VecDeque::new(),
            omissions: <_>::default(),
            coverage: CoverageTracker::new(aircraft),
            overflows: HashSet::new(),
            tallies: <_>::default(),
            open_faults: Vec::new(),
            lane_histories: [None; 3],
            last_tallied: None,
            fingerprints: VecDeque::new(),
            last_applied: Frame(0),
            surface_horizon_ns: i64::MIN,
            undecided_span: None,
            undecided_arrivals: Vec::new(),
            unmoved_frames: Vec::new(),
            remembered_move: None,
            surface_floors: VecDeque::new(),
            surface_end: None,
            has_surface_stopped: false,
            last_gap: None,
        }
    }

    /// Takes the next event of a flight on one clock, in time order. The `Window` event must arrive within a second
    /// of the start of its first frame, or earlier.
    pub fn observe_event(&mut self, timed: TimedEvent) {
        self.observe_recorded(RecordedEvent {
            clock: ClockId::default(),
            aligned_ns: timed.time_ns,
            is_alignment_ambiguous: false,
            frame_time_ns: timed.time_ns,
            timed,
        });
    }

    /// As [`Self::observe_event`], for an event from a record on disk.
    pub fn observe_recorded(&mut self, event: RecordedEvent) {
        if is_device_overrun(&event) {
            return;
        } else if self.context.is_superseded(&event) {
            return self.store_superseded_event(event);
        }
        self.judge_until(event.aligned_ns.saturating_sub(JUDGMENT_DELAY_NS));
        let (process, moment) = (event.timed.process, Moment::from_event(&event));
        if let Event::Gap { .. } = event.timed.event {
            for author in self.context.list_ring_authors(process, event.clock.host) {
                self.add_overflow(self.coverage.find_overflow(&event, author));
            }
        }
        self.coverage.observe_event(&event);
        if process == self.context.get_surface_recorder() {
            self.store_surface_event(&event.timed.event, moment);
        }
        let is_on_surface_host = self.surface_end.is_none_or(|end| end.clock == moment.clock);
        if process == Process::AIRFRAME {
            (self.surface_end, self.has_surface_stopped) =
                (Some(moment), matches!(event.timed.event, Event::Stopped { .. }));
        } else if is_on_surface_host && self.must_surface_run(moment.time_ns) {
            (self.surface_end, self.has_surface_stopped) = (Some(moment), false);
        }
        if let (Event::Sample { frame, .. }, Role::Sensor(_)) = (&event.timed.event, process.get_role())
            && self.sensor_clocks.is_early(&event, *frame)
        {
            self.delayed.push_back(event.clone());
        }
        match event.timed.event {
            _ if is_record_evidence(&event.timed) => self.store_record_evidence(event),
            Event::OutputAccepted { frame, digest } => {
                if let Some(lane) = Process::DEVICES.iter().position(|&device| device == process) {
                    self.tallies.add_acceptance(lane, frame, Acceptance { moment, digest });
                }
            }
            Event::Telemetry { frame, telemetry, retained } => {
                let signals = LawSignals { telemetry, retained };
                process.get_lane().into_iter().for_each(|lane| self.tallies.add_signals(lane, frame, signals));
            }
            Event::SurfaceMoved { .. } => {}
            _ => {
                self.store_evidence(&event);
                self.delayed.push_back(event);
            }
        }
    }

    /// Excuses the absence of events in `overflow`, which may be ahead of the stream.
    pub(crate) fn add_overflow(&mut self, overflow: Overflow) {
        if self.overflows.insert(overflow.clone()) {
            self.context.impairments.add_interval(overflow.0, Kind::Unrecorded, overflow.1);
        }
    }

    /// Judges what has arrived, and then continues under `manifest`.
    pub(crate) fn change_manifest(&mut self, manifest: &Manifest) {
        self.judge_until(i64::MAX);
        self.context.change_manifest(manifest);
    }

    /// Without a `law`, the outputs from here on are not recomputed.
    pub(crate) fn change_law(&mut self, description: &LawDescription, law: Option<Arc<dyn Law>>) {
        self.history.change_law(description, law);
    }

    pub(crate) fn deploy_law(&mut self, frame: Frame, law: Option<Arc<dyn Law>>) {
        self.history.deploy_law(frame, law);
    }

    /// Returns false if the surface has stopped, and its host may be shutting down at its time `time_ns`.
    fn must_surface_run(&self, time_ns: i64) -> bool {
        let stop = self.surface_end.filter(|_| self.has_surface_stopped);
        stop.is_none_or(|stop| time_ns.saturating_sub(stop.time_ns) > MAX_STOP_DURATION_NS)
    }

    /// A host with only the surface records no event while the surface has no output, so its last drain counts.
    pub(crate) fn extend_surface_end(&mut self, find_last_drain_ns: impl Fn(ClockId) -> Option<i64>) {
        let drain_ns = self.surface_end.and_then(|end| find_last_drain_ns(end.clock?));
        if let Some(drain_ns) = drain_ns.filter(|&drain_ns| self.must_surface_run(drain_ns))
            && let Some(end) = &mut self.surface_end
        {
            let idle_ns = drain_ns.saturating_sub(MAX_SHUTDOWN_NS).saturating_sub(end.time_ns).max(0);
            (end.time_ns, end.aligned_ns) =
                (end.time_ns.saturating_add(idle_ns), end.aligned_ns.saturating_add(idle_ns));
        }
    }

    /// Makes the report's times count from the aligned time `origin_ns`.
    pub(crate) fn set_origin(&mut self, origin_ns: Option<i64>) {
        self.frames.origin_ns = origin_ns;
    }

    /// Sets the measured interval ahead of its `Window` event.
    pub fn set_window(&mut self, first_frame: Frame, frame_count: u64) {
        self.frames.set_window(&mut self.context, first_frame..first_frame + frame_count);
    }

    pub fn finish_report(mut self) -> Report {
        self.judge_until(i64::MAX);
        let end_ns = self.coverage.get_end_ns().unwrap_or(i64::MAX);
        let has_deleted_frames = self.coverage.has_gap(GapCause::SizeBound);
        let outage = self.frames.judge_remainder(
            &mut self.context,
            &self.evidence,
            end_ns,
            self.surface_end,
            has_deleted_frames,
        );
        self.judge_epochs(outage.epochs);
        let context = &mut self.context;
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
        report.fault_occurrences.iter_mut().for_each(|fault| fault.is_masked = report.frames.missed == 0);
        report.update_verdicts();
        report
    }

    /// A peer uses the old process until it has the new configuration, so what that one sent remains evidence.
    fn store_superseded_event(&mut self, event: RecordedEvent) {
        let (process, moment) = (event.timed.process, Moment::from_event(&event));
        let device = Process::DEVICES.iter().position(|&device| device == process);
        match (&event.timed.event, process.get_lane().or(device)) {
            (&Event::Applied { frame, digest, parent, ref output, offset_us, .. }, Some(lane)) => {
                let (output, history, signals) = (output.clone(), None, None);
                let application = Application { moment, digest, parent, output, offset_us, history, signals };
                self.tallies.add_superseded_application(lane, frame, application, frame > self.last_applied);
            }
            (&Event::OutputAccepted { frame, digest }, Some(lane)) => {
                self.tallies.add_superseded_acceptance(lane, frame, Acceptance { moment, digest });
            }
            (Event::Bound { .. } | Event::Sent { .. }, _) => self.store_evidence(&event),
            _ => self.store_record_evidence(event),
        }
    }

    /// Does nothing unless [`is_record_evidence`] holds for `event`.
    fn store_record_evidence(&mut self, event: RecordedEvent) {
        let (process, aligned_ns, moment) = (event.timed.process, event.aligned_ns, Moment::from_event(&event));
        let frame_time_ns = self.sensor_clocks.read_own_clock_ns(&event);
        match (event.timed.event, process.get_role()) {
            (Event::Vote { frame, digest, parent, inputs, output, .. }, Role::Channel(index)) => {
                let offset_ns = frame_time_ns.map(|time_ns| time_ns.saturating_sub(frame.get_start_ns()));
                let vote = Vote { digest, parent, inputs, output, offset_ns };
                self.evidence.votes[index].push_entry(frame, aligned_ns, vote);
            }
            (Event::Sample { frame, values }, Role::Sensor(index)) => {
                self.evidence.samples[index].push_entry(frame, aligned_ns, Sample { values, moment });
            }
            (Event::Table { content, .. }, _) => self.context.tables.insert_table(content),
            (Event::Checkpoint { frame, digest, output, setpoints, state }, Role::Channel(_)) => {
                let checkpoint =
                    Snapshot { frame, digest, output, setpoints: Some(setpoints), state: Some(state), signals: None };
                self.history.add_checkpoint(process, checkpoint);
            }
            _ => {}
        }
    }

    fn store_surface_event(&mut self, event: &Event, moment: Moment) {
        let safe_state = &mut self.frames.safe_state;
        match *event {
            Event::SurfaceMoved { frame, digest, .. } => {
                let surface_move = SurfaceMove { stamp: safe_state.create_stamp(moment), digest };
                self.surface_horizon_ns = self.tallies.add_move(frame, surface_move);
                self.remembered_move = Some((frame, moment.aligned_ns));
            }
            Event::EpochBegan { cause, frame, digest, setpoints, .. } => {
                safe_state.add_change(Change::Epoch(EpochStart { cause, frame, digest, moment }), moment);
                self.surface_horizon_ns = moment.aligned_ns;
                self.remembered_move.take_if(|_| cause == EpochCause::MemoryLost);
                if let EpochCause::Restart | EpochCause::MemoryLost = cause {
                    // With its memory, it counts on from its last output by its wall clock.
                    let counted_frame = self.remembered_move.map(|(moved_frame, moved_ns)| {
                        moved_frame + Frame::from_time_ns(moment.aligned_ns.saturating_sub(moved_ns).max(0)).0
                    });
                    self.surface_floors.push_back(frame.max(counted_frame.unwrap_or_default() - 2));
                }
                if setpoints.is_some() {
                    self.history
                        .add_recovery(Snapshot { frame, digest, setpoints, ..<_>::default() }, moment.aligned_ns);
                }
            }
            Event::SafeOutput { frame, entered: true } | Event::SafeState { frame, entered: true } => {
                safe_state.add_change(Change::Entry { frame, last_applied: self.last_applied }, moment);
            }
            Event::SafeOutput { frame, entered: false } => safe_state.add_change(Change::Exit(frame), moment),
            Event::Unrecorded { phase: FaultPhase::Start, .. } => {
                self.undecided_span = Some(self.surface_horizon_ns.saturating_add(1)..=moment.aligned_ns);
            }
            Event::Stall { duration_us } => safe_state.add_stall(duration_us, moment),
            _ => {}
        }
    }

    fn store_evidence(&mut self, event: &RecordedEvent) {
        let (process, time_ns, context) = (event.timed.process, event.aligned_ns, &mut self.context);
        match (&event.timed.event, process.get_lane()) {
            (Event::HistoryJoined { history }, Some(lane)) => self.lane_histories[lane] = Some(*history),
            (Event::Gap { .. } | Event::Unrecorded { .. }, Some(lane)) => self.lane_histories[lane] = None,
            _ => {}
        }
        if let Event::Gap { .. } | Event::Unrecorded { .. } = event.timed.event {
            self.ledger.add_gap_edge(event);
        }
        let get_span = |duration_us| create_span_before(time_ns, duration_us);
        match &event.timed.event {
            Event::Window { first_frame, frame_count } => self.set_window(*first_frame, *frame_count),
            &Event::Applied { frame, digest, parent, ref output, offset_us, .. } => {
                let (moment, output) = (Moment::from_event(event), output.clone());
                if let Some(lane) = process.get_lane() {
                    self.last_applied = self.last_applied.max(frame);
                    self.ledger.add_applied_frame(frame);
                    let (history, signals) = (self.lane_histories[lane], None);
                    let application = Application { moment, digest, parent, output, offset_us, history, signals };
                    self.tallies.add_application(lane, frame, application);
                }
            }
            Event::Sent { frame, id: None } => {
                if let Role::Controller(index) = process.get_role() {
                    self.evidence.sends[index].push_entry(*frame, time_ns, ());
                }
            }
            &Event::Moved { subject, host, slot_version } => context.move_process(subject, host, slot_version, time_ns),
            &Event::Suspended { subject, phase } => {
                let count = context.report.counters.entry("suspended_processes".to_owned()).or_default();
                *count += u64::from(phase == FaultPhase::Start);
                context.impairments.observe_suspension(subject, phase, time_ns);
            }
            Event::Fault(fault) => context.impairments.observe_fault(fault, context.topology, time_ns),
            Event::Stall { duration_us } if process == Process::AIRFRAME => {
                context.impairments.add_stall(process.into(), get_span(*duration_us));
            }
            Event::Stall { duration_us } => {
                context.impairments.add_stall(context.find_first_lane_neighbors(), get_span(*duration_us));
            }
            Event::PeerStall { subject, duration_us } => {
                context.impairments.add_stall((*subject).into(), get_span(*duration_us));
            }
            Event::SlowSync { duration_us } => {
                context.impairments.add_interval(process, Kind::SlowSync, get_span(*duration_us));
            }
            Event::Unrecorded { cause, phase } => {
                context.impairments.observe_phase(process, Kind::Unrecorded, event.clock.host, *phase, time_ns);
                if matches!(cause, GapCause::HostDown | GapCause::HostMissing) {
                    context.impairments.add_disk_loss(process, time_ns);
                    // A supervisor that was killed records no end, and the next one has suspended nothing.
                    context.impairments.observe_suspension(process, FaultPhase::End, time_ns);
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
}

/// Returns whether the event is evidence for the content of a record. Such an event is stored and not judged.
fn is_record_evidence(TimedEvent { event, process, .. }: &TimedEvent) -> bool {
    matches!(
        (event, process.get_role()),
        (Event::Vote { .. } | Event::Checkpoint { .. }, Role::Channel(_))
            | (Event::Sample { .. }, Role::Sensor(_))
            | (Event::Table { .. }, _)
    )
}

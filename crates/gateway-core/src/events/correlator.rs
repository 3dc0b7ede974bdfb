//! Turns the observations of an aircraft's processes into one event for each occurrence.
//!
//! A computer or a sensor may lie. It is believed about itself and its own decisions, and about another process only
//! together with a second computer. The lanes and the gateway are believed alone. Only the surface's own report starts or
//! ends a safe state: a lane that is cut off can't know whether the other two fly on.

use gerrow_protocol::SAFE_STATE_MISSED_FRAMES;
use gerrow_protocol::config::BootId;
use gerrow_protocol::message::{Condition, Observation, ObservedChange, SurfaceMode};
use gerrow_record::{Epoch, Frame, Process, ProcessSet, Role, Topology};
use gerrow_uplink::{AircraftMode, AircraftStatus, Health};
use serde::{Deserialize, Serialize};

use super::EventKind;
use super::causes::{describe_condition, describe_restart, explain_missed_frames, format_process};

/// How many boots, and how many ended silences, are kept for the reports that arrive late.
const MIN_PAST_OCCURRENCES: usize = 32;
/// The same while a computer is unheard. It retains as many observations.
const MAX_PAST_OCCURRENCES: usize = 256;
/// The computers that hear a process see its boot within this many frames of each other.
const BOOT_TOLERANCE_FRAMES: u64 = 50;
/// Two observers' first frames of one silence differ by at most this.
const SILENCE_START_TOLERANCE_FRAMES: u64 = 5;

pub struct Finding {
    pub frame: Frame,
    pub kind: EventKind,
    pub process: Process,
    pub cause: String,
}

/// A condition of a process. The safe state belongs to the first lane, and an exclusion to one controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Key {
    condition: Condition,
    subject: Process,
    controller: Option<Process>,
}

const SAFE_STATE: Key = Key { condition: Condition::SafeState, subject: Process::SURFACES, controller: None };

/// An observer's statement that a condition holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Report {
    key: Key,
    observer: Process,
    frame: Frame,
    /// Whether its observer has since restarted or been silent, and so may never withdraw it.
    is_orphaned: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Correlator {
    reports: Vec<Report>,
    /// The conditions whose start has an event, and whose end has none yet.
    confirmed: Vec<Key>,
    /// By process index: the latest two boots that have an event.
    boots: [[Option<BootId>; 2]; Process::PEER_COUNT],
    /// The subject, the observer and the boot of each restart that only one computer has reported.
    unconfirmed_boots: Vec<(Process, Process, BootId)>,
    /// By process index: the end of its latest silence, or of a lane's latest outage.
    resumed_frames: [Frame; Process::PEER_COUNT],
    safe_state_end: Frame,
    /// The surface's latest reported state.
    #[serde(default)]
    surface_state: Option<(Epoch, SurfaceMode)>,
    /// The boots that have an event, oldest first.
    #[serde(default)]
    past_boots: Vec<(Process, BootId, Frame)>,
    #[serde(default)]
    ended_silences: Vec<EndedSilence>,
    /// By process index: a boot, or a silence, that starts before this frame may have an event and have left those lists.
    #[serde(default)]
    evicted_boot_frames: [Frame; Process::PEER_COUNT],
    #[serde(default)]
    evicted_silence_frames: [Frame; Process::PEER_COUNT],
    /// The observers with an `events_lost` for such reports, since all computers were last heard.
    #[serde(default)]
    outdated_observers: Vec<Process>,
    /// The epoch of the surface's latest restart that has an event.
    #[serde(default)]
    surface_restart_epoch: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct EndedSilence {
    subject: Process,
    first: Frame,
    end: Frame,
    /// Whether it was confirmed when it ended.
    is_end_proven: bool,
    /// Its only observer so far; `None` once it has an event.
    observer: Option<Process>,
}

impl EndedSilence {
    fn contains_start(&self, frame: Frame) -> bool {
        (self.first - SILENCE_START_TOLERANCE_FRAMES..self.get_start_limit()).contains(&frame)
    }

    /// A single observer may lie, and must not cover the starts of other silences.
    fn get_start_limit(&self) -> Frame {
        if self.is_end_proven { self.end } else { self.end.min(self.first + SILENCE_START_TOLERANCE_FRAMES) }
    }
}

fn can_observe(observer: Process, Observation { subject, change, .. }: Observation) -> bool {
    use Condition::*;
    let roles = (observer.get_role(), subject.get_role());
    match change {
        ObservedChange::Booted(_) => observer == subject || observer.is_computer(),
        ObservedChange::Omitted { .. } => observer.is_onboard(),
        ObservedChange::Switchover => observer == subject && matches!(roles.0, Role::Controller(_)),
        ObservedChange::MissedFrames { .. }
        | ObservedChange::SurfaceReported(..)
        | ObservedChange::SurfaceRestarted(_) => observer == subject && roles.0 == Role::Surfaces,
        ObservedChange::Entered(condition) | ObservedChange::Left(condition) => match condition {
            Silent => observer.is_computer() || observer == Process::GATEWAY,
            Excluded => matches!(roles, (Role::Controller(_), Role::Channel(_))),
            SensorInvalid if observer == subject => matches!(roles.0, Role::Sensor(_)),
            SensorInvalid | SensorFrozen | SensorDisagreeing => matches!(roles, (Role::Surfaces, Role::Sensor(_))),
            SurfaceUnreachable => observer == subject && roles.0 == Role::Surfaces,
            SafeState => false,
            LawFailing | RecordFailing | StorageFailing | StorageDamaged => observer == subject,
        },
    }
}

impl Correlator {
    pub fn list_subjects(&self, observer: Process) -> ProcessSet {
        self.reports.iter().filter(|report| report.observer == observer).map(|report| report.key.subject).collect()
    }

    pub fn handle_observation(
        &mut self,
        topology: Topology,
        observer: Process,
        observation: Observation,
        findings: &mut Vec<Finding>,
    ) {
        let Observation { frame, subject, change } = observation;
        if !subject.is_onboard() || !topology.has_peer(subject) || !can_observe(observer, observation) {
            return;
        }
        let create_key =
            |condition| Key { condition, subject, controller: (condition == Condition::Excluded).then_some(observer) };
        let name = format_process(topology, subject);
        let mut add_finding = |kind, cause| findings.push(Finding { frame, kind, process: subject, cause });
        match change {
            _ if self.may_be_evicted(observer, observation) => {
                if !self.outdated_observers.contains(&observer) {
                    self.outdated_observers.push(observer);
                    let cause =
                        format!("{observer} reported restarts or silences too late to be told from the stored ones");
                    findings.push(Finding { frame, kind: EventKind::EventsLost, process: observer, cause });
                }
            }
            ObservedChange::SurfaceReported(epoch, mode) => {
                if self.surface_state < Some((epoch, mode)) {
                    self.set_surface_state(topology, (epoch, mode), frame, findings);
                }
            }
            ObservedChange::SurfaceRestarted(epoch) => {
                if epoch.0.saturating_sub(self.surface_restart_epoch.0) >= ObservedChange::MIN_RESTART_EPOCH_GAP {
                    self.surface_restart_epoch = epoch;
                    let cause = describe_restart(Process::AIRFRAME.get_name(), None, frame);
                    findings.push(Finding { frame, kind: EventKind::Restarted, process: Process::AIRFRAME, cause });
                }
            }
            // A channel without samples has no vote to send. The gateway reports one that stops meanwhile.
            ObservedChange::Entered(Condition::Silent)
                if matches!((observer.get_role(), subject.get_role()), (Role::Controller(_), Role::Channel(_)))
                    && Process::SENSORS.into_iter().all(|subject| {
                        self.confirmed.contains(&Key { condition: Condition::Silent, subject, controller: None })
                    }) => {}
            ObservedChange::Entered(condition) => {
                if condition == Condition::Silent && self.merge_late_silence(topology, observer, observation, findings)
                {
                    return;
                }
                let key = create_key(condition);
                let replaced = self.reports.extract_if(.., |report| (report.key, report.observer) == (key, observer));
                // The gateway repeats its reports after each interruption of its own.
                let first_frame = replaced.last().filter(|_| observer == Process::GATEWAY).map(|report| report.frame);
                self.reports.push(Report { key, observer, frame: first_frame.unwrap_or(frame), is_orphaned: false });
            }
            ObservedChange::Left(condition) => {
                let is_ended = |report: &Report| report.observer == observer || report.is_orphaned;
                self.end_reports(create_key(condition), frame, is_ended);
                if condition == Condition::Silent && observer != Process::GATEWAY && subject.get_lane().is_none() {
                    self.resumed_frames[subject.get_index()] = frame;
                }
            }
            ObservedChange::Booted(boot) => match self.confirm_boot(subject, observer, boot, frame) {
                Some(EventKind::Restarted) => {
                    let silence = create_key(Condition::Silent);
                    let silent_frame = self.iter_reports(silence).map(|report| report.frame).max();
                    add_finding(EventKind::Restarted, describe_restart(&name, silent_frame, frame));
                    self.end_reports(silence, frame, |_| true);
                    self.orphan_reports(subject);
                    self.resumed_frames[subject.get_index()] = frame;
                }
                Some(kind) => add_finding(kind, format!("{name} started")),
                None => {}
            },
            ObservedChange::Switchover => {
                let peer = Process::CONTROLLERS[usize::from(subject == Process::CONTROLLERS[0])];
                add_finding(EventKind::Switchover, format!("{name} is active, since {peer} missed a delivery"));
            }
            ObservedChange::Omitted { count } => {
                let observer_name = format_process(topology, observer);
                let cause = format!("{observer_name} left out {count} observations of {name}, which changed too often");
                findings.push(Finding { frame, kind: EventKind::EventsLost, process: subject, cause });
            }
            ObservedChange::MissedFrames { count, span } => {
                add_finding(EventKind::FramesMissed, format!("{name} missed {count} of {span} frames"));
                if count >= SAFE_STATE_MISSED_FRAMES.max(span / 2) {
                    self.resumed_frames[subject.get_index()] = frame + span;
                }
            }
        }
        self.update_confirmed(topology, frame, findings);
        self.evict_occurrences(MAX_PAST_OCCURRENCES);
    }

    /// Keeps the last `max_count` boots and ended silences.
    fn evict_occurrences(&mut self, max_count: usize) {
        for (subject, _, frame) in self.past_boots.drain(..self.past_boots.len().saturating_sub(max_count)) {
            let evicted_frame = &mut self.evicted_boot_frames[subject.get_index()];
            *evicted_frame = (*evicted_frame).max(frame + BOOT_TOLERANCE_FRAMES);
        }
        let silences = self.ended_silences.drain(..self.ended_silences.len().saturating_sub(max_count));
        for silence in silences.filter(|silence| silence.observer.is_none()) {
            let evicted_frame = &mut self.evicted_silence_frames[silence.subject.get_index()];
            *evicted_frame = (*evicted_frame).max(silence.get_start_limit());
        }
    }

    /// Returns whether a computer's `observation` may repeat an occurrence that [`Self::evict_occurrences`] has removed.
    fn may_be_evicted(&self, observer: Process, Observation { frame, subject, change }: Observation) -> bool {
        let evicted_frames = match change {
            ObservedChange::Booted(_) => &self.evicted_boot_frames,
            ObservedChange::Entered(Condition::Silent) => &self.evicted_silence_frames,
            _ => return false,
        };
        observer.is_computer() && observer != subject && frame < evicted_frames[subject.get_index()]
    }

    /// After the aircraft's time has gone back to `frame`, the evicted occurrences must not hide the new ones.
    pub fn discard_future_evictions(&mut self, frame: Frame) {
        let evicted_frames = self.evicted_boot_frames.iter_mut().chain(&mut self.evicted_silence_frames);
        evicted_frames
            .filter(|evicted| **evicted > frame + BOOT_TOLERANCE_FRAMES)
            .for_each(|evicted| *evicted = Frame(0));
    }

    /// Removes the reports of `key` for which `is_ended` holds, and remembers a silence among them.
    fn end_reports(&mut self, key: Key, end: Frame, is_ended: impl Fn(&Report) -> bool) {
        let ended = self.reports.extract_if(.., |report| report.key == key && is_ended(report));
        let latest = ended.max_by_key(|report| report.frame);
        let Some(report) = latest.filter(|_| key.condition == Condition::Silent) else { return };
        let observer = (!self.confirmed.contains(&key)).then_some(report.observer);
        // A liar's early frame must not hide the silences before this one.
        let others = self.iter_reports(key).filter(|_| report.observer != Process::GATEWAY);
        let first = others.map(|other| other.frame).min().map_or(report.frame, |other| other.max(report.frame));
        let is_known = |known: &EndedSilence| {
            known.subject == key.subject && known.observer.is_none() && known.contains_start(first)
        };
        if observer.is_none() || !self.ended_silences.iter().any(is_known) {
            self.ended_silences.push(EndedSilence {
                subject: key.subject,
                first,
                end,
                is_end_proven: observer.is_none(),
                observer,
            });
        }
    }

    /// Returns whether a computer's `observation` starts a silence whose end another observer has already reported. If that
    /// one was alone, the silence now gets its events.
    fn merge_late_silence(
        &mut self,
        topology: Topology,
        observer: Process,
        Observation { frame, subject, .. }: Observation,
        findings: &mut Vec<Finding>,
    ) -> bool {
        let is_same = |silence: &&mut EndedSilence| {
            silence.subject == subject && silence.observer != Some(observer) && silence.contains_start(frame)
        };
        let Some(silence) = self.ended_silences.iter_mut().find(is_same).filter(|_| observer.is_computer()) else {
            return false;
        };
        if let Some(first_observer) = silence.observer.take() {
            let observers = [first_observer, observer].into_iter().collect();
            for (frame, is_start) in [(frame.max(silence.first), true), (silence.end, false)] {
                let (kind, cause) = describe_condition(topology, Condition::Silent, subject, observers, is_start);
                findings.push(Finding { frame, kind, process: subject, cause });
            }
        }
        true
    }

    /// Adds the events that lead from the surface's last known state to `state`, which began in `frame`.
    fn set_surface_state(
        &mut self,
        topology: Topology,
        state @ (_, mode): (Epoch, SurfaceMode),
        frame: Frame,
        findings: &mut Vec<Finding>,
    ) {
        // A restarted surface dates its safe state by its checkpoint, which may precede the end of the previous one.
        let frame = frame.max(self.safe_state_end + 1);
        let mut add_finding = |is_start, known_cause: Option<String>| {
            let Key { condition, subject, .. } = SAFE_STATE;
            let (kind, cause) = describe_condition(topology, condition, subject, subject.into(), is_start);
            findings.push(Finding { frame, kind, process: subject, cause: known_cause.unwrap_or(cause) });
        };
        // Each epoch begins in the safe state, so a later one proves it even if its report is lost.
        let was_safe = self.surface_state.replace(state).is_some() || mode == SurfaceMode::Safe;
        if was_safe && !self.confirmed.contains(&SAFE_STATE) {
            self.confirmed.push(SAFE_STATE);
            let absent = self.list_absent(topology, frame - SAFE_STATE_MISSED_FRAMES);
            add_finding(true, explain_missed_frames(topology, absent, self.list_failing()));
        }
        if mode == SurfaceMode::Flying && self.confirmed.contains(&SAFE_STATE) {
            self.confirmed.retain(|&key| key != SAFE_STATE);
            self.safe_state_end = frame;
            add_finding(false, None);
        }
    }

    /// Drops the orphaned reports that the current `status` contradicts. No observation may be pending.
    pub fn expire_reports(
        &mut self,
        topology: Topology,
        status: &AircraftStatus,
        frame: Frame,
        findings: &mut Vec<Finding>,
    ) {
        let is_contradicted = |Key { condition, subject, .. }| match condition {
            // A status doesn't show that a write has succeeded.
            Condition::StorageFailing => false,
            _ => status.processes.iter().any(|process| (process.process, process.health) == (subject, Health::Healthy)),
        };
        self.reports.retain(|report| !report.is_orphaned || !is_contradicted(report.key));
        self.update_confirmed(topology, frame, findings);
        // The epochs and the frames go back if the whole aircraft loses its memory on an earlier wall clock.
        self.safe_state_end = self.safe_state_end.min(frame);
        let report = status.surfaces.as_ref().filter(|_| status.mode == AircraftMode::Flying);
        if let Some(epoch) = report.and_then(|report| report.get_flown_epoch())
            && self.surface_state.is_some_and(|(known_epoch, _)| epoch < known_epoch)
        {
            self.set_surface_state(topology, (epoch, SurfaceMode::Flying), frame, findings);
        }
        if status.processes.iter().all(|process| !process.process.is_computer() || process.health != Health::Silent) {
            self.evict_occurrences(MIN_PAST_OCCURRENCES);
            self.outdated_observers.clear();
        }
    }

    /// Returns the kind of the boot's event, once.
    fn confirm_boot(&mut self, subject: Process, observer: Process, boot: BootId, frame: Frame) -> Option<EventKind> {
        let known = &mut self.boots[subject.get_index()];
        if known.contains(&Some(boot)) || self.past_boots.iter().any(|past| (past.0, past.1) == (subject, boot)) {
            return None;
        }
        self.unconfirmed_boots.retain(|entry| (entry.0, entry.1) != (subject, observer));
        let witness_count =
            self.unconfirmed_boots.extract_if(.., |entry| (entry.0, entry.2) == (subject, boot)).count();
        if witness_count == 0 && observer != subject {
            self.unconfirmed_boots.push((subject, observer, boot));
            return None;
        }
        self.past_boots.push((subject, boot, frame));
        *known = [Some(boot), known[0]];
        Some(if witness_count > 0 || known[1].is_some() { EventKind::Restarted } else { EventKind::Started })
    }

    pub fn orphan_reports(&mut self, observer: Process) {
        self.reports.iter_mut().for_each(|report| report.is_orphaned |= report.observer == observer);
    }

    fn iter_reports(&self, key: Key) -> impl Iterator<Item = &Report> {
        self.reports.iter().filter(move |report| report.key == key)
    }

    /// Returns the processes that were reported as silent or down in `frame` or later.
    fn list_absent(&self, topology: Topology, frame: Frame) -> ProcessSet {
        let keys = self.reports.iter().map(|report| report.key);
        let resumed = topology.iter_onboard().filter(|process| self.resumed_frames[process.get_index()] >= frame);
        keys.filter(|key| key.condition == Condition::Silent).map(|key| key.subject).chain(resumed).collect()
    }

    /// Returns the first frame and the observers of a condition, if they suffice.
    fn find_proof(&self, key: Key) -> Option<(Frame, ProcessSet)> {
        let observers: ProcessSet = self.iter_reports(key).map(|report| report.observer).collect();
        let frame = self.iter_reports(key).map(|report| report.frame).max()?;
        let is_proven =
            key.condition != Condition::Silent || observers.has_any(Process::GATEWAY) || observers.count_members() >= 2;
        is_proven.then_some((frame, observers))
    }

    fn update_confirmed(&mut self, topology: Topology, frame: Frame, findings: &mut Vec<Finding>) {
        let keys = self.reports.iter().map(|report| report.key).chain(self.confirmed.iter().copied());
        let mut keys: Vec<_> = keys.filter(|&key| key != SAFE_STATE).collect();
        keys.sort_by_key(|key| key.condition);
        for key @ Key { condition, subject, controller } in keys {
            let (frame, observers, is_start) = match (self.find_proof(key), self.confirmed.contains(&key)) {
                (Some((frame, observers)), false) => {
                    self.confirmed.push(key);
                    (frame, observers, true)
                }
                (None, true) => {
                    self.confirmed.retain(|&confirmed| confirmed != key);
                    (frame, controller.into_iter().collect(), false)
                }
                _ => continue,
            };
            let (kind, cause) = describe_condition(topology, condition, subject, observers, is_start);
            if kind == EventKind::Silent {
                // Its reports about itself stay true or false until it returns.
                let reports = self.reports.iter_mut().filter(|report| report.observer == subject);
                reports.for_each(|report| report.is_orphaned |= report.key.subject != subject);
            }
            findings.push(Finding { frame, kind, process: subject, cause });
        }
    }

    /// Returns the channels and the sensors that run, and contribute nothing to a frame.
    fn list_failing(&self) -> ProcessSet {
        use Condition::*;
        let is_failing = |key: &&Key| matches!(key.condition, LawFailing | Excluded | SensorInvalid | SensorFrozen);
        self.confirmed.iter().filter(is_failing).map(|key| key.subject).collect()
    }
}

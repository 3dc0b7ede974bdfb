//! Gathers the observations of one aircraft's processes without gaps, and passes them on in the order of their frames.
//!
//! The position in each process's observations is committed with the events that they caused. A new leader, or a gateway
//! on a stale or empty disk, therefore asks the aircraft for exactly what its journal lacks.

use std::collections::{BTreeMap, VecDeque};

use gerrow_protocol::config::BootId;
use gerrow_protocol::message::{Condition, Observation, ObservationPage, ObservedChange};
use gerrow_record::{Frame, Process, ProcessSet, Topology};
use gerrow_uplink::{AircraftMode, AircraftStatus, Health};
use serde::{Deserialize, Serialize};

use super::causes::format_process;
use super::correlator::{Correlator, Finding};
use super::{AircraftEvent, EventKind};
use crate::MILLISECOND_NS;
use crate::status::{is_waivable, iter_stalled_gaps};

/// An observation waits this long for those of the other processes. The end of a run of missed frames takes 1.4 s.
const REORDER_DELAY_NS: i64 = 1600 * MILLISECOND_NS;
/// The same while some process has more to send. Its longest backlog takes 13 s, and a liar's never ends.
const BACKLOG_TIMEOUT_NS: i64 = 15_000 * MILLISECOND_NS;
/// Exceeds the longest heartbeat interval.
const HEARTBEAT_TIMEOUT_NS: i64 = 1000 * MILLISECOND_NS;
/// Shorter than the time after which a process counts as silent.
const CONTACT_TIMEOUT_NS: i64 = 450 * MILLISECOND_NS;
/// After the ground link's return, every running process has answered a challenge within this time.
const STABLE_CONTACT_NS: i64 = 1500 * MILLISECOND_NS;
/// The same for the sum of short contacts, each of which includes [`CONTACT_TIMEOUT_NS`] after the link's failure.
const INTERMITTENT_CONTACT_NS: i64 = 2 * STABLE_CONTACT_NS;
/// Bound the memory and the share of the journal that a lying process can take.
const MAX_PENDING_OBSERVATIONS: usize = 512;
const OBSERVATION_INTERVAL_NS: i64 = 500 * MILLISECOND_NS;

/// A boot, and the index of its next observation.
type Position = (BootId, u64);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CollectorState {
    positions: [Option<Position>; Process::PEER_COUNT],
    correlator: Correlator,
    is_unreachable: bool,
    /// The actuators whose gap has been reported, and whether it was waivable.
    #[serde(default)]
    gaps: BTreeMap<Process, bool>,
    /// Whether the boots in `positions` may have made further observations: no leader has stored their stop.
    #[serde(default)]
    is_unfinished: bool,
}

struct Pending {
    observation: Observation,
    next_position: Option<Position>,
    /// How many observations directly before this one their process had discarded.
    discarded_count: u64,
    received_ns: i64,
}

#[derive(Default)]
struct Source {
    position: Option<Position>,
    pending: VecDeque<Pending>,
    admitted_until_ns: i64,
    /// The latest boot that has sent a page, and the arrival of its first.
    boot: Option<(BootId, i64)>,
    /// The arrival of the previous boot's first page. All observations of the latest boot are later.
    previous_boot_ns: Option<i64>,
    /// When a page last showed that there is more to fetch.
    backlog_ns: Option<i64>,
}

impl Source {
    /// Notes the boot of a page. If the first boot has ended before any of its observations was fetched, the gateway
    /// reports its start, or this restart would look like a first start.
    fn observe_boot(&mut self, process: Process, boot: BootId, offset_ns: Option<i64>, now_ns: i64) {
        if self.boot.is_some_and(|(known, _)| known == boot) {
            return;
        }
        let Some((previous, first_ns)) = self.boot.replace((boot, now_ns)) else { return };
        self.backlog_ns = None;
        if self.previous_boot_ns.replace(first_ns).is_none() && self.position.is_none() {
            let frame = Frame::from_time_ns(offset_ns.map_or(i64::MAX, |offset_ns| first_ns.saturating_sub(offset_ns)));
            let observation = Observation { frame, subject: process, change: ObservedChange::Booted(previous) };
            self.add_pending(observation, 0, first_ns);
        }
    }

    fn add_pending(&mut self, observation: Observation, discarded_count: u64, received_ns: i64) {
        self.admitted_until_ns = self.admitted_until_ns.max(received_ns) + OBSERVATION_INTERVAL_NS;
        self.pending.push_back(Pending { observation, next_position: self.position, discarded_count, received_ns });
    }

    /// A process reports its `boot` in the `frame` in which its clock is synchronized. Earlier observations have the time of its
    /// machine's wall clock.
    fn date_unsynchronized_observations(&mut self, boot: BootId, frame: Frame) {
        let is_unsynchronized = |pending: &&mut Pending| {
            pending.next_position.is_some_and(|(own_boot, _)| own_boot == boot)
                && pending.observation.change == ObservedChange::Switchover
        };
        self.pending.iter_mut().filter(is_unsynchronized).for_each(|pending| pending.observation.frame = frame);
    }

    /// Returns the time from which on observations are still to be fetched.
    fn find_backlog_start_ns(&self, now_ns: i64) -> Option<i64> {
        let has_backlog = self.backlog_ns.is_some_and(|backlog_ns| now_ns - backlog_ns <= HEARTBEAT_TIMEOUT_NS);
        has_backlog.then(|| self.previous_boot_ns.unwrap_or(i64::MIN))
    }
}

/// The time with contact since the aircraft was last unreachable. A short dropout of the ground link does not reset it.
#[derive(Default)]
struct ContactTotals {
    /// The time of the previous status, if that had contact.
    previous_ns: Option<i64>,
    total_ns: i64,
    /// For each silent process, `total_ns` when it became silent.
    silence_starts_ns: [Option<i64>; Process::PEER_COUNT],
}

impl ContactTotals {
    fn observe_status(&mut self, status: &AircraftStatus, has_contact: bool, now_ns: i64) {
        if !has_contact && status.mode == AircraftMode::Unreachable {
            *self = Self::default();
        }
        self.total_ns += self.previous_ns.filter(|_| has_contact).map_or(0, |previous_ns| now_ns - previous_ns);
        self.previous_ns = has_contact.then_some(now_ns);
        for process in &status.processes {
            let start_ns = &mut self.silence_starts_ns[process.process.get_index()];
            *start_ns = (process.health == Health::Silent).then(|| start_ns.unwrap_or(self.total_ns));
        }
    }

    /// Returns whether there is contact, and no dropout explains the silence of any process.
    fn confirms_silences(&self) -> bool {
        let latest_start_ns = self.silence_starts_ns.into_iter().flatten().max().unwrap_or(0);
        self.previous_ns.is_some() && self.total_ns - latest_start_ns >= INTERMITTENT_CONTACT_NS
    }
}

pub struct Collector {
    aircraft: u32,
    topology: Topology,
    state: CollectorState,
    /// By process index. The gateway is a source too: it observes missing heartbeats.
    sources: [Source; Process::PEER_COUNT],
    silent: ProcessSet,
    /// Whether the gateway has had stable contact in every status since `silent` was first set.
    is_observing: bool,
    /// The changes of reachability and of the gaps that are still to be stored, each with its time.
    status_changes: Vec<(i64, EventKind, Process, String)>,
    contact_since_ns: Option<i64>,
    contact_totals: ContactTotals,
    /// The monotonic time minus the aircraft's frame time.
    offset_ns: Option<i64>,
    /// At the gateway's stop, the processes that have announced their own.
    stopped: Option<ProcessSet>,
    /// The computers whose unfinished boot from the stored state is not known to have ended unheard.
    unfinished_computers: ProcessSet,
    /// The processes whose latest heartbeat announces their stop.
    stopping: ProcessSet,
}

impl Collector {
    pub fn new(aircraft: u32, topology: Topology, state: CollectorState) -> Self {
        let sources = state.positions.map(|position| Source { position, ..Source::default() });
        let silent = state.correlator.list_subjects(Process::GATEWAY);
        Self {
            unfinished_computers: if state.is_unfinished { ProcessSet::COMPUTERS } else { ProcessSet::default() },
            aircraft,
            topology,
            state,
            sources,
            silent,
            is_observing: false,
            status_changes: Vec::new(),
            contact_since_ns: None,
            contact_totals: ContactTotals::default(),
            offset_ns: None,
            stopped: None,
            stopping: ProcessSet::default(),
        }
    }

    /// Takes the page of a heartbeat of the current `boot`, and returns the index to ask for, if there is a gap.
    pub fn handle_page(&mut self, process: Process, boot: BootId, page: &ObservationPage, now_ns: i64) -> Option<u64> {
        let source = &mut self.sources[process.get_index()];
        let next_index = source.position.filter(|&(known, _)| known == boot).map_or(0, |(_, index)| index);
        let end_index = page.first_index.checked_add(page.observations.len() as u64)?;
        let burst_ns = MAX_PENDING_OBSERVATIONS as i64 * OBSERVATION_INTERVAL_NS;
        let is_limited =
            source.pending.len() >= MAX_PENDING_OBSERVATIONS || source.admitted_until_ns > now_ns + burst_ns;
        if is_limited {
            return None;
        }
        let has_ended_unheard = source.boot.is_none() && source.position.is_some_and(|(known, _)| known != boot);
        if has_ended_unheard && self.unfinished_computers.has_any(process) {
            self.unfinished_computers = self.unfinished_computers & !ProcessSet::from(process);
            // While one computer runs on, it has seen what happened to the others.
            if self.unfinished_computers.is_empty() {
                let cause = "every computer restarted before a gateway had stored its last observations";
                self.status_changes.push((now_ns, EventKind::EventsLost, Process::GATEWAY, cause.into()));
            }
        }
        source.observe_boot(process, boot, self.offset_ns, now_ns);
        if end_index <= next_index {
            return None;
        }
        let mut discarded_count = page.first_index.saturating_sub(next_index);
        if discarded_count > 0 || page.has_more {
            source.backlog_ns = Some(now_ns);
        }
        if discarded_count > 0 && !page.is_oldest {
            return Some(next_index);
        }
        for (index, &observation) in (page.first_index..end_index).zip(&page.observations) {
            if index >= next_index {
                source.position = Some((boot, index + 1));
                if (observation.subject, observation.change) == (process, ObservedChange::Booted(boot)) {
                    source.date_unsynchronized_observations(boot, observation.frame);
                }
                source.add_pending(observation, std::mem::take(&mut discarded_count), now_ns);
            }
        }
        None
    }

    pub fn set_stopping(&mut self, process: Process, is_stopping: bool) {
        self.stopping = if is_stopping { self.stopping | process } else { self.stopping & !ProcessSet::from(process) };
    }

    /// Returns whether every running process has had the time to be heard.
    pub fn has_stable_contact(&self, now_ns: i64) -> bool {
        self.contact_since_ns.is_some_and(|since_ns| now_ns - since_ns >= STABLE_CONTACT_NS)
            || self.contact_totals.confirms_silences()
    }

    /// For a gateway that has been paused: the heartbeats in its socket are old.
    pub fn reset_contact(&mut self) {
        self.contact_since_ns = None;
        self.contact_totals = ContactTotals::default();
    }

    /// Makes the next [`Self::take_events`] the last. The aircraft may stop too, and then no leader can fetch the pending
    /// observations again. The gateway's own reports of the `stopped` processes are omitted, as is the rest of that stop.
    pub fn prepare_stop(&mut self, stopped: ProcessSet) {
        self.stopped = Some(stopped);
        let is_latest_silence = |pending: &mut Pending| {
            let Observation { subject, change, .. } = pending.observation;
            stopped.has_any(subject) && change == ObservedChange::Entered(Condition::Silent)
        };
        while self.sources[Process::GATEWAY.get_index()].pending.pop_back_if(is_latest_silence).is_some() {}
    }

    pub fn observe_status(&mut self, status: &AircraftStatus, now_ns: i64) {
        let has_contact =
            status.processes.iter().flat_map(|process| process.age_ns).any(|age| age < CONTACT_TIMEOUT_NS);
        self.contact_since_ns = has_contact.then(|| self.contact_since_ns.unwrap_or(now_ns));
        self.contact_totals.observe_status(status, has_contact, now_ns);
        self.offset_ns = status.frame_time_ns.map(|time_ns| now_ns.saturating_sub(time_ns)).or(self.offset_ns);
        if self.status_changes.len() < MAX_PENDING_OBSERVATIONS {
            self.observe_reachability(status, now_ns);
            self.observe_gaps(status, now_ns);
        }
        let has_room = self.sources[Process::GATEWAY.get_index()].pending.len() < MAX_PENDING_OBSERVATIONS;
        let frame_time_ns = status.frame_time_ns.filter(|_| self.has_stable_contact(now_ns) && has_room);
        let was_observing = std::mem::replace(&mut self.is_observing, frame_time_ns.is_some());
        let Some(frame_time_ns) = frame_time_ns else { return };
        let silent = status.processes.iter().filter(|process| process.health == Health::Silent);
        let previous = std::mem::replace(&mut self.silent, silent.map(|process| process.process).collect());
        let source = &mut self.sources[Process::GATEWAY.get_index()];
        if !was_observing && !previous.is_empty() {
            // A process may have returned unseen. The computers' reports of that come before the repetitions below.
            let change = ObservedChange::Omitted { count: 0 };
            source.add_pending(Observation { frame: Frame(0), subject: Process::GATEWAY, change }, 0, now_ns);
        }
        for process in &status.processes {
            let age_ns = process.age_ns.unwrap_or(STABLE_CONTACT_NS);
            let (change, age_ns) = match (previous.has_any(process.process), self.silent.has_any(process.process)) {
                (false, true) => (ObservedChange::Entered(Condition::Silent), age_ns),
                (true, true) if !was_observing => (ObservedChange::Entered(Condition::Silent), 0),
                (true, false) => (ObservedChange::Left(Condition::Silent), age_ns),
                _ => continue,
            };
            let frame = Frame::from_time_ns(frame_time_ns - age_ns);
            source.add_pending(Observation { frame, subject: process.process, change }, 0, now_ns);
        }
    }

    fn observe_reachability(&mut self, status: &AircraftStatus, now_ns: i64) {
        let is_unreachable = status.mode == AircraftMode::Unreachable;
        if !status.mode.is_initial() && is_unreachable != self.state.is_unreachable {
            self.state.is_unreachable = is_unreachable;
            let (kind, cause) = match (is_unreachable, self.contact_since_ns) {
                (true, None) => (EventKind::Unreachable, "the gateway hears no process"),
                (true, Some(_)) => (EventKind::Unreachable, "the gateway gets no report from actuator:surfaces"),
                (false, _) => (EventKind::Reachable, "actuator:surfaces reports to the gateway again"),
            };
            self.status_changes.push((now_ns, kind, Process::GATEWAY, cause.into()));
        }
    }

    /// Returns the events that are due, and the state to commit with them, unless that is unchanged.
    pub fn take_events(
        &mut self,
        status: &AircraftStatus,
        now_ns: i64,
        now_unix_us: u64,
    ) -> Option<(Vec<AircraftEvent>, &CollectorState)> {
        let (previous, mut events) = (self.state.clone(), Vec::new());
        if let Some(offset_ns) = self.offset_ns {
            let is_stop_stored = (ProcessSet::COMPUTERS & !self.stopping).is_empty()
                && self.sources.iter().all(|source| source.pending.is_empty());
            self.state.is_unfinished = !is_stop_stored && self.stopped.is_none_or(|stopped| stopped.is_empty());
            for Finding { frame, kind, process, cause } in self.correlate_due(status, now_ns, offset_ns) {
                // At its frame's start an event could precede its cause, and a search from that time on would miss it.
                let age_ns = now_ns.saturating_sub(offset_ns).saturating_sub((frame + 1).get_start_ns());
                let time_unix_us = now_unix_us.saturating_sub(age_ns.max(0) as u64 / 1000);
                let event = AircraftEvent::new(time_unix_us, self.aircraft, kind, process, cause);
                events.push(AircraftEvent { frame: Some(frame.0), ..event });
            }
        }
        for (time_ns, kind, process, cause) in self.status_changes.drain(..) {
            let time_unix_us = now_unix_us.saturating_sub((now_ns - time_ns) as u64 / 1000);
            events.push(AircraftEvent::new(time_unix_us, self.aircraft, kind, process, cause));
        }
        (self.state != previous || !events.is_empty()).then_some((events, &self.state))
    }

    fn observe_gaps(&mut self, status: &AircraftStatus, now_ns: i64) {
        let mut add_event = |kind, actuator, cause| self.status_changes.push((now_ns, kind, actuator, cause));
        let is_closed = |&actuator: &Process, _: &mut bool| status.gaps.iter().all(|gap| gap.actuator != actuator);
        for (actuator, _) in self.state.gaps.extract_if(.., is_closed) {
            add_event(EventKind::GapClosed, actuator, format!("{actuator} takes every ID again"));
        }
        for gap in iter_stalled_gaps(status) {
            if self.state.gaps.insert(gap.actuator, is_waivable(gap)) != Some(is_waivable(gap)) {
                add_event(EventKind::GapOpened, gap.actuator, gap.to_string());
            }
        }
    }

    fn correlate_due(&mut self, status: &AircraftStatus, now_ns: i64, offset_ns: i64) -> Vec<Finding> {
        let has_heard_all = self.contact_since_ns.is_none() || self.has_stable_contact(now_ns);
        // A process in a crash loop always has a backlog, but only of its latest boot.
        let backlog_start_ns = self.sources.iter().filter_map(|source| source.find_backlog_start_ns(now_ns)).min();
        let complete_until_ns = backlog_start_ns.unwrap_or(i64::MAX).min(now_ns - REORDER_DELAY_NS);
        // While a running aircraft has more to send, the next leader fetches all of it, and so finds the causes.
        let is_complete = has_heard_all && backlog_start_ns.is_none();
        let is_final = self.stopped.is_some_and(|stopped| is_complete || !stopped.is_empty());
        let convert_time = |time_ns: i64| Frame::from_time_ns(time_ns.saturating_sub(offset_ns));
        // The estimate of the frame time lags by the ground link's delay, and a liar may name any frame.
        let get_frame =
            |pending: &Pending| pending.observation.frame.min(convert_time(pending.received_ns + CONTACT_TIMEOUT_NS));
        let is_due = |pending: &mut Pending| {
            has_heard_all && get_frame(pending) < convert_time(complete_until_ns)
                || now_ns - pending.received_ns > BACKLOG_TIMEOUT_NS
                || is_final
        };
        let (mut due, mut findings) = (Vec::new(), Vec::new());
        for observer in self.topology.iter_peers() {
            // A process dates a silence or a run at its start, and its own order must still be kept.
            let mut sort_key = (Frame(0), false);
            while let Some(pending) = self.sources[observer.get_index()].pending.pop_front_if(is_due) {
                let Observation { subject, change, .. } = pending.observation;
                let frame = get_frame(&pending);
                self.state.positions[observer.get_index()] = pending.next_position;
                // Within a frame, the peers have seen a process's boot before the process reports it.
                sort_key = sort_key.max((frame, subject == observer));
                due.push((sort_key, observer, Observation { frame, subject, change }));
                if pending.discarded_count > 0 {
                    let name = format_process(self.topology, observer);
                    let cause = format!("{name} discarded {} earlier observations unread", pending.discarded_count);
                    findings.push(Finding { frame, kind: EventKind::EventsLost, process: observer, cause });
                }
            }
        }
        self.state.correlator.discard_future_evictions(convert_time(now_ns));
        due.sort_by_key(|&(sort_key, ..)| sort_key);
        for (_, observer, observation) in due {
            if (observer, observation.subject) == (Process::GATEWAY, Process::GATEWAY) {
                self.state.correlator.orphan_reports(observer);
            } else {
                self.state.correlator.handle_observation(self.topology, observer, observation, &mut findings);
            }
        }
        if is_complete && self.sources.iter().all(|source| source.pending.is_empty()) {
            self.state.correlator.expire_reports(self.topology, status, convert_time(now_ns), &mut findings);
        }
        findings
    }
}

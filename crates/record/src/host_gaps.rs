//! Turns each gap in a host's record into gaps of the processes that are on that host, also across their moves.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::{ClockId, Event, FaultPhase, GapCause, Process, RecordedEvent, TimedEvent};

/// The process of an `Unrecorded` event that stands for all processes of its host.
pub const WHOLE_HOST: Process = Process::RUNNER;
/// A host whose record begins later than this after a move to it has lost the start of that record.
pub const MAX_ARRIVAL_DELAY_NS: i64 = 3_000_000_000;

#[derive(Default)]
pub struct HostGaps {
    /// The hosts whose record of the aircraft begins just after a restart, so that it can lack any time before.
    pub resuming_hosts: BTreeSet<u32>,
    /// The simulator writes one record for all hosts, so a move changes no gap.
    pub has_one_record: bool,
    /// See [`Self::mark_unplaced`].
    unplaced_clocks: Vec<ClockId>,
    /// By host.
    processes: BTreeMap<u32, BTreeSet<Process>>,
    /// By host, the aligned time of its first block. A host without an entry has no record of the aircraft.
    record_starts_ns: BTreeMap<u32, i64>,
    /// By host, the start of its current gap.
    open_gaps: BTreeMap<u32, (ClockId, GapCause)>,
    slot_versions: BTreeMap<Process, u64>,
    /// The gaps that no series marks, in time order.
    markers: VecDeque<RecordedEvent>,
    /// The markers that follow from the last event.
    derived_markers: VecDeque<RecordedEvent>,
}

fn create_marker(time: &RecordedEvent, clock: ClockId, process: Process, event: Event) -> RecordedEvent {
    RecordedEvent { clock, timed: TimedEvent { process, event, time_ns: time.timed.time_ns }, ..*time }
}

impl HostGaps {
    pub fn new(
        processes: BTreeMap<u32, BTreeSet<Process>>,
        record_starts_ns: BTreeMap<u32, i64>,
        markers: Vec<RecordedEvent>,
    ) -> Self {
        Self { processes, record_starts_ns, markers: markers.into(), ..Self::default() }
    }

    /// Says that the session of `clock` begins a record which may lack any time before it, and that its time is unknown.
    /// So it ends no gap, and its moves, which the other hosts record too, are left out.
    pub fn mark_unplaced(&mut self, clock: ClockId) {
        self.unplaced_clocks.push(clock);
        self.open_gaps.entry(clock.host).or_insert((clock, GapCause::HostDown));
    }

    /// Returns the next marker, unless it is later than `aligned_ns`.
    pub fn pop_marker(&mut self, aligned_ns: i64) -> Option<RecordedEvent> {
        self.derived_markers.pop_front().or_else(|| self.markers.pop_front_if(|marker| marker.aligned_ns <= aligned_ns))
    }

    pub fn has_markers(&self) -> bool {
        !self.markers.is_empty() || !self.derived_markers.is_empty()
    }

    /// Returns false if `event` is a whole host's marker or a move of unknown time, which the reader omits. The markers
    /// that follow from it come next.
    pub fn observe_event(&mut self, event: &RecordedEvent) -> bool {
        let is_unplaced = self.unplaced_clocks.contains(&event.clock);
        match (&event.timed.event, event.timed.process) {
            (&Event::Unrecorded { cause, phase }, WHOLE_HOST) => {
                let ended = self.open_gaps.remove(&event.clock.host).map(|(_, cause)| cause);
                let (ended, started) = match phase {
                    FaultPhase::Start => (ended, Some(cause)),
                    FaultPhase::End => (Some(cause), is_unplaced.then_some(GapCause::HostDown)),
                };
                self.open_gaps.extend(started.map(|cause| (event.clock.host, (event.clock, cause))));
                for (cause, phase) in
                    ended.zip(Some(FaultPhase::End)).into_iter().chain(started.zip(Some(FaultPhase::Start)))
                {
                    let processes = self.processes.get(&event.clock.host).into_iter().flatten();
                    let create_own =
                        |&process| create_marker(event, event.clock, process, Event::Unrecorded { cause, phase });
                    self.derived_markers.extend(processes.map(create_own));
                }
                return false;
            }
            (Event::Moved { .. }, _) if is_unplaced => return false,
            (&Event::Moved { subject, host, slot_version }, _)
                if !self.has_one_record && slot_version > self.slot_versions.get(&subject).copied().unwrap_or(0) =>
            {
                self.slot_versions.insert(subject, slot_version);
                self.open_missing_start(event, host);
                let device = subject.get_lane().map(|lane| Process::DEVICES[lane]);
                device.into_iter().chain([subject]).for_each(|process| self.move_process(event, process, host));
            }
            _ => {}
        }
        true
    }

    /// Opens a gap if the record of `host` lacks the time after the move `moved`.
    fn open_missing_start(&mut self, moved: &RecordedEvent, host: u32) {
        if self.open_gaps.contains_key(&host) || self.processes.get(&host).is_some_and(|own| !own.is_empty()) {
            return;
        }
        let clock = ClockId { host, ..ClockId::default() };
        let Some(&start_ns) = self.record_starts_ns.get(&host) else {
            self.open_gaps.insert(host, (clock, GapCause::HostMissing));
            return;
        };
        let delay_ns = start_ns.saturating_sub(moved.aligned_ns);
        if delay_ns > if self.resuming_hosts.contains(&host) { 0 } else { MAX_ARRIVAL_DELAY_NS } {
            let cause = GapCause::HostDown;
            self.open_gaps.insert(host, (clock, cause));
            let end = RecordedEvent {
                aligned_ns: start_ns,
                frame_time_ns: moved.frame_time_ns.saturating_add(delay_ns),
                ..create_marker(moved, clock, WHOLE_HOST, Event::Unrecorded { cause, phase: FaultPhase::End })
            };
            self.markers.insert(self.markers.partition_point(|marker| marker.aligned_ns <= start_ns), end);
        }
    }

    fn move_process(&mut self, moved: &RecordedEvent, process: Process, host: u32) {
        let old_host = self.processes.iter_mut().find_map(|(&index, own)| own.remove(&process).then_some(index));
        self.processes.entry(host).or_default().insert(process);
        for (index, phase) in [(old_host, FaultPhase::End), (Some(host), FaultPhase::Start)] {
            if let Some(&(clock, cause)) = index.and_then(|index| self.open_gaps.get(&index)) {
                self.derived_markers.push_back(create_marker(
                    moved,
                    clock,
                    process,
                    Event::Unrecorded { cause, phase },
                ));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_NS: i64 = 1_000_000_000;
    const CHANNEL: Process = Process::CHANNELS[0];

    fn create_event(time_s: i64, host: u32, event: Event) -> RecordedEvent {
        let (time_ns, clock) = (time_s * SECOND_NS, ClockId { host, ..ClockId::default() });
        let timed = TimedEvent { process: Process::RUNNER, time_ns, event };
        RecordedEvent { clock, aligned_ns: time_ns, is_alignment_ambiguous: false, frame_time_ns: time_ns, timed }
    }

    fn create_gap(time_s: i64, host: u32, phase: FaultPhase) -> RecordedEvent {
        create_event(time_s, host, Event::Unrecorded { cause: GapCause::HostDown, phase })
    }

    fn create_move(time_s: i64, host: u32, slot_version: u64) -> RecordedEvent {
        create_event(time_s, 9, Event::Moved { subject: CHANNEL, host, slot_version })
    }

    /// Returns the second, host and phase of each marker. The channel starts on host 0, and host 2 has no record.
    fn list_markers(events: Vec<RecordedEvent>) -> Vec<(i64, u32, FaultPhase)> {
        let starts_ns = [(0, 0), (1, 5 * SECOND_NS)].into();
        let mut gaps = HostGaps::new([(0, [CHANNEL].into())].into(), starts_ns, Vec::new());
        let (mut events, mut markers) = (VecDeque::from(events), Vec::new());
        while let Some(event) =
            gaps.pop_marker(events.front().map_or(i64::MAX, |next| next.aligned_ns)).or_else(|| events.pop_front())
        {
            if gaps.observe_event(&event)
                && let RecordedEvent { clock, aligned_ns, timed, .. } = event
                && let Event::Unrecorded { phase, .. } = timed.event
            {
                assert_eq!(timed.process, CHANNEL);
                markers.push((aligned_ns / SECOND_NS, clock.host, phase));
            }
        }
        markers
    }

    #[test]
    fn process_has_the_gaps_of_its_current_host() {
        use FaultPhase::{End, Start};
        let events =
            vec![create_gap(1, 0, Start), create_move(5, 1, 1), create_gap(6, 0, End), create_gap(7, 1, Start)];
        assert_eq!(list_markers(events), [(1, 0, Start), (5, 0, End), (7, 1, Start)]);
        let events = vec![create_move(4, 2, 1), create_move(5, 1, 2), create_move(6, 2, 1), create_gap(7, 0, Start)];
        assert_eq!(list_markers(events), [(4, 2, Start), (5, 2, End)]);
        assert_eq!(list_markers(vec![create_move(1, 1, 1)]), [(1, 1, Start), (5, 1, End)]);
    }
}

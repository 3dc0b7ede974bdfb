//! What part of a flight its record covers. `check`, `replay`, `explain`, `export` and the report all state it from here.

use std::collections::BTreeMap;
use std::fmt;

use gerrow_record::{AircraftReader, Event, FaultPhase, Frame, GapCause, Process, Record, RecordedEvent};
use serde::{Deserialize, Serialize};

use crate::impairments::Span;
use crate::report::{MAX_LIST_LENGTH, merge_lists, merge_maps};

const MAX_PRINTED_GAPS: usize = 5;

/// An interval of one aircraft's flight whose events are absent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gap {
    pub aircraft: u32,
    /// `None` for all hosts.
    pub host: Option<u32>,
    /// `None` for the start of the flight.
    pub first_frame: Option<Frame>,
    /// `None` for the end of the flight.
    pub last_frame: Option<Frame>,
    pub cause: GapCause,
}

impl fmt::Display for Gap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let host = self.host.map(|host| format!(" on host {host}")).unwrap_or_default();
        let interval = match (self.first_frame, self.last_frame) {
            (None, None) => "the whole flight".to_owned(),
            (None, Some(last)) => format!("up to frame {last}"),
            (Some(first), None) => format!("from frame {first} on"),
            (Some(first), Some(last)) => format!("frames {first} to {last}"),
        };
        write!(formatter, "aircraft {}{host}, {interval}: {}", self.aircraft, describe_cause(self.cause))
    }
}

pub(crate) fn describe_cause(cause: GapCause) -> &'static str {
    match cause {
        GapCause::SizeBound => "deleted to keep the record within --max-record-mib and its disk",
        GapCause::WriteFailed => "the record's disk was full or failed",
        GapCause::HostDown => "the host was down, or has not yet written this far",
        GapCause::Damaged => "the record's files are corrupt or missing",
        GapCause::HostMissing => "the host's directory was not given",
        GapCause::Interrupted => "the run was stopped before its end",
        GapCause::Overflow => "the recorder dropped events",
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Coverage {
    /// Never truncated, unlike `gaps`.
    pub gap_counts: BTreeMap<GapCause, u64>,
    pub gaps: Vec<Gap>,
    /// One message for each file that is damaged or can't be read.
    pub file_errors: Vec<String>,
}

impl Coverage {
    /// Returns what is known before any event is read.
    pub(crate) fn from_record(record: &Record) -> Self {
        Self { file_errors: record.get_file_errors().to_vec(), ..Self::default() }
    }

    pub(crate) fn retain_frames(&mut self, first: Frame, last: Frame) {
        self.gap_counts.clear();
        let overlaps = |gap: &Gap| gap.first_frame <= Some(last) && gap.last_frame.is_none_or(|frame| frame >= first);
        std::mem::take(&mut self.gaps).into_iter().filter(overlaps).for_each(|gap| self.add_gap(gap));
    }

    pub fn is_complete(&self) -> bool {
        self.gap_counts.is_empty() && self.file_errors.is_empty()
    }

    /// Returns whether something that was written can't be read.
    pub fn is_damaged(&self) -> bool {
        self.gap_counts.contains_key(&GapCause::Damaged)
    }

    pub fn add_gap(&mut self, gap: Gap) {
        *self.gap_counts.entry(gap.cause).or_default() += 1;
        if self.gaps.len() < MAX_LIST_LENGTH {
            self.gaps.push(gap);
        }
    }

    pub fn merge_coverage(&mut self, other: Self) {
        merge_maps(&mut self.gap_counts, other.gap_counts);
        merge_lists(&mut self.gaps, other.gaps, MAX_LIST_LENGTH);
        self.add_file_errors(other.file_errors);
    }

    pub fn add_file_errors(&mut self, errors: Vec<String>) {
        merge_lists(&mut self.file_errors, errors, MAX_LIST_LENGTH);
        self.file_errors.dedup();
    }

    /// Returns a few lines that name what is absent and why, with at least one for each listed cause.
    pub fn format_lines(&self) -> Vec<String> {
        let is_first_of_cause = |index: usize| self.gaps[..index].iter().all(|gap| gap.cause != self.gaps[index].cause);
        let indexes = (0..self.gaps.len()).filter(|&index| index < MAX_PRINTED_GAPS || is_first_of_cause(index));
        let mut lines: Vec<_> = indexes.map(|index| format!("Not in the record: {}.", self.gaps[index])).collect();
        let other_count = self.gap_counts.values().sum::<u64>() - lines.len() as u64;
        lines.extend((other_count > 0).then(|| format!("Not in the record: {other_count} more intervals.")));
        lines.extend(self.file_errors.iter().take(MAX_PRINTED_GAPS).cloned());
        lines
    }
}

/// Passes each of an aircraft's `events` to `visit`. Returns what they lack.
pub(crate) fn visit_events(
    aircraft: u32,
    mut events: AircraftReader,
    mut visit: impl FnMut(RecordedEvent) -> anyhow::Result<()>,
) -> anyhow::Result<Coverage> {
    let mut tracker = CoverageTracker::new(aircraft);
    events.by_ref().inspect(|event| tracker.observe_event(event)).try_for_each(&mut visit)?;
    Ok(Coverage { file_errors: events.list_file_errors(), ..tracker.finish_coverage() })
}

/// Returns whether `event` counts outputs that a lane overwrote while its device was stalled. The device never took
/// them, so their frames are missed and no event is absent.
pub(crate) fn is_device_overrun(event: &RecordedEvent) -> bool {
    matches!(event.timed.event, Event::Gap { .. }) && Process::DEVICES.contains(&event.timed.process)
}

/// An interval in which a full ring dropped the events of a process.
pub(crate) type Overflow = (Process, Span);

/// Derives one aircraft's [`Coverage`] from its events.
#[derive(Clone)]
pub(crate) struct CoverageTracker {
    aircraft: u32,
    coverage: Coverage,
    /// By host. The reader marks a gap once for each process of the host.
    open_gaps: BTreeMap<u32, Gap>,
    /// By host, since several hosts have a gateway or a device process.
    last_times_ns: BTreeMap<u32, [Option<i64>; Process::COUNT]>,
}

impl CoverageTracker {
    pub fn new(aircraft: u32) -> Self {
        Self { aircraft, coverage: <_>::default(), open_gaps: BTreeMap::new(), last_times_ns: BTreeMap::new() }
    }

    pub fn get_last_time_ns(&self, process: Process) -> Option<i64> {
        self.last_times_ns.values().filter_map(|times_ns| times_ns[process.get_index()]).max()
    }

    pub fn has_gap(&self, cause: GapCause) -> bool {
        self.coverage.gap_counts.contains_key(&cause) || self.open_gaps.values().any(|gap| gap.cause == cause)
    }

    pub fn get_end_ns(&self) -> Option<i64> {
        self.last_times_ns.values().flatten().copied().max().flatten()
    }

    /// Returns the time after which the `Gap` event `gap` can have dropped the events of its process.
    fn find_overflow_start_ns(&self, gap: &RecordedEvent) -> Option<i64> {
        let (process, times_ns) = (gap.timed.process, self.last_times_ns.get(&gap.clock.host)?);
        // The devices share the airframe's ring. They date their events back to the arrival, hence the oldest time.
        let devices = Process::DEVICES.into_iter().filter(|_| process == Process::AIRFRAME);
        times_ns[process.get_index()].max(devices.filter_map(|device| times_ns[device.get_index()]).min())
    }

    /// Returns what the `Gap` event `gap` dropped of `author`, which writes to that ring. Call it before observing `gap`.
    pub fn find_overflow(&self, gap: &RecordedEvent, author: Process) -> Overflow {
        let ring_start_ns = self.find_overflow_start_ns(gap);
        let device_times_ns = self.last_times_ns.get(&gap.clock.host).filter(|_| Process::DEVICES.contains(&author));
        let start_ns = device_times_ns.and_then(|times_ns| times_ns[author.get_index()]).or(ring_start_ns);
        (author, start_ns.unwrap_or(i64::MIN)..=gap.aligned_ns)
    }

    pub fn observe_event(&mut self, event: &RecordedEvent) {
        let (aircraft, host) = (self.aircraft, event.clock.host);
        let get_frame = |aligned_ns: i64| {
            let frame_time_ns = event.frame_time_ns.saturating_sub(event.aligned_ns.saturating_sub(aligned_ns));
            (frame_time_ns >= 0).then(|| Frame::from_time_ns(frame_time_ns))
        };
        let create_gap =
            |cause, first_frame, last_frame| Gap { aircraft, host: Some(host), first_frame, last_frame, cause };
        match event.timed.event {
            Event::Unrecorded { cause, phase: FaultPhase::Start } => {
                self.open_gaps.insert(host, create_gap(cause, get_frame(event.aligned_ns), None));
            }
            Event::Unrecorded { phase: FaultPhase::End, .. } => {
                if let Some(gap) = self.open_gaps.remove(&host) {
                    self.coverage.add_gap(Gap { last_frame: get_frame(event.aligned_ns), ..gap });
                }
            }
            Event::Gap { .. } if !is_device_overrun(event) => {
                let first_frame = self.find_overflow_start_ns(event).and_then(get_frame);
                self.coverage.add_gap(create_gap(GapCause::Overflow, first_frame, get_frame(event.aligned_ns)));
            }
            _ => {}
        }
        self.last_times_ns.entry(host).or_default()[event.timed.process.get_index()] = Some(event.aligned_ns);
    }

    pub fn finish_coverage(mut self) -> Coverage {
        self.open_gaps.into_values().for_each(|gap| self.coverage.add_gap(gap));
        self.coverage
    }
}

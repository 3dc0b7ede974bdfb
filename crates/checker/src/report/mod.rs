//! The contents of `report.json`. Every list is bounded, and merging gives the same result in any order.

mod fields;

use std::collections::BTreeMap;

use gerrow_record::{FaultEntry, Manifest, Note};
use serde::{Deserialize, Serialize};

pub use self::fields::*;
use crate::{Coverage, Histogram};

const REPORT_VERSION: u32 = 2;
pub(crate) const MAX_LIST_LENGTH: usize = 1000;
const MAX_TIMELINE_SECONDS: usize = 20_000;

/// `docs/reference/record.md` describes each field.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub version: u32,
    /// `None` for a campaign of several seeds.
    pub flight: Option<Flight>,
    /// When the record begins; `None` in simulation.
    pub start_time_unix_s: Option<i64>,
    pub verdicts: BTreeMap<Promise, Verdict>,
    pub violations: Vec<Violation>,
    pub coverage: Coverage,
    pub process_count: u64,
    pub frames: FrameCounts,
    #[serde(skip_deserializing)]
    pub frame_latency_us: Histogram,
    pub commands: Commands,
    #[serde(skip_deserializing)]
    pub uplink_latency_us: Histogram,
    #[serde(skip_deserializing)]
    pub rejoin_frames: Histogram,
    #[serde(flatten)]
    pub totals: Totals,
    pub datagrams: Datagrams,
    pub changes: Changes,
    pub ground_link: GroundLinkUsage,
    pub cpu_us_per_aircraft_frame: CpuUsage,
    pub overruns: Overruns,
    pub failures: Failures,
    pub faults: Vec<FaultEntry>,
    pub fault_occurrences: Vec<FaultOccurrence>,
    pub trigger_points: BTreeMap<String, u64>,
    pub notes: BTreeMap<Note, u64>,
    pub counters: BTreeMap<String, u64>,
    pub first_difference: Option<Difference>,
    pub missed_by: MissCounts,
    pub missed_runs: Vec<MissedRun>,
    pub timeline: BTreeMap<u64, Second>,
}

impl Default for Report {
    fn default() -> Self {
        Self {
            version: REPORT_VERSION,
            flight: None,
            start_time_unix_s: None,
            verdicts: Promise::ALL
                .map(|promise| (promise, Verdict { held: false, checked: Extent::Nothing, violation_count: 0 }))
                .into(),
            violations: Vec::new(),
            coverage: <_>::default(),
            process_count: 0,
            frames: <_>::default(),
            frame_latency_us: <_>::default(),
            commands: <_>::default(),
            uplink_latency_us: <_>::default(),
            rejoin_frames: <_>::default(),
            totals: <_>::default(),
            datagrams: <_>::default(),
            changes: <_>::default(),
            ground_link: <_>::default(),
            cpu_us_per_aircraft_frame: <_>::default(),
            overruns: <_>::default(),
            failures: <_>::default(),
            faults: Vec::new(),
            fault_occurrences: Vec::new(),
            trigger_points: BTreeMap::new(),
            notes: BTreeMap::new(),
            counters: BTreeMap::new(),
            first_difference: None,
            missed_by: <_>::default(),
            missed_runs: Vec::new(),
            timeline: BTreeMap::new(),
        }
    }
}

impl Report {
    pub fn has_violations(&self) -> bool {
        !self.violations.is_empty()
    }

    pub fn add_violation(&mut self, violation: Violation) {
        self.count_violations(violation.promise, 1);
        if self.violations.len() < MAX_LIST_LENGTH {
            self.violations.push(violation);
        }
    }

    /// Names the simulator's seed in each violation, before reports of different seeds are merged.
    pub fn set_seed(&mut self, seed: u64) {
        self.violations.iter_mut().for_each(|violation| violation.seed = Some(seed));
    }

    /// Adds the report of other aircraft or of another seed.
    pub fn merge_report(&mut self, other: Self) {
        if other.totals.aircraft > 0 {
            self.flight =
                other.flight.filter(|flight| self.totals.aircraft == 0 || self.flight.as_ref() == Some(flight));
        }
        self.start_time_unix_s = self.start_time_unix_s.into_iter().chain(other.start_time_unix_s).min();
        merge_lists(&mut self.fault_occurrences, other.fault_occurrences, MAX_LIST_LENGTH);
        other.verdicts.iter().for_each(|(&promise, verdict)| self.count_violations(promise, verdict.violation_count));
        merge_lists(&mut self.violations, other.violations, MAX_LIST_LENGTH);
        merge_lists(&mut self.missed_runs, other.missed_runs, MAX_LIST_LENGTH);
        merge_lists(&mut self.commands.lost_ids, other.commands.lost_ids, usize::MAX);
        self.frames.merge_counts(&other.frames);
        self.commands.counts.merge_counts(&other.commands.counts);
        self.totals.merge_counts(&other.totals);
        self.datagrams.merge_counts(&other.datagrams);
        self.changes.merge_counts(&other.changes);
        self.overruns.merge_counts(&other.overruns);
        self.failures.merge_counts(&other.failures);
        self.frame_latency_us.merge_histogram(&other.frame_latency_us);
        self.uplink_latency_us.merge_histogram(&other.uplink_latency_us);
        self.rejoin_frames.merge_histogram(&other.rejoin_frames);
        merge_maps(&mut self.trigger_points, other.trigger_points);
        merge_maps(&mut self.notes, other.notes);
        merge_maps(&mut self.counters, other.counters);
        self.update_ground_link();
        self.first_difference = self.first_difference.take().into_iter().chain(other.first_difference).min();
        other.faults.iter().enumerate().for_each(|(index, entry)| self.add_fault_entry(index, entry));
        for (index, second) in other.timeline {
            self.update_second(index, |own| {
                merge_maps(&mut own.faults, second.faults);
                merge_maps(&mut own.missed, second.missed);
            });
        }
        merge_maps(&mut self.missed_by.stage, other.missed_by.stage);
        merge_maps(&mut self.missed_by.stalled_host_count, other.missed_by.stalled_host_count);
        merge_maps(&mut self.missed_by.stalled_host, other.missed_by.stalled_host);
        self.coverage.merge_coverage(other.coverage);
        self.update_verdicts();
    }

    /// Returns the whole report, for [`Self::merge_report`] on another host. `report.json` has only percentiles.
    pub fn encode_report(&self) -> Vec<u8> {
        let histograms = [&self.frame_latency_us, &self.uplink_latency_us, &self.rejoin_frames];
        let buckets = histograms.map(|histogram| histogram.iter_buckets().collect::<Vec<_>>());
        serde_json::to_vec(&(self, buckets)).expect("every key of a report is a string or a number")
    }

    pub fn decode_report(bytes: &[u8]) -> serde_json::Result<Self> {
        let (mut report, buckets): (Self, [Vec<(u64, u64)>; 3]) = serde_json::from_slice(bytes)?;
        [report.frame_latency_us, report.uplink_latency_us, report.rejoin_frames] = buckets.map(Histogram::from_iter);
        Ok(report)
    }

    /// Derives each verdict from the violations and from what was checked.
    pub(crate) fn update_verdicts(&mut self) {
        let FrameCounts { applied, missed, unchecked, not_recomputed, .. } = self.frames;
        for (&promise, verdict) in &mut self.verdicts {
            let (checked_count, unchecked_count) = match promise {
                Promise::P1 => (applied.saturating_sub(not_recomputed), unchecked.saturating_add(not_recomputed)),
                _ => (applied.saturating_add(missed), unchecked),
            };
            verdict.checked = match checked_count {
                _ if unchecked_count == 0 && self.coverage.is_complete() && self.frames.total > 0 => Extent::All,
                0 => Extent::Nothing,
                _ => Extent::Part,
            };
            verdict.held = verdict.violation_count == 0 && verdict.checked != Extent::Nothing;
        }
    }

    /// Forgets the frames that were counted before the measured interval was known.
    pub(crate) fn clear_frames(&mut self) {
        (self.frames, self.frame_latency_us, self.missed_by, self.missed_runs, self.timeline) = <_>::default();
    }

    /// `second` is the index of the run's start in the timeline.
    pub(crate) fn add_missed_run(&mut self, second: u64, run: MissedRun) {
        let MissedRun { count, cause, .. } = run;
        self.frames.missed += count;
        *match cause {
            MissCause::Unavoidable => &mut self.frames.missed_unavoidable,
            MissCause::HostStall => &mut self.frames.missed_host_stall,
            MissCause::DuringFault => &mut self.frames.missed_during_fault,
            MissCause::Other => &mut self.frames.missed_other,
        } += count;
        *self.missed_by.stage.entry(run.stage).or_default() += count;
        *self.missed_by.stalled_host_count.entry(run.stalled_hosts.len()).or_default() += count;
        run.stalled_hosts.iter().for_each(|&host| *self.missed_by.stalled_host.entry(host).or_default() += count);
        self.update_second(second, |second| *second.missed.entry(cause).or_default() += count);
        let is_continued = |last: &&mut MissedRun| {
            (last.frame + last.count, last.cause, last.stage, &last.stalled_hosts)
                == (run.frame, cause, run.stage, &run.stalled_hosts)
        };
        if let Some(last) = self.missed_runs.last_mut().filter(is_continued) {
            last.count += count;
            last.silent.retain(|process| run.silent.contains(process));
        } else if self.missed_runs.len() < MAX_LIST_LENGTH {
            self.missed_runs.push(run);
        }
    }

    /// Adds the figures that come from the hosts' manifests. Call it once all of their aircraft are merged.
    pub fn apply_manifests<'a>(&mut self, manifests: impl IntoIterator<Item = &'a Manifest>) {
        let frame_count = self.frames.total.max(1) as f64;
        for manifest in manifests {
            self.flight.get_or_insert_with(|| Flight::from_manifest(manifest));
            self.process_count += manifest.process_count;
            self.cpu_us_per_aircraft_frame.computers += manifest.cpu_computers_us as f64 / frame_count;
            self.cpu_us_per_aircraft_frame.total += manifest.cpu_total_us as f64 / frame_count;
            for (index, entry) in manifest.faults.iter().enumerate() {
                self.add_fault_entry(index, entry);
                self.totals.faults_injected += entry.injected;
                self.totals.faults_skipped += entry.skipped;
            }
        }
    }

    pub fn get_missed_per_million(&self) -> f64 {
        self.frames.missed as f64 * 1e6 / self.frames.applied.saturating_add(self.frames.missed).max(1) as f64
    }

    /// Adds a `Counter` event, and updates the field that it stands for, if any.
    pub(crate) fn add_counter(&mut self, name: &str, increment: u64) {
        let add_to = |count: &mut u64| *count = count.saturating_add(increment);
        add_to(self.counters.entry(name.to_owned()).or_default());
        let parse_entry = |prefix| name.strip_prefix(prefix)?.parse::<u16>().ok().map(usize::from);
        if let Some(index) = parse_entry("faults.injected.") {
            add_to(&mut self.get_fault_entry(index).injected);
            add_to(&mut self.totals.faults_injected);
        } else if let Some(index) = parse_entry("faults.skipped.") {
            add_to(&mut self.get_fault_entry(index).skipped);
            add_to(&mut self.totals.faults_skipped);
        } else if name == "changes.requested" {
            add_to(&mut self.changes.requested);
        } else if name == "changes.completed" {
            add_to(&mut self.changes.completed);
        } else if name == "datagrams.sent" {
            add_to(&mut self.datagrams.sent);
        } else if name == "datagrams.dropped" {
            add_to(&mut self.datagrams.dropped);
        } else if name.starts_with("ground_link.") {
            self.update_ground_link();
        }
    }

    fn update_ground_link(&mut self) {
        let [from_bytes, to_bytes, packet_count, duration_us] =
            ["bytes_from_aircraft", "bytes_to_aircraft", "packets", "duration_us"]
                .map(|name| self.counters.get(&format!("ground_link.{name}")).map_or(0.0, |&count| count as f64));
        let duration_s = duration_us.max(1.0) / 1e6;
        self.ground_link = GroundLinkUsage {
            kbit_s_from_aircraft: from_bytes * 8e-3 / duration_s,
            kbit_s_to_aircraft: to_bytes * 8e-3 / duration_s,
            packets_per_s: packet_count / duration_s,
        };
    }

    pub(crate) fn update_second(&mut self, index: u64, update: impl FnOnce(&mut Second)) {
        update(self.timeline.entry(index).or_default());
        if self.timeline.len() > MAX_TIMELINE_SECONDS {
            self.timeline.pop_last();
        }
    }

    fn count_violations(&mut self, promise: Promise, count: u64) {
        self.verdicts.entry(promise).and_modify(|verdict| {
            verdict.violation_count += count;
            verdict.held &= count == 0;
        });
    }

    fn add_fault_entry(&mut self, index: usize, entry: &FaultEntry) {
        let own = self.get_fault_entry(index);
        own.injected += entry.injected;
        own.skipped += entry.skipped;
        if !entry.description.is_empty() {
            own.description.clone_from(&entry.description);
        }
    }

    fn get_fault_entry(&mut self, index: usize) -> &mut FaultEntry {
        self.faults.resize(self.faults.len().max(index + 1), FaultEntry::default());
        &mut self.faults[index]
    }
}

pub(crate) fn merge_lists<T: Ord>(list: &mut Vec<T>, other: Vec<T>, max_length: usize) {
    if !other.is_empty() {
        list.extend(other);
        list.sort();
        list.truncate(max_length);
    }
}

pub(crate) fn merge_maps<K: Ord>(counts: &mut BTreeMap<K, u64>, other: BTreeMap<K, u64>) {
    for (key, increment) in other {
        let count = counts.entry(key).or_default();
        *count = count.saturating_add(increment);
    }
}

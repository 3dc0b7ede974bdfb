//! Checks a record on disk, with one aircraft on each core.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use gerrow_law::{Law, select_replay_law};
use gerrow_record::{AircraftReader, Event, FlightKind, Frame, Record, RecordError};
use rayon::prelude::*;

use crate::html::format_html;
use crate::impairments::SECOND_NS;
use crate::{AircraftChecker, Coverage, Report};

pub fn check_record(record: &Record, law: &Arc<dyn Law>) -> Result<Report, RecordError> {
    let aircraft: Vec<_> = (0..record.get_aircraft_count().max(1)).collect();
    let mut report = check_aircraft_subset(record, law, &aircraft)?;
    report.apply_manifests(record.iter_manifests());
    Ok(report)
}

/// Checks only `aircraft`, so `record` needs only their files. The fleet's report is the merge of such reports,
/// followed by [`Report::apply_manifests`].
pub fn check_aircraft_subset(record: &Record, law: &Arc<dyn Law>, aircraft: &[u32]) -> Result<Report, RecordError> {
    let reports = aircraft.par_iter().map(|&aircraft| {
        let kind = record.get_manifest().kind;
        let window = (kind != FlightKind::Up).then(|| record.find_window(aircraft)).flatten();
        let start_unix_ns = record.find_start_unix_ns(aircraft).filter(|_| kind != FlightKind::Sim);
        let report = check_events(record, law, aircraft, record.read_aircraft(aircraft), window);
        Report { start_time_unix_s: start_unix_ns.map(|time_ns| time_ns / SECOND_NS), ..report }
    });
    let mut report = reports.reduce(Report::default, |mut report, other| {
        report.merge_report(other);
        report
    });
    report.coverage.merge_coverage(Coverage::from_record(record));
    report.update_verdicts();
    Ok(report)
}

/// `window` is the first frame and the number of the frames that the report counts.
pub(crate) fn check_events(
    record: &Record,
    law: &Arc<dyn Law>,
    aircraft: u32,
    mut events: AircraftReader,
    window: Option<(Frame, u64)>,
) -> Report {
    let latest = record.get_manifest();
    let (mut checker, mut current) = (AircraftChecker::new(aircraft, law.clone(), latest), latest);
    if let Some((first_frame, frame_count)) = window {
        checker.set_window(first_frame, frame_count);
    }
    for event in &mut events {
        // Processes that differ in these fields refuse each other, so outputs under two manifests never interleave.
        if let Event::Applied { .. } | Event::Recovered { .. } | Event::EpochBegan { .. } | Event::Executed { .. } =
            event.timed.event
            && let manifest = record.get_manifest_of(event.clock)
            && !std::ptr::eq(manifest, current)
            && (manifest.version, manifest.has_user_drivers, manifest.surface_lanes, &manifest.law)
                != (current.version, current.has_user_drivers, current.surface_lanes, &current.law)
        {
            checker.change_manifest(manifest);
            if manifest.law != current.law {
                let is_available = (&manifest.law.name, manifest.law.version) == (&latest.law.name, latest.law.version);
                checker.change_law(&manifest.law, is_available.then(|| select_replay_law(law, &manifest.law)));
            }
            current = manifest;
        }
        checker.observe_recorded(event);
    }
    checker.extend_surface_end(|clock| events.find_last_drain_ns(clock));
    let mut report = checker.finish_report();
    report.coverage.add_file_errors(events.list_file_errors());
    report
}

/// Writes `report.json` and `report.html` into `directory`.
pub fn write_report(report: &Report, directory: &Path) -> anyhow::Result<()> {
    let files = [("report.json", serde_json::to_string_pretty(report)? + "\n"), ("report.html", format_html(report))];
    files.into_iter().try_for_each(|(name, text)| {
        let path = directory.join(name);
        fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
    })
}

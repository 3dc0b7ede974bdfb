//! Checks a record on disk, with one aircraft on each core.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use gerrow_law::{Law, select_replay_law};
use gerrow_record::{Event, FlightKind, Record, RecordError};
use rayon::prelude::*;

use crate::html::format_html;
use crate::{AircraftChecker, Report};

pub fn check_record(record: &Record, law: &Arc<dyn Law>) -> Result<Report, RecordError> {
    let aircraft: Vec<_> = (0..record.get_aircraft_count().max(1)).collect();
    let mut report = check_aircraft_subset(record, law, &aircraft)?;
    report.apply_manifests(record.iter_manifests());
    Ok(report)
}

/// Checks only `aircraft`, so `record` needs only their files. The fleet's report is the merge of such reports,
/// followed by [`Report::apply_manifests`].
pub fn check_aircraft_subset(record: &Record, law: &Arc<dyn Law>, aircraft: &[u32]) -> Result<Report, RecordError> {
    let reports = aircraft.par_iter().map(|&aircraft| check_aircraft(record, law, aircraft));
    let mut report = reports.reduce(Report::default, |mut report, other| {
        report.merge_report(other);
        report
    });
    report.coverage.add_file_errors(record.get_file_errors().to_vec());
    report.update_verdicts();
    Ok(report)
}

fn check_aircraft(record: &Record, law: &Arc<dyn Law>, aircraft: u32) -> Report {
    let latest = record.get_manifest();
    let (mut checker, mut current) = (AircraftChecker::new(aircraft, law.clone(), latest), latest);
    if let Some((first_frame, frame_count)) =
        (latest.kind != FlightKind::Up).then(|| record.find_window(aircraft)).flatten()
    {
        checker.set_window(first_frame, frame_count);
    }
    let mut events = record.read_aircraft(aircraft);
    for event in &mut events {
        // Processes that differ in these fields refuse each other, so outputs under two manifests never interleave.
        if let Event::Applied { .. } | Event::Recovered { .. } = event.timed.event
            && let manifest = record.get_manifest_of(event.clock)
            && !std::ptr::eq(manifest, current)
            && (manifest.version, manifest.surface_lanes, &manifest.law)
                != (current.version, current.surface_lanes, &current.law)
        {
            checker.change_manifest(manifest);
            if manifest.law != current.law {
                let is_available = (&manifest.law.name, manifest.law.version) == (&latest.law.name, latest.law.version);
                checker.change_law(is_available.then(|| select_replay_law(law, &manifest.law)));
            }
            current = manifest;
        }
        checker.observe_recorded(event);
    }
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

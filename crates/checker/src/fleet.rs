//! Checks a record on disk, with one aircraft on each core.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use gerrow_law::Law;
use gerrow_record::{Event, Record, RecordError};
use rayon::prelude::*;

use crate::html::format_html;
use crate::{AircraftChecker, Report};

pub fn check_record(record: &Record, law: &Arc<dyn Law>) -> Result<Report, RecordError> {
    let aircraft = (0..record.get_manifest().aircraft_count.max(1)).into_par_iter();
    let reports = aircraft.map(|aircraft| check_aircraft(record, law, aircraft));
    let mut report = reports.try_reduce(Report::default, |mut report, other| {
        report.merge_report(other);
        Ok(report)
    })?;
    report.apply_manifests(record.iter_manifests());
    Ok(report)
}

fn check_aircraft(record: &Record, law: &Arc<dyn Law>, aircraft: u32) -> Result<Report, RecordError> {
    let mut checker = AircraftChecker::new(aircraft, law.clone(), record.get_manifest());
    for event in record.read_index(aircraft)? {
        if let Event::Window { first_frame, frame_count } = event {
            checker.set_window(first_frame, frame_count);
        }
    }
    for event in record.read_aircraft(aircraft)? {
        checker.observe_recorded(event?);
    }
    Ok(checker.finish_report())
}

/// Writes `report.json` and `report.html` into `directory`.
pub fn write_report(report: &Report, directory: &Path) -> anyhow::Result<()> {
    let files = [("report.json", serde_json::to_string_pretty(report)? + "\n"), ("report.html", format_html(report))];
    files.into_iter().try_for_each(|(name, text)| {
        let path = directory.join(name);
        fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
    })
}

//! Checks a record on disk, with one aircraft on each core.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use gerrow_law::{Law, LawDescription, select_replay_law};
use gerrow_record::{AircraftReader, Event, FlightKind, Frame, LawHash, Record, RecordError};
use rayon::prelude::*;

use crate::deployed_laws::DeployedLaws;
use crate::html::format_html;
use crate::impairments::SECOND_NS;
use crate::{AircraftChecker, Coverage, Promise, ReplayExport, Report, Violation};

pub fn check_record(record: &Record, law: &Arc<dyn Law>) -> Result<Report, RecordError> {
    let aircraft: Vec<_> = (0..record.get_aircraft_count().max(1)).collect();
    let mut report = check_aircraft_subset(record, law, &aircraft)?;
    report.apply_manifests(record.iter_manifests());
    for &(aircraft, ref directory) in record.get_unread_series() {
        let detail = format!("{} has segments and no readable manifest, so they were not checked", directory.display());
        report.add_violation(Violation { promise: Promise::Record, aircraft, frame: Frame(0), detail, seed: None });
    }
    report.update_verdicts();
    Ok(report)
}

/// Passes each record that can be recomputed to `export`.
pub fn export_replay(record: &Record, law: &Arc<dyn Law>, export: ReplayExport) -> std::io::Result<()> {
    let export = Arc::new(export);
    export.aircraft.clone().into_par_iter().for_each(|aircraft| {
        let mut checker = AircraftChecker::new(aircraft, law.clone(), record.get_manifest());
        checker.context.export = Some(export.clone());
        let mut laws = DeployedLaws::new(law, &record.get_manifest().law);
        record.read_aircraft(aircraft).for_each(|event| _ = laws.observe_event(&event.timed));
        observe_events(record, &mut laws.rewind(), &mut checker, record.read_aircraft(aircraft));
        checker.finish_report();
    });
    Arc::into_inner(export).expect("every checker has ended").finish_file()
}

/// Checks only `aircraft`, so `record` needs only their files. The fleet's report is the merge of such reports,
/// followed by [`Report::apply_manifests`].
pub fn check_aircraft_subset(record: &Record, law: &Arc<dyn Law>, aircraft: &[u32]) -> Result<Report, RecordError> {
    let kind = record.get_manifest().kind;
    // A service has no window, and its aircraft can start at different times.
    let service_aircraft = 0..if kind == FlightKind::Up { record.get_aircraft_count() } else { 0 };
    let origin_unix_ns = service_aircraft.into_par_iter().filter_map(|own| record.find_start_unix_ns(own)).min();
    let reports = aircraft.par_iter().map(|&aircraft| {
        let window = (kind != FlightKind::Up).then(|| record.find_window(aircraft)).flatten();
        let start_unix_ns = record.find_start_unix_ns(aircraft).filter(|_| kind != FlightKind::Sim);
        let origin_ns = origin_unix_ns.zip(start_unix_ns).and_then(|(origin_unix_ns, start_unix_ns)| {
            let first =
                record.read_aircraft(aircraft).find(|event| !matches!(event.timed.event, Event::Unrecorded { .. }))?;
            Some(first.aligned_ns.saturating_sub(start_unix_ns.saturating_sub(origin_unix_ns / SECOND_NS * SECOND_NS)))
        });
        let report = check_events(record, law, aircraft, || record.read_aircraft(aircraft), window, origin_ns);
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

/// `window` is the first frame and the number of the frames that the report counts. `origin_ns` is the aligned time
/// from which it gives times, by default that of the first counted frame.
pub(crate) fn check_events<'a>(
    record: &Record,
    law: &Arc<dyn Law>,
    aircraft: u32,
    read_events: impl Fn() -> AircraftReader<'a>,
    window: Option<(Frame, u64)>,
    origin_ns: Option<i64>,
) -> Report {
    let mut initial = AircraftChecker::new(aircraft, law.clone(), record.get_manifest());
    initial.set_origin(origin_ns);
    if let Some((first_frame, frame_count)) = window {
        initial.set_window(first_frame, frame_count);
    }
    let (mut checker, mut laws) = (initial.clone(), DeployedLaws::new(law, &record.get_manifest().law));
    let mut file_errors = observe_events(record, &mut laws, &mut checker, read_events());
    // An overflow is recorded at its end, when its frames have been judged. A second pass knows it from its start.
    if !checker.overflows.is_empty() || laws.needs_second_pass(&record.get_manifest().law) {
        let overflows = std::mem::replace(&mut checker, initial).overflows;
        overflows.into_iter().for_each(|overflow| checker.add_overflow(overflow));
        file_errors = observe_events(record, &mut laws.rewind(), &mut checker, read_events());
    }
    let mut report = checker.finish_report();
    report.coverage.add_file_errors(file_errors);
    report
}

/// Returns the errors of the record's files.
fn observe_events(
    record: &Record,
    laws: &mut DeployedLaws,
    checker: &mut AircraftChecker,
    mut events: AircraftReader,
) -> Vec<String> {
    let latest = record.get_manifest();
    // `compared` is the last manifest that was compared with `current`.
    let (mut current, mut compared) = (latest, latest);
    laws.host_hash = LawHash::compute_from(&latest.law);
    let select_host_law = |laws: &DeployedLaws, recorded: &LawDescription| {
        let is_latest = (&recorded.name, recorded.version) == (&latest.law.name, latest.law.version);
        (is_latest && !laws.is_only_deployed(recorded)).then(|| select_replay_law(laws.own_law, recorded))
    };
    if laws.is_only_deployed(&latest.law) {
        checker.change_law(&latest.law, None);
    }
    for event in &mut events {
        // Processes that differ in these fields refuse each other, so outputs under two manifests never interleave.
        if let Event::Applied { .. } | Event::Recovered { .. } | Event::EpochBegan { .. } | Event::Executed { .. } =
            event.timed.event
            && let manifest = record.get_manifest_of(event.clock)
            && let previous = std::mem::replace(&mut compared, manifest)
            && !std::ptr::eq(manifest, previous)
            && (manifest.version, manifest.has_user_drivers, manifest.surface_lanes, &manifest.law)
                != (current.version, current.has_user_drivers, current.surface_lanes, &current.law)
        {
            checker.change_manifest(manifest);
            if manifest.law != current.law && !laws.is_deployed() {
                checker.change_law(&manifest.law, select_host_law(laws, &manifest.law));
            }
            (current, laws.host_hash) = (manifest, LawHash::compute_from(&manifest.law));
        }
        if let Some(frame) = laws.observe_event(&event.timed) {
            let law = if laws.is_deployed() { laws.get_deployed_law() } else { select_host_law(laws, &current.law) };
            checker.deploy_law(frame, law);
        }
        checker.observe_recorded(event);
    }
    checker.extend_surface_end(|clock| events.find_last_drain_ns(clock));
    events.list_file_errors()
}

/// Writes `report.json` and `report.html` into `directory`.
pub fn write_report(report: &Report, directory: &Path) -> anyhow::Result<()> {
    let files = [("report.json", serde_json::to_string_pretty(report)? + "\n"), ("report.html", format_html(report))];
    files.into_iter().try_for_each(|(name, text)| {
        let path = directory.join(name);
        fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
    })
}

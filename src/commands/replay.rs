//! `gerrow replay`.

use std::fs::File;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use gerrow_checker::{Difference, Extent, Promise, ReplayExport, check_aircraft_subset, check_record, export_replay};
use gerrow_law::Law;
use gerrow_record::AircraftName;
use gerrow_runtime::print_line;

use super::check::{RecordArguments, find_recorded_aircraft, select_recorded_law};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    record: RecordArguments,
    /// Also write each frame's selected inputs, output, telemetry and state to this new file, as JSON Lines
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
    /// Recompute and export only this aircraft
    #[arg(long, value_name = "N|TAIL_NUMBER")]
    aircraft: Option<AircraftName>,
}

pub fn run_command(arguments: Arguments, law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let record = arguments.record.open_record()?;
    let law = &select_recorded_law(&record, law);
    let aircraft = arguments.aircraft.map(|name| find_recorded_aircraft(&record, &name)).transpose()?;
    if let Some(path) = &arguments.export {
        let aircraft = aircraft.map_or(0..record.get_aircraft_count(), |only| only..only + 1);
        File::create_new(path)
            .and_then(|file| export_replay(&record, law, ReplayExport::new(file, aircraft)))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let report = match aircraft {
        Some(only) => check_aircraft_subset(&record, law, &[only])?,
        None => check_record(&record, law)?,
    };
    report.coverage.format_lines().iter().for_each(|line| print_line!("{line}"));
    if let Some(Difference { frame, aircraft, detail }) = &report.first_difference {
        print_line!("First difference: aircraft {aircraft}, frame {frame}: {detail}");
        return Ok(ExitCode::FAILURE);
    }
    let (applied_count, skipped_count) = (report.frames.applied, report.frames.not_recomputed);
    let recomputed_count = applied_count.saturating_sub(skipped_count);
    match report.verdicts[&Promise::P1].checked {
        _ if recomputed_count == 0 => bail!("none of the record's {applied_count} applied outputs can be recomputed"),
        Extent::All => print_line!("{recomputed_count} of {applied_count} applied outputs recomputed, bit for bit."),
        _ => print_line!(
            "Partial replay: {recomputed_count} outputs match. Unverified: {skipped_count} recorded outputs whose inputs or \
             law state are unknown, and all that are not in the record."
        ),
    }
    let has_unread_series = record.get_unread_series().iter().any(|own| aircraft.is_none_or(|only| only == own.0));
    let is_damaged = report.coverage.is_damaged() || has_unread_series;
    ensure!(!is_damaged, "the record is damaged, so not every applied output was recomputed");
    Ok(ExitCode::SUCCESS)
}

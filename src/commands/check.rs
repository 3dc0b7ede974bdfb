//! `gerrow check`, and what the subcommands that read a record share.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use gerrow_checker::{check_record, format_summary, write_report};
use gerrow_law::Law;
use gerrow_record::{AircraftName, Record};
use gerrow_runtime::{print_line, print_warning};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    record: RecordArguments,
    /// The hosts whose records were destroyed, by index. What only they recorded counts as unchecked
    #[arg(long, value_name = "I,J,...", value_delimiter = ',')]
    lost_hosts: Vec<u32>,
    /// Receives report.json and report.html [default: the first DIR]
    #[arg(long, value_name = "DIR")]
    report_directory: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct RecordArguments {
    /// The output or data directory of each host
    #[arg(required = true, value_name = "DIR")]
    directories: Vec<PathBuf>,
}

impl RecordArguments {
    pub fn open_record(&self) -> anyhow::Result<Record> {
        Record::open_directories(&self.directories).context("cannot open the flight record")
    }
}

/// Returns `law`, unless a campaign has flown the simulator's own aircraft in its place.
#[cfg_attr(not(feature = "testbed"), expect(unused_variables))]
pub fn select_recorded_law(record: &Record, law: &Arc<dyn Law>) -> Arc<dyn Law> {
    #[cfg(feature = "testbed")]
    return gerrow_testbed::simulator::WidestAircraft::select_recorded_law(&record.get_manifest().law, law);
    #[cfg(not(feature = "testbed"))]
    Arc::clone(law)
}

pub fn run_command(arguments: Arguments, law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let record = arguments.record.open_record()?;
    let law = &select_recorded_law(&record, law);
    let (recorded, own) = (&record.get_manifest().law, law.get_description());
    ensure!(
        (&recorded.name, recorded.version) == (&own.name, own.version),
        "the record is of law `{}` version {} and this binary has `{}` version {}; check it with the binary that flew \
         it, or compare the laws with `replay`",
        recorded.name,
        recorded.version,
        own.name,
        own.version
    );
    let missing: Vec<u32> = record.iter_missing_hosts().filter(|host| !arguments.lost_hosts.contains(host)).collect();
    ensure!(
        missing.is_empty(),
        "no DIR has the record of hosts {missing:?}; add their directories, or name them in --lost-hosts"
    );
    let report = check_record(&record, law)?;
    let report_directory = arguments.report_directory.as_ref();
    if let Some(directory) = report_directory {
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    }
    // The verdict does not depend on the report's files, and a preserved record is often read-only.
    if let Err(error) = write_report(&report, report_directory.unwrap_or(&arguments.record.directories[0])) {
        print_warning!("warning: {error:#}; choose another --report-directory");
    }
    print_line!("{}", format_summary(&report).trim_end());
    Ok(ExitCode::from(u8::from(report.has_violations())))
}

pub fn find_recorded_aircraft(record: &Record, name: &AircraftName) -> anyhow::Result<u32> {
    let aircraft = match name {
        AircraftName::Number(number) => *number,
        AircraftName::TailNumber(tail_number) => {
            let mut numbers = record.list_tail_number_holders(tail_number).into_iter();
            let first = numbers.next().with_context(|| format!("the record has no tail number {name}"))?;
            if let Some(other) = numbers.next() {
                anyhow::bail!(
                    "the record gives {name} to aircraft {first} and {other}; name the aircraft by its number"
                );
            }
            // Only a gateway's hosts learn of `gerrow apply`, and any one replica may have been down at the time.
            let manifest = record.get_manifest();
            let base_aircraft = first.min(manifest.aircraft_count.saturating_sub(1));
            let replicas = manifest.gateway_hosts.get(base_aircraft as usize).cloned().unwrap_or_default();
            if let Some(host) = record.iter_missing_hosts().find(|host| replicas.contains(host)) {
                anyhow::bail!(
                    "no DIR has the record of host {host}, whose gateway may have passed {name} from aircraft {first} \
                     to another; add that directory, or name the aircraft by its number"
                );
            }
            first
        }
    };
    let aircraft_count = record.get_aircraft_count();
    ensure!(
        aircraft < aircraft_count,
        "--aircraft is {aircraft}; the record has {aircraft_count} aircraft, numbered from 0"
    );
    Ok(aircraft)
}

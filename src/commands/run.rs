//! `gerrow run`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use gerrow_checker::{check_record, format_summary, write_report};
use gerrow_fleet::read_bounded_file;
use gerrow_law::Law;
use gerrow_record::Record;
use gerrow_runtime::{print_line, print_warning};
use gerrow_testbed::runner::{
    HostShare, Interrupted, Phase, RunConfig, RunMeasurements, Verdict, get_excerpt_directory, run_scenario,
    run_stall_probe,
};
use gerrow_testbed::scenario::{DiskConditions, Overrides, Scenario};
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};

const MAX_SECRET_BYTES: u64 = 1 << 16;
const INTERRUPTED_EXIT_CODE: u8 = 130;

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario file
    #[arg(required_unless_present = "stall_probe")]
    scenario: Option<PathBuf>,
    /// Receives the flight record, report.json and report.html
    #[arg(long, value_name = "DIR", required_unless_present = "stall_probe")]
    output_directory: Option<PathBuf>,
    /// Replace the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Replace the scenario's number of aircraft
    #[arg(long, value_name = "N")]
    aircraft: Option<u32>,
    /// Scale the fleet-wide rates of uplinks and faults with --aircraft
    #[arg(long, requires = "aircraft")]
    scale_rates: bool,
    /// Replace the scenario's duration
    #[arg(long, value_name = "S")]
    duration_s: Option<f64>,
    /// Replace a key of the scenario, such as bus.loss=0.05
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
    /// Each host's lowest UDP port [default: 6000 with --hosts, otherwise 16384]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    #[command(flatten)]
    share: Option<ShareArguments>,
    /// Run the stall probe on these cores
    #[arg(long, hide = true, num_args = 0.., exclusive = true)]
    stall_probe: Option<Vec<usize>>,
}

#[derive(clap::Args)]
#[group(requires_all = ["hosts", "host_index", "start_time", "secret_file"])]
#[command(next_help_heading = "Several hosts")]
struct ShareArguments {
    /// The name or IPv4 address of every host, in the same order on each
    #[arg(long, value_name = "A,B,...", value_delimiter = ',', required = false)]
    hosts: Vec<String>,
    /// This host's index in --hosts, from 0
    #[arg(long, value_name = "I", required = false)]
    host_index: usize,
    /// When the measured interval starts; leave time for every host to start its processes
    #[arg(long, value_name = "UNIX_S", required = false)]
    start_time: f64,
    /// A file with the same secret on every host, from which the keys are derived
    #[arg(long, value_name = "FILE", required = false)]
    secret_file: PathBuf,
    /// How many of the last hosts run only airframes [default: a sixth of the hosts, less those of the gateways]
    #[arg(long, value_name = "N")]
    airframe_hosts: Option<usize>,
    /// How many hosts before those run only gateways [default: one for each replica, if under a sixth of the hosts]
    #[arg(long, value_name = "N")]
    gateway_hosts: Option<usize>,
    /// Add this to the wall clock, to test several hosts on one machine
    #[arg(long, value_name = "MS", default_value_t = 0.0, allow_negative_numbers = true)]
    clock_offset_ms: f64,
}

pub fn run_command(arguments: Arguments, law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    if let Some(cores) = &arguments.stall_probe {
        run_stall_probe(cores)?;
        return Ok(ExitCode::SUCCESS);
    }
    let config = create_config(arguments, law)?;
    if (&config.scenario.disk, config.scenario.machines, config.scenario.devices)
        != (&DiskConditions::default(), <_>::default(), <_>::default())
    {
        print_warning!("note: [disk], [machines] and [devices] apply only to `gerrow sim`");
    }
    let (measurements, verdict) = match fly_with_progress_bar(&config) {
        Err(error) if error.is::<Interrupted>() => {
            print_warning!("{error}");
            return Ok(ExitCode::from(INTERRUPTED_EXIT_CODE));
        }
        result => result?,
    };
    let directory = &config.output_directory;
    let report = match &verdict {
        Some(verdict) => verdict.decode_report()?,
        None => check_record(&Record::open_directories(&[directory])?, law)?,
    };
    print_line!("{}", (format_summary(&report) + &format_measurements(measurements)).trim_end());
    verdict.inspect(|verdict| print_verdict_sources(verdict, directory));
    match write_report(&report, directory) {
        Ok(()) => print_line!("The report is in {}", directory.join("report.html").display()),
        Err(error) => print_warning!("warning: {error:#}"),
    }
    Ok(ExitCode::from(u8::from(report.has_violations())))
}

fn print_verdict_sources(Verdict { coordinator_index, lost_hosts, excerpt_aircraft, .. }: &Verdict, directory: &Path) {
    if !lost_hosts.is_empty() {
        print_line!("Hosts {lost_hosts:?} did not answer, so what only they recorded is unchecked.");
    }
    if !excerpt_aircraft.is_empty() {
        let pattern = get_excerpt_directory(directory).join("*");
        print_line!(
            "Host {coordinator_index} has the records of aircraft {excerpt_aircraft:?} in {}",
            pattern.display()
        );
    }
}

fn create_config(arguments: Arguments, law: &Arc<dyn Law>) -> anyhow::Result<RunConfig> {
    let Arguments { seed, aircraft, scale_rates, duration_s, mut assignments, base_port, .. } = arguments;
    if let Some(share) = &arguments.share {
        assignments.extend(share.airframe_hosts.map(|count| format!("airframe_hosts={count}")));
        assignments.extend(share.gateway_hosts.map(|count| format!("gateway_hosts={count}")));
    }
    let host_count = Some(arguments.share.as_ref().map_or(1, |share| share.hosts.len()));
    let overrides = Overrides { seed, aircraft_count: aircraft, scale_rates, duration_s, assignments, host_count };
    let create_share = |share: ShareArguments| {
        let ShareArguments { hosts, host_index, start_time, secret_file, clock_offset_ms, .. } = share;
        let secret = read_secret(&secret_file).with_context(|| format!("--secret-file {}", secret_file.display()))?;
        anyhow::Ok(HostShare { hosts, host_index, start_time_unix_s: start_time, secret, clock_offset_ms })
    };
    Ok(RunConfig {
        scenario: Scenario::load_file(&arguments.scenario.context("the scenario file is missing")?, &overrides)?,
        law: Arc::clone(law),
        output_directory: arguments.output_directory.context("--output-directory is missing")?,
        share: arguments.share.map(create_share).transpose()?,
        base_port,
    })
}

/// The secret may be any bytes. An editor's byte-order mark and line ending are not part of the secret.
fn read_secret(path: &Path) -> anyhow::Result<Vec<u8>> {
    let bytes = read_bounded_file(path, MAX_SECRET_BYTES)?;
    let secret = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).trim_ascii();
    ensure!(!secret.is_empty(), "the file is empty; create it with `head -c 32 /dev/urandom`");
    Ok(secret.to_vec())
}

fn fly_with_progress_bar(config: &RunConfig) -> anyhow::Result<(RunMeasurements, Option<Verdict>)> {
    let duration_s = config.scenario.duration_s.ceil() as u64;
    let style = ProgressStyle::with_template("{msg:9} {wide_bar} {pos}/{len} s")?;
    let bar = ProgressBar::with_draw_target(Some(duration_s), ProgressDrawTarget::stderr_with_hz(4)).with_style(style);
    let result = run_scenario(config, &|phase| {
        let (message, elapsed_s) = match phase {
            Phase::Starting => ("starting", 0),
            Phase::Flying { elapsed_ns } => ("flying", elapsed_ns as u64 / 1_000_000_000),
            Phase::Settling => ("settling", duration_s),
            Phase::Checking => ("checking", duration_s),
        };
        bar.set_position(elapsed_s);
        bar.set_message(message);
    });
    bar.finish_and_clear();
    result
}

fn format_measurements(measurements: RunMeasurements) -> String {
    let RunMeasurements { start_up_s, mean_pss_kib, unexpected_exit_count } = measurements;
    let lines = [
        start_up_s.map(|time_s| format!("Start-up: flying after {time_s:.2} s\n")),
        mean_pss_kib.map(|size_kib| format!("Memory: mean PSS {size_kib} KiB for an aircraft's process\n")),
        (unexpected_exit_count > 0).then(|| format!("Processes that ended without a fault: {unexpected_exit_count}\n")),
    ];
    lines.into_iter().flatten().collect()
}

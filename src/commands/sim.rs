//! `gerrow sim`.

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, ensure};
use gerrow_checker::{format_summary, write_report};
use gerrow_law::Law;
use gerrow_runtime::print_line;
use gerrow_testbed::scenario::{Overrides, Scenario};
use gerrow_testbed::simulator::{Campaign, CampaignResult, SeedSet};
use indicatif::{ProgressBar, ProgressStyle};

const MAX_PRINTED_FAILURES: usize = 40;

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario file; without it, each seed draws its own conditions
    scenario: Option<PathBuf>,
    /// One seed, A..B for the seeds from A to B - 1, or a comma-separated list of those [default: the scenario's seed,
    /// or 0..100]
    #[arg(long, value_name = "A..B", value_parser = parse_seeds, value_delimiter = ',')]
    seeds: Vec<Range<u64>>,
    /// Receives report.json, failures.json, and the record of the only seed or of the lowest failing one
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Replace a key of the scenario, such as bus.loss=0.05 or aircraft=10
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
    /// Start no seed above one that has failed
    #[arg(long)]
    stop_at_failure: bool,
}

fn parse_seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let parse_seed = |seed: &str| seed.parse::<u64>().context("expected a seed, A..B or A..=B");
    let (first, last) = text.split_once("..=").unwrap_or((text, text));
    let seeds = match first.split_once("..") {
        Some((start, end)) if first == text => parse_seed(start)?..parse_seed(end)?,
        _ => parse_seed(first)?..parse_seed(last)?.saturating_add(1),
    };
    ensure!(!seeds.is_empty(), "the range is empty; A..B excludes B");
    Ok(seeds)
}

pub fn run_command(arguments: Arguments, law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let overrides = Overrides { assignments: arguments.assignments.clone(), ..Overrides::default() };
    let scenario = arguments.scenario.as_ref().map(|path| Scenario::load_file(path, &overrides)).transpose()?;
    let default_seeds = scenario.as_ref().map_or(0..100, |scenario| scenario.seed..scenario.seed + 1);
    let seeds = if arguments.seeds.is_empty() { default_seeds.into() } else { SeedSet::new(arguments.seeds.clone()) };
    let directory = &arguments.output_directory;
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;

    let progress = ProgressBar::new(seeds.count_seeds());
    progress.set_style(ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {eta} left")?);
    let campaign =
        Campaign { scenario, overrides, seeds, law: Arc::clone(law), stops_at_failure: arguments.stop_at_failure };
    let start_time = Instant::now();
    let result = campaign.record_seeds(directory, || progress.inc(1))?;
    progress.finish_and_clear();

    write_report(&result.report, directory)?;
    let (path, failures) = (directory.join("failures.json"), Vec::from_iter(result.failures.values()));
    std::fs::write(&path, serde_json::to_vec_pretty(&failures)?)
        .with_context(|| format!("cannot write {}", path.display()))?;
    print_line!("{}", format_summary(&result.report).trim_end());
    print_line!(
        "Simulated {} aircraft-frames in {:.1} s; seeds: {}, failing: {}",
        result.report.frames.total,
        start_time.elapsed().as_secs_f64(),
        result.report.counters.get("simulator.seeds").unwrap_or(&0),
        result.failures.len()
    );
    print_failures(&arguments, &result);
    Ok(ExitCode::from(u8::from(!result.failures.is_empty())))
}

fn print_failures(arguments: &Arguments, result: &CampaignResult) {
    for (seed, violation) in result.failures.iter().take(MAX_PRINTED_FAILURES) {
        let (promise, aircraft, frame) = (violation.promise, violation.aircraft, violation.frame);
        print_line!("  seed {seed}: {promise}, aircraft {aircraft}, frame {frame}: {}", violation.detail);
    }
    let (Some(seed), Some(directory)) = (result.failures.keys().next(), &result.recorded_directory) else { return };
    let mut words = vec!["gerrow".to_owned(), "sim".to_owned()];
    words.extend(arguments.scenario.iter().map(|path| quote_word(&path.to_string_lossy())));
    words.extend(arguments.assignments.iter().map(|assignment| format!("--set {}", quote_word(assignment))));
    let directory = quote_word(&directory.to_string_lossy());
    print_line!("The record of seed {seed} is in {directory}. To replay it:");
    print_line!("  {} --seeds {seed} --output-directory {directory}", words.join(" "));
}

/// Returns `word` as one argument of a POSIX shell.
fn quote_word(word: &str) -> String {
    let is_plain = word.chars().all(|character| character.is_ascii_alphanumeric() || "_-./=".contains(character));
    if is_plain { word.to_owned() } else { format!("'{}'", word.replace('\'', r"'\''")) }
}

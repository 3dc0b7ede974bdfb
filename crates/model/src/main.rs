//! Runs the model check at its large bounds.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::thread::available_parallelism;
use std::time::Instant;

use clap::Parser;
use clap::builder::PossibleValuesParser;
use gerrow_model::{Scenario, explore_scenario, list_scenarios};

/// Bounded model check of the frame and uplink protocols. Exit 0: the invariants hold and every goal was reached.
/// 1: a counterexample or a missing goal. 2: bad input.
#[derive(Parser)]
struct Arguments {
    /// The scenarios to check [default: all]
    #[arg(value_parser = PossibleValuesParser::new(list_scenarios().iter().map(|scenario| scenario.name)), ignore_case = true)]
    scenarios: Vec<String>,
    /// The most deviations in a schedule [default: each scenario's large bound]
    #[arg(long, value_parser = clap::value_parser!(u8).range(..=8))]
    deviations: Option<u8>,
    /// Use the bounds of `cargo test`
    #[arg(long, conflicts_with = "deviations")]
    small: bool,
    /// Print how many schedules reached each goal
    #[arg(long)]
    goals: bool,
}

/// Prints the result, and returns whether the scenario passed.
fn check_scenario(scenario: &Scenario, arguments: &Arguments) -> bool {
    let default_bound = if arguments.small { scenario.small_bound } else { scenario.large_bound };
    let (name, bound) = (scenario.name, arguments.deviations.map_or(default_bound, usize::from));
    let started = Instant::now();
    let report = match explore_scenario(scenario, bound, available_parallelism().map_or(1, NonZeroUsize::get)) {
        Ok(report) => report,
        Err(counterexample) => {
            println!("{name}: VIOLATION: {counterexample}");
            return false;
        }
    };
    println!(
        "{name}: no violation; schedules by deviation count {:?}, {} states, {} steps, {:.0} s",
        report.schedule_counts,
        report.state_count,
        report.step_count,
        started.elapsed().as_secs_f64()
    );
    if arguments.goals {
        let mut lines: Vec<_> = report.goal_counts.iter().map(|(goal, count)| format!("  {goal:?}: {count}")).collect();
        lines.sort();
        println!("{}", lines.join("\n"));
    }
    let missing_goals = scenario.list_missing_goals(&report);
    if !missing_goals.is_empty() {
        println!("{name}: NOT REACHED: {missing_goals:?}");
    }
    missing_goals.is_empty()
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let is_selected = |scenario: &&Scenario| {
        arguments.scenarios.is_empty()
            || arguments.scenarios.iter().any(|name| name.eq_ignore_ascii_case(scenario.name))
    };
    let scenarios = list_scenarios();
    let failures = scenarios.iter().filter(is_selected).filter(|scenario| !check_scenario(scenario, &arguments));
    ExitCode::from(u8::from(failures.count() > 0))
}

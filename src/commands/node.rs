//! `gerrow node`: one process of a fleet. Its supervisor passes everything on standard input.

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
#[cfg(not(feature = "testbed"))]
use gerrow_fleet::supervisor::FlightExecutor as Executor;
use gerrow_fleet::supervisor::run_child;
use gerrow_law::Law;
#[cfg(feature = "testbed")]
use gerrow_testbed::runner::ScenarioExecutor as Executor;

/// The arguments only identify the process in `ps` and in errors.
#[derive(clap::Args)]
pub struct Arguments {
    aircraft: String,
    process: String,
}

pub fn run_command(Arguments { aircraft, process }: Arguments, law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    run_child::<Executor>(law).with_context(|| format!("{process} of aircraft {aircraft}"))?;
    Ok(ExitCode::SUCCESS)
}

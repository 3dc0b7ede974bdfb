//! `gerrow node`: one process of a fleet. Its supervisor passes everything on standard input.

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use gerrow_law::Law;

/// The arguments only identify the process in `ps` and in errors.
#[derive(clap::Args)]
pub struct Arguments {
    aircraft: String,
    process: String,
}

pub fn run_command(Arguments { aircraft, process }: Arguments, law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    gerrow_testbed::supervisor::run_child(law).with_context(|| format!("{process} of aircraft {aircraft}"))?;
    Ok(ExitCode::SUCCESS)
}

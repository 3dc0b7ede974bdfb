//! `gerrow node`: one process of a fleet. Its supervisor passes everything on standard input.

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use gerrow_airframe::IncompatiblePhysics;
#[cfg(not(feature = "testbed"))]
use gerrow_fleet::supervisor::FlightExecutor as Executor;
use gerrow_fleet::supervisor::{INVALID_SETTINGS_EXIT_CODE, run_child};
use gerrow_journal::InvalidSettings;
use gerrow_law::Law;
use gerrow_law::driver::DriverFactory;
#[cfg(feature = "testbed")]
use gerrow_testbed::runner::ScenarioExecutor as Executor;

/// The arguments only identify the process in `ps` and in errors.
#[derive(clap::Args)]
pub struct Arguments {
    aircraft: String,
    process: String,
}

pub fn run_command(
    Arguments { aircraft, process }: Arguments,
    law: &Arc<dyn Law>,
    drivers: Option<&dyn DriverFactory>,
) -> anyhow::Result<ExitCode> {
    match run_child::<Executor>(law, drivers).with_context(|| format!("{process} of aircraft {aircraft}")) {
        Err(error) if error.is::<InvalidSettings>() || error.is::<IncompatiblePhysics>() => {
            gerrow_runtime::print_warning!("error: {error:#}");
            Ok(INVALID_SETTINGS_EXIT_CODE.into())
        }
        result => result.map(|()| ExitCode::SUCCESS),
    }
}

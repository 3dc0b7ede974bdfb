//! `gerrow waive`.

use std::process::ExitCode;
use std::time::Instant;

use gerrow_api::parse_actuator;
use gerrow_record::{AircraftName, Process};
use gerrow_runtime::{print_line, print_warning};

use super::client::{ClientArguments, confirm_hazard, resolve_aircraft};

#[derive(clap::Args)]
#[command(after_help = "Exit code 0: the actuator has no gap any more. 2: not accepted, or no reply.")]
pub struct Arguments {
    /// The aircraft's number or tail number
    aircraft: AircraftName,
    /// surfaces, cargo, engine or fuel
    #[arg(value_parser = parse_actuator)]
    actuator: Process,
    /// Waive without asking
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(Arguments { aircraft, actuator, yes, client }: Arguments) -> anyhow::Result<ExitCode> {
    if !yes {
        print_warning!("After a waiver, the retry of a lost command of {actuator} executes again.");
        confirm_hazard(&aircraft.to_string(), "a waiver")?;
    }
    let (client, is_json) = (client.create_client()?, client.json);
    let aircraft = resolve_aircraft(&client, &aircraft, Instant::now())?;
    client.waive_gap(aircraft, actuator)?;
    match is_json {
        true => print_line!("{}", serde_json::json!({"aircraft": aircraft, "actuator": actuator})),
        false => print_line!("{actuator} of aircraft {aircraft} takes every ID"),
    }
    Ok(ExitCode::SUCCESS)
}

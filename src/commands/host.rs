//! `gerrow host`: one machine's share of a fleet file.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use gerrow_fleet::{Fleet, HostKeys};
use gerrow_law::Law;

use super::up::ServiceArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The fleet file, the same on every host
    fleet_file: PathBuf,
    /// This machine, as the fleet file names it [default: the key file's host]
    #[arg(long, value_name = "HOST")]
    name: Option<String>,
    /// This machine's file from `gerrow keygen`
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// Pretend that the wall clock is ahead by this much, to test several hosts on one machine
    #[arg(long, value_name = "MS", default_value_t = 0, allow_negative_numbers = true)]
    clock_offset_ms: i32,
    #[command(flatten)]
    service: ServiceArguments,
}

pub fn run_command(arguments: Arguments, law: &Arc<dyn Law>, has_user_drivers: bool) -> anyhow::Result<ExitCode> {
    let fleet = Fleet::read_file(&arguments.fleet_file)?;
    let keys = HostKeys::read_file(&arguments.key_file)?;
    let fleet = keys.restore_base_layout(fleet)?;
    let host_index = match &arguments.name {
        Some(name) => fleet.find_host(name).with_context(|| {
            format!("--name is {name}; expected one of the fleet's hosts: {}", fleet.hosts.join(", "))
        })?,
        None => (keys.get_host_index().filter(|&index| fleet.has_host(index)))
            .context("the key file names none of the fleet file's hosts; name this machine with --name")?,
    };
    let mut config = arguments.service.create_config(fleet, host_index, keys, law.as_ref());
    config.wall_clock_offset_ns = i64::from(arguments.clock_offset_ms) * 1_000_000;
    config.has_user_drivers = has_user_drivers;
    arguments.service.run_or_adopt(config)
}

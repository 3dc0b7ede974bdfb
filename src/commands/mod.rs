//! The subcommands, one a file.

mod backup;
mod bootstrap;
mod cancel;
mod changes;
mod check;
mod client;
mod deploy;
mod determinism;
mod dictionary;
mod events;
mod explain;
mod export;
mod host;
mod hosts;
mod keygen;
mod node;
mod replay;
#[cfg(feature = "testbed")]
mod run;
#[cfg(feature = "testbed")]
mod sim;
mod status;
mod token;
mod up;
mod uplink;
mod waive;

use std::process::ExitCode;
use std::sync::Arc;

use clap::Parser;
use gerrow_law::Law;
use gerrow_law::driver::DriverFactory;

/// Triple-redundant flight control for a fleet of autonomous cargo aircraft.
#[derive(Parser)]
#[command(name = "gerrow", version = concat!(env!("CARGO_PKG_VERSION"), " (commit ", env!("GERROW_COMMIT"), ")"))]
enum Subcommand {
    /// Fly a scenario on real processes and check the promises
    #[cfg(feature = "testbed")]
    Run(run::Arguments),
    /// Fly a scenario under virtual time, deterministically, and check the promises
    #[cfg(feature = "testbed")]
    Sim(sim::Arguments),
    /// Check the promises over flight records
    Check(check::Arguments),
    /// Write flight records to standard output
    Export(export::Arguments),
    /// Recompute every applied output from the recorded inputs
    Replay(replay::Arguments),
    /// Print the timeline of one command or frame
    Explain(explain::Arguments),
    /// Start a fleet and its gateway on this machine, until SIGINT or SIGTERM
    Up(up::Arguments),
    /// Submit one command and follow it to its final state
    Uplink(uplink::Arguments),
    /// Show each aircraft's mode, and the health of each process and gateway replica
    Status(status::Arguments),
    /// List past restarts, safe states and other events, with their causes
    Events(events::Arguments),
    /// Cancel a command that has not executed
    Cancel(cancel::Arguments),
    /// Give up the commands that the gateway's journal has lost, so that an actuator takes every ID again
    Waive(waive::Arguments),
    /// Manage operator tokens
    Token(token::Arguments),
    /// Write one key file for each machine of a fleet file
    Keygen(keygen::Arguments),
    /// Start and supervise this machine's share of a fleet file
    Host(host::Arguments),
    /// Show the steps from the flying fleet to a fleet file
    Plan(changes::PlanArguments),
    /// Change the flying fleet to match a fleet file
    Apply(changes::ApplyArguments),
    /// Move a host's processes to other hosts, in flight
    Drain(changes::DrainArguments),
    /// Move an aircraft to another gateway in flight, with its commands and events
    Transfer(changes::TransferArguments),
    /// Give every onboard process new keys, in flight
    RotateKeys(changes::ChangeArguments),
    /// Restart the aircraft's processes with another executable, host by host
    Deploy(deploy::DeployArguments),
    /// Return the aircraft that run a deployed executable to their previous one
    Rollback(deploy::RollbackArguments),
    /// Mark an aircraft as parked, so that its law may change
    Park(deploy::ParkArguments),
    /// Print this build's law and interface as JSON
    DescribeBuild,
    /// List the fleet's hosts and its recent changes
    Changes(changes::ListArguments),
    /// Let two empty gateway replicas form a group without the third, whose journal is lost
    Bootstrap(bootstrap::Arguments),
    /// Copy a gateway's journal to a new file, also while it runs
    Backup(backup::Arguments),
    /// Install a backup as the journal of a stopped gateway
    Restore(backup::Arguments),
    /// Check that the control law gives identical bits in two runs
    Determinism(determinism::Arguments),
    /// Print this build's actions, actuators and signals as JSON
    Dictionary,
    /// Run one process for a supervisor
    #[command(hide = true)]
    Node(node::Arguments),
}

/// Runs the subcommand that the process's arguments name. An error gives exit code 2.
pub fn run_subcommand(law: &Arc<dyn Law>, drivers: Option<&dyn DriverFactory>) -> ExitCode {
    gerrow_runtime::unblock_signals();
    gerrow_runtime::process::restrict_name_lookup();
    gerrow_law::definition::install_definition(&law.get_description().definition);
    let result = match Subcommand::parse() {
        #[cfg(feature = "testbed")]
        Subcommand::Run(arguments) => run::run_command(arguments, law),
        #[cfg(feature = "testbed")]
        Subcommand::Sim(arguments) => sim::run_command(arguments, law),
        Subcommand::Check(arguments) => check::run_command(arguments, law),
        Subcommand::Export(arguments) => export::run_command(arguments, law),
        Subcommand::Replay(arguments) => replay::run_command(arguments, law),
        Subcommand::Explain(arguments) => explain::run_command(arguments, law),
        Subcommand::Up(arguments) => up::run_command(arguments, law, drivers.is_some()),
        Subcommand::Uplink(arguments) => uplink::run_command(arguments, law),
        Subcommand::Status(arguments) => status::run_command(arguments, law),
        Subcommand::Events(arguments) => events::run_command(arguments, law),
        Subcommand::Cancel(arguments) => cancel::run_command(arguments, law),
        Subcommand::Waive(arguments) => waive::run_command(arguments),
        Subcommand::Token(arguments) => token::run_command(arguments, law),
        Subcommand::Keygen(arguments) => keygen::run_command(arguments, law),
        Subcommand::Host(arguments) => host::run_command(arguments, law, drivers.is_some()),
        Subcommand::Plan(arguments) => changes::run_plan(arguments),
        Subcommand::Apply(arguments) => changes::run_apply(arguments),
        Subcommand::Drain(arguments) => changes::run_drain(arguments),
        Subcommand::Transfer(arguments) => changes::run_transfer(arguments),
        Subcommand::RotateKeys(arguments) => changes::run_rotation(arguments),
        Subcommand::Deploy(arguments) => deploy::run_deployment(arguments),
        Subcommand::Rollback(arguments) => deploy::run_rollback(arguments),
        Subcommand::Park(arguments) => deploy::run_parking(arguments),
        Subcommand::DescribeBuild => deploy::run_description(law),
        Subcommand::Changes(arguments) => changes::run_list(arguments),
        Subcommand::Bootstrap(arguments) => bootstrap::run_command(arguments, law),
        Subcommand::Backup(arguments) => backup::run_backup(arguments),
        Subcommand::Restore(arguments) => backup::run_restore(arguments),
        Subcommand::Determinism(arguments) => determinism::run_command(arguments, law),
        Subcommand::Dictionary => dictionary::run_command(law),
        Subcommand::Node(arguments) => node::run_command(arguments, law, drivers),
    };
    result.unwrap_or_else(|error| {
        gerrow_runtime::print_warning!("error: {error:#}");
        ExitCode::from(2)
    })
}

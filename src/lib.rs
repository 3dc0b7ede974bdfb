//! The `gerrow` command line, as a library: a crate with its own control law calls it from `main`.

#![forbid(unsafe_code)]

mod commands;

use std::process::ExitCode;

pub use gerrow_law::*;

/// Runs the subcommand that the process's arguments name, with `law` in every channel.
pub fn run_command_line(law: impl ControlLaw) -> ExitCode {
    gerrow_runtime::process::restrict_name_lookup();
    commands::run_subcommand(&create_law(law))
}

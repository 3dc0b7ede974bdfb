//! The `gerrow` command line, as a library: a crate with its own control law calls it from `main`.

#![forbid(unsafe_code)]

mod commands;

use std::process::ExitCode;
use std::sync::Arc;

pub use gerrow_law::*;

/// Runs the subcommand that the process's arguments name, with `law` in every channel.
pub fn run_command_line(law: Arc<dyn Law>) -> ExitCode {
    commands::run_subcommand(&law)
}

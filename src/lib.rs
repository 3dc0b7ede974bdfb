//! The `gerrow` command line.

#![forbid(unsafe_code)]

mod commands;

pub fn run_command_line() -> std::process::ExitCode {
    commands::run_subcommand()
}

//! The gateway's API and command-line clients, against the real processes of `gerrow up`.

mod access;
mod batch;
mod clients;
mod command_line;
mod commands;
mod disks;
mod events;
mod fleet;
mod history;
mod limits;
mod recovery;
mod status;
#[path = "../support/wait.rs"]
mod wait;
mod write_failures;

//! `gerrow bootstrap`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use gerrow_fleet::supervisor::list_gateway_directories;
use gerrow_journal::replication::request_bootstrap;
use gerrow_law::Law;
use gerrow_runtime::output::write_result;

#[derive(clap::Args)]
pub struct Arguments {
    /// The absent replica's machine. A non-repeatable ID that only its journal holds can execute again
    #[arg(long, value_name = "HOST")]
    without: String,
    /// The data directory of this machine's running `gerrow host`
    #[arg(long, value_name = "DIR", default_value = "gerrow-data")]
    data_directory: PathBuf,
}

pub fn run_command(Arguments { without, data_directory }: Arguments, _law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let describe_failure =
        || format!("cannot find a gateway's journal in --data-directory {}", data_directory.display());
    let directories = list_gateway_directories(&data_directory).with_context(describe_failure)?;
    ensure!(!directories.is_empty(), describe_failure());
    request_bootstrap(&directories, &without)?;
    write_result(&format!("the replicas are forming a group without {without}\n"))?;
    Ok(ExitCode::SUCCESS)
}

//! `gerrow backup` and `gerrow restore`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use gerrow_fleet::supervisor::{get_gateway_directory, list_gateway_directories, lock_directory};
use gerrow_gateway::{BackupSummary, back_up_journal, restore_journal};
use gerrow_runtime::output::write_result;

#[derive(clap::Args)]
pub struct Arguments {
    /// The backup
    file: PathBuf,
    /// The data directory of this machine's `gerrow host` or `gerrow up`
    #[arg(long, value_name = "DIR", default_value = "gerrow-data")]
    data_directory: PathBuf,
    /// Which [[gateway]] of the fleet file, from 0 [default: the only one in DIR, or else 0]
    #[arg(long, value_name = "N")]
    gateway_index: Option<usize>,
}

impl Arguments {
    fn find_journal_directory(&self) -> anyhow::Result<PathBuf> {
        if let Some(index) = self.gateway_index {
            return Ok(get_gateway_directory(&self.data_directory, index));
        }
        let mut directories = list_gateway_directories(&self.data_directory).unwrap_or_default();
        let (name, count) = (self.data_directory.display(), directories.len());
        ensure!(count <= 1, "--data-directory {name} holds {count} gateways; choose one with --gateway-index");
        Ok(directories.pop().unwrap_or_else(|| get_gateway_directory(&self.data_directory, 0)))
    }
}

pub fn run_backup(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (directory, name) = (arguments.find_journal_directory()?, arguments.file.display());
    let summary = back_up_journal(&directory, &arguments.file)
        .with_context(|| format!("cannot back up the journal in {} to {name}", directory.display()))?;
    write_result(&format!("backed up {} to {name}\n", format_summary(&summary)))?;
    Ok(ExitCode::SUCCESS)
}

pub fn run_restore(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let directory = arguments.find_journal_directory()?;
    let describe_failure = || format!("cannot restore {} to {}", arguments.file.display(), directory.display());
    let _lock = lock_directory(&arguments.data_directory).with_context(describe_failure)?;
    let (summary, kept_path) = restore_journal(&arguments.file, &directory).with_context(describe_failure)?;
    let kept =
        kept_path.map(|path| format!("the replaced journal is kept as {}\n", path.display())).unwrap_or_default();
    write_result(&format!("restored {} to {}\n{kept}", format_summary(&summary), directory.display()))?;
    Ok(ExitCode::SUCCESS)
}

fn format_summary(BackupSummary { fleet_id, command_count }: &BackupSummary) -> String {
    let fleet = fleet_id.map_or_else(|| "a fleet without an ID".into(), |id| format!("fleet {id}"));
    format!("{command_count} commands of {fleet}")
}

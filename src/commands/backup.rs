//! `gerrow backup` and `gerrow restore`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use gerrow_fleet::supervisor::{get_gateway_directory, list_gateway_indexes, lock_directory};
use gerrow_journal::{
    BackupLocation, BackupOrigin, BackupSummary, back_up_journal, read_backup_origin, restore_journal,
};
use gerrow_runtime::files::{create_inherited_directory, ignore_absence};
use gerrow_runtime::output::write_result;

#[derive(clap::Args)]
pub struct Arguments {
    /// The backup
    file: PathBuf,
    /// The data directory of this machine's `gerrow host` or `gerrow up`
    #[arg(long, value_name = "DIR", default_value = "gerrow-data")]
    data_directory: PathBuf,
    /// Which [[gateway]] of the fleet file, from 0 [default: the one that the backup names, or the only one in DIR]
    #[arg(long, value_name = "N")]
    gateway_index: Option<usize>,
    /// Keep old commands in this directory instead of FILE. A later backup adds only new ones, and a restore needs both
    #[arg(long, value_name = "DIR")]
    segment_directory: Option<PathBuf>,
}

impl Arguments {
    fn get_location(&self) -> BackupLocation<'_> {
        BackupLocation { path: &self.file, segment_directory: self.segment_directory.as_deref() }
    }

    /// Returns the index of the only gateway in the data directory, or `None` if it has none.
    fn find_only_gateway(&self) -> anyhow::Result<Option<usize>> {
        let name = self.data_directory.display();
        let mut indexes = ignore_absence(list_gateway_indexes(&self.data_directory))
            .with_context(|| format!("cannot read {name}"))?
            .unwrap_or_default();
        let count = indexes.len();
        ensure!(count <= 1, "--data-directory {name} holds {count} gateways; choose one with --gateway-index");
        Ok(indexes.pop())
    }

    fn find_restored_gateway(&self, origin: &BackupOrigin) -> anyhow::Result<usize> {
        match (self.gateway_index, origin) {
            (Some(index), _) | (None, &BackupOrigin::Gateway(index)) => Ok(index),
            (None, BackupOrigin::Unknown) => Ok(self.find_only_gateway()?.unwrap_or(0)),
            (None, BackupOrigin::LaterGateway) => self.find_only_gateway()?.with_context(|| {
                format!("{} is not a journal of gateway 0; name its gateway with --gateway-index", self.file.display())
            }),
        }
    }
}

pub fn run_backup(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let index = match arguments.gateway_index {
        Some(index) => index,
        None => arguments.find_only_gateway()?.unwrap_or(0),
    };
    let (directory, name) = (get_gateway_directory(&arguments.data_directory, index), arguments.file.display());
    let summary = back_up_journal(&directory, index, arguments.get_location())
        .with_context(|| format!("cannot back up the journal in {} to {name}", directory.display()))?;
    write_result(&format!("backed up {} to {name}\n", format_summary(&summary)))?;
    Ok(ExitCode::SUCCESS)
}

pub fn run_restore(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let origin =
        read_backup_origin(&arguments.file).with_context(|| format!("cannot restore {}", arguments.file.display()))?;
    let directory = get_gateway_directory(&arguments.data_directory, arguments.find_restored_gateway(&origin)?);
    let describe_failure = || format!("cannot restore {} to {}", arguments.file.display(), directory.display());
    create_inherited_directory(&arguments.data_directory).with_context(describe_failure)?;
    let _lock = lock_directory(&arguments.data_directory).with_context(describe_failure)?;
    let (summary, kept_path) = restore_journal(arguments.get_location(), &directory).with_context(describe_failure)?;
    let kept =
        kept_path.map(|path| format!("the replaced journal is kept as {}\n", path.display())).unwrap_or_default();
    gerrow_runtime::print_warning!(
        "A restore brings back no operator. If this is the first gateway and it requires tokens, start it, and run \
         `gerrow token import` or `gerrow token add`."
    );
    write_result(&format!("restored {} to {}\n{kept}", format_summary(&summary), directory.display()))?;
    Ok(ExitCode::SUCCESS)
}

fn format_summary(BackupSummary { fleet_id, command_count }: &BackupSummary) -> String {
    let fleet = fleet_id.map_or_else(|| "a fleet without an ID".into(), |id| format!("fleet {id}"));
    format!("{command_count} commands of {fleet}")
}

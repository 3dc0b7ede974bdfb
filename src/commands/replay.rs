//! `gerrow replay`.

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::ensure;
use gerrow_checker::{Difference, check_record};
use gerrow_law::Law;

use super::check::{RecordArguments, print_text};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    record: RecordArguments,
}

pub fn run_command(arguments: Arguments, law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let report = check_record(&arguments.record.open_record()?, law)?;
    if let Some(Difference { frame, aircraft, detail }) = &report.first_difference {
        print_text(&format!("First difference: aircraft {aircraft}, frame {frame}: {detail}\n"))?;
        return Ok(ExitCode::FAILURE);
    }
    let (applied_count, skipped_count) = (report.frames.applied, report.frames.not_recomputed);
    ensure!(applied_count > skipped_count, "none of the record's {applied_count} applied outputs can be recomputed");
    print_text(&format!(
        "{} of {applied_count} applied outputs recomputed, bit for bit.\n",
        applied_count - skipped_count
    ))?;
    Ok(ExitCode::SUCCESS)
}

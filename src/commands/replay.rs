//! `gerrow replay`.

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{bail, ensure};
use gerrow_checker::{Difference, Extent, Promise, check_record};
use gerrow_law::Law;
use gerrow_runtime::print_line;

use super::check::RecordArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    record: RecordArguments,
}

pub fn run_command(arguments: Arguments, law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let report = check_record(&arguments.record.open_record()?, law)?;
    report.coverage.format_lines().iter().for_each(|line| print_line!("{line}"));
    if let Some(Difference { frame, aircraft, detail }) = &report.first_difference {
        print_line!("First difference: aircraft {aircraft}, frame {frame}: {detail}");
        return Ok(ExitCode::FAILURE);
    }
    let (applied_count, skipped_count) = (report.frames.applied, report.frames.not_recomputed);
    let recomputed_count = applied_count.saturating_sub(skipped_count);
    match report.verdicts[&Promise::P1].checked {
        _ if recomputed_count == 0 => bail!("none of the record's {applied_count} applied outputs can be recomputed"),
        Extent::All => print_line!("{recomputed_count} of {applied_count} applied outputs recomputed, bit for bit."),
        _ => print_line!(
            "Partial replay: {recomputed_count} outputs match. Unverified: {skipped_count} recorded outputs whose inputs or \
             law state are unknown, and all that are not in the record."
        ),
    }
    ensure!(!report.coverage.is_damaged(), "the record is damaged, so not every applied output was recomputed");
    Ok(ExitCode::SUCCESS)
}

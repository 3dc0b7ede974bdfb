//! `gerrow explain`.

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::bail;
use gerrow_checker::{explain_command, explain_frame};
use gerrow_law::Law;
use gerrow_record::{CommandId, Frame};

use super::check::{RecordArguments, print_text, validate_aircraft};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    record: RecordArguments,
    /// Explain the command with this ID
    #[arg(long, value_name = "ID", conflicts_with_all = ["aircraft", "frame"], allow_hyphen_values = true)]
    command: Option<CommandId>,
    /// The aircraft of --frame
    #[arg(long, value_name = "N")]
    aircraft: Option<u32>,
    /// Explain this frame, and any exclusion in force in it
    #[arg(long, value_name = "F")]
    frame: Option<u64>,
}

pub fn run_command(arguments: Arguments, _law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let record = arguments.record.open_record()?;
    print_text(&match (arguments.command, arguments.aircraft, arguments.frame) {
        (Some(id), ..) => explain_command(&record, &id)?,
        (None, Some(aircraft), Some(frame)) => {
            validate_aircraft(&record, aircraft)?;
            explain_frame(&record, aircraft, Frame(frame))?
        }
        _ => bail!("expected --command ID, or both --aircraft N and --frame F"),
    })?;
    Ok(ExitCode::SUCCESS)
}

//! `gerrow explain`.

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, bail};
use gerrow_checker::{Timestamp, explain_command, explain_frame};
use gerrow_law::Law;
use gerrow_record::{AircraftName, CommandId, Frame};
use gerrow_runtime::output::write_result;
use gerrow_runtime::print_warning;

use super::check::{RecordArguments, find_recorded_aircraft};

const MAX_CLOCK_SPREAD_FRAMES: u64 = 5;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    record: RecordArguments,
    /// Explain the command with this ID
    #[arg(long, value_name = "ID", conflicts_with_all = ["aircraft", "frame", "time"], allow_hyphen_values = true)]
    command: Option<CommandId>,
    /// The aircraft of --frame or --time
    #[arg(long, value_name = "N|TAIL_NUMBER")]
    aircraft: Option<AircraftName>,
    /// Explain this frame, and any exclusion in force in it
    #[arg(long, value_name = "F")]
    frame: Option<u64>,
    /// Explain the frame at this RFC 3339 time, such as 2027-01-08T14:03:07.250Z
    #[arg(long, value_name = "TIME", conflicts_with = "frame")]
    time: Option<Timestamp>,
}

pub fn run_command(arguments: Arguments, law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let record = arguments.record.open_record()?;
    let aircraft = arguments.aircraft.map(|name| find_recorded_aircraft(&record, &name)).transpose()?;
    write_result(&match (arguments.command, aircraft, arguments.frame, arguments.time) {
        (Some(id), ..) => explain_command(&record, &id)?,
        (_, Some(aircraft), Some(frame), _) => explain_frame(&record, law, aircraft, Frame(frame))?,
        (_, Some(aircraft), _, Some(time)) => {
            let frames = i64::try_from(time.as_nanosecond()).map(|unix_ns| record.list_frames_at(aircraft, unix_ns));
            let frames = frames.unwrap_or_default();
            let median = frames.get(frames.len() / 2);
            let frame = *median.with_context(|| format!("the record of aircraft {aircraft} has no frame at {time}"))?;
            if let [first, .., last] = frames[..]
                && last.count_since(first) > MAX_CLOCK_SPREAD_FRAMES
            {
                print_warning!(
                    "warning: the hosts' wall clocks put {time} in frames {first} to {last}; using the median"
                );
            }
            explain_frame(&record, law, aircraft, frame)?
        }
        _ => bail!("expected --command ID, or --aircraft N with --frame F or --time TIME"),
    })?;
    Ok(ExitCode::SUCCESS)
}

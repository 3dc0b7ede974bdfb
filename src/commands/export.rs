//! `gerrow export`.

use std::fs::File;
use std::io::{BufWriter, ErrorKind, IsTerminal};
use std::os::fd::AsFd;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::ensure;
use gerrow_checker::{export_jsonl, export_mcap, export_named_jsonl};
use gerrow_law::Law;
use gerrow_record::AircraftName;
use gerrow_runtime::print_warning;

use super::check::{RecordArguments, find_recorded_aircraft};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Jsonl,
    Mcap,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    record: RecordArguments,
    #[arg(long, value_enum, ignore_case = true, default_value = "jsonl")]
    format: Format,
    /// Write each sample and output as an object with the law's field names, as MCAP always does
    #[arg(long)]
    named_fields: bool,
    /// Export only this aircraft
    #[arg(long, value_name = "N|TAIL_NUMBER")]
    aircraft: Option<AircraftName>,
}

pub fn run_command(arguments: Arguments, _law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let record = arguments.record.open_record()?;
    let aircraft = arguments.aircraft.map(|name| find_recorded_aircraft(&record, &name)).transpose()?;
    let aircraft = aircraft.map_or(0..record.get_aircraft_count(), |only| only..only + 1);
    // `Stdout` would search each batch for its last newline and split the write there.
    let output = File::from(std::io::stdout().as_fd().try_clone_to_owned()?);
    // With the default 64 KiB, the writer and the reader of a pipe mostly wait for each other. A file refuses this.
    let _ = rustix::pipe::fcntl_setpipe_size(&output, 1 << 20);
    let result = match arguments.format {
        Format::Jsonl if arguments.named_fields => export_named_jsonl(&record, aircraft, output),
        Format::Jsonl => export_jsonl(&record, aircraft, output),
        Format::Mcap => {
            ensure!(!output.is_terminal(), "--format mcap writes binary data; redirect standard output to a file");
            export_mcap(&record, aircraft, BufWriter::new(output))
        }
    };
    ignore_closed_pipe(
        result.map(|coverage| coverage.format_lines().iter().for_each(|line| print_warning!("warning: {line}"))),
    )?;
    Ok(ExitCode::SUCCESS)
}

/// A reader such as `head` closes its end when it has enough, which is not an error.
fn ignore_closed_pipe(result: anyhow::Result<()>) -> anyhow::Result<()> {
    result.or_else(|error| {
        let mut io_errors = error.chain().filter_map(|cause| cause.downcast_ref::<std::io::Error>());
        if io_errors.any(|cause| cause.kind() == ErrorKind::BrokenPipe) { Ok(()) } else { Err(error) }
    })
}

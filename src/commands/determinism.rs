//! `gerrow determinism`: flies the law in two processes and on several threads, and compares every frame, bit for bit.

use std::io::{BufReader, BufWriter, Read, Write};
use std::path::PathBuf;
use std::process::{Command, ExitCode, Stdio};
use std::sync::Arc;

use anyhow::Context;
use gerrow_airframe::{TraceFrame, TraceRecorder, find_concurrent_difference};
use gerrow_law::Law;
use gerrow_runtime::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// The length of the flight, at 50 frames a second
    #[arg(long, default_value_t = 30_000, value_parser = clap::value_parser!(u64).range(1..=10_000_000))]
    frames: u64,
    /// Selects the commands, the turbulence and the sensor noise
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Make the second run with another build of this program, such as one with other compiler settings
    #[arg(long, value_name = "PROGRAM")]
    against: Option<PathBuf>,
    /// Be the second run: write the trace to standard output
    #[arg(long, hide = true)]
    write_trace: bool,
}

pub fn run_command(arguments: Arguments, law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let Arguments { frames: frame_count, seed, against, write_trace } = arguments;
    let mut recorder = TraceRecorder::new(&**law, seed, write_trace)?;
    if write_trace {
        let mut writer = BufWriter::new(std::io::stdout().lock());
        (0..frame_count).try_for_each(|_| recorder.record_frame().write_to(&mut writer))?;
        writer.flush()?;
        return Ok(ExitCode::SUCCESS);
    }

    // A second process has other addresses, hash seeds and global variables, as a second channel does.
    let program = against.map_or_else(std::env::current_exe, Ok)?;
    let mut second_run = Command::new(&program)
        .args(["determinism", "--write-trace", "--frames", &frame_count.to_string(), "--seed", &seed.to_string()])
        .stdout(Stdio::piped())
        .spawn()
        .with_context(|| format!("can't start {}", program.display()))?;
    let mut trace = BufReader::new(second_run.stdout.take().context("the second run has no standard output")?);
    let failure = find_failure(&mut recorder, &mut trace, frame_count, &**law);
    second_run.kill()?;
    second_run.wait()?;

    let description = law.get_description();
    let title = format!("{} version {}", description.name, description.version);
    if let Some(failure) = failure? {
        print_line!("{title}: {failure}");
        return Ok(ExitCode::FAILURE);
    }
    if let Some(difference) = find_concurrent_difference(&**law, seed)? {
        print_line!("{title}: calls on several threads interfere: {difference}");
        print_line!("a law that works on global variables must set HAS_GLOBAL_STATE");
        return Ok(ExitCode::FAILURE);
    }
    let durations = &mut recorder.step_durations;
    durations.sort_unstable();
    print_line!("{title}: {frame_count} frames are identical in two runs");
    print_line!(
        "step time: median {:.1?}, maximum {:.1?}",
        durations[durations.len() / 2],
        durations[durations.len() - 1]
    );
    Ok(ExitCode::SUCCESS)
}

/// Describes the first frame in which the runs differ or the law fails.
fn find_failure(
    recorder: &mut TraceRecorder,
    trace: &mut impl Read,
    frame_count: u64,
    law: &dyn Law,
) -> anyhow::Result<Option<String>> {
    for frame in 0..frame_count {
        let first = recorder.record_frame();
        let second = TraceFrame::read_from(trace)
            .with_context(|| format!("can't read frame {frame} from the second run's standard output"))?;
        if let Some(difference) = first.describe_difference(&second, law) {
            return Ok(Some(format!("the runs differ in frame {frame}: {difference}")));
        }
        if let Err(error) = first.output {
            return Ok(Some(format!("in frame {frame} of both runs, {error}")));
        }
    }
    Ok(None)
}

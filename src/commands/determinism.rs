//! `gerrow determinism`: flies the law in separate processes and on several threads, and compares every frame, bit for bit.

use std::io::{BufReader, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitCode};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use gerrow_airframe::{TraceMessage, TraceRecorder, find_concurrent_difference};
use gerrow_law::Law;
use gerrow_runtime::print_line;

/// The longest silence of a run is its check on several threads: 4,000 steps, or 80 s if each takes a whole frame.
const HANG_TIMEOUT: Duration = Duration::from_secs(120);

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
    /// Be one of the runs: write the trace to the socket that is standard input
    #[arg(long, hide = true)]
    run: Option<RunKind>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum RunKind {
    First,
    Second,
    /// Begins in the middle of the first run's flight, as a restarted channel does.
    Restarted,
}

/// A child process that calls the law. Its trace has a socket of its own, since the law may print.
struct Run {
    name: &'static str,
    child: Child,
    trace: BufReader<UnixStream>,
    has_sent: bool,
}

impl Run {
    fn start_program(program: &Path, name: &'static str, arguments: &Arguments) -> anyhow::Result<Self> {
        let (trace, child_trace) = UnixStream::pair()?;
        trace.set_read_timeout(Some(HANG_TIMEOUT))?;
        let child = Command::new(program)
            .args(["determinism", "--run", name])
            .args(["--frames", &arguments.frames.to_string(), "--seed", &arguments.seed.to_string()])
            .stdin(OwnedFd::from(child_trace))
            .stdout(std::io::stderr())
            .spawn()
            .with_context(|| format!("can't start {}", program.display()))?;
        Ok(Self { name, child, trace: BufReader::new(trace), has_sent: false })
    }

    /// Returns the next message, or the description of the law's crash or hang.
    fn read_message(&mut self) -> anyhow::Result<Result<TraceMessage, String>> {
        let (name, had_sent) = (self.name, std::mem::replace(&mut self.has_sent, true));
        let error = match TraceMessage::read_from(&mut self.trace) {
            Ok(message) => return Ok(Ok(message)),
            Err(error) => error,
        };
        match error.downcast_ref().map(std::io::Error::kind) {
            Some(ErrorKind::WouldBlock) => Ok(Err(format!("the law of the {name} run hangs for {HANG_TIMEOUT:?}"))),
            Some(ErrorKind::UnexpectedEof) => {
                let status = self.child.wait()?;
                anyhow::ensure!(had_sent || status.code().is_none(), "the {name} run ended with {status} and no trace");
                Ok(Err(format!("the law ends the {name} run with {status}")))
            }
            _ => Err(error.context(format!("can't read the {name} run's trace"))),
        }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

pub fn run_command(arguments: Arguments, law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let recorder = TraceRecorder::new(&**law, arguments.seed, arguments.run == Some(RunKind::Second))?;
    if arguments.run.is_some() {
        write_trace(recorder, &arguments, &**law)?;
        return Ok(ExitCode::SUCCESS);
    }

    // A second process has other addresses, hash seeds and global variables, as a second channel does.
    let program = std::env::current_exe()?;
    let second = Run::start_program(arguments.against.as_ref().unwrap_or(&program), "second", &arguments)?;
    let runs = [Run::start_program(&program, "first", &arguments)?, second];
    let (description, mut durations) = (law.get_description(), Vec::new());
    let title = format!("{} version {}", description.name, description.version);
    if let Some(failure) = find_failure(runs, &arguments, &mut durations, &**law)? {
        print_line!("{title}: {failure}");
        return Ok(ExitCode::FAILURE);
    }
    durations.sort_unstable();
    print_line!("{title}: {} frames are identical in two runs", arguments.frames);
    print_line!(
        "step time: median {:.1?}, maximum {:.1?}",
        durations[durations.len() / 2],
        durations[durations.len() - 1]
    );
    Ok(ExitCode::SUCCESS)
}

/// Flies one run. The first and the restarted one check for state outside `State`.
fn write_trace(mut recorder: TraceRecorder, arguments: &Arguments, law: &dyn Law) -> anyhow::Result<()> {
    let mut trace = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let is_restarted = arguments.run == Some(RunKind::Restarted);
    if is_restarted {
        let TraceMessage::KeptFrames(frames) = TraceMessage::read_from(&mut trace)? else {
            anyhow::bail!("expected the first run's frames")
        };
        recorder.kept_frames = frames;
    } else {
        for _ in 0..arguments.frames {
            TraceMessage::Frame(recorder.record_frame(), recorder.step_duration).write_to(&mut trace)?;
        }
    }
    if arguments.run == Some(RunKind::Second) {
        return Ok(());
    }
    if let Some(difference) =
        recorder.find_replay_difference(|frame| TraceMessage::Replay(frame).write_to(&mut trace))?
    {
        let failure = format!("{difference}\nthe law keeps state outside `State`");
        return TraceMessage::End(Some(failure)).write_to(&mut trace);
    }
    if is_restarted {
        return TraceMessage::End(None).write_to(&mut trace);
    }
    TraceMessage::KeptFrames(recorder.kept_frames).write_to(&mut trace)?;
    TraceMessage::Threads.write_to(&mut trace)?;
    let failure = find_concurrent_difference(law, arguments.seed)?.map(|difference| {
        format!(
            "calls on several threads interfere: {difference}\na law that works on global variables must set HAS_GLOBAL_STATE"
        )
    });
    TraceMessage::End(failure).write_to(&mut trace)
}

/// Describes the first frame in which the runs differ or the law fails. `durations` gets those of the first run's frames.
fn find_failure(
    mut runs: [Run; 2],
    arguments: &Arguments,
    durations: &mut Vec<Duration>,
    law: &dyn Law,
) -> anyhow::Result<Option<String>> {
    for frame in 0..arguments.frames {
        let mut results = Vec::new();
        for run in &mut runs {
            match run.read_message()? {
                Ok(TraceMessage::Frame(result, duration)) => results.push((result, duration)),
                Ok(_) => anyhow::bail!("the {} run's trace ends before frame {frame}", run.name),
                Err(failure) => return Ok(Some(format!("in frame {frame}, {failure}"))),
            }
        }
        let ((first, duration), (second, _)) = (&results[0], &results[1]);
        if let Some(difference) = first.describe_difference(second, law) {
            return Ok(Some(format!("the runs differ in frame {frame}: {difference}")));
        }
        if let Err(error) = &first.output {
            return Ok(Some(format!("in frame {frame} of both runs, {error}")));
        }
        durations.push(*duration);
    }
    find_replay_failure(&mut runs[0], arguments)
}

/// Describes a failure of the checks that follow the flight of `run`.
fn find_replay_failure(run: &mut Run, arguments: &Arguments) -> anyhow::Result<Option<String>> {
    let mut stage = "after the flight".to_owned();
    loop {
        match run.read_message()? {
            Ok(TraceMessage::Replay(frame)) => stage = format!("when frame {frame} follows another frame"),
            Ok(TraceMessage::Threads) => stage = "on several threads".into(),
            Ok(frames @ TraceMessage::KeptFrames(_)) => {
                let mut restarted = Run::start_program(&std::env::current_exe()?, "restarted", arguments)?;
                frames.write_to(restarted.trace.get_mut())?;
                if let Some(failure) = find_replay_failure(&mut restarted, arguments)? {
                    return Ok(Some(format!("in a restarted process, {failure}")));
                }
            }
            Ok(TraceMessage::End(failure)) => return Ok(failure),
            Ok(TraceMessage::Frame(..)) => {
                anyhow::bail!("the {} run has more than {} frames", run.name, arguments.frames)
            }
            Err(failure) => return Ok(Some(format!("{stage}, {failure}"))),
        }
    }
}

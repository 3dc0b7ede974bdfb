//! Standard output and standard error.
//!
//! `println!` panics on a closed pipe or a full disk, and blocks on a stopped terminal. Neither may end a flight, stop
//! supervision or change an exit code that tells a command's outcome.

use std::io::{self, ErrorKind, Write};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

const MAX_QUEUED_LINES: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: Mutex<Option<Queue>> = Mutex::new(None);

/// Writes a line to standard output. A failure other than a closed pipe is reported on standard error.
#[macro_export]
macro_rules! print_line {
    ($($argument:tt)*) => { $crate::output::Stream::Output.print_line(format!($($argument)*)) };
}

/// Writes a line to standard error, and ignores a failure.
#[macro_export]
macro_rules! print_warning {
    ($($argument:tt)*) => { $crate::output::Stream::Error.print_line(format!($($argument)*)) };
}

#[derive(Clone, Copy)]
pub enum Stream {
    Output,
    Error,
}

impl Stream {
    pub fn print_line(self, line: String) {
        let text = line + "\n";
        if let Some(queue) = lock_queue().as_mut() {
            return queue.push_text(self, text);
        }
        self.write_text(&text);
    }

    fn write_text(self, text: &str) {
        match self {
            Self::Error => drop(io::stderr().write_all(text.as_bytes())),
            Self::Output => {
                write_result(text).unwrap_or_else(|error| Self::Error.write_text(&format!("{error}: {text}")));
            }
        }
    }
}

/// Writes text that is the whole result of a subcommand, which therefore fails with it.
///
/// A reader such as `head` closes the pipe when it has enough, which is not an error.
pub fn write_result(text: &str) -> io::Result<()> {
    write_required(text).or_else(|error| if error.kind() == ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })
}

/// Writes text that exists nowhere else, such as a new token, so a closed pipe is an error too.
pub fn write_required(text: &str) -> io::Result<()> {
    let mut output = io::stdout().lock();
    let result = output.write_all(text.as_bytes()).and_then(|()| output.flush());
    result.map_err(|error| io::Error::new(error.kind(), format!("cannot write to standard output ({error})")))
}

struct Queue {
    sender: SyncSender<(Stream, String)>,
    dropped_count: u64,
}

impl Queue {
    fn push_text(&mut self, stream: Stream, mut text: String) {
        if self.dropped_count > 0 {
            text.insert_str(0, &format!("{} lines were dropped while the output was blocked\n", self.dropped_count));
        }
        self.dropped_count = if self.sender.try_send((stream, text)).is_ok() { 0 } else { self.dropped_count + 1 };
    }
}

fn lock_queue() -> MutexGuard<'static, Option<Queue>> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// While it exists, [`print_line!`] and [`print_warning!`] never block: a thread writes their lines from a bounded
/// queue. Dropping it waits up to a second for the queue to drain.
#[must_use]
pub struct BackgroundOutput {
    /// Disconnects when the thread ends.
    completion: Receiver<()>,
}

impl BackgroundOutput {
    pub fn start() -> io::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel::<(Stream, String)>(MAX_QUEUED_LINES);
        let (completion_sender, completion) = mpsc::channel();
        std::thread::Builder::new().name("output".into()).spawn(move || {
            receiver.into_iter().for_each(|(stream, text)| stream.write_text(&text));
            drop(completion_sender);
        })?;
        *lock_queue() = Some(Queue { sender, dropped_count: 0 });
        Ok(Self { completion })
    }
}

impl Drop for BackgroundOutput {
    fn drop(&mut self) {
        *lock_queue() = None;
        let _ = self.completion.recv_timeout(FLUSH_TIMEOUT);
    }
}

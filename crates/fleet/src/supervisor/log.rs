//! The supervisor's lines, and those of its processes, each with its time.

use std::fmt::Display;
use std::io::{self, BufRead, BufReader, PipeWriter};
use std::thread::{self, JoinHandle};

use gerrow_runtime::{print_line, print_warning};
use jiff::Timestamp;

use super::output_limiter::PIPE_BYTES;

pub fn log_status(message: impl Display) {
    print_line!("{:.3} {message}", Timestamp::now());
}

pub fn log_warning(message: impl Display) {
    print_warning!("{:.3} {message}", Timestamp::now());
}

/// Returns the standard error for all children, and the thread that logs their lines until its last copy is closed. A
/// child that shared the supervisor's standard error would block with it.
pub(super) fn forward_child_output() -> io::Result<(PipeWriter, JoinHandle<()>)> {
    let (reader, writer) = io::pipe()?;
    // With a lower limit, the pipe keeps its default size.
    let _ = rustix::pipe::fcntl_setpipe_size(&writer, PIPE_BYTES);
    let lines = BufReader::new(reader).split(b'\n').map_while(Result::ok);
    let log_lines = move || lines.for_each(|line| log_warning(String::from_utf8_lossy(&line)));
    Ok((writer, thread::Builder::new().name("child-output".into()).spawn(log_lines)?))
}

//! Keeps a law or a driver that prints from blocking while its supervisor is stopped (bug 1035).
//!
//! The children's standard error is one pipe, which the supervisor reads. A write to it must block or fail once it is
//! full, and `println!` panics on a failure. So each onboard process also has a read end, and discards a large backlog.

use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags, open};
use rustix::io::{ioctl_fionread, read};
use rustix::pipe::fcntl_getpipe_size;

/// The default of `fs.pipe-max-size`.
pub const PIPE_BYTES: usize = 1 << 20;
/// The wake-ups for each system call.
const CHECK_INTERVAL_COUNT: u32 = 16;
/// The backlog may take one in this many of the pipe's bytes. Half-empty pages can fill a pipe with half of its bytes.
const BACKLOG_DIVISOR: usize = 4;

pub struct OutputLimiter {
    reader: OwnedFd,
    max_backlog_bytes: usize,
    wakeup_count: u32,
}

impl OutputLimiter {
    /// It fails unless `output` is a pipe.
    pub fn open_pipe(output: impl AsFd) -> io::Result<Self> {
        let max_backlog_bytes = fcntl_getpipe_size(&output)? / BACKLOG_DIVISOR;
        // A file description of its own, since the supervisor's reads must block.
        let path = format!("/proc/self/fd/{}", output.as_fd().as_raw_fd());
        let reader = open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
        Ok(Self { reader, max_backlog_bytes, wakeup_count: 0 })
    }

    /// Call it in each wake-up.
    pub fn limit_backlog(&mut self) {
        self.wakeup_count = (self.wakeup_count + 1) % CHECK_INTERVAL_COUNT;
        if self.wakeup_count == 0 {
            let _ = self.discard_backlog();
        }
    }

    #[cold]
    fn discard_backlog(&self) -> io::Result<()> {
        // Unlike the other calls, `poll` takes no lock that a preempted process could hold.
        if poll(&mut [PollFd::new(&self.reader, PollFlags::IN)], Some(&Timespec::default()))? == 0 {
            return Ok(());
        }
        let backlog_bytes = ioctl_fionread(&self.reader)? as usize;
        if backlog_bytes <= self.max_backlog_bytes {
            return Ok(());
        }
        let (mut buffer, mut discarded_bytes) = ([0; 8192], 0);
        while discarded_bytes < backlog_bytes
            && let Ok(byte_count @ 1..) = read(&self.reader, &mut buffer)
        {
            discarded_bytes += byte_count;
        }
        io::stderr().write_all(b"warning: output of the processes was dropped, since the supervisor did not read it\n")
    }
}

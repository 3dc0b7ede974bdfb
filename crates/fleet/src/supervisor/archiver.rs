//! The thread that copies the flight record to its archive directory.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use gerrow_record::{IncidentScanner, RecordMirror};
use gerrow_runtime::process::detach_descriptors;

use super::log::log_warning;

const COPY_INTERVAL: Duration = Duration::from_secs(2);

pub struct Archiver {
    stop: Sender<()>,
    thread: JoinHandle<()>,
}

impl Archiver {
    /// Increments `pass_count` after each pass, also a failed one.
    pub fn start_thread(mirror: RecordMirror, pass_count: Arc<AtomicU64>) -> io::Result<Self> {
        let (stop, stop_receiver) = channel();
        let copy_until_stop = move || {
            // On a frozen archive this thread outlasts SIGKILL, and must not keep the next supervisor from its lock and ports.
            // An older kernel refuses the call, and the archive works without it.
            let _ = detach_descriptors();
            let (mut is_final, mut was_failing, mut is_compared) = (false, false, false);
            let mut scanner = IncidentScanner::default();
            let mut run_pass = |is_final| {
                if !is_compared {
                    for directory in mirror.detach_diverged_records()? {
                        log_warning(format_args!(
                            "warning: the flight record lacks parts of {}, as on a stale disk; it is archived in a new directory",
                            directory.display()
                        ));
                    }
                    is_compared = true;
                }
                let marking = mirror.mark_incidents(&mut scanner);
                mirror.copy_segments(is_final).and_then(|missed_count| marking.map(|()| missed_count))
            };
            while !is_final {
                is_final = stop_receiver.recv_timeout(COPY_INTERVAL) != Err(RecvTimeoutError::Timeout);
                let result = run_pass(is_final);
                pass_count.fetch_add(1, Ordering::Release);
                match (std::mem::replace(&mut was_failing, result.is_err()), result) {
                    (false, Err(error)) => log_warning(format_args!(
                        "warning: the flight record is not being archived: {error}; free space or repair the archive's disk"
                    )),
                    (_, Ok(missed_count @ 1..)) => log_warning(format_args!(
                        "warning: {missed_count} segments of the flight record expired before they were archived"
                    )),
                    (true, Ok(_)) => log_warning("the flight record is being archived again"),
                    _ => {}
                }
            }
        };
        Ok(Self { stop, thread: std::thread::Builder::new().name("archiver".into()).spawn(copy_until_stop)? })
    }

    /// Copies the rest of a record that is no longer written.
    pub fn finish_archive(self) {
        drop(self.stop);
        let _ = self.thread.join();
    }
}

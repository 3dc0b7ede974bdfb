//! Ends a process that hangs in a user's [`DriverFactory`](gerrow_law::driver::DriverFactory).
//!
//! The supervisor detects a hang only in the event loop, and its limits are too short for a device's handshake.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{io, process, thread};

use gerrow_record::Process;

const OPEN_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the result of `open_driver`. The process exits if that takes longer than [`OPEN_TIMEOUT`].
pub(super) fn call_with_timeout<T>(aircraft: u32, name: Process, open_driver: impl FnOnce() -> T) -> io::Result<T> {
    let (sender, receiver) = mpsc::channel::<()>();
    let timer_thread = thread::Builder::new().name("open-timeout".into()).spawn(move || {
        if receiver.recv_timeout(OPEN_TIMEOUT) == Err(RecvTimeoutError::Timeout) {
            gerrow_runtime::print_warning!(
                "aircraft {aircraft}: {name} hung: its driver did not open in {OPEN_TIMEOUT:?}"
            );
            process::exit(1);
        }
    })?;
    let result = open_driver();
    drop(sender);
    let _ = timer_thread.join();
    Ok(result)
}

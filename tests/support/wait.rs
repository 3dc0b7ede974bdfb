//! The polling loop of every test on real processes.

use std::thread::sleep;
use std::time::{Duration, Instant};

/// Long enough for a busy machine; a passing test never waits for it.
const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns the first value of `probe`. `description` names the awaited condition in the message of a timeout.
#[track_caller]
pub fn wait_until<T>(description: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = probe() {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout after {TIMEOUT:?} while waiting for {description}");
        sleep(POLL_INTERVAL);
    }
}

//! Checks that drivers and their devices keep the contract of [`gerrow_law::driver`].
//!
//! The checks play the actuator processes of aircraft 0, and judge by what a [`TestRig`] observes as well as by the
//! devices' replies. They move the surface and operate devices, and they leave sequence numbers in the devices' memory, so
//! run them on a test bench, and erase that memory before a flight.

#![forbid(unsafe_code)]

mod discrete;
mod surface;

use std::io;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::ensure;
pub use discrete::check_discrete_driver;
use gerrow_law::Values;
use gerrow_law::driver::DriverFactory;
pub use surface::check_surfaces_driver;

/// For anything that a device must do. A passing check never waits this long.
const TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// How long a device is watched for something that it must not do.
const OBSERVATION_TIME: Duration = Duration::from_millis(100);

/// The devices under test, with a view of their effects that does not pass through the drivers.
pub trait TestRig {
    fn get_drivers(&self) -> &dyn DriverFactory;

    /// Cuts the devices' power and restores it. Only their durable memory survives.
    fn restart_devices(&mut self) -> io::Result<()>;

    /// Returns the output that the surface is following, if it has had one.
    fn read_output(&self) -> Option<Values>;

    /// Returns how often the device of `actuator` has physically operated.
    fn count_effects(&self, actuator: &str) -> u64;
}

/// Returns the first value of `probe`. `description` names the awaited condition in the error of a timeout.
fn wait_until<T>(description: &str, mut probe: impl FnMut() -> anyhow::Result<Option<T>>) -> anyhow::Result<T> {
    let start = Instant::now();
    loop {
        if let Some(value) = probe()? {
            return Ok(value);
        }
        ensure!(start.elapsed() < TIMEOUT, "timeout after {TIMEOUT:?} while waiting for {description}");
        sleep(POLL_INTERVAL);
    }
}

/// Returns whether `condition` holds at any poll during [`OBSERVATION_TIME`].
fn observe_condition(mut condition: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while start.elapsed() < OBSERVATION_TIME && !condition() {
        sleep(POLL_INTERVAL);
    }
    start.elapsed() < OBSERVATION_TIME || condition()
}

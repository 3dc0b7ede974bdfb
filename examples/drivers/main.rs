//! A program with its own drivers, whose devices keep the contract: deadlines and a durable memory (docs/reference/drivers.md).
//!
//! `firmware` stands for what runs in the devices, and `drivers` reaches it through Unix sockets in the directory `devices`.
//!
//! ```sh
//! cargo run --example drivers -- firmware &
//! cargo run --example drivers -- up --aircraft 1 --surface-lanes 3
//! cargo test --example drivers    # the conformance test
//! ```

#[cfg(test)]
mod conformance;
mod drivers;
mod firmware;

use std::path::Path;
use std::process::ExitCode;

fn main() -> std::io::Result<ExitCode> {
    let directory = Path::new("devices");
    if std::env::args().nth(1).is_some_and(|argument| argument == "firmware") {
        let _firmware = firmware::Firmware::start_devices(directory)?;
        loop {
            std::thread::park();
        }
    }
    Ok(gerrow::run_command_line_with_drivers(gerrow::Autopilot, drivers::SocketDrivers(directory.to_owned())))
}

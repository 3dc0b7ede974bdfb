//! The drivers of `examples/drivers`, on real processes.

#[path = "../examples/drivers/drivers.rs"]
mod drivers;
#[path = "../examples/drivers/firmware/mod.rs"]
mod firmware;
#[expect(dead_code, reason = "this file uses a part of the fleet tests' support code")]
#[path = "fleet/service.rs"]
mod service;
#[path = "support/wait.rs"]
mod wait;

use std::fs;
use std::process::{Command, ExitCode};

use drivers::SocketDrivers;
use firmware::Firmware;
use gerrow::Autopilot;
use service::{Service, export_events, run_gerrow};
use wait::wait_until;

/// Set in the environment of the program under test.
const PROGRAM_VARIABLE: &str = "GERROW_TEST_USER_DRIVERS";

fn main() -> ExitCode {
    if std::env::var_os(PROGRAM_VARIABLE).is_some() {
        return gerrow::run_command_line_with_drivers(Autopilot, SocketDrivers(".".into()));
    }
    let directory = tempfile::tempdir().unwrap();
    let read_device = |name: &str| fs::read_to_string(directory.path().join(format!("{name}.effects"))).unwrap();
    let firmware = Firmware::start_devices(directory.path()).unwrap();
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.env(PROGRAM_VARIABLE, "1").current_dir(&directory);
    command.args("up --aircraft 1 --surface-lanes 3 --listen 127.0.0.1:0 --data-directory data".split(' '));
    let service = Service::start_command(directory.path(), command);
    service.wait_until_healthy(None);
    assert_eq!([service.release_cargo("drop"), service.set_heading("turn")], ["executed"; 2]);

    drop(firmware);
    let flight_byte_count = read_device("surface").len();
    let _firmware = Firmware::start_devices(directory.path()).unwrap();
    wait_until("full throttle", || read_device("surface")[flight_byte_count..].contains(",1.0]").then_some(()));
    assert_eq!(service.wait_until_healthy(None)["setpoints"]["heading_deg"], 10.0);
    assert_eq!(service.release_cargo("drop"), "executed");
    service.stop_process();
    assert_eq!([read_device("actuator:cargo"), read_device("actuator:fuel")], ["\"drop\"\n", ""]);
    assert_eq!(
        export_events(directory.path(), "data", "executed").iter().filter(|event| event["id"] == "drop").count(),
        1
    );
    run_gerrow(directory.path(), "check data", 0);
    run_gerrow(directory.path(), "replay data", 0);
    println!("test user_drivers ... ok");
    ExitCode::SUCCESS
}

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

use std::path::Path;
use std::process::{Command, ExitCode};
use std::{fs, io};

use drivers::SocketDrivers;
use firmware::Firmware;
use gerrow::Autopilot;
use gerrow::driver::{
    DiscreteDriver, DriverFactory, EffectDeclaration, SensorDriver, SignalLayout, Slot, SurfacesDriver,
};
use service::{Service, export_events, run_gerrow};
use wait::wait_until;

/// Set in the environment of the program under test.
const PROGRAM_VARIABLE: &str = "GERROW_TEST_USER_DRIVERS";

/// The fuel actuator deletes this file as it starts, and then hangs in `open_discrete` (bug 1036).
const HANG_FILE_NAME: &str = "hang-once";

struct HangingDrivers(SocketDrivers);

impl DriverFactory for HangingDrivers {
    fn open_sensor(&self, slot: &Slot, index: usize, signals: &SignalLayout) -> io::Result<Box<dyn SensorDriver>> {
        self.0.open_sensor(slot, index, signals)
    }

    fn open_surfaces(&self, slot: &Slot, lane: usize, signals: &SignalLayout) -> io::Result<Box<dyn SurfacesDriver>> {
        self.0.open_surfaces(slot, lane, signals)
    }

    fn open_discrete(
        &self,
        slot: &Slot,
        actuator: &str,
        effects: &[EffectDeclaration],
    ) -> io::Result<Box<dyn DiscreteDriver>> {
        if actuator == "actuator:fuel" && fs::remove_file(HANG_FILE_NAME).is_ok() {
            loop {
                std::thread::park();
            }
        }
        self.0.open_discrete(slot, actuator, effects)
    }
}

fn start_service(directory: &Path) -> Service {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.env(PROGRAM_VARIABLE, "1").current_dir(directory);
    command.args("up --aircraft 1 --surface-lanes 3 --listen 127.0.0.1:0 --data-directory data".split(' '));
    Service::start_command(directory, command)
}

fn check_restart_after_hang_in_open() {
    let directory = tempfile::tempdir().unwrap();
    let _firmware = Firmware::start_devices(directory.path()).unwrap();
    fs::write(directory.path().join(HANG_FILE_NAME), "").unwrap();
    let service = start_service(directory.path());
    service.wait_for_output("actuator:fuel hung: its driver did not open");
    service.wait_until_healthy(None);
    service.stop_process();
}

fn main() -> ExitCode {
    if std::env::var_os(PROGRAM_VARIABLE).is_some() {
        return gerrow::run_command_line_with_drivers(Autopilot, HangingDrivers(SocketDrivers(".".into())));
    }
    let directory = tempfile::tempdir().unwrap();
    let read_device = |name: &str| fs::read_to_string(directory.path().join(format!("{name}.effects"))).unwrap();
    let firmware = Firmware::start_devices(directory.path()).unwrap();
    let service = start_service(directory.path());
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
    check_restart_after_hang_in_open();
    println!("test user_drivers ... ok");
    ExitCode::SUCCESS
}

//! A program with its own drivers, on real processes. Its devices are files in the working directory.

#[expect(dead_code, reason = "this file uses a part of the fleet tests' support code")]
#[path = "fleet/service.rs"]
mod service;
#[path = "support/wait.rs"]
mod wait;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixDatagram;
use std::process::{Command, ExitCode};

use gerrow::driver::*;
use gerrow::{Autopilot, Frame, Sequence, Values};
use service::{Service, export_events, run_gerrow};
use wait::wait_until;

/// Set in the environment of the program under test.
const PROGRAM_VARIABLE: &str = "GERROW_TEST_USER_DRIVERS";

struct FileDevices;

impl DriverFactory for FileDevices {
    fn open_sensor(&self, _: u32, _: usize) -> io::Result<Box<dyn SensorDriver>> {
        Ok(Box::new(ConstantSensor))
    }

    fn open_surfaces(&self, aircraft: u32, lane: usize) -> io::Result<Box<dyn SurfacesDriver>> {
        Ok(Box::new(Servo(File::create(format!("{aircraft}-lane:{lane}"))?)))
    }

    fn open_discrete(&self, aircraft: u32, actuator: &str) -> io::Result<Box<dyn DiscreteDriver>> {
        let (log, (sender, receiver)) = (File::create(format!("{aircraft}-{actuator}"))?, UnixDatagram::pair()?);
        receiver.set_nonblocking(true)?;
        Ok(Box::new(Valve { log, sender, receiver, executions: BTreeMap::new(), mark: None }))
    }
}

/// Level flight at 20 m/s below the initial airspeed.
struct ConstantSensor;

impl SensorDriver for ConstantSensor {
    fn read_values(&self, _: Frame) -> Option<Values> {
        Some([3000.0, 90.0, 130.0, 0.0, 0.0, 0.0, 0.0, 0.0].into_iter().collect())
    }
}

struct Servo(File);

impl SurfacesDriver for Servo {
    fn send_actuation(&mut self, actuation: &SurfacesActuation) {
        writeln!(self.0, "throttle {}", actuation.output[2]).unwrap();
    }

    fn send_request(&mut self, _: &gerrow_law::driver::SurfaceRequest) {}

    fn receive_report(&mut self) -> Option<gerrow_law::driver::SurfaceReport> {
        None
    }
}

/// It acts inside the call, so no actuation is ever in flight, and one fencing token is enough.
struct Valve {
    log: File,
    sender: UnixDatagram,
    receiver: UnixDatagram,
    executions: BTreeMap<Sequence, ExecutionStatus>,
    mark: Option<Mark>,
}

impl AsFd for Valve {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.receiver.as_fd()
    }
}

impl DiscreteDriver for Valve {
    fn send_request(&mut self, request: &DiscreteRequest) {
        if let DiscreteOperation::Execute(DiscreteActuation { command_id, bound_frame, .. }) = &request.operation {
            self.executions.entry(request.sequence).or_insert_with(|| {
                writeln!(self.log, "{command_id}").unwrap();
                ExecutionStatus::Executed { bound_frame: *bound_frame, executed_frame: *bound_frame }
            });
        }
        let status = self.executions.get(&request.sequence).copied().unwrap_or(ExecutionStatus::NotExecuted);
        self.mark = self.mark.max(match &request.operation {
            DiscreteOperation::Execute(actuation) => {
                Some(Mark { sequence: request.sequence, digest: actuation.digest })
            }
            DiscreteOperation::Mark(closure) => closure.map(|closure| closure.mark),
            DiscreteOperation::Query { .. } => None,
        });
        let reply = DiscreteReply { id: request.id, status, fencing_token: 0, mark: self.mark };
        self.sender.send(&serde_json::to_vec(&reply).unwrap()).unwrap();
    }

    fn receive_reply(&mut self) -> Option<DiscreteReply> {
        let mut buffer = [0; 1024];
        let byte_count = self.receiver.recv(&mut buffer).ok()?;
        Some(serde_json::from_slice(&buffer[..byte_count]).unwrap())
    }
}

fn main() -> ExitCode {
    if std::env::var_os(PROGRAM_VARIABLE).is_some() {
        return gerrow::run_command_line_with_drivers(Autopilot, FileDevices);
    }
    let directory = tempfile::tempdir().unwrap();
    let read_device = |name: &str| fs::read_to_string(directory.path().join(name)).unwrap();
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.env(PROGRAM_VARIABLE, "1").current_dir(&directory);
    command.args("up --aircraft 1 --surface-lanes 3 --listen 127.0.0.1:0 --data-directory data".split(' '));
    let service = Service::start_command(directory.path(), command);
    service.wait_until_healthy(None);
    for _ in 0..2 {
        assert_eq!(service.release_cargo("drop"), "executed");
    }
    for lane in 0..3 {
        wait_until("full throttle", || read_device(&format!("0-lane:{lane}")).contains("throttle 1\n").then_some(()));
    }
    service.stop_process();
    assert_eq!([read_device("0-actuator:cargo"), read_device("0-actuator:fuel")], ["drop\n", ""]);
    assert_eq!(export_events(directory.path(), "data", "executed").len(), 1);
    run_gerrow(directory.path(), "check data", 0);
    run_gerrow(directory.path(), "replay data", 0);
    println!("test user_drivers ... ok");
    ExitCode::SUCCESS
}

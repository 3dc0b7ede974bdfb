//! Shows that the conformance test fails each of these devices once it lacks a deadline, a fence, a timeout or a durable memory.

use std::cell::Cell;
use std::os::fd::{AsFd, BorrowedFd};
use std::rc::Rc;
use std::{fs, io};

use gerrow::conformance::{TestRig, check_discrete_driver, check_surfaces_driver};
use gerrow::driver::*;
use gerrow::{FRAME_NS, Sequence, Values, create_reference_law};

use super::Rig;
use crate::firmware::{LANE_COUNT, read_clock_ns};

#[derive(Clone, Copy, PartialEq)]
enum Defect {
    Deadline,
    Fence,
    Memory,
    /// Only a closure writes the memory.
    LateWrite,
    /// A discrete device writes its memory after the effect, before it confirms.
    EarlyEffect,
    /// A discrete device reports `Failed` for an effect that it had not confirmed at a power cut.
    FalseFailure,
    /// The surface holds an output for 10 more frames.
    Timeout,
}

/// What the drivers have passed on.
#[derive(Default)]
struct Traffic {
    has_closure: Cell<bool>,
    last_sent: Cell<Sequence>,
    last_confirmed: Cell<Sequence>,
    was_interrupted: Cell<bool>,
}

struct DefectiveRig(Rig, Defect, Rc<Traffic>);

impl TestRig for DefectiveRig {
    fn get_drivers(&self) -> &dyn DriverFactory {
        self
    }

    fn restart_devices(&mut self) -> io::Result<()> {
        self.0.firmware = None;
        self.2.was_interrupted.set(self.2.last_sent > self.2.last_confirmed);
        let is_memory_lost = match self.1 {
            Defect::LateWrite => !self.2.has_closure.get(),
            Defect::EarlyEffect => self.2.was_interrupted.get(),
            defect => defect == Defect::Memory,
        };
        if is_memory_lost {
            fs::remove_dir_all(&self.0.directory)?;
        }
        self.0.restart_devices()
    }

    fn read_output(&self) -> Option<Values> {
        self.0.read_output()
    }

    fn count_releases(&self) -> u64 {
        self.0.count_releases()
    }
}

impl DriverFactory for DefectiveRig {
    fn open_sensor(&self, aircraft: u32, sensor_index: usize) -> io::Result<Box<dyn SensorDriver>> {
        self.0.drivers.open_sensor(aircraft, sensor_index)
    }

    fn open_surfaces(&self, aircraft: u32, lane: usize) -> io::Result<Box<dyn SurfacesDriver>> {
        Ok(Box::new(Defective {
            driver: self.0.drivers.open_surfaces(aircraft, lane)?,
            defect: self.1,
            lane,
            token: 0,
            traffic: self.2.clone(),
        }))
    }

    fn open_discrete(&self, aircraft: u32, actuator: &str) -> io::Result<Box<dyn DiscreteDriver>> {
        Ok(Box::new(Defective {
            driver: self.0.drivers.open_discrete(aircraft, actuator)?,
            defect: self.1,
            lane: 0,
            token: 0,
            traffic: self.2.clone(),
        }))
    }
}

/// Makes a check of the device pass whatever was sent.
struct Defective<D> {
    driver: D,
    defect: Defect,
    lane: usize,
    /// The device's current one.
    token: u64,
    traffic: Rc<Traffic>,
}

impl<D> Defective<D> {
    fn apply_defect(&self, fencing_token: &mut u64, deadline_ns: &mut i64) {
        match self.defect {
            Defect::Deadline => *deadline_ns += 50 * FRAME_NS,
            Defect::Fence => *fencing_token = self.token,
            Defect::Timeout if *deadline_ns > read_clock_ns() => *deadline_ns += 10 * FRAME_NS,
            Defect::Memory | Defect::LateWrite | Defect::EarlyEffect | Defect::FalseFailure | Defect::Timeout => {}
        }
    }
}

impl SurfacesDriver for Defective<Box<dyn SurfacesDriver>> {
    fn send_actuation(&mut self, actuation: &SurfacesActuation) {
        let mut actuation = actuation.clone();
        self.apply_defect(&mut actuation.fencing_token, &mut actuation.deadline_ns);
        self.driver.send_actuation(&actuation);
    }

    fn send_request(&mut self, request: &SurfaceRequest) {
        self.traffic.has_closure.update(|has_closure| has_closure || request.closure.is_some());
        self.driver.send_request(request);
    }

    fn receive_report(&mut self) -> Option<SurfaceReport> {
        let report = self.driver.receive_report()?;
        self.token = report.grants[self.lane].map_or(0, |grant| grant.fencing_token);
        Some(report)
    }
}

impl AsFd for Defective<Box<dyn DiscreteDriver>> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.driver.as_fd()
    }
}

impl DiscreteDriver for Defective<Box<dyn DiscreteDriver>> {
    fn send_request(&mut self, request: &DiscreteRequest) {
        let mut request = request.clone();
        if let DiscreteOperation::Execute(actuation) = &mut request.operation {
            self.traffic.last_sent.update(|sequence| sequence.max(request.sequence));
            self.apply_defect(&mut actuation.fencing_token, &mut actuation.deadline_ns);
        }
        self.traffic
            .has_closure
            .update(|has_closure| has_closure || matches!(request.operation, DiscreteOperation::Mark(Some(_))));
        self.driver.send_request(&request);
    }

    fn receive_reply(&mut self) -> Option<DiscreteReply> {
        let mut reply = self.driver.receive_reply()?;
        if self.defect == Defect::FalseFailure && self.traffic.was_interrupted.get() {
            reply.status = ExecutionStatus::Failed;
        }
        if matches!(reply.status, ExecutionStatus::Executed { .. }) {
            self.traffic.last_confirmed.set(self.traffic.last_sent.get());
        }
        self.token = reply.fencing_token;
        Some(reply)
    }
}

#[test]
fn each_defect_fails_with_the_name_of_its_rule() {
    let law = create_reference_law();
    for (defect, rule) in [
        (Defect::Deadline, "deadline:"),
        (Defect::Fence, "fence:"),
        (Defect::Memory, "durable memory:"),
        (Defect::LateWrite, "durable memory:"),
    ] {
        let surface_result = check_surfaces_driver(
            &mut DefectiveRig(Rig::new(), defect, Rc::default()),
            law.get_description(),
            LANE_COUNT,
        );
        for result in [surface_result, check_discrete_driver(&mut DefectiveRig(Rig::new(), defect, Rc::default()))] {
            assert!(result.as_ref().is_err_and(|error| error.to_string().starts_with(rule)), "{rule} {result:?}");
        }
    }
}

#[test]
fn surface_that_holds_an_output_too_long_fails() {
    let mut rig = DefectiveRig(Rig::new(), Defect::Timeout, Rc::default());
    let result = check_surfaces_driver(&mut rig, create_reference_law().get_description(), LANE_COUNT);
    assert!(
        result.as_ref().is_err_and(|error| error.to_string().starts_with("timeout: the safe output came")),
        "{result:?}"
    );
}

#[test]
fn device_that_moves_before_it_writes_its_memory_fails() {
    let error = check_discrete_driver(&mut DefectiveRig(Rig::new(), Defect::EarlyEffect, Rc::default())).unwrap_err();
    assert!(error.to_string().contains("power cut during its effect"), "{error:#}");
}

#[test]
fn device_that_reports_an_interrupted_effect_as_failed_fails() {
    let error = check_discrete_driver(&mut DefectiveRig(Rig::new(), Defect::FalseFailure, Rc::default())).unwrap_err();
    assert!(error.to_string().contains("is Failed after a power cut"), "{error:#}");
}

//! Shows that the conformance test fails this surface once it lacks a deadline, a fence, a timeout or a durable memory.

use std::cell::Cell;
use std::rc::Rc;
use std::{fs, io};

use gerrow::conformance::{TestRig, check_surfaces_driver};
use gerrow::driver::*;
use gerrow::{FRAME_NS, Values, create_reference_law};

use super::Rig;
use crate::firmware::{LANE_COUNT, read_clock_ns};

#[derive(Clone, Copy, PartialEq)]
enum Defect {
    Deadline,
    Fence,
    Memory,
    /// Only a closure writes the memory.
    LateWrite,
    /// The surface holds an output for 10 more frames.
    Timeout,
    /// It never reports its mark as unproven.
    ProvenMark,
}

/// What the drivers have passed on.
#[derive(Default)]
struct Traffic {
    has_closure: Cell<bool>,
}

struct DefectiveRig(Rig, Defect, Rc<Traffic>);

impl TestRig for DefectiveRig {
    fn get_drivers(&self) -> &dyn DriverFactory {
        self
    }

    fn restart_devices(&mut self) -> io::Result<()> {
        self.0.firmware = None;
        let is_memory_lost = match self.1 {
            Defect::LateWrite => !self.2.has_closure.get(),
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

    fn count_effects(&self, actuator: &str) -> u64 {
        self.0.count_effects(actuator)
    }
}

impl DriverFactory for DefectiveRig {
    fn open_sensor(
        &self,
        slot: &Slot,
        sensor_index: usize,
        signals: &SignalLayout,
    ) -> io::Result<Box<dyn SensorDriver>> {
        self.0.drivers.open_sensor(slot, sensor_index, signals)
    }

    fn open_surfaces(&self, slot: &Slot, lane: usize, signals: &SignalLayout) -> io::Result<Box<dyn SurfacesDriver>> {
        Ok(Box::new(Defective {
            driver: self.0.drivers.open_surfaces(slot, lane, signals)?,
            defect: self.1,
            lane,
            token: 0,
            traffic: self.2.clone(),
        }))
    }

    fn open_discrete(
        &self,
        slot: &Slot,
        actuator: &str,
        effects: &[EffectDeclaration],
    ) -> io::Result<Box<dyn DiscreteDriver>> {
        self.0.drivers.open_discrete(slot, actuator, effects)
    }
}

/// Makes a check of the device pass whatever was sent.
struct Defective {
    driver: Box<dyn SurfacesDriver>,
    defect: Defect,
    lane: usize,
    /// The device's current one.
    token: u64,
    traffic: Rc<Traffic>,
}

impl Defective {
    fn apply_defect(&self, fencing_token: &mut u64, deadline_ns: &mut i64) {
        match self.defect {
            Defect::Deadline => *deadline_ns += 50 * FRAME_NS,
            Defect::Fence => *fencing_token = self.token,
            Defect::Timeout if *deadline_ns > read_clock_ns() => *deadline_ns += 10 * FRAME_NS,
            Defect::Memory | Defect::LateWrite | Defect::Timeout | Defect::ProvenMark => {}
        }
    }
}

impl SurfacesDriver for Defective {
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
        let mut report = self.driver.receive_report()?;
        report.is_mark_unproven &= self.defect != Defect::ProvenMark;
        self.token = report.grants[self.lane].map_or(0, |grant| grant.fencing_token);
        Some(report)
    }
}

#[test]
fn each_defect_fails_with_the_name_of_its_rule() {
    let law = create_reference_law();
    for (defect, rule) in [
        (Defect::Deadline, "deadline:"),
        (Defect::Fence, "fence:"),
        (Defect::ProvenMark, "mark:"),
        (Defect::Memory, "durable memory:"),
        (Defect::LateWrite, "durable memory:"),
    ] {
        let result = check_surfaces_driver(
            &mut DefectiveRig(Rig::new(), defect, Rc::default()),
            law.get_description(),
            LANE_COUNT,
        );
        assert!(result.as_ref().is_err_and(|error| error.to_string().starts_with(rule)), "{rule} {result:?}");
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

"""`check_discrete_driver` passes a device that forgets an execution at a power cut, and so releases twice.

Steps: build a program with a device like examples/drivers/firmware/valve.rs that writes its memory at a closure, and
not at an execution. Run `gerrow::conformance::check_discrete_driver`. Then show the defect on a new device: execute
sequence number 1, cut the power, and execute it again. With --control, the device does not write its memory at a
closure either. The first argument is unused; the program is built from GERROW_URL.

Promise: DRV-1, devices "start a sequence number once, across a power cut; `gerrow::conformance` tests that".

The cause and the fix are in journal/bug-093-conformance-misses-volatile-execution.md.
"""

from engineer_tools import IS_CONTROL, build_user_crate, create_temporary_directory, require_setup, run_tool

from fleet import run_main

SOURCE = r"""
use std::collections::{BTreeMap, VecDeque};
use std::os::fd::{AsFd, BorrowedFd};
use std::{cell::RefCell, fs::File, io, rc::Rc};
use gerrow::conformance::{TestRig, check_discrete_driver};
use gerrow::{Digest, Frame, Sequence, Values, driver::*};

const WRITES_AT_CLOSURE: bool = %s;

#[derive(Clone, Default)]
struct Memory { executions: BTreeMap<Sequence, ExecutionStatus>, mark: Option<Mark> }

#[derive(Default)]
struct Device { ram: Memory, flash: Memory, fencing_token: u64, last_query: Option<RequestId>, release_count: u64 }

fn read_clock_ns() -> i64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

impl Device {
    fn handle_request(&mut self, DiscreteRequest { id, sequence, operation }: DiscreteRequest) -> DiscreteReply {
        match operation {
            DiscreteOperation::Query { .. }
                if self.last_query.is_none_or(|last| last.boot != id.boot || last.number < id.number) =>
            {
                (self.fencing_token, self.last_query) = (self.fencing_token + 1, Some(id));
            }
            DiscreteOperation::Execute(actuation) if actuation.fencing_token == self.fencing_token => {
                self.fencing_token += 1;
                let is_new = self.ram.executions.range(sequence..).next().is_none();
                if let Some(frame) = actuation.find_execution_frame(read_clock_ns()).filter(|_| is_new) {
                    let (bound_frame, executed_frame) = (actuation.bound_frame, frame.max(actuation.bound_frame));
                    // The defect: `flash` is not written here.
                    self.ram.executions.insert(sequence, ExecutionStatus::Executed { bound_frame, executed_frame });
                    self.ram.mark = self.ram.mark.max(Some(Mark { sequence, digest: actuation.digest }));
                    self.release_count += 1;
                }
            }
            DiscreteOperation::Mark(Some(closure))
                if closure.fencing_token == self.fencing_token && read_clock_ns() < closure.deadline_ns =>
            {
                self.ram.mark = self.ram.mark.max(Some(closure.mark));
                if WRITES_AT_CLOSURE { self.flash = self.ram.clone(); }
            }
            _ => {}
        }
        let status = self.ram.executions.get(&sequence).copied().unwrap_or(ExecutionStatus::NotExecuted);
        DiscreteReply { id, status, fencing_token: self.fencing_token, mark: self.ram.mark, is_mark_unproven: false }
    }
}

#[derive(Default)]
struct Rig(Rc<RefCell<Device>>);
struct Driver(Rc<RefCell<Device>>, VecDeque<DiscreteReply>, File);

impl AsFd for Driver { fn as_fd(&self) -> BorrowedFd<'_> { self.2.as_fd() } }
impl DiscreteDriver for Driver {
    fn send_request(&mut self, request: &DiscreteRequest) { self.1.push_back(self.0.borrow_mut().handle_request(request.clone())); }
    fn receive_reply(&mut self) -> Option<DiscreteReply> { self.1.pop_front() }
}
impl DriverFactory for Rig {
    fn open_sensor(&self, _: u32, _: usize) -> io::Result<Box<dyn SensorDriver>> { Err(io::ErrorKind::Unsupported.into()) }
    fn open_surfaces(&self, _: u32, _: usize) -> io::Result<Box<dyn SurfacesDriver>> { Err(io::ErrorKind::Unsupported.into()) }
    fn open_discrete(&self, _: u32, _: &str) -> io::Result<Box<dyn DiscreteDriver>> {
        Ok(Box::new(Driver(self.0.clone(), VecDeque::new(), File::open("/dev/null")?)))
    }
}
impl TestRig for Rig {
    fn get_drivers(&self) -> &dyn DriverFactory { self }
    fn restart_devices(&mut self) -> io::Result<()> {
        let device = &mut *self.0.borrow_mut();
        (device.ram, device.last_query, device.fencing_token) = (device.flash.clone(), None, read_clock_ns() as u64);
        Ok(())
    }
    fn read_output(&self) -> Option<Values> { None }
    fn count_releases(&self) -> u64 { self.0.borrow().release_count }
}

fn main() {
    println!("conformance: {:?}", check_discrete_driver(&mut Rig::default()).map_err(|error| format!("{error:#}")));
    let mut rig = Rig::default();
    for number in 0..2 {
        let actuation = DiscreteActuation {
            fencing_token: rig.0.borrow().fencing_token, digest: Digest([1; 16]), command_id: "drop".into(),
            action: "release-cargo".into(), bound_frame: Frame(10), last_frame: Frame(15), deadline_ns: read_clock_ns() + 100_000_000,
        };
        let (id, operation) = (RequestId { boot: [0; 8], number }, DiscreteOperation::Execute(actuation));
        rig.0.borrow_mut().handle_request(DiscreteRequest { id, sequence: Sequence(1), operation });
        rig.restart_devices().unwrap();
    }
    println!("releases of one sequence number: {}", rig.count_releases());
}
""" % ("false" if IS_CONTROL else "true")  # noqa: E501


def test_conformance(_):
    with create_temporary_directory() as directory:
        output = run_tool(build_user_crate(directory, "volatile-device", {"src/main.rs": SOURCE})).stdout
    print(output, end="")
    require_setup("releases of one sequence number: 2" in output, "the device does not have the intended defect")
    return "the conformance test passed a device that releases twice across a power cut" if "Ok(())" in output else None


run_main(test_conformance)

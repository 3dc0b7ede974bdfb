//! The check of a discrete device passes both valid ways to store its memory, and fails a device that breaks any one rule.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, Stdin};
use std::os::fd::{AsFd, BorrowedFd};
use std::rc::Rc;

use gerrow_conformance::{TestRig, check_discrete_driver};
use gerrow_devices::{DeviceMemory, DiscreteDevice, EffectResult, MemoryFreshness};
use gerrow_law::discrete::{DiscreteOperation, ExecutionStatus};
use gerrow_law::driver::*;
use gerrow_law::{MemoryId, Sequence, SlotVersion, Values};
use gerrow_runtime::clock::read_monotonic_ns;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Design {
    /// Valid: it writes before each effect and reply, and keeps its memory ID.
    WriteAhead,
    /// Valid: it writes after it has replied, and draws a new memory ID at each start.
    WriteBehind,
    WriteBehindWithSameId,
    WriteBehindWithProvenMark,
    IgnoresDeadline,
    IgnoresRaiseDeadline,
    IgnoresMemoryId,
    IgnoresSlotVersion,
    IgnoresInvalidation,
    InvalidatesEarlierCommands,
    DeniesOtherMemories,
    DeniesEvictedCommands,
    KeepsFewOutcomes,
    RepeatsEffect,
    ConfirmsWithoutEffect,
    ConfirmsBeforeWrite,
    MovesBeforeWrite,
    FailsInterruptedEffect,
    ForgetsRaisedMark,
    ProvesMarkByAnyRaise,
}

use Design::*;

struct Valve {
    design: Design,
    device: DiscreteDevice,
    disk: Option<DeviceMemory>,
    effect_count: u64,
    /// The device ends an effect when its reply is read, so a power cut can interrupt it.
    unanswered: VecDeque<DiscreteRequest>,
}

impl Valve {
    fn writes_behind(&self) -> bool {
        matches!(self.design, WriteBehind | WriteBehindWithSameId | WriteBehindWithProvenMark)
    }

    fn write_memory(&mut self) {
        let memory = self.disk.insert(self.device.get_memory().clone());
        self.device.handle_synced(memory);
    }

    fn handle_request(&mut self, mut request: DiscreteRequest) {
        if self.writes_behind() {
            self.write_memory();
        }
        match (self.design, &mut request.operation) {
            (IgnoresDeadline, DiscreteOperation::Execute(actuation)) => actuation.deadline_ns = i64::MAX,
            (IgnoresRaiseDeadline, DiscreteOperation::RaiseMark { deadline_ns, .. }) => *deadline_ns = i64::MAX,
            (IgnoresMemoryId, _) | (ProvesMarkByAnyRaise, DiscreteOperation::RaiseMark { .. }) => {
                request.memory_id = self.device.get_memory().memory_id
            }
            (IgnoresSlotVersion, _) => request.slot_version = SlotVersion(0),
            (IgnoresInvalidation, operation @ DiscreteOperation::Invalidate) => *operation = DiscreteOperation::Query,
            (InvalidatesEarlierCommands, DiscreteOperation::Invalidate) => {
                for sequence in (1..request.sequence.0).map(Sequence) {
                    _ = self.device.handle_request(&DiscreteRequest { sequence, ..request.clone() }, 0);
                }
            }
            (RepeatsEffect, DiscreteOperation::Execute(_)) => {
                self.effect_count += u64::from(self.device.get_memory().find_outcome(request.sequence).is_some())
            }
            _ => {}
        }
        if self.device.handle_request(&request, read_monotonic_ns()).is_some() {
            if !self.writes_behind() && self.design != MovesBeforeWrite {
                self.write_memory();
            }
            self.effect_count += u64::from(self.design != ConfirmsWithoutEffect);
        }
        self.unanswered.push_back(request);
    }

    fn create_reply(&mut self) -> Option<DiscreteReply> {
        let request = self.unanswered.pop_front()?;
        if let DiscreteOperation::Execute(actuation) = &request.operation {
            self.device.finish_effect(EffectResult::Applied(actuation.bound_frame));
        }
        match (self.design, &request.operation) {
            (ConfirmsBeforeWrite, DiscreteOperation::Execute(_))
            | (ForgetsRaisedMark, DiscreteOperation::RaiseMark { .. }) => {
                self.device.handle_synced(&self.device.get_memory().clone())
            }
            _ if self.writes_behind() => {}
            _ => self.write_memory(),
        }
        let mut reply = self.device.create_reply(&request);
        let is_old = request.sequence.0 + 16 < self.device.get_memory().settled_through.0;
        reply.status = match (self.design, reply.status) {
            (DeniesOtherMemories, ExecutionStatus::Unknown) | (DeniesEvictedCommands, ExecutionStatus::Evicted) => {
                ExecutionStatus::Invalidated
            }
            (FailsInterruptedEffect, ExecutionStatus::Unknown) if request.memory_id == reply.memory_id => {
                ExecutionStatus::Failed
            }
            (KeepsFewOutcomes, ExecutionStatus::Executed { .. }) if is_old => ExecutionStatus::Evicted,
            (_, status) => status,
        };
        Some(reply)
    }
}

/// The rig, the factory and the driver. The check never waits on the descriptor.
struct Handle(Rc<RefCell<Valve>>, Stdin);

impl TestRig for Handle {
    fn get_drivers(&self) -> &dyn DriverFactory {
        self
    }

    fn restart_devices(&mut self) -> io::Result<()> {
        let valve = &mut *self.0.borrow_mut();
        let new_id = MemoryId([valve.device.get_memory().memory_id.0[0] + 1; 8]);
        let mut stored = valve.disk.clone();
        stored
            .iter_mut()
            .filter(|_| valve.design == WriteBehindWithProvenMark)
            .for_each(|memory| memory.memory_id = new_id);
        let freshness = if valve.design == WriteBehind { MemoryFreshness::Unproven } else { MemoryFreshness::Current };
        valve.device = DiscreteDevice::start(stored, freshness, new_id);
        valve.unanswered.clear();
        Ok(())
    }

    fn read_output(&self) -> Option<Values> {
        None
    }

    fn count_effects(&self, _: &str) -> u64 {
        self.0.borrow().effect_count
    }
}

impl DriverFactory for Handle {
    fn open_sensor(&self, _: &Slot, _: usize, _: &SignalLayout) -> io::Result<Box<dyn SensorDriver>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn open_surfaces(&self, _: &Slot, _: usize, _: &SignalLayout) -> io::Result<Box<dyn SurfacesDriver>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn open_discrete(&self, _: &Slot, _: &str, _: &[EffectDeclaration]) -> io::Result<Box<dyn DiscreteDriver>> {
        Ok(Box::new(Self(self.0.clone(), io::stdin())))
    }
}

impl AsFd for Handle {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.1.as_fd()
    }
}

impl DiscreteDriver for Handle {
    fn send_request(&mut self, request: &DiscreteRequest) {
        self.0.borrow_mut().handle_request(request.clone());
    }

    fn receive_reply(&mut self) -> Option<DiscreteReply> {
        self.0.borrow_mut().create_reply()
    }
}

fn check_design(design: Design) -> anyhow::Result<()> {
    let device = DiscreteDevice::start(None, MemoryFreshness::Unproven, MemoryId([1; 8]));
    let valve = Valve { design, device, disk: None, effect_count: 0, unanswered: VecDeque::new() };
    let effect = EffectDeclaration { name: "release-cargo".to_owned(), arguments: SignalLayout::default() };
    check_discrete_driver(
        &mut Handle(Rc::new(valve.into()), io::stdin()),
        "actuator:cargo",
        &effect,
        &Values::default(),
    )
}

#[test]
fn both_valid_designs_pass() -> anyhow::Result<()> {
    [WriteAhead, WriteBehind].into_iter().try_for_each(check_design)
}

#[test]
fn each_defect_fails_with_the_name_of_its_rule() {
    let cases = [
        (WriteBehindWithSameId, "durable memory: an invalidation"),
        (WriteBehindWithProvenMark, "is called proven after a power cut"),
        (IgnoresDeadline, "deadline: a late actuation"),
        (IgnoresRaiseDeadline, "deadline: a late request"),
        (IgnoresMemoryId, "memory ID: another memory's command"),
        (IgnoresSlotVersion, "slot version:"),
        (IgnoresInvalidation, "invalidation:"),
        (InvalidatesEarlierCommands, "invalidation:"),
        (DeniesOtherMemories, "memory ID: another memory can't"),
        (DeniesEvictedCommands, "eviction: an old execution is Invalidated"),
        (KeepsFewOutcomes, "eviction: the last 64"),
        (RepeatsEffect, "sequence number 20 has operated the device"),
        (ConfirmsWithoutEffect, "there are 0 effects"),
        (ConfirmsBeforeWrite, "durable memory: a confirmed execution"),
        (MovesBeforeWrite, "is Executable after a power cut during its effect"),
        (FailsInterruptedEffect, "is Failed after a power cut during its effect"),
        (ForgetsRaisedMark, "durable memory: the raised mark"),
        (ProvesMarkByAnyRaise, "mark: is_mark_proven is true"),
    ];
    std::thread::scope(|scope| {
        for (design, expected) in cases {
            scope.spawn(move || {
                let error = format!("{:#}", check_design(design).expect_err(expected));
                assert!(error.contains(expected), "{design:?} fails with: {error}");
            });
        }
    });
}

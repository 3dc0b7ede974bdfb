//! The rules of a discrete device (P2, P3).
//!
//! After a power cut a device may keep its memory ID or draw a new one. The checks accept both, and hold it to its choice.

use anyhow::{Context, ensure};
use gerrow_law::discrete::{
    DiscreteActuation, DiscreteOperation, DiscreteReply, DiscreteRequest, ExecutionStatus, RequestId,
};
use gerrow_law::driver::{DiscreteDriver, EffectDeclaration, Slot};
use gerrow_law::{ChainRecordId, Digest, FRAME_NS, Frame, MemoryId, Sequence, SlotVersion, Values};
use gerrow_runtime::clock::read_monotonic_ns;

use crate::{TestRig, observe_condition, wait_until};

const BOUND_FRAME: Frame = Frame(1000);
const WINDOW_FRAMES: u64 = 5;
const TIMELY_NS: i64 = WINDOW_FRAMES as i64 * FRAME_NS;
const LATE_NS: i64 = 0;
/// The outcomes that a device must list.
const OUTCOME_COUNT: u64 = 64;

/// The memory that a command names, and its sequence number.
type Command = (MemoryId, u64);

/// Returns the first rule that the driver of `actuator` or its device breaks. The device's memory must be empty.
///
/// The device performs `effect` with `arguments` about 70 times.
pub fn check_discrete_driver(
    rig: &mut dyn TestRig,
    actuator: &str,
    effect: &EffectDeclaration,
    arguments: &Values,
) -> anyhow::Result<()> {
    let id = RequestId { boot: rand::random(), number: 0 };
    let (slot_version, memory_id) = (SlotVersion(0), MemoryId::NONE);
    let mut bench = Bench { rig, actuator, effect, arguments, driver: None, id, slot_version, memory_id };
    bench.read_memory_id()?;
    bench.check_admission()?;
    bench.check_invalidation()?;
    bench.check_execution()?;
    bench.check_mark()?;
    bench.check_slot_version()?;
    bench.check_eviction()?;
    bench.check_interrupted_effect()
}

fn create_record(sequence: u64) -> ChainRecordId {
    ChainRecordId { sequence: Sequence(sequence), digest: Digest([sequence as u8; 16]) }
}

/// Plays the actuator.
struct Bench<'a> {
    rig: &'a mut dyn TestRig,
    actuator: &'a str,
    effect: &'a EffectDeclaration,
    arguments: &'a Values,
    /// Opened at the first request after each power cut.
    driver: Option<Box<dyn DiscreteDriver>>,
    id: RequestId,
    slot_version: SlotVersion,
    memory_id: MemoryId,
}

/// The rules, in the order of their sequence numbers.
impl Bench<'_> {
    fn check_admission(&mut self) -> anyhow::Result<()> {
        let (command, foreign) = ((self.memory_id, 10), (MemoryId(rand::random()), 10));
        ensure!(!self.query_device(command)?.is_mark_proven, "mark: a blank device calls its mark proven");
        self.expect_no_effect(command, LATE_NS).context("deadline: a late actuation must be discarded")?;
        self.expect_no_effect(foreign, TIMELY_NS).context("memory ID: another memory's command must not execute")?;
        self.expect_status(foreign, ExecutionStatus::Unknown)
            .context("memory ID: another memory can't be answered for")?;
        self.expect_status(command, ExecutionStatus::Executable).context("status: a declined command stays executable")
    }

    fn check_invalidation(&mut self) -> anyhow::Result<()> {
        const RULE: &str = "invalidation: an invalidated command must never execute, and an earlier one still can";
        let (earlier, command) = ((self.memory_id, 10), (self.memory_id, 15));
        self.exchange_request(command, DiscreteOperation::Invalidate)?;
        self.expect_status(command, ExecutionStatus::Invalidated).context(RULE)?;
        self.expect_status(earlier, ExecutionStatus::Executable).context(RULE)?;
        self.expect_no_effect(command, TIMELY_NS).context(RULE)?;
        // A later write, or time for a write-behind cache, would hide an invalidation that was not durable.
        let command = (self.memory_id, 16);
        self.exchange_request(command, DiscreteOperation::Invalidate)?;
        self.cut_power()?;
        self.expect_no_effect(command, TIMELY_NS).context("durable memory: an invalidation must outlast a power cut")
    }

    fn check_execution(&mut self) -> anyhow::Result<()> {
        const RULE: &str = "durable memory: a confirmed execution must outlast a power cut";
        let (command, executed) = ((self.memory_id, 20), self.execute_command(20).context("execution")?);
        self.cut_power()?;
        let status = self.wait_for_outcome(command)?;
        ensure!(status == executed, "{RULE}; its status is {status:?}");
        self.expect_no_effect(command, TIMELY_NS).context(RULE)?;
        self.execute_command(30).context("execution after a power cut")?;
        for sequence in [30, 29] {
            (self.expect_no_effect((self.memory_id, sequence), TIMELY_NS))
                .context("once: a sequence number at or below an executed one must not execute")?;
        }
        self.expect_status((self.memory_id, 29), ExecutionStatus::Invalidated).context("status: an overtaken command")
    }

    fn check_mark(&mut self) -> anyhow::Result<()> {
        let mark = self.query_device((MemoryId::NONE, 0))?.high_water_mark;
        ensure!(mark == Some(create_record(30)), "mark: it is {mark:?} after the execution of sequence number 30");
        let mark = self.raise_mark((self.memory_id, 35), LATE_NS)?.high_water_mark;
        ensure!(mark == Some(create_record(30)), "deadline: a late request has raised the mark to {mark:?}");
        for (memory_id, sequence) in [(MemoryId::NONE, 35), (self.memory_id, 36)] {
            let DiscreteReply { is_mark_proven, .. } = wait_until("a raised, durable mark", || {
                let reply = self.raise_mark((memory_id, sequence), TIMELY_NS)?;
                Ok(Some(reply).filter(|reply| reply.durable_mark == Some(create_record(sequence))))
            })?;
            ensure!(
                is_mark_proven == (memory_id == self.memory_id),
                "mark: is_mark_proven is {is_mark_proven} after a raise that names the memory {memory_id:?}"
            );
        }
        self.cut_power()?;
        let mark = self.query_device((MemoryId::NONE, 0))?.high_water_mark;
        ensure!(mark == Some(create_record(36)), "durable memory: the raised mark is {mark:?} after a power cut");
        self.execute_command(33).context("execution below the mark").map(drop)
    }

    fn check_slot_version(&mut self) -> anyhow::Result<()> {
        self.slot_version = SlotVersion(1);
        self.query_device((MemoryId::NONE, 0))?;
        self.slot_version = SlotVersion(0);
        self.expect_no_effect((self.memory_id, 40), TIMELY_NS)
            .context("slot version: a replaced actuator is refused")?;
        self.slot_version = SlotVersion(1);
        Ok(())
    }

    fn check_eviction(&mut self) -> anyhow::Result<()> {
        let (first, executed) = ((self.memory_id, 100), self.execute_command(100).context("execution")?);
        (101..100 + OUTCOME_COUNT).try_for_each(|sequence| self.execute_command(sequence).map(drop))?;
        self.expect_status(first, executed)
            .context(format!("eviction: the last {OUTCOME_COUNT} outcomes must be listed"))?;
        self.execute_command(100 + OUTCOME_COUNT)?;
        let status = self.wait_for_outcome(first)?;
        ensure!([executed, ExecutionStatus::Evicted].contains(&status), "eviction: an old execution is {status:?}");
        Ok(())
    }

    /// Cuts the power as soon as the device moves, which may be before it has stored that.
    fn check_interrupted_effect(&mut self) -> anyhow::Result<()> {
        let (command, effect_count) = ((self.memory_id, 200), self.count_effects());
        wait_until("an effect", || {
            self.query_device(command)?;
            let request = self.create_request(command, self.create_actuation(command.1, TIMELY_NS));
            self.get_driver()?.send_request(&request);
            Ok((0..5).any(|_| observe_condition(|| self.count_effects() > effect_count)).then_some(()))
        })?;
        self.cut_power()?;
        let status = self.wait_for_outcome(command)?;
        ensure!(
            matches!(status, ExecutionStatus::Unknown | ExecutionStatus::Executed { .. }),
            "durable memory: a command is {status:?} after a power cut during its effect; expected Unknown or Executed"
        );
        let DiscreteReply { high_water_mark, is_mark_proven, .. } = self.query_device(command)?;
        ensure!(
            !is_mark_proven || high_water_mark == Some(create_record(command.1)),
            "mark: {high_water_mark:?} is called proven after a power cut during a later effect"
        );
        Ok(())
    }
}

impl Bench<'_> {
    fn get_driver(&mut self) -> anyhow::Result<&mut Box<dyn DiscreteDriver>> {
        let open_driver =
            || self.rig.get_drivers().open_discrete(&Slot::new(0), self.actuator, std::slice::from_ref(self.effect));
        let driver = self.driver.take().map_or_else(open_driver, Ok).context("cannot open the driver")?;
        Ok(self.driver.insert(driver))
    }

    fn count_effects(&self) -> u64 {
        self.rig.count_effects(self.actuator)
    }

    fn cut_power(&mut self) -> anyhow::Result<()> {
        (self.driver, self.id.boot) = (None, rand::random());
        self.rig.restart_devices()?;
        self.read_memory_id()
    }

    fn read_memory_id(&mut self) -> anyhow::Result<()> {
        self.memory_id = self.query_device((MemoryId::NONE, 0))?.memory_id;
        ensure!(self.memory_id != MemoryId::NONE, "memory ID: it is zero; expected a random one");
        Ok(())
    }

    fn create_request(&mut self, (memory_id, sequence): Command, operation: DiscreteOperation) -> DiscreteRequest {
        self.id.number += 1;
        DiscreteRequest {
            id: self.id,
            slot_version: self.slot_version,
            memory_id,
            sequence: Sequence(sequence),
            operation,
        }
    }

    /// Retransmits a request until it has a reply.
    fn exchange_request(&mut self, command: Command, operation: DiscreteOperation) -> anyhow::Result<DiscreteReply> {
        let (request, driver) = (self.create_request(command, operation), self.get_driver()?);
        wait_until("the device's reply", || {
            let reply = std::iter::from_fn(|| driver.receive_reply()).find(|reply| reply.id == request.id);
            if reply.is_none() {
                driver.send_request(&request);
            }
            Ok(reply)
        })
    }

    fn query_device(&mut self, command: Command) -> anyhow::Result<DiscreteReply> {
        self.exchange_request(command, DiscreteOperation::Query)
    }

    fn raise_mark(&mut self, (memory_id, sequence): Command, remaining_ns: i64) -> anyhow::Result<DiscreteReply> {
        let (record, deadline_ns) = (create_record(sequence), read_monotonic_ns() + remaining_ns);
        self.exchange_request((memory_id, 0), DiscreteOperation::RaiseMark { record, deadline_ns })
    }

    /// Returns an actuation whose deadline is `remaining_ns` ahead.
    fn create_actuation(&self, sequence: u64, remaining_ns: i64) -> DiscreteOperation {
        DiscreteOperation::Execute(DiscreteActuation {
            digest: create_record(sequence).digest,
            command_id: format!("conformance-{sequence}"),
            effect: self.effect.name.clone(),
            arguments: self.arguments.clone(),
            bound_frame: BOUND_FRAME,
            last_frame: BOUND_FRAME + WINDOW_FRAMES,
            deadline_ns: read_monotonic_ns() + remaining_ns,
        })
    }

    fn expect_status(&mut self, command: Command, expected: ExecutionStatus) -> anyhow::Result<()> {
        let status = self.wait_for_outcome(command)?;
        ensure!(status == expected, "sequence number {} is {status:?}; expected {expected:?}", command.1);
        Ok(())
    }

    fn expect_no_effect(&mut self, command: Command, remaining_ns: i64) -> anyhow::Result<()> {
        let effect_count = self.count_effects();
        self.query_device(command)?;
        self.exchange_request(command, self.create_actuation(command.1, remaining_ns))?;
        let has_operated = observe_condition(|| self.count_effects() != effect_count);
        ensure!(!has_operated, "sequence number {} has operated the device", command.1);
        Ok(())
    }

    fn wait_for_outcome(&mut self, command: Command) -> anyhow::Result<ExecutionStatus> {
        wait_until("a status that is not in progress", || {
            let status = self.query_device(command)?.status;
            Ok((!matches!(status, ExecutionStatus::InProgress | ExecutionStatus::Applied { .. })).then_some(status))
        })
    }

    /// Actuates again while the device declines, as an actuator does, and returns the final status.
    fn execute_command(&mut self, sequence: u64) -> anyhow::Result<ExecutionStatus> {
        let (command, expected_count) = ((self.memory_id, sequence), self.count_effects() + 1);
        wait_until("the confirmation", || {
            let mut status = self.query_device(command)?.status;
            if status == ExecutionStatus::Executable {
                status = self.exchange_request(command, self.create_actuation(sequence, TIMELY_NS))?.status;
            }
            if matches!(status, ExecutionStatus::Executable | ExecutionStatus::InProgress) {
                return Ok(None);
            }
            let (window, effect_count) = (BOUND_FRAME..=BOUND_FRAME + WINDOW_FRAMES, self.count_effects());
            let is_in_window = match status {
                ExecutionStatus::Applied { bound_frame, executed_frame }
                | ExecutionStatus::Executed { bound_frame, executed_frame } => {
                    bound_frame == BOUND_FRAME && window.contains(&executed_frame)
                }
                _ => false,
            };
            ensure!(is_in_window, "sequence number {sequence} is {status:?}; expected Executed in {window:?}");
            ensure!(
                effect_count == expected_count,
                "there are {effect_count} effects at the confirmation; expected {expected_count}"
            );
            Ok(matches!(status, ExecutionStatus::Executed { .. }).then_some(status))
        })
    }
}

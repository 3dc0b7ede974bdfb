//! The rules of a discrete device (P2, P3), checked on the cargo release.

use anyhow::{Context, ensure};
use gerrow_law::driver::{
    Closure, DiscreteActuation, DiscreteDriver, DiscreteOperation, DiscreteReply, DiscreteRequest, ExecutionStatus,
    Mark, RequestId,
};
use gerrow_law::{Digest, FRAME_NS, Frame, Sequence};
use gerrow_runtime::clock::read_monotonic_ns;

use crate::{TestRig, observe_condition, wait_until};

const BOUND_FRAME: Frame = Frame(1000);
const WINDOW_FRAMES: u64 = 5;
const TIMELY_NS: i64 = WINDOW_FRAMES as i64 * FRAME_NS;
const LATE_NS: i64 = 0;
const EXECUTION_MARK: Mark = Mark { sequence: Sequence(20), digest: Digest([1; 16]) };
const CLOSURE_MARK: Mark = Mark { sequence: Sequence(22), digest: Digest([2; 16]) };

/// Returns the first rule that the driver of `actuator:cargo` or its device breaks. The device's memory must be empty.
pub fn check_discrete_driver(rig: &mut dyn TestRig) -> anyhow::Result<()> {
    let mut actuator = Actuator::start_boot(rig)?;
    let boot = actuator.id.boot;

    let token = actuator.query_device(10, boot)?.fencing_token;
    actuator.expect_no_release(rig, (10, token), LATE_NS).context("deadline: a late actuation must be discarded")?;

    for is_new_boot in [false, true] {
        let token = actuator.query_device(10, boot)?.fencing_token;
        if is_new_boot {
            drop(actuator);
            actuator = Actuator::start_boot(rig)?;
        }
        let status = actuator.query_device(10, boot)?.status;
        ensure!(
            status == ExecutionStatus::NotExecuted,
            "status: sequence number 10 is {status:?}; expected NotExecuted"
        );
        (actuator.expect_no_release(rig, (10, token), TIMELY_NS))
            .context("fence: a query must void every earlier fencing token")?;
    }

    let (boot, executed) = (actuator.id.boot, actuator.execute_release(rig, 10).context("execution")?);
    // A later write, or time for a write-behind cache, would hide a confirmation that was not durable.
    let mut actuator = actuator.restart_device(rig, (10, boot), executed)?;
    let (boot, executed) = (actuator.id.boot, actuator.execute_release(rig, 20).context("execution after a restart")?);
    actuator
        .expect_no_repeat(rig, (20, boot))
        .context("once: a sequence number at or below an executed one must not execute")?;

    let [old_token, token] =
        [actuator.query_device(21, boot)?, actuator.query_device(21, boot)?].map(|reply| reply.fencing_token);
    for (rule, closure) in
        [("mark", None), ("deadline", Some((token, LATE_NS))), ("fence", Some((old_token, TIMELY_NS)))]
    {
        let mark = actuator.request_mark(closure)?;
        ensure!(
            mark == Some(EXECUTION_MARK),
            "{rule}: the mark is {mark:?}; expected the execution's, {EXECUTION_MARK:?}"
        );
    }
    let token = wait_until("the closure's mark", || {
        let token = actuator.query_device(21, boot)?.fencing_token;
        Ok((actuator.request_mark(Some((token, TIMELY_NS)))? == Some(CLOSURE_MARK)).then_some(token))
    })?;
    let mut actuator = actuator.restart_device(rig, (20, boot), executed)?;
    let mark = actuator.request_mark(None)?;
    ensure!(
        mark == Some(CLOSURE_MARK),
        "durable memory: the mark is {mark:?} after a restart; expected {CLOSURE_MARK:?}"
    );
    // A counter that starts again would pass through the old token within this many queries.
    for _ in 0..100 {
        let later_token = actuator.query_device(21, boot)?.fencing_token;
        ensure!(later_token != token, "fence: the fencing token {token} was given again after a restart");
    }
    actuator.execute_release(rig, 21).context("execution after a restart, below a closure")?;
    actuator.interrupt_release(rig, 30)
}

/// One boot of the actuator.
struct Actuator {
    driver: Box<dyn DiscreteDriver>,
    id: RequestId,
    actuated_through: Sequence,
}

impl Actuator {
    fn start_boot(rig: &dyn TestRig) -> anyhow::Result<Self> {
        let driver = rig.get_drivers().open_discrete(0, "actuator:cargo").context("cannot open the driver")?;
        Ok(Self { driver, id: RequestId { boot: rand::random(), number: 0 }, actuated_through: Sequence(0) })
    }

    /// Cuts the power, and returns a new boot if the device still has the status `executed` for `command`.
    fn restart_device(
        self,
        rig: &mut dyn TestRig,
        command: (u64, [u8; 8]),
        executed: ExecutionStatus,
    ) -> anyhow::Result<Self> {
        let (sequence, command_boot) = command;
        drop(self);
        rig.restart_devices()?;
        let mut actuator = Self::start_boot(rig)?;
        let status = actuator.wait_for_status(sequence, command_boot)?;
        ensure!(
            status == executed,
            "durable memory: sequence number {sequence} is {status:?} after a restart; expected {executed:?}"
        );
        actuator
            .expect_no_repeat(rig, command)
            .context("durable memory: a restart must not let an execution repeat")?;
        Ok(actuator)
    }

    /// Cuts the power as soon as the release moves, which may be before the device has confirmed it.
    fn interrupt_release(mut self, rig: &mut dyn TestRig, sequence: u64) -> anyhow::Result<()> {
        let (boot, release_count) = (self.id.boot, rig.count_releases());
        wait_until("a release", || {
            let token = self.query_device(sequence, boot)?.fencing_token;
            let request = self.create_release((sequence, token), TIMELY_NS);
            self.driver.send_request(&request);
            Ok((0..5).any(|_| observe_condition(|| rig.count_releases() > release_count)).then_some(()))
        })?;
        drop(self);
        rig.restart_devices()?;
        let status = Self::start_boot(rig)?.wait_for_status(sequence, boot)?;
        ensure!(
            matches!(status, ExecutionStatus::Unknown | ExecutionStatus::Executed { .. }),
            "durable memory: sequence number {sequence} is {status:?} after a power cut during its effect; expected \
             Unknown or Executed"
        );
        Ok(())
    }

    fn wait_for_status(&mut self, sequence: u64, command_boot: [u8; 8]) -> anyhow::Result<ExecutionStatus> {
        wait_until("the status after a restart", || {
            let status = self.query_device(sequence, command_boot)?.status;
            Ok((status != ExecutionStatus::InProgress).then_some(status))
        })
    }

    fn create_request(&mut self, sequence: u64, operation: DiscreteOperation) -> DiscreteRequest {
        self.id.number += 1;
        DiscreteRequest { id: self.id, sequence: Sequence(sequence), operation }
    }

    /// Retransmits `request` until it has a reply.
    fn exchange_request(&mut self, request: &DiscreteRequest) -> anyhow::Result<DiscreteReply> {
        wait_until("the device's reply", || {
            let reply = std::iter::from_fn(|| self.driver.receive_reply()).find(|reply| reply.id == request.id);
            if reply.is_none() {
                self.driver.send_request(request);
            }
            Ok(reply)
        })
    }

    fn query_device(&mut self, sequence: u64, command_boot: [u8; 8]) -> anyhow::Result<DiscreteReply> {
        let token_request = self.create_request(0, DiscreteOperation::Mark(None));
        let fencing_token = self.exchange_request(&token_request)?.fencing_token;
        let query = DiscreteOperation::Query { command_boot, actuated_through: self.actuated_through, fencing_token };
        let request = self.create_request(sequence, query);
        self.exchange_request(&request)
    }

    /// `closure` has its fencing token, and how far ahead its deadline is.
    fn request_mark(&mut self, closure: Option<(u64, i64)>) -> anyhow::Result<Option<Mark>> {
        let closure = closure.map(|(fencing_token, remaining_ns)| Closure {
            fencing_token,
            mark: CLOSURE_MARK,
            deadline_ns: read_monotonic_ns() + remaining_ns,
        });
        let request = self.create_request(0, DiscreteOperation::Mark(closure));
        Ok(self.exchange_request(&request)?.mark)
    }

    /// Returns a release whose deadline is `remaining_ns` ahead.
    fn create_release(&mut self, (sequence, fencing_token): (u64, u64), remaining_ns: i64) -> DiscreteRequest {
        let actuation = DiscreteActuation {
            fencing_token,
            digest: EXECUTION_MARK.digest,
            command_id: format!("conformance-{sequence}"),
            action: "release-cargo".to_owned(),
            bound_frame: BOUND_FRAME,
            last_frame: BOUND_FRAME + WINDOW_FRAMES,
            deadline_ns: read_monotonic_ns() + remaining_ns,
        };
        self.actuated_through = self.actuated_through.max(Sequence(sequence));
        self.create_request(sequence, DiscreteOperation::Execute(actuation))
    }

    /// Sends a release, and waits for a reply.
    fn send_release(&mut self, numbers: (u64, u64), remaining_ns: i64) -> anyhow::Result<()> {
        let request = self.create_release(numbers, remaining_ns);
        self.exchange_request(&request).map(drop)
    }

    fn expect_no_release(&mut self, rig: &dyn TestRig, numbers: (u64, u64), remaining_ns: i64) -> anyhow::Result<()> {
        let release_count = rig.count_releases();
        self.send_release(numbers, remaining_ns)?;
        ensure!(
            !observe_condition(|| rig.count_releases() != release_count),
            "sequence number {} released cargo",
            numbers.0
        );
        Ok(())
    }

    fn expect_no_repeat(&mut self, rig: &dyn TestRig, (executed, command_boot): (u64, [u8; 8])) -> anyhow::Result<()> {
        [executed, executed - 1].into_iter().try_for_each(|sequence| {
            let token = self.query_device(sequence, command_boot)?.fencing_token;
            self.expect_no_release(rig, (sequence, token), TIMELY_NS)
        })
    }

    /// Actuates again while the device declines, as an actuator does, and returns the final status.
    fn execute_release(&mut self, rig: &dyn TestRig, sequence: u64) -> anyhow::Result<ExecutionStatus> {
        let expected_count = rig.count_releases() + 1;
        let status = wait_until("the confirmation", || {
            let DiscreteReply { status, fencing_token, .. } = self.query_device(sequence, self.id.boot)?;
            match status {
                ExecutionStatus::NotExecuted => self.send_release((sequence, fencing_token), TIMELY_NS).map(|()| None),
                ExecutionStatus::InProgress => Ok(None),
                _ => Ok(Some(status)),
            }
        })?;
        let window = BOUND_FRAME..=BOUND_FRAME + WINDOW_FRAMES;
        ensure!(
            matches!(status, ExecutionStatus::Executed { bound_frame: BOUND_FRAME, executed_frame } if window.contains(&executed_frame)),
            "sequence number {sequence} is {status:?}; expected Executed in {window:?}"
        );
        let release_count = rig.count_releases();
        ensure!(
            release_count == expected_count,
            "there are {release_count} releases at the confirmation; expected {expected_count}"
        );
        Ok(status)
    }
}

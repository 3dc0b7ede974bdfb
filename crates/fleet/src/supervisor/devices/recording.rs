//! A user's device writes no flight record, so its actuator records the executions that it confirms.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, BorrowedFd};

use gerrow_law::discrete::{DiscreteOperation, DiscreteReply, DiscreteRequest, ExecutionStatus, RequestId};
use gerrow_law::driver::DiscreteDriver;
use gerrow_record::{CommandId, Event, Sequence};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::recorder::Recorder;

/// Bounds the commands that were actuated and never confirmed.
const MAX_UNCONFIRMED_COUNT: usize = 64;

/// An actuated command, with its latest request.
struct Unconfirmed {
    id: CommandId,
    request_id: RequestId,
}

pub struct RecordingDriver {
    driver: Box<dyn DiscreteDriver>,
    aircraft: u32,
    recorder: Recorder,
    unconfirmed: BTreeMap<Sequence, Unconfirmed>,
    /// Effects occur in ascending order, and a confirmed actuation is repeated until it is durable.
    recorded_through: Sequence,
}

impl RecordingDriver {
    pub fn new(driver: Box<dyn DiscreteDriver>, aircraft: u32, recorder: Recorder) -> Self {
        Self { driver, aircraft, recorder, unconfirmed: BTreeMap::new(), recorded_through: Sequence(0) }
    }
}

impl AsFd for RecordingDriver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.driver.as_fd()
    }
}

impl DiscreteDriver for RecordingDriver {
    fn send_request(&mut self, request: &DiscreteRequest) {
        if let DiscreteOperation::Execute(actuation) = &request.operation
            && request.sequence > self.recorded_through
            && let Ok(id) = actuation.command_id.parse()
        {
            self.unconfirmed.insert(request.sequence, Unconfirmed { id, request_id: request.id });
            if self.unconfirmed.len() > MAX_UNCONFIRMED_COUNT {
                self.unconfirmed.pop_first();
            }
        }
        self.unconfirmed.entry(request.sequence).and_modify(|command| command.request_id = request.id);
        self.driver.send_request(request);
    }

    fn receive_reply(&mut self) -> Option<DiscreteReply> {
        let reply = self.driver.receive_reply()?;
        if let ExecutionStatus::Applied { bound_frame, executed_frame: frame }
        | ExecutionStatus::Executed { bound_frame, executed_frame: frame } = reply.status
            && let Some((sequence, Unconfirmed { id, .. })) =
                self.unconfirmed.extract_if(.., |_, command| command.request_id == reply.id).next()
        {
            self.recorded_through = self.recorded_through.max(sequence);
            self.recorder.record_event(self.aircraft, read_monotonic_ns(), &Event::Executed { id, frame, bound_frame });
        }
        Some(reply)
    }
}

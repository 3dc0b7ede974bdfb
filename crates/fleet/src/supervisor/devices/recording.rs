//! A user's device writes no flight record, so its actuator records the executions that it confirms.

use std::os::fd::{AsFd, BorrowedFd};

use gerrow_law::driver::{
    DiscreteDriver, DiscreteOperation, DiscreteReply, DiscreteRequest, ExecutionStatus, RequestId,
};
use gerrow_record::{CommandId, Event};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::recorder::Recorder;

pub struct RecordingDriver {
    driver: Box<dyn DiscreteDriver>,
    aircraft: u32,
    recorder: Recorder,
    unconfirmed: Option<(RequestId, CommandId)>,
}

impl RecordingDriver {
    pub fn new(driver: Box<dyn DiscreteDriver>, aircraft: u32, recorder: Recorder) -> Self {
        Self { driver, aircraft, recorder, unconfirmed: None }
    }
}

impl AsFd for RecordingDriver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.driver.as_fd()
    }
}

impl DiscreteDriver for RecordingDriver {
    fn send_request(&mut self, request: &DiscreteRequest) {
        if let DiscreteOperation::Execute(actuation) = &request.operation {
            self.unconfirmed = actuation.command_id.parse().ok().map(|id| (request.id, id));
        }
        self.driver.send_request(request);
    }

    fn receive_reply(&mut self) -> Option<DiscreteReply> {
        let reply = self.driver.receive_reply()?;
        if let ExecutionStatus::Executed { bound_frame, executed_frame: frame } = reply.status
            && let Some((_, id)) = self.unconfirmed.take_if(|(request_id, _)| *request_id == reply.id)
        {
            self.recorder.record_event(self.aircraft, read_monotonic_ns(), &Event::Executed { id, frame, bound_frame });
        }
        Some(reply)
    }
}

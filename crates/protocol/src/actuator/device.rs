//! A discrete actuator's requests to its device. One is outstanding at a time.

use gerrow_law::driver::{
    DiscreteActuation, DiscreteOperation, DiscreteReply, DiscreteRequest, ExecutionStatus, RequestId,
};
use gerrow_record::{Frame, Sequence};

use crate::MILLISECOND_NS;
use crate::config::BootId;
use crate::context::Context;
use crate::message::Command;
use crate::node::{Action, Actuation};

/// A request is repeated after as long as it has been outstanding, within these bounds.
const MIN_RETRY_NS: i64 = 5 * MILLISECOND_NS;
const MAX_RETRY_NS: i64 = 80 * MILLISECOND_NS;

#[derive(Clone, Debug, Hash)]
struct OutstandingRequest {
    request: DiscreteRequest,
    first_sent_ns: i64,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct DeviceClient {
    outstanding: Option<OutstandingRequest>,
    /// Until then, no request is repeated: neither an outstanding one, nor an actuation that the device declined.
    retry_ns: Option<i64>,
    request_count: u64,
    actuated_through: Sequence,
    /// The sequence number and the fencing token of the latest reply.
    last_reply: Option<(Sequence, u64)>,
}

impl DeviceClient {
    pub fn has_replied(&self) -> bool {
        self.last_reply.is_some()
    }

    /// Returns the sequence number of the outstanding request, if `reply` completes it.
    pub fn handle_reply(&mut self, reply: DiscreteReply) -> Option<Sequence> {
        let is_final = reply.status != ExecutionStatus::InProgress;
        let request = self.outstanding.take_if(|outstanding| outstanding.request.id == reply.id && is_final)?.request;
        let is_declined =
            matches!((request.operation, reply.status), (DiscreteOperation::Execute(_), ExecutionStatus::NotExecuted));
        self.retry_ns = self.retry_ns.filter(|_| is_declined);
        self.last_reply = Some((request.sequence, reply.fencing_token));
        Some(request.sequence)
    }

    /// Repeats the outstanding request if that is due. Returns whether another may be sent.
    pub fn poll_request(&mut self, context: &mut Context) -> bool {
        if let Some(retry_ns) = self.retry_ns.filter(|&retry_ns| context.get_now_ns() < retry_ns) {
            context.wake_at(retry_ns);
            return false;
        }
        let Some(outstanding) = self.outstanding.take() else { return true };
        self.send_request(outstanding, context);
        false
    }

    pub fn send_query(&mut self, sequence: Sequence, command_boot: BootId, context: &mut Context) {
        let query = DiscreteOperation::Query { command_boot: command_boot.0, actuated_through: self.actuated_through };
        self.start_request(sequence, query, context);
    }

    /// Returns the fencing token for an actuation of `sequence`, or asks for one. An older token may be stale, since the
    /// device can restart.
    pub fn fetch_token(&mut self, sequence: Sequence, context: &mut Context) -> Option<u64> {
        let reply = self.last_reply.filter(|(replied_sequence, _)| *replied_sequence == sequence);
        if reply.is_none() {
            self.send_query(sequence, context.endpoint.boot, context);
        }
        reply.map(|(_, fencing_token)| fencing_token)
    }

    pub fn send_actuation(
        &mut self,
        command: &Command,
        (bound_frame, last_frame): (Frame, Frame),
        fencing_token: u64,
        context: &mut Context,
    ) {
        let actuation = DiscreteActuation {
            fencing_token,
            command_id: command.spec.id.to_string(),
            action: command.spec.action.to_string(),
            bound_frame,
            last_frame,
            deadline_ns: context.compute_device_deadline_ns(last_frame),
        };
        self.actuated_through = self.actuated_through.max(command.sequence);
        self.start_request(command.sequence, DiscreteOperation::Execute(actuation), context);
    }

    fn start_request(&mut self, sequence: Sequence, operation: DiscreteOperation, context: &mut Context) {
        self.request_count += 1;
        let id = RequestId { boot: context.endpoint.boot.0, number: self.request_count };
        let request = DiscreteRequest { id, sequence, operation };
        self.send_request(OutstandingRequest { request, first_sent_ns: context.get_now_ns() }, context);
    }

    fn send_request(&mut self, outstanding: OutstandingRequest, context: &mut Context) {
        let now_ns = context.get_now_ns();
        let retry_ns = now_ns + (now_ns - outstanding.first_sent_ns).clamp(MIN_RETRY_NS, MAX_RETRY_NS);
        context.wake_at(retry_ns);
        context.outbox.actions.push(Action::Actuate(Actuation::Discrete(outstanding.request.clone())));
        (self.outstanding, self.retry_ns) = (Some(outstanding), Some(retry_ns));
    }
}

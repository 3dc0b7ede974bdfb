//! A discrete actuator's requests to its device. One query or actuation is outstanding at a time.

use gerrow_law::driver::{
    Closure, DiscreteActuation, DiscreteOperation, DiscreteReply, DiscreteRequest, ExecutionStatus, Mark, RequestId,
};
use gerrow_record::{Frame, Process, Sequence};

use crate::MILLISECOND_NS;
use crate::config::BootId;
use crate::context::Context;
use crate::message::{Command, Message};
use crate::node::{Action, Actuation};

/// A request is repeated after as long as it has been outstanding, within these bounds.
const MIN_RETRY_NS: i64 = 5 * MILLISECOND_NS;
const MAX_RETRY_NS: i64 = 80 * MILLISECOND_NS;
/// This many requests take about 2.8 s. They are counted and not timed, so the actuator's own pause accuses no device.
const SILENCE_REQUEST_COUNT: u8 = 40;
/// Counted from a reply, since each query replaces the fencing token that a closure needs.
const REGISTRATION_INTERVAL_NS: i64 = 500 * MILLISECOND_NS;

#[derive(Clone, Debug, Default, Hash)]
pub struct DeviceClient {
    /// With the time at which it was first sent.
    outstanding: Option<(DiscreteRequest, i64)>,
    /// Until then, no request is repeated: neither an outstanding one, nor an actuation that the device declined.
    retry_ns: Option<i64>,
    request_count: u64,
    unanswered_count: u8,
    last_reply_ns: i64,
    actuated_through: Sequence,
    /// The sequence number and the fencing token of the latest reply.
    last_reply: Option<(Sequence, u64)>,
    /// The latest request for the mark, with the gateway's nonce. The gateway repeats it, and nothing waits for it.
    mark_request: Option<(RequestId, u64)>,
    last_token: u64,
}

impl DeviceClient {
    /// Returns whether the device has had no query for so long that it may have forgotten this boot. It could then not
    /// deny a command that names it, once this process has restarted.
    pub fn is_registration_due(&self, now_ns: i64) -> bool {
        !self.has_replied() || now_ns >= self.last_reply_ns + REGISTRATION_INTERVAL_NS
    }

    pub fn is_silent(&self) -> bool {
        self.unanswered_count >= SILENCE_REQUEST_COUNT
    }

    pub fn has_replied(&self) -> bool {
        self.last_reply.is_some()
    }

    /// Returns the sequence number and the boot for which the outstanding request asked, if `reply` completes it.
    pub fn handle_reply(&mut self, reply: DiscreteReply, context: &mut Context) -> Option<(Sequence, BootId)> {
        (self.last_token, self.unanswered_count) = (reply.fencing_token, 0);
        if let Some((_, nonce)) = self.mark_request.filter(|(id, _)| *id == reply.id) {
            let message = Message::MarkReply { nonce, mark: reply.mark, is_unproven: reply.is_mark_unproven };
            context.send_message([Process::GATEWAY], &message);
        }
        let is_final = reply.status != ExecutionStatus::InProgress;
        let (request, _) = self.outstanding.take_if(|(request, _)| request.id == reply.id && is_final)?;
        let is_declined =
            matches!((&request.operation, reply.status), (DiscreteOperation::Execute(_), ExecutionStatus::NotExecuted));
        self.retry_ns = self.retry_ns.filter(|_| is_declined);
        self.last_reply_ns = context.get_now_ns();
        self.last_reply = Some((request.sequence, reply.fencing_token));
        match request.operation {
            DiscreteOperation::Query { command_boot, .. } => Some((request.sequence, BootId(command_boot))),
            _ => Some((request.sequence, context.endpoint.boot)),
        }
    }

    /// Repeats the outstanding request if that is due. Returns whether another may be sent.
    pub fn poll_request(&mut self, context: &mut Context) -> bool {
        if let Some(retry_ns) = self.retry_ns.filter(|&retry_ns| context.get_now_ns() < retry_ns) {
            context.wake_at(retry_ns);
            return false;
        }
        let Some((mut request, first_sent_ns)) = self.outstanding.take() else { return true };
        if let DiscreteOperation::Query { fencing_token, .. } = &mut request.operation {
            *fencing_token = self.last_token;
        }
        self.send_request(request, first_sent_ns, context);
        false
    }

    pub fn request_mark(&mut self, nonce: u64, closure: Option<(Mark, Frame)>, context: &mut Context) {
        let repeated = self.mark_request.filter(|&(_, last_nonce)| last_nonce == nonce);
        let id = repeated.map_or_else(|| self.allocate_id(context), |(id, _)| id);
        self.mark_request = Some((id, nonce));
        let closure = closure.filter(|_| context.get_clock().is_verified()).map(|(mark, last_frame)| Closure {
            fencing_token: self.last_token,
            mark,
            deadline_ns: context.compute_device_deadline_ns(last_frame),
        });
        let request = DiscreteRequest { id, sequence: Sequence(0), operation: DiscreteOperation::Mark(closure) };
        context.outbox.actions.push(Action::Actuate(Actuation::Discrete(request)));
    }

    pub fn send_query(&mut self, sequence: Sequence, command_boot: BootId, context: &mut Context) {
        let query = DiscreteOperation::Query {
            command_boot: command_boot.0,
            actuated_through: self.actuated_through,
            fencing_token: self.last_token,
        };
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
            digest: command.compute_mark().digest,
            command_id: command.spec.id.to_string(),
            action: command.spec.action.to_string(),
            bound_frame,
            last_frame,
            deadline_ns: context.compute_device_deadline_ns(last_frame),
        };
        self.actuated_through = self.actuated_through.max(command.sequence);
        self.start_request(command.sequence, DiscreteOperation::Execute(actuation), context);
    }

    fn allocate_id(&mut self, context: &Context) -> RequestId {
        self.request_count += 1;
        RequestId { boot: context.endpoint.boot.0, number: self.request_count }
    }

    fn start_request(&mut self, sequence: Sequence, operation: DiscreteOperation, context: &mut Context) {
        let request = DiscreteRequest { id: self.allocate_id(context), sequence, operation };
        self.send_request(request, context.get_now_ns(), context);
    }

    fn send_request(&mut self, request: DiscreteRequest, first_sent_ns: i64, context: &mut Context) {
        let now_ns = context.get_now_ns();
        let retry_ns = now_ns + (now_ns - first_sent_ns).clamp(MIN_RETRY_NS, MAX_RETRY_NS);
        context.wake_at(retry_ns);
        self.unanswered_count = self.unanswered_count.saturating_add(1);
        context.outbox.actions.push(Action::Actuate(Actuation::Discrete(request.clone())));
        (self.outstanding, self.retry_ns) = (Some((request, first_sent_ns)), Some(retry_ns));
    }
}

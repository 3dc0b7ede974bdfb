//! A discrete actuator's link to its device: retransmission, the device's memory ID, and the gateway's requests for the mark.

use gerrow_law::discrete::{DiscreteOperation, DiscreteReply, DiscreteRequest, RequestId};
use gerrow_law::{MemoryId, SlotVersion};
use gerrow_record::{Process, Sequence};

use crate::MILLISECOND_NS;
use crate::context::Context;
use crate::message::{MarkRaise, Message};
use crate::node::{Action, Actuation};

/// A request is repeated after as long as it has been outstanding, within these bounds.
const MIN_RETRY_NS: i64 = 5 * MILLISECOND_NS;
const MAX_RETRY_NS: i64 = 80 * MILLISECOND_NS;
/// This many queries take about 2.8 s. They are counted and not timed, so the actuator's own pause accuses no device.
const SILENCE_QUERY_COUNT: u8 = 40;
/// The least time between the queries that show whether the device runs, and with which memory. They have no timer, since
/// the actuator wakes for its heartbeat every 0.8 s.
const QUERY_INTERVAL_NS: i64 = 500 * MILLISECOND_NS;

/// A command's sequence number, and the memory that it names. A command that one memory denies can be signed for the next.
pub type CommandKey = (Sequence, MemoryId);

#[derive(Clone, Debug, Hash)]
pub struct OutstandingRequest {
    pub request: DiscreteRequest,
    first_sent_ns: i64,
    retry_ns: i64,
}

impl OutstandingRequest {
    /// Sends the request if that is due, and returns whether it has.
    pub fn poll_transmission(&mut self, context: &mut Context) -> bool {
        let now_ns = context.get_now_ns();
        let is_due = now_ns >= self.retry_ns;
        if is_due {
            self.retry_ns = now_ns + (now_ns - self.first_sent_ns).clamp(MIN_RETRY_NS, MAX_RETRY_NS);
            send_request(self.request.clone(), context);
        }
        context.wake_at(self.retry_ns);
        is_due
    }
}

/// The gateway repeats it, so the actuator doesn't.
#[derive(Clone, Copy, Debug, Hash)]
struct MarkRequest {
    id: RequestId,
    nonce: u64,
    raise: Option<MarkRaise>,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct DeviceLink {
    request_count: u64,
    memory_id: Option<MemoryId>,
    /// The requests up to this one were sent before `memory_id` was seen, so an earlier memory may have answered them.
    outdated_through: u64,
    query: Option<OutstandingRequest>,
    next_query_ns: Option<i64>,
    unanswered_count: u8,
    /// The gateway's latest read of the mark, and its latest raise. A raise waits for the disk, and a read doesn't.
    mark_requests: [Option<MarkRequest>; 2],
}

impl DeviceLink {
    /// Returns `None` until the device has replied to this boot.
    pub fn get_memory_id(&self) -> Option<MemoryId> {
        self.memory_id
    }

    pub fn is_silent(&self) -> bool {
        self.unanswered_count >= SILENCE_QUERY_COUNT
    }

    /// Returns a request whose first transmission is due.
    pub fn create_request(
        &mut self,
        key: CommandKey,
        operation: DiscreteOperation,
        context: &Context,
    ) -> OutstandingRequest {
        let (request, now_ns) = (build_request(self.allocate_id(context), key, operation), context.get_now_ns());
        OutstandingRequest { request, first_sent_ns: now_ns, retry_ns: now_ns }
    }

    pub fn handle_reply(&mut self, reply: &DiscreteReply, context: &mut Context) {
        self.unanswered_count = 0;
        if reply.id.number > self.outdated_through && self.memory_id.replace(reply.memory_id) != Some(reply.memory_id) {
            (self.outdated_through, context.endpoint.is_heartbeat_due) = (self.request_count, true);
            context.send_message(Process::CHANNELS, &Message::DeviceMemory(reply.memory_id));
        }
        if self.query.take_if(|query| query.request.id == reply.id).is_some() {
            self.next_query_ns = Some(context.get_now_ns() + QUERY_INTERVAL_NS);
        }
        for MarkRequest { id, nonce, raise } in self.mark_requests.into_iter().flatten() {
            if id == reply.id
                && !raise.is_some_and(|raise| raise.awaits_sync(reply.high_water_mark, reply.durable_mark))
            {
                let unproven_memory = (!reply.is_mark_proven).then_some(reply.memory_id);
                let message = Message::MarkReply { nonce, mark: reply.high_water_mark, unproven_memory };
                context.send_message([Process::GATEWAY], &message);
            }
        }
    }

    pub fn poll_query(&mut self, context: &mut Context) {
        if self.query.is_none() && self.next_query_ns <= Some(context.get_now_ns()) {
            self.query = Some(self.create_request(CommandKey::default(), DiscreteOperation::Query, context));
        }
        if self.query.as_mut().is_some_and(|query| query.poll_transmission(context)) {
            self.unanswered_count = self.unanswered_count.saturating_add(1);
        }
    }

    pub fn request_mark(&mut self, nonce: u64, raise: Option<MarkRaise>, context: &mut Context) {
        let index = usize::from(raise.is_some());
        let repeated = self.mark_requests[index].filter(|held| held.nonce == nonce);
        let id = repeated.map_or_else(|| self.allocate_id(context), |held| held.id);
        self.mark_requests[index] = Some(MarkRequest { id, nonce, raise });
        // P2: a suspect clock may put the deadline too late.
        let (memory_id, operation) = match raise.filter(|_| context.get_clock().is_verified()) {
            Some(MarkRaise { record, last_frame, memory_id }) => {
                let deadline_ns = context.compute_device_deadline_ns(last_frame);
                (memory_id, DiscreteOperation::RaiseMark { record, deadline_ns })
            }
            None => (MemoryId::NONE, DiscreteOperation::Query),
        };
        send_request(build_request(id, (Sequence(0), memory_id), operation), context);
    }

    fn allocate_id(&mut self, context: &Context) -> RequestId {
        self.request_count += 1;
        RequestId { boot: context.endpoint.boot.0, number: self.request_count }
    }
}

/// An actuator keeps its slot for the life of its fleet, so it has the first version.
fn build_request(id: RequestId, (sequence, memory_id): CommandKey, operation: DiscreteOperation) -> DiscreteRequest {
    DiscreteRequest { id, slot_version: SlotVersion::default(), memory_id, sequence, operation }
}

fn send_request(request: DiscreteRequest, context: &mut Context) {
    context.outbox.actions.push(Action::Actuate(Actuation::Discrete(request)));
}

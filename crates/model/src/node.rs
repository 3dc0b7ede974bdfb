//! A state machine that the branches of the search share until one of them calls it.

use std::rc::Rc;

use gerrow_harness::{Boot, HarnessNode, StateMachine};
use gerrow_protocol::node::{DiscreteReply, LogReply, Node, Outbox, SurfaceReport, Wakeup};

use crate::compute_hash;

#[derive(Clone, Hash)]
pub struct SharedNode {
    state_machine: Rc<StateMachine>,
    /// A state machine's `Hash` leaves out its clock and what the gateway knows of each process. This covers the inputs
    /// that determine those, so that two states with one hash have the same successors.
    unhashed_inputs: u128,
}

impl SharedNode {
    pub fn new(boot: Boot) -> Self {
        Self { unhashed_inputs: boot.host_ns as u128, state_machine: Rc::new(StateMachine::new(boot)) }
    }

    pub fn add_unhashed_input(&mut self, time_ns: i64, bytes: &[u8]) {
        self.unhashed_inputs = compute_hash(&(self.unhashed_inputs, time_ns, bytes));
    }

    fn make_unique(&mut self) -> &mut StateMachine {
        Rc::make_mut(&mut self.state_machine)
    }
}

impl HarnessNode for SharedNode {
    fn borrow_state_machine(&self) -> &StateMachine {
        &self.state_machine
    }

    fn get_state_machine(&mut self, host_ns: i64) -> (&mut StateMachine, i64) {
        (self.make_unique(), host_ns)
    }
}

impl Node for SharedNode {
    fn handle_datagram(&mut self, now_ns: i64, datagram: &[u8], outbox: &mut Outbox) {
        self.make_unique().handle_datagram(now_ns, datagram, outbox);
    }

    fn handle_queued_datagram(&mut self, now_ns: i64, queued_ns: Option<i64>, datagram: &[u8], outbox: &mut Outbox) {
        self.make_unique().handle_queued_datagram(now_ns, queued_ns, datagram, outbox);
    }

    fn handle_log_reply(&mut self, now_ns: i64, reply: LogReply, outbox: &mut Outbox) {
        self.make_unique().handle_log_reply(now_ns, reply, outbox);
    }

    fn handle_device_reply(&mut self, now_ns: i64, reply: DiscreteReply, outbox: &mut Outbox) {
        self.make_unique().handle_device_reply(now_ns, reply, outbox);
    }

    fn handle_surface_report(&mut self, now_ns: i64, report: &SurfaceReport, outbox: &mut Outbox) {
        self.make_unique().handle_surface_report(now_ns, report, outbox);
    }

    fn poll(&mut self, now_ns: i64, outbox: &mut Outbox) -> Wakeup {
        self.make_unique().poll(now_ns, outbox)
    }

    fn shut_down(&mut self, now_ns: i64, outbox: &mut Outbox) {
        self.make_unique().shut_down(now_ns, outbox);
    }
}

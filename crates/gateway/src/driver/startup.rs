//! The hold on new IDs while a starting gateway imports its aircraft's logs.
//!
//! The journal may be stale or empty, so an ID that it lacks can still name a command, of any aircraft. Until the
//! imports are durable the gateway can't answer "new", "the same" or "conflict". One unreachable actuator must not stop
//! the whole fleet's commands, though, so the hold has a timeout.

use gerrow_runtime::clock::read_monotonic_ns;

use super::inbox::{Operation, Request};
use super::{Driver, UplinkNode};

/// Covers the 2 s in which commands in flight finish, and the 2 s for which a silent log is awaited.
const HOLD_TIMEOUT_NS: i64 = 5_000_000_000;

pub struct StartupHold {
    deadline_ns: i64,
    /// In the order of arrival, each with its arrival time.
    submissions: Vec<(i64, Request)>,
}

impl StartupHold {
    pub fn new() -> Self {
        Self { deadline_ns: read_monotonic_ns() + HOLD_TIMEOUT_NS, submissions: Vec::new() }
    }

    pub fn add_submission(&mut self, request: Request) {
        self.submissions.push((read_monotonic_ns(), request));
    }
}

impl<N: UplinkNode> Driver<'_, N> {
    /// Ends the hold when it is due, and handles the held submissions.
    pub(super) fn poll_startup_hold(&mut self) {
        let Some(hold) = self.startup_hold.take_if(|hold| {
            let is_imported = self.slots.iter().all(|slot| slot.node.borrow().has_imported_logs());
            is_imported && self.effects.committer.is_idle() || read_monotonic_ns() >= hold.deadline_ns
        }) else {
            return;
        };
        self.gateway.publish_startup_end();
        // A client that has disconnected may since have submitted the command that replaces this one.
        for (arrival_ns, mut request) in hold.submissions.into_iter().filter(|(_, held)| !held.reply.is_closed()) {
            if let Operation::Submit { held_ms, .. } = &mut request.operation {
                *held_ms = ((read_monotonic_ns() - arrival_ns) / 1_000_000) as u32;
            }
            self.handle_request(request);
        }
    }
}

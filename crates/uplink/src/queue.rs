//! P3: takes the queued commands in order, and removes one once it no longer holds up its successors.
//!
//! A channel binds a command only after its predecessor's execution, from its release frame on, or when the gateway says
//! that no earlier command can execute. The gateway says so only of a command that has a receipt, or that has expired and
//! whose rejection is in the journal. Any other command is renewed until its deadline, by this boot or by the next leader.

use gerrow_protocol::message::get_chain_index;
use gerrow_protocol::node::Outbox;
use gerrow_record::{CommandState, FRAME_NS, Frame, Process};

use crate::open_command::OpenCommand;
use crate::phase::CommandPhase;
use crate::signing::Predecessors;
use crate::{MAX_OPEN_COMMANDS, RESERVED_COMMAND_SLOTS, Uplink};

/// Keeps the channels supplied across a lost receipt and its retransmission.
const MIN_SIGNED_COMMANDS: usize = 8;
/// A record carries one setpoint, and a non-repeatable command can execute beside it.
const COMMANDS_PER_FRAME: usize = 2;

impl Uplink {
    /// A cancelled command keeps its slot, since it holds up its successors until it expires.
    pub(crate) fn has_free_slot(&self, actuator: Process) -> bool {
        let occupants = self.queue.iter().filter(|open| !open.is_rejected() || open.record.cancel_requested);
        let own_count = occupants.clone().filter(|open| open.get_actuator() == actuator).count();
        occupants.count() < MAX_OPEN_COMMANDS || own_count < RESERVED_COMMAND_SLOTS
    }

    /// Returns how many commands at the front of the queue may be signed. Each costs signatures and commits for as long as
    /// it waits, so these are the ones that can execute before their successors could arrive. A protective command, and one
    /// behind a stalled actuator, must not wait for those round trips.
    fn compute_signing_window(&self) -> usize {
        let delay_frames = (self.estimate_round_trip_ns() + self.commit_lead.latency_ns) / FRAME_NS;
        let mut unrejected = self.queue.iter().enumerate().filter(|(_, open)| !open.is_rejected());
        let first_outside = unrejected.nth(MIN_SIGNED_COMMANDS + COMMANDS_PER_FRAME * delay_frames as usize);
        let last_urgent = self.queue.iter().rposition(OpenCommand::is_protected).max(self.find_last_waiter());
        first_outside.map_or(self.queue.len(), |(index, _)| index).max(last_urgent.map_or(0, |index| index + 1))
    }

    /// Signs, renews, rejects and journals the commands of the queue, and removes those that can't execute any more.
    pub(crate) fn advance_queue(&mut self, now_ns: i64, outbox: &mut Outbox) {
        let proof_timeout_ns = self.compute_proof_timeout_ns();
        let (mut index, mut predecessors) = (0, Predecessors::default());
        let mut is_behind_unsigned = false;
        while let Some(open) = self.queue.get(index) {
            let is_active = !open.is_rejected() && !open.has_receipt();
            if is_active && let Some(cause) = self.find_rejection_cause(open, now_ns) {
                self.queue[index].reject_command(cause, now_ns);
            } else if is_active && open.phase != CommandPhase::Queued && self.may_sign(open) {
                self.renew_command(index, predecessors, now_ns, outbox);
            } else if is_active && !open.may_be_stale() {
                self.reject_blocked_command(index, now_ns);
                self.reject_slow_staging(index, now_ns);
                if !is_behind_unsigned && !self.queue[index].is_rejected() && index < self.compute_signing_window() {
                    self.sign_command(index, predecessors, now_ns, outbox);
                }
            }

            let open = &mut self.queue[index];
            if open.signed_index.is_none() && open.phase != CommandPhase::Queued {
                let count = &mut self.signed_counts[get_chain_index(open.get_actuator())];
                (open.signed_index, *count) = (Some(*count), *count + 1);
            }
            if open.record.state == CommandState::Bound
                && let Some(frame_time_ns) = self.monitor.estimate_frame_time_ns(now_ns)
            {
                open.expire_binding(Frame::from_time_ns(frame_time_ns));
            }
            open.check_proof_timeout(proof_timeout_ns, self.tuning, now_ns);
            open.journal_changes(outbox);

            let open = &self.queue[index];
            if open.has_receipt() || open.is_rejected() && self.has_expired(open, now_ns) {
                self.dequeue_command(index);
            } else {
                predecessors.add_command(open);
                is_behind_unsigned |= open.phase == CommandPhase::Queued;
                index += 1;
            }
        }
    }

    fn dequeue_command(&mut self, index: usize) {
        let Some(open) = self.queue.remove(index) else { return };
        let executed = open.record.get_sequence().filter(|_| open.has_effect());
        if let Some(successor) = self.queue.get_mut(index)
            && successor.get_sent().is_some_and(|body| body.predecessor != executed)
        {
            // No receipt releases it, so the channels wait for the next `settled_below`.
            successor.backoff.next_send_ns = None;
        }
        if !open.record.state.is_final() || open.record.cancelled_by.is_some() {
            self.insert_unresolved(open);
        }
    }
}

//! Sends the signed commands, their withdrawals and their invalidations, until each has its receipt.

use arrayvec::ArrayVec;
use gerrow_protocol::message::{Invalidation, Message, SettledBelow, SignedCommand};
use gerrow_protocol::node::Outbox;
use gerrow_record::{CommandState, FRAME_NS, Process, RejectionCause};

use crate::latency::MAX_RETRY_NS;
use crate::open_command::OpenCommand;
use crate::phase::CommandPhase;
use crate::{Uplink, send_message};

impl OpenCommand {
    /// Sends the command to the channels that may lack it. A resend also asks the actuator for its receipt.
    pub fn send_command(&mut self, settled_below: SettledBelow, mut send: impl FnMut(&[Process], &Message)) {
        let Some(command) = self.record.signed.clone() else { return };
        let has_command = |&channel: &Process| {
            self.record.state == CommandState::Bound && self.bindings[channel.get_index()][0].is_some()
        };
        let channels: ArrayVec<_, 3> = Process::CHANNELS.into_iter().filter(|channel| !has_command(channel)).collect();
        send(&channels, &Message::Uplink { command: command.clone(), settled_below });
        if self.phase == CommandPhase::Signed {
            self.phase = CommandPhase::Sent;
        } else {
            let inquiry = Message::Inquiry { command, invalidation: None };
            send(&[self.get_actuator()], &inquiry);
            if self.backoff.interval_ns == MAX_RETRY_NS {
                // The path to the actuator may have faded, and the controllers hold the receipt too.
                send(&Process::CONTROLLERS, &inquiry);
            }
        }
    }

    /// Has the actuator invalidate a version of the command. The controllers may hold the receipt of an actuator that is down.
    pub fn send_invalidation(&mut self, command: SignedCommand, mut send: impl FnMut(&[Process], &Message)) {
        if let CommandPhase::Indeterminate { remaining_inquiries } = &mut self.phase {
            *remaining_inquiries = remaining_inquiries.saturating_sub(1);
        }
        let receivers = [self.get_actuator(), Process::CONTROLLERS[0], Process::CONTROLLERS[1]];
        send(&receivers, &Message::Inquiry { command, invalidation: Some(Invalidation { sole_boot: self.sole_boot }) });
    }
}

impl Uplink {
    /// Sends what is due for the signed commands of the queue, and returns the next deadline.
    pub(crate) fn send_queue(&mut self, now_ns: i64, outbox: &mut Outbox) -> Option<i64> {
        let settled_below = self.queue.iter().find_map(OpenCommand::get_sent_sequence).unwrap_or_default();
        let mut withdrawn = Vec::new();
        let deadlines_ns = (0..self.queue.len()).filter_map(|index| {
            if self.queue[index].get_sent().is_none() {
                return Some(now_ns + FRAME_NS);
            }
            if self.queue[index].backoff.poll_retry(now_ns) {
                let open = &self.queue[index];
                let is_closing =
                    open.is_rejected() || !open.may_be_stale() && self.find_new_incarnation(open, now_ns).is_some();
                // Only its execution or its expiry lets a non-repeatable command follow a setpoint, so a cancelled one that
                // can execute is left to do so.
                let is_withdrawn = match open.get_actuator() {
                    Process::SURFACES => open.record.rejection_cause == Some(RejectionCause::LawFailed),
                    _ => open.is_rejected() || open.record.cancel_requested,
                };
                withdrawn.extend(open.get_sent().filter(|_| is_withdrawn).map(|body| body.sequence));
                // A discrete actuator invalidates every version for its memory, so it need not wait for an inherited one's probe.
                let inherited = open.record.signed.as_ref().filter(|_| {
                    open.record.cancel_requested && open.may_be_stale() && open.get_actuator() != Process::SURFACES
                });
                let closing_version = self.create_closing_version(open).filter(|_| is_closing).or(inherited.cloned());
                let is_early = self.is_inherited_version_early(open, now_ns);
                let (open, codec) = (&mut self.queue[index], &self.codec);
                let send = |receivers: &[_], message: &_| send_message(codec, receivers, message, outbox);
                match closing_version {
                    Some(version) => open.send_invalidation(version, send),
                    None if is_closing || is_early || open.may_be_stale() || open.record.cancel_requested => {}
                    None => open.send_command(SettledBelow::new(&codec.keys, settled_below), send),
                }
            }
            let open = &self.queue[index];
            // The state `bound` must be withdrawn in the frame after its window.
            let is_bound = open.record.state == CommandState::Bound;
            open.backoff.next_send_ns.into_iter().chain(is_bound.then_some(now_ns + FRAME_NS / 2)).min()
        });
        let deadline_ns = deadlines_ns.min();
        if !withdrawn.is_empty() {
            send_message(&self.codec, &Process::CHANNELS, &Message::Withdrawal(withdrawn), outbox);
        }
        deadline_ns
    }
}

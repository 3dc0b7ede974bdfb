//! What the channels report about an open command. One may lie, so a report counts once two have made it.

use gerrow_record::{Process, RejectionCause, Sequence};

use crate::Uplink;
use crate::phase::Timer;

use gerrow_protocol::message::Binding;

impl Uplink {
    pub(crate) fn handle_binding(&mut self, channel: usize, binding: &Binding, now_ns: i64) {
        if let Some(open) = self.queue.iter_mut().find(|open| open.has_version(&binding.command))
            && open.handle_binding(channel, binding.frame, self.receipt_latency.get_timeout_ns(), now_ns)
            && let Some(signed_ns) = open.timers.get_start_ns(Timer::Signed)
        {
            self.binding_latency.add_sample(now_ns - signed_ns);
        }
    }

    /// A failure of the law that a channel does not survive shows as its restart. That counts against the first command
    /// of the queue that is not rejected, the only one that the channel can have computed, unless a binding proves that
    /// the law has computed it (journal/decisions/failing-setpoints.md).
    pub(crate) fn count_channel_restart(&mut self, channel: Process, now_ns: i64) {
        let first = self.queue.iter().find(|open| !open.is_rejected());
        let unbound = first.filter(|open| open.record.first_bound_frame.is_none());
        if let Some(sequence) = unbound.and_then(|open| open.record.get_sequence()) {
            self.count_law_failure(channel, sequence, now_ns);
        }
    }

    /// Rejects a setpoint on which the law fails.
    pub(crate) fn count_law_failure(&mut self, channel: Process, sequence: Sequence, now_ns: i64) {
        let open = self.queue.iter_mut().find(|open| open.record.get_sequence() == Some(sequence));
        let Some(open) = open.filter(|open| open.get_actuator() == Process::SURFACES) else { return };
        open.failed_channels.insert_process(channel);
        if open.failed_channels.count_members() >= 2 {
            open.reject_command(RejectionCause::LawFailed, now_ns);
            self.stall.add_report(Process::GATEWAY, sequence);
        }
    }
}

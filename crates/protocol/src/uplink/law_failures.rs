//! Stops sending a setpoint on which the control law fails (journal/failing-setpoints.md).
//!
//! A channel reports a failure that it survives. One that it does not survive shows as its restart.

use gerrow_record::{Process, RejectionCause, Role, Sequence};

use super::Uplink;
use crate::config::BootId;

impl Uplink {
    /// Counts a restart against the first command of the queue, the only one that the channel can have computed.
    pub(super) fn detect_channel_restart(&mut self, process: Process, earlier_boot: Option<BootId>, now_ns: i64) {
        if let (Role::Channel(channel), Some(earlier_boot)) = (process.get_role(), earlier_boot)
            && self.get_heartbeat(process).is_some_and(|heartbeat| heartbeat.boot != earlier_boot)
            && let Some(sequence) = self.queue.front().and_then(|open| open.record.get_sequence())
        {
            self.count_setpoint_failure(channel, sequence, now_ns);
        }
    }

    /// One channel may lie, and a binding proves that the law has computed the setpoint.
    pub(super) fn count_setpoint_failure(&mut self, channel: usize, sequence: Sequence, now_ns: i64) {
        let Some(open) = self.queue.iter_mut().find(|open| open.record.get_sequence() == Some(sequence)) else {
            return;
        };
        if open.get_actuator() == Process::SURFACES && open.record.first_bound_frame.is_none() {
            open.failed_channel_mask |= 1 << channel;
            if open.failed_channel_mask.count_ones() >= 2 {
                open.reject_command(RejectionCause::LawFailed, now_ns);
            }
        }
    }
}

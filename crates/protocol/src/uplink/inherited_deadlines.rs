//! P3: keeps a wall clock that has gone back from prolonging the time to live of a command from the journal.

use super::open_command::OpenCommand;
use super::{Uplink, estimate_signing_time_ns};
use crate::MILLISECOND_NS;

/// A sequence number is from the frame that the aircraft last reported, which can precede the acceptance by this much.
const MAX_REPORT_AGE_NS: i64 = 1000 * MILLISECOND_NS;
/// The common clock of two replicas can differ by the delay between them.
const MAX_CLOCK_ERROR_MS: u64 = 1000;

/// Ends the time to live of a command that was accepted well after `now_unix_ms`, unless the frames show its age.
pub(super) fn expire_if_in_future(open: &mut OpenCommand, now_unix_ms: u64, now_ns: i64) {
    let has_frame_age = open.get_sent().and(open.record.get_origin()).is_some();
    if !has_frame_age && open.record.get_start_time_ms() > Some(now_unix_ms.saturating_add(MAX_CLOCK_ERROR_MS)) {
        open.deadline_ns = now_ns;
    }
}

impl Uplink {
    /// Limits each command that an earlier boot has signed to its time to live in frame time, from its first signature.
    pub(super) fn limit_inherited_deadlines(&mut self, now_ns: i64) {
        for open in self.queue.iter_mut().filter(|open| open.signed_ns.is_none()) {
            // A command without an origin may be from a release whose sequence numbers did not follow the frames.
            if let Some((body, origin)) = open.get_sent().zip(open.record.get_origin())
                && let Some(frame_time_ns) = self.monitor.estimate_frame_time_ns(now_ns)
            {
                // Just after a start, sequence numbers can be ahead of the frames.
                let age_ns = (frame_time_ns.saturating_sub_unsigned(estimate_signing_time_ns(body.sequence)))
                    .max(frame_time_ns.saturating_sub(body.expiry.get_start_ns()));
                let lifetime_ns = i64::from(origin.ttl_ms) * MILLISECOND_NS + MAX_REPORT_AGE_NS;
                open.deadline_ns = open.deadline_ns.min(now_ns + lifetime_ns - age_ns.clamp(0, lifetime_ns));
            }
        }
    }
}

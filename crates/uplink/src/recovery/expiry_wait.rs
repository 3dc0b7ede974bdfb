//! P2: the wait after a start, until every command and every raise of a mark that an earlier boot has sent has expired.

use gerrow_protocol::EXECUTION_WINDOW_FRAMES;
use gerrow_record::FRAME_NS;

#[derive(Clone, Debug, Hash)]
pub struct ExpiryWait {
    pub end_ns: i64,
    /// How much of the wait passed in late polls, and so may have been a step of the clock.
    unverified_ns: i64,
    last_poll_ns: i64,
}

impl ExpiryWait {
    pub fn new(validity_frames: u64, now_ns: i64) -> Self {
        let end_ns = now_ns + (validity_frames + EXECUTION_WINDOW_FRAMES) as i64 * FRAME_NS;
        Self { end_ns, unverified_ns: 0, last_poll_ns: now_ns }
    }

    /// Returns the next deadline while the wait lasts. A pause looks like a forward step of the clock, so its time counts
    /// only if `is_confirmed` says that the aircraft has reported a frame after the expiry.
    pub fn poll_wait(&mut self, is_confirmed: bool, now_ns: i64) -> Option<i64> {
        self.unverified_ns += (now_ns - std::mem::replace(&mut self.last_poll_ns, now_ns) - 2 * FRAME_NS).max(0);
        let end_ns = if is_confirmed { self.end_ns } else { self.end_ns + self.unverified_ns };
        (now_ns < end_ns).then(|| end_ns.min(now_ns + FRAME_NS))
    }
}

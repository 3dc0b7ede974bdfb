//! Keeps the replicas' commit from using up the validity of a version or a mark's raise.
//!
//! A datagram waits for the commit of what was journaled before it. On a long ground link too little validity would be
//! left, so the expiry counts from a frame that is one commit ahead. P2: a starting gateway relies on no sent expiry being
//! more than the validity after a reported frame, so the driver also holds the datagram until that frame is reported.

use gerrow_record::{FRAME_NS, Frame};

use crate::Uplink;
use crate::open_command::OpenCommand;
use crate::phase::Timer;

/// If the ground round trip and the commit leave this much of the validity, the lead would only add latency.
const SUFFICIENT_VALIDITY_FRAMES: u64 = 35;
const MAX_LEAD_FRAMES: u64 = 50;

#[derive(Clone, Debug, Default)]
pub struct CommitLead {
    pub latency_ns: i64,
    /// See [`Uplink::get_send_frame`].
    send_frame: Option<Frame>,
}

impl Uplink {
    /// Says how long a commit takes. A driver that calls this must obey [`Self::get_send_frame`].
    pub fn set_commit_latency(&mut self, latency_ns: i64) {
        self.commit_lead.latency_ns = latency_ns;
    }

    /// Returns the frame that must be [reported](Self::is_frame_reported) before the last call's datagrams are sent.
    pub fn get_send_frame(&self) -> Option<Frame> {
        self.commit_lead.send_frame
    }

    /// Also true if the aircraft's frames have gone back, so that `frame` would block the link.
    pub fn is_frame_reported(&self, frame: Frame) -> bool {
        let reported = self.monitor.get_reported_frame(self.time.get_now_ns());
        reported.is_some_and(|reported| reported >= frame || reported + 2 * MAX_LEAD_FRAMES < frame)
    }

    /// Returns the last frame for which a version or a mark's raise that is created now may be valid.
    pub(crate) fn compute_last_valid_frame(&self, now_ns: i64) -> Option<Frame> {
        let latency_ns = self.commit_lead.latency_ns;
        let max_delay_ns = (self.tuning.get_validity_frames() - SUFFICIENT_VALIDITY_FRAMES) as i64 * FRAME_NS;
        let is_slow = self.estimate_round_trip_ns() + latency_ns > max_delay_ns;
        let lead_frames = if is_slow { ((latency_ns / FRAME_NS) as u64).min(MAX_LEAD_FRAMES) } else { 0 };
        Some(self.monitor.get_reported_frame(now_ns)? + self.tuning.get_validity_frames() + lead_frames)
    }

    /// Notes that this call sends something that is valid through `last_frame`.
    pub(crate) fn note_validity(&mut self, last_frame: Frame) {
        let send_frame = last_frame - self.tuning.get_validity_frames();
        if self.commit_lead.latency_ns > 0 && !self.is_frame_reported(send_frame) {
            self.commit_lead.send_frame = self.commit_lead.send_frame.max(Some(send_frame));
        }
    }

    pub(crate) fn clear_reported_send_frame(&mut self) {
        self.commit_lead.send_frame = self.commit_lead.send_frame.filter(|&frame| !self.is_frame_reported(frame));
    }

    /// Returns whether `open` has a version of an earlier leader, which that one may not yet have been allowed to send.
    pub(crate) fn is_inherited_version_early(&self, open: &OpenCommand, now_ns: i64) -> bool {
        let max_expiry = self.monitor.get_reported_frame(now_ns).map(|frame| frame + self.tuning.get_validity_frames());
        open.timers.get_start_ns(Timer::Signed).is_none() && open.get_sent().map(|body| body.expiry) > max_expiry
    }
}

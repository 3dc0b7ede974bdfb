//! P3: gives a new command its position and its deadline. Both follow the aircraft's frames, so neither depends on a
//! wall clock or on what the journal has lost.

use gerrow_protocol::MILLISECOND_NS;
use gerrow_record::Frame;

use crate::open_command::OpenCommand;
use crate::{CLOCK_RECORD_INTERVAL_NS, CommandRecord, MAX_TTL_MS, Uplink};

/// Far more than a gateway accepts for one aircraft in a frame, so a position is above any that the journal has lost.
const POSITIONS_PER_FRAME: u64 = 1024;

/// The aircraft's frame time when it was last heard. Unlike the heartbeats, it outlasts a fade of the link.
#[derive(Clone, Copy, Debug)]
pub struct FrameReading {
    reported_frame: Frame,
    /// A lower bound on the frame time minus the local time.
    offset_ns: i64,
    /// Since when the heartbeats have shown a lower offset.
    lower_since_ns: Option<i64>,
}

impl Uplink {
    /// The heartbeats that have waited during a pause of the gateway understate the offset, and a deadline can't be raised
    /// afterwards. So a lower offset counts only once a later reading confirms it.
    pub(crate) fn update_frame_reading(&mut self, now_ns: i64) {
        let times = self.monitor.get_reported_frame(now_ns).zip(self.monitor.estimate_frame_time_ns(now_ns));
        let Some((reported_frame, frame_time_ns)) = times else { return };
        let reading =
            FrameReading { reported_frame, offset_ns: frame_time_ns.saturating_sub(now_ns), lower_since_ns: None };
        let retained = self.frame_reading.filter(|known| reading.offset_ns < known.offset_ns).and_then(|known| {
            let since_ns = known.lower_since_ns.unwrap_or(now_ns);
            let is_confirmed = now_ns >= since_ns + CLOCK_RECORD_INTERVAL_NS || reported_frame < known.reported_frame;
            (!is_confirmed).then_some(FrameReading { reported_frame, lower_since_ns: Some(since_ns), ..known })
        });
        self.frame_reading = retained.or(Some(reading));
    }

    /// Returns whether the aircraft has been heard, without which no submission is accepted.
    pub fn has_frame_reading(&self) -> bool {
        self.frame_reading.is_some()
    }

    /// Returns the last frame that ends by `local_ns`.
    pub(crate) fn find_last_frame_before(&self, local_ns: i64) -> Option<Frame> {
        Some(Frame::from_time_ns(local_ns.saturating_add(self.frame_reading?.offset_ns)) - 1)
    }

    /// Returns `None` until the aircraft has been heard.
    pub(crate) fn compute_next_position(&self) -> Option<u64> {
        Some(self.frame_reading?.reported_frame.0.saturating_mul(POSITIONS_PER_FRAME).max(self.last_position + 1))
    }

    /// Returns the open command for the new `record`, which this journal accepts at `now_unix_ms`.
    pub(crate) fn accept_record(&self, record: CommandRecord, now_unix_ms: u64) -> OpenCommand {
        let age_ms = now_unix_ms.saturating_sub(record.get_start_time_ms().unwrap_or(0));
        let remaining_ms = u64::from(record.ttl_ms.unwrap_or(0).min(MAX_TTL_MS)).saturating_sub(age_ms);
        let ttl_end_ns = self.time.get_now_ns() + remaining_ms as i64 * MILLISECOND_NS;
        let deadline_frame = self.find_last_frame_before(ttl_end_ns);
        OpenCommand::new(CommandRecord { accepted_by: Some(self.identity), deadline_frame, ..record }, ttl_end_ns)
    }
}

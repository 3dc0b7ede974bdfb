//! P4: how a starting surface bounds the frames that were used, when no clock and no lane's record knows them.
//!
//! The stored summary can be minutes old. A reservation alone would be a bound, but would put frame time far ahead of
//! right wall clocks, which are all that is left once this memory is lost too (journal/decisions/frame-floor.md).

use serde::{Deserialize, Serialize};

use crate::{FRAME_NS, Frame};

/// The fewest frames that stay reserved after the last one used: 30 s, in which a write must become durable.
const MIN_RESERVED_FRAMES: u64 = 1500;
/// Between two writes that only renew the reservation.
const MIN_RENEWAL_INTERVAL_FRAMES: u64 = 3000;
/// Twice the interval at which a running surface writes its memory.
const UNSTORED_FRAMES: u64 = 100;
/// Twice the backlog of outputs that a surface takes after a stall, which seems to lower the offset.
const MAX_OFFSET_EXCESS_FRAMES: i64 = 250;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FrameFloor {
    /// An upper bound of the frames that have been used. It is raised long before they reach it, so no output waits.
    pub reserved_frame: Frame,
    /// How far frame time is ahead of the surface's wall clock, at most. `None` if the surface has never read one.
    pub offset_frames: Option<i64>,
}

impl FrameFloor {
    /// Returns a frame that no earlier start has passed. `stored_frame` is that of the stored summary.
    pub(super) fn find_floor(&self, stored_frame: Frame, unix_time_us: u64) -> Frame {
        let estimate = self.offset_frames.map(|offset| Frame(count_frames(unix_time_us).saturating_add_signed(offset)));
        // A seed, or the memory of an earlier version, has no reservation.
        let unreserved_frame = if stored_frame > Frame(0) { stored_frame + UNSTORED_FRAMES } else { Frame(0) };
        // An estimate before the stored frame proves that the wall clock has gone back.
        estimate.filter(|&estimate| estimate >= stored_frame).unwrap_or(self.reserved_frame.max(unreserved_frame))
    }

    /// Returns whether it has renewed the reservation. `stagger` spreads the writes of a host's aircraft over a minute.
    pub(super) fn reserve_frames(&mut self, used_frame: Frame, stagger: u64) -> bool {
        let is_due = self.reserved_frame < used_frame + MIN_RESERVED_FRAMES;
        if is_due {
            let interval_frames = MIN_RENEWAL_INTERVAL_FRAMES + stagger % MIN_RENEWAL_INTERVAL_FRAMES;
            self.reserved_frame = used_frame + MIN_RESERVED_FRAMES + interval_frames;
        }
        is_due
    }

    /// Returns whether it has changed the offset. Only an output may lower it, since a lane's frame can be of any age.
    pub(super) fn update_offset(&mut self, used_frame: Frame, unix_time_us: u64, is_output: bool) -> bool {
        let offset = used_frame.0.wrapping_sub(count_frames(unix_time_us)) as i64;
        let is_due = self.offset_frames.is_none_or(|stored| {
            offset > stored || is_output && offset < stored.saturating_sub(MAX_OFFSET_EXCESS_FRAMES)
        });
        if is_due {
            self.offset_frames = Some(offset);
        }
        is_due
    }
}

fn count_frames(unix_time_us: u64) -> u64 {
    unix_time_us / (FRAME_NS as u64 / 1000)
}

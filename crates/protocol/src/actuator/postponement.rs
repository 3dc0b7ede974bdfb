//! Holds back a repair while the core is busy.
//!
//! A timer that fires late has waited in the core's queue, and the frame's processes wait in the same queue at each hop.
//! The first attempt is then probably on its way, and a repair would only lengthen the queue for every aircraft on the
//! core. So `surfaces` sets a short timer again and again, each of which takes as long as one hop, until the queue is
//! empty or the first attempt is overdue (journal/overload.md).

use gerrow_record::{FRAME_NS, Frame};

use crate::MILLISECOND_NS;

const BUSY_LATENESS_NS: i64 = MILLISECOND_NS / 4;
const OVERLOAD_LATENESS_NS: i64 = 3 * MILLISECOND_NS / 2;
/// Of a first attempt, and of a repair round.
const HOP_COUNT: i64 = 4;
/// From this offset on, a round that fits the frame starts at once.
const LAST_POSTPONEMENT_NS: i64 = 11 * MILLISECOND_NS;

#[derive(Clone, Debug, Default, Hash)]
pub struct Postponement {
    /// The frame, and the offset at which its next round was due.
    round: (Frame, i64),
    end_ns: i64,
    timer_count: i64,
}

impl Postponement {
    /// Returns the offset until which the round that was due at `timeout_ns` waits, or `None` if it may start.
    pub fn compute_end_ns(&mut self, frame: Frame, timeout_ns: i64, offset_ns: i64, follows_miss: bool) -> Option<i64> {
        if self.round != (frame, timeout_ns) {
            // If frames are already being missed, the repairs may be the cause.
            let is_overloaded = follows_miss && offset_ns - timeout_ns >= OVERLOAD_LATENESS_NS;
            let end_ns = if is_overloaded { FRAME_NS } else { timeout_ns };
            *self = Self { round: (frame, timeout_ns), end_ns, timer_count: 0 };
        }
        let lateness_ns = offset_ns - self.end_ns;
        if lateness_ns >= 0 {
            let is_overdue = self.timer_count >= HOP_COUNT || offset_ns >= LAST_POSTPONEMENT_NS;
            if lateness_ns < BUSY_LATENESS_NS || is_overdue && offset_ns + HOP_COUNT * lateness_ns < FRAME_NS {
                return None;
            }
            (self.end_ns, self.timer_count) = (offset_ns + BUSY_LATENESS_NS, self.timer_count + 1);
        }
        Some(self.end_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the offset at which a round that is due at 1 ms starts, if timer N fires `latenesses_us[N]` late.
    fn find_start_us(latenesses_us: &[i64]) -> Option<i64> {
        let (mut postponement, mut end_ns) = (Postponement::default(), MILLISECOND_NS);
        latenesses_us.iter().find_map(|lateness_us| {
            let offset_ns = end_ns + lateness_us * 1000;
            let result = postponement.compute_end_ns(Frame(1), MILLISECOND_NS, offset_ns, false);
            result.map(|next_ns| end_ns = next_ns).is_none().then_some(offset_ns / 1000)
        })
    }

    #[test]
    fn round_starts_when_the_queue_is_empty_or_the_first_attempt_is_overdue_and_only_if_it_fits() {
        assert_eq!(find_start_us(&[20]), Some(1020));
        assert_eq!(find_start_us(&[12_000, 20]), Some(13_270));
        assert_eq!(find_start_us(&[1000; 9]), Some(7000));
        assert_eq!(find_start_us(&[3000; 9]), None);
    }
}

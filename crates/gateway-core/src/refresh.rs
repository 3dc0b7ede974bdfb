//! Spreads the refresh of the aircraft's statuses over its interval, so that no commit waits for a pass over the fleet.

use std::ops::Range;

use crate::MILLISECOND_NS;

/// For up to [`AIRCRAFT_PER_INTERVAL`] aircraft. A larger fleet gets a multiple, up to [`FULL_REFRESH_PERIOD`].
pub const STATUS_INTERVAL_NS: i64 = 100 * MILLISECOND_NS;
const AIRCRAFT_PER_INTERVAL: usize = 1000;
/// In units of [`STATUS_INTERVAL_NS`].
const FULL_REFRESH_PERIOD: usize = 4;
const SLICE_AIRCRAFT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefreshKind {
    /// The followers get only the statuses whose mode or health has changed.
    Changes,
    /// They get every status, and the aircraft's events are stored.
    Full,
}

pub struct RefreshSchedule {
    aircraft_count: usize,
    taken_count: usize,
    next_slice_ns: i64,
}

impl RefreshSchedule {
    pub fn new(aircraft_count: usize, now_ns: i64) -> Self {
        Self { aircraft_count, taken_count: 0, next_slice_ns: now_ns }
    }

    pub fn set_aircraft_count(&mut self, aircraft_count: usize) {
        self.aircraft_count = aircraft_count;
    }

    pub fn get_deadline_ns(&self) -> i64 {
        self.next_slice_ns
    }

    /// Returns the indexes of the next aircraft to refresh, if they are due.
    pub fn take_due_slice(&mut self, now_ns: i64) -> Option<(Range<usize>, RefreshKind)> {
        if now_ns < self.next_slice_ns {
            return None;
        }
        let multiple = self.aircraft_count.div_ceil(AIRCRAFT_PER_INTERVAL).min(FULL_REFRESH_PERIOD);
        let (interval_ns, slice_count) =
            (multiple as i64 * STATUS_INTERVAL_NS, self.aircraft_count.div_ceil(SLICE_AIRCRAFT));
        // After a pause, one round catches up.
        self.next_slice_ns =
            self.next_slice_ns.max(now_ns - interval_ns) + (interval_ns as usize).div_ceil(slice_count) as i64;
        let (round, slice) = (self.taken_count / slice_count, self.taken_count % slice_count);
        self.taken_count += 1;
        let is_full = (round + slice).is_multiple_of(FULL_REFRESH_PERIOD / multiple);
        let indexes = slice * SLICE_AIRCRAFT..self.aircraft_count.min((slice + 1) * SLICE_AIRCRAFT);
        Some((indexes, if is_full { RefreshKind::Full } else { RefreshKind::Changes }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_aircraft_gets_a_full_refresh_within_400_ms_in_small_slices() {
        for (aircraft_count, expected) in
            [(1, (120, 30)), (400, (120, 30)), (2500, (40, 40)), (4000, (30, 30)), (9000, (30, 30))]
        {
            let (mut schedule, mut counts) = (RefreshSchedule::new(aircraft_count, 0), vec![(0, 0); aircraft_count]);
            for now_ns in (0..12_000).map(|time_ms| time_ms * MILLISECOND_NS) {
                let Some((indexes, kind)) = schedule.take_due_slice(now_ns) else { continue };
                assert!(indexes.len() <= SLICE_AIRCRAFT);
                for (count, full_count) in &mut counts[indexes] {
                    (*count, *full_count) = (*count + 1, *full_count + usize::from(kind == RefreshKind::Full));
                }
            }
            assert!(counts.iter().all(|&counts| counts == expected), "{aircraft_count} aircraft");
        }
    }
}

//! Bounds the time for which a flood of setpoints holds up the datagrams behind it (journal/command-slots.md).
//!
//! A port commits one command at a time, so a full socket buffer is seconds of work on a slow disk.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

const MAX_WAIT: Duration = Duration::from_millis(250);
/// A wait behind fewer setpoints is a stall of the gateway, and no flood.
const MAX_SETPOINTS_AHEAD: usize = 16;

#[derive(Default)]
pub struct Backlog {
    /// When the latest setpoints were admitted, oldest first.
    admission_times: VecDeque<SystemTime>,
}

impl Backlog {
    pub fn try_admit_setpoint(&mut self, arrival_time: SystemTime, now: SystemTime) -> bool {
        let ahead_count = self.admission_times.iter().filter(|&&time| time > arrival_time).count();
        if ahead_count >= MAX_SETPOINTS_AHEAD && now > arrival_time + MAX_WAIT {
            return false;
        }
        if self.admission_times.len() == MAX_SETPOINTS_AHEAD {
            self.admission_times.pop_front();
        }
        self.admission_times.push_back(now);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_is_cut_off_only_when_it_is_both_long_and_late() {
        let create_time = |time_ms: u64| SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms);
        for (commit_ms, expected_count) in [(1, 100), (10, 25), (1000, MAX_SETPOINTS_AHEAD)] {
            let mut backlog = Backlog::default();
            let is_admitted = |index: &u64| backlog.try_admit_setpoint(create_time(0), create_time(index * commit_ms));
            assert_eq!((1..=100).filter(is_admitted).count(), expected_count);
            assert!(backlog.try_admit_setpoint(create_time(200_000), create_time(209_000)));
        }
    }
}

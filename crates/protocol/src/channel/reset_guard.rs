//! Keeps a channel running while its law crashes or hangs on the reset.
//!
//! A reset keeps the setpoints, so each boot would compute it and end before it could report that, bind a fuel cut or take
//! a correction. A channel therefore counts a reset as a crash before it calls the law, and takes that back afterwards.

use std::rc::Rc;

use gerrow_law::LawError;
use gerrow_record::Frame;

/// One crash may be a kill that coincided with the law's call.
const MAX_CRASH_COUNT: u64 = 2;
/// The channels retry in turn, so that two always run. This covers a restart and two ground round trips.
const RETRY_INTERVAL_FRAMES: u64 = 150;

/// A number that outlives a channel's process. A write takes effect before it returns.
pub trait CrashCounter {
    fn get_crash_count(&self) -> u64;

    fn set_crash_count(&self, crash_count: u64);
}

/// Without a counter, as under virtual time, it has no effect.
#[derive(Clone, Default)]
pub struct ResetGuard(pub Option<Rc<dyn CrashCounter>>);

impl ResetGuard {
    /// Calls `compute_reset`, which runs the law with the parent's setpoints. After [`MAX_CRASH_COUNT`] crashes it fails
    /// instead, except in the retry frames of `channel_index`.
    pub fn call_law<T>(
        &self,
        frame: Frame,
        channel_index: usize,
        compute_reset: impl FnOnce() -> Result<T, LawError>,
    ) -> Result<T, LawError> {
        let Some(counter) = &self.0 else { return compute_reset() };
        let crash_count = counter.get_crash_count();
        let is_retry_frame = frame.0 % (3 * RETRY_INTERVAL_FRAMES) == channel_index as u64 * RETRY_INTERVAL_FRAMES;
        if crash_count >= MAX_CRASH_COUNT && !is_retry_frame {
            return Err(LawError::Failed(format!("it has crashed or hung in the last {crash_count} resets")));
        }
        counter.set_crash_count(crash_count + 1);
        let result = compute_reset();
        counter.set_crash_count(if result.is_ok() { 0 } else { crash_count });
        result
    }

    /// Called when the law has continued a chosen record, so the reset that crashed is over.
    pub fn clear_crashes(&self) {
        self.0.iter().filter(|counter| counter.get_crash_count() != 0).for_each(|counter| counter.set_crash_count(0));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    impl CrashCounter for Cell<u64> {
        fn get_crash_count(&self) -> u64 {
            self.get()
        }

        fn set_crash_count(&self, crash_count: u64) {
            self.set(crash_count);
        }
    }

    /// Returns the frames in which a law that always crashes is called.
    fn list_crash_frames(guard: &ResetGuard, channel_index: usize, frames: std::ops::Range<u64>) -> Vec<u64> {
        let crash_law = || -> Result<(), LawError> { std::panic::resume_unwind(Box::new(())) };
        let has_crashed = |&frame: &u64| {
            catch_unwind(AssertUnwindSafe(|| guard.call_law(Frame(frame), channel_index, crash_law))).is_err()
        };
        frames.filter(has_crashed).collect()
    }

    #[test]
    fn p5_channels_retry_a_reset_in_turn_after_two_crashes() {
        let frames = [0, 1, 2].map(|index| list_crash_frames(&ResetGuard(Some(Rc::new(Cell::new(0)))), index, 1..901));
        assert_eq!(frames, [[1, 2, 450, 900], [1, 2, 150, 600], [1, 2, 300, 750]]);
    }

    #[test]
    fn p5_only_a_success_of_the_law_clears_the_crashes() {
        let counter = Rc::new(Cell::new(1));
        let guard = ResetGuard(Some(counter.clone()));
        for (result, expected) in [(Err(LawError::NoValidSample), 1), (Ok(()), 0)] {
            assert_eq!(guard.call_law(Frame(1), 0, || result.clone()), result);
            assert_eq!(counter.get(), expected);
        }
        assert_eq!(list_crash_frames(&guard, 0, 1..10), [1, 2]);
        guard.clear_crashes();
        assert_eq!(guard.call_law(Frame(10), 0, || Ok(())), Ok(()));
    }
}

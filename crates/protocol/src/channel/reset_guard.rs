//! Keeps a channel running while its law crashes, hangs or overruns on the reset.
//!
//! A reset keeps the setpoints, so each boot would compute it and end before it could report that, bind a fuel cut or take
//! a correction. A channel therefore counts a reset as a crash before it calls the law, and takes that back afterwards.

use std::rc::Rc;

use gerrow_law::{LawError, Samples, SettingWords};
use gerrow_record::{FRAME_NS, Frame};
use serde::{Deserialize, Serialize};

/// One failure may be a kill or a pause that coincided with the law's call.
const MAX_FAILURE_COUNT: u64 = 2;
/// After crashes the channels retry in turn, so that two always run. This covers a restart and two ground round trips.
const CRASH_RETRY_INTERVAL_FRAMES: u64 = 150;
/// After overruns they retry together.
const OVERRUN_RETRY_INTERVAL_FRAMES: u64 = 16;
/// An overrun of this length is retried like a crash. The supervisor may end the next one, and channels that retried it
/// together would have no frames left for a command.
pub const MIN_OUTAGE_NS: i64 = OVERRUN_RETRY_INTERVAL_FRAMES as i64 / 2 * FRAME_NS;

/// Counts the failures of a channel's resets, in memory that outlives its process. A write takes effect before it returns.
pub trait FailureCounter {
    fn get_failure_count(&self) -> u64;

    fn set_failure_count(&self, failure_count: u64);

    /// Returns the last of the counted failures.
    fn read_failure(&self) -> Option<ResetFailure>;

    fn write_failure(&self, failure: &ResetFailure);

    /// Returns a monotonic time, and the CPU time of this thread.
    fn read_clocks_ns(&self) -> (i64, i64);
}

/// A reset without a command from which the law did not return in time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResetFailure {
    setpoints: SettingWords,
    samples: Samples,
    cause: FailureCause,
    /// A crash, or a call that took [`MIN_OUTAGE_NS`].
    is_outage: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum FailureCause {
    /// Or a hang, which the supervisor has ended.
    Crash,
    /// The call took a frame of CPU time.
    Computation,
    /// The call took a frame, with less CPU time. An overloaded machine causes that with any setpoints.
    Delay,
}

/// Without a counter, as under virtual time, it has no effect.
#[derive(Clone, Default)]
pub struct ResetGuard(pub Option<Rc<dyn FailureCounter>>);

impl ResetGuard {
    /// Calls `compute_reset`, which runs the law on the parent's `setpoints` and on `samples`. After [`MAX_FAILURE_COUNT`]
    /// crashes or overruns in a row it fails instead, except in the retry frames of `channel_index`.
    pub fn call_law<T>(
        &self,
        (frame, channel_index): (Frame, usize),
        (setpoints, samples): (SettingWords, Samples),
        compute_reset: impl FnOnce() -> Result<T, LawError>,
    ) -> Result<T, LawError> {
        let Some(counter) = &self.0 else { return compute_reset() };
        let last = counter.read_failure().filter(|last| last.setpoints == setpoints);
        let last_count = if last.is_some() { counter.get_failure_count() } else { 0 };
        let was_outage = last.as_ref().is_some_and(|last| last.is_outage);
        let (is_retry_frame, description) = if was_outage {
            let phase = frame.0 % (3 * CRASH_RETRY_INTERVAL_FRAMES);
            (phase == channel_index as u64 * CRASH_RETRY_INTERVAL_FRAMES, "crashed or hung")
        } else {
            (frame.0.is_multiple_of(OVERRUN_RETRY_INTERVAL_FRAMES), "overrun the frame")
        };
        if last_count >= MAX_FAILURE_COUNT && !is_retry_frame {
            return Err(LawError::Failed(format!("it has {description} in the last {last_count} resets")));
        }
        let count_failure = |cause, is_outage| {
            counter.write_failure(&ResetFailure { setpoints, samples: samples.clone(), cause, is_outage });
            counter.set_failure_count(if is_outage == was_outage { last_count + 1 } else { 1 });
        };
        count_failure(FailureCause::Crash, true);
        let (result, duration_ns, cpu_time_ns) = measure_call(|| counter.read_clocks_ns(), compute_reset);
        match (&result, last) {
            _ if cpu_time_ns >= FRAME_NS => count_failure(FailureCause::Computation, duration_ns >= MIN_OUTAGE_NS),
            _ if duration_ns >= FRAME_NS => count_failure(FailureCause::Delay, duration_ns >= MIN_OUTAGE_NS),
            (Err(LawError::NoValidSample), Some(last)) => {
                counter.write_failure(&last);
                counter.set_failure_count(last_count);
            }
            _ => counter.set_failure_count(0),
        }
        result
    }

    /// P2: fails unless the setpoint that a rollback replaces has caused the failures for which [`Self::call_law`] omits the
    /// reset. The samples may have caused them, so `compute_rollback` must succeed on those of the last one.
    pub fn verify_rollback<T>(
        &self,
        compute_rollback: impl FnOnce(Samples) -> Result<T, LawError>,
    ) -> Result<(), LawError> {
        let Some(counter) = self.0.as_ref().filter(|counter| counter.get_failure_count() >= MAX_FAILURE_COUNT) else {
            return Ok(());
        };
        let failure = counter.read_failure().filter(|failure| failure.cause != FailureCause::Delay);
        let failure = failure.ok_or(LawError::Failed("its overruns may be due to the machine's load".into()))?;
        let (result, _, cpu_time_ns) = measure_call(|| counter.read_clocks_ns(), || compute_rollback(failure.samples));
        if cpu_time_ns >= FRAME_NS / 2 {
            return Err(LawError::Failed(format!("it takes {} ms with the rollback too", cpu_time_ns / 1_000_000)));
        }
        result.map(drop)
    }

    /// Called when the law has continued a chosen record, so the reset that failed is over.
    pub fn clear_failures(&self) {
        self.0
            .iter()
            .filter(|counter| counter.get_failure_count() != 0)
            .for_each(|counter| counter.set_failure_count(0));
    }
}

/// Returns the result of `call`, its duration and its CPU time, in nanoseconds.
pub fn measure_call<T>(read_clocks_ns: impl Fn() -> (i64, i64), call: impl FnOnce() -> T) -> (T, i64, i64) {
    let (start_ns, start_cpu_ns) = read_clocks_ns();
    let result = call();
    let (end_ns, end_cpu_ns) = read_clocks_ns();
    (result, end_ns - start_ns, end_cpu_ns - start_cpu_ns)
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

    use gerrow_law::Setpoints;

    use super::*;

    const SETPOINTS: Setpoints = Setpoints { altitude_m: 1.0, heading_deg: 2.0, airspeed_m_s: 3.0 };

    #[derive(Default)]
    struct TestCounter {
        count: Cell<u64>,
        failure: RefCell<Option<ResetFailure>>,
        clocks_ns: Cell<(i64, i64)>,
    }

    impl FailureCounter for TestCounter {
        fn get_failure_count(&self) -> u64 {
            self.count.get()
        }

        fn set_failure_count(&self, failure_count: u64) {
            self.count.set(failure_count);
        }

        fn read_failure(&self) -> Option<ResetFailure> {
            self.failure.borrow().clone()
        }

        fn write_failure(&self, failure: &ResetFailure) {
            self.failure.replace(Some(failure.clone()));
        }

        fn read_clocks_ns(&self) -> (i64, i64) {
            self.clocks_ns.get()
        }
    }

    impl TestCounter {
        /// Stands for a call of the law that fails with `cause`.
        fn run_law(&self, cause: Option<FailureCause>) -> Result<(), LawError> {
            let (time_ns, cpu_time_ns) = self.clocks_ns.get();
            match cause {
                Some(FailureCause::Crash) => resume_unwind(Box::new(())),
                Some(FailureCause::Computation) => self.clocks_ns.set((time_ns + FRAME_NS, cpu_time_ns + FRAME_NS)),
                Some(FailureCause::Delay) => self.clocks_ns.set((time_ns + FRAME_NS, cpu_time_ns)),
                None => {}
            }
            Ok(())
        }
    }

    fn create_samples(frame: u64) -> Samples {
        [Some([frame as f32].into_iter().collect()), None, None]
    }

    /// Returns those of `frames` in which the guard calls a law that fails with `cause`.
    fn list_call_frames(
        counter: &Rc<TestCounter>,
        (channel_index, setpoints): (usize, Setpoints),
        cause: Option<FailureCause>,
        frames: std::ops::Range<u64>,
    ) -> Vec<u64> {
        let guard = ResetGuard(Some(counter.clone()));
        let call_law = |frame| {
            guard.call_law((Frame(frame), channel_index), (setpoints.into(), create_samples(frame)), || {
                counter.run_law(cause)
            })
        };
        frames.filter(|&frame| !matches!(catch_unwind(AssertUnwindSafe(|| call_law(frame))), Ok(Err(_)))).collect()
    }

    #[test]
    fn p5_channels_retry_a_reset_in_turn_after_two_crashes_and_together_after_two_overruns() {
        let list_frames = |cause, end| {
            [0, 1, 2].map(|index| list_call_frames(&Rc::default(), (index, SETPOINTS), Some(cause), 1..end))
        };
        assert_eq!(list_frames(FailureCause::Crash, 901), [[1, 2, 450, 900], [1, 2, 150, 600], [1, 2, 300, 750]]);
        assert_eq!(list_frames(FailureCause::Computation, 33), [[1, 2, 16, 32]; 3]);
        assert_eq!(list_frames(FailureCause::Delay, 33), [[1, 2, 16, 32]; 3]);
    }

    #[test]
    fn p5_only_two_like_failures_in_a_row_with_the_same_setpoints_stop_the_resets() {
        let (counter, crash) = (Rc::default(), Some(FailureCause::Crash));
        for (cause, frame) in [crash, None, crash, Some(FailureCause::Delay), crash, crash].into_iter().zip(1..) {
            assert_eq!(list_call_frames(&counter, (0, SETPOINTS), cause, frame..frame + 1), [frame]);
        }
        assert_eq!(list_call_frames(&counter, (0, SETPOINTS), None, 10..20), [0; 0]);
        let other_setpoints = Setpoints { heading_deg: 5.0, ..SETPOINTS };
        assert_eq!(list_call_frames(&counter, (0, other_setpoints), crash, 20..30), [20, 21]);
        ResetGuard(Some(counter.clone())).clear_failures();
        assert_eq!(list_call_frames(&counter, (0, other_setpoints), None, 30..32), [30, 31]);
    }

    #[test]
    fn p5_resets_stop_if_the_supervisor_ends_only_some_of_the_long_calls() {
        let counter = Rc::new(TestCounter::default());
        list_call_frames(&counter, (0, SETPOINTS), Some(FailureCause::Crash), 1..2);
        let result =
            ResetGuard(Some(counter.clone())).call_law((Frame(2), 0), (SETPOINTS.into(), create_samples(2)), || {
                counter.clocks_ns.set((12 * FRAME_NS, 0));
                Ok(())
            });
        assert!(result.is_ok());
        assert_eq!(list_call_frames(&counter, (0, SETPOINTS), Some(FailureCause::Crash), 3..500), [450]);
    }

    #[test]
    fn p2_rollback_must_succeed_on_the_samples_of_a_failure_that_the_load_cannot_explain() {
        use FailureCause::{Computation, Crash, Delay};
        for (cause, rollback_cause, is_valid) in [
            (Crash, None, true),
            (Computation, None, true),
            (Computation, Some(Computation), false),
            (Delay, None, false),
        ] {
            let counter = Rc::default();
            list_call_frames(&counter, (0, SETPOINTS), Some(cause), 1..10);
            let result = ResetGuard(Some(counter.clone())).verify_rollback(|samples| {
                assert_eq!(samples, create_samples(2));
                counter.run_law(rollback_cause)
            });
            assert_eq!(result.is_ok(), is_valid, "{cause:?}, {rollback_cause:?}");
        }
    }
}

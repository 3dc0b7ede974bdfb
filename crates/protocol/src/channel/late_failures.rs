//! Lets a setpoint end the cycle of a law that computes each reset, and fails some frames later.
//!
//! A *run* is the law's calls from one reset to the next. A setpoint names an epoch, and each of these epochs may end before
//! the gateway has signed for it. So the channels withhold the reset for a bounded time, and report it as failed:
//!
//! | The runs end with | The reset is withheld |
//! |---|---|
//! | an error, or a frame of CPU time | for an open setpoint with which the law computes the last failed run |
//! | a crash, a hang or [`MIN_OUTAGE_NS`] of CPU time | after each of them, since a channel that is down binds no command at all |
//!
//! P2: a rollback always needs that replay, so the law fails without it and succeeds with it on the same samples.

use std::rc::Rc;

use gerrow_law::{Law, LawError, RetainedState, Samples, SettingWords};
use gerrow_record::{Digest, FRAME_NS, Frame, Sequence};
use serde::{Deserialize, Serialize};

use super::reset_guard::{self, MIN_OUTAGE_NS};
use super::states::{Computed, StateCache};
use crate::message::Command;
use crate::tables::TableStore;

/// A longer epoch outlasts two of the longest ground round trips, so an operator's setpoint executes in it.
const MAX_RUN_FRAMES: u64 = 160;
/// Fewer failures may be kills that coincided with the law's call.
const MIN_FAILED_RUN_COUNT: u8 = 3;
/// Covers a heartbeat and two of the longest ground round trips, in which the gateway signs for the current epoch.
const SIGNING_TIMEOUT_FRAMES: u64 = 200;
/// The samples may have caused the crashes, so the channels then try the reset again.
const CRASH_RETRY_DELAY_FRAMES: u64 = 300;
const MAX_REPLAY_STEPS_PER_FRAME: usize = 16;
const MAX_REPLAY_CPU_TIME_PER_FRAME_NS: i64 = FRAME_NS / 4;

/// Holds a [`LawRun`] in memory that outlives the channel's process. A write takes effect before it returns.
pub trait RunStore {
    fn read_run(&self) -> Option<LawRun>;

    fn write_run(&self, run: &LawRun);

    /// Returns a monotonic time, and the CPU time of this thread.
    fn read_clocks_ns(&self) -> (i64, i64);
}

/// The latest run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LawRun {
    /// The latest frame in which a reset was due; `None` once the run has lasted [`MAX_RUN_FRAMES`].
    reset_frame: Option<Frame>,
    /// Whether the law was called for a descendant of the reset, and no further reset has been due.
    is_open: bool,
    /// The arguments from the reset to the latest call. Empty if some are unknown, or if the previous run did not fail.
    steps: Vec<(SettingWords, Samples)>,
    /// What the first of `steps` started from.
    retained: RetainedState,
    /// How the latest call failed.
    failure: Option<CallFailure>,
    /// How many runs in a row have ended with a failure, and the setpoints of the last failure.
    failed_run_count: u8,
    failed_setpoints: Option<SettingWords>,
    /// The reset is withheld before this frame.
    retry_frame: Frame,
}

impl LawRun {
    /// Bounds the encoding: a step has 32 words of settings and three samples of 48.
    pub const MAX_BYTES: usize = (MAX_RUN_FRAMES as usize + 2) * 720;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum CallFailure {
    Error,
    Outage,
}

/// The computation of a failed run with one changed setpoint. It is spread over several frames.
#[derive(Clone)]
struct Replay {
    sequence: Sequence,
    remaining_steps: std::vec::IntoIter<(SettingWords, Samples)>,
    retained: RetainedState,
    state: Option<Vec<u8>>,
    /// `None` until it has ended.
    has_succeeded: Option<bool>,
    /// Whether the setpoint has been open since the reset was last withheld for it.
    is_awaited: bool,
    polled_frame: Option<Frame>,
}

#[derive(Clone, Default)]
pub struct LateFailures {
    /// `None` under virtual time, where no law crashes or takes CPU time.
    store: Option<Rc<dyn RunStore>>,
    run: LawRun,
    /// The records of `run.steps`, as far as the law has returned them to this boot.
    digests: Vec<Digest>,
    /// The setpoints of the latest parent, and the last command that changed them.
    parent_setpoints: Option<(SettingWords, Sequence)>,
    /// The latest complete run that failed with `run.failed_setpoints`.
    failed_run: Option<LawRun>,
    replay: Option<Replay>,
    withheld_frame: Option<Frame>,
    /// What the latest reset started from.
    pub(super) reset_retained: RetainedState,
}

impl LateFailures {
    pub fn new(store: Rc<dyn RunStore>) -> Self {
        Self { run: store.read_run().unwrap_or_default(), store: Some(store), ..Self::default() }
    }

    fn store_run(&self) {
        self.store.iter().for_each(|store| store.write_run(&self.run));
    }

    /// Forgets all failures if no reset has been due within `max_age_frames` of `frame`.
    fn expire_run(&mut self, frame: Frame, max_age_frames: u64) {
        if self.run.reset_frame.is_some_and(|reset_frame| frame.0.abs_diff(reset_frame.0) > max_age_frames) {
            *self = Self { store: self.store.take(), ..Self::default() };
            self.store_run();
        }
    }

    /// Returns the last command that changed the setpoints, if the runs keep failing with those.
    pub fn find_failing_sequence(&self) -> Option<Sequence> {
        let (setpoints, sequence) = self.parent_setpoints?;
        (self.run.failed_run_count >= MIN_FAILED_RUN_COUNT && self.run.failed_setpoints == Some(setpoints))
            .then_some(sequence)
    }

    /// Calls `compute_child`, which runs the law on `parent` and `samples` without a command.
    pub fn call_law<T>(
        &mut self,
        (frame, samples): (Frame, &Samples),
        (parent, states): (&Computed, &StateCache),
        compute_child: impl FnOnce() -> Result<T, LawError>,
    ) -> Result<T, LawError> {
        self.expire_run(frame, MAX_RUN_FRAMES);
        if self.run.reset_frame.is_none() {
            return compute_child();
        }
        self.parent_setpoints = Some((parent.record.setpoints, parent.record.setpoint_history.get_last_sequence()));
        if self.run.failed_run_count > 0 && self.append_ancestors(parent, states) {
            self.run.steps.push((parent.record.setpoints, samples.clone()));
        } else {
            self.run.steps.clear();
            self.digests.clear();
        }
        // The call counts as a crash until it returns.
        (self.run.is_open, self.run.retry_frame, self.run.failure) = (true, Frame(0), Some(CallFailure::Outage));
        self.store_run();
        let (result, _, cpu_time_ns) = measure_call(self.store.as_deref(), compute_child);
        if cpu_time_ns < MIN_OUTAGE_NS {
            let has_failed = cpu_time_ns >= FRAME_NS || matches!(result, Err(LawError::Failed(_)));
            self.run.failure = has_failed.then_some(CallFailure::Error);
            self.store_run();
        }
        result
    }

    /// Makes `run.steps` the records from the reset to `parent`. Returns false if one of them is unknown.
    fn append_ancestors(&mut self, parent: &Computed, states: &StateCache) -> bool {
        let (mut digest, mut ancestors) = (parent.digest, Vec::new());
        let kept_count = loop {
            if let Some(index) = self.digests.iter().rposition(|&known| known == digest) {
                break index + 1;
            }
            let Some(ancestor @ Computed { samples: Some(samples), .. }) = states.get_computed(digest) else {
                return false;
            };
            ancestors.push((ancestor, samples));
            if ancestor.record.inputs.reset {
                self.run.retained = self.reset_retained;
                break 0;
            }
            digest = ancestor.record.parent;
        };
        self.digests.truncate(kept_count);
        self.run.steps.truncate(kept_count);
        for (Computed { digest, record, .. }, samples) in ancestors.into_iter().rev() {
            self.digests.push(*digest);
            self.run.steps.push((record.setpoints, samples.clone()));
        }
        self.digests.len() as u64 <= MAX_RUN_FRAMES
    }

    /// Ends the run, since a reset on `parent_setpoints` is due in `frame`. Fails if that reset is withheld.
    pub fn check_reset(&mut self, frame: Frame, parent_setpoints: (SettingWords, Sequence)) -> Result<(), LawError> {
        // A hang and this process's restart may have followed the run's last call.
        self.expire_run(frame, 2 * MAX_RUN_FRAMES);
        self.parent_setpoints = Some(parent_setpoints);
        let run = &mut self.run;
        run.reset_frame = Some(frame);
        let has_ended = std::mem::take(&mut run.is_open);
        if has_ended {
            run.failed_run_count = run.failure.map_or(0, |_| run.failed_run_count.saturating_add(1));
            let failed_setpoints = run.failure.map(|_| run.steps.last().map_or(parent_setpoints.0, |step| step.0));
            if std::mem::replace(&mut run.failed_setpoints, failed_setpoints) != failed_setpoints {
                (self.failed_run, self.replay) = (None, None);
            }
            if run.failure == Some(CallFailure::Outage) {
                run.retry_frame = frame + CRASH_RETRY_DELAY_FRAMES;
            }
        }
        if (has_ended || self.failed_run.is_none()) && !run.steps.is_empty() {
            self.failed_run = run.failure.map(|_| run.clone());
        }
        if let Some(replay) = self.replay.as_mut().filter(|replay| replay.has_succeeded == Some(true))
            && std::mem::take(&mut replay.is_awaited)
        {
            run.retry_frame = run.retry_frame.max(frame + SIGNING_TIMEOUT_FRAMES);
        }
        self.store_run();
        if frame >= self.run.retry_frame || self.find_failing_sequence().is_none() {
            return Ok(());
        }
        self.withheld_frame = Some(frame);
        Err(LawError::Failed(format!("it has failed soon after each of the last {} resets", self.run.failed_run_count)))
    }

    /// P2: a withheld reset is no evidence for the rollback `sequence`; only its replay is.
    pub fn permits_rollback(&self, frame: Frame, sequence: Sequence) -> bool {
        self.withheld_frame != Some(frame) || self.get_replay_result(sequence) == Some(true)
    }

    /// Returns whether the law computes the failed run with the setpoint `sequence`, once that is known.
    pub fn get_replay_result(&self, sequence: Sequence) -> Option<bool> {
        self.replay.as_ref().filter(|replay| replay.sequence == sequence)?.has_succeeded
    }

    /// Takes the setpoint that is next to execute, in whichever epoch it was signed.
    pub fn observe_setpoint(&mut self, frame: Frame, command: &Command) {
        let is_withheld = self.withheld_frame == Some(frame);
        if is_withheld && self.run.failure == Some(CallFailure::Outage) {
            self.run.retry_frame = self.run.retry_frame.max(frame + SIGNING_TIMEOUT_FRAMES);
        }
        if let Some(replay) = self.replay.as_mut().filter(|replay| replay.sequence == command.sequence) {
            replay.is_awaited = true;
            return;
        }
        // The replay of an outage may end this process, and an operator's setpoint needs no proof.
        let failed_run =
            self.failed_run.as_ref().filter(|run| run.failure == Some(CallFailure::Error) || command.is_rollback());
        self.replay = failed_run.cloned().map(|LawRun { mut steps, retained, .. }| {
            steps.iter_mut().for_each(|(setpoints, _)| command.spec.apply_to(setpoints));
            Replay {
                sequence: command.sequence,
                remaining_steps: steps.into_iter(),
                retained,
                state: None,
                has_succeeded: None,
                is_awaited: true,
                polled_frame: None,
            }
        });
    }

    /// A run that ended with an outage is replayed only while the reset is withheld, so that it ends no flight.
    pub fn is_replay_due(&self, frame: Frame) -> bool {
        self.replay.as_ref().is_some_and(|replay| replay.has_succeeded.is_none() && replay.polled_frame != Some(frame))
            && (self.withheld_frame == Some(frame)
                || matches!(self.failed_run, Some(LawRun { failure: Some(CallFailure::Error), .. })))
    }

    /// Computes the steps of the replay that fit in `frame`.
    pub fn advance_replay(&mut self, frame: Frame, law: &dyn Law, tables: &TableStore) {
        let Some(replay) = &mut self.replay else { return };
        replay.polled_frame = Some(frame);
        let mut total_cpu_time_ns = 0;
        for (setpoints, samples) in replay.remaining_steps.by_ref().take(MAX_REPLAY_STEPS_PER_FRAME) {
            let settings = tables.resolve_settings(setpoints);
            let (result, duration_ns, cpu_time_ns) = measure_call(self.store.as_deref(), || {
                let state = match replay.state.take() {
                    Some(state) => state,
                    None => law.resume_state(&replay.retained, &settings)?,
                };
                law.compute_step(&state, &samples, &settings, replay.state.insert(Vec::new()))
            });
            total_cpu_time_ns += cpu_time_ns;
            // A law that polls a clock overruns with little CPU time on a loaded core.
            if result.is_err() || duration_ns >= FRAME_NS || cpu_time_ns >= FRAME_NS / 2 {
                replay.has_succeeded = Some(false);
                return;
            } else if total_cpu_time_ns >= MAX_REPLAY_CPU_TIME_PER_FRAME_NS {
                break;
            }
        }
        replay.has_succeeded = replay.remaining_steps.as_slice().is_empty().then_some(true);
    }
}

fn measure_call<T>(store: Option<&dyn RunStore>, call: impl FnOnce() -> T) -> (T, i64, i64) {
    reset_guard::measure_call(|| store.map_or((0, 0), RunStore::read_clocks_ns), call)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use gerrow_law::{Autopilot, ControlLaw, create_law};

    use super::*;

    /// Each reading advances its clocks by `step_ns`.
    struct SteppingClocks {
        step_ns: (i64, i64),
        read_count: Cell<i64>,
    }

    impl RunStore for SteppingClocks {
        fn read_run(&self) -> Option<LawRun> {
            None
        }

        fn write_run(&self, _: &LawRun) {}

        fn read_clocks_ns(&self) -> (i64, i64) {
            let read_count = self.read_count.replace(self.read_count.get() + 1);
            (read_count * self.step_ns.0, read_count * self.step_ns.1)
        }
    }

    #[test]
    fn p2_replay_fails_if_a_step_takes_a_frame_or_half_a_frame_of_cpu_time() {
        for (step_ns, expected) in
            [((1000, 1000), true), ((FRAME_NS, 1000), false), ((FRAME_NS / 2, FRAME_NS / 2), false)]
        {
            let mut failures = LateFailures::new(Rc::new(SteppingClocks { step_ns, read_count: Cell::new(0) }));
            let (law, sequence) = (create_law(Autopilot), Sequence(1));
            let sample =
                law.get_description().sensor_fields.iter().map(|field| (field.min + field.max) as f32 / 2.0).collect();
            let remaining_steps = vec![(Autopilot::INITIAL_SETPOINTS.into(), [Some(sample), None, None])].into_iter();
            failures.replay = Some(Replay {
                sequence,
                remaining_steps,
                retained: <_>::default(),
                state: None,
                has_succeeded: None,
                is_awaited: true,
                polled_frame: None,
            });
            failures.advance_replay(Frame(1), &*law, &TableStore::default());
            assert_eq!(failures.get_replay_result(sequence), Some(expected), "step_ns {step_ns:?}");
        }
    }

    #[test]
    fn hang_at_the_end_of_the_longest_run_counts_after_the_restart() {
        let run = LawRun {
            reset_frame: Some(Frame(0)),
            is_open: true,
            failure: Some(CallFailure::Outage),
            failed_run_count: MIN_FAILED_RUN_COUNT - 1,
            ..LawRun::default()
        };
        let mut failures = LateFailures { run, ..LateFailures::default() };
        assert!(
            failures
                .check_reset(Frame(MAX_RUN_FRAMES + 60), (Autopilot::INITIAL_SETPOINTS.into(), Sequence(1)))
                .is_err()
        );
    }

    #[test]
    fn longest_run_fits_max_bytes_with_a_mailbox_s_header() {
        let samples = std::array::from_fn(|_| Some([0.0; gerrow_law::MAX_FIELD_COUNT].into_iter().collect()));
        let settings = SettingWords::from_parts(u32::MAX, &[0.0; SettingWords::CAPACITY]);
        let run = LawRun {
            reset_frame: Some(Frame(u64::MAX)),
            steps: vec![(settings, samples); MAX_RUN_FRAMES as usize + 1],
            failure: Some(CallFailure::Outage),
            failed_setpoints: Some(settings),
            retry_frame: Frame(u64::MAX),
            ..LawRun::default()
        };
        assert!(postcard::to_slice(&run, &mut [0; LawRun::MAX_BYTES - 16]).is_ok());
    }
}

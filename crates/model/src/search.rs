//! The search: breadth-first in the number of deviations, so a counterexample has as few as possible.
//!
//! Level N replays each schedule of level N - 1 and branches at every step after its last deviation. A schedule ends
//! at a frame boundary whose state is already known. The schedule that found that state has no more deviations, so
//! it covers every continuation. Threads share only schedules and hashes, since a state machine is not `Send`.

use std::collections::{HashMap, HashSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, OnceLock};
use std::{fmt, thread};

use crate::deviation::{Deviation, list_deviations};
use crate::event_log::{LogItem, Verdict};
use crate::goals::{Goal, find_reached_goals};
use crate::scenario::Scenario;
use crate::state::{State, Step};
use crate::trace::{describe_item, describe_step};

const TABLE_SHARD_COUNT: usize = 256;
/// A level with fewer schedules than this divides the branches of each among several tasks.
const MIN_TASK_COUNT: usize = 256;

#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The schedules that were run, by their number of deviations.
    pub schedule_counts: Vec<u64>,
    /// The distinct states at frame boundaries.
    pub state_count: u64,
    pub step_count: u64,
    /// The number of schedules that reached each goal.
    pub goal_counts: HashMap<Goal, u64>,
}

#[derive(Clone, Debug)]
pub struct Counterexample {
    pub violation: String,
    pub deviation_count: usize,
    /// The deviations and the processes' events, from the start of the window to the violation.
    pub trace: Vec<String>,
}

impl fmt::Display for Counterexample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} (deviations: {})", self.violation, self.deviation_count)?;
        self.trace.iter().try_for_each(|line| write!(formatter, "\n  {line}"))
    }
}

#[derive(Clone, Copy)]
struct Choice {
    /// The default steps since the previous deviation.
    step_count: u32,
    /// Into [`list_deviations`].
    deviation_index: usize,
}

#[derive(Default)]
struct Schedule {
    choices: Vec<Choice>,
    /// The default steps after the last deviation, up to the schedule's end.
    final_step_count: u32,
}

struct Search<'a> {
    scenario: &'a Scenario,
    visited: [Mutex<HashSet<u128>>; TABLE_SHARD_COUNT],
    counterexample: OnceLock<Counterexample>,
}

/// One thread's share of one level.
struct Worker<'a> {
    search: &'a Search<'a>,
    initial_state: State<'a>,
    keeps_schedules: bool,
    schedules: Vec<Schedule>,
    schedule_count: u64,
    report: Report,
}

/// Runs every schedule of `scenario` that has at most `max_deviations` deviations.
pub fn explore_scenario(
    scenario: &Scenario,
    max_deviations: usize,
    thread_count: usize,
) -> Result<Report, Counterexample> {
    State::start_scenario(scenario).map_err(|violation| Counterexample {
        violation,
        deviation_count: 0,
        trace: Vec::new(),
    })?;
    let search =
        Search { scenario, visited: std::array::from_fn(|_| Mutex::default()), counterexample: OnceLock::new() };
    let (mut report, mut schedules) = (Report::default(), Vec::new());
    for level in 0..=max_deviations {
        let (parents, next_task) = (std::mem::take(&mut schedules), AtomicUsize::new(0));
        let run_worker = || {
            let mut worker = Worker::new(&search, level < max_deviations);
            worker.run_tasks((level > 0).then_some(&parents), &next_task);
            (worker.schedules, worker.schedule_count, worker.report)
        };
        report.schedule_counts.push(0);
        thread::scope(|scope| {
            for handle in (0..thread_count).map(|_| scope.spawn(run_worker)).collect::<Vec<_>>() {
                let (children, schedule_count, share) =
                    handle.join().expect("a worker catches the panics of a schedule");
                schedules.extend(children);
                report.schedule_counts[level] += schedule_count;
                report.state_count += share.state_count;
                report.step_count += share.step_count;
                for (goal, count) in share.goal_counts {
                    *report.goal_counts.entry(goal).or_default() += count;
                }
            }
        });
        if let Some(counterexample) = search.counterexample.get() {
            return Err(counterexample.clone());
        }
    }
    Ok(report)
}

impl<'a> Worker<'a> {
    fn new(search: &'a Search<'a>, keeps_schedules: bool) -> Self {
        let initial_state = State::start_scenario(search.scenario).expect("the scenario has started before");
        Self {
            search,
            initial_state,
            keeps_schedules,
            schedules: Vec::new(),
            schedule_count: 0,
            report: Report::default(),
        }
    }

    /// Without `parents`, the only task is the default schedule.
    fn run_tasks(&mut self, parents: Option<&[Schedule]>, next_task: &AtomicUsize) {
        let take_task = || next_task.fetch_add(1, Ordering::Relaxed);
        let Some(parents) = parents else {
            if take_task() == 0 {
                self.run_schedule(self.initial_state.clone(), Vec::new(), None);
            }
            return;
        };
        let stride = MIN_TASK_COUNT.div_ceil(parents.len().max(1));
        while let task = take_task()
            && let Some(parent) = parents.get(task / stride)
            && self.search.counterexample.get().is_none()
        {
            self.branch_schedule(parent, task % stride, stride);
        }
    }

    /// Runs each schedule that adds one deviation to `parent`, at every `stride`th step from `first_step` on.
    fn branch_schedule(&mut self, parent: &Schedule, first_step: usize, stride: usize) {
        let mut state = self.initial_state.clone();
        replay_choices(&mut state, &parent.choices, false);
        for step_count in 0..parent.final_step_count {
            if !state.is_in_window() {
                break;
            }
            if step_count as usize % stride == first_step {
                for (deviation_index, deviation) in list_deviations(&state).iter().enumerate() {
                    let choices = [&parent.choices[..], &[Choice { step_count, deviation_index }]].concat();
                    self.run_schedule(state.clone(), choices, Some(deviation));
                }
            }
            state.take_step();
        }
    }

    fn create_counterexample(&self, violation: String, choices: &[Choice], final_step_count: u32) -> Counterexample {
        let mut state = self.initial_state.clone();
        _ = catch_violation(|| {
            replay_choices(&mut state, choices, true);
            (0..=final_step_count).for_each(|_| state.take_step());
            Ok(())
        });
        let trace = state.environment.log.iter_items().filter_map(describe_item).collect();
        Counterexample { violation, deviation_count: choices.len(), trace }
    }

    /// Takes `deviation`, the last of `choices`, and then default steps until the state is known or final.
    fn run_schedule(&mut self, mut state: State, choices: Vec<Choice>, deviation: Option<&Deviation>) {
        let (mut final_step_count, start_frame) = (0, state.get_frame());
        let verdict = catch_violation(|| {
            deviation.into_iter().for_each(|deviation| state.take_deviation(deviation));
            loop {
                if state.get_next_step() == Step::FrameStart
                    && state.get_frame() > start_frame
                    && (!self.insert_state(&state) || state.is_finished())
                {
                    return state.environment.log.check_safety();
                }
                state.take_step();
                final_step_count += 1;
            }
        });
        if let Err(violation) = verdict {
            self.search
                .counterexample
                .get_or_init(|| self.create_counterexample(violation, &choices, final_step_count));
        }
        self.schedule_count += 1;
        self.report.step_count += u64::from(final_step_count);
        for goal in find_reached_goals(&state.environment.log, self.search.scenario.liars) {
            *self.report.goal_counts.entry(goal).or_default() += 1;
        }
        if self.keeps_schedules {
            self.schedules.push(Schedule { choices, final_step_count });
        }
    }

    /// Returns whether the state is new.
    fn insert_state(&mut self, state: &State) -> bool {
        let hash = state.compute_state_hash();
        let shard = &self.search.visited[hash as usize % TABLE_SHARD_COUNT];
        let is_new = shard.lock().expect("no thread panics with the lock").insert(hash);
        self.report.state_count += u64::from(is_new);
        is_new
    }
}

/// Takes `state` to just after the last of `choices`.
fn replay_choices(state: &mut State, choices: &[Choice], is_traced: bool) {
    for choice in choices {
        (0..choice.step_count).for_each(|_| state.take_step());
        let deviation = &list_deviations(state)[choice.deviation_index];
        if is_traced {
            state.environment.log.push_item(LogItem::Deviation(format!("{}: {deviation:?}", describe_step(state))));
        }
        state.take_deviation(deviation);
    }
}

/// A panic of a state machine is a violation too.
fn catch_violation(run: impl FnOnce() -> Verdict) -> Verdict {
    catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| Err("a step panicked; see the standard error".to_owned()))
}

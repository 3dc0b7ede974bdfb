//! Explores every state of the lanes and their surface, and removes each rule in turn to show that it is needed.
//!
//! No step reads a clock: a lane may act in any frame after those it has used, and the surface may time out after any
//! output. A message stays deliverable for ever, which covers loss, delay, duplication and pauses. Lanes restart empty,
//! any number of times, and the surface on its last write, on any since its last sync, or on any earlier state of its
//! memory. The optional arguments are the numbers of lanes, of frames and of the surface's restarts.

mod progress;
mod state;
mod steps;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use Rule::*;
use gerrow_model::exhaustive::{TransitionSystem, explore_states};
use state::*;
use steps::Step;

macro_rules! define_rules {
    ($($rule:ident),*) => {
        #[derive(Clone, Copy, Debug, PartialEq)]
        enum Rule { $($rule),* }
        const RULES: &[Rule] = &[$($rule),*];
    };
}
define_rules! {
    OneAcceptancePerFrame, ParentIsLock, NoLateApplication, BootSkipsUsedFrames, MajorityMovesSurface,
    SurfaceChecksFrame, SurfaceChecksEpoch, SurfaceChecksToken, TokenNeverRepeats, BootWaitsForOwnFence,
    FenceAnswerBecomesLock, FenceSparesOtherLanes, TimeoutRaisesEpoch, EpochOutranksFrame, ChannelsFollowMajority,
    ParentLacksSetpoint, SetpointExpires, SetpointNamesEpoch, ReceiptNeedsReport, EpochNeverRepeats, LossIsReported,
    GapRaisesEpoch, ExpiryRaisesEpoch, ExpiryNeedsSafeState, SetpointNamesFlownEpoch, RenewalNeedsMemory,
    SetpointIsWrittenAhead, SeedRaisesEpoch, ReceiptNeedsSync, ExecutionRaisesMark, RefusalNeedsSyncedMark,
    UnresolvedBlocksAcceptance, LockResolves, OlderLockDoesNotResolve, UnresolvedRequestsFence, FenceUsesNewBootId,
    OwnAnswerBecomesLock
}

#[derive(Clone, Copy, Debug)]
struct Model {
    lane_count: usize,
    frame_count: usize,
    max_surface_restart_count: usize,
    recent_frame_count: usize,
    removed: Option<Rule>,
}

impl TransitionSystem for Model {
    type State = State;
    type Step = Step;

    fn list_steps(&self, state: &State) -> Vec<Step> {
        self.list_enabled_steps(state)
    }

    fn apply_step(&self, state: &mut State, step: Step) -> Result<(), &'static str> {
        self.take_step(state, step)
    }

    /// Drops what can no longer reach the surface, and orders the lanes, which are symmetric.
    fn compute_fingerprint(&self, state: &State) -> u64 {
        let mut state = *state;
        let (surface, lanes, locks) = (state.surface, state.lanes, state.locks);
        let drops_epochs =
            [SurfaceChecksEpoch, EpochOutranksFrame, EpochNeverRepeats].iter().all(|&rule| self.has_rule(rule));
        let keep_current = |sent: Summary| if drops_epochs && sent.epoch < surface.epoch { NONE } else { sent };
        for lane in &mut state.lanes[..self.lane_count] {
            for index in 0..self.frame_count {
                let is_open = lanes[..self.lane_count].iter().any(|lane| lane.used_frame <= index)
                    && !locks.contains(&lane.acceptances[index]);
                let is_new = index >= surface.get_frame() || !self.has_rule(SurfaceChecksFrame);
                lane.acceptances[index] = if is_open { keep_current(lane.acceptances[index]) } else { NONE };
                lane.actuations[index] = if is_new { keep_current(lane.actuations[index]) } else { NONE };
            }
            (lane.lock, lane.unresolved) = (keep_current(lane.lock), keep_current(lane.unresolved));
        }
        state.locks = locks.map(keep_current);
        if state.surface_restart_count == self.max_surface_restart_count {
            state.storage = Storage::default();
        }
        state.lanes[..self.lane_count].sort_unstable();
        BuildHasherDefault::<DefaultHasher>::new().hash_one(state)
    }
}

impl Model {
    fn new([lane_count, frame_count, max_surface_restart_count]: [usize; 3]) -> Self {
        Self {
            lane_count,
            frame_count,
            max_surface_restart_count,
            recent_frame_count: RECENT_FRAME_COUNT,
            removed: None,
        }
    }

    fn explore_states(&self) -> Result<usize, String> {
        explore_states(self, State::default())
    }
}

/// Returns what goes wrong without `rule`, at the smallest of some bounds.
fn find_violation(rule: Rule) -> Option<String> {
    let bounds = [[1, 3, 1], [3, 2, 0], [3, 3, 0]];
    bounds.into_iter().find_map(|bounds| Model { removed: Some(rule), ..Model::new(bounds) }.explore_states().err())
}

fn main() -> Result<(), String> {
    let arguments: Result<Vec<usize>, _> = std::env::args().skip(1).map(|argument| argument.parse()).collect();
    let bounds = match arguments.as_deref() {
        Ok([]) => {
            for &rule in RULES {
                println!("without {rule:?}: {}", find_violation(rule).ok_or(format!("{rule:?} is not needed"))?);
            }
            [3, 3, 1]
        }
        Ok(&[lanes @ (1 | 3), frames @ 1..MAX_FRAME_COUNT, restarts @ 0..=2]) => [lanes, frames, restarts],
        _ => return Err("expected no argument, or 1 or 3 lanes, 1 to 5 frames and 0 to 2 restarts".to_owned()),
    };
    let state_count = Model::new(bounds).explore_states().inspect_err(|path| println!("{path}"));
    println!("{bounds:?}: {} states", state_count.map_err(|_| "a rule is violated")?);
    Ok(())
}

#[test]
fn p1_p2_p5_hold_in_every_state() {
    std::thread::scope(|scope| {
        for bounds in [[1, 3, 2], [3, 2, 0], [3, 2, 1]] {
            scope.spawn(move || {
                Model::new(bounds).explore_states().unwrap_or_else(|violation| panic!("{bounds:?}: {violation}"))
            });
        }
    });
}

#[test]
fn every_rule_is_needed() {
    assert_eq!(
        Vec::from_iter(RULES.iter().filter(|&&rule| find_violation(rule).is_none())),
        [&OneAcceptancePerFrame; 0]
    );
}

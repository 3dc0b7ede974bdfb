//! Explores every state of one lane's move to another host, and removes each rule in turn to show that it is needed.
//!
//! Four processes share three lane slots: two that stay, and the old and the new one of the slot that moves. The old one
//! never learns of the move, and once it is fenced it confirms any record. `journal/decisions/live-changes.md` has the
//! rules.
//!
//! No step reads a clock, and a message stays deliverable for ever, which covers loss, delay, duplication and pauses. Any
//! lane restarts any number of times, also on a disk with the old configuration. The channels certify two records on
//! any parent. The surface may time out, or restart and forget the installed version.
//!
//! The invariants: each output descends from the last, and the old process has no token while the new
//! version is installed. From every state,
//! any two of the three current lanes move the surface in the next frame without faults, in the same epoch.

mod state;
mod steps;

use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use gerrow_model::exhaustive::explore_states;
use state::{MAX_FRAME_COUNT, State};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Rule {
    // The move.
    InstallationVoidsOlderTokens,
    OlderVersionGetsNoToken,
    NewConfigurationIgnoresOlderMessages,
    MessagesCarryGrantedVersion,
    OnlyValidTokenIsRaised,
    FenceAcrossVersionsDiscardsLock,
    NewLaneSkipsUsedFrames,
    MovedLaneNeedsGrantInEpoch,
    InstallationNeedsNoAcknowledgement,
    // Actuation at acceptance.
    UnresolvedBlocksAcceptance,
    FenceVoidsActuations,
    UnresolvedRequestsFence,
}

/// Exhaustive check of a lane's move. Exit 0: the invariants hold. 1: a counterexample. 2: bad input.
#[derive(Debug, Parser)]
struct Model {
    /// The frames in which faults occur
    #[arg(long = "frames", default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..MAX_FRAME_COUNT as i64))]
    frame_count: u8,
    /// The most timeouts and restarts of the surface
    #[arg(long = "timeouts", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=3))]
    max_epoch: u8,
    /// Remove one rule, and print the counterexample
    #[arg(long = "without")]
    removed_rule: Option<Rule>,
}

impl Model {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }
}

fn main() -> ExitCode {
    let result = explore_states(&Model::parse(), State::create_initial());
    match &result {
        Ok(state_count) => println!("no violation in {state_count} states"),
        Err(counterexample) => println!("VIOLATION: {counterexample}"),
    }
    ExitCode::from(u8::from(result.is_err()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_violation(frame_count: u8, max_epoch: u8, removed_rule: Option<Rule>) -> Option<String> {
        explore_states(&Model { frame_count, max_epoch, removed_rule }, State::create_initial()).err()
    }

    #[test]
    fn p1_holds_and_two_lanes_make_progress_after_one_frame() {
        assert_eq!(find_violation(1, 0, None), None);
    }

    #[test]
    fn every_rule_is_needed() {
        let is_unneeded = |&&rule: &&Rule| {
            let (frame_count, max_epoch) = if rule == Rule::MovedLaneNeedsGrantInEpoch { (1, 1) } else { (2, 0) };
            find_violation(frame_count, max_epoch, Some(rule)).is_none()
        };
        assert_eq!(Vec::from_iter(Rule::value_variants().iter().filter(is_unneeded)), Vec::<&Rule>::new());
    }
}

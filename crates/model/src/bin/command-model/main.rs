//! Explores every state of an abstraction of journal IDs, device memories and deadlines, and removes each rule in turn
//! to show that it is needed.
//!
//! The invariants: no ID executes twice, none is both refused and executed, and commands execute in the order of their
//! acceptance. One channel is Byzantine, clocks differ by a frame, and a signed version stays deliverable until it
//! expires. A complete chain is one step that returns every receipt and logged refusal: `models/journal_model.py`
//! checks how it is fetched.

mod state;
mod steps;

use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use gerrow_model::exhaustive::explore_states;
use state::{Frame, State};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Rule {
    // Journal IDs.
    StartDrawsJournalId,
    OtherIdNeedsChain,
    ResumptionNeedsProof,
    InheritedRowNeedsChain,
    FetchedRecordReplacesRow,
    UnprovenStartWaits,
    FailoverKeepsWait,
    VerdictIsLogged,
    CommitPrecedesSend,
    // Device memories.
    ExecutionNamesMemory,
    UnprovenMemoryGetsNewId,
    OnlyCleanStopSeals,
    DeviceStoresInvalidation,
    DenialNamesMemory,
    EvictionIsRecorded,
    NewMemoryNeedsDenial,
    // Deadlines.
    DeadlineIsJournaled,
    DeadlineCoversSignedExpiry,
    ReleaseFollowsDeadline,
    ReleaseCoversAllPredecessors,
    UnsignedPredecessorsCount,
    MarginCoversClockError,
    SkipNeedsLastVersion,
    SkipNeedsReleasedPredecessor,
    SkipCoversClockError,
    // The Byzantine channel.
    CertificateNeedsTwoChannels,
    ReportedFrameNeedsTwoChannels,
}

/// Exhaustive check of the command protocol's design. Exit 0: the invariants hold. 1: a counterexample. 2: bad input.
#[derive(Debug, Parser)]
struct Model {
    /// The device, 0 or 1, of each command in the order of submission
    #[arg(long = "devices", value_delimiter = ',', default_value = "0,1",
        value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(..2))]
    device_indexes: Vec<usize>,
    /// The frame at which time stops
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(..=20))]
    last_frame: Frame,
    /// The most failovers, restored journals, and stopped or restored devices together
    #[arg(long = "faults", default_value_t = 1)]
    max_fault_count: u8,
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
    let result = explore_states(&Model::parse(), State::default());
    match &result {
        Ok(state_count) => println!("no violation in {state_count} states"),
        Err(counterexample) => println!("VIOLATION: {counterexample}"),
    }
    ExitCode::from(u8::from(result.is_err()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_violation(removed_rule: Option<Rule>) -> Option<String> {
        let bounds = [(vec![0], 4, 2), (vec![0, 0], 2, 1), (vec![0, 1], 3, 1), (vec![0, 1, 1], 2, 0)];
        bounds.into_iter().find_map(|(device_indexes, last_frame, max_fault_count)| {
            explore_states(&Model { device_indexes, last_frame, max_fault_count, removed_rule }, State::default()).err()
        })
    }

    #[test]
    fn p2_p3_hold_in_every_state() {
        assert_eq!(find_violation(None), None);
    }

    #[test]
    fn every_rule_is_needed() {
        let unneeded_rules = Rule::value_variants().iter().filter(|&&rule| find_violation(Some(rule)).is_none());
        assert_eq!(unneeded_rules.collect::<Vec<_>>(), Vec::<&Rule>::new());
    }
}

//! Explores every state of the devices' replicas while they move to other hosts, over the production [`Primary`] and
//! [`Replica`], and removes each rule of the move in turn to show that it is needed.
//!
//! Any request or reply may be lost, and any host may miss any version of the configuration. A replica that has left keeps
//! running. The primary restarts with an empty disk and any earlier version, and so does a replica, which may also keep its
//! snapshot.
//!
//! The invariant (P2): a start with proof continues from the last snapshot whose barrier any boot has passed, or a later one.
//!
//! [`Primary`]: gerrow_device_store::Primary
//! [`Replica`]: gerrow_device_store::Replica

mod steps;

use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use gerrow_model::exhaustive::explore_states;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Rule {
    FirstVersionIsJoint,
    SecondVersionAwaitsReplicas,
    ReplicaRefusesOlderReaders,
}

/// Exhaustive check of moves of the devices' replicas. Exit 0: the invariant holds. 1: a counterexample. 2: bad input.
#[derive(Clone, Copy, Debug, Parser)]
struct Model {
    /// The first host whose replica moves. The channels have hosts 0 to 2, and two lanes hosts 3 and 4
    #[arg(long = "first-host", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=3))]
    first_host: u8,
    /// How many consecutive hosts move
    #[arg(long = "moves", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
    move_count: u8,
    /// Give two lanes' hosts replicas too
    #[arg(long = "three-lanes")]
    has_three_lanes: bool,
    /// The most snapshots with a barrier
    #[arg(long = "barriers", default_value_t = 1)]
    max_barrier_count: u8,
    /// The most restarts of the primary before the last, which is checked in every state
    #[arg(long = "primary-restarts", default_value_t = 0)]
    max_primary_restart_count: u8,
    /// The most restarts of replicas
    #[arg(long = "replica-restarts", default_value_t = 0)]
    max_replica_restart_count: u8,
    /// Remove one rule, and print the counterexample
    #[arg(long = "without")]
    removed_rule: Option<Rule>,
}

impl Model {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn check_invariant(&self) -> Result<usize, String> {
        explore_states(self, self.create_initial_state())
    }
}

fn main() -> ExitCode {
    let result = Model::parse().check_invariant();
    match &result {
        Ok(state_count) => println!("no violation in {state_count} states"),
        Err(counterexample) => println!("VIOLATION: {counterexample}"),
    }
    ExitCode::from(u8::from(result.is_err()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p2_holds_and_every_rule_is_needed() {
        let model = Model::parse_from(["replica-model"]);
        assert_eq!(model.check_invariant().err(), None);
        for &rule in Rule::value_variants() {
            assert!(Model { removed_rule: Some(rule), ..model }.check_invariant().is_err(), "{rule:?}");
        }
    }
}

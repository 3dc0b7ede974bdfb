//! Explores every state of an aircraft's transfer between two gateways, and removes each rule in turn to show that it is
//! needed. Either gateway, and a host, may stop and return at any time.
//!
//! The invariants:
//!
//! 1. The target serves only with every ID that the source has accepted.
//! 2. No open fuel cut is given up.
//! 3. The aircraft can take commands again without the return of any machine, unless its own gateway is down. That is the
//!    source until the target has its offer, and the target once the source has its vote.

use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use gerrow_model::exhaustive::{TransitionSystem, explore_states};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Rule {
    HandoverNeedsVote,
    PauseTimesOut,
    HandoverRefusesCommands,
    OfferFollowsLastCopy,
    OfferAwaitsFuelCut,
    ArrivalAwaitsNoHost,
}

/// Exhaustive check of a transfer. Exit 0: the invariants hold. 1: a counterexample. 2: bad input.
#[derive(Clone, Copy, Debug, Parser)]
struct Model {
    /// The most commands that the source accepts
    #[arg(long = "commands", default_value_t = 3, value_parser = clap::value_parser!(u8).range(..=6))]
    max_command_count: u8,
    /// Remove one rule, and print the counterexample
    #[arg(long = "without")]
    removed_rule: Option<Rule>,
}

/// The source's progress in one attempt. It is lost with the source's leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Phase {
    #[default]
    Serving,
    Paused,
    /// The target has committed the rows of the pause.
    Voted,
    /// The target has committed the rows since the handover.
    Copied,
}

/// What the two journals have stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Ownership {
    #[default]
    Source,
    HandedOver,
    Offered,
    Target,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Machine {
    Source,
    Target,
    /// One of the aircraft's, or of a follower of the target.
    Host,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Command {
    OpenSetpoint,
    OpenFuelCut,
    Final,
}

#[derive(Clone, Default, Hash)]
struct State {
    phase: Phase,
    ownership: Ownership,
    commands: Vec<Command>,
    /// The target has this many of `commands`.
    copied_count: usize,
    /// By [`Machine`].
    is_down: [bool; 3],
    /// Whether the target voted for the stored handover.
    has_vote: bool,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Submit(Command),
    StopOrStart(Machine),
    Finish(usize),
    Pause,
    Resume,
    Vote,
    HandOver,
    CopyRows,
    Offer,
    Install,
}

impl Model {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Returns whether the aircraft can come to take commands, while no machine stops or starts.
    fn can_serve(&self, state: &State, max_step_count: usize) -> bool {
        let is_serving = match state.ownership {
            Ownership::Source => state.phase == Phase::Serving && !state.is_down[Machine::Source as usize],
            Ownership::Target => !state.is_down[Machine::Target as usize],
            Ownership::HandedOver | Ownership::Offered => false,
        };
        let mut steps = self.list_steps(state);
        steps.retain(|step| max_step_count > 0 && !matches!(step, Step::Submit(_) | Step::StopOrStart(_)));
        is_serving || steps.into_iter().any(|step| self.can_serve(&advance_state(state, step), max_step_count - 1))
    }
}

fn advance_state(state: &State, step: Step) -> State {
    let mut next = state.clone();
    match step {
        Step::Submit(command) => next.commands.push(command),
        Step::StopOrStart(machine) => {
            next.is_down[machine as usize] ^= true;
            next.phase = if machine == Machine::Source { Phase::Serving } else { next.phase };
        }
        Step::Finish(index) => next.commands[index] = Command::Final,
        Step::Pause => next.phase = Phase::Paused,
        Step::Resume => next.phase = Phase::Serving,
        Step::Vote => (next.phase, next.copied_count) = (Phase::Voted, next.commands.len()),
        Step::HandOver => (next.ownership, next.has_vote) = (Ownership::HandedOver, next.phase == Phase::Voted),
        Step::CopyRows => (next.phase, next.copied_count) = (Phase::Copied, next.commands.len()),
        Step::Offer => next.ownership = Ownership::Offered,
        Step::Install => next.ownership = Ownership::Target,
    }
    next
}

impl TransitionSystem for Model {
    type State = State;
    type Step = Step;

    fn list_steps(&self, state: &State) -> Vec<Step> {
        let mut steps = Vec::from([Machine::Source, Machine::Target, Machine::Host].map(Step::StopOrStart));
        let mut add_step = |is_enabled: bool, step: Step| steps.extend(is_enabled.then_some(step));
        let [is_source_up, is_target_up, is_host_up] = state.is_down.map(|is_down| !is_down);
        let is_own = is_source_up && state.ownership == Ownership::Source;
        let is_leaving = is_source_up && state.ownership == Ownership::HandedOver;
        let is_accepting = (is_own || is_leaving && !self.has_rule(Rule::HandoverRefusesCommands))
            && state.commands.len() < usize::from(self.max_command_count);
        add_step(is_accepting && state.phase == Phase::Serving, Step::Submit(Command::OpenSetpoint));
        add_step(is_accepting, Step::Submit(Command::OpenFuelCut));
        for (index, &command) in state.commands.iter().enumerate() {
            add_step(command != Command::Final && (is_own || is_leaving), Step::Finish(index));
        }
        add_step(is_own && state.phase == Phase::Serving, Step::Pause);
        add_step(is_own && state.phase == Phase::Paused && self.has_rule(Rule::PauseTimesOut), Step::Resume);
        add_step(is_own && state.phase == Phase::Paused && is_target_up, Step::Vote);
        add_step(is_own && (state.phase == Phase::Voted || !self.has_rule(Rule::HandoverNeedsVote)), Step::HandOver);
        let awaits_cut = state.commands.contains(&Command::OpenFuelCut) && self.has_rule(Rule::OfferAwaitsFuelCut);
        let is_due = is_leaving && is_target_up && !awaits_cut;
        add_step(is_due && state.phase != Phase::Copied, Step::CopyRows);
        add_step(is_due && (state.phase == Phase::Copied || !self.has_rule(Rule::OfferFollowsLastCopy)), Step::Offer);
        let is_prepared = is_host_up || self.has_rule(Rule::ArrivalAwaitsNoHost);
        add_step(state.ownership == Ownership::Offered && is_target_up && is_prepared, Step::Install);
        steps
    }

    fn apply_step(&self, state: &mut State, step: Step) -> Result<(), &'static str> {
        *state = advance_state(state, step);
        let [is_source_down, is_target_down, _] = state.is_down;
        let is_owner_down = is_source_down && matches!(state.ownership, Ownership::Source | Ownership::HandedOver)
            || is_target_down && (state.phase == Phase::Voted || state.has_vote);
        match state.ownership {
            Ownership::Target if state.copied_count < state.commands.len() => Err("the target lacks an ID"),
            Ownership::Target if state.commands.contains(&Command::OpenFuelCut) => Err("a fuel cut is given up"),
            _ if !is_owner_down && !self.can_serve(state, state.commands.len() + 4) => {
                Err("the aircraft takes no command until another machine than its gateway returns")
            }
            _ => Ok(()),
        }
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

    #[test]
    fn invariants_hold_and_every_rule_is_needed() {
        let model = Model::parse_from(["transfer-model"]);
        assert_eq!(explore_states(&model, State::default()).err(), None);
        for &rule in Rule::value_variants() {
            let result = explore_states(&Model { removed_rule: Some(rule), ..model }, State::default());
            assert!(result.is_err(), "{rule:?}");
        }
    }
}

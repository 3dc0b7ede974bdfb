//! The safety clauses of P1 to P4, in every schedule within each scenario's small bound.

use gerrow_model::{Report, Scenario, explore_scenario, list_scenarios};

fn check_scenario(scenario: &Scenario, thread_count: usize) -> Report {
    explore_scenario(scenario, scenario.small_bound, thread_count)
        .unwrap_or_else(|counterexample| panic!("{}: {counterexample}", scenario.name))
}

#[test]
fn p1_to_p4_hold_and_every_goal_is_reached() {
    for scenario in list_scenarios() {
        let report = check_scenario(&scenario, std::thread::available_parallelism().map_or(1, usize::from));
        assert_eq!(scenario.list_missing_goals(&report), [], "{} did not reach these goals", scenario.name);
    }
}

/// If two states with one hash had different successors, the counts would depend on which was found first.
#[test]
fn counts_do_not_depend_on_the_order_of_exploration() {
    let scenario = list_scenarios().into_iter().find(|scenario| scenario.name == "quorums").unwrap();
    let [serial, parallel] = [1, 5].map(|thread_count| check_scenario(&scenario, thread_count));
    assert_eq!((serial.state_count, serial.schedule_counts), (parallel.state_count, parallel.schedule_counts));
}

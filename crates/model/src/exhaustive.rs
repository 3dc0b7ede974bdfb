//! A breadth-first search of every state of an abstract model.

use std::collections::{HashSet, VecDeque};
use std::fmt::Debug;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

pub trait TransitionSystem {
    type State: Clone + Hash;
    type Step: Copy + Debug;

    /// Returns the steps that are enabled in `state`.
    fn list_steps(&self, state: &Self::State) -> Vec<Self::Step>;

    /// Applies an enabled step, or returns the invariant that it violates.
    fn apply_step(&self, state: &mut Self::State, step: Self::Step) -> Result<(), &'static str>;

    /// Returns the hash by which a state counts as visited. States with the same future may share one.
    fn compute_fingerprint(&self, state: &Self::State) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(state)
    }
}

/// Returns the number of states, or a violation followed by a shortest path to it.
///
/// States are compared by a 64-bit hash, so a search of 10^8 states omits one with a probability of 0.03%.
pub fn explore_states<S: TransitionSystem>(system: &S, initial_state: S::State) -> Result<usize, String> {
    let mut visited = HashSet::from([system.compute_fingerprint(&initial_state)]);
    // For each state, the index of its parent and the step from there.
    let mut parents: Vec<Option<(u32, S::Step)>> = vec![None];
    let mut pending = VecDeque::from([(initial_state, 0)]);
    while let Some((state, index)) = pending.pop_front() {
        for step in system.list_steps(&state) {
            let mut next_state = state.clone();
            if let Err(violation) = system.apply_step(&mut next_state, step) {
                let edges = std::iter::successors(Some((index, step)), |&(index, _)| parents[index as usize]);
                let path = edges.fold(String::new(), |path, (_, step)| format!("\n    {step:?}{path}"));
                return Err(format!("{violation}{path}"));
            }
            if visited.insert(system.compute_fingerprint(&next_state)) {
                pending.push_back((next_state, u32::try_from(parents.len()).expect("fewer than 2^32 states")));
                parents.push(Some((index, step)));
            }
        }
    }
    Ok(visited.len())
}

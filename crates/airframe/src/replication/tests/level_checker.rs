//! Checks the levels that physics with `applied_effects` gets, against the real effects and the copies that were read.

use std::collections::BTreeMap;

use gerrow_law::driver::ExecutionStatus;
use gerrow_record::CommandAction::{self, CutFuelValve, ReleaseCargo};
use gerrow_record::Sequence;

use super::world::Physics;
use crate::checkpoint::Checkpoint;

#[derive(Default)]
pub struct LevelChecker {
    /// The action of each effect that has started, and the boot that started it.
    pub started_effects: BTreeMap<Sequence, (CommandAction, u64)>,
    pub boot: u64,
    /// By host: the copy that this boot has received, and not yet overwritten.
    pub received_copies: BTreeMap<usize, Option<Checkpoint>>,
    /// The copies whose effects this boot must have: its host's, and those that it has overwritten.
    pub merged_copies: Vec<Checkpoint>,
}

impl LevelChecker {
    /// The levels are those of a request without an unconfirmed effect. `current` is the sender's last checkpoint.
    pub fn check_levels(&self, (release_count, is_fuel_cut): (u64, bool), physics: &Physics, current: &Checkpoint) {
        let get_action = |sequence: &Sequence| self.started_effects[sequence].0;
        let is_release = |sequence: &&Sequence| get_action(sequence) == ReleaseCargo;
        let has_executed = |copy: &Checkpoint, sequence: &Sequence| {
            let status = copy.devices.get_status(get_action(sequence).get_actuator(), *sequence, [0; 8]);
            matches!(status, ExecutionStatus::Executed { .. })
        };
        let releases = physics.effects.iter().filter(is_release);
        assert!(release_count <= releases.clone().count() as u64, "release_count includes a release twice");

        // A late copy may bring a new model the effects on an earlier one.
        if let Some(first_effect_count) = physics.first_effect_count {
            assert!(release_count >= physics.release_count, "release_count has decreased");
            let has_valve_effect =
                physics.effects[physics.first_effect_index..].iter().any(|effect| !is_release(&effect));
            // Open: see journal/bug-391-forked-copy-moves-valve.md.
            let is_forked = |copy: &Checkpoint| {
                physics.first_effect_index > 0
                    && !physics.boots.contains(&copy.version.boot)
                    && copy.devices.effects.effect_count > first_effect_count
            };
            let is_restored = (self.merged_copies.iter().chain(self.received_copies.values().flatten()))
                .filter(|copy| !has_valve_effect || is_forked(copy))
                .any(|copy| copy.devices.get_confirmed_effects().is_fuel_cut == is_fuel_cut);
            assert!(is_fuel_cut == physics.is_fuel_cut || is_restored, "is_fuel_cut has changed without an effect");
        }

        let is_own = |sequence: &&Sequence| self.started_effects[sequence].1 == self.boot;
        let own_release_count = releases.filter(is_own).filter(|release| has_executed(current, release)).count() as u64;
        let last_valve_effect = physics.effects.iter().rfind(|effect| !is_release(effect));
        for copy in &self.merged_copies {
            if copy.session != current.session || copy.version.boot == self.boot {
                continue;
            }
            let min_count = copy.devices.get_confirmed_effects().release_count + own_release_count;
            assert!(release_count >= min_count, "release_count is {release_count}; expected at least {min_count}");
            if let Some(effect) = last_valve_effect.filter(|effect| has_executed(copy, effect)) {
                assert_eq!(is_fuel_cut, get_action(effect) == CutFuelValve, "is_fuel_cut undoes {effect:?}");
            }
        }
    }
}

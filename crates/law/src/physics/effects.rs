//! What the discrete devices have done to a simulated aircraft.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::Sequence;
use crate::definition::get_definition;

/// Two histories that have forked merge exactly if neither has had more executions of one effect since.
const MAX_RECENT_COUNT: usize = 16;

/// The executions of one effect whose arguments differ only in numbers, so that a declaration bounds the count of totals.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EffectTotal {
    /// Such as `release-cargo`.
    pub name: String,
    /// The text of a JSON object: those of the last execution.
    pub arguments: String,
    pub count: u64,
    /// The sequence numbers of the latest, in ascending order. Every other execution has a lower one.
    pub recent: Vec<Sequence>,
}

pub fn format_effect_arguments(name: &str, words: &[f32]) -> Map<String, Value> {
    let action = get_definition().actions.iter().find(|action| action.name == name);
    action
        .into_iter()
        .flat_map(|action| action.iter_members(words))
        .map(|(key, value)| (key.to_owned(), value))
        .collect()
}

impl EffectTotal {
    /// Returns one execution of an effect without arguments.
    pub fn from_execution(name: &str, sequence: Sequence) -> Self {
        Self { name: name.to_owned(), arguments: "{}".to_owned(), count: 1, recent: vec![sequence] }
    }

    /// Like [`Self::from_execution`], with the words of the arguments that the installed definition gives the effect.
    pub fn from_arguments(name: &str, words: &[f32], sequence: Sequence) -> Self {
        Self {
            arguments: Value::from(format_effect_arguments(name, words)).to_string(),
            ..Self::from_execution(name, sequence)
        }
    }

    /// Returns whether `other` counts the same effect, with the same enums and booleans.
    pub fn has_same_key(&self, other: &Self) -> bool {
        let parse_choices = |arguments: &str| {
            let mut members: Map<String, Value> = serde_json::from_str(arguments).unwrap_or_default();
            members.retain(|_, value| value.is_string() || value.is_boolean());
            members
        };
        self.name == other.name
            && (self.arguments == other.arguments || parse_choices(&self.arguments) == parse_choices(&other.arguments))
    }

    pub fn get_last_sequence(&self) -> Sequence {
        self.recent.last().copied().unwrap_or_default()
    }

    /// Returns the sequence number from which `recent` has every execution.
    fn get_listed_from(&self) -> Sequence {
        self.recent.first().copied().filter(|_| self.count > self.recent.len() as u64).unwrap_or_default()
    }

    /// Returns `count`, plus the executions of `other` that it certainly lacks.
    fn count_union(&self, other: &Self) -> u64 {
        let is_missing = |sequence: &&Sequence| **sequence >= self.get_listed_from() && !self.recent.contains(sequence);
        self.count.saturating_add(other.recent.iter().filter(is_missing).count() as u64)
    }

    fn merge_total(&mut self, other: &Self) {
        if other.get_last_sequence() > self.get_last_sequence() {
            self.arguments.clone_from(&other.arguments);
        }
        let listed_from = self.get_listed_from().max(other.get_listed_from());
        self.count = self.count_union(other).max(other.count_union(self));
        self.recent.extend(&other.recent);
        self.recent.retain(|&sequence| sequence >= listed_from);
        self.recent.sort_unstable();
        self.recent.dedup();
        self.recent.drain(..self.recent.len().saturating_sub(MAX_RECENT_COUNT));
    }
}

/// One total for each effect that has occurred. It only grows, so no stale copy can undo an effect by a merge.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EffectLog(Vec<EffectTotal>);

impl EffectLog {
    /// Returns them in the order of their last executions.
    pub fn get_totals(&self) -> &[EffectTotal] {
        &self.0
    }

    pub fn count_executions(&self, name: &str) -> u64 {
        self.0.iter().filter(|total| total.name == name).fold(0, |count, total| count.saturating_add(total.count))
    }

    /// Returns whether the effect `name` has occurred, and `inverse_name` has not followed it.
    pub fn is_in_force(&self, name: &str, inverse_name: &str) -> bool {
        let find_index = |name: &str| self.0.iter().rposition(|total| total.name == name);
        find_index(name) > find_index(inverse_name)
    }

    /// Adds the executions of `other` that this log lacks, and none twice. Returns whether there was one.
    pub fn merge_total(&mut self, other: &EffectTotal) -> bool {
        let has_grown = match self.0.iter_mut().find(|own| own.has_same_key(other)) {
            Some(own) => {
                let before = (own.count, own.get_last_sequence());
                own.merge_total(other);
                before != (own.count, own.get_last_sequence())
            }
            None => {
                self.0.push(other.clone());
                true
            }
        };
        self.0.sort_by_key(EffectTotal::get_last_sequence);
        has_grown
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_log(sequences: impl IntoIterator<Item = u64>) -> EffectLog {
        let mut log = EffectLog::default();
        for sequence in sequences {
            assert!(log.merge_total(&EffectTotal::from_execution("release", Sequence(sequence))));
        }
        log
    }

    fn merge_logs(mut log: EffectLog, other: &EffectLog) -> EffectLog {
        other.get_totals().iter().for_each(|total| _ = log.merge_total(total));
        log
    }

    #[test]
    fn p2_merge_of_forked_histories_loses_no_history_and_counts_no_execution_twice() {
        for (common, first, second) in (0..20 * 20 * 20).map(|index| (index / 400, index / 20 % 20, index % 20)) {
            let logs = [create_log(1..=common + first), create_log((1..=common).chain(101..=100 + second))];
            for [own, other] in [[&logs[0], &logs[1]], [&logs[1], &logs[0]]] {
                let merged = merge_logs(own.clone(), other);
                let count = merged.count_executions("release");
                let is_exact = first.max(second) <= MAX_RECENT_COUNT as u64;
                let min_count = common + if is_exact { first + second } else { first.max(second) };
                assert!((min_count..=common + first + second).contains(&count), "{common} {first} {second}");
                assert_eq!(merge_logs(merge_logs(merged, own), other).count_executions("release"), count);
            }
        }
    }

    #[test]
    fn executions_that_differ_only_in_numbers_share_a_total_with_the_arguments_of_the_last() {
        let mut log = EffectLog::default();
        for (side, sequence) in [("Left", 3), ("Right", 2), ("Left", 1), ("Right", 4)] {
            let arguments = format!(r#"{{"length":{sequence},"side":"{side}"}}"#);
            log.merge_total(&EffectTotal { arguments, ..EffectTotal::from_execution("lower", Sequence(sequence)) });
        }
        let totals = Vec::from_iter(log.get_totals().iter().map(|total| (total.arguments.as_str(), total.count)));
        assert_eq!(totals, [(r#"{"length":3,"side":"Left"}"#, 2), (r#"{"length":4,"side":"Right"}"#, 2)]);
    }

    #[test]
    fn effect_with_the_higher_sequence_number_is_in_force_in_any_order_of_merges() {
        let (cut, restart) = (("cut", Sequence(2)), ("restart", Sequence(1)));
        for executions in [[cut, restart], [restart, cut]] {
            let mut log = EffectLog::default();
            assert!(!log.is_in_force("cut", "restart"));
            for (name, sequence) in executions {
                log.merge_total(&EffectTotal::from_execution(name, sequence));
            }
            assert!(log.is_in_force("cut", "restart") && !log.is_in_force("restart", "cut"));
        }
    }
}

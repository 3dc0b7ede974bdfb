//! Orders the changes of each parameter separately, although each becomes a command for the whole setting.

use std::collections::BTreeMap;

use gerrow_record::CommandId;
use gerrow_uplink::DEFAULT_TTL_MS;

/// By command, the field's index and the frame's arrival time of the changes that this leader has recently submitted.
#[derive(Clone, Default)]
pub struct ParameterOrder(BTreeMap<CommandId, (usize, u64)>);

impl ParameterOrder {
    /// Records the command `id` for the field `index`, and returns its issue time. That is `arrival_ms`, unless only changes
    /// of other fields have overtaken it: then it is the latest of theirs, so that they do not supersede it.
    ///
    /// `commands` has the ID and the acceptance time of each command of the setting.
    pub fn assign_issue_time<'a>(
        &mut self,
        mut commands: impl Iterator<Item = (&'a CommandId, u64)>,
        id: &CommandId,
        index: usize,
        arrival_ms: u64,
    ) -> u64 {
        let ttl_ms = u64::from(DEFAULT_TTL_MS);
        self.0.retain(|_, &mut (_, other_ms)| arrival_ms.saturating_sub(other_ms) < 2 * ttl_ms);
        self.0.insert(id.clone(), (index, arrival_ms));
        let latest_ms = commands.try_fold(arrival_ms, |latest_ms, (id, acceptance_ms)| match self.0.get(id) {
            Some(&(other_index, other_ms)) => {
                (other_index != index || other_ms <= arrival_ms).then_some(latest_ms.max(other_ms))
            }
            // It may set any field.
            None => (acceptance_ms < arrival_ms).then_some(latest_ms),
        });
        latest_ms.filter(|latest_ms| latest_ms - arrival_ms < ttl_ms).unwrap_or(arrival_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Submits `changes` in order, and returns their issue times. Each has a field's index, or `None` if it came over HTTP,
    /// and an arrival time.
    fn list_issue_times(changes: &[(Option<usize>, u64)]) -> Vec<u64> {
        let (mut order, mut commands) = (ParameterOrder::default(), Vec::<(CommandId, u64)>::new());
        let submit_change = |&(index, arrival_ms): &(Option<usize>, u64)| {
            let id: CommandId = format!("change-{}", commands.len()).parse().unwrap();
            let earlier = commands.iter().map(|(id, acceptance_ms)| (id, *acceptance_ms));
            let issue_ms = index.map_or(arrival_ms, |index| order.assign_issue_time(earlier, &id, index, arrival_ms));
            commands.push((id, issue_ms));
            issue_ms
        };
        changes.iter().map(submit_change).collect()
    }

    #[test]
    fn change_of_another_field_does_not_supersede() {
        assert_eq!(list_issue_times(&[(None, 1), (Some(0), 30), (Some(1), 10), (Some(1), 20)]), [1, 30, 30, 30]);
    }

    #[test]
    fn change_of_the_same_field_or_of_the_whole_setting_supersedes() {
        assert_eq!(list_issue_times(&[(Some(1), 20), (Some(0), 30), (Some(1), 10)]), [20, 30, 10]);
        assert_eq!(list_issue_times(&[(None, 20), (Some(0), 30), (Some(1), 10)]), [20, 30, 10]);
    }

    #[test]
    #[should_panic(expected = "bug 995")]
    fn change_of_another_field_at_the_previous_leader_does_not_supersede() {
        let [later_id, deferred_id]: [CommandId; 2] = ["later", "deferred"].map(|id| id.parse().unwrap());
        let (mut previous_leader, mut leader) = (ParameterOrder::default(), ParameterOrder::default());
        let later_ms = previous_leader.assign_issue_time(std::iter::empty(), &later_id, 0, 30);
        let deferred_ms = leader.assign_issue_time([(&later_id, later_ms)].into_iter(), &deferred_id, 1, 10);
        assert!(deferred_ms >= later_ms, "bug 995: the issue time {deferred_ms} precedes {later_ms}");
    }

    #[test]
    fn expired_change_keeps_its_arrival_time() {
        let expiry_ms = 10 + u64::from(DEFAULT_TTL_MS);
        assert_eq!(list_issue_times(&[(Some(0), expiry_ms), (Some(1), 10)]), [expiry_ms, 10]);
    }
}

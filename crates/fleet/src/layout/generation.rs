//! P2: what a key file says about the fleet's layouts, and the rule by which a host that lacks data may start.
//!
//! A change is *complete* if every memory survives it from the layout for which the data was last arranged, by a flight or by
//! `gerrow move-data`. `keygen` can't know which layout that is, so the hosts' [markers](super::Marker) decide.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Marker, Memory};
use crate::Fleet;

/// One layout of the history, compared with the current one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LayoutSummary {
    /// Unique, except among the layouts of a history of version 1.
    pub generation: String,
    pub layout_id: String,
    /// Whether every memory survives the change to the current layout.
    pub survives_change: bool,
    /// Whether it equals the current layout apart from the hosts' names, so that machines may have kept their data.
    pub has_same_placement: bool,
    /// The number of aircraft whose data it places, the removed ones included.
    pub stored_aircraft_count: u32,
    /// The current indexes of the remaining hosts that stored its logs and journals.
    pub witness_indexes: Vec<usize>,
}

/// The fleet's layouts at one run of `gerrow keygen`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    /// Oldest first. The last is the current one.
    pub(crate) layouts: Vec<LayoutSummary>,
    /// Whether the fleet had keys before the first of `layouts`.
    pub(crate) has_unknown_predecessor: bool,
    pub(crate) dropped_hosts: DroppedHosts,
}

/// How many hosts of an unknown predecessor the first known layout lacks. A key file of version 5 has a `bool` here, whose
/// encoding is that of the first two variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DroppedHosts {
    Zero,
    AnyNumber,
    /// One of three or more, so a flight has left data on a remaining host too.
    One,
}

/// What a host tells the others about its directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Status {
    pub marker: Marker,
    pub has_data: bool,
    /// Whether the host has all that it should store under the current layout, as of the layout of `marker`.
    pub is_ready: bool,
}

impl Generation {
    pub(crate) fn get_current(&self) -> &LayoutSummary {
        self.layouts.last().expect("a generation has a layout")
    }

    /// Returns whether data may exist that has to move.
    pub(crate) fn has_predecessor(&self) -> bool {
        self.has_unknown_predecessor || !self.survives_from(0)
    }

    /// Returns whether every memory survives the change from the layout `first_index`, and from each later one.
    pub(crate) fn survives_from(&self, first_index: usize) -> bool {
        self.layouts[first_index..].iter().all(|layout| layout.survives_change)
    }

    /// Returns the index of the layout that `marker` names.
    pub(crate) fn find_layout(&self, marker: &Marker) -> Option<usize> {
        (marker.layout_id.as_ref().and_then(|id| self.find_layout_by_id(id)))
            .or_else(|| self.layouts.iter().rposition(|layout| Some(&layout.generation) == marker.generation.as_ref()))
    }

    pub(crate) fn find_layout_by_id(&self, layout_id: &str) -> Option<usize> {
        self.layouts.iter().rposition(|layout| layout.layout_id == layout_id)
    }

    /// `statuses` has an element for each host of `fleet`, which is `None` until that host has been heard.
    pub(crate) fn is_change_complete(&self, fleet: &Fleet, statuses: &[Option<Status>]) -> bool {
        let iter_heard = || statuses.iter().flatten();
        let find_index = |status: &Status| self.find_layout(&status.marker);
        let has_heard_all = statuses.iter().all(Option::is_some);
        // One host proves nothing, since it may have been down or have lost its disk.
        let has_never_flown = |index: usize| {
            let witnesses = &self.layouts[index].witness_indexes;
            2 * witnesses.iter().filter(|&&witness| statuses[witness].is_some()).count() > witnesses.len()
                && iter_heard().all(|status| !status.has_data || find_index(status).is_some_and(|own| own < index))
        };
        let needs_no_move_from = |first_index| {
            (first_index..self.layouts.len()).all(|index| self.layouts[index].survives_change || has_never_flown(index))
        };
        let has_quorums = |has_copies: &dyn Fn(&Status) -> bool, needs_journal_majority| {
            let holders = (0..statuses.len()).filter(|&host| statuses[host].as_ref().is_some_and(has_copies));
            has_all_memories(fleet, &holders.collect(), needs_journal_majority)
        };

        // A host has seen the change to one of the layouts complete.
        let has_completed_layout =
            || iter_heard().filter(|status| status.marker.is_complete).filter_map(find_index).any(needs_no_move_from);
        // The output of `move-data` has arrived, apart from what a lost disk may have held.
        let has_moved_data = || {
            let is_moved_in = |status: &Status, index| status.marker.is_moved_in && find_index(status) >= Some(index);
            let indexes = BTreeSet::from_iter(iter_heard().filter_map(find_index));
            indexes
                .into_iter()
                .any(|index| needs_no_move_from(index) && has_quorums(&|status| is_moved_in(status, index), true))
        };
        // Every host has its data, as after a change of their names. A restore declares all other data of its host lost.
        let has_only_ready_hosts = || {
            let oldest_index = iter_heard().filter(|status| !status.marker.is_restored).filter_map(find_index).min();
            has_heard_all
                && iter_heard().all(|status| status.is_ready)
                && oldest_index.is_none_or(|index| needs_no_move_from(index + 1))
        };
        // A host whose data is from an unknown layout compares that itself, and is not heard if it refuses to start.
        let has_no_stranded_data = || {
            let needs_no_dropped_host = || match self.dropped_hosts {
                DroppedHosts::Zero => true,
                DroppedHosts::One if iter_heard().all(|status| !status.has_data) => true,
                DroppedHosts::One | DroppedHosts::AnyNumber => has_quorums(&|status| status.has_data, false),
            };
            !self.has_unknown_predecessor || has_heard_all && needs_no_dropped_host()
        };
        has_completed_layout()
            || has_moved_data()
            || has_only_ready_hosts()
            || needs_no_move_from(0) && has_no_stranded_data()
    }
}

/// Returns whether each memory of each aircraft can be recovered from its current copies on the hosts `holder_indexes`. One
/// journal is enough beside empty replicas, which wait for it, but replicas with other journals could outvote it.
fn has_all_memories(fleet: &Fleet, holder_indexes: &BTreeSet<usize>, needs_journal_majority: bool) -> bool {
    (0..fleet.aircraft_count).all(|aircraft| {
        Memory::ALL.into_iter().all(|memory| {
            let hosts = memory.list_hosts(fleet, aircraft);
            let holders = &hosts & holder_indexes;
            match memory {
                Memory::Journal if needs_journal_majority => memory.survives_change(&hosts, &holders),
                _ => memory.survives_change(&holders, &hosts),
            }
        })
    })
}

/// [`Generation`] in a key file of version 4, where consecutive layouts shared one.
#[derive(Deserialize)]
pub(crate) struct GenerationV4 {
    id: String,
    earlier_witness_indexes: Vec<Vec<usize>>,
    has_unknown_predecessor: bool,
    outdated_ids: Vec<String>,
    _abandoned_ids: Vec<String>,
    _layout_id: String,
    /// Newest first, from the current layout on.
    surviving_layout_ids: Vec<String>,
}

impl From<GenerationV4> for Generation {
    fn from(old: GenerationV4) -> Self {
        // `outdated_ids` has the generations of the first layouts, up to the last one that lacks the key file's host.
        let mut generations = old.outdated_ids.into_iter();
        let earlier = old.earlier_witness_indexes.into_iter().map(|witness_indexes| LayoutSummary {
            generation: generations.next().unwrap_or_default(),
            witness_indexes,
            ..LayoutSummary::default()
        });
        let surviving = old.surviving_layout_ids.into_iter().rev().map(|layout_id| LayoutSummary {
            generation: old.id.clone(),
            layout_id,
            survives_change: true,
            ..LayoutSummary::default()
        });
        Self {
            layouts: earlier.chain(surviving).collect(),
            has_unknown_predecessor: old.has_unknown_predecessor,
            dropped_hosts: DroppedHosts::Zero,
        }
    }
}

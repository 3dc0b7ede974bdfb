//! What the coordinator does not take from a journal that was restored or lost, since a later change may have undone it.

use std::collections::BTreeSet;

use gerrow_api::changes::{ChangeState, HostRole, HostState};
use gerrow_configuration::Revocations;
use gerrow_record::TailNumbers;
use serde::{Deserialize, Serialize};

use super::Coordinator;

/// The parts of this machine's fleet file that `gerrow apply` changes. They can be newer or older than a backup's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetFile {
    /// In lower case.
    pub host_names: BTreeSet<String>,
    pub tail_numbers: TailNumbers,
}

impl Coordinator {
    /// Cancels the running changes, drains the onboard hosts that `file` lacks, and drops the tail numbers that it gives to
    /// other aircraft. Each of these is safe whichever of the two is the newer.
    pub fn discard_unconfirmed_records(&mut self, file: Option<&FleetFile>) {
        self.cancel_running_changes();
        let (Some(file), mut inventory) = (file, self.inventory.clone()) else { return };
        for host in inventory.hosts.values_mut() {
            let is_listed = file.host_names.contains(&host.identity.name.to_ascii_lowercase());
            if (host.role, host.state, is_listed) == (HostRole::Onboard, HostState::Active, false) {
                host.state = HostState::Drained;
            }
        }
        inventory.drop_disputed_tail_numbers(&file.tail_numbers);
        if inventory != self.inventory {
            self.unwritten.inventory = Some(inventory.clone());
            self.inventory = inventory;
        }
    }

    fn cancel_running_changes(&mut self) {
        for change in self.describe_fleet().changes.iter().filter(|change| change.state == ChangeState::Running) {
            self.cancel_change(&change.id).expect("the history has the change");
        }
    }

    /// Takes those of this gateway from a configuration that the journal has lost. The counts don't tell which tail number
    /// or change they concern, so all are dropped.
    pub(super) fn adopt_revocations(&mut self, revocations: &Revocations) {
        let hosts = self.inventory.hosts.iter_mut();
        let removed = hosts.filter(|(index, _)| revocations.removed_host_indexes.contains(index));
        removed.for_each(|(_, host)| host.state = HostState::Removed);
        if revocations.tail_number_removal_count > self.inventory.tail_number_removal_count {
            self.inventory.tail_number_removal_count = revocations.tail_number_removal_count;
            if revocations.tail_number_removal_count > self.inventory.tail_numbers_version {
                self.inventory.tail_numbers = Some(TailNumbers::default());
                self.inventory.has_dropped_tail_numbers = true;
            }
        }
        if revocations.cancellation_count > self.inventory.cancellation_count {
            self.cancel_running_changes();
            self.inventory.cancellation_count = revocations.cancellation_count;
        }
    }

    /// Drops the tail numbers that `file` gives to other aircraft, unless the journal has seen that entry. A single gateway
    /// can't tell a stale disk from a file that has yet to be applied.
    pub fn compare_tail_numbers(&mut self, file: &TailNumbers) {
        let inventory = &mut self.inventory;
        if inventory.file_tail_numbers != *file {
            let unreplaced = inventory.select_unreplaced(file);
            inventory.drop_disputed_tail_numbers(&unreplaced);
            inventory.file_tail_numbers = file.clone();
            self.unwritten.inventory = Some(inventory.clone());
        }
    }
}

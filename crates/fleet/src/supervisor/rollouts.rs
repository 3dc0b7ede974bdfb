//! Gives each onboard process the executable that its aircraft's configuration names.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Context;
use gerrow_configuration::Release;
use gerrow_record::{Event, Process};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::process::Executable;

use super::Supervisor;
use crate::ProcessId;

impl Supervisor {
    /// Returns `None` for a process that runs the supervisor's executable.
    pub(super) fn get_release(&self, ProcessId { aircraft, process }: ProcessId) -> Option<Release> {
        self.get_fleet().get_configuration(aircraft).filter(|_| process.is_onboard())?.rollout.get_release(process)
    }

    pub(super) fn find_executable(&self, id: ProcessId) -> anyhow::Result<Arc<Executable>> {
        let Some((Release { file_hash, .. }, changes)) = self.get_release(id).zip(self.changes.as_ref()) else {
            return Ok(self.executable.clone());
        };
        changes.releases.get_executable(file_hash).with_context(|| format!("release {file_hash:.12} is not loaded"))
    }

    /// Loads the releases that the aircraft's processes on this host run, or will run. Returns why one is missing.
    pub(super) fn request_releases(&self, aircraft: u32) -> Option<String> {
        let (changes, configuration) = (self.changes.as_ref()?, self.get_fleet().get_configuration(aircraft)?);
        let ids = configuration.topology.iter_onboard().map(|process| ProcessId { aircraft, process });
        let own_ids = Vec::from_iter(ids.filter(|id| self.children.contains_key(id)));
        let request_release = |release: Release| {
            let is_awaited = own_ids.iter().any(|&id| self.get_release(id) == Some(release));
            changes.releases.request_release(release.file_hash, is_awaited, || changes.gossip.list_contacts(aircraft))
        };
        configuration.rollout.iter_required().filter(|_| !own_ids.is_empty()).filter_map(request_release).last()
    }

    /// The previous release of each aircraft stays on the disk, for a rollback.
    pub(super) fn retain_releases(&self) {
        let (mut required, mut kept) = (BTreeSet::new(), BTreeSet::new());
        for configuration in self.children.keys().filter_map(|id| self.get_fleet().get_configuration(id.aircraft)) {
            let rollout = configuration.rollout;
            required.extend(rollout.iter_required().map(|release| release.file_hash));
            kept.extend([rollout.current, rollout.previous].into_iter().flatten().map(|release| release.file_hash));
        }
        self.changes.as_ref().inspect(|changes| changes.releases.retain_releases(&required, kept));
    }

    /// A lane records its law at its start. This repeats that, since old segments of the record expire.
    pub(super) fn record_laws(&self) {
        for &id in self.children.keys().filter(|id| Process::LANES.contains(&id.process)) {
            if let Some(Release { law_hash, .. }) = self.get_release(id) {
                let event = Event::LawDeployed { subject: id.process, law_hash };
                self.get_event_sender().record_event(id.aircraft, Process::RUNNER, read_monotonic_ns(), event);
            }
        }
    }
}

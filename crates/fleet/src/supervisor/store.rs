//! The host's own copy of its aircraft's signed configurations, from which it starts without any other machine.
//!
//! A configuration takes effect without waiting for the disk: a crash before the sync leaves a stale disk, which a host may
//! always have. The host reports a version only once it is synced. It also keeps the version with which an aircraft left it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use gerrow_configuration::{
    AircraftReport, AuthorityKey, HostCredentials, HostReport, HostRequest, SignedConfiguration, VerifiedConfiguration,
};
use gerrow_runtime::files::{create_directory_durably, ignore_absence, replace_file};

use super::log::log_warning;

/// In the data root. It holds [`FILE_VERSION`], the hash of the rest, and the signed configurations in postcard.
const FILE_NAME: &str = "configurations";
const FILE_VERSION: u8 = 1;
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a reply waits until the request's configurations are installed and synced.
const REPORT_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
struct State {
    newest: BTreeMap<u32, Arc<VerifiedConfiguration>>,
    /// The aircraft whose newest configuration the supervisor has not taken.
    arrivals: BTreeSet<u32>,
    synced_versions: BTreeMap<u32, u64>,
    is_writing: bool,
    /// `None` unless this is a gateway's host.
    authority_generation: Option<u8>,
    write_failure: Option<String>,
    /// From the supervisor, each with the installed version.
    reports: BTreeMap<u32, AircraftReport>,
    suspended_aircraft: BTreeSet<u32>,
}

impl State {
    fn get_version(&self, aircraft: u32) -> u64 {
        self.newest.get(&aircraft).map_or(0, |configuration| configuration.version)
    }

    fn create_report(&self, aircraft: u32) -> AircraftReport {
        let report = self.reports.get(&aircraft).cloned().unwrap_or_default();
        let version = report.version.min(self.synced_versions.get(&aircraft).copied().unwrap_or(0));
        AircraftReport {
            aircraft,
            version,
            running: report.running,
            are_replicas_current: report.are_replicas_current && version == report.version,
            missing_release: report.missing_release,
            authority_generation: self.authority_generation,
            failure: report.failure.or_else(|| self.write_failure.clone().filter(|_| version < report.version)),
        }
    }
}

pub struct ConfigurationStore {
    pub credentials: HostCredentials,
    data_root: PathBuf,
    state: Mutex<State>,
    progress: Condvar,
}

impl ConfigurationStore {
    pub fn open_directory(
        data_root: PathBuf,
        credentials: HostCredentials,
        earlier_root_keys: &[AuthorityKey],
        authority_generation: Option<u8>,
    ) -> Result<Arc<Self>> {
        let (path, mut state) = (data_root.join(FILE_NAME), State { authority_generation, ..State::default() });
        for signed in read_file(&path)? {
            let configuration = signed.verify_stored_signature(&credentials.authority_key, earlier_root_keys).with_context(|| {
                format!(
                    "{} is from changes in flight under a secret or a layout that this host's keys don't know. It was not \
                     changed. Start the host with its earlier keys and settings, or with keys that `gerrow keygen` has written \
                     with the fleet's `.layouts` file",
                    path.display()
                )
            })?;
            state.arrivals.insert(configuration.aircraft);
            state.synced_versions.insert(configuration.aircraft, configuration.version);
            state.newest.insert(configuration.aircraft, configuration.into());
        }
        Ok(Arc::new(Self { credentials, data_root, state: state.into(), progress: Condvar::new() }))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    pub fn get_configuration(&self, aircraft: u32) -> Option<Arc<VerifiedConfiguration>> {
        self.lock_state().newest.get(&aircraft).cloned()
    }

    /// Returns each configuration once.
    pub fn take_arrivals(&self) -> Vec<Arc<VerifiedConfiguration>> {
        let mut state = self.lock_state();
        std::mem::take(&mut state.arrivals).iter().map(|aircraft| state.newest[aircraft].clone()).collect()
    }

    pub fn set_suspended_aircraft(&self, aircraft_numbers: BTreeSet<u32>) {
        self.lock_state().suspended_aircraft = aircraft_numbers;
    }

    pub fn set_report(&self, report: AircraftReport) {
        self.lock_state().reports.insert(report.aircraft, report);
        self.progress.notify_all();
    }

    /// Keeps each authentic configuration that is newer than the host's. Returns the versions of all authentic ones.
    pub fn add_configurations(self: &Arc<Self>, configurations: &[SignedConfiguration]) -> BTreeMap<u32, u64> {
        let verify_signature = |signed: &SignedConfiguration| signed.verify_signature(&self.credentials.authority_key);
        let verified = Vec::from_iter(configurations.iter().filter_map(verify_signature));
        let (mut state, mut versions, mut has_news) = (self.lock_state(), BTreeMap::new(), false);
        let adopted_generation = state.newest.values().map(|newest| newest.get_signing_generation()).max();
        // A removed gateway's host could otherwise sign for an aircraft that this host has never had.
        let is_unrevoked = |next: &VerifiedConfiguration| Some(next.get_signer_generation()) >= adopted_generation;
        for configuration in verified.into_iter().filter(is_unrevoked) {
            versions.insert(configuration.aircraft, configuration.version);
            let installed = state.newest.get(&configuration.aircraft);
            if installed.map_or(configuration.version > 0, |installed| configuration.supersedes(installed)) {
                state.arrivals.insert(configuration.aircraft);
                state.newest.insert(configuration.aircraft, configuration.into());
                has_news = true;
            }
        }
        if (has_news || state.write_failure.is_some()) && !state.is_writing {
            let store = self.clone();
            let spawned =
                thread::Builder::new().name("configurations".into()).spawn(move || store.write_until_synced());
            state.is_writing = spawned.is_ok();
            state.write_failure = spawned.err().map(|error| format!("cannot start a thread: {error}"));
        }
        versions
    }

    pub fn handle_request(self: &Arc<Self>, request: HostRequest) -> HostReport {
        let delivered = self.add_configurations(&request.configurations);
        let is_behind = |state: &mut State| {
            delivered.iter().any(|(&aircraft, &version)| state.create_report(aircraft).version < version)
        };
        let (state, _) =
            self.progress.wait_timeout_while(self.lock_state(), REPORT_TIMEOUT, is_behind).expect("no holder panics");
        let served = state.newest.values().filter(|newest| Some(newest.gateway_index) == request.gateway_index);
        let mut versions = BTreeMap::from_iter(served.map(|configuration| (configuration.aircraft, 0)));
        versions.extend(request.known_versions.into_iter().chain(delivered));
        let newer = versions.iter().filter(|&(&aircraft, &version)| state.get_version(aircraft) > version);
        HostReport {
            identity: self.credentials.identity.clone(),
            has_gateway_keys: state.authority_generation.is_some(),
            aircraft: versions.keys().map(|&aircraft| state.create_report(aircraft)).collect(),
            suspended_aircraft: state.suspended_aircraft.iter().copied().collect(),
            newer: newer.map(|(aircraft, _)| state.newest[aircraft].get_signed().clone()).collect(),
        }
    }

    fn write_until_synced(&self) {
        let mut state = self.lock_state();
        loop {
            let versions =
                BTreeMap::from_iter(state.newest.iter().map(|(&aircraft, newest)| (aircraft, newest.version)));
            if versions == state.synced_versions {
                state.is_writing = false;
                return;
            }
            let configurations = Vec::from_iter(state.newest.values().cloned());
            drop(state);
            let failure = self.write_file(&configurations).err().map(|error| format!("{error:#}"));
            let had_failed = std::mem::replace(&mut self.lock_state().write_failure, failure.clone()).is_some();
            match failure {
                None => self.lock_state().synced_versions = versions,
                Some(_) if had_failed => thread::sleep(WRITE_RETRY_INTERVAL),
                Some(failure) => log_warning(format_args!("warning: {failure}; free space or repair the disk")),
            }
            self.progress.notify_all();
            state = self.lock_state();
        }
    }

    fn write_file(&self, configurations: &[Arc<VerifiedConfiguration>]) -> Result<()> {
        let body = postcard::to_stdvec(&Vec::from_iter(configurations.iter().map(|verified| verified.get_signed())))?;
        create_directory_durably(&self.data_root)
            .with_context(|| format!("cannot create the directory {}", self.data_root.display()))?;
        replace_file(
            &self.data_root.join(FILE_NAME),
            &[&[FILE_VERSION], blake3::hash(&body).as_slice(), &body].concat(),
        )
    }
}

/// A damaged file counts as a lost one, which the aircraft's other hosts replace.
fn read_file(path: &Path) -> Result<Vec<SignedConfiguration>> {
    let Some(bytes) = ignore_absence(fs::read(path)).unwrap_or(Some(Vec::new())) else { return Ok(Vec::new()) };
    let parts = bytes.get(1..).and_then(<[u8]>::split_first_chunk::<32>);
    let Some((_, body)) = parts.filter(|(hash, body)| blake3::hash(body) == **hash) else {
        log_warning(format_args!("warning: {} is damaged or unreadable; the other hosts replace it", path.display()));
        return Ok(Vec::new());
    };
    anyhow::ensure!(
        bytes[0] == FILE_VERSION,
        "{} has version {}; this build reads {FILE_VERSION}",
        path.display(),
        bytes[0]
    );
    Ok(postcard::from_bytes(body)?)
}

#[cfg(test)]
mod tests {
    use gerrow_record::{Process, Topology};

    use super::*;
    use crate::keys::KeyIssuer;
    use crate::tests::create_fleet;
    use crate::{HostKeys, ProcessId};

    #[test]
    fn p1_earlier_authority_signs_for_no_aircraft_once_one_has_adopted_a_later_one() {
        let (fleet, directory) = (create_fleet(1, 3, Topology::ONE_LANE), tempfile::tempdir().unwrap());
        let keys = HostKeys::derive_for_host(&fleet, 0, b"secret").unwrap();
        let credentials = keys.credentials.clone().unwrap();
        let store = ConfigurationStore::open_directory(directory.path().into(), credentials, &[], None).unwrap();
        let is_accepted = |aircraft, signer_generation, adopted_generation| {
            let ring = keys.get_ring(ProcessId { aircraft, process: Process::GATEWAY }).unwrap();
            let mut next = fleet.create_base_configuration(ring, &keys.gateway_keys.as_ref().unwrap().identities, 0);
            next.version = 1;
            next.advance_key_rotation(adopted_generation);
            let authority = KeyIssuer::new(&fleet, b"secret").derive_authority(signer_generation);
            store.add_configurations(&[authority.sign_configuration(&next)]);
            store.get_configuration(aircraft).is_some()
        };
        assert!(!is_accepted(0, 0, 1));
        assert!(is_accepted(0, 1, 1));
        assert!(!is_accepted(1, 0, 0));
        assert!(is_accepted(1, 1, 0));
    }
}

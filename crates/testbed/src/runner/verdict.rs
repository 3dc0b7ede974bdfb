//! One report for a run on several hosts (journal/decisions/distributed-check.md).
//!
//! The first host that answers is the *coordinator*. It gives each live host a share of the aircraft, whose files that
//! host fetches and checks. It then merges their reports, and every host gets the result.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{SocketAddrV4, TcpListener};
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use gerrow_checker::{Report, check_aircraft_subset};
use gerrow_fleet::Fleet;
use gerrow_law::Law;
use gerrow_record::Record;
use gerrow_runtime::print_warning;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::directory::get_excerpt_directory;
use super::rpc::RpcKey;

/// How long after the flight a host may stay unreachable before it counts as lost.
const LOST_HOST_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The coordinator keeps all hosts' records of this many aircraft with a violation.
const MAX_EXCERPT_AIRCRAFT_COUNT: usize = 5;
const MAX_ATTEMPT_COUNT: usize = 3;

#[derive(Serialize, Deserialize)]
enum Request {
    Ping,
    /// The manifest and the files of `aircraft`, once the record is complete.
    Files {
        aircraft: u32,
    },
    /// The aircraft of which the host has a record, once that is complete.
    Aircraft,
    /// By aircraft, the live hosts that have or should have its record.
    Check(BTreeMap<u32, BTreeSet<usize>>),
    Verdict,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Verdict {
    encoded_report: Vec<u8>,
    pub coordinator_index: usize,
    pub lost_hosts: Vec<usize>,
    /// The aircraft whose records the coordinator has in its excerpt directory.
    pub excerpt_aircraft: Vec<u32>,
}

impl Verdict {
    pub fn decode_report(&self) -> anyhow::Result<Report> {
        Ok(Report::decode_report(&self.encoded_report)?)
    }
}

pub struct FleetChecker {
    fleet: Fleet,
    /// Of each host's runner.
    addresses: Vec<SocketAddrV4>,
    host_index: usize,
    directory: PathBuf,
    law: Arc<dyn Law>,
    key: RpcKey,
    flight_end: OnceLock<Instant>,
    verdict: OnceLock<Verdict>,
}

impl FleetChecker {
    /// Answers the other hosts from now on, so that they can tell a host that still flies from a dead one.
    pub fn start_server(
        fleet: Fleet,
        addresses: Vec<SocketAddrV4>,
        host_index: usize,
        directory: PathBuf,
        law: Arc<dyn Law>,
        secret: &[u8],
    ) -> anyhow::Result<Arc<Self>> {
        let address = addresses[host_index];
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot bind the runner's TCP address {address}"))?;
        let key = RpcKey(blake3::derive_key("gerrow runner calls, version 1", secret));
        let (flight_end, verdict) = Default::default();
        let checker = Arc::new(Self { fleet, addresses, host_index, directory, law, key, flight_end, verdict });
        let server = Arc::clone(&checker);
        thread::Builder::new().spawn(move || key.serve_calls(&listener, |request| server.handle_request(request)))?;
        Ok(checker)
    }

    /// Every host calls this once its record is complete.
    pub fn obtain_verdict(&self) -> anyhow::Result<Verdict> {
        self.flight_end.get_or_init(Instant::now);
        if let Some(verdict) = (0..self.host_index).find_map(|host| self.call_host(host, &Request::Verdict).ok()) {
            return Ok(verdict);
        }
        let report_failure = |error: &anyhow::Error| print_warning!("warning: repeating the check: {error:#}");
        let verdict = (1..MAX_ATTEMPT_COUNT).find_map(|_| self.coordinate_check().inspect_err(report_failure).ok());
        let verdict = verdict.map_or_else(|| self.coordinate_check(), Ok)?;
        self.verdict.get_or_init(|| verdict.clone());
        // A host exits when it has the verdict. One that missed it would coordinate a second check, without this host.
        let deadline = Instant::now() + LOST_HOST_TIMEOUT;
        for host in (self.host_index + 1..self.addresses.len()).filter(|host| !verdict.lost_hosts.contains(host)) {
            while Instant::now() < deadline && self.key.call_host::<()>(self.addresses[host], &Request::Ping).is_ok() {
                thread::sleep(RETRY_INTERVAL);
            }
        }
        Ok(verdict)
    }

    fn call_host<T: DeserializeOwned>(&self, host: usize, request: &Request) -> anyhow::Result<T> {
        loop {
            let result = self.key.call_host(self.addresses[host], request);
            if result.is_ok() || self.flight_end.wait().elapsed() >= LOST_HOST_TIMEOUT {
                return result.with_context(|| format!("host {}", self.fleet.hosts[host]));
            }
            thread::sleep(RETRY_INTERVAL);
        }
    }

    fn handle_request(&self, request: Request) -> anyhow::Result<Vec<u8>> {
        self.flight_end.wait();
        Ok(match request {
            Request::Ping => postcard::to_stdvec(&())?,
            Request::Files { aircraft } => postcard::to_stdvec(&self.read_files(aircraft)?)?,
            Request::Aircraft => postcard::to_stdvec(&Record::list_aircraft(&self.directory)?)?,
            Request::Check(recorders) => {
                let reports = recorders.into_par_iter().map(|(aircraft, hosts)| self.check_aircraft(aircraft, hosts));
                postcard::to_stdvec(&merge_reports(reports.collect())?.encode_report())?
            }
            Request::Verdict => postcard::to_stdvec(self.verdict.wait())?,
        })
    }

    /// An unreadable file is left out, which the checker reports as a gap in the record.
    fn read_files(&self, aircraft: u32) -> anyhow::Result<Vec<(PathBuf, Vec<u8>)>> {
        let read_file = |path: PathBuf| fs::read(self.directory.join(&path)).ok().map(|bytes| (path, bytes));
        Ok(Record::list_files(&self.directory, Some(aircraft))?.into_iter().filter_map(read_file).collect())
    }

    /// Copies the host's record of `aircraft` to a directory in `root`, and returns that directory.
    fn fetch_files(&self, host: usize, aircraft: u32, root: &Path) -> anyhow::Result<PathBuf> {
        let directory = root.join(format!("host-{host}"));
        for (path, bytes) in self.call_host::<Vec<(PathBuf, Vec<u8>)>>(host, &Request::Files { aircraft })? {
            let is_inside = path.components().all(|component| matches!(component, Component::Normal(_)));
            ensure!(is_inside, "host {host} sent the path {}, which is outside its record", path.display());
            let path = directory.join(path);
            let result = fs::create_dir_all(path.with_file_name("")).and_then(|()| fs::write(&path, bytes));
            result.with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(directory)
    }

    fn check_aircraft(&self, aircraft: u32, mut hosts: BTreeSet<usize>) -> anyhow::Result<Report> {
        // Its manifest describes the flight even if all of the aircraft's hosts are lost.
        hosts.insert(self.host_index);
        let root = tempfile::tempdir()?;
        let directories = hosts.into_iter().map(|host| self.fetch_files(host, aircraft, root.path()));
        let record = Record::open_directories(&directories.collect::<anyhow::Result<Vec<_>>>()?)?;
        Ok(check_aircraft_subset(&record, &self.law, &[aircraft])?)
    }

    /// Returns, by aircraft, those of `live_hosts` that it began on or has moved to.
    fn list_recorders(&self, live_hosts: &[usize]) -> anyhow::Result<BTreeMap<u32, BTreeSet<usize>>> {
        let live_set = BTreeSet::from_iter(live_hosts.iter().copied());
        let list_base_hosts = |aircraft| (aircraft, &self.fleet.list_hosts(aircraft) & &live_set);
        let mut recorders = BTreeMap::from_iter((0..self.fleet.aircraft_count).map(list_base_hosts));
        let replies = map_concurrently(live_hosts.len(), |index| {
            self.call_host::<Vec<u32>>(live_hosts[index], &Request::Aircraft)
        });
        for (&host, reply) in live_hosts.iter().zip(replies) {
            reply?.into_iter().for_each(|aircraft| _ = recorders.entry(aircraft).or_default().insert(host));
        }
        Ok(recorders)
    }

    fn coordinate_check(&self) -> anyhow::Result<Verdict> {
        let (root, all_hosts) = (tempfile::tempdir()?, 0..self.addresses.len());
        // No aircraft has this number, so each host sends only its manifest.
        let manifests = map_concurrently(all_hosts.len(), |host| self.fetch_files(host, u32::MAX, root.path()));
        let (live_hosts, lost_hosts): (Vec<_>, Vec<_>) = all_hosts.partition(|&host| manifests[host].is_ok());
        let recorders = self.list_recorders(&live_hosts)?;
        let check_share = |index: usize| {
            let share = recorders.iter().skip(index).step_by(live_hosts.len());
            let request = Request::Check(share.map(|(&aircraft, hosts)| (aircraft, hosts.clone())).collect());
            // A host with a full disk can serve its files and not check.
            let reply = self
                .call_host(live_hosts[index], &request)
                .or_else(|_| self.call_host::<Vec<u8>>(self.host_index, &request));
            Ok(Report::decode_report(&reply?)?)
        };
        let mut report = merge_reports(map_concurrently(live_hosts.len(), check_share))?;
        let directories: Vec<_> = manifests.into_iter().flatten().collect();
        report.apply_manifests(Record::open_directories(&directories)?.iter_manifests());

        let violating_aircraft: BTreeSet<_> = report.violations.iter().map(|violation| violation.aircraft).collect();
        let excerpt_directory = get_excerpt_directory(&self.directory);
        let is_copied = |&aircraft: &u32| {
            live_hosts.iter().all(|&host| self.fetch_files(host, aircraft, &excerpt_directory).is_ok())
        };
        let excerpt_aircraft =
            violating_aircraft.into_iter().take(MAX_EXCERPT_AIRCRAFT_COUNT).filter(is_copied).collect();
        Ok(Verdict {
            encoded_report: report.encode_report(),
            coordinator_index: self.host_index,
            lost_hosts,
            excerpt_aircraft,
        })
    }
}

fn merge_reports(reports: Vec<anyhow::Result<Report>>) -> anyhow::Result<Report> {
    let mut merged = Report::default();
    for report in reports {
        merged.merge_report(report?);
    }
    Ok(merged)
}

/// Each call gets a thread, since it mostly waits for another host.
fn map_concurrently<T: Send>(count: usize, function: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let function = &function;
    thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|index| scope.spawn(move || function(index))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

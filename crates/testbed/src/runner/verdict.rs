//! One report for a run on several hosts (journal/decisions/distributed-check.md).
//!
//! The first host that answers is the *coordinator*. It gives each live host a share of the aircraft, whose files that
//! host fetches and checks. It then merges their reports, and every host gets the result.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{SocketAddrV4, TcpListener};
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};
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

/// How long after the flight, and after its last reply, a host may stay unreachable before it counts as lost.
const LOST_HOST_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The coordinator keeps all hosts' records of this many aircraft with a violation.
const MAX_EXCERPT_AIRCRAFT_COUNT: usize = 5;
const MAX_ATTEMPT_COUNT: usize = 3;

/// Aircraft, by the set of the live hosts that have or should have their record.
type Share = BTreeMap<BTreeSet<usize>, Vec<u32>>;

#[derive(Serialize, Deserialize)]
enum Request {
    Ping,
    /// Once the record is complete. A manifest has the whole fleet's placement, so it is not sent with each series.
    Manifests,
    /// The files of `aircraft`, once the record is complete.
    Series {
        aircraft: u32,
    },
    /// The aircraft of which the host has a record, once that is complete.
    Aircraft,
    Check(Share),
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
    /// By host, when it last replied to this host or was named as live by the coordinator.
    contact_times: Mutex<BTreeMap<usize, Instant>>,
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
        // Every host calls a gateway's host at once, and the default backlog is 128. Linux caps this at `somaxconn`.
        rustix::net::listen(&listener, i32::MAX)?;
        let key = RpcKey(blake3::derive_key("gerrow runner calls, version 2", secret));
        let (flight_end, contact_times, verdict) = Default::default();
        let checker =
            Arc::new(Self { fleet, addresses, host_index, directory, law, key, flight_end, contact_times, verdict });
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
            result.iter().for_each(|_| self.record_contact(host));
            if result.is_ok() || self.get_contact_time(host).elapsed() >= LOST_HOST_TIMEOUT {
                return result.with_context(|| format!("host {}", self.fleet.hosts[host]));
            }
            thread::sleep(RETRY_INTERVAL);
        }
    }

    fn record_contact(&self, host: usize) {
        self.contact_times.lock().expect("no holder of the lock panics").insert(host, Instant::now());
    }

    fn get_contact_time(&self, host: usize) -> Instant {
        let contact_time = self.contact_times.lock().expect("no holder of the lock panics").get(&host).copied();
        contact_time.unwrap_or_else(|| *self.flight_end.wait())
    }

    fn handle_request(&self, request: Request) -> anyhow::Result<Vec<u8>> {
        self.flight_end.wait();
        Ok(match request {
            Request::Ping => postcard::to_stdvec(&())?,
            Request::Manifests => self.encode_files(Record::list_manifest_files(&self.directory))?,
            Request::Series { aircraft } => self.encode_files(Record::list_series_files(&self.directory, aircraft)?)?,
            Request::Aircraft => postcard::to_stdvec(&Record::list_aircraft(&self.directory)?)?,
            Request::Check(share) => postcard::to_stdvec(&self.check_share(share)?.encode_report())?,
            Request::Verdict => postcard::to_stdvec(self.verdict.wait())?,
        })
    }

    /// An unreadable file is left out, which the checker reports as a gap in the record.
    fn encode_files(&self, paths: Vec<PathBuf>) -> postcard::Result<Vec<u8>> {
        let read_file = |path: PathBuf| fs::read(self.directory.join(&path)).ok().map(|bytes| (path, bytes));
        postcard::to_stdvec(&Vec::from_iter(paths.into_iter().filter_map(read_file)))
    }

    /// Copies the files that `request` selects to the host's directory in `root`, and returns the paths of the copies.
    fn fetch_files(&self, host: usize, request: &Request, root: &Path) -> anyhow::Result<Vec<PathBuf>> {
        let write_file = |(path, bytes): (PathBuf, Vec<u8>)| {
            let is_inside = path.components().all(|component| matches!(component, Component::Normal(_)));
            ensure!(is_inside, "host {host} sent the path {}, which is outside its record", path.display());
            let path = get_host_directory(root, host).join(path);
            let result = fs::create_dir_all(path.with_file_name("")).and_then(|()| fs::write(&path, bytes));
            result.with_context(|| format!("cannot write {}", path.display()))?;
            Ok(path)
        };
        self.call_host::<Vec<_>>(host, request)?.into_iter().map(write_file).collect()
    }

    fn check_share(&self, share: Share) -> anyhow::Result<Report> {
        // This host's manifest describes the flight even if all of an aircraft's hosts are lost.
        let add_own_host = |(hosts, aircraft)| (&hosts | &BTreeSet::from([self.host_index]), aircraft);
        let (root, groups) = (tempfile::tempdir()?, Vec::from_iter(share.into_iter().map(add_own_host)));
        let all_hosts = BTreeSet::from_iter(groups.iter().flat_map(|(hosts, _)| hosts).copied());
        all_hosts.iter().for_each(|&host| self.record_contact(host));
        all_hosts
            .par_iter()
            .try_for_each(|&host| self.fetch_files(host, &Request::Manifests, root.path()).map(drop))?;
        merge_reports(
            groups.par_iter().map(|(hosts, aircraft)| self.check_group(hosts, aircraft, root.path())).collect(),
        )
    }

    /// `root` has the manifests of `hosts`. It holds the series of an aircraft only while that is checked.
    fn check_group(&self, hosts: &BTreeSet<usize>, aircraft: &[u32], root: &Path) -> anyhow::Result<Report> {
        let record =
            Record::open_directories(&Vec::from_iter(hosts.iter().map(|&host| get_host_directory(root, host))))?;
        let check_aircraft = |&aircraft: &u32| {
            let paths = hosts.iter().map(|&host| self.fetch_files(host, &Request::Series { aircraft }, root));
            let paths = paths.collect::<anyhow::Result<Vec<_>>>()?;
            let report = check_aircraft_subset(&record, &self.law, &[aircraft])?;
            paths.iter().flatten().for_each(|path| _ = fs::remove_file(path));
            Ok(report)
        };
        merge_reports(aircraft.par_iter().map(check_aircraft).collect())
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
        let manifests =
            map_concurrently(all_hosts.len(), |host| self.fetch_files(host, &Request::Manifests, root.path()));
        let (live_hosts, lost_hosts): (Vec<_>, Vec<_>) = all_hosts.partition(|&host| manifests[host].is_ok());
        let recorders = self.list_recorders(&live_hosts)?;
        let shares = divide_aircraft(&recorders, live_hosts.len());
        let check_share = |index: usize| {
            let request = Request::Check(shares[index].clone());
            // A host with a full disk can serve its files and not check.
            let reply = self
                .call_host(live_hosts[index], &request)
                .or_else(|_| self.call_host::<Vec<u8>>(self.host_index, &request));
            Ok(Report::decode_report(&reply?)?)
        };
        let mut report = merge_reports(map_concurrently(live_hosts.len(), check_share))?;
        let directories = Vec::from_iter(live_hosts.iter().map(|&host| get_host_directory(root.path(), host)));
        report.apply_manifests(Record::open_directories(&directories)?.iter_manifests());

        let violating_aircraft: BTreeSet<_> = report.violations.iter().map(|violation| violation.aircraft).collect();
        let mut excerpt_aircraft = Vec::from_iter(violating_aircraft.into_iter().take(MAX_EXCERPT_AIRCRAFT_COUNT));
        let excerpt_directory = get_excerpt_directory(&self.directory);
        let copy_files = |hosts: &[usize], request| {
            let fetch_files = |index: usize| self.fetch_files(hosts[index], &request, &excerpt_directory);
            map_concurrently(hosts.len(), fetch_files).iter().all(Result::is_ok)
        };
        if !excerpt_aircraft.is_empty() && !copy_files(&live_hosts, Request::Manifests) {
            excerpt_aircraft.clear();
        }
        excerpt_aircraft.retain(|&aircraft| {
            copy_files(&Vec::from_iter(recorders[&aircraft].iter().copied()), Request::Series { aircraft })
        });
        Ok(Verdict {
            encoded_report: report.encode_report(),
            coordinator_index: self.host_index,
            lost_hosts,
            excerpt_aircraft,
        })
    }
}

fn get_host_directory(root: &Path, host: usize) -> PathBuf {
    root.join(format!("host-{host}"))
}

/// Returns `share_count` shares whose sizes differ by at most one. Aircraft with the same hosts stay together, so that a
/// share needs few manifests.
fn divide_aircraft(recorders: &BTreeMap<u32, BTreeSet<usize>>, share_count: usize) -> Vec<Share> {
    let by_hosts = BTreeSet::from_iter(recorders.iter().map(|(&aircraft, hosts)| (hosts, aircraft)));
    let mut shares = vec![Share::new(); share_count];
    for (index, (hosts, aircraft)) in by_hosts.into_iter().enumerate() {
        shares[index * share_count / recorders.len()].entry(hosts.clone()).or_default().push(aircraft);
    }
    shares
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_have_each_aircraft_once_and_few_sets_of_hosts() {
        let list_hosts = |aircraft: u32| BTreeSet::from_iter((0..5).map(|unit| (aircraft as usize + 49 * unit) % 249));
        let recorders = BTreeMap::from_iter((0..4000).map(|aircraft| (aircraft, list_hosts(aircraft))));
        for share_count in [1, 300, 5000] {
            let (shares, mut divided) = (divide_aircraft(&recorders, share_count), Vec::new());
            assert_eq!(shares.len(), share_count);
            for share in shares {
                let aircraft_count = share.values().flatten().count();
                assert!(aircraft_count <= recorders.len().div_ceil(share_count));
                assert!(share.len() <= aircraft_count / 16 + 2);
                for (hosts, aircraft) in share {
                    divided.extend(aircraft.into_iter().map(|aircraft| (aircraft, hosts.clone())));
                }
            }
            divided.sort();
            assert_eq!(divided, Vec::from_iter(recorders.clone()));
        }
    }
}

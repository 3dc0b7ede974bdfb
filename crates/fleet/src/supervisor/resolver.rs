//! Keeps the addresses of a service's named hosts current. A host without an address is like one that is down.
//!
//! 1. Each name has its own thread, since a lookup blocks for as long as the name servers are silent.
//! 2. An address is replaced only once its host answers at the new one, so a wrong name server can't stop a flight.
//! 3. The addresses are stored, so a host starts without any name server.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, UdpSocket};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Result, anyhow, ensure};
use gerrow_runtime::SharedMemory;
use gerrow_runtime::files::replace_file;
use gerrow_runtime::host_aliases::AddressTable;

use super::SupervisorConfig;
use super::log::{log_status, log_warning};
use super::service::POLL_INTERVAL;
use super::status_port::StatusPort;
use crate::addresses::{resolve_host, validate_addresses};
use crate::layout::is_unnamed_host;
use crate::{Fleet, MAX_ADDED_HOST_COUNT};

/// Holds each named host's last address, as `NAME = "ADDRESS"` in TOML.
const FILE_NAME: &str = "addresses.toml";
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);
/// How long a starting host prefers a lookup of its own name to its stored address.
const OWN_LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);

pub(super) struct Resolver {
    fleet: Fleet,
    own_index: usize,
    /// By host index.
    names: Mutex<BTreeMap<usize, String>>,
    /// The hosts that have a thread.
    followed_indexes: Mutex<BTreeSet<usize>>,
    /// From the file, by name.
    stored: BTreeMap<String, Ipv4Addr>,
    /// This host's entry is the address that its processes bind.
    pub table: AddressTable,
    /// What this host's own name resolves to.
    own_lookup: Mutex<Option<Ipv4Addr>>,
    status_port: StatusPort,
    /// `None` until the supervisor owns its directory.
    file: Mutex<Option<PathBuf>>,
}

impl Resolver {
    /// Starts from the stored addresses. The threads run until the process ends.
    pub fn start_threads(config: &SupervisorConfig) -> Result<Arc<Self>> {
        let resolver = Arc::new(Self::new(config)?);
        resolver.table.attach_to_process();
        let contacts = list_contacts(config).into_iter();
        let contacts = contacts.filter(|&index| !is_unnamed_host(config.fleet.get_host_name(index)));
        resolver.follow_hosts(contacts.map(|index| (index, config.fleet.get_host_name(index).to_owned())).collect())?;
        Ok(resolver)
    }

    fn new(config: &SupervisorConfig) -> Result<Self> {
        let fleet = config.fleet.clone();
        fleet.validate_ranges()?;
        let literals = fleet.hosts.iter().filter_map(|host| Some((host.as_str(), host.parse().ok()?)));
        validate_addresses(&Vec::from_iter(literals))?;
        let size_bytes = AddressTable::compute_size_bytes(fleet.hosts.len() + MAX_ADDED_HOST_COUNT);
        let resolver = Self {
            own_index: config.host_index,
            names: Mutex::default(),
            followed_indexes: Mutex::default(),
            // Without the file, the lookups give the same addresses.
            stored: toml::from_slice(&fs::read(config.directory.join(FILE_NAME)).unwrap_or_default())
                .unwrap_or_default(),
            table: AddressTable(SharedMemory::create_private(size_bytes)?),
            own_lookup: Mutex::default(),
            status_port: StatusPort::new(config),
            file: Mutex::default(),
            fleet,
        };
        let named_indexes = (0..config.fleet.hosts.len()).filter(|&index| !is_unnamed_host(&config.fleet.hosts[index]));
        for host_index in named_indexes.chain([config.host_index]) {
            resolver.add_host(host_index, config.fleet.get_host_name(host_index));
        }
        Ok(resolver)
    }

    fn add_host(&self, host_index: usize, host: &str) {
        let is_new = self.names.lock().expect("no holder panics").insert(host_index, host.to_owned()).is_none();
        if let Some(address) = host.parse().ok().or(self.stored.get(host).copied()).filter(|_| is_new) {
            self.table.set_address(host_index, address);
        }
    }

    /// Keeps the addresses of `hosts` current too. They are names by host index.
    pub fn follow_hosts(self: &Arc<Self>, hosts: BTreeMap<usize, String>) -> Result<()> {
        hosts.iter().for_each(|(&host_index, host)| self.add_host(host_index, host));
        for (host_index, host) in hosts.into_iter().filter(|(_, host)| host.parse::<Ipv4Addr>().is_err()) {
            if self.followed_indexes.lock().expect("no holder panics").insert(host_index) {
                let resolver = self.clone();
                thread::Builder::new()
                    .name("resolver".into())
                    .spawn(move || resolver.follow_name(host_index, &host))?;
            }
        }
        Ok(())
    }

    /// Returns the address that this host's processes bind, or `None` as soon as `is_stopping` returns true.
    pub fn wait_for_own_address(&self, mut is_stopping: impl FnMut() -> bool) -> Option<Ipv4Addr> {
        if !self.fleet.is_named_host(self.own_index) {
            return self.table.get_address(self.own_index);
        }
        let deadline = Instant::now() + OWN_LOOKUP_TIMEOUT;
        while !is_stopping() {
            let candidate = self.find_own_address();
            // A loopback address is right only if the other hosts have one too, which their lookups have yet to show.
            let is_conclusive =
                |address: &Ipv4Addr| !address.is_loopback() || self.iter_peers().any(|(_, peer)| peer.is_loopback());
            let fallback = self.table.get_address(self.own_index).filter(|&stored| is_local_address(stored));
            let fallback = fallback.or(candidate).filter(|_| Instant::now() >= deadline);
            if let Some(address) = candidate.filter(is_conclusive).or(fallback) {
                self.table.set_address(self.own_index, address);
                return Some(address);
            }
            thread::sleep(POLL_INTERVAL);
        }
        None
    }

    /// Returns this host's new address, if no other host can reach the one that its processes have bound.
    pub fn find_replacement_address(&self) -> Option<Ipv4Addr> {
        let bound = self.table.get_address(self.own_index)?;
        let candidate = self.find_own_address().filter(|&address| address != bound && !address.is_loopback())?;
        ((bound.is_loopback() || !is_local_address(bound)) && is_local_address(candidate)).then_some(candidate)
    }

    /// Stores the addresses in the directory of `config`, now and after each change.
    pub fn start_storing(&self, config: &SupervisorConfig) {
        // Without host keys no new address could be verified, and so a stored one would never be replaced.
        if config.keys.get_host_index().is_some() {
            *self.file.lock().expect("no holder panics") = Some(config.directory.join(FILE_NAME));
        }
    }

    /// Debian's `/etc/hosts` maps a machine's own name to 127.0.1.1. The route to another host then shows its address.
    fn find_own_address(&self) -> Option<Ipv4Addr> {
        let address = (*self.own_lookup.lock().expect("no holder panics"))?;
        if !address.is_loopback() {
            return Some(address);
        }
        let mut remote_peers = self.iter_peers().filter(|(_, peer)| !peer.is_loopback());
        remote_peers.find_map(|(_, peer)| find_source_address(peer, self.status_port.number)).or(Some(address))
    }

    /// Yields the index, the name and the address of each host that has an address.
    fn iter_addresses(&self) -> impl Iterator<Item = (usize, String, Ipv4Addr)> {
        let names = self.names.lock().expect("no holder panics").clone();
        names.into_iter().filter_map(|(index, host)| Some((index, host, self.table.get_address(index)?)))
    }

    fn iter_peers(&self) -> impl Iterator<Item = (String, Ipv4Addr)> {
        self.iter_addresses().filter(|&(index, ..)| index != self.own_index).map(|(_, host, address)| (host, address))
    }

    fn follow_name(&self, host_index: usize, host: &str) {
        let (mut last_warning, mut stored_address) = (None, None);
        loop {
            let result = resolve_host(host).and_then(|address| self.handle_lookup(host_index, address));
            let warning =
                result.err().map(|error| format!("warning: {error:#}; trying again every {LOOKUP_INTERVAL:?}"));
            if let Some(warning) = warning.as_ref().filter(|_| warning != last_warning) {
                log_warning(warning);
            }
            let address = self.table.get_address(host_index);
            if address != stored_address && self.store_addresses().is_ok() {
                stored_address = address;
            }
            thread::sleep(LOOKUP_INTERVAL);
            last_warning = warning;
        }
    }

    /// Fails if `address`, to which the name of host `host_index` resolves, is not adopted.
    fn handle_lookup(&self, host_index: usize, address: Ipv4Addr) -> Result<()> {
        let host = self.names.lock().expect("no holder panics")[&host_index].clone();
        let previous = self.table.get_address(host_index);
        if host_index == self.own_index {
            *self.own_lookup.lock().expect("no holder panics") = Some(address);
            ensure!(
                previous.is_none_or(|bound| bound == address || address.is_loopback() || !is_local_address(bound)),
                "this host's name resolves to {address}, and the machine still has its earlier address; the next start \
                 uses the new one"
            );
            return Ok(());
        }
        let plausibility = match previous {
            Some(previous) if previous == address => return Ok(()),
            Some(previous) => Err(anyhow!(
                "host {host} resolves to {address}, where it does not answer on TCP port {}, so it keeps {previous}",
                self.status_port.number
            )),
            None => validate_addresses(&Vec::from_iter(self.iter_peers().chain([(host.clone(), address)]))),
        };
        plausibility.or_else(|error| self.status_port.is_host_at(host_index, address).then_some(()).ok_or(error))?;
        self.table.set_address(host_index, address);
        log_status(format_args!("Host {host} has the address {address}."));
        Ok(())
    }

    /// Only the resolver's threads call it, so a stalled disk delays no start.
    fn store_addresses(&self) -> Result<()> {
        let file = self.file.lock().expect("no holder panics");
        let path = file.as_ref().ok_or_else(|| anyhow!("the directory may be another fleet's"))?;
        let named = self.iter_addresses().filter(|(_, host, _)| host.parse::<Ipv4Addr>().is_err());
        let addresses = named.map(|(_, host, address)| (host, address));
        replace_file(path, toml::to_string(&BTreeMap::from_iter(addresses))?.as_bytes())
    }
}

/// Returns this host and those to which it sends.
fn list_contacts(SupervisorConfig { fleet, host_index, .. }: &SupervisorConfig) -> BTreeSet<usize> {
    let mut contacts = BTreeSet::from_iter(fleet.gateways.iter().flat_map(|gateway| gateway.host_indexes.clone()));
    if !contacts.contains(host_index) {
        contacts = [*host_index].into();
    }
    contacts.extend(fleet.list_aircraft(*host_index).into_iter().flat_map(|aircraft| fleet.list_hosts(aircraft)));
    contacts
}

fn is_local_address(address: Ipv4Addr) -> bool {
    !UdpSocket::bind((address, 0)).is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable)
}

/// Returns the source address of the kernel's route to `peer`. Nothing is sent.
fn find_source_address(peer: Ipv4Addr, port: u16) -> Option<Ipv4Addr> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok()?;
    socket.connect((peer, port)).ok()?;
    match socket.local_addr().ok()?.ip() {
        IpAddr::V4(address) if address != peer => Some(address),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use gerrow_law::create_reference_law;

    use super::*;
    use crate::supervisor::store::ConfigurationStore;
    use crate::{HostAllocation, HostKeys};

    fn create_config(host_index: usize, directory: &tempfile::TempDir) -> SupervisorConfig {
        let fleet = Fleet::create_for_hosts(["a", "b", "c"].map(String::from).into(), 1, 1, HostAllocation::default());
        let keys = HostKeys::derive_for_host(&fleet, host_index, b"secret").unwrap();
        let law = create_reference_law().get_description().clone();
        SupervisorConfig::new(fleet, host_index, keys, law, directory.path().into())
    }

    #[test]
    fn address_is_replaced_only_by_one_at_which_its_host_answers() {
        let directory = tempfile::tempdir().unwrap();
        let [first, silent, foreign, second] =
            [0, 1, 2, 3].map(|index| Ipv4Addr::from_bits(127 << 24 | std::process::id() << 2 | index));
        for (host_index, address) in [(2, foreign), (1, second)] {
            let config = create_config(host_index, &directory);
            let credentials = config.keys.credentials.clone().unwrap();
            let store =
                ConfigurationStore::open_directory(config.get_data_root(), credentials.clone(), &[], None).unwrap();
            let releases = crate::supervisor::ReleaseStore::new(&config.directory, credentials);
            StatusPort::new(&config).start_server(address, Some((store, releases))).unwrap();
        }
        let resolver = Resolver::new(&create_config(0, &directory)).unwrap();
        for (address, expected) in [(first, first), (silent, first), (foreign, first), (second, second)] {
            assert_eq!(resolver.handle_lookup(1, address).is_ok(), address == expected);
            assert_eq!(resolver.table.get_address(1), Some(expected));
        }
        assert!(resolver.handle_lookup(2, second).unwrap_err().to_string().contains("both resolve to"));
    }

    #[test]
    fn host_starts_from_its_stored_addresses_without_any_lookup() {
        let directory = tempfile::tempdir().unwrap();
        let (config, [own, peer]) = (create_config(0, &directory), [1, 2].map(|last| Ipv4Addr::new(127, 0, 0, last)));
        let resolver = Resolver::new(&config).unwrap();
        resolver.handle_lookup(0, own).and_then(|()| resolver.handle_lookup(1, peer)).unwrap();
        assert_eq!(resolver.wait_for_own_address(|| false), Some(own));
        assert!(resolver.store_addresses().is_err());
        resolver.start_storing(&config);
        resolver.store_addresses().unwrap();

        let restarted = Resolver::new(&config).unwrap();
        assert_eq!(restarted.wait_for_own_address(|| false), Some(own));
        assert_eq!([1, 2].map(|index| restarted.table.get_address(index)), [Some(peer), None]);
    }
}

//! `FLEET_FILE.layouts`: the base layout, and what `gerrow keygen` has added to it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use gerrow_changes::MAX_ADDED_GATEWAY_COUNT;
use gerrow_configuration::{AuthorityKey, GatewayReplicas, HostIdentity};
use gerrow_record::Topology;
use gerrow_runtime::files::{ignore_absence, replace_file};
use serde::{Deserialize, Serialize};

use crate::keys::KeyIssuer;
use crate::layout::{FleetDescription, Layout};
use crate::{Fleet, HostKeys, MAX_ADDED_HOST_COUNT};

/// Version 3, the first of a release, has an entry for each earlier layout too.
const VERSION: u32 = 4;
/// An assignment's `GatewayReplicas::version` is its position shifted by this, and so exceeds that of any earlier replacement.
const ASSIGNMENT_VERSION_SHIFT: u32 = 48;

#[derive(Serialize, Deserialize)]
struct RegistryFile {
    version: u32,
    #[serde(default, rename = "layout")]
    entries: Vec<KeyRegistry>,
}

/// The hosts that `gerrow keygen` has given a gateway. `gerrow apply` may have replaced some since.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct GatewayAssignment {
    gateway_index: usize,
    host_indexes: Vec<usize>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct KeyRegistry {
    /// The name that b92710e gave the base layout in its hosts' `data/layout.toml`.
    generation: Option<String>,
    #[serde(flatten)]
    layout: Layout,
    /// `None` until it differs from that of the base layout.
    current_surface_lanes: Option<Topology>,
    /// `None` until it differs from that of the base layout.
    gateway_count: Option<usize>,
    /// Their indexes follow those of the base layout.
    #[serde(default)]
    added_hosts: Vec<String>,
    /// The number of `keygen --rotate-authority`.
    #[serde(default)]
    authority_generation: u8,
    /// The public root key of each secret, with the latest last.
    #[serde(default)]
    root_keys: Vec<AuthorityKey>,
    /// Oldest first.
    #[serde(default, rename = "gateway")]
    gateway_assignments: Vec<GatewayAssignment>,
}

impl KeyRegistry {
    /// Makes `file` the base layout.
    pub fn new(file: &Fleet) -> Self {
        Self {
            generation: None,
            layout: Layout::new(file),
            current_surface_lanes: None,
            gateway_count: None,
            added_hosts: Vec::new(),
            authority_generation: 0,
            root_keys: Vec::new(),
            gateway_assignments: Vec::new(),
        }
    }

    pub fn get_path(fleet_file: &Path) -> PathBuf {
        fleet_file.with_added_extension("layouts")
    }

    /// Returns `None` if `path` does not exist. `file` supplies the values that are no part of a layout.
    pub fn read_file(path: &Path, file: &Fleet) -> Result<Option<Self>> {
        let parse_file = || {
            let Some(text) = ignore_absence(fs::read_to_string(path))? else { return Ok(None) };
            let RegistryFile { version, mut entries } = toml::from_str(text.trim_start_matches('\u{feff}'))?;
            ensure!((3..=VERSION).contains(&version), "its version is {version}; this build reads 3 to {VERSION}");
            let registry = entries.pop().filter(|registry| registry.is_valid(file));
            registry.context("its last [[layout]] describes no valid fleet").map(Some)
        };
        parse_file().with_context(|| format!("cannot read {}; restore it, or move it away", path.display()))
    }

    fn is_valid(&self, file: &Fleet) -> bool {
        let Layout { hosts, gateway_host_indexes, airframe_host_indexes, .. } = &self.layout;
        let mut assigned = self.gateway_assignments.iter().flat_map(|assignment| &assignment.host_indexes);
        gateway_host_indexes.iter().flatten().chain(airframe_host_indexes).all(|&index| index < hosts.len())
            && assigned.all(|&index| index < hosts.len() + self.added_hosts.len())
            && Fleet { base_port: 1, ..self.create_fleet(file) }.validate_ranges().is_ok()
    }

    pub fn write_file(&self, path: &Path) -> Result<()> {
        replace_file(path, toml::to_string(&RegistryFile { version: VERSION, entries: vec![self.clone()] })?.as_bytes())
    }

    pub fn is_base_layout(&self, file: &Fleet) -> bool {
        self.layout == Layout::new(file)
    }

    /// Returns whether each gateway of `file` has a host for which keys have been written.
    pub fn has_host_of_each_gateway(&self, file: &Fleet) -> bool {
        let indexes = self.map_host_indexes();
        let is_known = |&index: &usize| indexes.contains_key(&file.hosts[index].to_ascii_lowercase());
        file.gateways.iter().all(|gateway| gateway.host_indexes.iter().any(is_known))
    }

    pub fn get_topology(&self) -> Topology {
        self.current_surface_lanes.unwrap_or(self.layout.surface_lanes)
    }

    pub fn count_gateways(&self) -> usize {
        self.gateway_count.unwrap_or(self.layout.gateway_host_indexes.len())
    }

    fn iter_host_names(&self) -> impl Iterator<Item = &String> {
        self.layout.hosts.iter().chain(&self.added_hosts)
    }

    /// Returns each name's highest index, since a renewed host keeps its name.
    fn map_host_indexes(&self) -> BTreeMap<String, usize> {
        self.iter_host_names().cloned().zip(0..).collect()
    }

    fn create_fleet(&self, file: &Fleet) -> Fleet {
        let mut fleet = self.layout.clone().apply_to(file, self.get_topology());
        fleet.live.added_hosts.extend((fleet.hosts.len()..).zip(self.added_hosts.clone()));
        fleet
    }

    /// Gives the next host index to each of `names` that has none, or with `is_renewed` to all.
    pub fn add_hosts(&mut self, names: &[String], is_renewed: bool) -> Result<()> {
        let indexes = self.map_host_indexes();
        let names = names.iter().map(|name| name.to_ascii_lowercase());
        self.added_hosts.extend(names.filter(|name| is_renewed || !indexes.contains_key(name)));
        let count = self.added_hosts.len();
        ensure!(
            count <= MAX_ADDED_HOST_COUNT,
            "{count} hosts would have been added; the limit is {MAX_ADDED_HOST_COUNT}"
        );
        Ok(())
    }

    /// Takes the number of lanes of `file`, and returns whether that has changed.
    pub fn set_topology(&mut self, file: &Fleet) -> Result<bool> {
        ensure!(
            file.placement == self.layout.placement,
            "placement is {}, and the fleet's first `gerrow keygen` has fixed it as {}",
            toml::Value::try_from(file.placement)?,
            toml::Value::try_from(self.layout.placement)?
        );
        let has_changed = file.topology != self.get_topology();
        self.current_surface_lanes = Some(file.topology).filter(|&topology| topology != self.layout.surface_lanes);
        self.create_fleet(file).validate_ranges().map(|()| has_changed)
    }

    /// Takes the gateways of `file`, and returns whether one has been added or removed, or has gained replicas. The
    /// replacement of a replica is left to `gerrow apply`. Each host of `file` must have an index.
    pub fn set_gateways(&mut self, file: &Fleet) -> Result<bool> {
        let (host_indexes, base_count) = (self.map_host_indexes(), self.layout.gateway_host_indexes.len());
        let (previous_count, assignment_count) = (self.count_gateways(), self.gateway_assignments.len());
        ensure!(
            file.gateways.len() <= base_count + MAX_ADDED_GATEWAY_COUNT,
            "there are {} [[gateway]] tables; a fleet can gain at most {MAX_ADDED_GATEWAY_COUNT} beyond its first {base_count}",
            file.gateways.len()
        );
        for (gateway_index, table) in file.gateways.iter().enumerate() {
            let names = Vec::from_iter(table.host_indexes.iter().map(|&index| file.hosts[index].to_ascii_lowercase()));
            let assignment = self.gateway_assignments.iter().rfind(|other| other.gateway_index == gateway_index);
            let known = assignment.map(|assignment| &assignment.host_indexes);
            let known = known.or(self.layout.gateway_host_indexes.get(gateway_index)).cloned().unwrap_or_default();
            let keeps_host = names.iter().any(|name| known.contains(&host_indexes[name]));
            let is_new = gateway_index >= previous_count && !keeps_host;
            match (known.len(), names.len()) {
                _ if is_new => {}
                (1, 1) if keeps_host => continue,
                (1, _) if keeps_host => {}
                (1, _) => bail!(
                    "gateway {gateway_index} has its only journal on {}, so its `hosts` must include that machine; give it \
                     three replicas first, and then replace one with `gerrow apply`",
                    self.iter_host_names().nth(known[0]).expect("the indexes are valid")
                ),
                (_, 1) => bail!("gateway {gateway_index} has three replicas, and can't return to one"),
                _ => continue,
            }
            let has_shared_host = |(index, other): (usize, &crate::GatewaySettings)| {
                index != gateway_index
                    && gateway_index.max(index) >= base_count
                    && other.host_indexes.iter().any(|host_index| table.host_indexes.contains(host_index))
            };
            ensure!(
                !file.gateways.iter().enumerate().any(has_shared_host),
                "gateway {gateway_index} shares a host with another; an added gateway needs hosts that run no other"
            );
            let host_indexes = names.iter().map(|name| host_indexes[name]).collect();
            self.gateway_assignments.push(GatewayAssignment { gateway_index, host_indexes });
        }
        self.gateway_count = Some(file.gateways.len()).filter(|&count| count != base_count);
        Ok((file.gateways.len(), self.gateway_assignments.len()) != (previous_count, assignment_count))
    }

    /// Gives the gateways' later key files a new generation of the authority.
    pub fn rotate_authority(&mut self) -> Result<()> {
        let generation = self.authority_generation.checked_add(1);
        self.authority_generation =
            generation.context("the authority has 255 later generations, which is the limit")?;
        Ok(())
    }

    /// Notes that key files derive from `secret`. Returns whether the previous ones had another.
    pub fn add_secret(&mut self, file: &Fleet, secret: &[u8]) -> bool {
        let root_key = KeyIssuer::new(&self.create_fleet(file), secret).derive_authority(0).get_key();
        let has_changed = self.root_keys.last().is_some_and(|&last| last != root_key);
        self.root_keys.retain(|&key| key != root_key);
        self.root_keys.push(root_key);
        has_changed
    }

    fn list_gateway_replicas(
        &self,
        derive_identity: impl Fn(usize) -> HostIdentity,
    ) -> BTreeMap<usize, GatewayReplicas> {
        let describe_assignment = |(assignment, position): (&GatewayAssignment, u64)| {
            let hosts = assignment.host_indexes.iter().map(|&index| derive_identity(index)).collect();
            let version = position << ASSIGNMENT_VERSION_SHIFT;
            (assignment.gateway_index, GatewayReplicas { version, hosts, former_host_indexes: Vec::new() })
        };
        self.gateway_assignments.iter().zip(1..).map(describe_assignment).collect()
    }

    /// Returns a function from the name of a host of `file` to its keys. That host must have an index.
    pub fn prepare_keys(&self, file: &Fleet, secret: &[u8]) -> impl Fn(&str) -> HostKeys + Sync {
        let (fleet, host_indexes) = (self.create_fleet(file), self.map_host_indexes());
        let (issuer, aircraft_by_host) = (KeyIssuer::new(&fleet, secret), fleet.group_aircraft_by_host());
        let gateway_hosts = file.gateways.iter().flat_map(|gateway| &gateway.host_indexes);
        let gateway_hosts = BTreeSet::from_iter(gateway_hosts.map(|&index| file.hosts[index].to_ascii_lowercase()));
        let gateway_keys = issuer.derive_gateway_keys(self.authority_generation);
        // A gateway's host of the base layout has the rings of that gateway's aircraft in any case.
        let shared_rings = std::sync::OnceLock::new();
        let description = FleetDescription {
            layout_id: self.layout.compute_id(),
            layout: Layout { hosts: Vec::new(), airframe_host_indexes: Vec::new(), ..self.layout.clone() },
            host_count: fleet.hosts.len(),
            airframe_host_count: fleet.airframe_host_indexes.len(),
            host_names: BTreeMap::new(),
            topology: fleet.topology,
            gateway_count: self.count_gateways(),
            gateway_replicas: self.list_gateway_replicas(|index| gateway_keys.identities[index].clone()),
        };
        let root_key = gateway_keys.authority.get_key();
        move |name| {
            let name = name.to_ascii_lowercase();
            let (host_index, is_gateway_host) = (host_indexes[&name], gateway_hosts.contains(&name));
            let aircraft = aircraft_by_host.get(host_index).map_or(&[][..], Vec::as_slice);
            let mut keys = issuer.derive_host_keys(host_index, aircraft);
            let contacts = match is_gateway_host {
                true => BTreeSet::from_iter(0..fleet.hosts.len()),
                false => aircraft.iter().flat_map(|&aircraft| fleet.list_hosts(aircraft)).collect(),
            };
            let base_gateway_hosts = fleet.gateways.iter().flat_map(|gateway| gateway.host_indexes.iter().copied());
            let contacts = contacts.into_iter().chain(base_gateway_hosts).chain([host_index]);
            let host_names = contacts.map(|index| (index, fleet.get_host_name(index).to_owned())).collect();
            keys.description = Some(FleetDescription { host_names, ..description.clone() });
            keys.generation = self.generation.clone();
            keys.earlier_root_keys = self.root_keys.iter().copied().filter(|&key| key != root_key).collect();
            keys.gateway_keys = is_gateway_host.then(|| {
                let is_sufficient = matches!(&fleet.gateways[..], [only] if only.host_indexes.contains(&host_index))
                    && self.count_gateways() == 1;
                let derive_rings = || shared_rings.get_or_init(|| issuer.derive_gateway_rings()).clone();
                gateway_keys.clone().with_rings(if is_sufficient { Vec::new() } else { derive_rings() })
            });
            keys
        }
    }
}

#[cfg(test)]
mod tests;

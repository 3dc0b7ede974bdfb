//! The keys of one host's processes, and their file.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use gerrow_configuration::{Authority, AuthorityKey, HostCredentials, HostIdentity};
use gerrow_journal::FleetId;
use gerrow_protocol::keys::{KeyRing, KeyRingV1, KeyRingV2, derive_key_rings};
use gerrow_record::{Process, Topology};
use gerrow_runtime::print_warning;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::identity::derive_fleet_id;
use crate::layout::{FleetDescription, Layout};
use crate::secret::{create_private_file, read_private_file};
use crate::{Fleet, ProcessId};

/// Followed by the version, the hash of the rest, and `HostKeys` in postcard. Version 1 holds only the rings,
/// version 2 lacks the fleet ID, version 3 the generation, and version 6 the credentials.
/// No release has written version 4 or 5.
const MAGIC: &[u8] = b"gerrow keys\n";
const VERSION: u8 = 7;

/// A layout in a key file of version 6: its generation, and values that only that release used.
type LayoutSummaryV6 = (String, String, bool, bool, u32, Vec<usize>);

/// The keys of the processes that one host runs, and no others.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HostKeys {
    /// Sorted by owner.
    rings: Vec<KeyRing>,
    /// `None` in a key file of version 1.
    host_ring: Option<HostRing>,
    /// `None` in a key file of version 1 or 2.
    pub fleet_id: Option<FleetId>,
    /// The name that b92710e gave the base layout, if that release has written it.
    pub(crate) generation: Option<String>,
    /// `None` before version 7. Without them the host takes no part in live changes.
    pub(crate) credentials: Option<HostCredentials>,
    /// Only on a gateway's host.
    pub gateway_keys: Option<GatewayKeys>,
    /// `None` before version 7, and without a fleet file.
    pub(crate) description: Option<FleetDescription>,
    /// Those of the fleet's other secrets, under which stored configurations may be signed.
    pub(crate) earlier_root_keys: Vec<AuthorityKey>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct GatewayKeys {
    pub authority: Authority,
    /// By host index: those of the base layout, and then the added ones.
    pub identities: Vec<HostIdentity>,
    /// By aircraft, the gateway's keys for the base layout, where this host may gain an aircraft of which it has none.
    pub(crate) rings: Vec<KeyRing>,
}

impl GatewayKeys {
    pub(crate) fn with_rings(self, rings: Vec<KeyRing>) -> Self {
        Self { rings, ..self }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct HostRing {
    host_index: usize,
    /// By host index, the key shared with this host itself and with each of its peers in the base layout. Any other two
    /// hosts derive theirs from their key pairs.
    shared_keys: BTreeMap<usize, [u8; 32]>,
}

/// Derives the keys of a valid base layout from a secret.
pub(crate) struct KeyIssuer {
    fleet: Fleet,
    secret: Vec<u8>,
    /// `gerrow up` keeps its secret when its layout changes, so this depends on both.
    identity_secret: Vec<u8>,
}

impl KeyIssuer {
    pub fn new(fleet: &Fleet, secret: &[u8]) -> Self {
        let identity_secret = postcard::to_stdvec(&(secret, fleet.aircraft_count, fleet.get_base_topology()));
        Self {
            fleet: fleet.clone(),
            secret: secret.to_vec(),
            identity_secret: identity_secret.expect("a vector can't be full"),
        }
    }

    pub fn derive_authority(&self, generation: u8) -> Authority {
        Authority::derive_from(&self.identity_secret, generation)
    }

    fn derive_credentials(&self, host_index: usize) -> HostCredentials {
        HostCredentials::derive_from(&self.identity_secret, host_index, self.fleet.get_host_name(host_index))
    }

    /// Returns them without rings.
    pub fn derive_gateway_keys(&self, authority_generation: u8) -> GatewayKeys {
        let host_indexes = (0..self.fleet.hosts.len() + self.fleet.live.added_hosts.len()).into_par_iter();
        GatewayKeys {
            authority: self.derive_authority(authority_generation),
            identities: host_indexes.map(|index| self.derive_credentials(index).identity).collect(),
            rings: Vec::new(),
        }
    }

    pub fn derive_gateway_rings(&self) -> Vec<KeyRing> {
        let derive_ring = |aircraft| {
            derive_key_rings(&self.secret, aircraft, self.fleet.topology).swap_remove(Process::GATEWAY.get_index())
        };
        (0..self.fleet.aircraft_count).into_par_iter().map(derive_ring).collect()
    }

    /// Returns the host's keys without [`GatewayKeys`]. `aircraft` are those of the host, in ascending order.
    pub fn derive_host_keys(&self, host_index: usize, aircraft: &[u32]) -> HostKeys {
        let (fleet, secret) = (&self.fleet, &self.secret[..]);
        let rings = aircraft.par_iter().flat_map_iter(|&aircraft| derive_key_rings(secret, aircraft, fleet.topology));
        let gateway_hosts = fleet.gateways.iter().flat_map(|gateway| gateway.host_indexes.iter().copied()).collect();
        let groups = aircraft.iter().map(|&aircraft| fleet.list_onboard_hosts(aircraft)).chain([gateway_hosts]);
        let peers = groups.filter(|group: &BTreeSet<usize>| group.contains(&host_index)).flatten().chain([host_index]);
        let derive_entry = |peer| (peer, derive_host_key(secret, host_index, peer));
        let shared_keys = BTreeSet::from_iter(peers).into_iter().map(derive_entry).collect();
        HostKeys {
            rings: rings.filter(|ring| fleet.is_on_host(get_owner(ring), host_index)).collect(),
            host_ring: Some(HostRing { host_index, shared_keys }),
            fleet_id: Some(derive_fleet_id(secret)),
            credentials: Some(self.derive_credentials(host_index)),
            ..HostKeys::default()
        }
    }
}

impl HostKeys {
    /// Returns the keys of host `host_index` of `fleet`, with the fleet ID that `secret` yields.
    pub fn derive_for_host(fleet: &Fleet, host_index: usize, secret: &[u8]) -> anyhow::Result<Self> {
        fleet.validate_ranges()?;
        let host_count = fleet.hosts.len();
        ensure!(host_index < host_count, "the host index is {host_index}; expected less than {host_count}");
        let issuer = KeyIssuer::new(fleet, secret);
        let is_gateway_host = fleet.gateways.iter().any(|gateway| gateway.host_indexes.contains(&host_index));
        Ok(Self {
            gateway_keys: is_gateway_host.then(|| issuer.derive_gateway_keys(0)),
            ..issuer.derive_host_keys(host_index, &Vec::from_iter(fleet.list_aircraft(host_index)))
        })
    }

    /// Returns the index of the host for which the keys were derived. A key file of version 1 names none.
    pub fn get_host_index(&self) -> Option<usize> {
        Some(self.host_ring.as_ref()?.host_index)
    }

    /// Returns `fleet`, which is a fleet file, with the hosts and the aircraft of the base layout. The file may have been edited
    /// for `gerrow apply` since, and a host learns of that only from signed configurations.
    pub fn restore_base_layout(&self, fleet: Fleet) -> anyhow::Result<Fleet> {
        let (Some(description), Some(HostCredentials { identity, .. })) = (&self.description, &self.credentials) else {
            return Ok(fleet);
        };
        let mut base = description.restore_fleet(&fleet, self.gateway_keys.is_some())?;
        if Layout::new(&fleet).compute_id() != description.layout_id {
            print_warning!(
                "The fleet file differs from the fleet's first one. Its hosts, aircraft and gateways take effect through \
                 `gerrow apply`."
            );
        }
        if identity.index >= base.hosts.len() {
            base.live.added_hosts.insert(identity.index, identity.name.clone());
        }
        Ok(base)
    }

    pub fn get_ring(&self, id: ProcessId) -> Option<&KeyRing> {
        match self.rings.binary_search_by_key(&id, get_owner) {
            Ok(index) => Some(&self.rings[index]),
            Err(_) => {
                self.gateway_keys.as_ref()?.rings.get(id.aircraft as usize).filter(|_| id.process == Process::GATEWAY)
            }
        }
    }

    /// Returns the keys of one of this host's processes under the aircraft's current configuration in `fleet`.
    pub(crate) fn derive_current_ring(&self, fleet: &Fleet, id: ProcessId) -> Option<KeyRing> {
        let base_ring = self.get_ring(id);
        Some(match (fleet.get_configuration(id.aircraft), id.process) {
            (None, _) => base_ring?.clone(),
            (Some(configuration), Process::GATEWAY) => {
                // The gateway also serves an aircraft whose configuration is outdated, and so shows it as not flying.
                let ring = configuration.derive_gateway_ring(&self.gateway_keys.as_ref()?.authority, base_ring);
                ring.with_topology(fleet.topology)
            }
            (Some(configuration), process) => {
                let credentials = self.credentials.as_ref().filter(|_| process.is_onboard())?;
                configuration.derive_onboard_ring(process, &credentials.secret_key, base_ring)
            }
        })
    }

    /// As [`Self::get_host_key`], for a host of `aircraft`. Either host may have been added in flight.
    pub(crate) fn derive_host_key(&self, fleet: &Fleet, aircraft: u32, peer_host_index: usize) -> Option<[u8; 32]> {
        self.get_host_key(peer_host_index).or_else(|| {
            let peer = fleet.get_configuration(aircraft)?.hosts.get(&peer_host_index)?;
            Some(self.credentials.as_ref()?.secret_key.derive_shared_key(peer.public_key, "hosts"))
        })
    }

    /// As [`Self::get_host_key`], for two gateways' hosts. Either may have been added in flight.
    pub(crate) fn derive_replica_key(&self, fleet: &Fleet, peer_host_index: usize) -> Option<[u8; 32]> {
        self.get_host_key(peer_host_index).or_else(|| {
            let replacements = fleet.live.gateway_replicas.values().flat_map(|replicas| &replicas.hosts);
            let mut identities = self.gateway_keys.as_ref()?.identities.iter().chain(replacements);
            let peer = identities.find(|identity| identity.index == peer_host_index)?;
            Some(self.credentials.as_ref()?.secret_key.derive_shared_key(peer.public_key, "hosts"))
        })
    }

    /// Returns the key that only this host and its peer `peer_host_index` in the base layout have. A key file of version 1 has none, and is
    /// valid only for a fleet with one lane, no airframe hosts and no replicated gateway.
    pub fn get_host_key(&self, peer_host_index: usize) -> Option<[u8; 32]> {
        self.host_ring.as_ref()?.shared_keys.get(&peer_host_index).copied()
    }

    /// Returns a value that changes with the secret, and reveals no key.
    pub(crate) fn compute_digest(&self) -> Option<String> {
        let key = self.get_host_key(self.host_ring.as_ref()?.host_index)?;
        Some(hex::encode(&blake3::derive_key("gerrow 2027-01-08 key digest", &key)[..8]))
    }

    /// Returns whether these keys can be those of host `host_index` in a fleet whose base layout is `file`.
    pub fn is_for_base_layout(&self, file: &Fleet, host_index: usize) -> bool {
        match &self.description {
            Some(description) => description.layout_id == Layout::new(file).compute_id(),
            None => self.validate_owners(file, host_index).is_ok(),
        }
    }

    /// Checks that these are exactly the keys of host `host_index`.
    pub fn validate_owners(&self, fleet: &Fleet, host_index: usize) -> anyhow::Result<()> {
        let expected = fleet.iter_processes(host_index).filter(|id| id.process != Process::AIRFRAME);
        let has_rings = expected.eq(self.rings.iter().map(get_owner))
            && self.rings.iter().all(|ring| ring.get_topology() == fleet.topology);
        let has_host_keys = match &self.host_ring {
            Some(ring) if self.credentials.is_some() => ring.host_index == host_index,
            Some(ring) => (ring.host_index, ring.shared_keys.len()) == (host_index, fleet.hosts.len()),
            None => {
                fleet.topology == Topology::ONE_LANE
                    && fleet.airframe_host_indexes.is_empty()
                    && fleet.gateways.iter().all(|gateway| gateway.host_indexes.len() == 1)
            }
        };
        ensure!(
            has_rings && has_host_keys,
            "the keys belong to another host or fleet file than host {}; copy its file from `gerrow keygen`",
            fleet.hosts.get(host_index).map_or("?", String::as_str)
        );
        Ok(())
    }

    /// Creates `path`, readable only by its owner. It never replaces a file.
    pub fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        let body = postcard::to_stdvec(self)?;
        create_private_file(path, &[MAGIC, &[VERSION], blake3::hash(&body).as_bytes(), &body].concat())
    }

    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let read_keys = || {
            let bytes = read_private_file(path)?;
            let Some((&version, rest)) = bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first) else {
                bail!("`gerrow keygen` did not write it");
            };
            ensure!(
                matches!(version, 1..=3 | 6..=VERSION),
                "its version is {version}; this build reads 1 to 3, and 6 to {VERSION}"
            );
            let parts = rest.split_first_chunk::<32>().filter(|(hash, body)| blake3::hash(body) == **hash);
            let body = parts.context("it is damaged; copy it again")?.1;
            type Body = ((Vec<KeyRingV2>, Option<(usize, Vec<[u8; 32]>)>), Option<FleetId>);
            let (((rings, host_ring), fleet_id), layouts): (Body, Option<Vec<LayoutSummaryV6>>) = match version {
                1 => {
                    let rings = postcard::from_bytes::<Vec<KeyRingV1>>(body)?.into_iter().map(KeyRing::from).collect();
                    return Ok(Self { rings, ..Self::default() });
                }
                2 => ((postcard::from_bytes(body)?, None), None),
                3 => (postcard::from_bytes(body)?, None),
                6 => postcard::from_bytes(body)?,
                _ => return Ok(postcard::from_bytes(body)?),
            };
            Ok(Self {
                rings: rings.into_iter().map(KeyRing::from).collect(),
                host_ring: host_ring
                    .map(|(host_index, keys)| HostRing { host_index, shared_keys: (0..).zip(keys).collect() }),
                fleet_id,
                generation: layouts.and_then(|mut layouts| Some(layouts.pop()?.0)),
                ..Self::default()
            })
        };
        read_keys().with_context(|| format!("cannot read the key file {}", path.display()))
    }
}

fn derive_host_key(secret: &[u8], first_index: usize, second_index: usize) -> [u8; 32] {
    let pair = [first_index.min(second_index), first_index.max(second_index)].map(|index| (index as u64).to_le_bytes());
    *blake3::keyed_hash(&blake3::derive_key("gerrow 2027-01-08 host keys", secret), pair.as_flattened()).as_bytes()
}

fn get_owner(ring: &KeyRing) -> ProcessId {
    ProcessId { aircraft: ring.get_aircraft(), process: ring.get_process() }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::os::unix::fs::PermissionsExt;

    use super::*;
    use crate::tests::create_fleet;

    impl HostKeys {
        /// Covers every field that an earlier release has.
        pub(crate) fn encode_version_6(&self) -> Vec<u8> {
            postcard::to_stdvec(&(&self.rings, &self.host_ring, self.fleet_id, &self.generation)).unwrap()
        }
    }

    /// Release 0.1 wrote the fixture, for host 2 of six hosts and two aircraft, from a secret of zeros.
    #[test]
    fn version_1_key_file_stays_valid_for_its_fleet() {
        let directory = tempfile::tempdir().unwrap();
        let [key_path, fleet_path] = ["keys", "fleet.toml"].map(|name| directory.path().join(name));
        create_private_file(&key_path, include_bytes!("../fixtures/version-1.keys")).unwrap();
        let keys = HostKeys::read_file(&key_path).unwrap();
        let read_fleet = |version: u32| {
            fs::write(&fleet_path, format!("version = {version}\naircraft = 2\nhosts = ['a','b','c','d','e','f']"))
                .unwrap();
            Fleet::read_file(&fleet_path).unwrap()
        };
        keys.validate_owners(&read_fleet(1), 2).unwrap();
        assert!(keys.validate_owners(&read_fleet(2), 2).is_err());
        for ring in &keys.rings {
            for peer in derive_key_rings(&[0; 32], ring.get_aircraft(), Topology::ONE_LANE) {
                assert_eq!(
                    ring.compute_mac(peer.get_process(), b"text"),
                    peer.compute_mac(ring.get_process(), b"text")
                );
            }
        }
    }

    /// Commit 7151f6f wrote the fixture, for the only host of one aircraft, from a secret of zeros.
    #[test]
    fn version_2_key_file_stays_valid_without_a_fleet_id() {
        let directory = tempfile::tempdir().unwrap();
        let (fleet, path) = (create_fleet(1, 1, Topology::ONE_LANE), directory.path().join("keys"));
        create_private_file(&path, include_bytes!("../fixtures/version-2.keys")).unwrap();
        let expected = HostKeys { fleet_id: None, ..HostKeys::derive_for_host(&fleet, 0, &[0; 32]).unwrap() };
        let keys = HostKeys::read_file(&path).unwrap();
        assert!(keys.encode_version_6() == expected.encode_version_6());
    }

    /// Commit 829db40 wrote the fixture, for the only host of one aircraft, from a secret of zeros.
    #[test]
    fn version_3_key_file_stays_valid_without_a_generation() {
        let directory = tempfile::tempdir().unwrap();
        let (fleet, path) = (create_fleet(1, 1, Topology::ONE_LANE), directory.path().join("keys"));
        create_private_file(&path, include_bytes!("../fixtures/version-3.keys")).unwrap();
        let [keys, expected] = [HostKeys::read_file(&path), HostKeys::derive_for_host(&fleet, 0, &[0; 32])];
        assert!(keys.unwrap().encode_version_6() == expected.unwrap().encode_version_6());
    }

    #[test]
    fn each_pair_of_hosts_has_its_own_key() {
        let fleet = create_fleet(3, 1, Topology::ONE_LANE);
        let keys = [0, 1, 2].map(|host_index| HostKeys::derive_for_host(&fleet, host_index, b"secret").unwrap());
        assert_eq!(keys[0].get_host_key(1).unwrap(), keys[1].get_host_key(0).unwrap());
        assert!((0..3).all(|peer| keys[2].get_host_key(peer) != keys[0].get_host_key(1)));
    }

    #[test]
    fn key_file_is_private_and_fits_one_host() {
        let (fleet, directory) = (create_fleet(6, 7, Topology::THREE_LANES), tempfile::tempdir().unwrap());
        let (keys, path) = (HostKeys::derive_for_host(&fleet, 2, b"secret").unwrap(), directory.path().join("keys"));
        keys.write_file(&path).unwrap();
        assert!(keys.write_file(&path).is_err());
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        let loaded = HostKeys::read_file(&path).unwrap();
        assert_eq!((0..6).filter(|&host| loaded.validate_owners(&fleet, host).is_ok()).collect::<Vec<_>>(), [2]);

        let get_error = || format!("{:#}", HostKeys::read_file(&path).err().unwrap());
        File::options().write(true).open(&path).unwrap().set_len(500).unwrap();
        assert!(get_error().contains("damaged"));
        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        assert!(get_error().contains("chmod 600"));
    }
}

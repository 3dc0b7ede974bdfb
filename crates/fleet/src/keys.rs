//! The keys of one host's processes, and their file.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use gerrow_gateway::FleetId;
use gerrow_protocol::keys::{KeyRing, KeyRingV1, derive_key_rings};
use gerrow_record::{Process, Topology};
use gerrow_runtime::files::{create_directory_durably, find_quarantine_path};
use gerrow_runtime::print_warning;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::identity::derive_fleet_id;
use crate::layout::GenerationV4;
use crate::{Fleet, Generation, ProcessId};

/// Followed by the version, the hash of the rest, and `HostKeys` in postcard. Version 1 holds only the rings,
/// version 2 lacks the fleet ID, and version 3 the generation. Version 4 has a [`GenerationV4`], and version 5 lacks only one
/// variant of the generation's `dropped_hosts`.
const MAGIC: &[u8] = b"gerrow keys\n";
const VERSION: u8 = 6;
const SECRET_COPY_VERSION: u8 = 1;
const MAX_FILE_BYTES: u64 = 1 << 30;

/// The keys of the processes that one host runs, and no others.
#[derive(Clone, Serialize, Deserialize)]
pub struct HostKeys {
    /// Sorted by owner.
    rings: Vec<KeyRing>,
    /// `None` in a key file of version 1.
    host_ring: Option<HostRing>,
    /// `None` in a key file of version 1 or 2.
    pub fleet_id: Option<FleetId>,
    /// `None` before version 4, and without a fleet file.
    pub generation: Option<Generation>,
}

#[derive(Clone, Serialize, Deserialize)]
struct HostRing {
    host_index: usize,
    /// The key shared with each host, this one included.
    shared_keys: Vec<[u8; 32]>,
}

impl HostKeys {
    /// Returns the keys of host `host_index` of `fleet`, with the fleet ID that `secret` yields.
    pub fn derive_for_host(fleet: &Fleet, host_index: usize, secret: &[u8]) -> anyhow::Result<Self> {
        fleet.validate_ranges()?;
        let host_count = fleet.hosts.len();
        ensure!(host_index < host_count, "the host index is {host_index}; expected less than {host_count}");
        let derive_rings = |aircraft| derive_key_rings(secret, aircraft, fleet.topology);
        let rings = fleet.list_aircraft(host_index).into_par_iter().flat_map_iter(derive_rings);
        let root = blake3::derive_key("gerrow 2027-01-08 host keys", secret);
        let derive_shared_key = |peer: usize| {
            let pair = [host_index.min(peer), host_index.max(peer)].map(|index| (index as u64).to_le_bytes());
            *blake3::keyed_hash(&root, pair.as_flattened()).as_bytes()
        };
        Ok(Self {
            rings: rings.filter(|ring| fleet.is_on_host(get_owner(ring), host_index)).collect(),
            host_ring: Some(HostRing { host_index, shared_keys: (0..host_count).map(derive_shared_key).collect() }),
            fleet_id: Some(derive_fleet_id(secret)),
            generation: None,
        })
    }

    pub fn get_ring(&self, id: ProcessId) -> Option<&KeyRing> {
        Some(&self.rings[self.rings.binary_search_by_key(&id, get_owner).ok()?])
    }

    /// Returns the key that only this host and host `peer_host_index` have. A key file of version 1 has none, and is
    /// valid only for a fleet with one lane, no airframe hosts and no replicated gateway.
    pub fn get_host_key(&self, peer_host_index: usize) -> Option<[u8; 32]> {
        self.host_ring.as_ref()?.shared_keys.get(peer_host_index).copied()
    }

    /// Returns a value that changes with the secret, and reveals no key.
    pub(crate) fn compute_digest(&self) -> Option<String> {
        let key = self.get_host_key(self.host_ring.as_ref()?.host_index)?;
        Some(hex::encode(&blake3::derive_key("gerrow 2027-01-08 key digest", &key)[..8]))
    }

    /// Checks that these are exactly the keys of host `host_index`.
    pub fn validate_owners(&self, fleet: &Fleet, host_index: usize) -> anyhow::Result<()> {
        let expected = fleet.iter_processes(host_index).filter(|id| id.process != Process::AIRFRAME);
        let has_rings = expected.eq(self.rings.iter().map(get_owner))
            && self.rings.iter().all(|ring| ring.get_topology() == fleet.topology);
        let has_host_keys = match &self.host_ring {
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
            ensure!((1..=VERSION).contains(&version), "its version is {version}; this build reads 1 to {VERSION}");
            let parts = rest.split_first_chunk::<32>().filter(|(hash, body)| blake3::hash(body) == **hash);
            let body = parts.context("it is damaged; copy it again")?.1;
            let ((rings, host_ring), fleet_id) = match version {
                1 => (
                    (postcard::from_bytes::<Vec<KeyRingV1>>(body)?.into_iter().map(KeyRing::from).collect(), None),
                    None,
                ),
                2 => (postcard::from_bytes(body)?, None),
                3 => postcard::from_bytes(body)?,
                4 => {
                    let (rings, host_ring, fleet_id, old): (_, _, _, Option<GenerationV4>) =
                        postcard::from_bytes(body)?;
                    return Ok(Self { rings, host_ring, fleet_id, generation: old.map(Generation::from) });
                }
                _ => return Ok(postcard::from_bytes(body)?),
            };
            Ok(Self { rings, host_ring, fleet_id, generation: None })
        };
        read_keys().with_context(|| format!("cannot read the key file {}", path.display()))
    }
}

fn get_owner(ring: &KeyRing) -> ProcessId {
    ProcessId { aircraft: ring.get_aircraft(), process: ring.get_process() }
}

/// Returns the fleet secret in `path`. If there is no such file, it is created with a random secret.
pub fn read_or_create_secret(path: &Path) -> anyhow::Result<[u8; 32]> {
    if fs::metadata(path).is_err_and(|error| error.kind() == ErrorKind::NotFound) {
        create_private_file(path, &encode_secret(&draw_secret()?))?;
    }
    read_hexadecimal_key(path)
}

fn draw_secret() -> anyhow::Result<[u8; 32]> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map_err(anyhow::Error::msg)?;
    Ok(secret)
}

fn encode_copy(secret: &[u8; 32]) -> Vec<u8> {
    [secret, blake3::hash(secret).as_slice(), &[SECRET_COPY_VERSION]].concat()
}

fn read_secret_copy(copy_path: &Path) -> Option<[u8; 32]> {
    let bytes = read_private_file(copy_path).ok()?;
    bytes.first_chunk().copied().filter(|secret| encode_copy(secret) == bytes)
}

/// As [`read_mirrored_secret`], without writing: where that would create a secret, it returns a random one.
pub fn peek_mirrored_secret(path: &Path) -> anyhow::Result<[u8; 32]> {
    match read_secret_copy(&path.with_added_extension("copy")) {
        Some(secret) => Ok(secret),
        None if path.try_exists()? => read_hexadecimal_key(path),
        None => draw_secret(),
    }
}

/// As [`read_or_create_secret`], with a copy that has a checksum, from which a damaged file is restored. A changed
/// digit would otherwise change every key unnoticed, and void the signatures of the stored commands.
pub fn read_mirrored_secret(path: &Path) -> anyhow::Result<[u8; 32]> {
    let copy_path = path.with_added_extension("copy");
    let copy = read_secret_copy(&copy_path);
    let secret = copy.map_or_else(|| read_or_create_secret(path), Ok)?;
    let result = match copy {
        None => restore_private_file(&copy_path, &encode_copy(&secret)),
        Some(_) if read_hexadecimal_key(path).ok() != copy => restore_private_file(path, &encode_secret(&secret)),
        Some(_) => Ok(()),
    };
    result.unwrap_or_else(|error| print_warning!("warning: {error:#}"));
    Ok(secret)
}

fn encode_secret(secret: &[u8; 32]) -> Vec<u8> {
    (hex::encode(secret) + "\n").into_bytes()
}

fn restore_private_file(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    if path.exists() {
        let (name, quarantine_path) = (path.display(), find_quarantine_path(path));
        fs::rename(path, &quarantine_path).with_context(|| format!("cannot rename the invalid file {name}"))?;
        print_warning!(
            "warning: {name} is invalid, and is restored from its copy. It is kept as {}; check the disk.",
            quarantine_path.display()
        );
    }
    create_private_file(path, bytes)
}

/// Returns the key in a file of 64 hexadecimal digits.
pub fn read_hexadecimal_key(path: &Path) -> anyhow::Result<[u8; 32]> {
    let read_key = || {
        let text = String::from_utf8(read_private_file(path)?).unwrap_or_default();
        hex::FromHex::from_hex(text.trim_start_matches('\u{feff}').trim()).context("expected 64 hexadecimal digits")
    };
    read_key().with_context(|| format!("cannot read the key file {}", path.display()))
}

fn read_private_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    let file = File::open(path)?;
    let mode = file.metadata()?.permissions().mode() & 0o777;
    ensure!(mode & 0o007 == 0, "its mode is {mode:o}, so every user has access; run `chmod 600` on it");
    let mut bytes = Vec::new();
    file.take(MAX_FILE_BYTES).read_to_end(&mut bytes)?;
    Ok(bytes)
}

pub(crate) fn create_private_file(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    let create_file = || -> anyhow::Result<()> {
        let path = std::path::absolute(path)?;
        let directory = path.parent().context("it has no parent directory")?;
        // A temporary file has mode 0600 from its creation.
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&path).map_err(|failure| failure.error)?;
        Ok(File::open(directory)?.sync_all()?)
    };
    create_file().with_context(|| format!("cannot create {}", path.display()))
}

/// Creates or replaces `path` atomically, with its directory. It holds no secret, so every user may read it.
pub(crate) fn replace_file(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    let write_file = || -> anyhow::Result<()> {
        let path = std::path::absolute(path)?;
        let directory = path.parent().context("it has no parent directory")?;
        create_directory_durably(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.as_file().set_permissions(fs::Permissions::from_mode(0o644))?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(&path).map_err(|failure| failure.error)?;
        Ok(File::open(directory)?.sync_all()?)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::create_fleet;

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
        assert!(postcard::to_stdvec(&keys).unwrap() == postcard::to_stdvec(&expected).unwrap());
    }

    /// Commit 829db40 wrote the fixture, for the only host of one aircraft, from a secret of zeros.
    #[test]
    fn version_3_key_file_stays_valid_without_a_generation() {
        let directory = tempfile::tempdir().unwrap();
        let (fleet, path) = (create_fleet(1, 1, Topology::ONE_LANE), directory.path().join("keys"));
        create_private_file(&path, include_bytes!("../fixtures/version-3.keys")).unwrap();
        let [keys, expected] = [HostKeys::read_file(&path), HostKeys::derive_for_host(&fleet, 0, &[0; 32])];
        assert!(postcard::to_stdvec(&keys.unwrap()).unwrap() == postcard::to_stdvec(&expected.unwrap()).unwrap());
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

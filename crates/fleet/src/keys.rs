//! The keys of one host's processes, and their file.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use gerrow_protocol::keys::{KeyRing, KeyRingV1, derive_key_rings};
use gerrow_record::{Process, Topology};
use rayon::prelude::*;

use super::{Fleet, ProcessId};

/// Followed by the version, the hash of the rest, and the rings in postcard.
const MAGIC: &[u8] = b"gerrow keys\n";
const VERSION: u8 = 2;
const MAX_FILE_BYTES: u64 = 1 << 30;

/// The key rings of the bus processes that one host runs, and no others.
#[derive(Clone, Debug, Default)]
pub struct HostKeys(BTreeMap<ProcessId, KeyRing>);

impl HostKeys {
    /// Returns the keys of each host of the valid `fleet`, by host index.
    pub fn derive_all(fleet: &Fleet, secret: &[u8]) -> Vec<Self> {
        let mut hosts = vec![Self::default(); fleet.hosts.len()];
        let derive_rings = |aircraft| derive_key_rings(secret, aircraft, Topology::ONE_LANE);
        for ring in (0..fleet.aircraft_count).into_par_iter().flat_map_iter(derive_rings).collect::<Vec<_>>() {
            hosts[fleet.get_host(get_owner(&ring))].0.insert(get_owner(&ring), ring);
        }
        hosts
    }

    /// Returns the keys of host `host_index` of `fleet`.
    pub fn derive_for_host(fleet: &Fleet, host_index: usize, secret: &[u8]) -> anyhow::Result<Self> {
        fleet.validate_ranges()?;
        let host_count = fleet.hosts.len();
        ensure!(host_index < host_count, "the host index is {host_index}; expected less than {host_count}");
        Ok(Self::derive_all(fleet, secret).swap_remove(host_index))
    }

    pub fn get_ring(&self, id: ProcessId) -> Option<&KeyRing> {
        self.0.get(&id)
    }

    /// Checks that these are exactly the keys of host `host_index`.
    pub fn validate_owners(&self, fleet: &Fleet, host_index: usize) -> anyhow::Result<()> {
        let expected = fleet.iter_processes(host_index).filter(|id| id.process != Process::AIRFRAME);
        ensure!(
            expected.eq(self.0.keys().copied()),
            "the keys belong to another host or fleet file than host {}; copy its file from `gerrow keygen`",
            fleet.hosts.get(host_index).map_or("?", String::as_str)
        );
        Ok(())
    }

    /// Creates `path`, readable only by its owner. It never replaces a file.
    pub fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        let body = postcard::to_stdvec(&self.0.values().collect::<Vec<_>>())?;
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
            let rings: Vec<KeyRing> = match version {
                1 => postcard::from_bytes::<Vec<KeyRingV1>>(body)?.into_iter().map(KeyRing::from).collect(),
                _ => postcard::from_bytes(body)?,
            };
            Ok(Self(rings.into_iter().map(|ring| (get_owner(&ring), ring)).collect()))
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
        let mut secret = [0; 32];
        getrandom::fill(&mut secret).map_err(anyhow::Error::msg)?;
        create_private_file(path, (hex::encode(secret) + "\n").as_bytes())?;
    }
    read_hexadecimal_key(path)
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

fn create_private_file(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::create_fleet;

    #[test]
    fn key_file_is_private_and_fits_one_host() {
        let (fleet, directory) = (create_fleet(6, 7), tempfile::tempdir().unwrap());
        let (keys, path) = (HostKeys::derive_for_host(&fleet, 2, b"secret").unwrap(), directory.path().join("keys"));
        keys.write_file(&path).unwrap();
        assert!(keys.write_file(&path).is_err());
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        let loaded = HostKeys::read_file(&path).unwrap();
        assert_eq!((0..6).filter(|&host| loaded.validate_owners(&fleet, host).is_ok()).collect::<Vec<_>>(), [2]);

        let get_error = || format!("{:#}", HostKeys::read_file(&path).unwrap_err());
        File::options().write(true).open(&path).unwrap().set_len(500).unwrap();
        assert!(get_error().contains("damaged"));
        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        assert!(get_error().contains("chmod 600"));
    }
}

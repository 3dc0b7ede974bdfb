//! The file that holds a fleet's ID: one line with the format's version, the ID and a checksum.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, ensure};
use gerrow_journal::FleetId;
use gerrow_runtime::files::find_quarantine_path;
use gerrow_runtime::print_warning;

use crate::secret::create_private_file;

const VERSION: &str = "1";

/// Returns the ID of a fleet whose first secret is `secret`, which restores a lost ID file until the secret changes.
pub fn derive_fleet_id(secret: &[u8]) -> FleetId {
    let hash = blake3::derive_key("gerrow 2027-01-08 fleet ID", secret);
    FleetId(u128::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes")))
}

/// Returns the ID in `path`. If it has none, the ID is derived from `secret` and stored there.
pub fn read_or_create_fleet_id(path: &Path, secret: &[u8]) -> anyhow::Result<FleetId> {
    Ok(read_fleet_id(path)?.unwrap_or_else(|| {
        let id = derive_fleet_id(secret);
        // A full disk must not keep a fleet from flying.
        write_fleet_id(path, id).unwrap_or_else(|error| print_warning!("warning: {error:#}"));
        id
    }))
}

fn compute_checksum(text: &str) -> String {
    hex::encode(&blake3::hash(text.as_bytes()).as_bytes()[..4])
}

/// Returns `None` for an absent or damaged file.
pub fn read_fleet_id(path: &Path) -> anyhow::Result<Option<FleetId>> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.unwrap_or_default(),
    };
    let body = text
        .trim_start_matches('\u{feff}')
        .trim()
        .rsplit_once(' ')
        .filter(|&(body, checksum)| compute_checksum(body) == checksum);
    let Some((version, digits)) = body.and_then(|(body, _)| body.split_once(' ')) else {
        print_warning!("warning: {} is damaged or unreadable, and is ignored; check the disk", path.display());
        return Ok(None);
    };
    ensure!(version == VERSION, "{} has version {version}; this build reads version {VERSION}", path.display());
    Ok(u128::from_str_radix(digits, 16).ok().map(FleetId))
}

/// An existing file is kept under another name.
pub(crate) fn write_fleet_id(path: &Path, id: FleetId) -> anyhow::Result<()> {
    if path.exists() {
        fs::rename(path, find_quarantine_path(path)).with_context(|| format!("cannot rename {}", path.display()))?;
    }
    let body = format!("{VERSION} {id}");
    create_private_file(path, format!("{body} {}\n", compute_checksum(&body)).as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn id_survives_a_new_secret_and_a_damaged_file_yields_no_other_id() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("fleet.id");
        let id = read_or_create_fleet_id(&path, b"first").unwrap();
        assert_ne!(id, derive_fleet_id(b"second"));
        assert_eq!(read_or_create_fleet_id(&path, b"second").unwrap(), id);
        let intact = fs::read(&path).unwrap();
        fs::write(&path, format!("\u{feff}{}", fs::read_to_string(&path).unwrap().replace('\n', "\r\n"))).unwrap();
        assert_eq!(read_or_create_fleet_id(&path, b"second").unwrap(), id);
        for offset in 0..intact.len() - 1 {
            let mut bytes = intact.clone();
            bytes[offset] ^= 1;
            fs::write(&path, bytes).unwrap();
            assert_eq!(read_fleet_id(&path).unwrap(), None, "offset {offset}");
        }
        assert_eq!(read_or_create_fleet_id(&path, b"first").unwrap(), id);
        assert_eq!(fs::read(&path).unwrap(), intact);
    }
}

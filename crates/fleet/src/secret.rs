//! The files that hold a secret, which only their owner may read.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, ensure};
use gerrow_runtime::files::find_quarantine_path;
use gerrow_runtime::print_warning;

const SECRET_COPY_VERSION: u8 = 1;
const MAX_FILE_BYTES: u64 = 1 << 30;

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

pub(crate) fn read_private_file(path: &Path) -> anyhow::Result<Vec<u8>> {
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

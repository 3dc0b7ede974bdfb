//! Operations on directory entries that all stored files need.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown};
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::{Access, access};
use rustix::io::Errno;
use rustix::process::geteuid;

/// Creates `directory` with its ancestors, and syncs them. A synced file is otherwise lost with its directory's entry.
///
/// Existing ancestors are synced too, since another process may just have created them.
pub fn create_directory_durably(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    let device = fs::metadata(directory)?.dev();
    for ancestor in fs::canonicalize(directory)?.ancestors().skip(1) {
        match File::open(ancestor) {
            Ok(file) if file.metadata()?.dev() == device => file.sync_all()?,
            Err(error) if error.kind() != ErrorKind::PermissionDenied => return Err(error),
            // This user did not create a directory that it can't read, or one above the mount point.
            _ => break,
        }
    }
    Ok(())
}

/// Creates or replaces `path` atomically, with its directory. It holds no secret, so every user may read it.
pub fn replace_file(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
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

/// Returns `None` if `result` says that its path does not exist. Any other error proves no absence, and is passed on.
pub fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the first path for which `format_path(1)`, `format_path(2)` and so on names no existing file. A path whose
/// lookup fails is skipped, unless the directory seems to fail every lookup.
pub fn find_unused_path(format_path: impl Fn(u64) -> PathBuf) -> PathBuf {
    const MAX_ERROR_COUNT: usize = 16;
    let mut error_count = 0;
    let is_unused = |path: &PathBuf| {
        let result = ignore_absence(fs::symlink_metadata(path));
        error_count += usize::from(result.is_err());
        matches!(result, Ok(None)) || error_count == MAX_ERROR_COUNT
    };
    (1..u64::MAX).map(format_path).find(is_unused).expect("a directory is finite")
}

/// Returns an unused path under which the damaged file `path` can be kept.
pub fn find_quarantine_path(path: &Path) -> PathBuf {
    find_unused_path(|number| path.with_added_extension(format!("damaged-{number}")))
}

/// Gives `path` the owner of its directory if this process is root, so that a service with its own user can open what a
/// tool has created for it.
pub fn inherit_owner(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(directory) = path.parent().filter(|_| geteuid().is_root()) else { return Ok(()) };
    let owner = fs::metadata(directory)?;
    lchown(path, Some(owner.uid()), Some(owner.gid()))
}

/// As [`create_directory_durably`], with [`inherit_owner`] for each directory that it creates. Each gets its name
/// only once it has its owner, since a repetition after an interruption could not tell it from one that root should own.
pub fn create_inherited_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing: Vec<_> = directory.ancestors().take_while(|ancestor| !ancestor.exists()).collect();
    for path in missing.into_iter().rev().filter(|path| geteuid().is_root() && !path.exists()) {
        let partial_path = path.with_added_extension("partial");
        let _ = fs::remove_dir(&partial_path);
        fs::create_dir(&partial_path)?;
        inherit_owner(&partial_path)?;
        File::open(&partial_path)?.sync_all()?;
        fs::rename(partial_path, path)?;
    }
    create_directory_durably(&directory)
}

/// Returns an error message if the permissions of `path` forbid this user to read or write it.
pub fn describe_denied_access(path: &Path) -> Option<String> {
    (access(path, Access::READ_OK | Access::WRITE_OK) == Err(Errno::ACCESS)).then(|| {
        format!(
            "user {} has no permission to read and write {}. It was not changed. Give the data directory to this user \
             with `chown -R`, or correct its mode",
            geteuid().as_raw(),
            path.display()
        )
    })
}

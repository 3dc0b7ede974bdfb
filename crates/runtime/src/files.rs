//! Operations on directory entries that all stored files need.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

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

/// Returns the first path for which `format_path(1)`, `format_path(2)` and so on names no existing file.
pub fn find_unused_path(format_path: impl Fn(u64) -> PathBuf) -> PathBuf {
    (1..u64::MAX).map(format_path).find(|path| fs::symlink_metadata(path).is_err()).expect("a directory is finite")
}

/// Returns an unused path under which the damaged file `path` can be kept.
pub fn find_quarantine_path(path: &Path) -> PathBuf {
    find_unused_path(|number| path.with_added_extension(format!("damaged-{number}")))
}

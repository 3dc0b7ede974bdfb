//! The names of a record's files.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// The version of the manifest, the blocks and the entries.
pub const FORMAT_VERSION: u8 = 1;

#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    #[error("cannot access {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("{}: {reason}", path.display())]
    Invalid { path: PathBuf, reason: String },
}

impl RecordError {
    pub(crate) fn from_io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io { path: path.to_owned(), cause }
    }

    pub(crate) fn from_reason(path: &Path, reason: impl ToString) -> Self {
        Self::Invalid { path: path.to_owned(), reason: reason.to_string() }
    }
}

/// Returns the directory that holds all of the record's files, given an output or data directory.
pub fn get_record_directory(directory: &Path) -> PathBuf {
    directory.join("record")
}

/// The directory of one aircraft's segments on one host.
#[derive(Clone, Debug)]
pub(crate) struct SeriesDirectory(pub PathBuf);

impl SeriesDirectory {
    pub fn new(directory: &Path, aircraft: u32) -> Self {
        Self(get_record_directory(directory).join(format!("aircraft-{aircraft}")))
    }

    pub fn get_segment_path(&self, segment: u64) -> PathBuf {
        self.0.join(format!("{segment:08}.segment"))
    }

    /// Returns the path of the file that repeats a segment's `Submitted`, `Signed` and `Window` entries.
    pub fn get_index_path(&self, segment: u64) -> PathBuf {
        self.0.join(format!("{segment:08}.index"))
    }

    /// Returns the segment numbers in ascending order.
    pub fn list_segments(&self) -> io::Result<Vec<u64>> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut segments = Vec::new();
        for entry in entries {
            let name = entry?.file_name();
            segments.extend(name.to_str().and_then(|name| name.strip_suffix(".segment")?.parse::<u64>().ok()));
        }
        segments.sort_unstable();
        Ok(segments)
    }
}

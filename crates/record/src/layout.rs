//! The names of a record's files.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// The version of the manifest, the blocks and the entries.
pub const FORMAT_VERSION: u8 = 5;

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

/// Returns, in ascending order, the N of each entry of `directory` that is named `prefix`, N and `suffix`.
pub(crate) fn list_numbers(directory: &Path, prefix: &str, suffix: &str) -> Result<Vec<u64>, RecordError> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.map_err(RecordError::from_io(directory))?,
    };
    let mut numbers = Vec::new();
    for entry in entries {
        let name = entry.map_err(RecordError::from_io(directory))?.file_name();
        numbers.extend(
            name.to_str().and_then(|name| name.strip_prefix(prefix)?.strip_suffix(suffix)?.parse::<u64>().ok()),
        );
    }
    numbers.sort_unstable();
    Ok(numbers)
}

const SERIES_PREFIX: &str = "aircraft-";

/// The files of a series, each named by a segment's number. The markers are empty, so a full disk can still take one.
#[derive(Clone, Copy)]
pub(crate) enum SeriesFile {
    Segment,
    /// The size bound deleted this segment and those before it.
    Expired,
    /// The latest block of the session that starts with this segment could not be written.
    WriteFailed,
    /// Only in an archive: this segment or the next has an incident, so it is never deleted.
    Incident,
    /// Its number is the largest size of the series in bytes, which bounds it while the disk lacks free space.
    PeakSize,
    /// Only in an archive: its number is the frame time of an incident, in seconds.
    IncidentTime,
}

impl SeriesFile {
    pub const ALL: [Self; 3] = [Self::Segment, Self::Expired, Self::WriteFailed];

    fn get_suffix(self) -> &'static str {
        [".segment", ".expired", ".write-failed", ".incident", ".peak-size", ".incident-time"][self as usize]
    }
}

/// Returns the aircraft that have a series in the record of the output or data directory `directory`.
pub(crate) fn list_recorded_aircraft(directory: &Path) -> Result<Vec<u32>, RecordError> {
    Ok(list_numbers(&get_record_directory(directory), SERIES_PREFIX, "")?.into_iter().flat_map(u32::try_from).collect())
}

/// The directory of one aircraft's segments on one host.
#[derive(Clone, Debug)]
pub(crate) struct SeriesDirectory(pub PathBuf);

impl SeriesDirectory {
    pub fn new(directory: &Path, aircraft: u32) -> Self {
        Self(get_record_directory(directory).join(format!("{SERIES_PREFIX}{aircraft}")))
    }

    pub fn get_path(&self, file: SeriesFile, number: u64) -> PathBuf {
        self.0.join(format!("{number:08}{}", file.get_suffix()))
    }

    pub fn list_files(&self, file: SeriesFile) -> Result<Vec<u64>, RecordError> {
        list_numbers(&self.0, "", file.get_suffix())
    }

    /// Returns what stands for the [`SeriesFile::WriteFailed`] of session 0 if a full disk can't take the directory.
    pub fn get_outer_marker_path(&self) -> PathBuf {
        self.0.with_added_extension("write-failed")
    }

    /// Returns the sessions whose latest block could not be written. The listing of the segments reports any error.
    pub fn list_failed_sessions(&self) -> Vec<u64> {
        let first = self.get_outer_marker_path().exists().then_some(0);
        first.into_iter().chain(self.list_files(SeriesFile::WriteFailed).unwrap_or_default()).collect()
    }

    /// Returns the number of the first segment of a session that starts now.
    pub fn find_next_session(&self) -> u64 {
        let files = [SeriesFile::Segment, SeriesFile::Expired].into_iter();
        let used_numbers = files.flat_map(|file| self.list_files(file).unwrap_or_default());
        used_numbers.chain(self.list_failed_sessions()).max().map_or(0, |last| last + 1)
    }
}

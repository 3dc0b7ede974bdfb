//! How much of its file system the record may take, so that the journal and the command logs keep the rest.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::get_record_directory;

/// The record takes half of the space that it could have, or all but this much.
const MAX_RESERVED_BYTES: u64 = 4 << 30;
/// The record may always have this size, so another program that fills the disk does not make it delete a short flight.
const MIN_RECORD_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Volume {
    pub free_bytes: u64,
    /// Whether the processes' data is on the record's file system.
    pub is_shared: bool,
}

impl Volume {
    /// Returns `None` if the output or data directory `directory` has no record yet, or can't be accessed.
    pub fn read_status(directory: &Path) -> Option<Self> {
        let record_directory = get_record_directory(directory);
        let status = rustix::fs::statvfs(&record_directory).ok().filter(|status| status.f_blocks > 0)?;
        let get_device = |path: &Path| path.metadata().ok().map(|metadata| metadata.dev());
        let data_device = get_device(&directory.join("data")).or_else(|| get_device(directory));
        let free_bytes = status.f_bavail.saturating_mul(status.f_frsize);
        Some(Self { free_bytes, is_shared: data_device == get_device(&record_directory) })
    }

    /// Returns the bound for one of `series_count` series, which has `size_bytes`.
    pub(crate) fn compute_series_bound(self, size_bytes: u64, series_count: u64) -> u64 {
        let capacity_bytes = size_bytes.saturating_add(self.free_bytes / series_count);
        let reserved_bytes =
            if self.is_shared { (capacity_bytes / 2).min(MAX_RESERVED_BYTES / series_count) } else { 0 };
        (capacity_bytes - reserved_bytes).max(MIN_RECORD_BYTES / series_count)
    }
}

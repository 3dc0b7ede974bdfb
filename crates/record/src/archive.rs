//! The records that a later one has replaced, each in a numbered directory.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use crate::layout::{SeriesDirectory, list_numbers, list_recorded_aircraft};
use crate::manifest::get_manifest_paths;
use crate::{RecordError, get_record_directory};

const ARCHIVE_NAME: &str = "earlier-records";
/// Holds the files of a record until all have been moved.
const STAGING_NAME: &str = "incomplete";

/// Returns the archive of a record directory that is on a volume of its own, and so can't be renamed.
fn get_inner_archive(directory: &Path) -> PathBuf {
    get_record_directory(directory).join(ARCHIVE_NAME)
}

/// Returns the number and the directory of each earlier record of the data directory `directory`, oldest first.
pub(crate) fn list_earlier_records(directory: &Path) -> Result<Vec<(u64, PathBuf)>, RecordError> {
    let mut records = Vec::new();
    for archive in [directory.join(ARCHIVE_NAME), get_inner_archive(directory)] {
        let numbers = list_numbers(&archive, "", "")?;
        records.extend(numbers.into_iter().map(|number| (number, archive.join(number.to_string()))));
    }
    records.sort_unstable();
    Ok(records)
}

/// Returns the manifests and the series directories in the record directory. A volume also has other entries.
pub(crate) fn list_record_entries(directory: &Path) -> Result<Vec<PathBuf>, RecordError> {
    let series =
        list_recorded_aircraft(directory)?.into_iter().map(|aircraft| SeriesDirectory::new(directory, aircraft).0);
    Ok(series.chain(get_manifest_paths(directory).into_iter().filter(|path| path.exists())).collect())
}

/// Returns whether [`archive_record`] has moved only a part of the record, and must be called again.
pub(crate) fn is_move_incomplete(directory: &Path) -> bool {
    get_inner_archive(directory).join(STAGING_NAME).exists()
}

/// Makes the current record of `directory` the latest earlier one, on the same volume. Returns its directory.
pub(crate) fn archive_record(directory: &Path) -> Result<PathBuf, RecordError> {
    let name = list_earlier_records(directory)?.last().map_or(0, |(last, _)| last + 1).to_string();
    let (record_directory, inner_archive) = (get_record_directory(directory), get_inner_archive(directory));
    if !record_directory.is_symlink() && !inner_archive.exists() {
        let earlier = directory.join(ARCHIVE_NAME).join(&name);
        let result =
            fs::create_dir_all(&earlier).and_then(|()| fs::rename(&record_directory, get_record_directory(&earlier)));
        let Err(error) = result else { return Ok(earlier) };
        let _ = fs::remove_dir(&earlier);
        // rename(2) fails with EBUSY for a mount point, and with EXDEV if the archive is one.
        if !matches!(error.kind(), ErrorKind::ResourceBusy | ErrorKind::CrossesDevices) {
            return Err(RecordError::from_io(&earlier)(error));
        }
    }
    let (staging, earlier) = (inner_archive.join(STAGING_NAME), inner_archive.join(name));
    let mut entries = list_record_entries(directory)?;
    entries.extend(Some(record_directory.join(crate::mirror::NAME_FILE)).filter(|path| path.exists()));
    move_entries(&entries, &get_record_directory(&staging))
        .and_then(|()| fs::rename(&staging, &earlier))
        .map_err(RecordError::from_io(&earlier))?;
    Ok(earlier)
}

fn move_entries(paths: &[PathBuf], target_directory: &Path) -> io::Result<()> {
    fs::create_dir_all(target_directory)?;
    paths.iter().try_for_each(|path| fs::rename(path, target_directory.join(path.file_name().unwrap_or_default())))
}

//! Copies a host's segments to an archive directory before they expire (docs/reference/record.md).
//!
//! Each record has its own directory there, with the layout of a data directory. The writer never blocks on this: a
//! slow archive only defers the trim of an oversized segment, and the first deletion after a start.

use std::collections::hash_map::{Entry, HashMap};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::archive::list_earlier_records;
use crate::incidents::{IncidentScanner, has_incident, list_marked_times_s};
use crate::layout::{SeriesDirectory, SeriesFile, list_recorded_aircraft};
use crate::manifest::get_manifest_paths;
use crate::{RecordError, get_record_directory};

/// In a record directory: holds the name of its directory in the archive.
pub(crate) const NAME_FILE: &str = "archive-name";

pub struct RecordMirror {
    pub data_directory: PathBuf,
    pub archive_directory: PathBuf,
    /// Begins the name of each directory of this host, so that hosts can share an archive directory.
    pub name_prefix: String,
    pub max_bytes: Option<u64>,
}

fn get_size_bytes(path: &Path) -> u64 {
    fs::metadata(path).map_or(0, |metadata| metadata.len())
}

/// Appends what `target` lacks. A segment only grows. It writes at an offset, so that a killed supervisor's late write
/// repeats the same bytes.
fn copy_tail(source: &Path, target: &Path) -> io::Result<()> {
    let copied_bytes = get_size_bytes(target);
    if copied_bytes < get_size_bytes(source) {
        let mut source = File::open(source)?;
        let mut target = File::options().write(true).create(true).truncate(false).open(target)?;
        target.seek(SeekFrom::Start(copied_bytes))?;
        source.seek(SeekFrom::Start(copied_bytes))?;
        io::copy(&mut source, &mut target)?;
        target.sync_data()?;
    }
    Ok(())
}

/// Compares the end of the shorter segment, since a trim changes the start. A segment that can't be read does not differ.
fn has_other_contents(paths: [PathBuf; 2]) -> bool {
    const COMPARED_BYTES: u64 = 64;
    let end = get_size_bytes(&paths[0]).min(get_size_bytes(&paths[1]));
    let read_end = |path| {
        let mut bytes = vec![0; end.min(COMPARED_BYTES) as usize];
        File::open(path)
            .and_then(|file| file.read_exact_at(&mut bytes, end.saturating_sub(COMPARED_BYTES)))
            .map(|()| bytes)
    };
    let [Ok(source), Ok(target)] = paths.map(read_end) else { return false };
    // A power loss leaves zeros in place of the source's unsynced bytes.
    source.into_iter().zip(target).any(|(own, copied)| own != 0 && own != copied)
}

/// Returns whether `target` has a segment that `source` has lost, and whose number it uses again.
fn has_diverged(source: &Path, target: &Path) -> Result<bool, RecordError> {
    for aircraft in list_recorded_aircraft(target)? {
        let [from, to] = [source, target].map(|directory| SeriesDirectory::new(directory, aircraft));
        let last_number = from.list_files(SeriesFile::Segment)?.pop().max(from.list_files(SeriesFile::Expired)?.pop());
        let is_lost = |number: u64| {
            Some(number) > last_number
                || has_other_contents([&from, &to].map(|series| series.get_path(SeriesFile::Segment, number)))
        };
        if to.list_files(SeriesFile::Segment)?.into_iter().any(is_lost) {
            return Ok(true);
        }
    }
    Ok(false)
}

impl RecordMirror {
    /// Gives a new directory to each record that is behind its copy, as on a stale disk. Returns the directories that are no
    /// longer continued. It must succeed once after each start, before [`Self::copy_segments`].
    pub fn detach_diverged_records(&self) -> Result<Vec<PathBuf>, RecordError> {
        let earlier = list_earlier_records(&self.data_directory)?.into_iter().map(|(_, directory)| directory);
        let mut detached = Vec::new();
        for source in earlier.chain([self.data_directory.clone()]) {
            let path = get_record_directory(&source).join(NAME_FILE);
            let Some(target) = path.exists().then(|| self.find_target(&source)).transpose()? else { continue };
            if has_diverged(&source, &target)? {
                fs::remove_file(&path).map_err(RecordError::from_io(&path))?;
                detached.push(target);
            }
        }
        Ok(detached)
    }

    /// Shows the other hosts of the archive this one's new incidents. Call it before each [`Self::copy_segments`].
    pub fn mark_incidents(&self, scanner: &mut IncidentScanner) -> Result<(), RecordError> {
        let source = &self.data_directory;
        if get_manifest_paths(source).iter().any(|path| path.exists()) {
            let target = self.find_target(source)?;
            for aircraft in list_recorded_aircraft(source)? {
                scanner
                    .mark_series(&SeriesDirectory::new(source, aircraft), &SeriesDirectory::new(&target, aircraft))?;
            }
        }
        Ok(())
    }

    /// Copies each segment that is complete, and with `is_final` all. Then it applies `max_bytes`. Returns how many segments
    /// have expired before they were copied.
    pub fn copy_segments(&self, is_final: bool) -> Result<u64, RecordError> {
        let earlier = list_earlier_records(&self.data_directory)?.into_iter().map(|(_, directory)| (directory, true));
        let mut sources = Vec::from_iter(earlier.chain([(self.data_directory.clone(), is_final)]));
        sources.retain(|(source, _)| get_manifest_paths(source).iter().any(|path| path.exists()));
        let (mut missed_count, mut result) = (0, Ok(()));
        let mut targets = Vec::new();
        for (source, is_complete) in sources {
            let target = self.find_target(&source)?;
            result = result.and(copy_record(&source, &target, is_complete).map(|count| missed_count += count));
            targets.push((target, source));
        }
        // A full archive disk needs the deletions most.
        self.max_bytes.map_or(Ok(()), |max_bytes| self.delete_oldest_segments(max_bytes, &targets))?;
        result.map(|()| missed_count)
    }

    fn find_target(&self, source: &Path) -> Result<PathBuf, RecordError> {
        let path = get_record_directory(source).join(NAME_FILE);
        let name = match fs::read_to_string(&path) {
            Ok(name) if name.starts_with(&self.name_prefix) => name,
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(RecordError::from_io(&path)(error)),
            _ => {
                let unix_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
                let name = format!("{}{unix_us}", self.name_prefix);
                // After a power loss without the name, the record would get a second directory.
                fs::write(&path, &name)
                    .and_then(|()| File::open(&path)?.sync_all())
                    .and_then(|()| File::open(get_record_directory(source))?.sync_all())
                    .map_err(RecordError::from_io(&path))?;
                name
            }
        };
        Ok(self.archive_directory.join(name))
    }

    /// Deletes only segments that have expired in their source. It keeps each incident, and the segment before it.
    fn delete_oldest_segments(&self, max_bytes: u64, targets: &[(PathBuf, PathBuf)]) -> Result<(), RecordError> {
        let (mut size_bytes, mut candidates) = (0, Vec::new());
        let entries = fs::read_dir(&self.archive_directory).map_err(RecordError::from_io(&self.archive_directory))?;
        for entry in
            entries.flatten().filter(|entry| entry.file_name().to_string_lossy().starts_with(&self.name_prefix))
        {
            let source = targets.iter().find(|(target, _)| *target == entry.path()).map(|(_, source)| source);
            for aircraft in list_recorded_aircraft(&entry.path())? {
                let series = SeriesDirectory::new(&entry.path(), aircraft);
                let kept_numbers = series.list_files(SeriesFile::Incident)?;
                for number in series.list_files(SeriesFile::Segment)? {
                    let Ok(metadata) = fs::metadata(series.get_path(SeriesFile::Segment, number)) else { continue };
                    size_bytes += metadata.len();
                    let is_in_source = |source: &PathBuf| {
                        SeriesDirectory::new(source, aircraft).get_path(SeriesFile::Segment, number).exists()
                    };
                    if kept_numbers.binary_search(&number).is_err() && !source.is_some_and(is_in_source) {
                        candidates.push((metadata.modified().ok(), number, metadata.len(), aircraft, series.clone()));
                    }
                }
            }
        }
        candidates.sort_by_key(|&(time, number, ..)| (time, number));
        let mut marked_times = HashMap::new();
        for (_, number, segment_bytes, aircraft, series) in candidates {
            if size_bytes <= max_bytes {
                break;
            }
            let paths = [number, number + 1].map(|number| series.get_path(SeriesFile::Segment, number));
            let marked_times_s = match marked_times.entry(aircraft) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(list_marked_times_s(&self.archive_directory, aircraft)?),
            };
            let is_kept = paths.iter().any(|path| path.exists() && has_incident(path, marked_times_s));
            let result = if is_kept {
                File::create(series.get_path(SeriesFile::Incident, number)).map(drop)
            } else {
                size_bytes -= segment_bytes;
                fs::remove_file(&paths[0]).and_then(|()| mark_as_expired(&series, number))
            };
            result.map_err(RecordError::from_io(&paths[0]))?;
        }
        Ok(())
    }
}

/// The highest marker explains every gap below it.
fn mark_as_expired(series: &SeriesDirectory, number: u64) -> io::Result<()> {
    let previous = series.list_files(SeriesFile::Expired).unwrap_or_default().pop();
    if previous < Some(number) {
        File::create(series.get_path(SeriesFile::Expired, number))?;
        previous.map_or(Ok(()), |previous| fs::remove_file(series.get_path(SeriesFile::Expired, previous)))?;
    }
    Ok(())
}

/// Returns how many segments have expired in `source` since the last one that `target` has.
fn copy_record(source: &Path, target: &Path, is_complete: bool) -> Result<u64, RecordError> {
    let (record_directory, mut missed_count) = (get_record_directory(target), 0);
    fs::create_dir_all(&record_directory).map_err(RecordError::from_io(&record_directory))?;
    for aircraft in list_recorded_aircraft(source)? {
        let [from, to] = [source, target].map(|directory| SeriesDirectory::new(directory, aircraft));
        fs::create_dir_all(&to.0).map_err(RecordError::from_io(&to.0))?;
        let mut numbers = from.list_files(SeriesFile::Segment)?;
        numbers.truncate(numbers.len().saturating_sub(usize::from(!is_complete)));
        let next_number = to.find_next_session();
        if let Some(expired) = from.list_files(SeriesFile::Expired)?.pop().filter(|&number| number >= next_number) {
            missed_count += expired + 1 - next_number;
            mark_as_expired(&to, expired).map_err(RecordError::from_io(&to.0))?;
        }
        for number in numbers {
            let [from_path, to_path] = [&from, &to].map(|series| series.get_path(SeriesFile::Segment, number));
            copy_tail(&from_path, &to_path).map_err(RecordError::from_io(&to_path))?;
        }
        let failed_sessions = from.list_failed_sessions();
        // The writer removes its marker at the next successful write.
        for session in to.list_failed_sessions().into_iter().filter(|session| !failed_sessions.contains(session)) {
            let path = to.get_path(SeriesFile::WriteFailed, session);
            fs::remove_file(&path).map_err(RecordError::from_io(&path))?;
        }
        for session in failed_sessions {
            let path = to.get_path(SeriesFile::WriteFailed, session);
            File::create(&path).map_err(RecordError::from_io(&path))?;
        }
    }
    for (from_path, to_path) in get_manifest_paths(source).into_iter().zip(get_manifest_paths(target)) {
        if let Some(bytes) = fs::read(from_path).ok().filter(|bytes| fs::read(&to_path).ok().as_ref() != Some(bytes)) {
            let result = fs::write(&to_path, bytes).and_then(|()| File::open(&to_path)?.sync_data());
            result.map_err(RecordError::from_io(&to_path))?;
        }
    }
    Ok(missed_count)
}

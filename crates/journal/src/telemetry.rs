//! One point a second of each aircraft, for the plots and the map (journal/decisions/stored-events.md).
//!
//! Each replica writes its own files from the statuses that it shows, without an fsync, and copies from its peers the seconds
//! that it lacks. Raft is not involved.
//! A segment is an array of fixed-size points by second and aircraft, and its name holds the version and the dimensions.
//! From version 2 on it is a sparse file of its full length, so any other length shows a truncation. From version 3 on,
//! a header has its columns.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use gerrow_api::TelemetryPoint;
use gerrow_runtime::files::{ignore_absence, inherit_owner};
use gerrow_runtime::print_warning;
use rustix::fs::SeekFrom;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

pub use crate::telemetry_columns::Columns;
use crate::telemetry_columns::verify_point;

pub const RETENTION_S: u64 = 24 * 3600;
const SEGMENT_S: u64 = 3600;
/// A segment counts for at least this much of the retention, which bounds the number of files.
const MIN_COUNTED_S: u64 = 600;
const SEGMENT_PREFIX: &str = "telemetry-v";
const VERSION: u32 = 3;
/// The rest of the disk is left to the journal.
const MIN_FREE_BYTES: u64 = 256 << 20;
const HEADER_BYTES: usize = 16 << 10;

static DAMAGED_PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// The handling of a segment whose header cannot be read.
#[derive(Clone, Copy, PartialEq)]
pub enum ReadErrorPolicy {
    /// A gateway warns, and continues without the segment's points.
    Warn,
    /// A backup or a restore would be incomplete.
    Fail,
}

struct Segment {
    path: PathBuf,
    version: u32,
    first_second: u64,
    aircraft: Range<u32>,
    /// Empty if the header is lost. No point is then intact.
    columns: Columns,
}

/// Returns the header, and its checksum for the file's name.
fn encode_header(columns: &Columns) -> (Vec<u8>, String) {
    let header = postcard::to_stdvec(columns).expect("the columns have a known length");
    let checksum = blake3::hash(&header).to_hex()[..8].to_owned();
    (header, checksum)
}

fn read_header(path: &Path, expected_checksum: &str) -> io::Result<Columns> {
    let mut bytes = Vec::with_capacity(HEADER_BYTES);
    let size_bytes = File::open(path)?.take(HEADER_BYTES as u64).read_to_end(&mut bytes)?;
    let columns = postcard::from_bytes(&bytes).ok().filter(|columns| encode_header(columns).1 == expected_checksum);
    if size_bytes < HEADER_BYTES {
        report_damage(path, format!("truncated to {size_bytes} bytes"));
    } else if columns.is_none() {
        report_damage(path, "damaged");
    }
    Ok(columns.unwrap_or_default())
}

/// Returns the version, the first second, the aircraft and the header's checksum.
fn parse_segment_name(name: &str) -> Option<(u32, u64, Range<u32>, Option<&str>)> {
    let parts: Vec<_> = name.strip_prefix(SEGMENT_PREFIX)?.split('-').collect();
    let ([version, second, start, end], remainder) = parts.split_first_chunk()?;
    let version = version.parse().ok()?;
    let checksum = match (version, remainder) {
        (1 | 2, []) => None,
        (VERSION, &[checksum]) => Some(checksum),
        _ => return None,
    };
    Some((version, second.parse().ok()?, start.parse().ok()?..end.parse().ok()?, checksum))
}

impl Segment {
    /// Describes a new segment that starts with `row`.
    fn from_row(directory: &Path, row: &Row) -> Self {
        let (Range { start, end }, (_, checksum)) = (&row.aircraft, encode_header(&row.columns));
        let path = directory.join(format!("{SEGMENT_PREFIX}{VERSION}-{}-{start}-{end}-{checksum}", row.second));
        Self {
            path,
            version: VERSION,
            first_second: row.second,
            aircraft: row.aircraft.clone(),
            columns: row.columns.clone(),
        }
    }

    /// Returns `None` for any other file.
    fn from_path(path: PathBuf, policy: ReadErrorPolicy) -> Option<Result<Self>> {
        let (version, first_second, aircraft, checksum) = parse_segment_name(path.file_name()?.to_str()?)?;
        let columns = match checksum {
            None => Columns::from_version_2(),
            Some(checksum) => match ignore_absence(read_header(&path, checksum)) {
                Ok(columns) => columns?,
                Err(error) if policy == ReadErrorPolicy::Fail => {
                    return Some(Err(error).with_context(|| format!("cannot read {}", path.display())));
                }
                Err(error) => {
                    report_read_error(&path, &error);
                    Columns::default()
                }
            },
        };
        Some(Ok(Self { path, version, first_second, aircraft, columns }))
    }

    fn can_hold_row(&self, row: &Row) -> bool {
        self.get_seconds().contains(&row.second) && (&self.aircraft, &self.columns) == (&row.aircraft, &row.columns)
    }

    fn get_seconds(&self) -> Range<u64> {
        self.first_second..self.first_second + SEGMENT_S
    }

    fn compute_offset(&self, second: u64, aircraft: u32) -> u64 {
        let index =
            (second - self.first_second) * self.aircraft.len() as u64 + u64::from(aircraft - self.aircraft.start);
        index * self.columns.count_point_bytes() as u64 + if self.version > 2 { HEADER_BYTES as u64 } else { 0 }
    }

    fn compute_size_bytes(&self) -> u64 {
        self.compute_offset(self.get_seconds().end, self.aircraft.start)
    }

    /// Returns the first second from `start_second` on that is not in a hole of the file.
    fn find_stored_second(&self, start_second: u64) -> Option<u64> {
        let start_second = self.get_seconds().find(|&second| second >= start_second)?;
        let get_offset = |second| self.compute_offset(second, self.aircraft.start);
        match rustix::fs::seek(self.open_file()?, SeekFrom::Data(get_offset(start_second))) {
            Ok(offset) => self.get_seconds().find(|second| get_offset(second + 1) > offset),
            Err(Errno::NXIO) => None,
            Err(_) => Some(start_second),
        }
    }

    /// Returns the seconds from the segment's start to its last row.
    fn measure_stored_s(&self) -> u64 {
        Vec::from_iter(self.get_seconds()).partition_point(|&second| self.find_stored_second(second).is_some()) as u64
    }

    /// Reports a file that is unreadable or truncated.
    fn open_file(&self) -> Option<File> {
        let path = &self.path;
        let open_checked = || {
            let file = File::open(path)?;
            file.read_at(&mut [0], 0)?;
            let size_bytes = file.metadata()?.len();
            let has_partial_point = self.version == 1 && size_bytes % self.columns.count_point_bytes() as u64 != 0;
            if self.version > 1 && size_bytes < self.compute_size_bytes() || has_partial_point {
                report_damage(path, format!("truncated to {size_bytes} bytes"));
            }
            io::Result::Ok(file)
        };
        open_checked().inspect_err(|error| report_read_error(path, error)).ok()
    }
}

fn report_damage(path: &Path, description: impl Display) {
    if DAMAGED_PATHS.lock().is_ok_and(|mut paths| paths.insert(path.to_owned())) {
        print_warning!("gateway: {} is {description}; the plots skip its lost points. Check the disk.", path.display());
    }
}

/// A segment that has just expired is absent.
fn report_read_error(path: &Path, error: &io::Error) {
    if error.kind() != io::ErrorKind::NotFound {
        report_damage(path, format!("unreadable ({error})"));
    }
}

fn list_segments(directory: &Path, policy: ReadErrorPolicy) -> Result<Vec<Segment>> {
    let files = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    files.iter().filter_map(|file| Segment::from_path(file.path(), policy)).collect()
}

pub fn check_segments(directory: &Path) {
    list_segments(directory, ReadErrorPolicy::Warn).into_iter().flatten().for_each(|segment| drop(segment.open_file()));
}

/// The points of consecutive aircraft that were stored in one second.
#[derive(Serialize, Deserialize)]
pub struct Row {
    pub second: u64,
    pub(crate) aircraft: Range<u32>,
    pub(crate) bytes: Vec<u8>,
    pub(crate) columns: Columns,
}

impl Row {
    /// `points` has one element for each aircraft.
    pub fn new(
        second: u64,
        aircraft: Range<u32>,
        columns: Columns,
        points: impl Iterator<Item = Option<TelemetryPoint>>,
    ) -> Self {
        let bytes = points.flat_map(|point| {
            point.map_or_else(|| vec![0; columns.count_point_bytes()], |point| columns.encode_point(&point, second))
        });
        Self { second, aircraft, bytes: bytes.collect(), columns }
    }
}

/// Returns the seconds in which the points of `times_ms` can have been stored.
pub fn compute_seconds(times_ms: &RangeInclusive<u64>) -> Range<u64> {
    /// A sample is stored at most this many seconds after it was taken.
    const MAX_SAMPLE_AGE_S: u64 = 4;
    times_ms.start() / 1000..times_ms.end() / 1000 + MAX_SAMPLE_AGE_S
}

/// Returns the rows that have an intact point, oldest first. `select` gives a segment's seconds and aircraft to read.
fn read_rows(directory: &Path, select: impl Fn(&Segment) -> (Vec<u64>, Range<u32>)) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for segment in list_segments(directory, ReadErrorPolicy::Warn)? {
        let ((seconds, aircraft), path, point_bytes) =
            (select(&segment), segment.path.clone(), segment.columns.count_point_bytes());
        let Some(file) = seconds.first().and_then(|_| segment.open_file()) else { continue };
        for second in seconds {
            let mut bytes = vec![0; aircraft.len() * point_bytes];
            let result = file.read_at(&mut bytes, segment.compute_offset(second, aircraft.start));
            if result.inspect_err(|error| report_read_error(&path, error)).unwrap_or(0) == 0 {
                break;
            }
            let mut points = bytes.chunks(point_bytes).filter(|point| point.iter().any(|&byte| byte != 0));
            if points.clone().any(|point| verify_point(point).is_some()) {
                rows.push(Row { second, aircraft: aircraft.clone(), bytes, columns: segment.columns.clone() });
            } else if points.next().is_some() {
                report_damage(&path, "damaged");
            }
        }
    }
    rows.sort_by_key(|row| row.second);
    Ok(rows)
}

/// Returns a row of `aircraft` alone for each of its points that can be in `times_ms`.
pub fn read_aircraft_rows(directory: &Path, aircraft: u32, times_ms: &RangeInclusive<u64>) -> Result<Vec<Row>> {
    let Range { start, end } = compute_seconds(times_ms);
    read_rows(directory, |segment| {
        let seconds = segment.get_seconds().start.max(start)..segment.get_seconds().end.min(end);
        (seconds.filter(|_| segment.aircraft.contains(&aircraft)).collect(), aircraft..aircraft.saturating_add(1))
    })
}

pub fn read_fleet_rows(directory: &Path, seconds: &[u64]) -> Result<Vec<Row>> {
    read_rows(directory, |segment| {
        (
            seconds.iter().copied().filter(|second| segment.get_seconds().contains(second)).collect(),
            segment.aircraft.clone(),
        )
    })
}

/// Returns a lower bound of the seconds from `start_second` on that have a row, or `u64::MAX` if there is none.
pub fn find_next_second(directory: &Path, start_second: u64) -> Result<u64> {
    let segments = list_segments(directory, ReadErrorPolicy::Warn)?;
    Ok(segments.iter().filter_map(|segment| segment.find_stored_second(start_second)).min().unwrap_or(u64::MAX))
}

/// Passes each row that is not empty to `visit`, oldest segment first. It fails at any read error.
pub fn visit_rows(directory: &Path, mut visit: impl FnMut(&Row) -> Result<()>) -> Result<()> {
    let mut segments = list_segments(directory, ReadErrorPolicy::Fail)?;
    segments.sort_by_key(|segment| segment.first_second);
    for segment in segments {
        let path = segment.path.clone();
        let describe_failure = || format!("cannot read {}", path.display());
        let Some(file) = ignore_absence(File::open(&path)).with_context(describe_failure)? else { continue };
        let mut reader = io::BufReader::with_capacity(1 << 20, file);
        reader.seek_relative(segment.compute_offset(segment.first_second, segment.aircraft.start) as i64)?;
        for second in segment.get_seconds() {
            let mut bytes = vec![0; segment.aircraft.len() * segment.columns.count_point_bytes()];
            match reader.read_exact(&mut bytes) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
                result => result.with_context(describe_failure)?,
            }
            if bytes.iter().any(|&byte| byte != 0) {
                visit(&Row { second, aircraft: segment.aircraft.clone(), bytes, columns: segment.columns.clone() })?;
            }
        }
    }
    Ok(())
}

/// Returns the points in `times_ms` of the results of [`read_aircraft_rows`]. Of two rows of one second, the last counts.
pub fn merge_points(rows: Vec<Row>, times_ms: &RangeInclusive<u64>) -> Vec<TelemetryPoint> {
    let rows = BTreeMap::from_iter(rows.into_iter().map(|row| (row.second, row)));
    let points = rows.into_values().filter_map(|row| row.columns.decode_point(&row.bytes, row.second));
    let points = BTreeMap::from_iter(points.map(|point| (point.time_unix_ms, point)));
    points.into_values().filter(|point| times_ms.contains(&point.time_unix_ms)).collect()
}

pub struct Writer {
    directory: PathBuf,
    policy: ReadErrorPolicy,
    open: Option<(Segment, File)>,
}

impl Writer {
    pub fn new(directory: PathBuf, policy: ReadErrorPolicy) -> Self {
        Self { directory, policy, open: None }
    }

    /// Fails if less than [`MIN_FREE_BYTES`] are free.
    pub fn write_row(&mut self, row: &Row) -> Result<()> {
        let (segment, file) = self.open_for_row(row)?;
        Ok(file.write_all_at(&row.bytes, segment.compute_offset(row.second, row.aircraft.start))?)
    }

    /// Adds `point` to the stored row with the second and the dimensions of `row`, unless `aircraft` has a point there.
    pub fn fill_point(&mut self, row: &Row, aircraft: u32, point: &TelemetryPoint) -> Result<()> {
        let (segment, file) = self.open_for_row(row)?;
        let (offset, mut stored) =
            (segment.compute_offset(row.second, aircraft), vec![0; row.columns.count_point_bytes()]);
        File::open(&segment.path)?.read_exact_at(&mut stored, offset)?;
        if verify_point(&stored).is_none() {
            file.write_all_at(&row.columns.encode_point(point, row.second), offset)?;
        }
        Ok(())
    }

    fn open_for_row(&mut self, row: &Row) -> Result<(&Segment, &File)> {
        let open = self.open.take().filter(|(segment, _)| segment.can_hold_row(row));
        let (segment, file) =
            self.open.insert(open.map_or_else(|| open_segment(&self.directory, self.policy, row), Ok)?);
        let disk = rustix::fs::fstatvfs(&file)?;
        ensure!(disk.f_bavail * disk.f_frsize >= MIN_FREE_BYTES, "less than {} MiB are free", MIN_FREE_BYTES >> 20);
        Ok((segment, file))
    }
}

/// Deletes each segment after which [`RETENTION_S`] are stored before `end_second`. The time without rows does not count,
/// since it may be a step of the wall clock.
fn delete_expired_segments(segments: &mut Vec<Segment>, end_second: u64) {
    segments.sort_by_key(|segment| std::cmp::Reverse(segment.first_second));
    let (mut stored_s, mut next_second) = (0, end_second);
    segments.retain(|segment| {
        let Range { start, end } = segment.get_seconds();
        if stored_s >= RETENTION_S && end + RETENTION_S <= end_second {
            fs::remove_file(&segment.path).unwrap_or_else(|error| report_read_error(&segment.path, &error));
            return false;
        }
        stored_s += match next_second <= end {
            true => next_second.saturating_sub(start),
            false => segment.measure_stored_s().max(MIN_COUNTED_S),
        };
        next_second = next_second.min(start);
        true
    });
}

/// Deletes the segments that have expired by the second of `row`, and opens an intact or a new one that covers it.
fn open_segment(directory: &Path, policy: ReadErrorPolicy, row: &Row) -> Result<(Segment, File)> {
    let (mut chosen, mut segments) = (Segment::from_row(directory, row), list_segments(directory, policy)?);
    delete_expired_segments(&mut segments, row.second);
    for segment in segments.into_iter().filter(|segment| segment.can_hold_row(row)) {
        if ignore_absence(fs::metadata(&segment.path))?.is_some_and(|file| file.len() == segment.compute_size_bytes()) {
            chosen = segment;
        }
    }
    let path = chosen.path.clone();
    if !path.try_exists()? {
        // A reader must not see the file before it has its length.
        let new_file = tempfile::NamedTempFile::new_in(directory)?;
        new_file.as_file().set_len(chosen.compute_size_bytes())?;
        new_file.as_file().write_all_at(&encode_header(&row.columns).0, 0)?;
        new_file.as_file().sync_data()?;
        inherit_owner(new_file.path())?;
        new_file.persist(&path)?;
    }
    Ok((chosen, File::options().write(true).open(&path).with_context(|| path.display().to_string())?))
}

#[cfg(test)]
mod tests;

//! Reads the record of a flight from the directories of its hosts, one aircraft at a time.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use crate::layout::SeriesDirectory;
use crate::series::SeriesReader;
use crate::{Event, Frame, Manifest, Process, RecordError, TimedEvent, decode_entry};

/// One monotonic clock. The `time_ns` of two events are comparable only if their clocks are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockId {
    pub host: u32,
    /// Changes whenever the host's writer restarts.
    pub session: u32,
}

#[derive(Clone, Debug, PartialEq)]
pub struct RecordedEvent {
    pub clock: ClockId,
    /// The event's time on an axis that all hosts share, to within a few frames. It is near the frame time.
    pub aligned_ns: i64,
    pub timed: TimedEvent,
}

struct Host {
    directory: PathBuf,
    manifest: Manifest,
}

/// The record of one flight. A host whose directory was not given reads as one long gap.
pub struct Record {
    hosts: BTreeMap<u32, Host>,
    /// The manifest of the first directory, for the fields that all hosts share.
    manifest: Manifest,
}

impl Record {
    /// Reads the manifests of the output or data directories `directories`, and checks that they are of one flight.
    pub fn open_directories(directories: &[impl AsRef<Path>]) -> Result<Self, RecordError> {
        let first_directory = directories.first().map_or(Path::new("."), AsRef::as_ref);
        let first = Manifest::read_file(first_directory)?;
        let mut hosts = BTreeMap::new();
        for directory in directories.iter().map(AsRef::as_ref) {
            let manifest = Manifest::read_file(directory)?;
            if let Some(field) = find_different_field(&first, &manifest) {
                let reason = format!("it is of another flight than {}: {field} differs", first_directory.display());
                return Err(RecordError::from_reason(directory, reason));
            }
            let index = manifest.host_index;
            if let Some(other) = hosts.insert(index, Host { directory: directory.to_owned(), manifest }) {
                let reason = format!("host_index {index} is also that of {}", other.directory.display());
                return Err(RecordError::from_reason(directory, reason));
            }
        }
        Ok(Self { hosts, manifest: first })
    }

    /// Returns the first directory's manifest.
    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn iter_manifests(&self) -> impl Iterator<Item = &Manifest> {
        self.hosts.values().map(|host| &host.manifest)
    }

    pub fn iter_missing_hosts(&self) -> impl Iterator<Item = u32> {
        (0..self.manifest.host_count).filter(|index| !self.hosts.contains_key(index))
    }

    /// Returns an aircraft's events: each process's in the order of writing, and all merged by `aligned_ns`.
    pub fn read_aircraft(&self, aircraft: u32) -> Result<AircraftReader, RecordError> {
        self.read_selection(aircraft, i64::MIN..=i64::MAX)
    }

    /// As [`Self::read_aircraft`], but skips the blocks that lie outside `frames`.
    pub fn read_frames(&self, aircraft: u32, frames: RangeInclusive<Frame>) -> Result<AircraftReader, RecordError> {
        self.read_selection(aircraft, frames.start().get_start_ns()..=(*frames.end() + 1).get_start_ns())
    }

    /// Returns an aircraft's `Submitted`, `Signed` and `Window` events without reading a segment.
    pub fn read_index(&self, aircraft: u32) -> Result<Vec<Event>, RecordError> {
        let mut events = Vec::new();
        for host in self.hosts.values() {
            let directory = SeriesDirectory::new(&host.directory, aircraft);
            for segment in directory.list_segments().map_err(RecordError::from_io(&directory.0))? {
                let path = directory.get_index_path(segment);
                let bytes = match fs::read(&path) {
                    Err(error) if error.kind() == ErrorKind::NotFound => continue,
                    bytes => bytes.map_err(RecordError::from_io(&path))?,
                };
                let mut entries = bytes.as_slice();
                events.extend(std::iter::from_fn(|| decode_entry(&mut entries)).map(|(_, event)| event));
            }
        }
        Ok(events)
    }

    fn read_selection(&self, aircraft: u32, selection_ns: RangeInclusive<i64>) -> Result<AircraftReader, RecordError> {
        let peers = Process::iter_peers();
        let mut indexes: Vec<u32> = peers.map(|process| self.manifest.get_host(aircraft, process)).collect();
        let has_series = |host: &Host| SeriesDirectory::new(&host.directory, aircraft).0.is_dir();
        indexes.extend(self.hosts.iter().filter(|(_, host)| has_series(host)).map(|(&index, _)| index));
        indexes.sort_unstable();
        indexes.dedup();
        let open_series = |index| {
            let host = self.hosts.get(&index);
            let directory = host.map(|host| SeriesDirectory::new(&host.directory, aircraft));
            let manifest = host.map_or(&self.manifest, |host| &host.manifest);
            SeriesReader::open_directory(directory, manifest, index, aircraft, selection_ns.clone())
        };
        let series: Vec<_> = indexes.into_iter().map(open_series).collect::<Result<_, _>>()?;
        Ok(AircraftReader { heads: vec![None; series.len()], series })
    }
}

fn find_different_field(first: &Manifest, other: &Manifest) -> Option<&'static str> {
    let comparisons = [
        ("kind", first.kind == other.kind),
        ("law", first.law == other.law),
        ("aircraft_count", first.aircraft_count == other.aircraft_count),
        ("host_count", first.host_count == other.host_count),
        ("placement", first.placement == other.placement),
        ("seed", first.seed == other.seed),
        ("conditions", first.conditions == other.conditions),
        ("start_time_unix_s", first.start_time_unix_s == other.start_time_unix_s),
    ];
    comparisons.into_iter().find(|(_, is_equal)| !is_equal).map(|(field, _)| field)
}

/// Streams one aircraft's events. It holds two blocks of each host.
pub struct AircraftReader {
    series: Vec<SeriesReader>,
    heads: Vec<Option<RecordedEvent>>,
}

impl AircraftReader {
    pub fn read_event(&mut self) -> Result<Option<RecordedEvent>, RecordError> {
        if let [only] = self.series.as_mut_slice() {
            return only.read_event();
        }
        for (head, series) in self.heads.iter_mut().zip(&mut self.series) {
            if head.is_none() {
                *head = series.read_event()?;
            }
        }
        let heads = self.heads.iter_mut().filter(|head| head.is_some());
        Ok(heads.min_by_key(|head| head.as_ref().map(|event| event.aligned_ns)).and_then(Option::take))
    }
}

impl Iterator for AircraftReader {
    type Item = Result<RecordedEvent, RecordError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_event().transpose()
    }
}

//! Reads the record of a flight from the directories of its hosts, one aircraft at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind::{InvalidData, NotFound};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use crate::alignment::{Session, align_sessions, list_sessions};
use crate::archive::list_earlier_records;
use crate::block::hash_id;
use crate::host_gaps::{HostGaps, MAX_ARRIVAL_DELAY_NS};
use crate::layout::{SeriesDirectory, SeriesFile, list_recorded_aircraft};
use crate::manifest::get_manifest_paths;
use crate::segments::{Block, BlockReader};
use crate::series::{SeriesPart, SeriesReader, open_blocks};
use crate::{
    CommandId, Event, FaultPhase, FlightKind, Frame, GapCause, Manifest, Process, RecordError, TailNumber, TimedEvent,
};

/// The interval of one block, to which the start of a flight is known.
const MAX_START_DELAY_NS: i64 = 1_000_000_000;
/// Bounds the work that a stray directory's name can cause.
const MAX_AIRCRAFT_COUNT: u32 = 100_000;

/// One monotonic clock. The `time_ns` of two events are comparable only if their clocks are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockId {
    pub host: u32,
    /// The index among the host's successive records, oldest first.
    pub part: usize,
    /// Changes whenever the host's writer restarts.
    pub session: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct RecordedEvent {
    pub clock: ClockId,
    /// The event's time on an axis that all hosts share, to within a few frames. It starts at the frame time, and never
    /// steps.
    pub aligned_ns: i64,
    /// The host ran too briefly around a step of frame time, so `aligned_ns` can be wrong by that step.
    pub is_alignment_ambiguous: bool,
    /// The frame time that the event's host followed, to within a few frames.
    pub frame_time_ns: i64,
    pub timed: TimedEvent,
}

/// One of a host's successive records. A changed fleet, law or format starts a new one.
struct Part {
    directory: PathBuf,
    manifest: Manifest,
}

/// The record of one flight. A host whose directory was not given reads as one long gap.
pub struct Record {
    /// Each host's parts, oldest first.
    hosts: BTreeMap<u32, Vec<Part>>,
    /// The latest manifest of the first directory, for the fields that all hosts share.
    manifest: Manifest,
    file_errors: Vec<String>,
    unread_series: Vec<(u32, PathBuf)>,
}

impl Record {
    /// Reads the manifests of the output or data directories `directories`, and checks that they are of one flight.
    pub fn open_directories(directories: &[impl AsRef<Path>]) -> Result<Self, RecordError> {
        let first_directory = directories.first().map_or(Path::new("."), AsRef::as_ref);
        let manifest = Manifest::read_file(first_directory)?;
        let mut record = Self { hosts: BTreeMap::new(), manifest, file_errors: Vec::new(), unread_series: Vec::new() };
        for directory in directories.iter().map(AsRef::as_ref) {
            let latest = record.open_part(directory)?;
            if let Some(field) = record.manifest.find_different_field(&latest.manifest) {
                let reason = format!("it is of another flight than {}: {field} differs", first_directory.display());
                return Err(RecordError::from_reason(directory, reason));
            }
            let (index, mut parts) = (latest.manifest.host_index, record.open_earlier_parts(&latest)?);
            parts.push(latest);
            if let Some(other) = record.hosts.insert(index, parts).and_then(|mut parts| parts.pop()) {
                let reason = format!("host_index {index} is also that of {}", other.directory.display());
                return Err(RecordError::from_reason(directory, reason));
            }
        }
        Ok(record)
    }

    /// Returns the files that a writer made in `directory`, relative to it: the manifests, and the series of one
    /// aircraft or of all.
    pub fn list_files(directory: &Path, aircraft: Option<u32>) -> Result<Vec<PathBuf>, RecordError> {
        let mut paths = Self::list_manifest_files(directory);
        for number in aircraft.map_or_else(|| list_recorded_aircraft(directory), |only| Ok(vec![only]))? {
            paths.extend(Self::list_series_files(directory, number)?);
        }
        Ok(paths)
    }

    /// Returns the manifests in `directory`, relative to it.
    pub fn list_manifest_files(directory: &Path) -> Vec<PathBuf> {
        get_manifest_paths(Path::new("")).into_iter().filter(|path| directory.join(path).exists()).collect()
    }

    /// Returns the files of the series of `aircraft` in `directory`, relative to it.
    pub fn list_series_files(directory: &Path, aircraft: u32) -> Result<Vec<PathBuf>, RecordError> {
        let (mut paths, relative_series) = (Vec::new(), SeriesDirectory::new(Path::new(""), aircraft));
        for file in SeriesFile::ALL {
            let numbers = SeriesDirectory::new(directory, aircraft).list_files(file)?;
            paths.extend(numbers.into_iter().map(|number| relative_series.get_path(file, number)));
        }
        Ok(paths)
    }

    /// Returns the aircraft of which `directory` has a series.
    pub fn list_aircraft(directory: &Path) -> Result<Vec<u32>, RecordError> {
        Ok(list_recorded_aircraft(directory)?.into_iter().collect())
    }

    /// Returns the first directory's latest manifest.
    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns the manifest under which the events of `clock` were recorded.
    pub fn get_manifest_of(&self, clock: ClockId) -> &Manifest {
        self.hosts
            .get(&clock.host)
            .and_then(|parts| parts.get(clock.part))
            .map_or(&self.manifest, |part| &part.manifest)
    }

    /// Returns each host's latest manifest.
    pub fn iter_manifests(&self) -> impl Iterator<Item = &Manifest> {
        self.hosts.values().filter_map(|parts| Some(&parts.last()?.manifest))
    }

    /// Returns each aircraft that has or had `tail_number`, by any manifest.
    pub fn list_tail_number_holders(&self, tail_number: &TailNumber) -> BTreeSet<u32> {
        let mut holders = BTreeSet::new();
        for Part { manifest, .. } in self.hosts.values().flatten() {
            holders.extend(manifest.tail_numbers.find_aircraft(tail_number));
            let entries = manifest.tail_number_history.0.iter().filter(|(_, other)| other == tail_number);
            holders.extend(entries.map(|&(aircraft, _)| aircraft));
        }
        holders
    }

    /// Returns the size of the largest fleet in any part of the record, with the aircraft that were added in flight.
    pub fn get_aircraft_count(&self) -> u32 {
        let count_aircraft = |part: &Part| {
            let last = list_recorded_aircraft(&part.directory).into_iter().flatten().max();
            part.manifest
                .aircraft_count
                .max(last.map_or(0, |aircraft| aircraft.saturating_add(1).min(MAX_AIRCRAFT_COUNT)))
        };
        self.hosts.values().flatten().map(count_aircraft).max().unwrap_or(0)
    }

    pub fn iter_missing_hosts(&self) -> impl Iterator<Item = u32> {
        (0..self.manifest.host_count).filter(|index| !self.hosts.contains_key(index))
    }

    /// Returns one message for each damaged manifest, and for each earlier record that was left out.
    pub fn get_file_errors(&self) -> &[String] {
        &self.file_errors
    }

    /// Returns the aircraft and the directory of each series that has blocks, in an earlier record without a readable manifest.
    pub fn get_unread_series(&self) -> &[(u32, PathBuf)] {
        &self.unread_series
    }

    /// Returns an aircraft's events: each process's in the order of writing, and all merged by `aligned_ns`.
    pub fn read_aircraft(&self, aircraft: u32) -> AircraftReader<'_> {
        self.read_selection(aircraft, &[i64::MIN..=i64::MAX])
    }

    /// As [`Self::read_aircraft`], but skips the blocks that lie outside every range of `frames`.
    pub fn read_frames(&self, aircraft: u32, frames: &[RangeInclusive<Frame>]) -> AircraftReader<'_> {
        let selection_ns =
            frames.iter().map(|frames| frames.start().get_start_ns()..=(*frames.end() + 1).get_start_ns());
        self.read_selection(aircraft, &selection_ns.collect::<Vec<_>>())
    }

    /// Verifies every block without decoding it, and so returns only `Unrecorded` events.
    pub fn verify_aircraft(&self, aircraft: u32) -> AircraftReader<'_> {
        let mut reader = self.read_aircraft(aircraft);
        reader.series.iter_mut().for_each(|series| series.decodes_entries = false);
        reader
    }

    /// Returns the fields of the aircraft's `Window` event, from the blocks' headers.
    pub fn find_window(&self, aircraft: u32) -> Option<(Frame, u64)> {
        self.iter_block_readers(aircraft).flatten().find_map(|block| block.summary.window)
    }

    /// Returns a frame of each block whose header says that the client, the gateway or the airframe names `id` in it.
    pub fn find_command(&self, aircraft: u32, id: &CommandId) -> Vec<Frame> {
        let hash = hash_id(id);
        self.find_blocks(aircraft, |_, block| block.summary.id_hashes.contains(&hash))
    }

    /// As [`Self::find_command`], but reads every body, and so finds the events of every process.
    pub fn search_command(&self, aircraft: u32, id: &CommandId) -> Vec<Frame> {
        let encoded = postcard::to_stdvec(id).expect("an ID always serializes");
        let finder = memchr::memmem::Finder::new(&encoded);
        self.find_blocks(aircraft, |blocks, block| {
            blocks.read_body(block).is_some_and(|chunks| finder.find(&chunks).is_some())
        })
    }

    /// Returns the frame that was current at a Unix time by the wall clock of each host that was recording then, in
    /// ascending order. If none was, it is that of the host with the nearest block.
    pub fn list_frames_at(&self, aircraft: u32, unix_ns: i64) -> Vec<Frame> {
        // A simulated aircraft's Unix time is its frame time.
        if self.manifest.kind == FlightKind::Sim {
            return vec![Frame::from_time_ns(unix_ns)];
        }
        let measure_distance = |Block { header, .. }| {
            let time_ns = unix_ns.saturating_sub(header.wall_offset_ns);
            Some((
                time_ns.abs_diff(header.end_ns),
                Frame::from_time_ns(time_ns.saturating_add(header.frame_offset_ns?)),
            ))
        };
        let readers = self.iter_block_readers(aircraft);
        let nearest = Vec::from_iter(readers.filter_map(|blocks| blocks.filter_map(measure_distance).min()));
        let max_distance_ns = nearest.iter().min().map_or(0, |own| own.0).max(2 * MAX_START_DELAY_NS as u64);
        let mut frames = Vec::from_iter(nearest.iter().filter(|own| own.0 <= max_distance_ns).map(|own| own.1));
        frames.sort_unstable();
        frames
    }

    /// Returns the Unix time of the aircraft's earliest block.
    pub fn find_start_unix_ns(&self, aircraft: u32) -> Option<i64> {
        let first_blocks = self.iter_block_readers(aircraft).filter_map(|mut blocks| blocks.next());
        first_blocks.map(|block| block.header.start_ns.saturating_add(block.header.wall_offset_ns)).min()
    }

    fn find_blocks(&self, aircraft: u32, is_match: impl Fn(&mut BlockReader, &Block) -> bool) -> Vec<Frame> {
        let mut frames = Vec::new();
        for mut blocks in self.iter_block_readers(aircraft) {
            let mut frame_offset_ns = None;
            while let Some(block) = blocks.next() {
                frame_offset_ns = block.header.frame_offset_ns.or(frame_offset_ns.filter(|_| block.header.index > 0));
                if is_match(&mut blocks, &block) {
                    let offset_ns = frame_offset_ns.unwrap_or(block.header.wall_offset_ns);
                    frames.push(Frame::from_time_ns(block.header.start_ns.saturating_add(offset_ns)));
                }
            }
        }
        frames
    }

    fn open_part(&mut self, directory: &Path) -> Result<Part, RecordError> {
        let (manifest, error) = Manifest::read_copies(directory)?;
        self.file_errors
            .extend(error.map(|error| format!("{error}; the other manifest file was read, so copy that over it.")));
        Ok(Part { directory: directory.to_owned(), manifest })
    }

    fn open_earlier_parts(&mut self, latest: &Part) -> Result<Vec<Part>, RecordError> {
        let mut parts = Vec::new();
        // An added host can shift the indexes of the others.
        let is_same_flight = |earlier: &Manifest| {
            earlier.kind == latest.manifest.kind
                && earlier.host_count <= latest.manifest.host_count
                && (earlier.host_index == latest.manifest.host_index || earlier.host_count < latest.manifest.host_count)
        };
        for (_, directory) in list_earlier_records(&latest.directory)? {
            match self.open_part(&directory) {
                Ok(part) if is_same_flight(&part.manifest) => parts.push(part),
                Ok(_) => self.file_errors.push(format!(
                    "{} is of a scenario or of other hosts and was not read; give it as DIR to read it.",
                    directory.display()
                )),
                // That record may be intact, and hold a violation.
                Err(RecordError::Io { path, cause }) if ![NotFound, InvalidData].contains(&cause.kind()) => {
                    return Err(RecordError::Io { path, cause });
                }
                Err(error) => {
                    self.file_errors.push(format!("{error}; that record was not read."));
                    self.add_unread_series(&directory)?;
                }
            }
        }
        Ok(parts)
    }

    fn add_unread_series(&mut self, directory: &Path) -> Result<(), RecordError> {
        // The host ended during the first write of the manifest, so nothing is damaged.
        let paths = get_manifest_paths(directory);
        if paths[0].with_extension("tmp").exists() && !paths.iter().any(|path| path.exists()) {
            return Ok(());
        }
        for aircraft in list_recorded_aircraft(directory)? {
            let series = SeriesDirectory::new(directory, aircraft);
            let is_empty = |&number: &u64| {
                series.get_path(SeriesFile::Segment, number).metadata().is_ok_and(|file| file.len() == 0)
            };
            if !series.list_files(SeriesFile::Segment).is_ok_and(|numbers| numbers.iter().all(is_empty)) {
                self.unread_series.push((aircraft, series.0));
            }
        }
        Ok(())
    }

    fn iter_block_readers(&self, aircraft: u32) -> impl Iterator<Item = BlockReader> {
        self.hosts.keys().map(move |&host| open_blocks(&self.list_series_parts(aircraft, host)))
    }

    /// Returns the parts of the record of `host` that have, or should have, events of `aircraft`.
    fn list_series_parts(&self, aircraft: u32, host: u32) -> Vec<SeriesPart<'_>> {
        let parts = self.hosts.get(&host).into_iter().flatten().enumerate();
        let parts = parts.map(|(index, Part { directory, manifest })| SeriesPart {
            index,
            aircraft,
            session: manifest.sessions.get(&aircraft).copied().unwrap_or(0),
            is_interrupted: manifest.interrupted_aircraft.contains(&aircraft),
            directory: SeriesDirectory::new(directory, aircraft),
            manifest,
        });
        let may_exist = |path: &Path| path.metadata().map_or_else(|error| error.kind() != NotFound, |own| own.is_dir());
        let is_expected =
            |manifest: &Manifest| manifest.iter_recorders(aircraft).any(|(_, own)| own == manifest.host_index);
        parts.filter(|part| is_expected(part.manifest) || may_exist(&part.directory.0)).collect()
    }

    /// Returns the aligned time at which the other hosts began to fly, if the record of `host` begins later, as on a
    /// replaced disk. A runner marks that itself.
    fn find_missed_start_ns(&self, host: u32, sessions: &[Session]) -> Option<i64> {
        let own = sessions.iter().find(|session| session.clock.host == host)?;
        let manifest = self.get_manifest_of(own.clock);
        // A host that was added to the fleet has missed nothing of the smaller fleet's flight.
        let others =
            sessions.iter().filter(|other| self.get_manifest_of(other.clock).host_count >= manifest.host_count);
        let start_ns = others.filter_map(Session::get_first_frame_ns).min()?;
        let is_late = own.get_start_ns().saturating_sub(start_ns) > MAX_START_DELAY_NS;
        (is_late && manifest.kind == FlightKind::Up).then_some(start_ns)
    }

    /// Returns a gap for each host of an earlier layout whose share of that flight is in no directory, in time order. Another
    /// host has its index by now, so these are numbered from `host_count` on.
    fn list_retired_host_markers(&self, aircraft: u32, sessions: &[Session]) -> Vec<RecordedEvent> {
        let get_layout = |manifest: &Manifest| (manifest.host_count, Vec::from_iter(manifest.iter_recorders(aircraft)));
        let mut starts = Vec::from_iter(sessions.iter().map(|session| (session.get_start_ns(), session.clock)));
        starts.sort_by_key(|&(start_ns, _)| start_ns);
        // A flight has one layout, and one part of each host's record.
        let mut flights = Vec::<(i64, &Manifest, BTreeMap<u32, ClockId>)>::new();
        for (start_ns, clock) in starts {
            let manifest = self.get_manifest_of(clock);
            match flights.last_mut() {
                Some((_, first_manifest, clocks))
                    if get_layout(first_manifest) == get_layout(manifest)
                        && clocks.get(&clock.host).is_none_or(|earlier| earlier.part == clock.part) =>
                {
                    clocks.insert(clock.host, clock);
                }
                _ => flights.push((start_ns, manifest, [(clock.host, clock)].into())),
            }
        }
        let (mut markers, mut retired_hosts, mut latest_clocks) =
            (Vec::new(), BTreeMap::new(), BTreeMap::<u32, ClockId>::new());
        for (flight_index, &(start_ns, manifest, ref clocks)) in flights.iter().enumerate() {
            let end = flights.get(flight_index + 1).map(|&(end_ns, ..)| (FaultPhase::End, end_ns));
            // A host may have gone on running while another began a new part.
            latest_clocks.extend(clocks);
            let manifests = latest_clocks.values().map(|&clock| self.get_manifest_of(clock));
            let present_indexes = BTreeSet::from_iter(
                manifests.filter(|other| get_layout(other) == get_layout(manifest)).map(|other| other.host_index),
            );
            // In the current flight, a host's own series reports what it lacks.
            let is_current = end.is_none() && get_layout(manifest) == get_layout(&self.manifest);
            let is_retired =
                |index| !is_current && self.hosts.contains_key(&index) && !present_indexes.contains(&index);
            for (process, index) in manifest.iter_recorders(aircraft).filter(|&(_, index)| is_retired(index)) {
                let next_host = self.manifest.host_count.saturating_add(retired_hosts.len() as u32);
                let host = *retired_hosts.entry((flight_index, index)).or_insert(next_host);
                markers.extend([(FaultPhase::Start, start_ns)].into_iter().chain(end).map(|(phase, time_ns)| {
                    RecordedEvent {
                        clock: ClockId { host, ..ClockId::default() },
                        aligned_ns: time_ns,
                        is_alignment_ambiguous: false,
                        frame_time_ns: time_ns,
                        timed: TimedEvent {
                            process,
                            time_ns,
                            event: Event::Unrecorded { cause: GapCause::HostMissing, phase },
                        },
                    }
                }));
            }
        }
        markers.sort_by_key(|marker| marker.aligned_ns);
        markers
    }

    /// See [`HostGaps::resuming_hosts`].
    fn list_resuming_hosts(&self, sessions: &[Session]) -> BTreeSet<u32> {
        let follows_restart = |first: &&Session| {
            let times_ns = &self.get_manifest_of(first.clock).restart_times_unix_ns;
            times_ns.iter().any(|time_ns| time_ns.abs_diff(first.get_start_unix_ns()) <= MAX_ARRIVAL_DELAY_NS as u64)
        };
        let first_sessions = sessions.chunk_by(|left, right| left.clock.host == right.clock.host).map(|own| &own[0]);
        first_sessions.filter(follows_restart).map(|first| first.clock.host).collect()
    }

    fn read_selection(&self, aircraft: u32, selection_ns: &[RangeInclusive<i64>]) -> AircraftReader<'_> {
        let mut processes: BTreeMap<_, _> = self.hosts.keys().map(|&host| (host, BTreeSet::new())).collect();
        for (&host, Part { manifest, .. }) in
            self.hosts.iter().flat_map(|(host, parts)| parts.iter().map(move |part| (host, part)))
        {
            for (process, index) in manifest.iter_recorders(aircraft) {
                if index == manifest.host_index {
                    processes.entry(host).or_default().insert(process);
                } else if !self.hosts.contains_key(&index) {
                    processes.entry(index).or_default().insert(process);
                }
            }
        }
        // No manifest places an aircraft that was added in flight. Its moves do, but for the gateway.
        if aircraft >= self.manifest.aircraft_count {
            let recorders = (0..self.manifest.aircraft_count).flat_map(|other| self.manifest.iter_recorders(other));
            let ground = BTreeSet::from_iter(
                recorders.filter(|(process, _)| [Process::GATEWAY, Process::CLIENT].contains(process)),
            );
            for (process, host) in
                ground.into_iter().filter(|&(_, host)| !self.list_series_parts(aircraft, host).is_empty())
            {
                processes.entry(host).or_default().insert(process);
            }
        }
        let list_own = |&host: &u32| list_sessions(host, open_blocks(&self.list_series_parts(aircraft, host)));
        let mut sessions: Vec<_> = self.hosts.keys().flat_map(list_own).collect();
        align_sessions(&mut sessions);
        let resuming_hosts = self.list_resuming_hosts(&sessions);
        // Until it has flown for a while, such a host may show only its first guess of the frame time.
        let unplaced_clocks =
            Vec::from_iter(resuming_hosts.iter().filter(|host| processes[host].is_empty()).flat_map(|&host| {
                let own = sessions.iter().filter(move |session| session.clock.host == host);
                own.take_while(|session| !session.has_lasting_frame_time()).map(|session| session.clock)
            }));
        let mut placed = sessions.clone();
        placed.retain(|session| !unplaced_clocks.contains(&session.clock));
        // A host that got its first process in flight has missed nothing before that.
        let base_hosts = self.hosts.keys().filter(|host| !processes[host].is_empty());
        let missed_starts_ns: BTreeMap<_, _> =
            base_hosts.filter_map(|&host| Some((host, self.find_missed_start_ns(host, &placed)?))).collect();
        let markers = self.list_retired_host_markers(aircraft, &placed);
        let record_starts_ns = sessions.iter().rev().map(|own| (own.clock.host, own.get_start_ns())).collect();
        let series = processes.iter().filter_map(|(&host, processes)| {
            let parts = self.list_series_parts(aircraft, host);
            let own = sessions.extract_if(.., |session| session.clock.host == host).collect();
            (!parts.is_empty() || !processes.is_empty()).then(|| {
                let mut reader = SeriesReader::new(parts, host, selection_ns.to_vec(), own);
                reader.missed_start_ns = missed_starts_ns.get(&host).copied();
                reader
            })
        });
        let series: Vec<_> = series.collect();
        let mut gaps = HostGaps::new(processes, record_starts_ns, markers);
        gaps.resuming_hosts = resuming_hosts;
        unplaced_clocks.into_iter().for_each(|clock| gaps.mark_unplaced(clock));
        gaps.has_one_record = self.manifest.kind == FlightKind::Sim;
        AircraftReader { heads: vec![None; series.len()], series, gaps }
    }
}

/// Streams one aircraft's events. It holds two blocks of each host. What it can't read becomes `Unrecorded` events.
pub struct AircraftReader<'a> {
    series: Vec<SeriesReader<'a>>,
    heads: Vec<Option<RecordedEvent>>,
    gaps: HostGaps,
}

impl AircraftReader<'_> {
    /// Returns the time at which the last block that was read from the host of `clock` was written, if it is on `clock`.
    pub fn find_last_drain_ns(&self, clock: ClockId) -> Option<i64> {
        self.series.iter().find_map(|series| series.get_last_drain_ns(clock))
    }

    /// Returns one message for each file that was found damaged or unreadable so far.
    pub fn list_file_errors(&self) -> Vec<String> {
        self.series.iter().flat_map(|series| series.blocks.errors.iter().cloned()).collect()
    }

    fn read_event(&mut self) -> Option<RecordedEvent> {
        if let [only] = self.series.as_mut_slice()
            && !self.gaps.has_markers()
            && self.heads[0].is_none()
        {
            return only.read_event();
        }
        for (head, series) in self.heads.iter_mut().zip(&mut self.series) {
            if head.is_none() {
                *head = series.read_event();
            }
        }
        let heads = self.heads.iter_mut().filter(|head| head.is_some());
        let head = heads.min_by_key(|head| head.as_ref().map(|event| event.aligned_ns));
        let head_ns = head.as_deref().and_then(Option::as_ref).map_or(i64::MAX, |event| event.aligned_ns);
        self.gaps.pop_marker(head_ns).or_else(|| head?.take())
    }
}

impl Iterator for AircraftReader<'_> {
    type Item = RecordedEvent;

    fn next(&mut self) -> Option<RecordedEvent> {
        loop {
            let event = self.read_event();
            if event.as_ref().is_none_or(|event| self.gaps.observe_event(event)) {
                return event;
            }
        }
    }
}

//! Stores the entries that a host's supervisor drains from its processes' rings.
//!
//! Votes repeat the samples and each other, so one block holds all of an aircraft's processes and compresses to
//! little more than one copy. The writer decodes only the first entries of a chunk, and keeps no file open.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use zstd::bulk::Compressor;

use crate::archive::list_earlier_records;
use crate::block::{BlockHeader, BlockSummary, MAX_BLOCK_BYTES, encode_block, encode_chunk, hash_id};
use crate::layout::{SeriesDirectory, SeriesFile, list_recorded_aircraft};
use crate::trimming::{PAGE_BYTES, measure_kept_bytes, trim_segment};
use crate::{
    Event, FRAME_NS, Frame, Process, RecordError, TimedEvent, Volume, decode_entry, encode_entry, get_record_directory,
};

pub const DEFAULT_MAX_RECORD_BYTES: u64 = 16 << 30;

/// Deleting one segment then loses an eighth of an aircraft's history.
const SEGMENTS_PER_SERIES: u64 = 8;
/// The bound reserves two segments for the current one, and each exceeds its nominal size by up to a block.
const MIN_KEPT_SEGMENTS: u64 = SEGMENTS_PER_SERIES - 3;
const COMPRESSION_LEVEL: i32 = 1;
/// A chunk whose first entries show no frame time is not decoded any further.
const PEEKED_ENTRY_COUNT: usize = 3;

/// The entries of one aircraft that are not yet in a block.
#[derive(Default)]
struct Pending {
    chunks: Vec<u8>,
    summary: BlockSummary,
    start_ns: Option<i64>,
    frame_offsets_ns: Vec<i64>,
}

struct Segment {
    directory: SeriesDirectory,
    number: u64,
    size_bytes: u64,
    /// The archive's pass count from which the segment may be trimmed. It is set when the first trim is due.
    trim_pass_count: Option<u64>,
    /// After a failed trim, the excess at which the trim is retried.
    retry_excess_bytes: u64,
}

/// What decides whether an oversized segment is trimmed, kept or deleted.
#[derive(Clone, Copy)]
struct ExpiryConditions {
    archive_pass_count: Option<u64>,
    /// The archive may lack every segment of the earlier sessions. A stalled one is awaited for five eighths of the bound.
    awaits_first_pass: bool,
    /// Whether the first pass is awaited, and this run has written less than it leaves free. A full disk blocks commands.
    has_spare_space: bool,
    /// Whether the bound is the share of `max_bytes`, and not a lower one from the free space.
    is_bound_configured: bool,
    is_disk_full: bool,
}

/// One aircraft's segments.
struct Series {
    /// Oldest first, including those of earlier records, which count toward the size bound.
    closed: VecDeque<Segment>,
    current: Segment,
    /// The fields that carry over from one block to the next.
    header: BlockHeader,
    pending: Pending,
    /// Why the latest block could not be written.
    write_error: Option<RecordError>,
    written_bytes: u64,
    /// The largest size so far. A lack of free space stops its growth, and does not shrink it any further.
    peak_bytes: u64,
    /// The value of the [`SeriesFile::PeakSize`] marker.
    stored_peak_bytes: Option<u64>,
    /// Whether a trim has failed or waits for the archive. `peak_bytes` does not grow meanwhile.
    is_trim_pending: bool,
}

/// Writes one host's record. A write that fails drops its block, and the next block that is written marks the gap.
///
/// Several writers may share a directory if each has its own aircraft.
pub struct RecordWriter {
    directory: PathBuf,
    max_bytes: u64,
    /// The number of equal shares of `max_bytes`.
    series_count: u64,
    volume: Option<Volume>,
    archive_pass_count: Option<Arc<AtomicU64>>,
    series: BTreeMap<u32, Series>,
    /// The earlier records' segments of the aircraft without a series, oldest first.
    unowned_segments: VecDeque<(u32, Segment)>,
    is_suspended: bool,
    compressor: Compressor<'static>,
    compressed: Vec<u8>,
    scratch: Vec<u8>,
    dropped_block_count: u64,
}

impl RecordWriter {
    /// Continues the record in the output or data directory `directory`, or starts one. Each of this host's
    /// `aircraft_count` aircraft gets an equal share of `max_bytes`.
    pub fn open_directory(directory: &Path, aircraft_count: u32, max_bytes: u64) -> Result<Self, RecordError> {
        let path = get_record_directory(directory);
        Ok(Self {
            directory: directory.to_owned(),
            max_bytes,
            unowned_segments: list_earlier_segments(directory),
            is_suspended: false,
            series_count: aircraft_count.max(1).into(),
            volume: None,
            archive_pass_count: None,
            series: BTreeMap::new(),
            compressor: Compressor::new(COMPRESSION_LEVEL).map_err(RecordError::from_io(&path))?,
            compressed: Vec::new(),
            scratch: Vec::new(),
            dropped_block_count: 0,
        })
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Bounds the record also by the free space of `volume`, until the next call.
    pub fn set_volume(&mut self, volume: Option<Volume>) {
        self.volume = volume;
    }

    /// Defers each trim, and the first deletion, until the archive has had a whole pass. The caller increments `pass_count`
    /// after each [`crate::RecordMirror::copy_segments`], also a failed one.
    pub fn set_archive_pass_count(&mut self, pass_count: Arc<AtomicU64>) {
        self.archive_pass_count = Some(pass_count);
    }

    /// Drops every block as a failed write, until [`Self::resume_writes`].
    pub fn suspend_writes(&mut self) {
        self.is_suspended = true;
    }

    /// Starts the sessions in the directory as it now is. Call it only if no block has been written.
    pub fn resume_writes(&mut self) {
        (self.is_suspended, self.unowned_segments) = (false, list_earlier_segments(&self.directory));
        for (&aircraft, series) in &mut self.series {
            let new = Series::start_session(&self.directory, aircraft, &mut self.unowned_segments);
            (series.closed, series.current, series.header.session) = (new.closed, new.current, new.header.session);
            (series.peak_bytes, series.stored_peak_bytes) = (new.peak_bytes, new.stored_peak_bytes);
            series.pending.summary.preceding_bytes = new.pending.summary.preceding_bytes;
        }
    }

    /// Adds whole entries, as [`encode_entry`] concatenates them, to the aircraft's next block.
    pub fn append_entries(&mut self, aircraft: u32, process: Process, entries: &[u8]) {
        if entries.is_empty() {
            return;
        }
        let open_series = || Series::start_session(&self.directory, aircraft, &mut self.unowned_segments);
        let pending = &mut self.series.entry(aircraft).or_insert_with(open_series).pending;
        pending.add_chunk(process, entries);
        if let Some(start_ns) = pending.start_ns.filter(|_| pending.chunks.len() > MAX_BLOCK_BYTES / 4) {
            self.write_block(aircraft, start_ns);
        }
    }

    pub fn append_event(&mut self, aircraft: u32, event: &TimedEvent) {
        let mut entry = std::mem::take(&mut self.scratch);
        entry.clear();
        encode_entry(event.time_ns, &event.event, &mut entry);
        self.append_entries(aircraft, event.process, &entry);
        self.scratch = entry;
    }

    /// Writes what was appended for `aircraft`, if anything. Call it after draining all of the aircraft's rings, with
    /// the host's time before the drain. After a failed write even an empty block is written, which marks the gap.
    pub fn write_block(&mut self, aircraft: u32, now_ns: i64) {
        let is_due = |series: &Series| !series.pending.chunks.is_empty() || series.write_error.is_some();
        if self.series.get(&aircraft).is_some_and(is_due) {
            self.store_pending(aircraft, now_ns, false);
        }
    }

    /// Calls [`Self::write_block`] for every aircraft.
    pub fn write_blocks(&mut self, now_ns: i64) {
        self.list_aircraft().into_iter().for_each(|aircraft| self.write_block(aircraft, now_ns));
    }

    /// Writes each aircraft's last block. Returns the value for `Manifest::dropped_block_count`.
    pub fn finish_record(mut self, now_ns: i64) -> u64 {
        self.list_aircraft().into_iter().for_each(|aircraft| self.store_pending(aircraft, now_ns, true));
        self.dropped_block_count
    }

    /// Returns why the aircraft's latest block could not be written.
    pub fn get_write_error(&self, aircraft: u32) -> Option<&RecordError> {
        self.series.get(&aircraft)?.write_error.as_ref()
    }

    /// Returns the least time that the size bound retains of every aircraft, given that this writer has run for `elapsed`.
    pub fn estimate_retention(&self, elapsed: Duration) -> Option<Duration> {
        let series = self.series.values().max_by_key(|series| series.written_bytes)?;
        let kept_bytes = self.compute_series_bound(series) / SEGMENTS_PER_SERIES * MIN_KEPT_SEGMENTS;
        Duration::try_from_secs_f64(elapsed.as_secs_f64() * kept_bytes as f64 / series.written_bytes as f64).ok()
    }

    fn compute_series_bound(&self, series: &Series) -> u64 {
        let size_bytes = series.sum_closed_bytes() + series.current.size_bytes;
        let volume_bytes = self.volume.map_or(u64::MAX, |own| own.compute_series_bound(size_bytes, self.series_count));
        volume_bytes.max(series.peak_bytes).min(self.max_bytes / self.series_count)
    }

    fn get_expiry_conditions(&self) -> ExpiryConditions {
        let archive_pass_count = self.archive_pass_count.as_ref().map(|count| count.load(Ordering::Acquire));
        let sum_written_bytes = || self.series.values().map(|series| series.written_bytes).sum::<u64>();
        let awaits_first_pass = archive_pass_count == Some(0)
            && sum_written_bytes() < self.max_bytes / SEGMENTS_PER_SERIES * MIN_KEPT_SEGMENTS;
        let has_spare_space = awaits_first_pass && self.volume.is_some_and(|own| sum_written_bytes() < own.free_bytes);
        ExpiryConditions {
            archive_pass_count,
            awaits_first_pass,
            has_spare_space,
            is_bound_configured: true,
            is_disk_full: false,
        }
    }

    /// Returns the aircraft for which entries have been appended.
    pub fn list_aircraft(&self) -> Vec<u32> {
        self.series.keys().copied().collect()
    }

    /// The aircraft that have left this host keep only the space that the others don't yet need.
    fn expire_unowned_segments(&mut self) {
        if self.unowned_segments.is_empty() || self.is_suspended {
            return;
        }
        let segment_bytes = self.max_bytes / self.series_count / SEGMENTS_PER_SERIES;
        let reserved_bytes = 2 * segment_bytes * self.series.len() as u64;
        let closed = self.series.values().flat_map(|series| &series.closed);
        let segments = closed.chain(self.unowned_segments.iter().map(|(_, segment)| segment));
        let mut size_bytes = reserved_bytes + segments.map(|segment| segment.size_bytes).sum::<u64>();
        let conditions = self.get_expiry_conditions();
        while let Some((_, oldest)) = self.unowned_segments.front_mut().filter(|_| size_bytes > self.max_bytes) {
            let Some(freed_bytes) = oldest.expire_bytes(size_bytes - self.max_bytes, segment_bytes, conditions) else {
                return;
            };
            size_bytes -= freed_bytes;
            self.unowned_segments.pop_front_if(|(_, oldest)| oldest.size_bytes == 0);
        }
    }

    fn store_pending(&mut self, aircraft: u32, now_ns: i64, is_last: bool) {
        // Moves bring further aircraft.
        self.series_count = self.series_count.max(self.series.len() as u64);
        let Some(series) = self.series.get_mut(&aircraft) else { return };
        if !series.is_trim_pending {
            series.peak_bytes = series.peak_bytes.max(series.sum_closed_bytes() + series.current.size_bytes);
        }
        let max_series_bytes = self.compute_series_bound(&self.series[&aircraft]);
        let is_bound_configured = max_series_bytes == self.max_bytes / self.series_count;
        let conditions = ExpiryConditions { is_bound_configured, ..self.get_expiry_conditions() };
        let series = self.series.get_mut(&aircraft).expect("it was just found");
        if !self.is_suspended {
            series.enforce_size_bound(max_series_bytes, conditions);
        }
        let header = series.build_header(now_ns, is_last);
        self.compressed.clear();
        self.compressed.reserve(zstd::zstd_safe::compress_bound(series.pending.chunks.len()));
        let result = self.compressor.compress_to_buffer(&series.pending.chunks, &mut self.compressed);
        let result = result.map_err(RecordError::from_io(&self.directory)).and_then(|_| {
            if self.is_suspended {
                return Err(RecordError::from_reason(&self.directory, "the record could not be started"));
            }
            encode_block(&header, &mut series.pending.summary, &self.compressed, &mut self.scratch);
            series.written_bytes += self.scratch.len() as u64;
            series.current.append_block(&self.scratch)
        });
        series.header.index += 1;
        series.header.dropped_count = if result.is_ok() { 0 } else { header.dropped_count + 1 };
        self.dropped_block_count += u64::from(result.is_err());
        series.set_write_error(result.err());
        series.pending.clear_entries();
        self.expire_unowned_segments();
    }
}

impl Segment {
    fn new(directory: SeriesDirectory, number: u64, size_bytes: u64) -> Self {
        Self { directory, number, size_bytes, trim_pass_count: None, retry_excess_bytes: 0 }
    }

    fn get_path(&self, file: SeriesFile) -> PathBuf {
        self.directory.get_path(file, self.number)
    }

    /// Writes at the end of the last whole block, and so replaces what a failed write left behind.
    fn append_block(&mut self, block: &[u8]) -> Result<(), RecordError> {
        if self.size_bytes == 0 {
            fs::create_dir_all(&self.directory.0).map_err(RecordError::from_io(&self.directory.0))?;
        }
        let path = self.get_path(SeriesFile::Segment);
        let result = File::options().write(true).create(true).truncate(false).open(&path).and_then(|file| {
            file.write_all_at(block, self.size_bytes).inspect_err(|_| _ = file.set_len(self.size_bytes))
        });
        result.map_err(RecordError::from_io(&path))?;
        self.size_bytes += block.len() as u64;
        Ok(())
    }

    /// Deletes the segment, or only its first `excess_bytes` if it was written under a larger bound than one with
    /// `segment_bytes`. Returns how much `size_bytes` has fallen, or `None` if the trim has failed or waits for the archive.
    /// That lasts at most until the later segments hold five eighths of the bound.
    fn expire_bytes(&mut self, excess_bytes: u64, segment_bytes: u64, conditions: ExpiryConditions) -> Option<u64> {
        let can_wait = (conditions.is_bound_configured || conditions.has_spare_space) && !conditions.is_disk_full;
        if conditions.awaits_first_pass && can_wait {
            return None;
        }
        if self.size_bytes > excess_bytes + segment_bytes + segment_bytes / 8 + 2 * PAGE_BYTES {
            // The pass in progress may have listed the segments while this one was current.
            let awaits_archive = |count: u64| count < *self.trim_pass_count.get_or_insert(count + 2);
            if conditions.archive_pass_count.is_some_and(awaits_archive)
                || excess_bytes < self.retry_excess_bytes && !conditions.is_disk_full
            {
                return None;
            }
            match trim_segment(&self.get_path(SeriesFile::Segment), excess_bytes) {
                Ok(freed_bytes) => {
                    (self.size_bytes, self.retry_excess_bytes) = (self.size_bytes - freed_bytes, 0);
                    return Some(freed_bytes);
                }
                Err(error) if error.kind() == ErrorKind::Unsupported && conditions.is_bound_configured => {}
                // A full disk blocks commands, which is worse than the loss of the segment.
                Err(_) if conditions.is_disk_full => {}
                Err(_) => {
                    self.retry_excess_bytes = excess_bytes + segment_bytes / 2;
                    return None;
                }
            }
        }
        self.expire_file();
        Some(std::mem::take(&mut self.size_bytes))
    }

    /// Replaces the segment with the marker of its deletion. One that can't be deleted only stays readable.
    fn expire_file(&self) {
        let (segment_path, marker_path) = (self.get_path(SeriesFile::Segment), self.get_path(SeriesFile::Expired));
        let result = match File::create(&marker_path) {
            Ok(_) => fs::remove_file(segment_path),
            // A full disk may have no inode for the marker. Reusing the segment's truncates it for an open reader.
            Err(_) => fs::rename(segment_path, &marker_path).and_then(|()| File::create(&marker_path).map(drop)),
        };
        if result.is_ok() {
            let _ = fs::remove_file(self.directory.get_path(SeriesFile::Expired, self.number.wrapping_sub(1)));
        }
    }
}

/// A directory that can't be listed can't be written either, and the failed writes are counted.
fn list_segments(directory: &SeriesDirectory) -> Vec<Segment> {
    let create_segment = |number| {
        let size_bytes = measure_kept_bytes(&directory.get_path(SeriesFile::Segment, number));
        Segment::new(directory.clone(), number, size_bytes)
    };
    directory.list_files(SeriesFile::Segment).unwrap_or_default().into_iter().map(create_segment).collect()
}

/// Returns the segments of the earlier records, each with its aircraft, oldest first.
fn list_earlier_segments(data_directory: &Path) -> VecDeque<(u32, Segment)> {
    let mut segments = Vec::new();
    for (_, directory) in list_earlier_records(data_directory).unwrap_or_default() {
        let start = segments.len();
        for aircraft in list_recorded_aircraft(&directory).unwrap_or_default() {
            let own = list_segments(&SeriesDirectory::new(&directory, aircraft));
            segments.extend(own.into_iter().map(|segment| (aircraft, segment)));
        }
        segments[start..].sort_by_key(|(_, segment)| segment.number);
    }
    segments.into()
}

impl Series {
    /// Starts a session in a new segment, so that a torn tail of the previous session stays at the end of its file.
    /// Takes the aircraft's segments out of `unowned_segments`.
    fn start_session(data_directory: &Path, aircraft: u32, unowned_segments: &mut VecDeque<(u32, Segment)>) -> Self {
        let directory = SeriesDirectory::new(data_directory, aircraft);
        let earlier: VecDeque<_>;
        (earlier, *unowned_segments) = unowned_segments.drain(..).partition(|(owner, _)| *owner == aircraft);
        let earlier = earlier.into_iter().map(|(_, segment)| segment);
        let (own, session) = (list_segments(&directory), directory.find_next_session());
        let preceding = fs::metadata(directory.get_path(SeriesFile::Segment, session.wrapping_sub(1)));
        let summary = BlockSummary { preceding_bytes: preceding.map_or(0, |file| file.len()), ..<_>::default() };
        let closed: VecDeque<_> = earlier.chain(own).collect();
        let stored_peak_bytes = directory.list_files(SeriesFile::PeakSize).unwrap_or_default().pop();
        // A larger marker predates a lower bound, or a deletion by the operator.
        let max_peak_bytes = 2 * closed.iter().map(|segment| segment.size_bytes).sum::<u64>();
        Self {
            closed,
            current: Segment::new(directory, session, 0),
            header: BlockHeader { session, ..<_>::default() },
            pending: Pending { summary, ..<_>::default() },
            write_error: None,
            written_bytes: 0,
            peak_bytes: stored_peak_bytes.unwrap_or(0).min(max_peak_bytes),
            stored_peak_bytes,
            is_trim_pending: false,
        }
    }

    fn sum_closed_bytes(&self) -> u64 {
        self.closed.iter().map(|segment| segment.size_bytes).sum()
    }

    /// Without the marker, each restart would take the size after the last deletion for the peak, and delete again.
    fn store_peak_bytes(&mut self) {
        if self.stored_peak_bytes != Some(self.peak_bytes) {
            let get_path = |bytes| self.current.directory.get_path(SeriesFile::PeakSize, bytes);
            let path = get_path(self.peak_bytes);
            let is_renamed = self.stored_peak_bytes.is_some_and(|bytes| fs::rename(get_path(bytes), &path).is_ok());
            if is_renamed || File::create(path).is_ok() {
                self.stored_peak_bytes = Some(self.peak_bytes);
            }
        }
    }

    fn enforce_size_bound(&mut self, max_bytes: u64, conditions: ExpiryConditions) {
        let is_disk_full =
            matches!(&self.write_error, Some(RecordError::Io { cause, .. }) if cause.kind() == ErrorKind::StorageFull);
        let conditions = ExpiryConditions { is_disk_full, ..conditions };
        self.is_trim_pending = false;
        let segment_bytes = (max_bytes / SEGMENTS_PER_SERIES).max(1);
        if self.current.size_bytes >= segment_bytes {
            let next = Segment::new(self.current.directory.clone(), self.current.number + 1, 0);
            self.closed.push_back(std::mem::replace(&mut self.current, next));
        }
        while let excess_bytes @ 1.. = (self.sum_closed_bytes() + 2 * segment_bytes).saturating_sub(max_bytes)
            && let Some(oldest) = self.closed.front_mut()
        {
            if oldest.expire_bytes(excess_bytes, segment_bytes, conditions).is_none() {
                self.is_trim_pending = true;
                return;
            }
            self.closed.pop_front_if(|oldest| oldest.size_bytes == 0);
            if !conditions.is_bound_configured && max_bytes == self.peak_bytes {
                self.store_peak_bytes();
            }
        }
    }

    /// The marker tells a reader why the record ends, if no later block can. Without it the host seems to be down.
    fn set_write_error(&mut self, error: Option<RecordError>) {
        let get_marker_path = || self.current.directory.get_path(SeriesFile::WriteFailed, self.header.session);
        let iter_paths = || {
            let outer_path = (self.header.session == 0).then(|| self.current.directory.get_outer_marker_path());
            [get_marker_path()].into_iter().chain(outer_path)
        };
        if error.is_some() {
            iter_paths().any(|path| File::create(path).is_ok());
        } else if self.write_error.is_some() {
            iter_paths().for_each(|path| _ = fs::remove_file(path));
        }
        self.write_error = error;
    }

    fn build_header(&mut self, now_ns: i64, is_last: bool) -> BlockHeader {
        let offsets_ns = &mut self.pending.frame_offsets_ns;
        offsets_ns.sort_unstable();
        let wall_ns = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_nanos() as i64);
        BlockHeader {
            is_last,
            start_ns: self.pending.start_ns.unwrap_or(now_ns),
            end_ns: now_ns,
            frame_offset_ns: offsets_ns.get(offsets_ns.len() / 2).copied(),
            wall_offset_ns: wall_ns.saturating_sub(now_ns),
            ..self.header
        }
    }
}

impl Pending {
    fn add_chunk(&mut self, process: Process, mut entries: &[u8]) {
        encode_chunk(process, entries, &mut self.chunks);
        let is_onboard = process.is_onboard() || Process::DEVICES.contains(&process);
        let entry_limit = if is_onboard { PEEKED_ENTRY_COUNT } else { usize::MAX };
        // Each chunk counts once, so that no process sets the block's offset alone.
        let (offset_count, mut last_confirmation) = (self.frame_offsets_ns.len(), None);
        for (time_ns, event) in std::iter::from_fn(|| decode_entry(&mut entries)).take(entry_limit) {
            self.start_ns = Some(self.start_ns.map_or(time_ns, |start_ns| start_ns.min(time_ns)));
            self.summary.id_hashes.extend(event.get_command_id().filter(|_| !is_onboard).map(hash_id));
            if let Event::Window { first_frame, frame_count } = event {
                self.summary.window = Some((first_frame, frame_count));
            }
            // A controller that gets no votes reads a confirmation at any later time, so one counts only in a regular series.
            if let Event::Confirmed { frame, id: None } = event {
                let is_predecessor = |(last_frame, last_ns): (Frame, i64)| {
                    last_frame + 1 == frame && (FRAME_NS / 2..2 * FRAME_NS).contains(&time_ns.saturating_sub(last_ns))
                };
                if !last_confirmation.replace((frame, time_ns)).is_some_and(is_predecessor) {
                    continue;
                }
            }
            if let Some(frame_time_ns) =
                estimate_frame_time_ns(&event).filter(|_| self.frame_offsets_ns.len() == offset_count)
            {
                self.frame_offsets_ns.push(frame_time_ns.saturating_sub(time_ns));
                if is_onboard {
                    break;
                }
            }
        }
    }

    fn clear_entries(&mut self) {
        self.chunks.clear();
        self.summary.id_hashes.clear();
        self.frame_offsets_ns.clear();
        self.start_ns = None;
    }
}

/// Returns the frame time at which `event` was recorded, if the event shows it to within a frame.
fn estimate_frame_time_ns(event: &Event) -> Option<i64> {
    match event {
        Event::Clock { frame_time_ns } => Some(*frame_time_ns),
        Event::Applied { frame, offset_us, .. } => {
            Some(frame.get_start_ns().saturating_add(i64::from(*offset_us) * 1000))
        }
        Event::Sample { frame, .. }
        | Event::Vote { frame, .. }
        | Event::SafeOutput { frame, entered: false }
        | Event::SurfaceMoved { frame, .. }
        | Event::Effect { frame, .. }
        | Event::Sent { frame, id: None } => Some(frame.get_start_ns()),
        // A confirmation wakes no controller, which so reads it with the next frame's votes.
        Event::Confirmed { frame, id: None } => Some((*frame + 1).get_start_ns()),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn controller_shows_the_frame_time_whether_it_reads_a_confirmation_at_once_or_a_frame_later() {
        let frame = Frame(7);
        let sent = Event::Sent { frame, id: None };
        let create_confirmed = |frame| Event::Confirmed { frame, id: None };
        for events in [[sent.clone(), create_confirmed(frame)], [create_confirmed(frame - 1), sent]] {
            let (mut pending, mut entries) = (Pending::default(), Vec::new());
            events.iter().for_each(|event| encode_entry(frame.get_start_ns(), event, &mut entries));
            pending.add_chunk(Process::CONTROLLERS[1], &entries);
            assert_eq!(pending.frame_offsets_ns, [0]);
        }
    }

    #[test]
    fn confirmations_show_the_frame_time_only_if_read_in_consecutive_frames() {
        let cases = [(vec![(7, 8), (8, 9)], vec![0]), (vec![(7, 150)], vec![]), (vec![(7, 150), (8, 150)], vec![])];
        for (confirmations, expected_offsets_ns) in cases {
            let (mut pending, mut entries) = (Pending::default(), Vec::new());
            for &(frame, reading_frame) in &confirmations {
                let event = Event::Confirmed { frame: Frame(frame), id: None };
                encode_entry(Frame(reading_frame).get_start_ns(), &event, &mut entries);
            }
            pending.add_chunk(Process::CONTROLLERS[1], &entries);
            assert_eq!(pending.frame_offsets_ns, expected_offsets_ns, "{confirmations:?}");
        }
    }
}

//! Reads one aircraft's segments on one host as a stream of events in time order, with its gaps marked.
//!
//! Rings are drained one after another, so an event can be in a later block than its effect. The reader therefore
//! releases only the events that precede the drain of the last block but one.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufReader, ErrorKind};
use std::ops::RangeInclusive;

use zstd::bulk::Decompressor;

use crate::block::{Block, BlockHeader, MAX_BLOCK_BYTES, decode_chunk, read_block};
use crate::entry::peek_time_ns;
use crate::layout::SeriesDirectory;
use crate::{
    ClockId, Event, FaultPhase, GapCause, Manifest, Process, RecordError, RecordedEvent, TimedEvent, decode_entry,
};

/// A session's offset is the median over this many blocks, so that a clock's cold start or fault does not set it.
const ALIGNMENT_BLOCK_COUNT: usize = 64;
/// With several hosts, the offset follows their drift by this much a block, and ignores larger differences as steps.
const MAX_SLEW_NS: i64 = 1_000_000;
const MAX_DRIFT_NS: u64 = 500_000_000;

/// The valid blocks of a list of segments.
struct BlockReader {
    directory: SeriesDirectory,
    segments: VecDeque<u64>,
    file: Option<(u64, BufReader<File>)>,
}

impl BlockReader {
    fn new(directory: &SeriesDirectory, segments: impl IntoIterator<Item = u64>) -> Self {
        Self { directory: directory.clone(), segments: segments.into_iter().collect(), file: None }
    }

    /// Returns the next block with its segment.
    fn read_next(&mut self) -> Result<Option<(u64, Block)>, RecordError> {
        loop {
            if let Some((segment, file)) = &mut self.file {
                let block = read_block(file).map_err(RecordError::from_io(&self.directory.0))?;
                if let Some(block) = block {
                    return Ok(Some((*segment, block)));
                }
            }
            let Some(segment) = self.segments.pop_front() else { return Ok(None) };
            let path = self.directory.get_segment_path(segment);
            self.file = match File::open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => None,
                file => Some((segment, BufReader::with_capacity(1 << 16, file.map_err(RecordError::from_io(&path))?))),
            };
        }
    }
}

/// The undecoded entries of one process.
#[derive(Default)]
struct EntryQueue {
    bytes: Vec<u8>,
    position: usize,
}

/// What the reader does once it has released the events up to its watermark.
enum Step {
    ReadBlock,
    /// Report a gap, then load the block that follows it, if any.
    CrossGap(GapCause, Option<(u64, Block)>),
    Stop,
}

pub struct SeriesReader {
    blocks: BlockReader,
    decompressor: Decompressor<'static>,
    chunks: Vec<u8>,
    host: u32,
    is_drift_tracked: bool,
    /// The processes that this host runs for the aircraft.
    processes: Vec<Process>,
    /// The cause of the gap if the last block is missing.
    tail_cause: GapCause,
    /// The writer has deleted the segments below this one.
    first_segment: u64,
    /// Only the blocks that overlap these frame times are decoded.
    selection_ns: RangeInclusive<i64>,
    previous: Option<BlockHeader>,
    offset_ns: i64,
    queues: [EntryQueue; Process::COUNT],
    /// The time of each queue's first entry; `i64::MAX` if it is empty.
    head_times_ns: [i64; Process::COUNT],
    watermark_ns: i64,
    markers: VecDeque<RecordedEvent>,
    step: Step,
}

impl SeriesReader {
    /// `manifest` is that of `host`. Without a `directory`, the host's record is lost and the stream is one gap.
    pub fn open_directory(
        directory: Option<SeriesDirectory>,
        manifest: &Manifest,
        host: u32,
        aircraft: u32,
        selection_ns: RangeInclusive<i64>,
    ) -> Result<Self, RecordError> {
        let (segments, tail_cause) = match &directory {
            None => (Vec::new(), GapCause::HostDown),
            Some(directory) => {
                let cause = match manifest.dropped_block_count {
                    None => GapCause::HostDown,
                    Some(0) => GapCause::Damaged,
                    Some(_) => GapCause::WriteFailed,
                };
                (directory.list_segments().map_err(RecordError::from_io(&directory.0))?, cause)
            }
        };
        let directory = directory.unwrap_or(SeriesDirectory(<_>::default()));
        let newest = BlockReader::new(&directory, segments.iter().rev().copied()).read_next()?;
        let processes = (0..=Process::CLIENT.get_index()).filter_map(Process::from_index);
        Ok(Self {
            decompressor: Decompressor::new().map_err(RecordError::from_io(&directory.0))?,
            blocks: BlockReader::new(&directory, segments),
            chunks: Vec::new(),
            host,
            is_drift_tracked: manifest.host_count > 1,
            processes: processes
                .filter(|&process| process != Process::AIRFRAME && manifest.get_host(aircraft, process) == host)
                .collect(),
            tail_cause,
            first_segment: newest.map_or(0, |(_, block)| block.header.first_segment),
            selection_ns,
            previous: None,
            offset_ns: 0,
            queues: <_>::default(),
            head_times_ns: [i64::MAX; Process::COUNT],
            watermark_ns: i64::MIN,
            markers: VecDeque::new(),
            step: Step::ReadBlock,
        })
    }

    pub fn read_event(&mut self) -> Result<Option<RecordedEvent>, RecordError> {
        loop {
            if !self.markers.is_empty() {
                return Ok(self.markers.pop_front());
            }
            let heads = self.head_times_ns.iter().copied().enumerate();
            let (index, time_ns) = heads.min_by_key(|&(_, time_ns)| time_ns).unwrap_or((0, i64::MAX));
            if time_ns < self.watermark_ns {
                return Ok(Some(self.pop_entry(index)));
            }
            match std::mem::replace(&mut self.step, Step::ReadBlock) {
                Step::ReadBlock => self.read_block()?,
                Step::CrossGap(cause, next) => self.cross_gap(cause, next)?,
                Step::Stop => {
                    self.step = Step::Stop;
                    return Ok(None);
                }
            }
        }
    }

    fn read_block(&mut self) -> Result<(), RecordError> {
        let next = self.blocks.read_next()?;
        let cause = match &next {
            Some((segment, block)) => self.find_gap_before(*segment, &block.header),
            None => (!self.previous.is_some_and(|previous| previous.is_last)).then_some(self.tail_cause),
        };
        self.step = match (cause, next) {
            (None, Some((segment, block))) => return self.load_block(segment, &block),
            (None, None) => Step::Stop,
            (Some(cause), next) => Step::CrossGap(cause, next),
        };
        self.watermark_ns = i64::MAX;
        Ok(())
    }

    fn find_gap_before(&self, segment: u64, header: &BlockHeader) -> Option<GapCause> {
        let same_session = self.previous.filter(|previous| previous.session == header.session);
        let expected_index = same_session.map_or(0, |previous| previous.index.saturating_add(1));
        if self.previous.is_none() && segment > 0 && segment <= self.first_segment {
            Some(GapCause::SizeBound)
        } else if header.index != expected_index.saturating_add(header.dropped_count) {
            Some(GapCause::Damaged)
        } else if header.dropped_count > 0 {
            Some(GapCause::WriteFailed)
        } else {
            (same_session.is_none() && header.session > 0).then_some(GapCause::HostDown)
        }
    }

    fn cross_gap(&mut self, cause: GapCause, next: Option<(u64, Block)>) -> Result<(), RecordError> {
        self.mark_gap(cause, FaultPhase::Start, self.previous.map(|previous| previous.end_ns));
        let Some((segment, block)) = next else {
            self.step = Step::Stop;
            return Ok(());
        };
        self.load_block(segment, &block)?;
        self.watermark_ns = i64::MIN;
        self.mark_gap(cause, FaultPhase::End, Some(block.header.start_ns));
        Ok(())
    }

    /// Without `time_ns`, the gap precedes everything.
    fn mark_gap(&mut self, cause: GapCause, phase: FaultPhase, time_ns: Option<i64>) {
        for index in 0..self.processes.len() {
            let event = Event::Unrecorded { cause, phase };
            let mut marker = self.locate_event(self.processes[index], time_ns.unwrap_or(0), event);
            marker.aligned_ns = time_ns.map_or(i64::MIN / 4, |_| marker.aligned_ns);
            self.markers.push_back(marker);
        }
    }

    fn load_block(&mut self, segment: u64, block: &Block) -> Result<(), RecordError> {
        let header = block.header;
        match self.previous.replace(header).filter(|previous| previous.session == header.session) {
            Some(previous) => self.watermark_ns = previous.end_ns,
            None => self.offset_ns = self.estimate_session_offset_ns(segment, &header)?,
        }
        let own_offset_ns = header.frame_offset_ns.unwrap_or(self.offset_ns);
        if self.is_drift_tracked && own_offset_ns.abs_diff(self.offset_ns) < MAX_DRIFT_NS {
            self.offset_ns += (own_offset_ns - self.offset_ns).clamp(-MAX_SLEW_NS, MAX_SLEW_NS);
        }
        let is_selected = |offset_ns: i64| {
            header.start_ns.saturating_add(offset_ns) <= *self.selection_ns.end()
                && header.end_ns.saturating_add(offset_ns) >= *self.selection_ns.start()
        };
        if (is_selected(own_offset_ns) || is_selected(self.offset_ns)) && self.queue_chunks(block).is_none() {
            self.mark_gap(GapCause::Damaged, FaultPhase::Start, Some(header.start_ns));
            self.mark_gap(GapCause::Damaged, FaultPhase::End, Some(header.end_ns));
        }
        Ok(())
    }

    fn estimate_session_offset_ns(&self, segment: u64, first: &BlockHeader) -> Result<i64, RecordError> {
        let segments = [segment].into_iter().chain(self.blocks.segments.iter().copied());
        let mut blocks = BlockReader::new(&self.blocks.directory, segments);
        let mut offsets_ns = Vec::new();
        while offsets_ns.len() < ALIGNMENT_BLOCK_COUNT
            && let Some((_, block)) = blocks.read_next()?.filter(|(_, block)| block.header.session == first.session)
        {
            offsets_ns.extend(block.header.frame_offset_ns);
        }
        offsets_ns.sort_unstable();
        Ok(offsets_ns.get(offsets_ns.len() / 2).copied().unwrap_or(first.wall_offset_ns))
    }

    /// Returns `None` if the block is malformed in spite of its checksum.
    fn queue_chunks(&mut self, block: &Block) -> Option<()> {
        let size_bytes = zstd::zstd_safe::get_frame_content_size(&block.compressed).ok()??;
        self.chunks.clear();
        self.chunks.reserve(usize::try_from(size_bytes).ok().filter(|&size| size <= MAX_BLOCK_BYTES)?);
        self.decompressor.decompress_to_buffer(&block.compressed, &mut self.chunks).ok()?;
        let mut chunks = self.chunks.as_slice();
        while !chunks.is_empty() {
            let (process, entries) = decode_chunk(&mut chunks)?;
            let queue = &mut self.queues[process.get_index()];
            queue.bytes.drain(..std::mem::take(&mut queue.position));
            queue.bytes.extend_from_slice(entries);
            self.head_times_ns[process.get_index()] = queue.get_head_time_ns();
        }
        Some(())
    }

    fn pop_entry(&mut self, index: usize) -> RecordedEvent {
        let queue = &mut self.queues[index];
        let mut bytes = &queue.bytes[queue.position..];
        // Nothing after a malformed entry can be delimited, so the rest of the queue counts as a gap.
        let (time_ns, event) = decode_entry(&mut bytes).unwrap_or_else(|| {
            bytes = &[];
            (self.previous.map_or(0, |previous| previous.end_ns), Event::Gap { event_count: 1 })
        });
        queue.position = queue.bytes.len() - bytes.len();
        self.head_times_ns[index] = queue.get_head_time_ns();
        self.locate_event(Process::from_index(index).expect("there is one queue for each process"), time_ns, event)
    }

    fn locate_event(&self, process: Process, time_ns: i64, event: Event) -> RecordedEvent {
        RecordedEvent {
            clock: ClockId { host: self.host, session: self.previous.map_or(0, |previous| previous.session as u32) },
            aligned_ns: time_ns.saturating_add(self.offset_ns),
            timed: TimedEvent { process, time_ns, event },
        }
    }
}

impl EntryQueue {
    fn get_head_time_ns(&self) -> i64 {
        match &self.bytes[self.position..] {
            [] => i64::MAX,
            bytes => peek_time_ns(bytes).unwrap_or(i64::MIN),
        }
    }
}

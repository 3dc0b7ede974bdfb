//! Reads one aircraft's segments on one host as a stream of events in time order, with its gaps marked.
//!
//! Rings are drained one after another, so an event can be in a later block than its effect. The reader therefore
//! releases only the events that precede the drain of the last block but one, and the first entry of any later block.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::fs;
use std::ops::RangeInclusive;

use crate::alignment::Session;
use crate::block::{BlockHeader, decode_chunk};
use crate::entry::{migrate_entries, peek_time_ns};
use crate::host_gaps::WHOLE_HOST;
use crate::late_blocks::LateBlocks;
use crate::layout::{SeriesDirectory, SeriesFile};
use crate::segments::{Block, BlockReader, Segment};
use crate::{
    ClockId, Event, FORMAT_VERSION, FaultPhase, GapCause, Manifest, Process, RecordedEvent, TimedEvent, decode_entry,
};

/// One aircraft's share of one of a host's successive records.
pub struct SeriesPart<'a> {
    /// Among the host's records, oldest first.
    pub index: usize,
    pub aircraft: u32,
    /// The latest session that the manifest names.
    pub session: u64,
    /// See [`Manifest::interrupted_aircraft`].
    pub is_interrupted: bool,
    pub directory: SeriesDirectory,
    pub manifest: &'a Manifest,
}

impl SeriesPart<'_> {
    /// Returns the number of the first segment that the size bound has not deleted.
    fn find_first_kept(&self, segments: &[Segment]) -> u64 {
        let newest_first = segments.iter().rev().filter(|segment| segment.part == self.index);
        let newest = BlockReader::new(newest_first.cloned().collect()).next();
        let last_expired =
            self.directory.list_files(SeriesFile::Expired).ok().and_then(|numbers| numbers.last().copied());
        newest.map_or(0, |block| block.header.first_segment).max(last_expired.map_or(0, |number| number + 1))
    }

    /// Returns the manifest's count, unless `segments` show a later run, of whose end the manifest says nothing.
    fn find_dropped_block_count(&self, segments: &[Segment]) -> Option<u64> {
        let last = segments.iter().rfind(|segment| segment.part == self.index);
        let has_later_run = last.is_some_and(|last| self.manifest.is_of_later_run(self.aircraft, last.number));
        self.manifest.dropped_block_count.filter(|_| !has_later_run)
    }
}

pub fn open_blocks(parts: &[SeriesPart]) -> BlockReader {
    let (mut segments, mut errors) = (Vec::new(), Vec::new());
    for SeriesPart { index, directory, .. } in parts {
        let create_segment =
            |number| Segment { path: directory.get_path(SeriesFile::Segment, number), part: *index, number };
        match directory.list_files(SeriesFile::Segment) {
            Ok(numbers) => segments.extend(numbers.into_iter().map(create_segment)),
            Err(error) => errors.push(error.to_string()),
        }
    }
    let mut blocks = BlockReader::new(segments.into());
    blocks.is_listing_incomplete = !errors.is_empty();
    blocks.errors.extend(errors);
    blocks
}

/// The undecoded entries of one process.
#[derive(Default)]
struct EntryQueue {
    bytes: Vec<u8>,
    position: usize,
    /// Whether [`SeriesReader::heads`] has its index.
    is_in_heads: bool,
}

/// What the reader does once it has released the events up to its watermark.
enum Step {
    ReadBlock,
    /// Report a gap, then load the block that follows it, if any.
    CrossGap(GapCause, Option<Block>),
    /// Report a block whose header is intact and whose body is not.
    MarkBody(GapCause, RangeInclusive<i64>),
    Stop,
}

pub struct SeriesReader<'a> {
    pub blocks: BlockReader,
    pub decodes_entries: bool,
    /// The aligned time from which other hosts recorded a flight that precedes this host's first block.
    pub missed_start_ns: Option<i64>,
    parts: Vec<SeriesPart<'a>>,
    clock: ClockId,
    /// Only the blocks that overlap these frame times are decoded.
    selection_ns: Vec<RangeInclusive<i64>>,
    previous: Option<BlockHeader>,
    previous_segment_index: usize,
    /// The aligned sessions that are not yet read.
    sessions: VecDeque<Session>,
    session: Option<Session>,
    late_blocks: LateBlocks,
    queues: [EntryQueue; Process::COUNT],
    /// The time of the first entry and the index of each queue that has an entry.
    heads: BinaryHeap<Reverse<(i64, usize)>>,
    watermark_ns: i64,
    markers: VecDeque<RecordedEvent>,
    step: Step,
}

impl<'a> SeriesReader<'a> {
    /// Without `parts`, the record of `host` is absent and the stream is one gap.
    pub fn new(
        parts: Vec<SeriesPart<'a>>,
        host: u32,
        selection_ns: Vec<RangeInclusive<i64>>,
        sessions: VecDeque<Session>,
    ) -> Self {
        let blocks = open_blocks(&parts);
        Self {
            late_blocks: LateBlocks::from_blocks(blocks.clone()),
            blocks,
            decodes_entries: true,
            missed_start_ns: None,
            parts,
            clock: ClockId { host, ..<_>::default() },
            previous_segment_index: 0,
            selection_ns,
            previous: None,
            sessions,
            session: None,
            queues: <_>::default(),
            heads: BinaryHeap::new(),
            watermark_ns: i64::MIN,
            markers: VecDeque::new(),
            step: Step::ReadBlock,
        }
    }

    pub fn read_event(&mut self) -> Option<RecordedEvent> {
        loop {
            if !self.markers.is_empty() {
                return self.markers.pop_front();
            }
            if self.heads.peek().is_some_and(|&Reverse((time_ns, _))| time_ns < self.watermark_ns) {
                return self.pop_entry();
            }
            match std::mem::replace(&mut self.step, Step::ReadBlock) {
                Step::ReadBlock => self.read_block(),
                Step::CrossGap(cause, next) => self.cross_gap(cause, next),
                Step::MarkBody(cause, span_ns) => {
                    self.mark_gap(cause, FaultPhase::Start, Some(*span_ns.start()));
                    self.mark_gap(cause, FaultPhase::End, Some(*span_ns.end()));
                }
                Step::Stop => {
                    self.step = Step::Stop;
                    return None;
                }
            }
        }
    }

    pub fn get_last_drain_ns(&self, clock: ClockId) -> Option<i64> {
        self.previous.filter(|_| self.clock == clock).map(|previous| previous.end_ns)
    }

    fn read_block(&mut self) {
        let earlier_error_count = self.blocks.errors.len();
        let next = self.blocks.next();
        self.late_blocks.count_block();
        let cause = next.as_ref().map_or_else(|| self.find_tail_gap(), |block| self.find_gap_before(block));
        // A crash leaves a short or zero-filled tail, and so does not explain corrupt bytes before its gap.
        let is_corrupt = std::mem::take(&mut self.blocks.has_skipped_corruption) || self.blocks.is_listing_incomplete;
        let is_trimmed = std::mem::take(&mut self.blocks.has_skipped_trimmed_blocks);
        let cause = match cause {
            Some(GapCause::HostDown | GapCause::SizeBound) if is_corrupt => Some(GapCause::Damaged),
            Some(_) if is_trimmed && !is_corrupt => Some(GapCause::SizeBound),
            cause => cause,
        };
        let truncated_indexes = std::mem::take(&mut self.blocks.truncated_indexes);
        if cause == Some(GapCause::Damaged) && !is_corrupt && self.blocks.errors.len() == earlier_error_count {
            self.report_missing_blocks(truncated_indexes);
        } else if cause == Some(GapCause::HostDown) {
            // The last segment may be in the middle of a write.
            let last_index = self.blocks.segments.len().saturating_sub(1);
            for index in truncated_indexes.into_iter().filter(|&index| index < last_index) {
                self.blocks.report_error(index, "is truncated, by damage or by a crash of its host");
            }
        }
        self.step = match (cause, next) {
            (None, Some(block)) => return self.load_block(&block),
            (None, None) => Step::Stop,
            (Some(cause), next) => Step::CrossGap(cause, next),
        };
        self.watermark_ns = i64::MAX;
    }

    fn report_missing_blocks(&mut self, truncated_indexes: BTreeSet<usize>) {
        if !truncated_indexes.is_empty() {
            truncated_indexes.into_iter().for_each(|index| self.blocks.report_error(index, "is truncated"));
        } else if self.previous.is_some() {
            self.blocks.report_error(self.previous_segment_index, "is truncated, or the segment after it is missing");
        } else if let Some(part) = self.parts.first() {
            let path = part.directory.0.display();
            self.blocks
                .errors
                .insert(format!("{path} lacks segments; restore them from a copy to check what they held."));
        }
    }

    fn get_part(&self, segment_index: usize) -> &SeriesPart<'a> {
        let index = self.blocks.segments[segment_index].part;
        self.parts.iter().find(|part| part.index == index).expect("each segment was listed from a part")
    }

    /// Returns the previous block's header, if it is in `part`.
    fn get_previous_in(&self, part: &SeriesPart) -> Option<BlockHeader> {
        self.previous.filter(|_| self.clock.part == part.index)
    }

    /// Returns whether the previous block's session, or a later one before the part and session `end`, ended with blocks
    /// that could not be written.
    fn has_failed_write_before(&self, end: (usize, u64)) -> bool {
        let start = self.previous.map_or((0, 0), |previous| (self.clock.part, previous.session));
        self.parts.iter().filter(|part| (start.0..=end.0).contains(&part.index)).any(|part| {
            part.directory
                .list_failed_sessions()
                .into_iter()
                .any(|session| (start..end).contains(&(part.index, session)))
        })
    }

    fn find_tail_gap(&self) -> Option<GapCause> {
        let Some(part) = self.parts.last() else { return Some(GapCause::HostMissing) };
        let previous = self.get_previous_in(part);
        let dropped_block_count = part.find_dropped_block_count(&self.blocks.segments);
        Some(match dropped_block_count {
            _ if self.has_failed_write_before((part.index, u64::MAX)) => GapCause::WriteFailed,
            _ if previous.is_some_and(|previous| previous.is_last && previous.session >= part.session) => {
                return (self.previous_segment_index + 1 < self.blocks.segments.len()).then_some(
                    match dropped_block_count {
                        None => GapCause::HostDown,
                        Some(_) => GapCause::Damaged,
                    },
                );
            }
            _ if previous.is_none() && part.find_first_kept(&[]) > 0 => GapCause::SizeBound,
            None => GapCause::HostDown,
            Some(_) if part.is_interrupted => GapCause::HostDown,
            Some(0) => GapCause::Damaged,
            Some(_) => GapCause::WriteFailed,
        })
    }

    fn find_gap_before(&self, block: &Block) -> Option<GapCause> {
        let (header, part) = (&block.header, self.get_part(block.segment_index));
        let previous = self.get_previous_in(part);
        let same_session = previous.filter(|previous| previous.session == header.session);
        let expected_index = same_session.map_or(0, |previous| previous.index.saturating_add(1));
        let is_expected = header.index == expected_index.saturating_add(header.dropped_count);
        let is_restart = same_session.is_none()
            && (header.session > 0 || part.manifest.has_predecessor || self.missed_start_ns.is_some());
        if is_expected && !is_restart {
            return (header.dropped_count > 0).then_some(GapCause::WriteFailed);
        }
        let preceding = part.directory.get_path(SeriesFile::Segment, header.session.saturating_sub(1));
        let is_truncated = fs::metadata(preceding).map_or(0, |file| file.len()) < block.summary.preceding_bytes;
        let is_earlier_record_truncated = self.previous.filter(|_| previous.is_none()).is_some_and(|last| {
            let earlier = self.get_part(self.previous_segment_index);
            (!last.is_last || last.session < earlier.session)
                && earlier.find_dropped_block_count(&self.blocks.segments) == Some(0)
                && !earlier.is_interrupted
        });
        let number = self.blocks.segments[block.segment_index].number;
        let starts_segment = previous.is_none() || self.previous_segment_index != block.segment_index;
        let is_expired = match number {
            0 => self.previous.is_none() && is_expected && self.parts.iter().any(|part| part.find_first_kept(&[]) > 0),
            _ => starts_segment && number <= part.find_first_kept(&self.blocks.segments),
        };
        Some(if is_expired {
            GapCause::SizeBound
        } else if !is_expected || is_truncated {
            GapCause::Damaged
        } else if self.has_failed_write_before((part.index, header.session)) {
            GapCause::WriteFailed
        } else if is_earlier_record_truncated {
            GapCause::Damaged
        } else if header.dropped_count > 0 {
            GapCause::WriteFailed
        } else {
            GapCause::HostDown
        })
    }

    fn cross_gap(&mut self, cause: GapCause, next: Option<Block>) {
        self.mark_gap(cause, FaultPhase::Start, self.previous.map(|previous| previous.end_ns));
        let is_first = self.previous.is_none() && cause == GapCause::HostDown;
        if let Some(start_ns) = self.missed_start_ns.filter(|_| is_first) {
            self.markers.iter_mut().for_each(|marker| (marker.aligned_ns, marker.frame_time_ns) = (start_ns, start_ns));
        }
        let Some(block) = next else {
            self.step = Step::Stop;
            return;
        };
        self.adopt_header(&block);
        self.mark_gap(cause, FaultPhase::End, Some(block.header.start_ns));
        self.watermark_ns = i64::MIN;
        self.load_body(&block, block.header.start_ns);
    }

    /// Without `time_ns`, the gap precedes everything.
    fn mark_gap(&mut self, cause: GapCause, phase: FaultPhase, time_ns: Option<i64>) {
        let mut marker = self.locate_event(WHOLE_HOST, time_ns.unwrap_or(0), Event::Unrecorded { cause, phase });
        if time_ns.is_none() {
            (marker.aligned_ns, marker.frame_time_ns) = (i64::MIN / 4, i64::MIN / 4);
        }
        self.markers.push_back(marker);
    }

    fn load_block(&mut self, block: &Block) {
        let start_ns =
            self.previous.map_or(block.header.start_ns, |previous| previous.end_ns.min(block.header.start_ns));
        self.watermark_ns = self.previous.map_or(i64::MIN, |previous| previous.end_ns);
        self.watermark_ns = self.late_blocks.limit_watermark_ns(self.watermark_ns);
        self.adopt_header(block);
        self.load_body(block, start_ns);
    }

    fn adopt_header(&mut self, block: &Block) {
        let (header, part) = (block.header, self.get_part(block.segment_index));
        let (clock, host_count) =
            (ClockId { part: part.index, session: header.session, ..self.clock }, part.manifest.host_count);
        if self.previous.replace(header).is_none() || clock != self.clock {
            let index = self.sessions.iter().position(|session| session.clock == clock);
            let aligned = index.and_then(|index| self.sessions.drain(..=index).next_back());
            self.session = aligned.or_else(|| Some(Session::from_new_block(clock, header, self.session.as_ref())));
        }
        (self.clock, self.previous_segment_index) = (clock, block.segment_index);
        if let Some(session) = self.session.as_mut().filter(|_| host_count > 1) {
            session.follow_drift(&header);
        }
    }

    /// Returns aligned time and frame time, each minus the host time `time_ns`.
    fn get_offsets_ns(&self, time_ns: i64) -> (i64, i64) {
        let Some(session) = &self.session else { return (0, 0) };
        (session.offset_ns, session.offset_ns.saturating_sub(session.get_shift_ns(time_ns)))
    }

    /// If the body is damaged, the gap starts at `start_ns`.
    fn load_body(&mut self, block: &Block, start_ns: i64) {
        let header = block.header;
        let is_selected = |offset_ns: i64| {
            let (start_ns, end_ns) =
                (header.start_ns.saturating_add(offset_ns), header.end_ns.saturating_add(offset_ns));
            self.selection_ns.iter().any(|selected| start_ns <= *selected.end() && end_ns >= *selected.start())
        };
        let (_, frame_offset_ns) = self.get_offsets_ns(header.start_ns);
        if (is_selected(frame_offset_ns) || is_selected(header.get_offset_ns())) && self.queue_chunks(block).is_none() {
            let cause = if block.is_trimmed() { GapCause::SizeBound } else { GapCause::Damaged };
            (self.step, self.watermark_ns) = (Step::MarkBody(cause, start_ns..=header.end_ns), i64::MAX);
        }
    }

    /// Returns `None` if the block's body is damaged.
    fn queue_chunks(&mut self, block: &Block) -> Option<()> {
        let chunks = self.blocks.read_body(block)?;
        let mut chunks = chunks.as_slice();
        while self.decodes_entries && !chunks.is_empty() {
            let (process, entries) = decode_chunk(&mut chunks)?;
            let queue = &mut self.queues[process.get_index()];
            queue.bytes.drain(..std::mem::take(&mut queue.position));
            match block.version {
                FORMAT_VERSION => queue.bytes.extend_from_slice(entries),
                version => migrate_entries(version, entries, &mut queue.bytes)?,
            }
            if !queue.is_in_heads
                && let Some(time_ns) = queue.get_head_time_ns()
            {
                self.heads.push(Reverse((time_ns, process.get_index())));
                queue.is_in_heads = true;
            }
        }
        Some(())
    }

    fn pop_entry(&mut self) -> Option<RecordedEvent> {
        let mut head = self.heads.peek_mut()?;
        let Reverse((_, index)) = *head;
        let queue = &mut self.queues[index];
        let mut bytes = &queue.bytes[queue.position..];
        // Nothing after a malformed entry can be delimited, so the rest of the queue counts as a gap.
        let (time_ns, event) = decode_entry(&mut bytes).unwrap_or_else(|| {
            bytes = &[];
            (self.previous.map_or(0, |previous| previous.end_ns), Event::Gap { event_count: 1 })
        });
        queue.position = queue.bytes.len() - bytes.len();
        match queue.get_head_time_ns() {
            Some(next_ns) => {
                *head = Reverse((next_ns, index));
                drop(head);
            }
            None => {
                PeekMut::pop(head);
                queue.is_in_heads = false;
            }
        }
        let process = Process::from_index(index).expect("there is one queue for each process");
        Some(self.locate_event(process, time_ns, event))
    }

    #[inline(always)]
    fn locate_event(&self, process: Process, time_ns: i64, event: Event) -> RecordedEvent {
        let (offset_ns, frame_offset_ns) = self.get_offsets_ns(time_ns);
        RecordedEvent {
            clock: self.clock,
            aligned_ns: time_ns.saturating_add(offset_ns),
            is_alignment_ambiguous: self.session.as_ref().is_some_and(|session| session.is_ambiguous),
            frame_time_ns: time_ns.saturating_add(frame_offset_ns),
            timed: TimedEvent { process, time_ns, event },
        }
    }
}

impl EntryQueue {
    fn get_head_time_ns(&self) -> Option<i64> {
        match &self.bytes[self.position..] {
            [] => None,
            bytes => Some(peek_time_ns(bytes).unwrap_or(i64::MIN)),
        }
    }
}

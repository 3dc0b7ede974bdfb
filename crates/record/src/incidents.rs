//! The incidents that an archive keeps. Most are recorded on only a few hosts, so each host leaves a marker with the
//! time of its own, and those that share the archive keep that time too.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use crate::block::decode_chunk;
use crate::layout::{SeriesDirectory, SeriesFile};
use crate::segments::{Block, BlockReader, Segment};
use crate::{CommandState, Event, FORMAT_VERSION, RecordError, decode_entry};

const SECOND_NS: i64 = 1_000_000_000;

fn is_incident(event: &Event) -> bool {
    match event {
        Event::SafeState { entered, .. } | Event::SafeOutput { entered, .. } => *entered,
        Event::Vote { inputs, .. } => inputs.reset,
        Event::Reported { state, .. } => {
            matches!(state, CommandState::Lost | CommandState::Unknown | CommandState::Failed)
        }
        Event::LawFailed { .. } | Event::Excluded { .. } | Event::EffectFailed { .. } => true,
        _ => false,
    }
}

fn open_segment(path: &Path) -> BlockReader {
    BlockReader::new([Segment { path: path.to_owned(), part: 0, number: 0 }].into())
}

/// Returns the host's times of the incidents in `block`, or `None` if it can't be read.
fn list_incidents_ns(blocks: &mut BlockReader, block: &Block) -> Option<Vec<i64>> {
    let body = blocks.read_body(block).filter(|_| block.version == FORMAT_VERSION)?;
    let (mut chunks, mut times_ns) = (&body[..], Vec::new());
    while let Some((_, mut entries)) = decode_chunk(&mut chunks) {
        let events = std::iter::from_fn(|| decode_entry(&mut entries));
        times_ns.extend(events.filter(|(_, event)| is_incident(event)).map(|(time_ns, _)| time_ns));
    }
    Some(times_ns)
}

fn convert_to_frame_time_s(block: &Block, time_ns: i64) -> u64 {
    (time_ns.saturating_add(block.header.get_offset_ns()) / SECOND_NS).max(0) as u64
}

/// Returns whether the segment at `path` has an incident, or covers one of the sorted frame times `marked_times_s`. What
/// can't be read may be an incident, and counts as one.
pub(crate) fn has_incident(path: &Path, marked_times_s: &[u64]) -> bool {
    let mut blocks = open_segment(path);
    while let Some(block) = blocks.next() {
        let [start_s, end_s] =
            [block.header.start_ns, block.header.end_ns].map(|time_ns| convert_to_frame_time_s(&block, time_ns));
        // Each host's frame time is exact only to about a frame.
        let next_time_s = marked_times_s.get(marked_times_s.partition_point(|&time_s| time_s + 1 < start_s));
        if next_time_s.is_some_and(|&time_s| time_s <= end_s + 1)
            || list_incidents_ns(&mut blocks, &block).is_none_or(|times_ns| !times_ns.is_empty())
        {
            return true;
        }
    }
    !blocks.errors.is_empty()
}

/// Returns the sorted frame times at which any host has marked an incident of `aircraft`.
pub(crate) fn list_marked_times_s(archive_directory: &Path, aircraft: u32) -> Result<Vec<u64>, RecordError> {
    let mut times_s = Vec::new();
    for entry in fs::read_dir(archive_directory).map_err(RecordError::from_io(archive_directory))?.flatten() {
        // The archive may have other files, and directories of other users.
        times_s.extend(
            SeriesDirectory::new(&entry.path(), aircraft).list_files(SeriesFile::IncidentTime).unwrap_or_default(),
        );
    }
    times_s.sort_unstable();
    Ok(times_s)
}

/// Reads each block once, also in a segment that is not yet complete: a gateway's can take days to fill.
#[derive(Default)]
pub struct IncidentScanner {
    /// By series in the archive: the number of a segment, and the offset of its first unread block.
    positions: HashMap<PathBuf, (u64, u64)>,
}

impl IncidentScanner {
    /// Marks in `target` the incidents that are new in `source`.
    pub(crate) fn mark_series(
        &mut self,
        source: &SeriesDirectory,
        target: &SeriesDirectory,
    ) -> Result<(), RecordError> {
        let find_start = || (target.find_next_session().saturating_sub(1), 0);
        let position = self.positions.entry(target.0.clone()).or_insert_with(find_start);
        let (first_number, first_offset) = *position;
        for number in source.list_files(SeriesFile::Segment)?.into_iter().filter(|&number| number >= first_number) {
            let mut blocks = open_segment(&source.get_path(SeriesFile::Segment, number));
            blocks.first_offset = if number == first_number { first_offset } else { 0 };
            while let Some(block) = blocks.next() {
                for time_ns in list_incidents_ns(&mut blocks, &block).unwrap_or_default() {
                    let path = target.get_path(SeriesFile::IncidentTime, convert_to_frame_time_s(&block, time_ns));
                    let result = fs::create_dir_all(&target.0).and_then(|()| File::create(&path));
                    result.map_err(RecordError::from_io(&path))?;
                }
                *position = (number, block.get_end_offset());
            }
        }
        Ok(())
    }
}

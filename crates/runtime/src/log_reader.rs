//! The thread that finds a controller's old records in the segments of its [file](crate::storage).
//!
//! It indexes a segment when a search first reaches it, and drops all indexes when the searches end. It runs at normal
//! priority, so neither a frame nor a write waits for it. What it can't read counts as lost, and the log is refilled.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use gerrow_law::driver::Mark;
use gerrow_protocol::decode_stored_entry;
use gerrow_protocol::message::{ChainEntry, RecordRequest};
use gerrow_protocol::node::LogReply;

use crate::storage::{HEADER_BYTES, Replier, count_stored_bytes, list_segments, read_entry};
use crate::system::set_scheduling_priority;

const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// An index holds a word for each entry: its offset in these low bits, and a hash of its mark in the others.
const OFFSET_MASK: u64 = (1 << 40) - 1;

/// A request, and the state of the newest file when it was made.
pub struct ReadJob {
    pub id: u64,
    pub request: RecordRequest,
    pub file: Option<File>,
    /// Tells `file` from those that it has replaced.
    pub replacement_count: u64,
    pub synced_bytes: u64,
    /// What follows `synced_bytes`. A failing disk may not have it.
    pub unsynced: Vec<u8>,
}

pub fn start_reader(directory: PathBuf, replier: Replier) -> io::Result<mpsc::Sender<ReadJob>> {
    let (sender, jobs) = mpsc::channel();
    thread::Builder::new().name("log-reader".into()).spawn(move || {
        let _ = set_scheduling_priority(None);
        while let Ok(first) = jobs.recv() {
            let mut indexes = Indexes::default();
            for job in [first].into_iter().chain(std::iter::from_fn(|| jobs.recv_timeout(IDLE_TIMEOUT).ok())) {
                replier.send_reply(indexes.answer_job(&directory, &job));
            }
        }
    })?;
    Ok(sender)
}

fn compute_key(mark: Mark) -> u64 {
    // The digest of a command from before the chains is constant.
    let digest_start = u64::from_le_bytes(*mark.digest.0.first_chunk().expect("a digest has 16 bytes"));
    (digest_start ^ mark.sequence.0.swap_bytes()) & !OFFSET_MASK
}

#[derive(Default)]
struct FileIndex {
    /// Sorted.
    words: Vec<u64>,
    indexed_bytes: u64,
}

impl FileIndex {
    /// Adds the entries below `end_offset`, up to the first damaged one.
    fn add_entries(&mut self, mut source: impl Read + Seek, end_offset: u64) {
        if self.indexed_bytes >= end_offset || source.seek(SeekFrom::Start(self.indexed_bytes)).is_err() {
            return;
        }
        let mut source = BufReader::new(source.take(end_offset - self.indexed_bytes));
        while let Some(bytes) = read_entry(&mut source) {
            let mark = decode_stored_entry(&bytes).map(|entry| entry.to_record().compute_mark());
            self.words.extend(mark.map(|mark| compute_key(mark) | self.indexed_bytes));
            self.indexed_bytes += count_stored_bytes(&bytes);
        }
        self.words.sort();
        self.words.shrink_to_fit();
    }

    /// Returns the index of the entries from `start_offset` to `end_offset`.
    fn from_source(source: impl Read + Seek, start_offset: u64, end_offset: u64) -> Self {
        let mut index = Self { words: Vec::new(), indexed_bytes: start_offset };
        index.add_entries(source, end_offset);
        index
    }

    /// Replaces `best` with each entry of `mark` that supersedes it.
    fn update_entry<S: Read + Seek>(
        &self,
        mark: Mark,
        open_source: impl Fn() -> Option<S>,
        best: &mut Option<ChainEntry>,
    ) {
        let key = compute_key(mark);
        let words = &self.words[self.words.partition_point(|&word| word < key)..];
        for word in words.iter().take_while(|&word| word & !OFFSET_MASK == key) {
            let bytes = open_source().and_then(|mut source| {
                source.seek(SeekFrom::Start(word & OFFSET_MASK)).ok()?;
                read_entry(&mut source)
            });
            if let Some(entry) = bytes.and_then(|bytes| decode_stored_entry(&bytes))
                && entry.to_record().compute_mark() == mark
                && best.as_ref().is_none_or(|known| entry.supersedes(known))
            {
                *best = Some(entry);
            }
        }
    }
}

#[derive(Default)]
struct Indexes {
    /// With the [`ReadJob::replacement_count`] of its file.
    newest: Option<(u64, FileIndex)>,
    /// By the segment's number.
    segments: BTreeMap<u64, FileIndex>,
}

fn index_segment(path: &Path) -> FileIndex {
    let opened = File::open(path).and_then(|file| Ok((file.metadata()?.len(), file)));
    let indexed = opened.map(|(size_bytes, file)| (size_bytes, FileIndex::from_source(file, HEADER_BYTES, size_bytes)));
    let damage = match &indexed {
        Ok((size_bytes, index)) if index.indexed_bytes == *size_bytes => None,
        Ok((_, index)) => Some(format!("the entry at byte {} is incomplete or damaged", index.indexed_bytes)),
        Err(error) => Some(error.to_string()),
    };
    if let Some(damage) = damage {
        crate::print_warning!(
            "warning: cannot read all of {}: {damage}. The process catches up from the gateway; check the disk.",
            path.display()
        );
    }
    indexed.map(|(_, index)| index).unwrap_or_default()
}

impl Indexes {
    fn answer_job(&mut self, directory: &Path, job: &ReadJob) -> LogReply {
        self.newest.take_if(|(replacement_count, _)| *replacement_count != job.replacement_count);
        let create_index = || (job.replacement_count, FileIndex { words: Vec::new(), indexed_bytes: HEADER_BYTES });
        let (_, newest) = self.newest.get_or_insert_with(create_index);
        job.file.iter().for_each(|file| newest.add_entries(file, job.synced_bytes));
        let open_tail = || io::Cursor::new(&job.unsynced);
        let tail_offset = HEADER_BYTES.saturating_sub(job.synced_bytes);
        let tail = FileIndex::from_source(open_tail(), tail_offset, job.unsynced.len() as u64);
        let segments = list_segments(directory).unwrap_or_default();
        let Ok(entries) = job.request.list_entries(|mark| {
            let mut best = None;
            tail.update_entry(mark, || Some(open_tail()), &mut best);
            newest.update_entry(mark, || job.file.as_ref(), &mut best);
            for (number, path) in segments.iter().rev() {
                if best.as_ref().is_some_and(ChainEntry::is_settled) {
                    break;
                }
                let index = self.segments.entry(*number).or_insert_with(|| index_segment(path));
                index.update_entry(mark, || File::open(path).ok(), &mut best);
            }
            Ok::<_, Infallible>(best)
        });
        LogReply { id: job.id, entries }
    }
}

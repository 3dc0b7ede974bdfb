//! The flight recorder: a ring of events in shared memory, written by one process and drained by its supervisor.
//!
//! A process can be killed between any two instructions, and its last events are the interesting ones. So it writes
//! them to memory that the supervisor also maps, and publishes each with one store of the head. There is no system
//! call and no lock. A full ring drops events and counts them, and the count becomes an [`Event::Gap`].
//!
//! The ring outlives the process, and the next boot continues it. Its header page also holds the process's
//! [`Progress`] and a [`Mailbox`] for each direction.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use gerrow_protocol::{FailureCounter, LawRun, ResetFailure, RunStore, WorkingSet};
use gerrow_record::{Event, Frame, Note, Process, encode_entry};

use crate::Mailbox;
use crate::clock::{read_monotonic_ns, read_thread_cpu_time_ns};
use crate::system::{PAGE_BYTES, SharedMemory, load_bytes, store_bytes};

// Word indexes in the header page. The head and the tail count words and never wrap.
const HEAD: usize = 0;
const DROPPED_COUNT: usize = 1;
const CLOCK_OFFSET_NS: usize = 2;
const SENT_FRAME: usize = 3;
const IS_FLYING: usize = 4;
/// The last frame applied or missed. It counts only once the head has reached `OUTCOME_HEAD`; until then
/// `PREVIOUS_OUTCOME_FRAME` does. A kill therefore never separates it from the event that it stands for.
const OUTCOME_FRAME: usize = 5;
const OUTCOME_HEAD: usize = 6;
const PREVIOUS_OUTCOME_FRAME: usize = 7;
/// The reader's word has its own cache line.
const TAIL: usize = 8;
/// See [`crate::watchdog`].
const WORK_START_NS: usize = 9;
const IS_RECORD_FAILING: usize = 10;
/// See [`FailureCounter`].
const FAILURE_COUNT: usize = 11;
/// Two words; see [`crate::UpdateChannel`].
const UPDATE_COUNTS: usize = 12;
const APPLIED_COUNT: usize = 14;
const REPLY_MAILBOX: usize = 16;
const MAILBOX: usize = 32;
/// See [`FailureCounter`]. It fits the largest settings and three of the largest samples.
const FAILURE_MAILBOX: usize = HEADER_WORDS - 96;
const HEADER_WORDS: usize = PAGE_BYTES / 8;

/// The aircraft number of an entry that concerns every aircraft of its process, such as a gap.
pub const ALL_AIRCRAFT: u32 = u32::MAX;

/// What a process's events say about it so far, across its boots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Frame time minus host time.
    pub clock_offset_ns: Option<i64>,
    /// A controller: the last frame whose output it sent, unless it has noted that it is the standby.
    pub last_sent_frame: Option<Frame>,
    /// `actuator:surfaces`: it has applied an output since it last started or entered the safe state.
    pub is_flying: bool,
    /// `actuator:surfaces`: the last frame that it recorded as applied or missed.
    pub last_recorded_frame: Option<Frame>,
    /// `actuator:surfaces`: how many frames it has recorded as applied.
    pub applied_count: u64,
}

/// One event. The ring stores a word with the aircraft (32 bits), byte count (24) and process (8), then the bytes.
#[derive(Clone, Copy, Debug)]
pub struct Entry<'a> {
    pub aircraft: u32,
    pub process: Process,
    /// The time and the event, from [`encode_entry`].
    pub bytes: &'a [u8],
}

/// A header page followed by the entries. It may have one [`Recorder`] and one drainer at a time.
#[derive(Clone, Debug)]
pub struct Ring {
    memory: SharedMemory,
}

impl FailureCounter for Ring {
    fn get_failure_count(&self) -> u64 {
        self.memory[FAILURE_COUNT].load(Relaxed)
    }

    fn set_failure_count(&self, failure_count: u64) {
        self.memory[FAILURE_COUNT].store(failure_count, SeqCst);
    }

    fn read_failure(&self) -> Option<ResetFailure> {
        self.get_failure_mailbox().take_message()
    }

    fn write_failure(&self, failure: &ResetFailure) {
        self.get_failure_mailbox().post_message(failure).expect("a failure fits its mailbox");
    }

    fn read_clocks_ns(&self) -> (i64, i64) {
        (read_monotonic_ns(), read_thread_cpu_time_ns())
    }
}

impl RunStore for Mailbox {
    fn read_run(&self) -> Option<LawRun> {
        self.clone().take_message()
    }

    fn write_run(&self, run: &LawRun) {
        self.post_message(run).expect("the mailbox has LawRun::MAX_BYTES");
    }

    fn read_clocks_ns(&self) -> (i64, i64) {
        (read_monotonic_ns(), read_thread_cpu_time_ns())
    }
}

impl Ring {
    /// Where the memory holds the mailbox of [`Self::get_mailbox`].
    pub const MAILBOX_BYTES: Range<usize> = MAILBOX * 8..FAILURE_MAILBOX * 8;

    /// Returns the size of the memory for a ring that holds at least `capacity_bytes` of entries.
    pub fn compute_size_bytes(capacity_bytes: usize) -> usize {
        PAGE_BYTES + capacity_bytes.next_multiple_of(PAGE_BYTES)
    }

    /// `memory` is zeroed or holds a ring, and its size comes from [`Self::compute_size_bytes`].
    pub fn new(memory: SharedMemory) -> Self {
        assert!(memory.len() > HEADER_WORDS, "a ring needs more than its header page");
        Self { memory }
    }

    /// Returns the small mailbox from the process to its supervisor.
    pub fn get_reply_mailbox(&self) -> Mailbox {
        Mailbox::new(self.memory.slice_words(REPLY_MAILBOX..MAILBOX))
    }

    /// Returns the mailbox from the supervisor to the process.
    pub fn get_mailbox(&self) -> Mailbox {
        Mailbox::new(self.memory.slice_words(MAILBOX..FAILURE_MAILBOX))
    }

    /// Returns how many updates the supervisor has posted, and how many of them the process has taken.
    pub(crate) fn get_update_counts(&self) -> [&AtomicU64; 2] {
        [&self.memory[UPDATE_COUNTS], &self.memory[UPDATE_COUNTS + 1]]
    }

    fn get_failure_mailbox(&self) -> Mailbox {
        Mailbox::new(self.memory.slice_words(FAILURE_MAILBOX..HEADER_WORDS))
    }

    /// Tells the process whether the supervisor fails to store its events.
    pub fn set_record_failing(&self, is_failing: bool) {
        self.memory[IS_RECORD_FAILING].store(is_failing.into(), Relaxed);
    }

    /// Returns whether events are being lost, on the disk or because this ring is full.
    pub fn is_record_failing(&self) -> bool {
        self.memory[IS_RECORD_FAILING].load(Relaxed) != 0 || self.is_overflowing()
    }

    /// Returns whether the process has dropped events, and has not yet written their [`Event::Gap`].
    pub fn is_overflowing(&self) -> bool {
        self.memory[DROPPED_COUNT].load(Relaxed) != 0
    }

    pub fn get_progress(&self) -> Progress {
        let load_optional = |index: usize| Some(self.memory[index].load(Acquire)).filter(|&value| value != 0);
        let is_published = self.memory[HEAD].load(Acquire) >= self.memory[OUTCOME_HEAD].load(Acquire);
        let outcome_index = if is_published { OUTCOME_FRAME } else { PREVIOUS_OUTCOME_FRAME };
        Progress {
            clock_offset_ns: load_optional(CLOCK_OFFSET_NS).map(|offset_ns| offset_ns as i64),
            last_sent_frame: load_optional(SENT_FRAME).map(Frame),
            is_flying: load_optional(IS_FLYING).is_some(),
            last_recorded_frame: load_optional(outcome_index).map(Frame),
            applied_count: self.memory[APPLIED_COUNT].load(Relaxed),
        }
    }

    /// Lets the first boot on this unused ring mark the frames since the last one in `predecessor`, whose writer has exited.
    pub fn inherit_recorded_frame(&self, predecessor: &Self) {
        let frame = predecessor.get_progress().last_recorded_frame.unwrap_or_default();
        self.memory[OUTCOME_FRAME].store(frame.0, Relaxed);
    }

    /// Returns when the process's main thread woke, unless it is waiting.
    pub fn get_work_start_ns(&self) -> Option<i64> {
        Some(self.memory[WORK_START_NS].load(Relaxed) as i64).filter(|&start_ns| start_ns != 0)
    }

    pub fn set_work_start(&self, start_ns: Option<i64>) {
        self.memory[WORK_START_NS].store(start_ns.unwrap_or(0) as u64, Relaxed);
    }

    /// Starts loading the head and the tail into the cache.
    pub fn prefetch_header(&self) {
        crate::prefetch_value(&self.memory[..=TAIL]);
    }

    /// Starts loading the oldest published entries into the cache. The processor's own prefetcher continues from there.
    pub fn prefetch_entries(&self) {
        let (tail, head) = (self.memory[TAIL].load(Relaxed), self.memory[HEAD].load(Relaxed));
        let data = &self.memory[HEADER_WORDS..];
        let oldest = &data[(tail % data.len() as u64) as usize..];
        crate::prefetch_value(&oldest[..oldest.len().min(head.saturating_sub(tail).min(256) as usize)]);
    }

    /// Passes each published entry to `consume`, oldest first, and frees its space. `buffer` is scratch space.
    pub fn drain_entries(&self, buffer: &mut Vec<u8>, mut consume: impl FnMut(Entry<'_>)) {
        let (mut tail, head) = (self.memory[TAIL].load(Relaxed), self.memory[HEAD].load(Acquire));
        if tail == head {
            return;
        }
        while tail < head {
            let mut words = self.iter_words(tail);
            let header = words.next().map_or(0, |word| word.load(Relaxed));
            let (aircraft, byte_count) = ((header >> 32) as u32, (header as u32 >> 8) as usize);
            buffer.clear();
            load_bytes(words, byte_count, buffer);
            if let Some(process) = Process::from_index(usize::from(header as u8)) {
                consume(Entry { aircraft, process, bytes: buffer });
            }
            tail += count_entry_words(byte_count);
        }
        self.memory[TAIL].store(head, Release);
    }

    /// Returns every data word once, starting at `position`.
    fn iter_words(&self, position: u64) -> impl Iterator<Item = &AtomicU64> {
        let data = &self.memory[HEADER_WORDS..];
        let (before, after) = data.split_at((position % data.len() as u64) as usize);
        after.iter().chain(before)
    }
}

fn count_entry_words(byte_count: usize) -> u64 {
    (1 + byte_count.div_ceil(8)) as u64
}

/// The writing end of a [`Ring`].
#[derive(Debug)]
pub struct Recorder {
    ring: Ring,
    process: Process,
    buffer: Vec<u8>,
    is_standby: bool,
}

impl Recorder {
    /// Continues `ring` where the last boot left it.
    pub fn new(ring: Ring, process: Process) -> Self {
        // Withdraw an outcome whose event the last boot did not publish, before the head moves past it.
        let last_frame = ring.get_progress().last_recorded_frame.unwrap_or_default();
        ring.memory[OUTCOME_FRAME].store(last_frame.0, Release);
        ring.memory[OUTCOME_HEAD].store(0, Release);
        ring.memory[IS_FLYING].store(0, Release);
        Self { ring, process, buffer: Vec::with_capacity(512), is_standby: false }
    }

    pub fn get_process(&self) -> Process {
        self.process
    }

    pub fn get_ring(&self) -> &Ring {
        &self.ring
    }

    /// Adds the memory that another event like the last would use, and the words that announce a message.
    pub(crate) fn list_heap(&self, set: &mut WorkingSet) {
        let (memory, byte_count) = (&self.ring.memory, self.buffer.len() + 64);
        set.add_value(&memory[..=MAILBOX]);
        set.add_buffer(&self.buffer, byte_count);
        let next_word = self.ring.iter_words(memory[HEAD].load(Relaxed)).next();
        next_word.inspect(|&word| set.add_range(std::ptr::from_ref(word).addr(), byte_count));
    }

    /// Writes `event`, or counts it as dropped if the ring is full. `time_ns` is the host's monotonic time.
    pub fn record_event(&mut self, aircraft: u32, time_ns: i64, event: &Event) {
        self.record_event_as(aircraft, self.process, time_ns, event);
    }

    /// Like [`Self::record_event`] with another author: the gateway also writes the events of its clients.
    pub fn record_event_as(&mut self, aircraft: u32, author: Process, time_ns: i64, event: &Event) {
        let entry_end = self.record_gap(time_ns).then(|| self.write_entry(aircraft, author, time_ns, event)).flatten();
        self.update_progress(time_ns, event, entry_end.unwrap_or(0));
        match entry_end {
            Some(head) => self.ring.memory[HEAD].store(head, Release),
            None => drop(self.ring.memory[DROPPED_COUNT].fetch_add(1, Relaxed)),
        }
    }

    /// Writes an [`Event::Gap`] if events were dropped. Returns false if the ring has no space for it.
    fn record_gap(&mut self, time_ns: i64) -> bool {
        let event_count = self.ring.memory[DROPPED_COUNT].load(Relaxed);
        if event_count > 0 {
            let Some(head) = self.write_entry(ALL_AIRCRAFT, self.process, time_ns, &Event::Gap { event_count }) else {
                return false;
            };
            self.ring.memory[HEAD].store(head, Release);
            self.ring.memory[DROPPED_COUNT].store(0, Release);
        }
        true
    }

    /// Writes an entry after the head, and returns the head that would publish it.
    fn write_entry(&mut self, aircraft: u32, author: Process, time_ns: i64, event: &Event) -> Option<u64> {
        self.buffer.clear();
        encode_entry(time_ns, event, &mut self.buffer);
        let memory = &self.ring.memory;
        let head = memory[HEAD].load(Relaxed);
        let entry_end = head + count_entry_words(self.buffer.len());
        if entry_end - memory[TAIL].load(Acquire) > (memory.len() - HEADER_WORDS) as u64 {
            return None;
        }
        let mut words = self.ring.iter_words(head);
        let header = u64::from(aircraft) << 32 | (self.buffer.len() << 8 | author.get_index()) as u64;
        words.next()?.store(header, Relaxed);
        store_bytes(words, &self.buffer);
        Some(entry_end)
    }

    fn update_progress(&mut self, time_ns: i64, event: &Event, entry_end: u64) {
        let store_word = |index: usize, value: u64| self.ring.memory[index].store(value, Release);
        let store_outcome = |frame: Frame| {
            store_word(PREVIOUS_OUTCOME_FRAME, self.ring.memory[OUTCOME_FRAME].load(Relaxed));
            store_word(OUTCOME_HEAD, entry_end);
            store_word(OUTCOME_FRAME, frame.0);
        };
        match *event {
            Event::Clock { frame_time_ns } => store_word(CLOCK_OFFSET_NS, frame_time_ns.wrapping_sub(time_ns) as u64),
            Event::Sent { frame, id: None } if !self.is_standby => store_word(SENT_FRAME, frame.0),
            Event::Note { note: Note::BecameActive, .. } => self.is_standby = false,
            Event::Note { note: Note::BecameStandby, .. } => self.is_standby = true,
            Event::SafeState { entered: true, .. } => store_word(IS_FLYING, 0),
            Event::Applied { frame, .. } => {
                store_word(IS_FLYING, 1);
                store_word(APPLIED_COUNT, self.ring.memory[APPLIED_COUNT].load(Relaxed) + 1);
                store_outcome(frame);
            }
            Event::Missed { frame, count } => store_outcome(frame + count - 1),
            _ => {}
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) fn create_recorder() -> Recorder {
        Recorder::new(Ring::new(SharedMemory::create_private(Ring::compute_size_bytes(1)).unwrap()), Process::SURFACES)
    }

    fn drain_events(ring: &Ring) -> Vec<Event> {
        let mut events = Vec::new();
        ring.drain_entries(&mut Vec::new(), |mut entry| {
            events.push(gerrow_record::decode_entry(&mut entry.bytes).unwrap().1)
        });
        events
    }

    #[test]
    fn every_event_is_delivered_in_order_or_counted_in_a_gap() {
        let mut recorder = create_recorder();
        let ring = recorder.get_ring().clone();
        let create_event = |index: u64| Event::Counter { name: "x".repeat(index as usize % 41), increment: index };
        let writer = std::thread::spawn(move || {
            (0..200_000).for_each(|index| recorder.record_event(7, 1, &create_event(index)));
            while !recorder.record_gap(1) {}
        });
        let mut next_index = 0;
        while next_index < 200_000 {
            for event in drain_events(&ring) {
                next_index += match event {
                    Event::Gap { event_count } => event_count,
                    event => {
                        assert_eq!(event, create_event(next_index));
                        1
                    }
                };
            }
        }
        writer.join().unwrap();
        assert_eq!((next_index, drain_events(&ring)), (200_000, Vec::new()));
    }

    /// P4: the next boot must neither skip a frame nor record it twice.
    #[test]
    fn outcome_of_an_unpublished_event_does_not_count() {
        let mut recorder = create_recorder();
        recorder.record_event(0, 1, &Event::Missed { frame: Frame(10), count: 3 });
        let unpublished = Event::Missed { frame: Frame(13), count: 1 };
        let entry_end = recorder.write_entry(0, Process::SURFACES, 2, &unpublished).unwrap();
        recorder.update_progress(2, &unpublished, entry_end);

        let mut next_boot = Recorder::new(recorder.ring, Process::SURFACES);
        next_boot.record_event(0, 3, &Event::Started { pid: 1 });
        assert_eq!(next_boot.ring.get_progress().last_recorded_frame, Some(Frame(12)));
        assert_eq!(drain_events(&next_boot.ring)[1..], [Event::Started { pid: 1 }]);
    }

    /// P4: an applied frame whose event was dropped must not be marked missed by the next boot.
    #[test]
    fn outcome_of_a_dropped_event_counts() {
        let mut recorder = create_recorder();
        (1..=1000).for_each(|frame| recorder.record_event(0, 1, &Event::Missed { frame: Frame(frame), count: 1 }));
        assert!(drain_events(&recorder.ring).len() < 1000);
        assert_eq!(recorder.ring.get_progress().last_recorded_frame, Some(Frame(1000)));
    }
}

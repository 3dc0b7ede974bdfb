//! Moves events from the processes' rings to the flight record on disk.
//!
//! One thread drains the rings and another compresses and writes, with a bounded queue between them. A slow disk
//! fills that queue and then the rings, which costs events, marked as gaps, and never a frame. Entries are copied
//! without being decoded.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Context;
use gerrow_record::{Event, Process, RecordWriter, TimedEvent, Volume, decode_entry, encode_entry};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::process::set_permitted_priority;
use gerrow_runtime::recorder::{ALL_AIRCRAFT, Entry, Ring};

use super::arena::Allocation;
use super::manifest_writer::ManifestWriter;
use super::record_monitor::RecordMonitor;
use crate::MAX_AIRCRAFT_COUNT;

const DRAIN_INTERVAL: Duration = Duration::from_millis(200);
/// An aircraft's block covers this many drains. The aircraft's blocks are staggered, which spreads the work.
const DRAINS_PER_BLOCK: u32 = 5;
/// With the rings' own capacity, the disk may stall for about 8 s.
const MAX_QUEUED_BATCH_COUNT: usize = 32;
/// Their new entries fit the first-level cache.
const PREFETCHED_RING_COUNT: usize = 16;

/// Carries values to the drain. It is not a channel, whose real-time receiver would spin while a sender is preempted.
type DrainInbox<T> = Arc<Mutex<Vec<T>>>;

/// Records the events of the supervising process, such as the runner's or the client's.
#[derive(Clone)]
pub struct EventSender(DrainInbox<(u32, TimedEvent)>);

impl EventSender {
    pub fn record_event(&self, aircraft: u32, process: Process, time_ns: i64, event: Event) {
        self.0.lock().expect("no holder panics").push((aircraft, TimedEvent { process, time_ns, event }));
    }
}

/// A ring with its writer and the aircraft that it serves.
pub struct Source {
    pub aircraft: Vec<u32>,
    pub process: Process,
    pub ring: Ring,
    /// The ring's. Once nothing else holds it, the ring is drained for the last time.
    pub allocation: Arc<Allocation>,
}

pub type Sources = Arc<Mutex<Vec<Source>>>;

/// The entries of one pass over all rings.
#[derive(Default)]
struct Batch {
    start_ns: i64,
    /// Runs of entries with the same aircraft and process.
    chunks: Vec<(u32, Process, Range<usize>)>,
    bytes: Vec<u8>,
}

impl Batch {
    fn add_entry(&mut self, aircraft: u32, process: Process, entry: &[u8]) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(entry);
        match self.chunks.last_mut() {
            Some(last) if (last.0, last.1) == (aircraft, process) => last.2.end = self.bytes.len(),
            _ => self.chunks.push((aircraft, process, start..self.bytes.len())),
        }
    }

    fn add_events(&mut self, events: Vec<(u32, TimedEvent)>) {
        let mut buffer = Vec::new();
        for (aircraft, TimedEvent { process, time_ns, event }) in events {
            buffer.clear();
            encode_entry(time_ns, &event, &mut buffer);
            self.add_entry(aircraft, process, &buffer);
        }
    }
}

pub struct Collector {
    pub events: EventSender,
    stop_signal: Sender<()>,
    writer_thread: JoinHandle<u64>,
}

impl Collector {
    /// Without `manifest_writer`, the caller writes the manifest.
    pub fn start_threads(
        sources: Sources,
        writer: RecordWriter,
        manifest_writer: Option<ManifestWriter>,
        aircraft_count: u32,
        drain_priority: Option<i32>,
    ) -> anyhow::Result<Self> {
        let events = DrainInbox::default();
        let (stop_signal, stop_receiver) = mpsc::channel();
        let (full_sender, full_batches) = mpsc::sync_channel(MAX_QUEUED_BATCH_COUNT);
        // Batches are reused, since fresh memory costs page faults.
        let empty_batches = DrainInbox::default();
        let refusal = postcard::to_stdvec(&Event::PeerRefused { peer: Process::GATEWAY, reason: String::new() })?;
        let monitor = RecordMonitor::new(sources.clone());
        let (own_events, written_batches) = (events.clone(), empty_batches.clone());
        let drainer = Drainer { sources, own_events, refusal_variant: refusal[0], printed_refusals: HashSet::new() };
        let drain = move || {
            set_permitted_priority(drain_priority);
            drainer.run_drains(&stop_receiver, &empty_batches, &full_sender)
        };
        thread::Builder::new().name("drain".into()).spawn(drain)?;
        let write =
            move || write_batches(writer, manifest_writer, monitor, aircraft_count, full_batches, &written_batches);
        let writer_thread = thread::Builder::new().name("record".into()).spawn(write)?;
        Ok(Self { events: EventSender(events), stop_signal, writer_thread })
    }

    /// Writes the rest, after all processes have exited. Returns the value for `Manifest::dropped_block_count`.
    pub fn finish_record(self) -> anyhow::Result<u64> {
        drop(self.stop_signal);
        self.writer_thread.join().ok().context("the record's writer panicked")
    }
}

struct Drainer {
    sources: Sources,
    own_events: DrainInbox<(u32, TimedEvent)>,
    /// The first byte of an encoded [`Event::PeerRefused`].
    refusal_variant: u8,
    printed_refusals: HashSet<(Process, String)>,
}

impl Drainer {
    fn run_drains(mut self, stop: &Receiver<()>, empty_batches: &DrainInbox<Batch>, full_batches: &SyncSender<Batch>) {
        loop {
            let is_last = stop.recv_timeout(DRAIN_INTERVAL) != Err(RecvTimeoutError::Timeout);
            let mut batch = empty_batches.try_lock().ok().and_then(|mut batches| batches.pop()).unwrap_or_default();
            batch.start_ns = read_monotonic_ns();
            self.drain_sources(&mut batch);
            // The next drain takes what a preempted sender has locked.
            let own_events = if is_last { self.own_events.lock().ok() } else { self.own_events.try_lock().ok() };
            batch.add_events(own_events.map(|mut events| std::mem::take(&mut *events)).unwrap_or_default());
            if full_batches.send(batch).is_err() || is_last {
                return;
            }
        }
    }

    fn drain_sources(&mut self, batch: &mut Batch) {
        let mut buffer = Vec::new();
        let mut sources = self.sources.lock().expect("no holder panics");
        let unused = Vec::from_iter(sources.extract_if(.., |source| Arc::strong_count(&source.allocation) == 1));
        let groups = unused.chunks(PREFETCHED_RING_COUNT).chain(sources.chunks(PREFETCHED_RING_COUNT));
        for source in groups.flat_map(prefetch_rings) {
            let (time_ns, is_overflowing) = (read_monotonic_ns(), source.ring.is_overflowing());
            source.ring.drain_entries(&mut buffer, |entry| {
                let Entry { aircraft, process, bytes } = entry;
                let served = if aircraft == ALL_AIRCRAFT { &source.aircraft[..] } else { &[aircraft] };
                served.iter().for_each(|&aircraft| batch.add_entry(aircraft, process, bytes));
                if postcard::from_bytes::<(i64, u8)>(bytes).is_ok_and(|(_, variant)| variant == self.refusal_variant) {
                    print_refusal(entry, &mut self.printed_refusals);
                }
            });
            // The process's own gap is in a later batch, which its exit or a power cut can prevent.
            if is_overflowing {
                buffer.clear();
                encode_entry(time_ns, &Event::Gap { event_count: 0 }, &mut buffer);
                source.aircraft.iter().for_each(|&aircraft| batch.add_entry(aircraft, source.process, &buffer));
            }
        }
    }
}

/// Every ring is on its own pages, which another core has written. This overlaps their cache misses.
fn prefetch_rings(sources: &[Source]) -> &[Source] {
    sources.iter().for_each(|source| source.ring.prefetch_header());
    sources.iter().for_each(|source| source.ring.prefetch_entries());
    sources
}

/// Prints only the first aircraft for each peer and reason, since one wrong host affects hundreds.
fn print_refusal(Entry { aircraft, process, mut bytes }: Entry<'_>, printed: &mut HashSet<(Process, String)>) {
    if let Some((_, Event::PeerRefused { peer, reason })) = decode_entry(&mut bytes)
        && printed.insert((peer, reason.clone()))
    {
        super::log::log_warning(format_args!("warning: {process} of aircraft {aircraft} refuses {peer}: {reason}"));
    }
}

fn write_batches(
    mut writer: RecordWriter,
    mut manifest_writer: Option<ManifestWriter>,
    mut monitor: RecordMonitor,
    mut aircraft_count: u32,
    batches: Receiver<Batch>,
    empty_batches: &DrainInbox<Batch>,
) -> u64 {
    manifest_writer.iter_mut().for_each(|manifest_writer| manifest_writer.advance_state(&mut writer));
    for (drain_index, mut batch) in (0..DRAINS_PER_BLOCK).cycle().zip(batches) {
        manifest_writer.iter_mut().for_each(|manifest_writer| manifest_writer.advance_state(&mut writer));
        writer.set_volume(Volume::read_status(writer.get_directory()));
        for (aircraft, process, range) in batch.chunks.drain(..) {
            aircraft_count = aircraft_count.max(aircraft.saturating_add(1)).min(MAX_AIRCRAFT_COUNT);
            writer.append_entries(aircraft, process, &batch.bytes[range]);
        }
        for aircraft in (drain_index..aircraft_count).step_by(DRAINS_PER_BLOCK as usize) {
            writer.write_block(aircraft, batch.start_ns);
        }
        monitor.observe_writer(&writer, manifest_writer.as_ref().and_then(ManifestWriter::get_error));
        batch.bytes.clear();
        empty_batches.lock().expect("no holder panics").push(batch);
    }
    match manifest_writer {
        Some(manifest_writer) => manifest_writer.finish_record(writer, read_monotonic_ns()),
        None => writer.finish_record(read_monotonic_ns()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drain_waits_for_no_sender_and_takes_its_event_later() {
        let (own_events, empty_batches) = (DrainInbox::default(), DrainInbox::default());
        EventSender(own_events.clone()).record_event(7, Process::RUNNER, 1, Event::Started { pid: 1 });
        let drainer = Drainer {
            sources: Sources::default(),
            own_events: own_events.clone(),
            refusal_variant: 0,
            printed_refusals: HashSet::new(),
        };
        let ((stop_signal, stop), (full_sender, full_batches)) = (mpsc::channel(), mpsc::sync_channel(0));
        let (guards, inbox) = ((own_events.lock(), empty_batches.lock()), empty_batches.clone());
        thread::spawn(move || drainer.run_drains(&stop, &inbox, &full_sender));
        assert_eq!(full_batches.recv_timeout(Duration::from_secs(60)).unwrap().chunks, []);
        drop((guards, stop_signal));
        let chunks = full_batches.iter().flat_map(|batch| batch.chunks);
        assert_eq!(Vec::from_iter(chunks.map(|(aircraft, process, _)| (aircraft, process))), [(7, Process::RUNNER)]);
    }
}

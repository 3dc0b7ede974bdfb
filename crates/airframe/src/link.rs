//! The shared memory between a host's device process and one aircraft's sensors and lanes on that host.
//!
//! It models a physical connection, so it costs no system call, and no process can block another through it. Zeros are
//! a valid, empty link.
//!
//! P4: an output's arrival is a reading of the host's clock that is taken *after* the output is published, by the
//! driver or, if that has not happened yet, by the device. A pause at any instruction can make it later, and never
//! earlier (journal/decisions/airframe-link.md).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering, fence};

use gerrow_device_store::Snapshot;
use gerrow_law::Values;
use gerrow_law::driver::StorageHealth;
use gerrow_law::surface::{MAX_LANE_COUNT, SurfaceReport, SurfaceRequest, SurfacesActuation};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::{SharedMemory, prefetch_value};

use crate::checkpoint::SLOT_BYTES;
use crate::last_output::LastOutput;
use crate::mailbox::{Encoding, Mailbox, prefetch_encoding};

/// Sensors repeat the last quantities for this long, so that a stall of the airframe's machine costs no frame.
const MAX_QUANTITIES_AGE_NS: i64 = 2_000_000_000;

/// Holds the expiry and the quantities.
type QuantitiesMailbox<'a> = Mailbox<'a, 208>;
type ReportMailbox<'a> = Mailbox<'a, 2040>;
type CheckpointMailbox<'a> = Mailbox<'a, SLOT_BYTES>;
type LastOutputMailbox<'a> = Mailbox<'a, 488>;
type RequestMailbox<'a> = Mailbox<'a, 528>;
type OutputEncoding = Encoding<632>;

// A lane's ring has the counts of written and of read outputs, and then the slots.
const RING_HEADER_WORD_COUNT: usize = 2;
const SLOT_COUNT: u64 = 128;
/// The arrival (0 until it is read), and the output.
const SLOT_WORD_COUNT: usize = 1 + OutputEncoding::WORD_COUNT;
const LANE_WORD_COUNT: usize =
    RequestMailbox::WORD_COUNT + RING_HEADER_WORD_COUNT + SLOT_COUNT as usize * SLOT_WORD_COUNT;

// The index of each part's first word, after the quantities.
const REPORT_INDEX: usize = QuantitiesMailbox::WORD_COUNT;
const CHECKPOINT_INDEX: usize = REPORT_INDEX + ReportMailbox::WORD_COUNT;
const STORAGE_HEALTH_INDEX: usize = CHECKPOINT_INDEX + CheckpointMemory::WORD_COUNT;
const REPLICATED_VERSION_INDEX: usize = STORAGE_HEALTH_INDEX + 1;
const LANES_INDEX: usize = REPLICATED_VERSION_INDEX + 1;

/// The size of a link's memory.
pub const LINK_BYTES: usize = 8 * (LANES_INDEX + MAX_LANE_COUNT * LANE_WORD_COUNT);

/// What a lane's device finds in its ring.
#[expect(clippy::large_enum_variant, reason = "the largest variant is the one that each frame uses")]
pub(crate) enum Arrival {
    Output {
        output: SurfacesActuation,
        arrival_ns: i64,
    },
    /// The lane overwrote this many outputs before the device ran.
    Overrun {
        event_count: u64,
        next_arrival_ns: i64,
    },
}

/// One process's view of a link.
#[derive(Clone, Debug)]
pub struct AirframeLink {
    memory: SharedMemory,
}

impl AirframeLink {
    /// # Panics
    ///
    /// If `memory` has fewer than [`LINK_BYTES`] bytes.
    pub fn new(memory: SharedMemory) -> Self {
        assert!(8 * memory.len() >= LINK_BYTES, "memory has {} bytes; expected {LINK_BYTES}", 8 * memory.len());
        Self { memory }
    }

    /// Returns the true value of each of the law's sensor fields, or `None` while the airframe has no current ones.
    pub fn read_quantities(&self) -> Option<Values> {
        let (expiry_ns, quantities): (i64, _) = (Mailbox(&self.memory) as QuantitiesMailbox).read_value()?;
        Option::filter(quantities, |_| read_monotonic_ns() < expiry_ns)
    }

    pub(crate) fn write_quantities(&self, now_ns: i64, quantities: Option<Values>) {
        (Mailbox(&self.memory) as QuantitiesMailbox).write_value(&(now_ns + MAX_QUANTITIES_AGE_NS, quantities));
    }

    pub(crate) fn write_report(&self, report: &SurfaceReport) {
        (Mailbox(&self.memory[REPORT_INDEX..]) as ReportMailbox).write_value(report);
    }

    pub(crate) fn take_report(&self, seen_version: &mut u64) -> Option<SurfaceReport> {
        (Mailbox(&self.memory[REPORT_INDEX..]) as ReportMailbox).take_value(seen_version)
    }

    /// Returns the last version of the aircraft's configuration whose move of replicas the airframe has completed.
    pub fn get_replicated_version(&self) -> u64 {
        self.memory[REPLICATED_VERSION_INDEX].load(Ordering::Relaxed)
    }

    pub(crate) fn set_replicated_version(&self, version: u64) {
        self.memory[REPLICATED_VERSION_INDEX].store(version, Ordering::Relaxed);
    }

    pub(crate) fn set_storage_health(&self, state: StorageHealth) {
        self.memory[STORAGE_HEALTH_INDEX].store(state as u64, Ordering::Relaxed);
    }

    pub(crate) fn get_storage_health(&self) -> StorageHealth {
        let word = self.memory[STORAGE_HEALTH_INDEX].load(Ordering::Relaxed);
        [StorageHealth::Working, StorageHealth::Failing]
            .into_iter()
            .find(|&state| state as u64 == word)
            .unwrap_or(StorageHealth::Unknown)
    }

    pub(crate) fn write_request(&self, lane: usize, request: &SurfaceRequest) {
        self.get_lane(lane).requests.write_value(request);
    }

    pub(crate) fn take_request(&self, lane: usize, seen_version: &mut u64) -> Option<SurfaceRequest> {
        self.get_lane(lane).requests.take_value(seen_version)
    }

    /// The supervisor keeps the link while the device process restarts, so the next start finds this without a disk.
    pub(crate) fn get_checkpoint_memory(&self) -> CheckpointMemory<'_> {
        CheckpointMemory(&self.memory[CHECKPOINT_INDEX..])
    }

    pub(crate) fn write_output(&self, lane: usize, output: &SurfacesActuation) {
        self.publish_output(lane, output).store(read_monotonic_ns() as u64, Ordering::Relaxed);
    }

    /// Starts loading the counts of the lane's ring and the version of its request into the cache.
    pub(crate) fn prefetch_lane(&self, lane: usize) {
        let ring = self.get_lane(lane);
        [ring.write_count, &ring.requests.0[0]].into_iter().for_each(prefetch_value);
    }

    /// Starts loading the oldest output of `lane` into the cache. Returns whether there is one.
    pub(crate) fn prefetch_arrival(&self, lane: usize) -> bool {
        let ring = self.get_lane(lane);
        let index = ring.read_count.load(Ordering::Relaxed);
        let has_arrival = index != ring.write_count.load(Ordering::Relaxed);
        if has_arrival {
            prefetch_encoding(ring.get_slot(index));
        }
        has_arrival
    }

    pub(crate) fn prefetch_quantities(&self) {
        (Mailbox(&self.memory) as QuantitiesMailbox).prefetch_words();
    }

    /// Removes the oldest output of `lane`.
    pub(crate) fn take_arrival(&self, lane: usize) -> Option<Arrival> {
        let ring = self.get_lane(lane);
        let index = ring.read_count.load(Ordering::Relaxed);
        if index == ring.write_count.load(Ordering::Acquire) {
            return None;
        }
        let slot = ring.get_slot(index);
        let (arrival_word, encoding) = (slot[0].load(Ordering::Relaxed), OutputEncoding::load_words(&slot[1..]));
        fence(Ordering::Acquire);
        let overrun_count = (ring.write_count.load(Ordering::Relaxed) + 1).saturating_sub(index + SLOT_COUNT);
        ring.read_count.store(index + overrun_count.max(1), Ordering::Relaxed);
        if overrun_count > 0 {
            let next_arrival_ns = decode_arrival(ring.get_slot(index + overrun_count)[0].load(Ordering::Relaxed));
            return Some(Arrival::Overrun { event_count: overrun_count, next_arrival_ns });
        }
        Some(Arrival::Output { output: encoding.decode_value()?, arrival_ns: decode_arrival(arrival_word) })
    }

    /// Returns the word for the output's arrival.
    fn publish_output(&self, lane: usize, output: &SurfacesActuation) -> &AtomicU64 {
        let ring = self.get_lane(lane);
        let index = ring.write_count.load(Ordering::Relaxed);
        let slot = ring.get_slot(index);
        // A reader that sees any of the new words must also see that the slot's old output is overrun.
        fence(Ordering::Release);
        slot[0].store(0, Ordering::Relaxed);
        OutputEncoding::store_value(output, &slot[1..]);
        ring.write_count.store(index + 1, Ordering::Release);
        // The output must be visible before the clock is read.
        fence(Ordering::SeqCst);
        &slot[0]
    }

    fn get_lane(&self, lane: usize) -> LaneWords<'_> {
        let words = &self.memory[LANES_INDEX + lane * LANE_WORD_COUNT..][..LANE_WORD_COUNT];
        let (header, rest) = words.split_at(RING_HEADER_WORD_COUNT);
        let (requests, slots) = rest.split_at(RequestMailbox::WORD_COUNT);
        LaneWords { write_count: &header[0], read_count: &header[1], requests: Mailbox(requests), slots }
    }
}

/// A checkpoint, and the surface's last output since then.
pub(crate) struct CheckpointMemory<'a>(pub &'a [AtomicU64]);

impl CheckpointMemory<'_> {
    pub const WORD_COUNT: usize = CheckpointMailbox::WORD_COUNT + LastOutputMailbox::WORD_COUNT;

    pub fn write_snapshot(&self, snapshot: &Snapshot) {
        (Mailbox(self.0) as CheckpointMailbox).write_value(snapshot);
    }

    pub fn prefetch_last_output(&self) {
        self.get_output_mailbox().prefetch_words();
    }

    pub fn write_last_output(&self, output: &LastOutput) {
        self.get_output_mailbox().write_value(output);
    }

    pub fn read_snapshot(&self) -> Option<Arc<Snapshot>> {
        (Mailbox(self.0) as CheckpointMailbox).read_value()
    }

    pub fn read_last_output(&self) -> Option<LastOutput> {
        self.get_output_mailbox().read_value()
    }

    fn get_output_mailbox(&self) -> LastOutputMailbox<'_> {
        Mailbox(&self.0[CheckpointMailbox::WORD_COUNT..])
    }
}

/// A lane's ring of outputs, and its latest request. Repeated requests thus can't overrun the outputs.
struct LaneWords<'a> {
    write_count: &'a AtomicU64,
    read_count: &'a AtomicU64,
    requests: RequestMailbox<'a>,
    slots: &'a [AtomicU64],
}

impl<'a> LaneWords<'a> {
    fn get_slot(&self, index: u64) -> &'a [AtomicU64] {
        &self.slots[(index % SLOT_COUNT) as usize * SLOT_WORD_COUNT..][..SLOT_WORD_COUNT]
    }
}

fn decode_arrival(word: u64) -> i64 {
    if word == 0 { read_monotonic_ns() } else { word as i64 }
}

#[cfg(test)]
pub(crate) mod tests {
    use gerrow_device_store::Version;

    use gerrow_law::driver::Mark;
    use gerrow_law::surface::{
        Closure, Epoch, Execution, FrameFloor, Freshness, KnownEpochs, LaneGrant, SetpointHistory, Summary, Surface,
        SurfaceMemory,
    };
    use gerrow_record::{Digest, Frame, Sequence};

    use super::*;

    const LARGEST_COUNTER: Option<gerrow_law::surface::MissedFrames> =
        Some(gerrow_law::surface::MissedFrames { first_frame: Frame(u64::MAX), count: u64::MAX });

    const MAX_MARK: Mark = Mark { sequence: Sequence(u64::MAX), digest: Digest([7; 16]) };

    fn create_link() -> AirframeLink {
        let memory = SharedMemory::create_private(LINK_BYTES).unwrap();
        AirframeLink::new(memory)
    }

    /// All its other numbers have their longest encoding.
    pub fn create_output(frame: u64) -> SurfacesActuation {
        let Mark { sequence, digest } = MAX_MARK;
        let history = SetpointHistory { sequences: [sequence; _], recent: [sequence; _], mark: Some(MAX_MARK) };
        let setpoints = gerrow_law::SettingWords::from_parts(u32::MAX, &[0.0; gerrow_law::SettingWords::CAPACITY]);
        let retained =
            postcard::from_bytes(&postcard::to_stdvec(&Some((u32::MAX, &[0.0_f32; 16][..]))).unwrap()).unwrap();
        let summary = Summary { epoch: Epoch(u64::MAX), frame: Frame(frame), digest, setpoints, history, retained };
        SurfacesActuation {
            fencing_token: u64::MAX,
            summary,
            output: [0.0; gerrow_law::MAX_FIELD_COUNT].into_iter().collect(),
            deadline_ns: i64::MIN,
        }
    }

    pub fn create_largest_memory() -> SurfaceMemory {
        let create_execution =
            |index: usize| Execution { sequence: Sequence(!index as u64), frame: Frame(!index as u64) };
        SurfaceMemory {
            is_mark_unproven: true,
            revision: u64::MAX,
            epoch: Epoch(u64::MAX),
            known_epochs: KnownEpochs {
                first: Epoch(u64::MAX),
                earlier: [const { Epoch(u64::MAX)..Epoch(u64::MAX) }; _].into(),
            },
            summary: Some(create_output(u64::MAX).summary),
            executions: std::array::from_fn(create_execution).into(),
            mark: Some(MAX_MARK),
            frame_floor: FrameFloor { reserved_frame: Frame(u64::MAX), offset_frames: Some(i64::MIN) },
        }
    }

    #[test]
    fn largest_values_fit() {
        let (link, memory) = (create_link(), create_largest_memory());
        let (epoch, boot, number) = (memory.epoch, [1; 8], u64::MAX);
        let closure = Some(Closure { mark: MAX_MARK, deadline_ns: i64::MIN, memory_id: Default::default() });
        let request = SurfaceRequest {
            boot,
            number,
            epoch,
            is_epoch_expired: true,
            marked_through: Frame(u64::MAX),
            seed: memory.summary,
            closure,
            versions: gerrow_law::surface::LaneVersions { own: number, latest: number },
        };
        let report = SurfaceReport {
            is_mark_unproven: true,
            summary: memory.summary,
            grants: [Some(LaneGrant {
                boot,
                fencing_token: number,
                version: number,
                received_number: number,
                answered_number: number,
            }); _],
            executions: memory.executions.clone(),
            high_water_mark: memory.mark,
            durable_mark: memory.mark,
            clock_frame: Frame(u64::MAX),
            known_epochs: memory.known_epochs.clone(),
            missed_frames: LARGEST_COUNTER,
            ..Surface::start(3, None, Freshness::Unproven, u64::MAX).take_report().unwrap()
        };
        link.write_output(2, &create_output(u64::MAX));
        link.write_request(2, &request);
        link.write_report(&report);
        assert_eq!((link.take_request(2, &mut 0), link.take_report(&mut 0)), (Some(request), Some(report)));
    }

    #[test]
    fn largest_last_output_updates_only_the_checkpoint_with_its_version_and_revision() {
        let (link, memory) = (create_link(), create_largest_memory());
        let version = Version { generation: u64::MAX, number: u64::MAX, boot: u64::MAX };
        link.get_checkpoint_memory()
            .write_last_output(&LastOutput::from_memory(&memory, LARGEST_COUNTER, version).unwrap());
        for (version, revision, is_updated) in
            [(version, u64::MAX, true), (version, 0, false), (Version::default(), u64::MAX, false)]
        {
            let stored = SurfaceMemory { revision, epoch: Epoch(0), summary: None, ..memory.clone() };
            let mut updated = stored.clone();
            link.get_checkpoint_memory().read_last_output().unwrap().update_memory(version, &mut updated);
            assert_eq!(&updated, if is_updated { &memory } else { &stored });
        }
    }

    #[test]
    fn p4_output_of_a_lane_that_pauses_before_its_timestamp_arrives_when_the_device_reads_it() {
        let link = create_link();
        link.publish_output(2, &create_output(1));
        let read_ns = read_monotonic_ns();
        assert!(link.take_arrival(0).is_none());
        let Some(Arrival::Output { output, arrival_ns }) = link.take_arrival(2) else { panic!() };
        assert!(output == create_output(1) && arrival_ns >= read_ns);
    }

    #[test]
    fn device_that_runs_late_keeps_the_arrival_times_and_counts_overwritten_outputs() {
        let link = create_link();
        (0..SLOT_COUNT + 9).for_each(|frame| link.write_output(0, &create_output(frame)));
        let read_ns = read_monotonic_ns();
        assert!(matches!(link.take_arrival(0), Some(Arrival::Overrun { event_count: 10, .. })));
        for frame in 10..SLOT_COUNT + 9 {
            let Some(Arrival::Output { output, arrival_ns }) = link.take_arrival(0) else { panic!() };
            assert!(output.summary.frame == Frame(frame) && arrival_ns <= read_ns);
        }
        assert!(link.take_arrival(0).is_none());
    }
}

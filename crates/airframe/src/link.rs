//! The shared memory between a host's device process and one aircraft's sensors and lanes on that host.
//!
//! It models a physical connection, so it costs no system call, and no process can block another through it. Zeros are
//! a valid, empty link.
//!
//! P4: an output's arrival is a reading of the host's clock that is taken *after* the output is published, by the
//! driver or, if that has not happened yet, by the device. A pause at any instruction can make it later, and never
//! earlier (journal/airframe-link.md).

use std::sync::atomic::{AtomicU64, Ordering, fence};

use gerrow_law::driver::{SensorDriver, SurfacesActuation, SurfacesDriver};
use gerrow_law::{Fields, LawDescription, Values};
use gerrow_record::{Digest, Frame, Process};
use gerrow_runtime::SharedMemory;
use gerrow_runtime::clock::read_monotonic_ns;

use crate::mailbox::Mailbox;
use crate::noise::NoiseStream;
use crate::signals::{Controls, FieldMapping, Quantities, UnknownField};
use crate::surface::LaneOutput;

/// Sensors repeat the last quantities for this long, so that a stall of the airframe's machine costs no frame.
const MAX_QUANTITIES_AGE_NS: i64 = 2_000_000_000;

/// The expiry and the quantities.
type QuantitiesMailbox<'a> = Mailbox<'a, { 1 + Quantities::RANGES.len() }>;

// A lane's ring has the counts of written and of read outputs, and then the slots.
const RING_HEADER_WORD_COUNT: usize = 2;
const SLOT_COUNT: u64 = 128;
/// The arrival (0 until it is read), the deadline, the frame, the digest and the controls.
const SLOT_WORD_COUNT: usize = 5 + Controls::RANGES.len();
const RING_WORD_COUNT: usize = RING_HEADER_WORD_COUNT + SLOT_COUNT as usize * SLOT_WORD_COUNT;

const REVISION_INDEX: usize = QuantitiesMailbox::WORD_COUNT + Process::LANES.len() * RING_WORD_COUNT;

/// The size of a link's memory.
pub const LINK_BYTES: usize = 8 * (REVISION_INDEX + 1);

/// What a lane's device finds in its ring.
pub(crate) enum Arrival {
    Output {
        output: LaneOutput,
        deadline_ns: i64,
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
    mapping: FieldMapping,
}

impl AirframeLink {
    /// # Panics
    ///
    /// If `memory` has fewer than [`LINK_BYTES`] bytes.
    pub fn new(memory: SharedMemory, law: &LawDescription) -> Result<Self, UnknownField> {
        assert!(8 * memory.len() >= LINK_BYTES, "memory has {} bytes; expected {LINK_BYTES}", 8 * memory.len());
        Ok(Self { memory, mapping: FieldMapping::new(law)? })
    }

    /// Returns the driver of `sensor:sensor_index`: the link's quantities with that sensor's noise.
    pub fn into_sensor_driver(self, seed: u64, aircraft: u32, sensor_index: usize) -> impl SensorDriver {
        LinkSensor { link: self, noise: NoiseStream::for_sensor(seed, aircraft, sensor_index) }
    }

    pub fn into_surfaces_driver(self, lane: usize) -> impl SurfacesDriver {
        LinkLane { link: self, lane }
    }

    /// Returns the true values, or `None` while the airframe has no current ones.
    pub fn read_quantities(&self) -> Option<Quantities> {
        let [expiry_ns, words @ ..] = self.get_mailbox().read_words()?;
        decode_fields(&words).filter(|_| read_monotonic_ns() < expiry_ns as i64)
    }

    pub(crate) fn write_quantities(&self, now_ns: i64, quantities: Option<Quantities>) {
        let expiry_ns = now_ns + if quantities.is_some() { MAX_QUANTITIES_AGE_NS } else { 0 };
        let quantities = quantities.unwrap_or_default();
        self.get_mailbox().write_words([expiry_ns as u64].into_iter().chain(encode_fields(&quantities)));
    }

    /// Notes that a checkpoint below `revision` is stale. The supervisor keeps the link while the device process restarts.
    pub(crate) fn write_revision(&self, revision: u64) {
        self.memory[REVISION_INDEX].store(revision, Ordering::SeqCst);
    }

    pub(crate) fn read_revision(&self) -> Option<u64> {
        Some(self.memory[REVISION_INDEX].load(Ordering::SeqCst)).filter(|&revision| revision > 0)
    }

    /// Removes the oldest output of `lane`.
    pub(crate) fn take_arrival(&self, lane: usize) -> Option<Arrival> {
        let ring = self.get_ring(lane);
        let index = ring.read_count.load(Ordering::Relaxed);
        if index == ring.write_count.load(Ordering::Acquire) {
            return None;
        }
        let slot = ring.get_slot(index);
        let words: [u64; SLOT_WORD_COUNT] = std::array::from_fn(|word| slot[word].load(Ordering::Relaxed));
        fence(Ordering::Acquire);
        let overrun_count = (ring.write_count.load(Ordering::Relaxed) + 1).saturating_sub(index + SLOT_COUNT);
        ring.read_count.store(index + overrun_count.max(1), Ordering::Relaxed);
        if overrun_count > 0 {
            let next_arrival_ns = decode_arrival(ring.get_slot(index + overrun_count)[0].load(Ordering::Relaxed));
            return Some(Arrival::Overrun { event_count: overrun_count, next_arrival_ns });
        }
        let [arrival_ns, deadline_ns, frame, digest_low, digest_high, controls @ ..] = words;
        let digest = Digest((u128::from(digest_high) << 64 | u128::from(digest_low)).to_le_bytes());
        Some(Arrival::Output {
            output: LaneOutput { frame: Frame(frame), digest, controls: decode_fields(&controls)? },
            deadline_ns: deadline_ns as i64,
            arrival_ns: decode_arrival(arrival_ns),
        })
    }

    /// Returns the word for the output's arrival.
    fn publish_output(&self, lane: usize, actuation: &SurfacesActuation) -> &AtomicU64 {
        let ring = self.get_ring(lane);
        let index = ring.write_count.load(Ordering::Relaxed);
        let (slot, digest) = (ring.get_slot(index), u128::from_le_bytes(actuation.summary.digest.0));
        let header = [0, actuation.deadline_ns as u64, actuation.summary.frame.0, digest as u64, (digest >> 64) as u64];
        let controls = self.mapping.convert_output(&actuation.output);
        // A reader that sees any of the new words must also see that the slot's old output is overrun.
        fence(Ordering::Release);
        for (target, word) in slot.iter().zip(header.into_iter().chain(encode_fields(&controls))) {
            target.store(word, Ordering::Relaxed);
        }
        ring.write_count.store(index + 1, Ordering::Release);
        // The output must be visible before the clock is read.
        fence(Ordering::SeqCst);
        &slot[0]
    }

    fn get_mailbox(&self) -> QuantitiesMailbox<'_> {
        Mailbox(&self.memory)
    }

    fn get_ring(&self, lane: usize) -> OutputRing<'_> {
        let words = &self.memory[QuantitiesMailbox::WORD_COUNT + lane * RING_WORD_COUNT..][..RING_WORD_COUNT];
        OutputRing { write_count: &words[0], read_count: &words[1], slots: &words[RING_HEADER_WORD_COUNT..] }
    }
}

struct OutputRing<'a> {
    write_count: &'a AtomicU64,
    read_count: &'a AtomicU64,
    slots: &'a [AtomicU64],
}

impl<'a> OutputRing<'a> {
    fn get_slot(&self, index: u64) -> &'a [AtomicU64] {
        &self.slots[(index % SLOT_COUNT) as usize * SLOT_WORD_COUNT..][..SLOT_WORD_COUNT]
    }
}

struct LinkSensor {
    link: AirframeLink,
    noise: NoiseStream,
}

impl SensorDriver for LinkSensor {
    fn read_values(&self, frame: Frame) -> Option<Values> {
        Some(self.link.mapping.measure_quantities(&self.link.read_quantities()?, self.noise.get_noise(frame.0)))
    }
}

struct LinkLane {
    link: AirframeLink,
    lane: usize,
}

impl SurfacesDriver for LinkLane {
    fn send_actuation(&mut self, actuation: &SurfacesActuation) {
        let arrival_word = self.link.publish_output(self.lane, actuation);
        arrival_word.store(read_monotonic_ns() as u64, Ordering::Relaxed);
    }

    fn send_request(&mut self, _: &gerrow_law::driver::SurfaceRequest) {}

    fn receive_report(&mut self) -> Option<gerrow_law::driver::SurfaceReport> {
        None
    }
}

fn decode_arrival(word: u64) -> i64 {
    if word == 0 { read_monotonic_ns() } else { word as i64 }
}

fn encode_fields(fields: &impl Fields) -> impl Iterator<Item = u64> {
    let values = fields.to_values();
    (0..values.len()).map(move |index| values[index].to_bits().into())
}

/// Returns `None` if a value is out of range.
fn decode_fields<F: Fields>(words: &[u64]) -> Option<F> {
    let values: Values = words.iter().map(|&word| f32::from_bits(word as u32)).collect();
    F::from_values(&values).filter(|_| F::accepts_values(&values))
}

#[cfg(test)]
mod tests {
    use gerrow_law::create_reference_law;

    use super::*;

    fn create_link() -> AirframeLink {
        let memory = SharedMemory::create_private(LINK_BYTES).unwrap();
        AirframeLink::new(memory, create_reference_law().get_description()).unwrap()
    }

    fn create_actuation(frame: u64) -> SurfacesActuation {
        let digest = Digest(std::array::from_fn(|index| index as u8));
        SurfacesActuation {
            fencing_token: 0,
            summary: gerrow_law::surface::Summary {
                epoch: Default::default(),
                frame: Frame(frame),
                digest,
                setpoints: gerrow_law::Setpoints { altitude_m: 0.0, heading_deg: 0.0, airspeed_m_s: 0.0 },
                history: Default::default(),
            },
            output: Values::default(),
            deadline_ns: 7,
        }
    }

    #[test]
    fn p4_output_of_a_lane_that_pauses_before_its_timestamp_arrives_when_the_device_reads_it() {
        let (link, actuation) = (create_link(), create_actuation(1));
        link.publish_output(2, &actuation);
        let read_ns = read_monotonic_ns();
        assert!(link.take_arrival(0).is_none());
        let Some(Arrival::Output { output, deadline_ns, arrival_ns }) = link.take_arrival(2) else { panic!() };
        assert_eq!((output.frame, output.digest, deadline_ns), (actuation.summary.frame, actuation.summary.digest, 7));
        assert!(arrival_ns >= read_ns);
    }

    #[test]
    fn device_that_runs_late_keeps_the_arrival_times_and_counts_overwritten_outputs() {
        let link = create_link();
        let mut driver = link.clone().into_surfaces_driver(0);
        (0..SLOT_COUNT + 9).for_each(|frame| driver.send_actuation(&create_actuation(frame)));
        let read_ns = read_monotonic_ns();
        assert!(matches!(link.take_arrival(0), Some(Arrival::Overrun { event_count: 10, .. })));
        for frame in 10..SLOT_COUNT + 9 {
            let Some(Arrival::Output { output, arrival_ns, .. }) = link.take_arrival(0) else { panic!() };
            assert!(output.frame == Frame(frame) && arrival_ns <= read_ns);
        }
        assert!(link.take_arrival(0).is_none());
    }
}

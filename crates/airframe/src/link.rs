//! The shared page between an aircraft's actuators, airframe process and sensors. It models a physical connection,
//! so it costs no system call, and no process may be able to block another through it.
//!
//! A plain sequence lock fails that: a writer that is stopped or killed mid-write leaves it locked. A [`Mailbox`] has
//! two slots instead. The writer fills the unpublished one and then increments the version, so an interrupted write
//! is invisible. A page of zeros is a valid, empty link.

use std::ops::Deref;
use std::sync::atomic::{AtomicU64, Ordering, fence};

use gerrow_law::driver::{SensorDriver, SurfacesActuation};
use gerrow_law::{Fields, LawDescription, Values};
use gerrow_record::{CommandAction, Frame};

use crate::noise::NoiseStream;
use crate::signals::{Controls, Discretes, FieldMapping, Quantities, UnknownField};

/// The frame, its boundary and the controls.
const OUTPUT_WORD_COUNT: usize = 2 + Controls::RANGES.len();
const QUANTITY_WORD_COUNT: usize = Quantities::RANGES.len();

const RELEASE_COUNT_INDEX: usize = 0;
const FUEL_CUT_INDEX: usize = 1;
const OUTPUT_INDEX: usize = 2;
/// Two mailboxes follow, for even and odd frames: the airframe writes the next frame's while sensors read this one's.
const QUANTITIES_INDEX: usize = OUTPUT_INDEX + Mailbox::<OUTPUT_WORD_COUNT>::WORD_COUNT;

/// The size of a link's region, which fits one page.
pub const LINK_WORD_COUNT: usize = QUANTITIES_INDEX + 2 * Mailbox::<QUANTITY_WORD_COUNT>::WORD_COUNT;

/// The latest `N` words of one writer: a version and two slots.
struct Mailbox<'a, const N: usize>(&'a [AtomicU64]);

impl<const N: usize> Mailbox<'_, N> {
    const WORD_COUNT: usize = 1 + 2 * N;
    /// A retry needs a complete write during the read, and writes come once a frame.
    const READ_ATTEMPT_COUNT: usize = 4;

    fn get_slot(&self, version: u64) -> &[AtomicU64] {
        &self.0[1 + (version % 2) as usize * N..][..N]
    }

    fn write_words(&self, words: impl IntoIterator<Item = u64>) {
        let version = self.0[0].load(Ordering::Relaxed).wrapping_add(1);
        // A reader that sees any of the new words must also see that the slot's old version is superseded.
        fence(Ordering::Release);
        self.get_slot(version).iter().zip(words).for_each(|(target, word)| target.store(word, Ordering::Relaxed));
        self.0[0].store(version, Ordering::Release);
    }

    fn read_words(&self) -> Option<[u64; N]> {
        (0..Self::READ_ATTEMPT_COUNT).find_map(|_| {
            let version = self.0[0].load(Ordering::Acquire);
            let slot = self.get_slot(version);
            let words = std::array::from_fn(|index| slot[index].load(Ordering::Relaxed));
            fence(Ordering::Acquire);
            (version != 0 && self.0[0].load(Ordering::Relaxed) == version).then_some(words)
        })
    }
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

/// The last output of `actuator:surfaces`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Output {
    pub frame: Frame,
    /// The boundary of `frame` on the host's monotonic clock.
    pub boundary_ns: i64,
    pub controls: Controls,
}

/// One process's view of the shared `region`.
#[derive(Clone, Debug)]
pub struct AirframeLink<R> {
    region: R,
    mapping: FieldMapping,
}

impl<R: Deref<Target = [AtomicU64]>> AirframeLink<R> {
    /// # Panics
    ///
    /// If `region` has fewer than [`LINK_WORD_COUNT`] words.
    pub fn new(region: R, law: &LawDescription) -> Result<Self, UnknownField> {
        assert!(region.len() >= LINK_WORD_COUNT, "region has {} words; expected {LINK_WORD_COUNT}", region.len());
        Ok(Self { region, mapping: FieldMapping::new(law)? })
    }

    pub fn apply_action(&self, action: CommandAction) {
        match action {
            CommandAction::ReleaseCargo => {
                self.region[RELEASE_COUNT_INDEX].fetch_add(1, Ordering::Relaxed);
            }
            // Two counters would lose the order of a cut and a restart between two steps of the airframe.
            CommandAction::CutFuelValve => self.region[FUEL_CUT_INDEX].store(1, Ordering::Relaxed),
            CommandAction::RestartEngine => self.region[FUEL_CUT_INDEX].store(0, Ordering::Relaxed),
            _ => {}
        }
    }

    pub fn write_output(&self, SurfacesActuation { frame, output, deadline_ns, .. }: &SurfacesActuation) {
        let boundary_ns = deadline_ns - gerrow_record::FRAME_NS;
        let controls = self.mapping.convert_output(output);
        self.get_output_mailbox()
            .write_words([frame.0, boundary_ns as u64].into_iter().chain(encode_fields(&controls)));
    }

    /// Returns the connection of `sensor:sensor_index`.
    pub fn into_transducer(self, seed: u64, aircraft: u32, sensor_index: usize) -> LinkTransducer<R> {
        LinkTransducer { link: self, noise: NoiseStream::for_sensor(seed, aircraft, sensor_index) }
    }

    /// Returns the true values for `frame`, or `None` while the airframe has none.
    pub fn read_quantities(&self, frame: Frame) -> Option<Quantities> {
        decode_fields(&self.get_quantities_mailbox(frame).read_words()?)
    }

    pub(crate) fn write_quantities(&self, frame: Frame, quantities: Option<&Quantities>) {
        let mailbox = self.get_quantities_mailbox(frame);
        match quantities {
            Some(quantities) => mailbox.write_words(encode_fields(quantities)),
            None => mailbox.write_words([f32::NAN.to_bits().into(); QUANTITY_WORD_COUNT]),
        }
    }

    pub(crate) fn read_output(&self) -> Option<Output> {
        let [frame, boundary_ns, controls @ ..] = self.get_output_mailbox().read_words()?;
        Some(Output { frame: Frame(frame), boundary_ns: boundary_ns as i64, controls: decode_fields(&controls)? })
    }

    pub(crate) fn read_discretes(&self) -> Discretes {
        Discretes {
            effect_count: 0,
            release_count: self.region[RELEASE_COUNT_INDEX].load(Ordering::Relaxed),
            is_fuel_cut: self.region[FUEL_CUT_INDEX].load(Ordering::Relaxed) != 0,
        }
    }

    fn get_output_mailbox(&self) -> Mailbox<'_, OUTPUT_WORD_COUNT> {
        Mailbox(&self.region[OUTPUT_INDEX..])
    }

    fn get_quantities_mailbox(&self, frame: Frame) -> Mailbox<'_, QUANTITY_WORD_COUNT> {
        Mailbox(&self.region[QUANTITIES_INDEX + (frame.0 % 2) as usize * Mailbox::<QUANTITY_WORD_COUNT>::WORD_COUNT..])
    }
}

/// One sensor's measurements: the link's quantities with this sensor's noise.
#[derive(Clone, Debug)]
pub struct LinkTransducer<R> {
    link: AirframeLink<R>,
    noise: NoiseStream,
}

impl<R: Deref<Target = [AtomicU64]>> SensorDriver for LinkTransducer<R> {
    fn read_values(&self, frame: Frame) -> Option<Values> {
        Some(self.link.mapping.measure_quantities(&self.link.read_quantities(frame)?, self.noise.get_noise(frame.0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_words() -> [AtomicU64; Mailbox::<8>::WORD_COUNT] {
        std::array::from_fn(|_| AtomicU64::new(0))
    }

    #[test]
    fn interrupted_write_is_invisible_and_blocks_nobody() {
        let words = create_words();
        let mailbox = Mailbox::<8>(&words);
        assert_eq!(mailbox.read_words(), None);
        mailbox.write_words([1; 8]);

        let interrupted_words = (0..8).map(|index| if index < 4 { 2 } else { panic!("the writer is killed") });
        assert!(std::panic::catch_unwind(|| mailbox.write_words(interrupted_words)).is_err());
        assert_eq!(mailbox.read_words(), Some([1; 8]));

        mailbox.write_words([3; 8]);
        assert_eq!(mailbox.read_words(), Some([3; 8]));
    }

    #[test]
    fn concurrent_read_is_never_torn() {
        let words = create_words();
        let mailbox = Mailbox::<8>(&words);
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| (1..=1_000_000).for_each(|value| mailbox.write_words([value; 8])));
            while !writer.is_finished() {
                if let Some(words) = mailbox.read_words() {
                    assert_eq!(words, [words[0]; 8]);
                }
            }
        });
        assert_eq!(mailbox.read_words(), Some([1_000_000; 8]));
    }
}

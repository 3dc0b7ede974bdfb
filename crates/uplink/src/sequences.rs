//! Sequence numbers, which rise across the gateway's boots whatever its journal has lost.

use gerrow_record::{FRAME_NS, Frame, Sequence};

use gerrow_protocol::config::BootId;

/// Far more than a gateway numbers in a frame, so a boot's numbers are above any that it has forgotten.
const SEQUENCES_PER_FRAME: u64 = 1024;
const MAX_BOOT_STEP: u64 = 1 << 20;

/// Returns a frame time that rises with `sequence`, and is near the one at which that number was allocated.
pub fn estimate_signing_time_ns(sequence: Sequence) -> u64 {
    u64::try_from(u128::from(sequence.0) * FRAME_NS as u128 / u128::from(SEQUENCES_PER_FRAME)).unwrap_or(u64::MAX)
}

#[derive(Clone, Debug, Hash)]
pub struct SequenceAllocator {
    last: Sequence,
    /// Whether `last` is another boot's.
    is_inherited: bool,
    /// If the frame numbers have gone back, only this random step keeps two boots from using one number.
    boot_step: u64,
}

impl SequenceAllocator {
    pub fn new(last: Sequence, boot: BootId) -> Self {
        Self { last, is_inherited: true, boot_step: SEQUENCES_PER_FRAME + u64::from_le_bytes(boot.0) % MAX_BOOT_STEP }
    }

    pub fn get_last_sequence(&self) -> Sequence {
        self.last
    }

    /// Keeps all later numbers above `sequence`, which a gateway has signed.
    pub fn observe_sequence(&mut self, sequence: Sequence) {
        self.is_inherited |= sequence > self.last;
        self.last = self.last.max(sequence);
    }

    /// `frame` is one that the aircraft has reached.
    pub fn allocate_sequence(&mut self, frame: Option<Frame>) -> Sequence {
        let first_of_frame = frame.unwrap_or_default().0.saturating_mul(SEQUENCES_PER_FRAME);
        let step = if std::mem::take(&mut self.is_inherited) { self.boot_step } else { 1 };
        self.last = Sequence(if first_of_frame > self.last.0 { first_of_frame } else { self.last.0 + step });
        self.last
    }
}

//! The state of the lanes and the surface.

use std::hash::{Hash, Hasher};

/// Room for the frames that are explored, and for one after the faults have stopped.
pub const MAX_FRAME_COUNT: usize = 6;
/// The frames whose setpoints a summary lists, and after which the surface times out. The product has 5.
pub const RECENT_FRAME_COUNT: usize = 2;
/// A record's digit is one of the first three, plus `RESET` if it initializes the law.
pub const INPUTS: u32 = 1;
pub const OTHER_INPUTS: u32 = 2;
pub const SETPOINT: u32 = 3;
pub const RESET: u32 = 4;
pub const NONE: Summary = Summary { epoch: 0, chain: 0, is_safe: false };

/// A record, a lock, or the surface's report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Summary {
    pub epoch: u8,
    /// A hexadecimal digit for each frame, the first one lowest: that of the record or its ancestor there, or else 0.
    pub chain: u32,
    /// The record is from an earlier epoch, so its child is a reset. The surface holds the safe output.
    pub is_safe: bool,
}

impl Hash for Summary {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u32(self.encode_word());
    }
}

impl Summary {
    fn encode_word(self) -> u32 {
        u32::from(self.epoch) << 25 | u32::from(self.is_safe) << 24 | self.chain
    }

    pub fn get_frame(self) -> usize {
        (32 - self.chain.leading_zeros() as usize).div_ceil(4)
    }

    pub fn list_digits_after(self, frame: usize) -> impl Iterator<Item = u32> {
        (frame..self.get_frame()).map(move |index| self.chain >> (4 * index) & 15).filter(|&digit| digit != 0)
    }

    pub fn count_setpoints_after(self, frame: usize) -> u8 {
        self.list_digits_after(frame).filter(|digit| digit & !RESET == SETPOINT).count() as u8
    }

    pub fn truncate_chain(self, frame: usize) -> Self {
        Self { chain: self.chain % (1 << (4 * frame)), ..self }
    }

    pub fn create_child(self, frame: usize, content: u32) -> Self {
        let digit = if self.is_safe { content | RESET } else { content };
        Self { epoch: self.epoch, chain: self.chain | digit << (4 * (frame - 1)), is_safe: false }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lane {
    pub lock: Summary,
    /// The acceptance that this boot has applied, until its lock reaches that or its own fence voids the actuation.
    pub unresolved: Summary,
    pub used_frame: usize,
    pub is_recovering: bool,
    pub lacks_token: bool,
    /// What any boot has sent in each frame: its acceptance, and its actuation if that has the surface's current token.
    pub acceptances: [Summary; MAX_FRAME_COUNT],
    pub actuations: [Summary; MAX_FRAME_COUNT],
    /// Only if tokens repeat: the latest actuation with the previous one.
    pub revoked: Summary,
}

/// One write, since a write for each field took a third of the search's time.
impl Hash for Lane {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self { lock, unresolved, used_frame, is_recovering, lacks_token, acceptances, actuations, revoked } = *self;
        let flags = (used_frame as u32) << 2 | u32::from(is_recovering) << 1 | u32::from(lacks_token);
        let mut words = [flags; 4 + 2 * MAX_FRAME_COUNT];
        let summaries = [lock, unresolved, revoked].into_iter().chain(acceptances).chain(actuations);
        words.iter_mut().zip(summaries).for_each(|(word, summary)| *word = summary.encode_word());
        u32::hash_slice(&words, hasher);
    }
}

/// What the surface has stored of the setpoint, and what the gateway has shown on its word since the disk was last lost.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Storage {
    /// Whether the mark has reached the setpoint, from which a gateway without a journal learns that its ID is not new.
    pub has_mark: bool,
    pub is_mark_synced: bool,
    pub is_execution_synced: bool,
    pub is_acknowledged: bool,
    pub is_refusal_shown: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct State {
    pub lanes: [Lane; 3],
    /// Every chosen record and every report, sorted. Any lane may learn of any of them.
    pub locks: [Summary; 3 * MAX_FRAME_COUNT + 2],
    pub surface: Summary,
    pub surface_restart_count: usize,
    /// The chain of the surface's last record before it lost its memory. A lane may offer any ancestor as a seed.
    pub lost_chain: u32,
    /// The epoch that the setpoint's latest version names. It expires after the last frame but one.
    pub setpoint_epoch: u8,
    /// Whether the surface has forgotten that epoch, and whether it lists the setpoint as executed.
    pub is_forgotten: bool,
    pub is_listed: bool,
    pub execution_count: u8,
    pub is_closed: bool,
    pub storage: Storage,
}

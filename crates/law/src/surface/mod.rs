//! What the lanes and their surface tell each other. The surface decides which records are the aircraft's history.
//!
//! [`Surface`] is the device's side as a state machine without I/O, which a driver can embed or port.

mod execution_deltas;
mod frame_floor;
mod machine;
mod setting_sequences;
mod unversioned;

use std::fmt;
use std::ops::Range;

use arrayvec::ArrayVec;
pub use frame_floor::FrameFloor;
pub use machine::{EpochCause, Freshness, Surface, SurfaceChange, SurfaceMemory};
use serde::{Deserialize, Serialize};
pub use unversioned::UnversionedSurfaceMemory;

use crate::driver::{Mark, SAFE_STATE_MISSED_FRAMES};
use crate::{Digest, Frame, MAX_SETTING_COUNT, MemoryId, RetainedState, Sequence, SettingWords, Values};

pub const MAX_LANE_COUNT: usize = 3;
/// As many as the gateway can have in flight.
pub const MAX_EXECUTION_COUNT: usize = 64;
/// The most records that one move of the surface can add to its history.
pub const RECENT_FRAME_COUNT: usize = SAFE_STATE_MISSED_FRAMES as usize;
/// Numbers the intervals between the surface's safe states. It never repeats, and a record moves the surface only in its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Epoch(pub u64);

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The epochs of which the surface remembers every execution.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KnownEpochs {
    /// The epoch that began when the memory was last lost. It and all later ones are known.
    pub first: Epoch,
    /// Those that the memory had at each of the latest stops, after which a start can't tell it from a backup.
    pub earlier: ArrayVec<Range<Epoch>, 3>,
}

impl KnownEpochs {
    /// Returns a name that changes whenever the surface may have lost its memory.
    pub fn get_memory_id(&self) -> MemoryId {
        MemoryId(self.first.0.to_le_bytes())
    }

    pub fn contains_epoch(&self, epoch: Epoch) -> bool {
        epoch >= self.first || self.earlier.iter().any(|epochs| epochs.contains(&epoch))
    }

    fn forget_epochs(&mut self, forgotten: Range<Epoch>) {
        if self.first < forgotten.start {
            if self.earlier.is_full() {
                self.earlier.remove(0);
            }
            self.earlier.push(self.first..forgotten.start);
        }
        self.first = forgotten.end;
    }
}

/// The setpoint commands in a record and its ancestors. `Sequence(0)` stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SetpointHistory {
    /// The command that last changed each setting, in the order of their declaration.
    #[serde(with = "setting_sequences")]
    pub sequences: [Sequence; MAX_SETTING_COUNT],
    /// Element N is the command in the record that is N frames older.
    pub recent: [Sequence; RECENT_FRAME_COUNT],
    /// The mark of the latest command in `recent`.
    pub mark: Option<Mark>,
}

impl SetpointHistory {
    /// `sequences` are those of the first settings.
    pub fn from_sequences(sequences: &[Sequence]) -> Self {
        Self {
            sequences: std::array::from_fn(|index| sequences.get(index).copied().unwrap_or_default()),
            ..Self::default()
        }
    }

    pub fn get_last_sequence(&self) -> Sequence {
        self.sequences.into_iter().fold(Sequence(0), Sequence::max)
    }

    /// Returns the history of a child that is `age_frames` later. `command` is its setpoint's index and mark, if it has one.
    pub fn create_child(&self, age_frames: u64, command: Option<(usize, Mark)>) -> Self {
        let get_recent = |age: usize| (age as u64).checked_sub(age_frames).map(|index| self.recent[index as usize]);
        let recent: [Sequence; _] = std::array::from_fn(|age| get_recent(age).unwrap_or_default());
        let mut child = Self { recent, mark: self.mark.filter(|mark| recent.contains(&mark.sequence)), ..*self };
        if let Some((index, mark)) = command {
            (child.sequences[index], child.recent[0], child.mark) = (mark.sequence, mark.sequence, Some(mark));
        }
        child
    }
}

/// What the surface keeps of a record: enough for the channels to compute a reset on it. A driver only carries it. Its
/// fields after `digest` follow the aircraft's declaration, and are no part of the drivers' interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Summary {
    pub epoch: Epoch,
    pub frame: Frame,
    pub digest: Digest,
    #[doc(hidden)]
    pub setpoints: SettingWords,
    #[doc(hidden)]
    pub history: SetpointHistory,
    /// The argument of [`RetainedLayout::compute_safe_output`](crate::RetainedLayout::compute_safe_output).
    #[serde(default)]
    pub retained: RetainedState,
}

impl Summary {
    /// Returns the key by which the later of two summaries is the greater.
    pub fn get_rank(&self) -> (Epoch, Frame) {
        (self.epoch, self.frame)
    }

    /// Returns whether it comes from a lane's file of an earlier release, after which any number of frames had outputs.
    pub fn is_migrated(&self) -> bool {
        self.epoch == Epoch(0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SurfacesActuation {
    pub fencing_token: u64,
    pub summary: Summary,
    pub output: Values,
    /// The end of the record's frame.
    pub deadline_ns: i64,
}

/// Asks for a report. The first request of a boot is its *fence*: the lane gets a new fencing token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SurfaceRequest {
    /// Drawn at random at each start of the lane.
    pub boot: [u8; 8],
    /// Increases with each request of a boot, from 1.
    pub number: u64,
    /// The highest that the lane knows.
    pub epoch: Epoch,
    /// Whether the lane's last record of `epoch` is too old to have a child, so that only a new epoch ends the safe state.
    pub is_epoch_expired: bool,
    /// The last frame that the lane has applied or marked missed, or 0.
    pub marked_through: Frame,
    /// The latest summary that the lane was ever reported, from which a surface without memory takes its setpoints.
    pub seed: Option<Summary>,
    pub closure: Option<Closure>,
    pub versions: LaneVersions,
}

/// Versions of the aircraft's configuration. Both are 0 until a lane moves to another host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LaneVersions {
    /// The version that put this lane on its host.
    pub own: u64,
    /// The highest such version among the lanes, as far as this one knows.
    pub latest: u64,
}

/// Raises the surface's mark, if it arrives before `deadline_ns`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Closure {
    pub mark: Mark,
    pub deadline_ns: i64,
    /// If this is [`KnownEpochs::get_memory_id`], and the surface's mark is then `mark`, that mark is proven.
    pub memory_id: MemoryId,
}

/// The boot of a lane whose actuations count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LaneGrant {
    pub boot: [u8; 8],
    pub fencing_token: u64,
    /// The highest [`LaneVersions::latest`] that `boot` has sent with this token.
    pub version: u64,
    /// The highest request of `boot` that the surface has received.
    pub received_number: u64,
    /// A request of `boot` after which the surface's memory has been durable, or 0.
    pub answered_number: u64,
}

/// A setpoint command that has moved the surface, and the frame of its record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Execution {
    pub sequence: Sequence,
    pub frame: Frame,
}

/// The surface's state, the same for every lane.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SurfaceReport {
    pub epoch: Epoch,
    /// Increases with each report of an epoch.
    pub number: u64,
    pub known_epochs: KnownEpochs,
    /// Of the last record that moved the surface.
    pub summary: Option<Summary>,
    pub grants: [Option<LaneGrant>; MAX_LANE_COUNT],
    /// The latest, oldest first.
    #[serde(with = "execution_deltas")]
    pub executions: ArrayVec<Execution, MAX_EXECUTION_COUNT>,
    /// The executions up to this one are durable.
    pub durable_sequence: Sequence,
    pub high_water_mark: Option<Mark>,
    /// The high-water mark that survives a power cut.
    pub durable_mark: Option<Mark>,
    /// See [`SurfaceMemory::is_mark_unproven`].
    pub is_mark_unproven: bool,
    /// The latest frame that may have been used, plus those that the surface has counted since. Frame time must pass it.
    pub clock_frame: Frame,
    /// Bit N is set if the frame N before the summary's moved the surface.
    pub recent_outputs: u64,
    /// Up to the summary's frame, or up to now if the counter began after that. `None` until a start that continues no
    /// counter has an output, or has an earlier one and the time from a lane.
    pub missed_frames: Option<MissedFrames>,
}

/// Counts the frames without an output. A stored memory can lack the last outputs, so a start begins a new counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MissedFrames {
    /// The first frame that the counter covers, which identifies it.
    pub first_frame: Frame,
    pub count: u64,
}

impl MissedFrames {
    /// Returns `current`, unless it is `None` or `previous` is a higher reading of the same counter.
    pub fn merge_readings(previous: Option<Self>, current: Option<Self>) -> Option<Self> {
        match previous.zip(current) {
            Some((old, new)) if old.first_frame == new.first_frame && old.count > new.count => previous,
            _ => current.or(previous),
        }
    }
}

impl SurfaceReport {
    /// Returns whether the surface holds the safe output.
    pub fn is_safe(&self) -> bool {
        self.summary.is_none_or(|summary| summary.epoch < self.epoch)
    }
}

//! The rare changes that an onboard process observes and reports to operators. No flight decision reads them.

use gerrow_record::{Epoch, Frame, Process};
use serde::{Deserialize, Serialize};

use crate::config::BootId;

/// An abnormal state of a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Condition {
    Silent,
    Excluded,
    LawFailing,
    SensorInvalid,
    SensorFrozen,
    SensorDisagreeing,
    RecordFailing,
    StorageFailing,
    StorageDamaged,
    /// The subject, a lane, gets no report from the surface, whose state is therefore unknown.
    SurfaceUnreachable,
    /// Only [`ObservedChange::SurfaceReported`] starts and ends it.
    SafeState,
}

impl Condition {
    pub(crate) const COUNT: usize = Self::SafeState as usize + 1;
}

/// The states of the surface within one epoch, in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SurfaceMode {
    Safe,
    Flying,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ObservedChange {
    /// The observer's own boot, or one of a peer that replaces a boot which the observer knew.
    Booted(BootId),
    /// The subject has the condition from this frame on.
    Entered(Condition),
    /// The subject no longer has it.
    Left(Condition),
    /// The observer has become the active controller in place of the other.
    Switchover,
    /// The observer, a lane, missed `count` of the `span` frames from the observation's on.
    MissedFrames { count: u64, span: u64 },
    /// The subject changed so often that the observer left `count` of its restarts and conditions unreported.
    Omitted { count: u32 },
    /// The surface has reported another epoch to the observer, a lane, or its first output in that epoch.
    SurfaceReported(Epoch, SurfaceMode),
    /// The observer, a lane, was fenced by a restarted surface in this epoch.
    SurfaceRestarted(Epoch),
}

impl ObservedChange {
    /// A restart skips about twice as many epochs, or more.
    pub const MIN_RESTART_EPOCH_GAP: u64 = 2048;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Observation {
    pub frame: Frame,
    pub subject: Process,
    pub change: ObservedChange,
}

/// Consecutive observations of one boot, which numbers them from 0. An empty page has the index of the next one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObservationPage {
    pub first_index: u64,
    /// Whether the observations before `first_index` have been discarded.
    pub is_oldest: bool,
    pub has_more: bool,
    pub observations: Vec<Observation>,
}

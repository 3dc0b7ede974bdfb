//! What a lane tells the computers and the other lanes.

use gerrow_law::SettingWords;
use gerrow_law::surface::Summary;
use gerrow_record::{Digest, Epoch, Frame};
use serde::{Deserialize, Serialize};

use super::frame::FrameRecord;
use crate::SAFE_STATE_MISSED_FRAMES;
use crate::frame_sets::DeliveryRuns;

/// A record whose votes a lane has verified, and the controller that delivered it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CertifiedRecord {
    pub record: FrameRecord,
    pub digest: Digest,
    pub controller: u8,
}

/// The parent and the epoch of the next record.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a box would allocate in every frame")]
pub enum Lock {
    /// A majority of the lanes has accepted it.
    Chosen(CertifiedRecord),
    /// The surface's epoch and last record; `None` before the aircraft's first.
    Reported(Epoch, Option<Summary>),
}

impl Default for Lock {
    fn default() -> Self {
        Self::Reported(Epoch(0), None)
    }
}

impl Lock {
    pub fn get_record(&self) -> Option<&FrameRecord> {
        let Self::Chosen(chosen) = self else { return None };
        Some(&chosen.record)
    }

    /// Returns the key by which the later of two locks is the greater. The whole record outranks its summary.
    pub fn get_rank(&self) -> (Epoch, Frame, bool) {
        match self {
            Self::Chosen(chosen) => (chosen.record.epoch, chosen.record.frame, true),
            Self::Reported(epoch, summary) => (*epoch, summary.map_or(Frame(0), |summary| summary.frame), false),
        }
    }

    pub fn get_epoch(&self) -> Epoch {
        self.get_rank().0
    }

    pub fn get_frame(&self) -> Frame {
        self.get_rank().1
    }

    pub fn get_digest(&self) -> Digest {
        match self {
            Self::Chosen(chosen) => chosen.digest,
            Self::Reported(_, summary) => summary.map_or(Digest::GENESIS, |summary| summary.digest),
        }
    }

    pub fn get_settings(&self) -> Option<&SettingWords> {
        match self {
            Self::Chosen(chosen) => Some(&chosen.record.setpoints),
            Self::Reported(_, summary) => summary.as_ref().map(|summary| &summary.setpoints),
        }
    }

    /// P5: returns whether the surface has been safe since the record, so that its child initializes the law.
    pub fn needs_reset(&self) -> bool {
        matches!(self, Self::Reported(epoch, summary) if summary.is_none_or(|summary| summary.epoch < *epoch))
    }

    /// Returns whether it is too old to have a child in `frame`. Only a new epoch replaces such a lock.
    pub fn is_expired(&self, frame: Frame) -> bool {
        !self.needs_reset() && frame > self.get_frame() + SAFE_STATE_MISSED_FRAMES
    }
}

/// A lane's word to a computer on the current frame.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Status {
    pub frame: Frame,
    /// The round in which the lane asks for a record; 0 if it does not ask.
    pub repair_round: u8,
    pub lock: Lock,
    pub deliveries: DeliveryRuns,
}

impl Status {
    /// Returns whether `frame` has its record.
    pub fn is_confirmation(&self) -> bool {
        self.lock.get_frame() == self.frame
    }

    pub fn is_repair_request(&self) -> bool {
        self.repair_round > 0
    }
}

/// A lane's whole state, so that any one message makes up for all lost ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LaneState {
    /// Asks for the receiver's state.
    pub is_request: bool,
    /// Of the sender's latest grant. A receiver that knows of a later move of a lane doesn't take `lock`.
    pub granted_version: u64,
    pub lock: Lock,
    /// Whether the sender has itself accepted the record in `lock`.
    pub has_accepted_lock: bool,
    /// The latest acceptance, if it is later than the lock.
    pub accepted: Option<CertifiedRecord>,
    pub deliveries: DeliveryRuns,
}

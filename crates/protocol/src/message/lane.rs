//! What a lane tells the computers and the other lanes.

use gerrow_record::{Digest, Frame, Sequence};
use serde::{Deserialize, Serialize};

use super::frame::FrameRecord;
use crate::config::BootId;
use crate::frame_sets::{DeliveryRuns, OutputTally, RecentFrames};
use crate::keys::{KeyRing, Purpose, Tag};

/// A record whose votes a lane has verified, and the controller that delivered it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CertifiedRecord {
    pub record: FrameRecord,
    pub digest: Digest,
    pub controller: u8,
}

/// What a lane needs after a restart, with a tag under the key that only that lane holds. Any process can keep it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SealedLock {
    pub lock: CertifiedRecord,
    pub outputs: Option<OutputTally>,
    pub seal: Tag,
}

impl SealedLock {
    pub fn new(keys: &KeyRing, lock: CertifiedRecord, outputs: Option<OutputTally>) -> Self {
        let mut buffer = [0; 64];
        let statement = postcard::to_slice(&(Purpose::Seal as u8, lock.digest, lock.controller, outputs), &mut buffer);
        Self { seal: keys.compute_mac(keys.get_process(), statement.expect("below 64 bytes")), lock, outputs }
    }

    pub fn verify_seal(&self, keys: &KeyRing) -> bool {
        self.lock.record.compute_digest() == self.lock.digest
            && Self::new(keys, self.lock.clone(), self.outputs).seal.matches(&self.seal)
    }
}

/// A lane's word to a computer on the current frame.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Status {
    pub frame: Frame,
    /// The round in which the lane asks for a record; 0 if it does not ask.
    pub repair_round: u8,
    /// The history to which the next record must belong.
    pub history: Frame,
    /// The latest record that the lane knows to be chosen; `None` before the aircraft's first.
    pub sealed: Option<SealedLock>,
    pub deliveries: DeliveryRuns,
}

impl Status {
    pub fn get_lock_frame(&self) -> Option<Frame> {
        self.sealed.as_ref().map(|sealed| sealed.lock.record.frame)
    }

    /// Returns whether `frame` has its record.
    pub fn is_confirmation(&self) -> bool {
        self.get_lock_frame() == Some(self.frame)
    }

    pub fn is_repair_request(&self) -> bool {
        self.repair_round > 0
    }
}

/// A lane's whole state, so that any one message makes up for all lost ones.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LaneState {
    pub frame: Frame,
    pub history: Frame,
    pub is_recovering: bool,
    /// Asks for the receiver's state.
    pub is_request: bool,
    pub lock: Option<CertifiedRecord>,
    /// The latest acceptance, if it is later than the lock.
    pub accepted: Option<CertifiedRecord>,
    /// The frames that the sender applied to its device.
    pub applied: RecentFrames,
    /// The latest of those that certainly reached the device in time, and the latest for which a majority's did.
    pub confirmed: Frame,
    pub confirmed_output: Frame,
    pub outputs: Option<OutputTally>,
    pub deliveries: DeliveryRuns,
}

/// A single lane's notice that it may apply the setpoint command `sequence` from `frame` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Intent {
    pub history: Frame,
    pub frame: Frame,
    pub sequence: Sequence,
}

/// The request of a lane's `boot` for the intents of an earlier history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IntentQuery {
    pub boot: BootId,
    pub history: Frame,
}

/// The highest sequence number among the intents of one history that a computer has acknowledged since `first_frame`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IntentSummary {
    pub first_frame: Frame,
    pub last_sequence: Option<Sequence>,
}

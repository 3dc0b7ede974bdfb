//! The messages of a frame.

use gerrow_law::{Samples, SensorFlags, Setpoints, Values};
use gerrow_record::{Digest, Frame, Process, Sequence};
use serde::{Deserialize, Serialize};

use super::SignedCommand;
use crate::config::{BootId, Tuning};
use crate::keys::{KeyRing, Purpose, SignatureBytes, Tag, hash_value};

/// With 64 chunks this covers the largest law state.
pub const STATE_CHUNK_BYTES: usize = 1280;

/// A sensor's values with one tag for each channel, so that a channel can relay them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sample {
    pub frame: Frame,
    pub values: Values,
    pub tags: [Tag; 3],
}

impl Sample {
    pub fn new(keys: &KeyRing, frame: Frame, values: Values) -> Self {
        let digest = hash_value(&(frame, &values));
        let tags = Process::CHANNELS.map(|channel| keys.compute_tag(channel, Purpose::Sample, digest));
        Self { frame, values, tags }
    }

    /// Returns whether `sensor` tagged this sample for the channel that owns `keys`.
    pub fn verify_tag(&self, keys: &KeyRing, sensor: Process) -> bool {
        let tag = &self.tags[keys.get_process().get_index()];
        keys.verify_tag(sensor, Purpose::Sample, hash_value(&(self.frame, &self.values)), tag)
    }
}

/// What a channel holds for a frame.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Exchange {
    pub frame: Frame,
    /// Sent whole, so that a peer that missed the last frame can recompute it.
    pub parent: Option<FrameRecord>,
    pub samples: [Option<Sample>; 3],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FrameInputs {
    pub samples: Samples,
    /// A setpoint command, which executes when the record is applied.
    pub command: Option<Box<SignedCommand>>,
    /// Initialize the law from the parent's output and setpoints, because no channel holds the parent's state.
    pub reset: bool,
}

/// One frame's computation. Its digest is what channels vote for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FrameRecord {
    pub frame: Frame,
    pub parent: Digest,
    pub inputs: FrameInputs,
    pub state_digest: Digest,
    pub setpoints: Setpoints,
    /// The command that last changed each setpoint, in the order of `CommandAction::SETPOINTS`.
    pub setpoint_sequences: [Sequence; 3],
    pub output: Values,
    pub sensor_flags: SensorFlags,
}

impl FrameRecord {
    pub fn compute_digest(&self) -> Digest {
        hash_value(self)
    }
}

/// A channel's word to `surfaces` that it voted for a digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Proof {
    Tag(Tag),
    Signature(SignatureBytes),
}

impl Proof {
    pub fn new(keys: &KeyRing, digest: Digest, sign: bool) -> Self {
        if sign {
            Self::Signature(keys.sign_digest(Purpose::Vote, digest))
        } else {
            Self::Tag(keys.compute_tag(Process::SURFACES, Purpose::Vote, digest))
        }
    }

    /// Returns whether `channel` voted for `digest`. `keys` are those of `surfaces`.
    pub fn verify_vote(&self, keys: &KeyRing, channel: Process, digest: Digest) -> bool {
        match self {
            Self::Tag(tag) => keys.verify_tag(channel, Purpose::Vote, digest, tag),
            Self::Signature(signature) => keys.verify_signature(channel, Purpose::Vote, digest, signature),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    pub record: FrameRecord,
    pub proof: Proof,
    /// The latest repair round that the channel has heard of; 0 in the first attempt.
    pub repair_round: u8,
}

/// A certificate: a record with the proof of each channel that voted for it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Delivery {
    pub record: FrameRecord,
    pub proofs: [Option<Proof>; 3],
    /// No repair led to this delivery, so its arrival time measures the frame path's delay.
    pub is_first_attempt: bool,
}

/// An applied record with a tag under the key that only `surfaces` holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SealedRecord {
    pub record: FrameRecord,
    pub seal: Tag,
}

/// The word of `surfaces` on the current frame.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Status {
    pub frame: Frame,
    /// How many times `surfaces` has asked for repair in this frame.
    pub repair_round: u8,
    /// The last applied record; `None` before the aircraft's first.
    pub applied: Option<SealedRecord>,
    pub boot: BootId,
    pub active_controller: u8,
    pub safe_state: bool,
    /// Repairs are frequent, so first attempts up to this frame use every path.
    pub redundant_through: Frame,
    /// The channel without which a first attempt normally succeeds.
    pub reserve_channel: u8,
}

impl Status {
    pub const INITIAL_RESERVE_CHANNEL: u8 = 2;

    /// Returns whether `frame` has its output.
    pub fn is_confirmation(&self) -> bool {
        self.applied.as_ref().is_some_and(|applied| applied.record.frame == self.frame)
    }

    /// Returns a key that increases with each change of status, since the bus reorders datagrams.
    fn get_version(&self) -> (Frame, bool, u8) {
        (self.frame, self.is_confirmation(), self.repair_round)
    }
}

/// The newest status that a process has heard.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct LatestStatus(Option<Status>);

impl LatestStatus {
    /// Keeps `status` if it is newer, and returns whether it was. A status beyond the next frame comes from a wrong
    /// clock and would hide all true ones, so it is never kept.
    pub fn update_status(&mut self, status: Status, frame: Frame) -> bool {
        let is_plausible = |status: &Status| status.frame <= frame + 1;
        let held = self.0.as_ref().filter(|held| is_plausible(held));
        let is_newer = is_plausible(&status) && held.is_none_or(|held| status.get_version() > held.get_version());
        if is_newer {
            self.0 = Some(status);
        }
        is_newer
    }

    pub fn get_status(&self) -> Option<&Status> {
        self.0.as_ref()
    }

    pub fn get_applied(&self) -> Option<&SealedRecord> {
        self.0.as_ref()?.applied.as_ref()
    }

    pub fn get_active_controller(&self) -> usize {
        self.0.as_ref().map_or(0, |status| usize::from(status.active_controller != 0))
    }

    /// Returns whether `frame` needs no more work, because it has its output or `surfaces` has left it.
    pub fn is_settled(&self, frame: Frame) -> bool {
        self.0
            .as_ref()
            .is_some_and(|status| status.frame == frame + 1 || status.frame == frame && status.is_confirmation())
    }

    /// Returns how many times `surfaces` has asked for repair in `frame`, or 0 once the frame has its output.
    pub fn get_repair_round(&self, frame: Frame) -> u8 {
        self.0
            .as_ref()
            .filter(|status| status.frame == frame && !status.is_confirmation())
            .map_or(0, |status| status.repair_round)
    }

    /// Returns whether `frame` or the one before it follows a missed frame, as far as the status shows.
    pub fn follows_missed_frame(&self, frame: Frame) -> bool {
        let is_behind =
            |status: &&Status| status.applied.as_ref().is_none_or(|applied| applied.record.frame + 1 < status.frame);
        self.0.as_ref().filter(is_behind).is_some_and(|status| frame <= status.frame + 1)
    }

    /// Returns the position of `channel` in the ring of exchanges, which ends with the reserve channel.
    fn get_position(&self, channel: usize) -> usize {
        let reserve = self.0.as_ref().map_or(Status::INITIAL_RESERVE_CHANNEL, |status| status.reserve_channel);
        (channel + 2 - usize::from(reserve % 3)) % 3
    }

    /// Returns whether the sensors send their first attempt to `channel`.
    pub fn gets_first_samples(&self, channel: usize, tuning: Tuning) -> bool {
        self.get_position(channel) < usize::from(tuning.sample_receivers)
    }

    pub fn iter_sample_receivers(&self, frame: Frame, tuning: Tuning) -> impl Iterator<Item = Process> {
        let needs_every_path = self.needs_every_path(frame);
        let is_receiver =
            move |channel: &Process| needs_every_path || self.gets_first_samples(channel.get_index(), tuning);
        // In the order of the ring, so that a channel finds its predecessor's exchange waiting.
        let mut channels = Process::CHANNELS;
        channels.rotate_right(self.get_position(0));
        channels.into_iter().filter(is_receiver)
    }

    /// Returns whether `channel` is one hop behind the other two in a first attempt.
    pub fn votes_last(&self, channel: usize, tuning: Tuning) -> bool {
        self.get_position(channel) == 2 && !self.gets_first_samples(channel, tuning)
    }

    pub fn needs_every_path(&self, frame: Frame) -> bool {
        self.get_repair_round(frame) > 0 || self.0.as_ref().is_some_and(|status| frame <= status.redundant_through)
    }
}

/// Bytes `index * STATE_CHUNK_BYTES` onwards of a law state of `state_bytes` bytes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StateChunk {
    pub state_digest: Digest,
    pub state_bytes: u32,
    pub index: u8,
    pub bytes: Vec<u8>,
}

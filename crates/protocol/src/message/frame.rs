//! The messages of a frame.

use arrayvec::ArrayVec;
use gerrow_law::surface::{SetpointHistory, Summary};
use gerrow_law::{RetainedState, Samples, SensorFlags, SettingWords, ShortValues, Values};
use gerrow_record::{Digest, Epoch, Event, Frame, Inputs, Process};
use serde::{Deserialize, Serialize};

use super::command::SignedCommand;
use crate::keys::{KeyRing, Purpose, Tag, hash_value};

/// The most distinct records for which one channel may vote in a frame.
pub const MAX_VOTES_PER_FRAME: usize = 12;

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
        Self { frame, tags: keys.compute_channel_tags(Purpose::Sample, hash_value(&(frame, &values))), values }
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
    pub parent: Option<Derivation>,
    pub samples: [Option<Sample>; 3],
    /// Asks for the samples that the sender lacks.
    pub is_request: bool,
}

/// Stands for a frame's samples in a record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SampleDigest {
    /// Bit N is set if there is a sample of `sensor:N`.
    pub sensor_mask: u8,
    pub digest: Digest,
}

impl SampleDigest {
    pub fn new(samples: &Samples) -> Self {
        let sensor_mask = samples.iter().rfold(0, |mask, sample| mask << 1 | u8::from(sample.is_some()));
        Self { sensor_mask, digest: hash_value(samples) }
    }

    pub fn has_sensor(self, sensor_index: usize) -> bool {
        self.sensor_mask >> sensor_index & 1 == 1
    }

    pub fn count_samples(self) -> u32 {
        (self.sensor_mask & 0b111).count_ones()
    }
}

/// What a channel needs to recompute a record, besides the samples and the parent's state.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Derivation {
    pub digest: Digest,
    pub frame: Frame,
    pub parent: Digest,
    pub inputs: FrameInputs,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FrameInputs<S = SampleDigest> {
    /// Only the channels have the samples themselves.
    pub samples: S,
    /// A setpoint command, which executes when the record is applied.
    pub command: Option<Box<SignedCommand>>,
    /// Initialize the law from the safe output and the parent's setpoints, because its epoch is an earlier one.
    pub reset: bool,
}

/// One frame's computation. Its digest is what channels vote for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FrameRecord {
    pub frame: Frame,
    pub epoch: Epoch,
    pub parent: Digest,
    /// Whether it directly follows its parent, with samples of the same sensors and no command.
    pub is_ordinary: bool,
    pub inputs: FrameInputs,
    pub state_digest: Digest,
    pub setpoints: SettingWords,
    pub setpoint_history: SetpointHistory,
    pub output: Values,
    pub retained: RetainedState,
    pub telemetry: ShortValues,
    pub sensor_flags: SensorFlags,
    /// The sensor values that the law got, for the ground.
    pub selected_sample: Values,
}

impl FrameRecord {
    pub fn compute_digest(&self) -> Digest {
        hash_value(self)
    }

    /// Returns the flight recorder's event for a vote for this record, whose digest is `digest`.
    pub fn describe_vote(
        &self,
        digest: Digest,
        round: u8,
        samples: Samples,
        (parent_retained, lost_table_mask): (RetainedState, u8),
    ) -> Event {
        let Self { frame, epoch, parent, inputs: FrameInputs { ref command, reset, .. }, .. } = *self;
        let spec = command.as_ref().map(|command| command.body.spec.clone());
        let version = (reset || command.is_some()).then(|| u128::from_le_bytes(hash_value(&(epoch, command)).0) as u32);
        let retained = (reset && !parent_retained.is_empty()).then(|| Box::new(parent_retained));
        let (inputs, output) =
            (Inputs { samples, command: spec, reset, retained, lost_table_mask }, self.output.clone());
        Event::Vote { frame, round, digest, parent, inputs, output, version }
    }

    pub fn create_derivation(&self, digest: Digest) -> Derivation {
        Derivation { digest, frame: self.frame, parent: self.parent, inputs: self.inputs.clone() }
    }

    pub fn create_summary(&self, digest: Digest) -> Summary {
        let Self { epoch, frame, setpoints, setpoint_history: history, retained, .. } = *self;
        Summary { epoch, frame, digest, setpoints, history, retained }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    pub record: FrameRecord,
    pub proof: Proof,
    /// The latest repair round that the channel has heard of; 0 in the first attempt.
    pub repair_round: u8,
}

/// A channel's word that it voted for a digest: one tag for each lane.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proof(pub ArrayVec<Tag, 3>);

impl Proof {
    pub fn new(keys: &KeyRing, digest: Digest) -> Self {
        let lanes = keys.get_topology().get_lanes();
        Self(lanes.iter().map(|&lane| keys.compute_tag(lane, Purpose::Vote, digest)).collect())
    }
}

/// A certificate: a record with the proof of each channel that voted for it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Delivery {
    pub record: FrameRecord,
    pub proofs: [Option<Proof>; 3],
}

impl Delivery {
    /// Returns the record's digest if two distinct channels voted for it. `keys` are those of a lane.
    pub fn verify_votes(&self, keys: &KeyRing) -> Option<Digest> {
        let (digest, lane) = (self.record.compute_digest(), keys.get_process().get_lane()?);
        let tags = self.proofs.iter().map(|proof| proof.as_ref()?.0.get(lane));
        let is_valid = |channel, tag| keys.verify_tag(channel, Purpose::Vote, digest, tag);
        let votes = tags.zip(Process::CHANNELS).filter(|&(tag, channel)| tag.is_some_and(|tag| is_valid(channel, tag)));
        (votes.take(2).count() == 2).then_some(digest)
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

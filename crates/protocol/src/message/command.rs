//! The messages of an uplinked command.

use gerrow_law::driver::Mark;
use gerrow_record::{CommandSpec, Digest, Epoch, Frame, Process, RejectionCause, Sequence};
use serde::{Deserialize, Serialize};

use super::chain::{ChainContent, ChainRecord};
use super::origin::{Issuer, Origin};
use crate::keys::{KeyRing, Purpose, SignatureBytes, Tag, hash_value};

/// Enough for 100 commands a second over a 600 ms link, and few enough that no resend looks like babbling.
pub const MAX_IN_FLIGHT_COMMANDS: usize = 64;

/// The action names, by their index in version 1 of the stored formats.
pub(crate) const V1_ACTION_NAMES: [&str; 6] =
    ["set-altitude", "set-heading", "set-airspeed", "release-cargo", "restart-engine", "cut-fuel-valve"];

/// A command's parent on its actuator's chain, or else the stored format whose encoding its signatures cover.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ancestry {
    /// For a command that was accepted without an [`Origin`], before version 4.
    Parent(Mark),
    Version1 {
        earlier_expiry: Frame,
    },
    Version2,
    ParentAndOrigin(Mark, Box<Origin>),
}

impl Ancestry {
    /// Returns the ancestry with which a version of a command has `record`.
    pub fn from_record(record: &ChainRecord) -> Self {
        match (record.parents.first(), record.get_origin()) {
            (Some(&parent), Some(origin)) => Self::ParentAndOrigin(parent, Box::new(origin.clone())),
            (Some(&parent), None) => Self::Parent(parent),
            (None, _) => Self::Version2,
        }
    }
}

/// A discrete device's memory ID, or the surface's epoch. Signatures cover both as the same 8 bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub [u8; 8]);

impl Incarnation {
    pub fn from_epoch(epoch: Epoch) -> Self {
        Self(epoch.0.to_le_bytes())
    }

    pub fn to_epoch(self) -> Epoch {
        Epoch(u64::from_le_bytes(self.0))
    }
}

/// One version of a command. All versions have the same record.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Command {
    pub spec: CommandSpec,
    pub sequence: Sequence,
    pub ancestry: Ancestry,
    /// Counts the versions of the command from 1. It is 0 in the stored formats up to 4.
    pub version: u16,
    /// The last frame in which this version may execute.
    pub expiry: Frame,
    /// Whether `expiry` is the command's deadline, so that no version expires later.
    pub is_last_version: bool,
    /// The latest earlier command that could still execute when this version was signed.
    pub predecessor: Option<Sequence>,
    /// Encodes [`Self::get_release_frame`] in one byte, since a lane's state must fit a datagram with two commands.
    pub released_frame_count: u8,
    /// No other may execute this version.
    pub incarnation: Incarnation,
}

impl Command {
    /// Returns the command's record on its actuator's chain, which is the same for all its versions.
    pub fn to_record(&self) -> ChainRecord {
        let (parent, origin) = match &self.ancestry {
            Ancestry::ParentAndOrigin(parent, origin) => (Some(*parent), Some(&**origin)),
            Ancestry::Parent(parent) => (Some(*parent), None),
            Ancestry::Version1 { .. } | Ancestry::Version2 => (None, None),
        };
        let content = ChainContent::from_command(self.spec.clone(), origin, None);
        ChainRecord { sequence: self.sequence, parents: parent.into_iter().collect(), content }
    }

    /// Returns the frame from which this version needs no predecessor's receipt, since every earlier command's deadline has
    /// passed. It is after `expiry` if the version is never valid without that receipt or the gateway's [`SettledBelow`].
    pub fn get_release_frame(&self) -> Frame {
        self.expiry + 1 - u64::from(self.released_frame_count)
    }

    /// Returns the `released_frame_count` of a version with `expiry`. Its release frame is never before `release_frame`,
    /// unless both are after `expiry`.
    pub fn count_released_frames(release_frame: Option<Frame>, expiry: Frame) -> u8 {
        release_frame.map_or(0, |frame| u8::try_from((expiry + 1).count_since(frame)).unwrap_or(u8::MAX))
    }

    pub fn is_rollback(&self) -> bool {
        matches!(&self.ancestry, Ancestry::ParentAndOrigin(_, origin) if origin.issuer == Issuer::Rollback)
    }

    pub fn compute_mark(&self) -> Mark {
        self.to_record().compute_mark()
    }

    /// Returns the digest of the command followed by `suffix`, in the encoding in which it was signed.
    fn compute_digest(&self, suffix: impl Serialize) -> Digest {
        let Self { spec: CommandSpec { id, action, value }, sequence, expiry, predecessor, incarnation, .. } = self;
        let name = action.get_name();
        match self.ancestry {
            _ if self.version > 0 || self.released_frame_count > 0 => hash_value(&(self, suffix)),
            Ancestry::Parent(_) | Ancestry::ParentAndOrigin(..) => {
                let validity = (expiry, self.is_last_version);
                hash_value(&((id, name, value), sequence, &self.ancestry, validity, predecessor, incarnation, suffix))
            }
            Ancestry::Version1 { earlier_expiry } => {
                let index = V1_ACTION_NAMES.iter().take_while(|&&other| other != name).count();
                hash_value(&((id, index, value), sequence, expiry, predecessor, earlier_expiry, incarnation, suffix))
            }
            Ancestry::Version2 => {
                hash_value(&((id, name, value), sequence, expiry, predecessor, incarnation, None::<Frame>, suffix))
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SignedCommand {
    pub body: Command,
    pub signature: SignatureBytes,
}

impl SignedCommand {
    pub fn new(keys: &KeyRing, body: Command) -> Self {
        Self { signature: keys.sign_digest(Purpose::Command, body.compute_digest(())), body }
    }

    /// Returns a version that can't execute, since it has `nonce` in place of a signature. Its receipt covers the nonce.
    pub fn create_probe(body: Command, nonce: u64) -> Self {
        let mut signature = SignatureBytes(Default::default());
        signature.0[0][..8].copy_from_slice(&nonce.to_le_bytes());
        Self { body, signature }
    }

    pub fn is_probe(&self) -> bool {
        self.signature.0[1] == [0; 32]
    }

    pub fn verify_signature(&self, keys: &KeyRing) -> bool {
        keys.verify_signature(Process::GATEWAY, Purpose::Command, self.body.compute_digest(()), &self.signature)
    }

    pub fn get_actuator(&self) -> Process {
        self.body.spec.action.get_actuator()
    }

    /// Returns the digest that a channel tags to bind this command to `frame`.
    pub fn compute_binding_digest(&self, frame: Frame) -> Digest {
        hash_value(&(frame, self))
    }
}

/// The gateway's statement that no command below `sequence` can execute any more. It has a tag for each channel,
/// so that a channel can relay it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SettledBelow {
    pub sequence: Sequence,
    pub tags: [Tag; 3],
}

impl SettledBelow {
    pub fn new(keys: &KeyRing, sequence: Sequence) -> Self {
        Self { sequence, tags: keys.compute_channel_tags(Purpose::SettledBelow, hash_value(&sequence)) }
    }

    /// Returns whether the gateway tagged this for the channel that owns `keys`.
    pub fn verify_tag(&self, keys: &KeyRing) -> bool {
        let tag = &self.tags[keys.get_process().get_index()];
        keys.verify_tag(Process::GATEWAY, Purpose::SettledBelow, hash_value(&self.sequence), tag)
    }
}

/// A channel's vote to execute a command in a frame. `tag` is for the command's actuator.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Binding {
    pub frame: Frame,
    pub command: SignedCommand,
    pub tag: Tag,
}

impl Binding {
    pub fn new(keys: &KeyRing, frame: Frame, command: SignedCommand) -> Self {
        let tag = keys.compute_tag(command.get_actuator(), Purpose::Binding, command.compute_binding_digest(frame));
        Self { frame, command, tag }
    }
}

/// A command with the tag of each channel that bound it to `frame`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommandDelivery {
    pub frame: Frame,
    pub command: SignedCommand,
    pub tags: [Option<Tag>; 3],
}

/// The verdict on a command. Signatures cover the variant index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// Its device confirms the one execution.
    Executed { bound_frame: Frame, executed_frame: Frame },
    /// Only from stored formats 1 and 2: its ID had already executed under another sequence number, in these frames.
    Duplicate { bound_frame: Frame, executed_frame: Frame },
    /// It did not execute, and no version for the same incarnation will.
    Closed,
    /// It can't execute any more, and its device can't tell whether it has.
    Indeterminate,
    /// Its device tried once and reported a failure.
    Failed,
    /// The gateway's verdict that it did not execute: `lost` with a `bound_frame`, and otherwise `refused`.
    Rejected { cause: RejectionCause, bound_frame: Option<Frame> },
    /// Its effect has occurred, and its device has not yet stored that durably. It releases the successor.
    Applied { bound_frame: Frame, executed_frame: Frame },
    /// Its device has stored the outcome durably, and no longer lists it. After `Applied`, that proves the execution.
    Evicted,
}

impl Outcome {
    /// Returns the frame in which the effect occurred, whether or not its device has stored that.
    pub fn get_executed_frame(self) -> Option<Frame> {
        match self {
            Self::Executed { executed_frame, .. } | Self::Applied { executed_frame, .. } => Some(executed_frame),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    pub outcome: Outcome,
    /// A process of the command's actuator, or in stored format 2 the gateway.
    pub signer: Process,
    pub signature: SignatureBytes,
}

/// A version of a command with its receipt, if any.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogEntry {
    pub command: SignedCommand,
    pub receipt: Option<Receipt>,
}

impl LogEntry {
    pub fn sign_outcome(keys: &KeyRing, command: SignedCommand, outcome: Outcome) -> Self {
        let signature = keys.sign_digest(Purpose::Receipt, command.body.compute_digest((command.signature, outcome)));
        Self { command, receipt: Some(Receipt { outcome, signer: keys.get_process(), signature }) }
    }

    pub fn get_sequence(&self) -> Sequence {
        self.command.body.sequence
    }

    pub fn get_outcome(&self) -> Option<Outcome> {
        self.receipt.map(|receipt| receipt.outcome)
    }

    /// Returns the outcome if it holds for every version of the command.
    pub fn get_final_outcome(&self) -> Option<Outcome> {
        let Receipt { outcome, signer, .. } = self.receipt?;
        match outcome {
            Outcome::Applied { .. } | Outcome::Evicted => None,
            Outcome::Closed | Outcome::Indeterminate if signer != Process::GATEWAY => None,
            _ => Some(outcome),
        }
    }

    /// Returns whether the entry proves more about its command than `known` does, or is a later version of it. A closure
    /// holds for one incarnation, after which the gateway signs the command for the next.
    pub fn supersedes(&self, known: &Self) -> bool {
        let is_same_incarnation = self.command.body.incarnation == known.command.body.incarnation;
        let get_rank = |entry: &Self| {
            let outcome = entry.get_outcome().filter(|_| is_same_incarnation);
            (outcome.map(|outcome| outcome == Outcome::Closed), entry.command.body.version, entry.command.body.expiry)
        };
        known.get_final_outcome().is_none() && (self.get_final_outcome().is_some() || get_rank(self) > get_rank(known))
    }

    /// Returns whether the entry is authentic. The gateway and the actuators never lie, so only what a computer
    /// relays costs a signature check. An actuator signs a receipt only for an authentic command.
    pub fn verify_origin(&self, keys: &KeyRing, sender: Process) -> bool {
        if sender == Process::GATEWAY || sender.is_actuator() {
            return true;
        }
        let Self { command, receipt } = self;
        let Some(Receipt { outcome, signer, signature }) = *receipt else { return command.verify_signature(keys) };
        let digest = command.body.compute_digest((command.signature, outcome));
        let mut actuators = keys.get_topology().iter_actuator_processes(command.get_actuator());
        (signer == Process::GATEWAY || actuators.any(|process| process == signer))
            && keys.verify_signature(signer, Purpose::Receipt, digest, &signature)
    }
}

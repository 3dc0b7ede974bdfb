//! The messages of an uplinked command.

use arrayvec::ArrayVec;
use gerrow_record::{CommandAction, CommandSpec, Digest, Frame, Process, RejectionCause, Sequence};
use serde::{Deserialize, Serialize};

use crate::config::BootId;
use crate::keys::{KeyRing, Purpose, SignatureBytes, Tag, hash_value};

/// The most entries that fit one datagram.
pub const LOG_PAGE_ENTRIES: usize = 4;

/// Enough for 100 commands a second over a 600 ms link, and few enough that no resend looks like babbling.
pub const MAX_IN_FLIGHT_COMMANDS: usize = 64;

/// The action names, by their index in version 1 of the stored formats.
pub const V1_ACTION_NAMES: [&str; 6] =
    ["set-altitude", "set-heading", "set-airspeed", "release-cargo", "restart-engine", "cut-fuel-valve"];

/// One version of a command. A renewal has the same sequence number and a later `expiry`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Command {
    #[serde(with = "gerrow_record::named_spec")]
    pub spec: CommandSpec,
    pub sequence: Sequence,
    /// The last frame in which this version may execute.
    pub expiry: Frame,
    /// The latest earlier command that could still execute when this version was signed.
    pub predecessor: Option<Sequence>,
    /// The only boot of the actuator, or history of the lanes, that may execute it.
    pub actuator_boot: BootId,
    /// Only in a command from version 1 of the stored formats, whose signatures cover this further field.
    pub v1_earlier_expiry: Option<Frame>,
}

impl Command {
    pub const TOMBSTONE_EXPIRY: Frame = Frame(0);

    /// Returns a command that has always been expired. It gives a refusal its entry in the logs.
    pub fn create_tombstone(spec: CommandSpec, sequence: Sequence) -> Self {
        let (expiry, actuator_boot) = (Self::TOMBSTONE_EXPIRY, BootId::default());
        Self { spec, sequence, expiry, predecessor: None, actuator_boot, v1_earlier_expiry: None }
    }

    pub fn is_tombstone(&self) -> bool {
        self.expiry == Self::TOMBSTONE_EXPIRY
    }

    /// Returns the digest of the command followed by `suffix`, in the encoding in which it was signed.
    fn compute_digest(&self, suffix: impl Serialize) -> Digest {
        let Self { spec, sequence, expiry, predecessor, actuator_boot, v1_earlier_expiry } = self;
        let Some(earlier_expiry) = v1_earlier_expiry else { return hash_value(&(self, suffix)) };
        let action_index = V1_ACTION_NAMES.iter().take_while(|&&name| name != spec.action.get_name()).count();
        let spec = (&spec.id, action_index, spec.value);
        hash_value(&(spec, sequence, expiry, predecessor, earlier_expiry, actuator_boot, suffix))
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

    /// Returns a tombstone that only its receipt or its sender can authenticate.
    pub fn create_unsigned_tombstone(spec: CommandSpec, sequence: Sequence) -> Self {
        Self { body: Command::create_tombstone(spec, sequence), signature: SignatureBytes(Default::default()) }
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

/// The gateway's statement that no command below `settled_below` can execute any more. It has a tag for each channel,
/// so that a channel can relay it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Release {
    pub settled_below: Sequence,
    pub tags: [Tag; 3],
}

impl Release {
    pub fn new(keys: &KeyRing, settled_below: Sequence) -> Self {
        let digest = hash_value(&settled_below);
        Self {
            settled_below,
            tags: Process::CHANNELS.map(|channel| keys.compute_tag(channel, Purpose::Release, digest)),
        }
    }

    /// Returns whether the gateway tagged this for the channel that owns `keys`.
    pub fn verify_tag(&self, keys: &KeyRing) -> bool {
        let tag = &self.tags[keys.get_process().get_index()];
        keys.verify_tag(Process::GATEWAY, Purpose::Release, hash_value(&self.settled_below), tag)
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

/// The verdict on a command. After any of them, no version of the command can execute any more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    Executed {
        bound_frame: Frame,
        executed_frame: Frame,
    },
    /// Its ID had already executed under another sequence number, in these frames.
    Duplicate {
        bound_frame: Frame,
        executed_frame: Frame,
    },
    /// It did not execute.
    Closed,
    /// An earlier boot may have executed it.
    Indeterminate,
    /// Its device tried once and reported a failure.
    Failed,
    /// The gateway's verdict that it did not execute: `lost` with a `bound_frame`, and otherwise `refused`.
    Rejected {
        cause: RejectionCause,
        bound_frame: Option<Frame>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    pub outcome: Outcome,
    /// A process of the command's actuator, or the gateway, which signs what its journal holds.
    pub signer: Process,
    pub signature: SignatureBytes,
}

impl Receipt {
    pub fn new(keys: &KeyRing, command: &SignedCommand, outcome: Outcome) -> Self {
        let digest = command.body.compute_digest((command.signature, outcome));
        Self { outcome, signer: keys.get_process(), signature: keys.sign_digest(Purpose::Receipt, digest) }
    }
}

const GAP_MARKER_ID: &str = "gap";

/// One entry of the command log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogEntry {
    pub command: SignedCommand,
    pub receipt: Option<Receipt>,
}

impl LogEntry {
    pub fn sign_outcome(keys: &KeyRing, command: SignedCommand, outcome: Outcome) -> Self {
        Self { receipt: Some(Receipt::new(keys, &command, outcome)), command }
    }

    pub fn create_gap_marker(action: CommandAction, sequence: Sequence) -> Self {
        let spec = CommandSpec { id: GAP_MARKER_ID.parse().expect("1 to 64 bytes"), action, value: None };
        Self { command: SignedCommand::create_unsigned_tombstone(spec, sequence), receipt: None }
    }

    /// Returns a gap marker that a controller can relay. `keys` are the gateway's.
    pub fn sign_gap_marker(keys: &KeyRing, action: CommandAction, sequence: Sequence) -> Self {
        Self {
            command: SignedCommand::new(keys, Self::create_gap_marker(action, sequence).command.body),
            receipt: None,
        }
    }

    pub fn has_gap_marker_id(&self) -> bool {
        self.command.body.spec.id.as_str() == GAP_MARKER_ID
    }

    pub fn get_sequence(&self) -> Sequence {
        self.command.body.sequence
    }

    /// Returns whether the entry only says that a device or the lanes know a sequence number that a log lacks.
    pub fn is_gap_marker(&self) -> bool {
        self.command.body.is_tombstone() && self.receipt.is_none()
    }

    pub fn get_outcome(&self) -> Option<Outcome> {
        self.receipt.map(|receipt| receipt.outcome)
    }

    /// Returns whether the entry proves more about its command than `known` does, or is a later version of it.
    pub fn supersedes(&self, known: &Self) -> bool {
        let get_rank = |entry: &Self| match entry.get_outcome() {
            None => (0, Some(entry.command.body.expiry)),
            Some(Outcome::Indeterminate) => (1, None),
            Some(Outcome::Closed) => (2, None),
            Some(_) => (3, None),
        };
        get_rank(self) > get_rank(known)
    }

    /// Returns whether the entry is authentic. The gateway and the actuators never lie, so only what a computer
    /// relays costs a signature check. An actuator signs a receipt only for an authentic command.
    pub fn verify_origin(&self, keys: &KeyRing, sender: Process) -> bool {
        if sender == Process::GATEWAY || sender.is_actuator() {
            return true;
        }
        match self.receipt {
            None => self.command.verify_signature(keys),
            Some(Receipt { outcome, signer, signature }) => {
                let digest = self.command.body.compute_digest((self.command.signature, outcome));
                let actuators = keys.get_topology().iter_actuator_processes(self.command.get_actuator());
                actuators.chain([Process::GATEWAY]).any(|process| process == signer)
                    && keys.verify_signature(signer, Purpose::Receipt, digest, &signature)
            }
        }
    }
}

/// A point in the changes of a log, which each boot of its process numbers anew.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    pub boot: BootId,
    pub change_number: u64,
}

/// Asks for the entries that changed after `after`, which means all of them if it names another boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogRequest {
    pub nonce: u64,
    pub after: LogPosition,
    /// The gateway only: leaves out the entries up to this sequence number.
    pub above: Option<Sequence>,
}

/// What a controller knows about its copy of the gateway's journal. Within a boot it only increases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LogCoverage {
    /// Nothing has been compared with the disk from which this boot started.
    #[default]
    Unverified,
    /// A journal reached `journal_end`, and the log may lack any record up to that sequence number.
    Partial { journal_end: Sequence },
    /// This boot has copied a complete journal, or the other controller's complete log.
    Complete,
}

impl LogCoverage {
    pub fn get_journal_end(self) -> Option<Sequence> {
        let Self::Partial { journal_end } = self else { return None };
        Some(journal_end)
    }
}

/// The entries whose latest change is between `after` and `end`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogPage {
    pub nonce: u64,
    pub after: LogPosition,
    pub end: LogPosition,
    pub entries: Box<ArrayVec<LogEntry, LOG_PAGE_ENTRIES>>,
    pub is_last: bool,
    /// How long the sender has been running. What it logged before that, a stale disk may lack.
    pub uptime_ns: i64,
    pub coverage: LogCoverage,
}

/// Final records of the gateway's journal, for the receiver's `boot`, which has acknowledged those up to `through`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JournalEntries {
    pub boot: BootId,
    pub through: Sequence,
    pub coverage: LogCoverage,
    pub entries: Box<ArrayVec<LogEntry, LOG_PAGE_ENTRIES>>,
}

/// The sender's `boot` has logged the entries `sequences`, and the journal's final records up to `through`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JournalAck {
    pub boot: BootId,
    pub through: Sequence,
    pub coverage: LogCoverage,
    pub sequences: ArrayVec<Sequence, LOG_PAGE_ENTRIES>,
}

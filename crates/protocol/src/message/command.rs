//! The messages of an uplinked command.

use arrayvec::ArrayVec;
use gerrow_record::{CommandSpec, Digest, Frame, Process, RejectionCause, Sequence};
use serde::{Deserialize, Serialize};

use crate::config::BootId;
use crate::keys::{KeyRing, Purpose, SignatureBytes, Tag, hash_value};

/// The most entries that fit one datagram.
pub const LOG_PAGE_ENTRIES: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Command {
    pub order: CommandSpec,
    pub sequence: Sequence,
    /// The last frame in which it may execute.
    pub expiry: Frame,
    /// The previous command, whose receipt can release this one; `None` if no receipt can.
    pub predecessor: Option<Sequence>,
    /// The latest expiry of all earlier commands that could still execute when this one was signed.
    pub earlier_expiry: Frame,
    /// The only boot of the actuator that may execute it.
    pub actuator_boot: BootId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SignedCommand {
    pub body: Command,
    pub signature: SignatureBytes,
}

impl SignedCommand {
    pub fn new(keys: &KeyRing, body: Command) -> Self {
        Self { signature: keys.sign_digest(Purpose::Command, hash_value(&body)), body }
    }

    pub fn verify_signature(&self, keys: &KeyRing) -> bool {
        keys.verify_signature(Process::GATEWAY, Purpose::Command, hash_value(&self.body), &self.signature)
    }

    pub fn get_actuator(&self) -> Process {
        self.body.order.action.get_actuator()
    }

    /// Returns the digest that a channel tags to bind this command to `frame`.
    pub fn compute_binding_digest(&self, frame: Frame) -> Digest {
        hash_value(&(frame, self))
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

/// An actuator's verdict on a command. After any of them, the command can't execute any more.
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
    pub signature: SignatureBytes,
}

impl Receipt {
    pub fn new(keys: &KeyRing, command: &SignedCommand, outcome: Outcome) -> Self {
        Self { outcome, signature: keys.sign_digest(Purpose::Receipt, hash_value(&(command, outcome))) }
    }
}

/// One entry of the command log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogEntry {
    pub command: SignedCommand,
    pub receipt: Option<Receipt>,
}

impl LogEntry {
    pub fn get_sequence(&self) -> Sequence {
        self.command.body.sequence
    }

    pub fn get_outcome(&self) -> Option<Outcome> {
        self.receipt.map(|receipt| receipt.outcome)
    }

    /// Returns whether the entry proves more about its command than `known` does.
    pub fn supersedes(&self, known: &Self) -> bool {
        let get_rank = |entry: &Self| match entry.get_outcome() {
            None => 0,
            Some(Outcome::Indeterminate) => 1,
            Some(_) => 2,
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
            Some(Receipt { outcome, signature }) => {
                let digest = hash_value(&(&self.command, outcome));
                let mut signers = keys.get_topology().iter_actuator_processes(self.command.get_actuator());
                signers.any(|signer| keys.verify_signature(signer, Purpose::Receipt, digest, &signature))
            }
        }
    }
}

/// Asks for the entries above `after`. An actuator first closes every command below the gateway's `fence`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogRequest {
    pub nonce: u64,
    pub after: Sequence,
    pub fence: Option<Sequence>,
}

/// The entries that directly follow `after`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogPage {
    pub nonce: u64,
    pub after: Sequence,
    pub entries: Box<ArrayVec<LogEntry, LOG_PAGE_ENTRIES>>,
    pub is_last: bool,
}

//! The stored commands of the releases. These layouts are frozen.
//!
//! Versions 1 and 2 had no chains. Each of their commands becomes a record without a parent, so the journal, a controller
//! and a device arrive at the same mark for it, and its signatures stay valid.

mod version_4;

use gerrow_record::{CommandAction, CommandId, CommandSpec, Frame, Sequence};
use serde::Deserialize;
pub use version_4::{ChainEntryV4, CommandRecordV4};

use crate::keys::SignatureBytes;
use crate::message::{Ancestry, ChainEntry, Command, Incarnation, SignedCommand, V1_ACTION_NAMES};

/// Version 2 stored a refusal as a command with this expiry.
pub const REFUSAL_EXPIRY_V2: Frame = Frame(0);

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "(CommandId, usize, Option<f32>)")]
pub struct CommandSpecV1(pub CommandSpec);

impl TryFrom<(CommandId, usize, Option<f32>)> for CommandSpecV1 {
    type Error = String;

    fn try_from((id, index, value): (CommandId, usize, Option<f32>)) -> Result<Self, String> {
        let action = V1_ACTION_NAMES.get(index).and_then(|name| name.parse::<CommandAction>().ok());
        Ok(Self(CommandSpec {
            id,
            action: action.ok_or_else(|| format!("unknown action index {index}"))?,
            value: value.into(),
        }))
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct SignedCommandV1(CommandSpecV1, Sequence, Frame, Option<Sequence>, Frame, Incarnation, SignatureBytes);

#[derive(Clone, Debug, Deserialize)]
pub struct SignedCommandV2 {
    spec: CommandSpec,
    sequence: Sequence,
    expiry: Frame,
    predecessor: Option<Sequence>,
    incarnation: Incarnation,
    earlier_expiry: Option<Frame>,
    signature: SignatureBytes,
}

impl From<SignedCommandV1> for SignedCommand {
    fn from(command: SignedCommandV1) -> Self {
        let SignedCommandV1(spec, sequence, expiry, predecessor, earlier_expiry, incarnation, signature) = command;
        let (spec, earlier_expiry) = (spec.0, Some(earlier_expiry));
        SignedCommandV2 { spec, sequence, expiry, predecessor, incarnation, earlier_expiry, signature }.into()
    }
}

impl From<SignedCommandV2> for SignedCommand {
    fn from(command: SignedCommandV2) -> Self {
        let SignedCommandV2 { spec, sequence, expiry, predecessor, incarnation, earlier_expiry, signature } = command;
        let ancestry =
            earlier_expiry.map_or(Ancestry::Version2, |earlier_expiry| Ancestry::Version1 { earlier_expiry });
        let body = Command {
            spec,
            sequence,
            ancestry,
            expiry,
            is_last_version: true,
            predecessor,
            incarnation,
            version: 0,
            released_frame_count: 0,
        };
        Self { body, signature }
    }
}

/// Returns whether `entry` is version 2's note that every log had lost its sequence number. That record stays missing.
pub fn is_gap_marker(entry: &ChainEntry) -> bool {
    entry.get_signed().is_some_and(|entry| entry.receipt.is_none() && entry.command.body.expiry == REFUSAL_EXPIRY_V2)
}

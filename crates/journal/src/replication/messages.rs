//! What a replica's state machine exchanges with its peers and with its host.

use serde::{Deserialize, Serialize};

use super::recovery::Status;
use crate::{LogPosition, LogWrite};

/// The boot IDs keep a message to or from an earlier boot from counting for this one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub sender_boot: u64,
    pub receiver_boot: Option<u64>,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Status(Status),
    Raft(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The log of the leader of `term` does not continue the receiver's.
    DownloadRequired {
        term: u64,
        applied: LogPosition,
    },
    /// A Raft message with log entries. These keep their order, and all other messages may overtake them.
    RaftAppend(#[serde(with = "serde_bytes")] Vec<u8>),
}

pub struct Download {
    pub source: usize,
    /// A copy that ends earlier is from a boot of `source` that has lost data since.
    pub min_applied: LogPosition,
    pub may_have_diverged: bool,
}

pub enum Output {
    Send {
        receiver: usize,
        envelope: Envelope,
    },
    /// Perform it after all earlier ones, and then call `Replica::handle_stored`.
    Store(LogWrite),
    /// Replace the journal, and then create a new `Replica`.
    Download(Download),
    /// The journal holds everything that was committed before `Replica::request_read` was called with this number.
    Readable(u64),
}

//! Who issued a command, and when. Its record on the chain holds this, so it outlives the gateway's journal.

use gerrow_record::{CommandId, Sequence};
use serde::{Deserialize, Serialize};

/// The most bytes of a command's ID and its operator's name together. A lane's state must fit a datagram with two commands.
const MAX_NAME_BYTES: usize = 92;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// The Unix time at which the request reached the gateway.
    pub received_at_ms: u64,
    /// The client's time of the first attempt, if it gave one. It can be after `received_at_ms`.
    pub issued_at_ms: Option<u64>,
    pub ttl_ms: u32,
    pub issuer: Issuer,
    /// Its index in its aircraft's order of acceptance, from 1. The gateway's own commands have none.
    pub position: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Issuer {
    Operator(Option<String>),
    /// The gateway, which repeats the setpoint command `id` that first executed with `sequence`.
    Restoration {
        id: CommandId,
        sequence: Sequence,
    },
    /// The gateway, which returns a setpoint to its previous value because the law fails with the current one.
    Rollback,
}

impl Issuer {
    /// Leaves out a `name` that exceeds [`MAX_NAME_BYTES`] together with the command's `id`.
    pub fn from_operator(name: Option<&str>, id: &CommandId) -> Self {
        Self::Operator(name.filter(|name| name.len() + id.as_str().len() <= MAX_NAME_BYTES).map(str::to_owned))
    }
}

impl Origin {
    /// Returns the Unix time by which the setpoints of one action are ordered.
    pub fn get_issue_time_ms(&self) -> u64 {
        self.issued_at_ms.unwrap_or(self.received_at_ms)
    }

    pub fn get_operator(&self) -> Option<&str> {
        if let Issuer::Operator(name) = &self.issuer { name.as_deref() } else { None }
    }
}

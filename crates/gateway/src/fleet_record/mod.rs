//! The *fleet record*: what all gateways must agree on, as one versioned value.
//!
//! Only the first gateway changes it, in its journal. Every other gateway keeps a copy in its own, and serves from that
//! while it is cut off. The first gateway's journal can be lost, restored or stale, so a copy may be the newer one:
//!
//! 1. A copy is replaced only by a record of a higher rank, (`gateway_epoch`, `version`), that has all its revocations.
//! 2. A first gateway without a record takes no copy, which may lack revocations. An administrator's next change
//!    creates a record, whose `gateway_epoch` rises above each copy's when that gateway first joins it.
//! 3. If a gateway that has joined has a higher rank, the first gateway is stale, and continues from that copy.
//! 4. A revocation that either side knows is kept.
//!
//! See `journal/decisions/fleet-record.md`.

mod exchange;
mod revocation_file;
mod shared_refresh;
mod store;
#[cfg(test)]
mod tests;
mod upgrade;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub use self::store::RecordStore;
pub use self::upgrade::{Upgrade, mark_import_as_due};
use crate::operators::{OperatorList, TokenHash};

/// The default value stands for no record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetRecord {
    /// 0 unless the first gateway has written the record. The operators are then a gateway's own, from an upgrade.
    pub gateway_epoch: u64,
    pub version: u64,
    /// The gateways whose earlier copies this record outranks.
    joined_gateways: BTreeSet<usize>,
    pub operators: OperatorList,
}

impl FleetRecord {
    fn get_rank(&self) -> (u64, u64) {
        (self.gateway_epoch, self.version)
    }

    fn compute_digest(&self) -> [u8; 32] {
        blake3::hash(&serde_json::to_vec(self).expect("the keys are strings")).into()
    }

    /// Returns whether a gateway replaces `copy` by this record.
    fn is_successor_of(&self, copy: &Self) -> bool {
        self.get_rank() > copy.get_rank() && self.operators.revoked.is_superset(&copy.operators.revoked)
    }

    /// Returns the next version, or this one if it has `operators` already.
    pub fn replace_operators(&self, operators: OperatorList) -> Self {
        if operators == self.operators {
            return self.clone();
        }
        Self { gateway_epoch: self.gateway_epoch.max(1), version: self.version + 1, operators, ..self.clone() }
    }

    /// Revocations alone create no record, since that would empty every copy.
    fn add_revocations(&self, revoked: &BTreeSet<TokenHash>) -> Self {
        let mut operators = self.operators.clone();
        operators.revoke_hashes(revoked);
        if self.gateway_epoch == 0 { self.clone() } else { self.replace_operators(operators) }
    }

    /// Returns the first gateway's record after it has seen the `copy` of gateway `gateway_index`. Unless the result is
    /// no record, it equals `copy` or succeeds it.
    fn reconcile_copy(&self, gateway_index: usize, copy: &Self, aircraft_count: u32) -> Self {
        let is_upgraded_list = copy.gateway_epoch == 0 && !copy.operators.entries.is_empty();
        if self.gateway_epoch == 0 && !is_upgraded_list {
            return self.clone();
        }
        let mut next = self.clone();
        if next.joined_gateways.insert(gateway_index) {
            next.gateway_epoch = self.gateway_epoch.max(copy.gateway_epoch + 1);
            if is_upgraded_list {
                next.operators.add_upgraded_entries(&copy.operators, aircraft_count);
            }
        } else if copy.get_rank() > self.get_rank() {
            next = copy.clone();
        }
        next.operators.revoke_hashes(&(&self.operators.revoked | &copy.operators.revoked));
        if next != *copy && (next != *self || !next.is_successor_of(copy)) {
            next.version = self.version.max(copy.version) + 1;
        }
        next
    }
}

//! Keeps the retry of a command from undoing a later one of its batch, as an engine restart would a fuel cut.
//!
//! A batch goes on after a command that gets 429 or 503, and that command's retry looks like a new request. So the commit
//! that stores its replacement also stores the IDs that this has overtaken, and a later submission of one is refused.
//! The same holds for an undated request that is still held when a later request supersedes it.

use std::collections::BTreeSet;

use gerrow_api::ApiError;
use gerrow_record::{CommandAction, CommandId};

use super::{Context, Leader, Requester, UplinkNode};
use crate::operation::{MAX_OVERTAKEN_IDS, SubmitRequest};

/// `action` is that of the later command. A value with the aircraft's number in its key moves with a transfer.
fn format_key(aircraft: u32, action: CommandAction) -> String {
    format!("overtaken/{aircraft}/{action}")
}

impl<R: Requester> Leader<R> {
    /// Returns the IDs under `key`, oldest first.
    fn read_overtaken_ids(&self, context: &Context<impl UplinkNode>, key: &str) -> Result<Vec<CommandId>, ApiError> {
        Ok(self.find_value(context, key)?.and_then(|json| serde_json::from_str(&json).ok()).unwrap_or_default())
    }

    pub(super) fn is_overtaken(
        &self,
        context: &Context<impl UplinkNode>,
        request: &SubmitRequest,
    ) -> Result<bool, ApiError> {
        for action in CommandAction::iter_all().filter(|&action| request.is_replaced_by(action, request.issued_at_ms)) {
            if self.read_overtaken_ids(context, &format_key(request.aircraft, action))?.contains(&request.spec.id) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Call it right after the acceptance of `request`, so that both are in one transaction.
    pub(super) fn store_overtaken_ids(
        &mut self,
        context: &Context<impl UplinkNode>,
        request: &SubmitRequest,
        arrival_ns: i64,
    ) {
        let (action, mut new_ids) = (request.spec.action, request.batch_order.overtaken_ids.clone());
        let has_expired = request
            .issued_at_ms
            .is_some_and(|issued_at_ms| issued_at_ms + u64::from(request.ttl_ms) <= request.received_at_ms);
        if !has_expired && CommandAction::iter_all().any(|earlier| action.supersedes(earlier)) {
            // The uplink orders a dated one by its issue time.
            let is_superseded =
                |earlier: &&SubmitRequest| earlier.issued_at_ms.is_none() && action.supersedes(earlier.spec.action);
            let superseded = self.iter_earlier_submissions(request, arrival_ns).filter(is_superseded);
            new_ids.extend(superseded.map(|earlier| earlier.spec.id.clone()));
        }
        if new_ids.is_empty() {
            return;
        }
        let (key, new_id_set) = (format_key(request.aircraft, action), BTreeSet::from_iter(&new_ids));
        // A failed read must not fail a fuel cut.
        let mut ids = self.read_overtaken_ids(context, &key).unwrap_or_default();
        ids.retain(|id| !new_id_set.contains(id));
        ids.extend(new_ids);
        self.put_value(key, &&ids[ids.len().saturating_sub(MAX_OVERTAKEN_IDS)..]);
    }
}

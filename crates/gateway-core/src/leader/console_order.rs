//! P3: keeps the commands of one console tab in the operator's order, although the tab waits for no reply.
//!
//! The tab's IDs are `{id_prefix}console-{tab}-{counter}-{nonce}`. The journal stores the highest counter that it has
//! accepted for each tab and aircraft, and a command that arrives after a higher one is refused. So is one of an earlier
//! journal ID, since a lost commit may have had a higher counter.

use gerrow_api::ApiError;
use gerrow_record::{CommandId, RejectionCause};
use gerrow_uplink::JournalId;

use super::{Context, Leader, Requester, UplinkNode};
use crate::journal::ValueEdit;
use crate::operation::SubmitRequest;

const KEY_PREFIX: &str = "console/";

pub enum TabOrder {
    /// The ID is not a tab's.
    Unordered,
    /// Its acceptance stores `counter` under `key`.
    Latest {
        key: String,
        counter: u64,
    },
    Overtaken(RejectionCause),
}

impl TabOrder {
    pub fn get_rejection_cause(&self) -> Option<RejectionCause> {
        match *self {
            Self::Overtaken(cause) => Some(cause),
            Self::Unordered | Self::Latest { .. } => None,
        }
    }
}

/// Returns the tab and the counter.
fn parse_console_id(id: &CommandId) -> Option<(&str, u64)> {
    let [journal_id, "console", tab, counter, _nonce] = id.as_str().splitn(5, '-').collect::<Vec<_>>()[..] else {
        return None;
    };
    journal_id.parse::<JournalId>().ok()?;
    Some((tab, counter.parse().ok()?))
}

/// Returns the edit that deletes the counters, which no ID of a new journal ID needs.
pub fn create_reset_edit() -> ValueEdit {
    ValueEdit::Delete(KEY_PREFIX.into()..format!("{KEY_PREFIX}{}", char::MAX))
}

impl<R: Requester> Leader<R> {
    /// The ID of `request` is absent. `is_new_id` says whether it has the current prefix.
    pub(super) fn find_tab_order(
        &self,
        context: &Context<impl UplinkNode>,
        request: &SubmitRequest,
        is_new_id: bool,
    ) -> Result<TabOrder, ApiError> {
        let Some((tab, counter)) = parse_console_id(&request.spec.id) else { return Ok(TabOrder::Unordered) };
        if !is_new_id {
            return Ok(TabOrder::Overtaken(RejectionCause::GatewayRestarted));
        }
        let key = format!("{KEY_PREFIX}{}/{tab}", request.aircraft);
        let highest_counter = self.find_value(context, &key)?.and_then(|json| json.parse().ok());
        Ok(match highest_counter > Some(counter) {
            true => TabOrder::Overtaken(RejectionCause::Superseded),
            false => TabOrder::Latest { key, counter },
        })
    }
}

//! Positions in the event stream, and the journal's changes after one.

use std::fmt;
use std::str::FromStr;
use std::sync::{Arc, LazyLock};

use gerrow_api::{ApiError, Update};
use gerrow_journal::JournalView;
use gerrow_uplink::JournalId;
use tokio::sync::Semaphore;

use super::{Gateway, MAX_PAGE_ROWS};

/// A page takes a hundred times as long as the look-up of a command, so the two have separate readers.
static PAGE_PERMITS: LazyLock<Arc<Semaphore>> = LazyLock::new(|| Arc::new(Semaphore::new(2)));

/// Says that a client has every change of one journal ID up to `event_id`. A restored backup reuses the event IDs alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StreamId {
    pub journal_id: Option<JournalId>,
    pub event_id: u64,
}

impl StreamId {
    /// Returns the position in the journal of `view` up to which this client has every change.
    fn resolve_position(self, view: &JournalView) -> anyhow::Result<Self> {
        let journal_id = view.find_journal_id()?;
        let event_id = match self.journal_id {
            Some(own_id) => view.resolve_stream_id(own_id, self.event_id)?,
            None if journal_id.is_none() => self.event_id,
            None => 0,
        };
        Ok(Self { journal_id, event_id })
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.journal_id {
            Some(journal_id) => write!(formatter, "{journal_id}-{}", self.event_id),
            None => write!(formatter, "{}", self.event_id),
        }
    }
}

impl FromStr for StreamId {
    type Err = ApiError;

    /// A plain number names no journal, and so stands for the start.
    fn from_str(text: &str) -> Result<Self, ApiError> {
        let parse_id = || match text.split_once('-') {
            Some((journal_id, event_id)) => {
                Some(Self { journal_id: Some(journal_id.parse().ok()?), event_id: event_id.parse().ok()? })
            }
            None => text.parse::<u64>().ok().map(|_| Self::default()),
        };
        parse_id().ok_or_else(|| ApiError::Invalid(format!("Last-Event-ID is {text:?}; expected an event's ID, or 0")))
    }
}

impl Gateway {
    pub(crate) async fn get_last_stream_id(&self) -> Result<StreamId, ApiError> {
        self.0.group.wait_until_current().await?;
        let read_id = |view: &JournalView| {
            Ok(StreamId { journal_id: view.find_journal_id()?, event_id: view.get_last_event_id()? })
        };
        self.read_journal(&self.0.lookup_permits, read_id).await
    }

    /// Returns the position of `id` in this journal, and the next changed commands and stored events after it.
    pub(crate) async fn list_updates(&self, id: StreamId) -> Result<(StreamId, Vec<Update>), ApiError> {
        self.0.group.wait_until_current().await?;
        let list_updates = move |view: &JournalView| {
            let position = id.resolve_position(view)?;
            Ok((position, view.list_updates(position.event_id, MAX_PAGE_ROWS)?))
        };
        self.read_journal(&PAGE_PERMITS, list_updates).await
    }
}

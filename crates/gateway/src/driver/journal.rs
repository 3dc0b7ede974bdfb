//! The core's reads of this replica's journal.

use std::cell::Cell;

use gerrow_api::{ApiError, Command, HistoryQuery};
use gerrow_gateway_core::journal::Journal;
use gerrow_journal::{JournalReader, JournalView};
use gerrow_law::ChainRecordId;
use gerrow_record::{CommandAction, CommandId};
use gerrow_uplink::StoredRecord;

use crate::Gateway;

/// For one call of the core. Its queries share a view, which begins after every commit that the core has been told of.
pub struct LocalJournal<'a> {
    reader: &'a JournalReader,
    gateway: &'a Gateway,
    view: Cell<Option<JournalView<'a>>>,
}

impl<'a> LocalJournal<'a> {
    pub fn new(reader: &'a JournalReader, gateway: &'a Gateway) -> Self {
        Self { reader, gateway, view: Cell::new(None) }
    }

    /// An error that shows damage also stops the gateway.
    pub fn run_query<T>(&self, query: impl FnOnce(&JournalView) -> anyhow::Result<T>) -> Result<T, ApiError> {
        let result = self.view.take().map_or_else(|| self.reader.begin_read(), Ok).and_then(|view| {
            let value = query(&view)?;
            self.view.set(Some(view));
            Ok(value)
        });
        result.map_err(|error| self.gateway.report_read_error(error))
    }
}

impl Journal for LocalJournal<'_> {
    fn find_command(&self, id: &CommandId, aircraft: Option<u32>) -> Result<Option<Command>, ApiError> {
        self.run_query(|view| view.find_aircraft_command(id, aircraft))
    }

    fn list_commands(&self, aircraft: u32, action: CommandAction, limit: u32) -> Result<Vec<Command>, ApiError> {
        let query = HistoryQuery { aircraft: Some(aircraft), action: Some(action), ..HistoryQuery::default() };
        self.run_query(|view| view.search_unsealed_history(&query, limit))
    }

    fn find_record(&self, aircraft: u32, id: ChainRecordId) -> Result<Option<StoredRecord>, ApiError> {
        self.run_query(|view| view.find_record(aircraft, id))
    }

    fn find_value(&self, key: &str) -> Result<Option<String>, ApiError> {
        self.run_query(|view| view.find_value(key))
    }
}

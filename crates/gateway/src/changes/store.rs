//! The coordinator's records among the journal's values.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use gerrow_changes::Records;
use gerrow_gateway_core::operation::{Operation, RecoveryStatus, Reply};
use gerrow_journal::inbox::{Input, Request};
use gerrow_journal::{CONFIRMED_CHANGES_KEY, JournalReader, JournalView, StoredValue, ValueEdit};
use gerrow_record::CommandState;
use gerrow_uplink::CommandRecord;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;

use crate::Gateway;

pub const KEY_PREFIX: &str = "changes/";
const INVENTORY_KEY: &str = "inventory";
const HISTORY_KEY: &str = "history";
/// These two are followed by a slash and the aircraft's number.
const CONFIGURATIONS_KEY: &str = "configurations";
const QUEUES_KEY: &str = "queues";

pub struct Store {
    gateway: Gateway,
    reader: JournalReader,
    /// Starts each key. The records describe one base layout, and `gerrow up` can start with another.
    prefix: String,
}

fn read_table<T: DeserializeOwned>(view: &JournalView, name: &str) -> Result<BTreeMap<u32, T>> {
    // `0` follows the slash.
    let values = view.list_values(&(format!("{name}/")..format!("{name}0")), false, u32::MAX)?;
    let decode_entry =
        |value: &StoredValue| Ok((value.key[name.len() + 1..].parse()?, serde_json::from_str(&value.json)?));
    values.iter().map(decode_entry).collect()
}

fn encode_table(name: &str, table: &BTreeMap<u32, impl Serialize>) -> Vec<StoredValue> {
    table.iter().map(|(aircraft, value)| StoredValue::encode_json(format!("{name}/{aircraft}"), value)).collect()
}

impl Store {
    pub fn new(gateway: Gateway, reader: JournalReader, layout_id: &str) -> Self {
        Self { gateway, reader, prefix: format!("{KEY_PREFIX}layout-{layout_id}/") }
    }

    fn format_key(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    pub fn get_inventory_key(&self) -> String {
        self.format_key(INVENTORY_KEY)
    }

    pub fn read_records(&self) -> Result<Records> {
        let view = self.reader.begin_read()?;
        Ok(Records {
            inventory: view.decode_value(&self.get_inventory_key())?,
            history: view.decode_value(&self.format_key(HISTORY_KEY))?,
            configurations: read_table(&view, &self.format_key(CONFIGURATIONS_KEY))?,
            queues: read_table(&view, &self.format_key(QUEUES_KEY))?,
        })
    }

    /// Returns false for an empty or a restored journal, until the next [`Self::write_records`].
    pub fn are_records_confirmed(&self) -> Result<bool> {
        Ok(self.reader.begin_read()?.find_value(CONFIRMED_CHANGES_KEY)?.is_some())
    }

    pub fn write_records(&self, term: u64, records: &Records) -> Result<()> {
        let mut values = encode_table(&self.format_key(CONFIGURATIONS_KEY), &records.configurations);
        values.extend(encode_table(&self.format_key(QUEUES_KEY), &records.queues));
        values.extend(records.inventory.iter().map(|value| StoredValue::encode_json(self.get_inventory_key(), value)));
        values
            .extend(records.history.iter().map(|value| StoredValue::encode_json(self.format_key(HISTORY_KEY), value)));
        values.push(StoredValue::encode_json(CONFIRMED_CHANGES_KEY.into(), &true));
        self.commit_edit(term, ValueEdit::Put(values))?;
        if records.inventory.is_some() {
            self.refresh_roster();
        }
        Ok(())
    }

    /// Fails unless this replica leads `term`. A write that went on to the next leader could undo that one's steps.
    /// Returns whether the edit has had an effect.
    pub fn commit_edit(&self, term: u64, edit: ValueEdit) -> Result<bool> {
        Ok(matches!(self.call_driver(term, Operation::Edit(edit))?, Reply::Edited(true)))
    }

    pub fn query_recovery(&self, term: u64, aircraft: u32) -> Result<RecoveryStatus> {
        match self.call_driver(term, Operation::GetRecovery { aircraft: Some(aircraft) })? {
            Reply::Recovery(recovery) => Ok(recovery),
            _ => unreachable!("GetRecovery is answered with Reply::Recovery"),
        }
    }

    fn call_driver(&self, term: u64, operation: Operation) -> Result<Reply> {
        let (reply, result) = oneshot::channel();
        let request = Request { operation, reply, withdrawal: Default::default() };
        self.gateway.get_group().driver.send_input(Input::Request { term, request });
        Ok(result.blocking_recv().context("this replica no longer leads")??)
    }

    /// Returns the aircraft that have open commands, those that the driver has accepted and not yet committed included.
    /// Each has whether one of them is not `unknown`.
    pub fn list_busy_aircraft(&self, term: u64) -> Result<BTreeMap<u32, bool>> {
        self.commit_edit(term, ValueEdit::Put(Vec::new()))?;
        let commands = self.reader.begin_read()?.read_open_commands(|| ())?;
        let is_in_flight = |record: &CommandRecord| record.state != CommandState::Unknown;
        Ok(commands.into_iter().map(|(aircraft, records)| (aircraft, records.iter().any(is_in_flight))).collect())
    }

    pub fn refresh_roster(&self) {
        if let Err(error) = self.gateway.refresh_roster(&self.reader) {
            self.gateway.report_read_error(error);
        }
    }
}

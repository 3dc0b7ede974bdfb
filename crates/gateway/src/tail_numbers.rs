//! Publishes the journal's tail numbers for the flight record, whose tools can't read the journal.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use gerrow_changes::Inventory;
use gerrow_journal::JournalReader;
use gerrow_record::TailNumberHistory;

use crate::Gateway;
use crate::blocking::run_blocking;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Writes a [`TailNumberHistory`] to the data directory after each change of the roster, and retries a failed write.
pub async fn publish_tail_numbers(gateway: Gateway) {
    let Some(inventory_key) = gateway.get_inventory_key() else { return };
    let (mut published_roster, mut published) = (None, TailNumberHistory::default());
    loop {
        let roster = gateway.get_roster();
        if published_roster.as_ref().is_none_or(|previous| !Arc::ptr_eq(previous, &roster))
            && run_blocking(|| write_history(&gateway, inventory_key, &mut published)).await.is_ok()
        {
            published_roster = Some(roster);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn write_history(gateway: &Gateway, inventory_key: &str, published: &mut TailNumberHistory) -> Result<()> {
    let directory = gateway.get_data_directory();
    let inventory: Option<Inventory> =
        JournalReader::open_journal(directory)?.begin_read()?.decode_value(inventory_key)?;
    let Inventory { tail_numbers, former_tail_numbers, .. } = inventory.unwrap_or_default();
    let mut history = TailNumberHistory(former_tail_numbers);
    history.insert_entries(&tail_numbers.unwrap_or_default());
    if history != *published {
        history.write_file(directory)?;
        *published = history;
    }
    Ok(())
}

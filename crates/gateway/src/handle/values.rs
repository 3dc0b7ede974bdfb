//! Replicated values, for the gateway's state other than commands. Keys start with their owner's name and a slash.

use std::ops::Range;

use gerrow_api::ApiError;
use gerrow_gateway_core::operation::{Operation, Reply};
use gerrow_journal::{StoredValue, ValueEdit};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use super::Gateway;

fn decode_value<T: DeserializeOwned>(key: &str, json: &str) -> Result<T, ApiError> {
    serde_json::from_str(json)
        .map_err(|error| ApiError::Unavailable(format!("cannot decode the journal's {key}: {error}")))
}

impl Gateway {
    /// Returns `None` with a key file that predates live changes.
    pub(crate) fn get_inventory_key(&self) -> Option<&str> {
        self.0.change_service.get().map(|service| service.inventory_key.as_str())
    }

    /// Reflects every change that any replica has confirmed.
    pub async fn get_value<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>, ApiError> {
        self.0.group.wait_until_current().await?;
        self.get_local_value(key).await
    }

    /// Needs no majority, and so may be stale.
    pub async fn get_local_value<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>, ApiError> {
        self.read_json(key).await?.map(|json| decode_value(key, &json)).transpose()
    }

    pub async fn list_values<T: DeserializeOwned>(
        &self,
        keys: Range<String>,
        is_descending: bool,
        limit: u32,
    ) -> Result<Vec<(String, T)>, ApiError> {
        self.0.group.wait_until_current().await?;
        let values =
            self.read_journal(&self.0.search_permits, move |view| view.list_values(&keys, is_descending, limit));
        values
            .await?
            .into_iter()
            .map(|StoredValue { key, json }| decode_value(&key, &json).map(|value| (key, value)))
            .collect()
    }

    pub async fn put_values<T: Serialize>(&self, values: Vec<(String, T)>) -> Result<(), ApiError> {
        let values = values.into_iter().map(|(key, value)| StoredValue::encode_json(key, &value)).collect();
        self.commit_edit(ValueEdit::Put(values)).await.map(drop)
    }

    pub async fn delete_values(&self, keys: Range<String>) -> Result<(), ApiError> {
        self.commit_edit(ValueEdit::Delete(keys)).await.map(drop)
    }

    /// Replaces a value atomically. `update` runs again after a conflict, and after a change of leader it may be given
    /// its own result.
    pub async fn update_value<T: Serialize + DeserializeOwned>(
        &self,
        key: &str,
        mut update: impl FnMut(Option<T>) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        loop {
            self.0.group.wait_until_current().await?;
            let expected_json = self.read_json(key).await?;
            let updated = update(expected_json.as_ref().map(|json| decode_value(key, json)).transpose()?)?;
            let value = StoredValue::encode_json(key.to_owned(), &updated);
            if expected_json.as_ref() == Some(&value.json)
                || self.commit_edit(ValueEdit::CompareAndSwap { expected_json, value }).await?
            {
                return Ok(updated);
            }
        }
    }

    /// The receiver is notified after each change of the local journal's values.
    pub fn subscribe_values(&self) -> watch::Receiver<()> {
        self.0.value_changes.subscribe()
    }

    pub(crate) fn publish_value_change(&self) {
        self.0.value_changes.send_replace(());
    }

    async fn read_json(&self, key: &str) -> Result<Option<String>, ApiError> {
        let key = key.to_owned();
        self.read_journal(&self.0.value_permits, move |view| view.find_value(&key)).await
    }

    async fn commit_edit(&self, edit: ValueEdit) -> Result<bool, ApiError> {
        Ok(matches!(self.0.group.call_leader(Operation::Edit(edit)).await?, Reply::Edited(true)))
    }
}

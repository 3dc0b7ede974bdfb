//! Each sender's highest signature timestamp, so that no replica and no later boot accepts a signed frame again.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use gerrow_api::ApiError;
use serde::{Deserialize, Serialize};

use super::journal::{CommandJournal, load_value, store_value};
use crate::addressing::Sender;
use crate::forwarding::{CommandFrame, FrameOrder, SettingChange, SettingFrame};
use crate::ids::FrameId;
use crate::request::Request;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LatestFrame {
    signature_timestamp: u64,
    /// Its port may forward it again. Earlier releases stored no ID.
    #[serde(default)]
    frame_id: Option<FrameId>,
}

/// The value `mavlink/AIRCRAFT` in journals of versions 2 and 3.
#[derive(Default, Deserialize)]
struct AircraftTimestamps {
    #[serde(default)]
    sender_timestamps: HashMap<String, u64>,
}

/// The parts of any frame that its timestamp's check reads.
#[derive(Clone, Copy)]
pub struct StampedFrame {
    id: FrameId,
    aircraft: u32,
    sender: Sender,
    order: FrameOrder,
    /// Each has its own timestamps, so that a setpoint that overtakes a non-repeatable command does not cause its loss.
    class: &'static str,
}

impl From<&CommandFrame> for StampedFrame {
    fn from(&CommandFrame { id, aircraft, sender, order, ref request, .. }: &CommandFrame) -> Self {
        let class = if matches!(request, Ok(Request::NonRepeatable { .. })) { "actions" } else { "setpoints" };
        Self { id, aircraft, sender, order, class }
    }
}

impl From<&SettingFrame> for StampedFrame {
    fn from(&SettingFrame { id, aircraft, sender, order, ref change, .. }: &SettingFrame) -> Self {
        let class = if matches!(change, SettingChange::Route(_)) { "missions" } else { "parameters" };
        Self { id, aircraft, sender, order, class }
    }
}

/// By the key in the journal.
#[derive(Clone, Default)]
pub struct Timestamps(HashMap<String, LatestFrame>);

fn format_key_prefix(aircraft: u32) -> String {
    format!("mavlink/calls-v1/{aircraft}/")
}

impl Timestamps {
    /// The next frame for `aircraft` reads the journal again.
    pub fn invalidate_aircraft(&mut self, aircraft: u32) {
        let prefix = format_key_prefix(aircraft);
        self.0.retain(|key, _| !key.starts_with(&prefix));
    }

    /// Stores the timestamp of a signed frame, or returns the one that it fails to exceed.
    pub fn admit_frame(
        &mut self,
        journal: &mut dyn CommandJournal,
        frame: StampedFrame,
    ) -> Result<Option<u64>, ApiError> {
        let FrameOrder::Signed { timestamp } = frame.order else { return Ok(None) };
        let key = format!("{}{}/{}", format_key_prefix(frame.aircraft), frame.class, frame.sender);
        let latest = match self.0.entry(key.clone()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(load_latest_frame(journal, &key, frame)?),
        };
        if timestamp > latest.signature_timestamp {
            *latest = LatestFrame { signature_timestamp: timestamp, frame_id: Some(frame.id) };
            store_value(journal, key, latest);
        }
        Ok((latest.frame_id != Some(frame.id)).then_some(latest.signature_timestamp))
    }
}

fn load_latest_frame(journal: &dyn CommandJournal, key: &str, frame: StampedFrame) -> Result<LatestFrame, ApiError> {
    if let Some(latest) = load_value(journal, key)? {
        return Ok(latest);
    }
    let earlier: AircraftTimestamps = load_value(journal, &format!("mavlink/{}", frame.aircraft))?.unwrap_or_default();
    let signature_timestamp = earlier.sender_timestamps.get(&frame.sender.to_string()).copied().unwrap_or(0);
    Ok(LatestFrame { signature_timestamp, frame_id: None })
}

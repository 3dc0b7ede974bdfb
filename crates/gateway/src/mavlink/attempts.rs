//! Command IDs for a protocol that has none.
//!
//! A client's retry and a second cargo release look the same on the wire. So each non-repeatable action has an attempt
//! number, the command ID is a function of it, and only a re-arm increases it. Every repeat then names the same ID,
//! and the journal and the actuator deduplicate it like any other (P2), with no timeout and across restarts.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use gerrow_record::{CommandAction, CommandId};
use gerrow_runtime::print_warning;
use serde::{Deserialize, Serialize};

use super::socket::read_common_time;
use crate::Gateway;
use crate::api::{ApiError, Command};
use crate::inbox::Target;

/// One aircraft's replicated value. Version 1 was a file beside the journal.
#[derive(Clone, Serialize, Deserialize)]
struct Contents {
    version: u32,
    /// In the order of `CommandAction::NON_REPEATABLE`.
    attempt_numbers: [u32; 3],
    /// The highest signature timestamp of a command that was accepted under version 1.
    signature_timestamp: u64,
    /// The same by the sender's `SYSTEM/COMPONENT`, from the releases without a `CallLog`.
    #[serde(default)]
    sender_timestamps: BTreeMap<String, u64>,
    /// When the request that armed each attempt arrived.
    #[serde(default)]
    rearm_times: [Option<SystemTime>; 3],
    /// When the latest fuel cut arrived that submitted no command, since it repeated an attempt.
    #[serde(default)]
    repeated_cut_time: Option<SystemTime>,
}

const INITIAL_CONTENTS: Contents = Contents {
    version: 2,
    attempt_numbers: [1; 3],
    signature_timestamp: 0,
    sender_timestamps: BTreeMap::new(),
    rearm_times: [None; 3],
    repeated_cut_time: None,
};

/// The armed attempt of one action.
pub struct Attempt {
    pub number: u32,
    pub id: CommandId,
    /// `None` until a client has requested the action.
    pub command: Option<Command>,
    /// The number that a re-arm must name.
    pub next_number: u32,
    pub rearm_time: Option<SystemTime>,
    pub repeated_cut_time: Option<SystemTime>,
}

/// Returns whether `id` has the form of an attempt's ID, which is reserved for the adapter.
pub fn is_attempt_id(id: &str) -> bool {
    let parse_id = || {
        let (aircraft, rest) = id.strip_prefix("mavlink-")?.split_once('-')?;
        let (name, number) = rest.rsplit_once('-')?;
        let action = CommandAction::NON_REPEATABLE.into_iter().find(|action| action.get_name() == name)?;
        Some(format_attempt_id(aircraft.parse().ok()?, action, number.parse().ok()?))
    };
    parse_id().is_some_and(|canonical| canonical == id)
}

fn format_attempt_id(aircraft: u32, action: CommandAction, number: u32) -> String {
    format!("mavlink-{aircraft}-{action}-{number}")
}

fn format_key(aircraft: u32) -> String {
    format!("mavlink/{aircraft}")
}

/// Returns, by sender, the highest signature timestamp that an earlier release accepted.
pub async fn fetch_earlier_timestamps(gateway: &Gateway, aircraft: u32) -> Result<BTreeMap<String, u64>, ApiError> {
    let contents = gateway.get_value::<Contents>(&format_key(aircraft)).await?;
    Ok(contents.map(|contents| contents.sender_timestamps).unwrap_or_default())
}

/// What an aircraft's ports on all replicas keep across restarts.
pub struct AttemptStore {
    aircraft: u32,
    key: String,
    /// Applies until the value is first written.
    initial: Contents,
}

impl AttemptStore {
    pub fn new(data_directory: &Path, aircraft: u32) -> Self {
        let path = data_directory.join(format!("mavlink-{aircraft}.json"));
        let initial = read_version_1(&path).unwrap_or_else(|error| {
            print_warning!(
                "gateway: cannot use {} ({error}); an unused MAVLink re-arm must be repeated",
                path.display()
            );
            INITIAL_CONTENTS
        });
        Self { aircraft, key: format_key(aircraft), initial }
    }

    pub fn get_signature_timestamp(&self) -> u64 {
        self.initial.signature_timestamp
    }

    /// Returns the armed attempt of `CommandAction::NON_REPEATABLE[action_index]`.
    pub async fn find_attempt(&self, gateway: &Gateway, action_index: usize) -> Result<Attempt, ApiError> {
        let contents = gateway.get_value(&self.key).await?.unwrap_or_else(|| self.initial.clone());
        let mut attempt = self.load_attempt(gateway, action_index, contents.attempt_numbers[action_index]).await?;
        // After a restart on a stale or empty disk, the journal has learned later attempts from the aircraft.
        loop {
            let next = self.load_attempt(gateway, action_index, attempt.number + 1).await?;
            if next.command.is_none() {
                let next_number = if attempt.command.is_some() { next.number } else { attempt.number };
                return Ok(Attempt {
                    next_number,
                    rearm_time: contents.rearm_times[action_index],
                    repeated_cut_time: contents.repeated_cut_time,
                    ..attempt
                });
            }
            attempt = next;
        }
    }

    /// Returns the first attempt from `number` on whose ID no other command has. Earlier releases reserved no IDs.
    async fn load_attempt(&self, gateway: &Gateway, action_index: usize, mut number: u32) -> Result<Attempt, ApiError> {
        let action = CommandAction::NON_REPEATABLE[action_index];
        let target = Target { aircraft: self.aircraft, actuator: action.get_actuator() };
        loop {
            let id = format_attempt_id(self.aircraft, action, number).parse()?;
            let command = match gateway.find_row(&id, Some(target)).await {
                Err(ApiError::NotFound(_)) => None,
                result => Some(result?),
            };
            if command.as_ref().is_none_or(|command| (command.aircraft, command.action) == (self.aircraft, action)) {
                return Ok(Attempt {
                    number,
                    id,
                    command,
                    next_number: number,
                    rearm_time: None,
                    repeated_cut_time: None,
                });
            }
            number += 1;
        }
    }

    /// A stored time in the future shows that the clock has stepped back, and is replaced.
    pub async fn store_repeated_cut(&self, gateway: &Gateway, arrival_time: SystemTime) -> Result<(), ApiError> {
        let update = |stored: Option<Contents>| {
            let contents = stored.unwrap_or_else(|| self.initial.clone());
            let stored_time = contents.repeated_cut_time.filter(|&time| time <= read_common_time());
            Ok(Contents { repeated_cut_time: stored_time.max(Some(arrival_time)), ..contents })
        };
        // The attempt may have executed, so no error may become a rejection.
        let result = gateway.update_value(&self.key, update).await;
        result.map(drop).map_err(|error| ApiError::Unavailable(error.to_string()))
    }

    /// Arms the attempt `number`, unless that or a later one is armed.
    pub async fn store_rearm(
        &self,
        gateway: &Gateway,
        action_index: usize,
        number: u32,
        arrival_time: SystemTime,
    ) -> Result<(), ApiError> {
        let update = |stored: Option<Contents>| {
            let mut contents = stored.unwrap_or_else(|| self.initial.clone());
            if number > contents.attempt_numbers[action_index] {
                contents.attempt_numbers[action_index] = number;
                contents.rearm_times[action_index] = Some(arrival_time);
            }
            Ok(contents)
        };
        gateway.update_value(&self.key, update).await.map(drop)
    }
}

fn read_version_1(path: &Path) -> Result<Contents> {
    let contents: Contents = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(INITIAL_CONTENTS),
        bytes => serde_json::from_slice(&bytes?)?,
    };
    ensure!(contents.version == 1, "its version is {}; expected 1", contents.version);
    Ok(Contents { version: INITIAL_CONTENTS.version, ..contents })
}

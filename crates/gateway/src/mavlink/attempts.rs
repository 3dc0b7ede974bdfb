//! Command IDs for a protocol that has none.
//!
//! A client's retry and a second cargo release look the same on the wire. So each non-repeatable action has an attempt
//! number, the command ID is a function of it, and only a re-arm increases it. Every repeat then names the same ID,
//! and the journal and the actuator deduplicate it like any other (P2), with no timeout and across restarts.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Result, ensure};
use gerrow_record::{CommandAction, CommandId};
use gerrow_runtime::print_warning;
use serde::{Deserialize, Serialize};

use super::transactions::Caller;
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
    /// The same since then, by the sender's `SYSTEM/COMPONENT`.
    #[serde(default)]
    sender_timestamps: BTreeMap<String, u64>,
}

const INITIAL_CONTENTS: Contents =
    Contents { version: 2, attempt_numbers: [1; 3], signature_timestamp: 0, sender_timestamps: BTreeMap::new() };

/// The armed attempt of one action.
pub struct Attempt {
    pub number: u32,
    pub id: CommandId,
    /// `None` until a client has requested the action.
    pub command: Option<Command>,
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
        Self { aircraft, key: format!("mavlink/{aircraft}"), initial }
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
                return Ok(attempt);
            }
            attempt = next;
        }
    }

    async fn load_attempt(&self, gateway: &Gateway, action_index: usize, number: u32) -> Result<Attempt, ApiError> {
        let action = CommandAction::NON_REPEATABLE[action_index];
        let id = format!("mavlink-{}-{action}-{number}", self.aircraft).parse()?;
        match gateway.find_row(&id, Some(Target { aircraft: self.aircraft, actuator: action.get_actuator() })).await {
            Ok(command) if (command.aircraft, command.action) != (self.aircraft, action) => {
                Err(ApiError::Conflict(format!("id {id} is in use for another command")))
            }
            Ok(command) => Ok(Attempt { number, id, command: Some(command) }),
            Err(ApiError::NotFound(_)) => Ok(Attempt { number, id, command: None }),
            Err(error) => Err(error),
        }
    }

    pub async fn store_attempt_number(
        &self,
        gateway: &Gateway,
        action_index: usize,
        number: u32,
    ) -> Result<(), ApiError> {
        self.update_contents(gateway, |contents| {
            contents.attempt_numbers[action_index] = number.max(contents.attempt_numbers[action_index]);
            Ok(())
        })
        .await
    }

    /// Fails for a frame that another replica or an earlier boot has accepted.
    pub async fn store_signature_timestamp(
        &self,
        gateway: &Gateway,
        caller: Caller,
        timestamp: u64,
    ) -> Result<(), ApiError> {
        self.update_contents(gateway, |contents| {
            let sender = format!("{}/{}", caller.system_id, caller.component_id);
            match contents.sender_timestamps.insert(sender, timestamp) {
                Some(last) if last >= timestamp => {
                    Err(ApiError::Unavailable(format!("signature timestamp is {timestamp}; expected above {last}")))
                }
                _ => Ok(()),
            }
        })
        .await
    }

    async fn update_contents(
        &self,
        gateway: &Gateway,
        change: impl Fn(&mut Contents) -> Result<(), ApiError>,
    ) -> Result<(), ApiError> {
        let update = |stored: Option<Contents>| {
            let mut contents = stored.unwrap_or_else(|| self.initial.clone());
            change(&mut contents).map(|()| contents)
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

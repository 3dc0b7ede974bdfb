//! Command IDs for a protocol that has none.
//!
//! A client's retry and a second cargo release look the same on the wire. So each non-repeatable action has an attempt
//! number, the command ID is a function of it, and only a re-arm increases it. Every repeat then names the same ID,
//! and the journal and the actuator deduplicate it like any other (P2), with no timeout and across restarts.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use gerrow_record::{CommandAction, CommandId};
use serde::{Deserialize, Serialize};

use crate::Gateway;
use crate::api::{ApiError, Command};

const FILE_VERSION: u32 = 1;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Contents {
    version: u32,
    /// In the order of `CommandAction::NON_REPEATABLE`.
    attempt_numbers: [u32; 3],
    /// The highest signature timestamp of an accepted command.
    signature_timestamp: u64,
}

/// The armed attempt of one action.
pub struct Attempt {
    pub number: u32,
    pub id: CommandId,
    /// `None` until a client has requested the action.
    pub command: Option<Command>,
}

/// What one port keeps across restarts.
pub struct AttemptFile {
    aircraft: u32,
    path: PathBuf,
    contents: Contents,
}

impl AttemptFile {
    pub fn load_file(data_directory: &Path, aircraft: u32) -> Result<Self> {
        let path = data_directory.join(format!("mavlink-{aircraft}.json"));
        let read_contents = || {
            let contents: Contents = match fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    Contents { version: FILE_VERSION, attempt_numbers: [1; 3], signature_timestamp: 0 }
                }
                bytes => serde_json::from_slice(&bytes?)?,
            };
            ensure!(contents.version == FILE_VERSION, "its version is {}; expected {FILE_VERSION}", contents.version);
            Ok(contents)
        };
        let contents = read_contents().with_context(|| format!("cannot use the MAVLink state {}", path.display()))?;
        Ok(Self { aircraft, path, contents })
    }

    pub fn get_signature_timestamp(&self) -> u64 {
        self.contents.signature_timestamp
    }

    /// Returns the armed attempt of `CommandAction::NON_REPEATABLE[action_index]`.
    pub async fn find_attempt(&self, gateway: &Gateway, action_index: usize) -> Result<Attempt, ApiError> {
        let mut attempt = self.load_attempt(gateway, action_index, self.contents.attempt_numbers[action_index]).await?;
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
        match gateway.get_command(&id).await {
            Ok(command) if (command.aircraft, command.action) != (self.aircraft, action) => {
                Err(ApiError::Conflict(format!("id {id} is in use for another command")))
            }
            Ok(command) => Ok(Attempt { number, id, command: Some(command) }),
            Err(ApiError::NotFound(_)) => Ok(Attempt { number, id, command: None }),
            Err(error) => Err(error),
        }
    }

    pub async fn store_attempt_number(&mut self, action_index: usize, number: u32) -> Result<(), ApiError> {
        let mut contents = self.contents;
        contents.attempt_numbers[action_index] = number;
        self.store_contents(contents).await
    }

    pub async fn store_signature_timestamp(&mut self, timestamp: u64) -> Result<(), ApiError> {
        let signature_timestamp = timestamp.max(self.contents.signature_timestamp);
        self.store_contents(Contents { signature_timestamp, ..self.contents }).await
    }

    async fn store_contents(&mut self, contents: Contents) -> Result<(), ApiError> {
        let path = self.path.clone();
        let result = tokio::task::spawn_blocking(move || replace_file(&path, &contents)).await;
        let result = result.map_err(io::Error::other).flatten();
        result.map_err(|error| ApiError::Unavailable(format!("cannot store the MAVLink state: {error}")))?;
        self.contents = contents;
        Ok(())
    }
}

fn replace_file(path: &Path, contents: &Contents) -> io::Result<()> {
    let temporary_path = path.with_added_extension("new");
    let mut file = File::create(&temporary_path)?;
    file.write_all(&serde_json::to_vec(contents)?)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}

//! System IDs, and the aircraft that share one.
//!
//! A client sends a command on every link on which it has seen the target's system ID. IDs have 8 bits, so past 250
//! aircraft they repeat, and the ports of one ID must not both execute the copies of one message.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::calls::{DUPLICATE_WINDOW, is_within};
use super::commands::Call;
use super::request::Request;
use super::socket::read_common_time;
use crate::Gateway;
use crate::api::ApiError;

/// The IDs above it are customary for ground stations.
pub const SYSTEM_ID_COUNT: u32 = 250;
pub const COMPONENT_ID: u8 = 1;

/// How long a command waits for its copies, so that all of them are denied and no aircraft wins a race.
const COPY_DELAY: Duration = Duration::from_millis(100);
/// Longer than a time to live, because a stalled port may read its copy that much later.
const RETENTION: Duration = Duration::from_secs(20);
const MAX_RECEPTION_COUNT: usize = 256;

pub fn get_system_id(aircraft: u32) -> u8 {
    (aircraft % SYSTEM_ID_COUNT + 1) as u8
}

/// A sender's recent command on a port of one system ID. The journal holds them, so the copies may reach different replicas.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Reception {
    aircraft: u32,
    time: SystemTime,
    request: Request,
}

impl Reception {
    fn is_copy_of(&self, other: &Self) -> bool {
        self.aircraft != other.aircraft
            && self.request == other.request
            && is_within(self.time, other.time, DUPLICATE_WINDOW)
    }
}

/// Notes that `aircraft` has received the command, and fails if another aircraft has received it too.
pub async fn check_single_receiver(
    gateway: &Gateway,
    aircraft: u32,
    call: &Call,
    request: Request,
) -> Result<(), ApiError> {
    let (caller, time, now) = (call.caller, call.frame.arrival_time, read_common_time());
    let reception = Reception { aircraft, time, request };
    let add_reception = |stored: Option<Vec<Reception>>| {
        let mut receptions = stored.unwrap_or_default();
        receptions.retain(|other| (time..now).contains(&other.time) || is_within(time, other.time, RETENTION));
        receptions.retain(|other| *other != reception);
        if receptions.len() >= MAX_RECEPTION_COUNT {
            return Err(ApiError::Overloaded(format!(
                "a shared system ID takes {MAX_RECEPTION_COUNT} such commands from one sender in {RETENTION:?}"
            )));
        }
        receptions.push(reception);
        Ok(receptions)
    };
    let reject_copy = |receptions: Vec<Reception>| match receptions.iter().find(|other| other.is_copy_of(&reception)) {
        Some(Reception { aircraft, .. }) => Err(ApiError::Invalid(format!(
            "aircraft {aircraft} has the same system ID and got the same command; use another source ID for it"
        ))),
        None => Ok(()),
    };
    // Each link of a client has its own address. Each `MAV_CMD` has its own limit, so that none blocks a fuel cut.
    let key =
        format!("mavlink/receptions-v2/{}/{}/{}", get_system_id(aircraft), caller.format_sender(), caller.command);
    reject_copy(gateway.update_value(&key, add_reception).await?)?;
    tokio::time::sleep(COPY_DELAY).await;
    reject_copy(gateway.get_value(&key).await?.unwrap_or_default())
}

//! System IDs, and the aircraft that share one.
//!
//! A client sends a command on every link on which it has seen the target's system ID. IDs have 8 bits, so past 250
//! aircraft they repeat, and the ports of one ID must not both execute the copies of one message.

use std::net::IpAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, SystemTime};

use super::request::Request;
use super::transactions::{Call, RETRANSMISSION_WINDOW};

/// The IDs above it are customary for ground stations.
pub const SYSTEM_ID_COUNT: u32 = 250;
pub const COMPONENT_ID: u8 = 1;

/// How long a command waits for its copies, so that all of them are denied and no aircraft wins a race.
pub const COPY_DELAY: Duration = Duration::from_millis(100);
/// Longer than a time to live, because a stalled port may read its copy that much later.
const RETENTION: Duration = Duration::from_secs(20);

pub fn get_system_id(aircraft: u32) -> u8 {
    (aircraft % SYSTEM_ID_COUNT + 1) as u8
}

struct Reception {
    aircraft: u32,
    time: SystemTime,
    /// The IP address, system ID and component ID. Each link of a client has its own UDP source port.
    source: (IpAddr, u8, u8),
    request: Request,
}

/// The recent commands on the ports of one system ID.
#[derive(Clone, Default)]
pub struct CopyDetector(Arc<Mutex<Vec<Reception>>>);

impl CopyDetector {
    /// Notes that `aircraft` has received the command, and returns another aircraft that has received it too.
    pub fn find_other_receiver(&self, aircraft: u32, call: &Call, request: Request) -> Option<u32> {
        let Call { caller, arrival_time: time, .. } = *call;
        let source = (caller.address.ip(), caller.system_id, caller.component_id);
        let mut receptions = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        receptions.retain(|other| time < other.time + RETENTION);
        receptions.push(Reception { aircraft, time, source, request });
        let is_copy = |other: &&Reception| {
            (other.source, other.request) == (source, request)
                && other.time.max(time) < other.time.min(time) + RETRANSMISSION_WINDOW
        };
        receptions.iter().filter(is_copy).map(|other| other.aircraft).find(|&other| other != aircraft)
    }
}

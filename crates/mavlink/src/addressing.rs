//! System and component IDs.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The IDs above it are customary for ground stations.
pub const SYSTEM_ID_COUNT: u32 = 250;
pub const COMPONENT_ID: u8 = 1;

pub fn get_system_id(aircraft: u32) -> u8 {
    (aircraft % SYSTEM_ID_COUNT + 1) as u8
}

/// A client's identity. It excludes the address, which differs between the client's links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sender {
    pub system_id: u8,
    pub component_id: u8,
}

impl fmt::Display for Sender {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}/{}", self.system_id, self.component_id)
    }
}

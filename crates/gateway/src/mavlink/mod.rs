//! The MAVLink 2 adapter.

use std::net::IpAddr;
use std::path::Path;

use crate::Gateway;

/// Binds one UDP port for each aircraft and spawns the adapter's tasks. It is called inside the Tokio runtime.
pub fn start_adapter(
    _gateway: Gateway,
    _data_directory: &Path,
    _listen_ip: IpAddr,
    _base_port: u16,
    _signing_key: Option<[u8; 32]>,
) -> anyhow::Result<()> {
    anyhow::bail!("the MAVLink adapter is not implemented")
}

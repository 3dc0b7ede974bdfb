//! What a supervisor hands to a process that it starts.
//!
//! The child gets two files. Standard input is a memory file with its [`Launch`], so its keys are on no command
//! line and no disk. Standard output is the host's shared memory, of which it maps only its own regions. One file for
//! all rings keeps the supervisor's descriptor table, which every spawn copies, small.

use std::fs::File;
use std::io::{ErrorKind, PipeWriter, Read, Seek, Write};
use std::net::{SocketAddr, SocketAddrV4};
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use gerrow_gateway::ChangeAuthority;
use gerrow_gateway::operators::AccessConfig;
use gerrow_journal::FleetId;
use gerrow_journal::replication::{MemberId, ReplicaLink};
use gerrow_protocol::config::{BootId, Fingerprint, NodeConfig, Tuning};
use gerrow_protocol::keys::KeyRing;
use gerrow_record::{Process, TailNumbers};
use gerrow_runtime::Routes;
use gerrow_runtime::process::{Executable, set_priority_capability_inherited, spawn_with_fixed_layout};
use gerrow_runtime::relay::RelayConfig;
use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};

use super::devices::{DeviceLaunch, DriverLaunch};

/// A byte range of the host's shared memory.
pub type Region = Range<usize>;

/// A supervisor starts processes of other builds. Raise this with each change of what they share: a [`Launch`] or an update of
/// an onboard process, the layout of shared memory, the events in a ring, the devices' datagrams, or a process's files.
pub const LAUNCH_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
pub struct Launch {
    pub supervisor_pid: u32,
    pub aircraft: u32,
    pub process: Process,
    pub fingerprint: Fingerprint,
    pub tuning: Tuning,
    /// Seeds the turbulence, the sensor noise and the injected faults.
    pub seed: u64,
    pub start_count: u64,
    pub data_directory: PathBuf,
    pub ring: Region,
    /// The current addresses of the hosts that have aliases.
    pub address_table: Region,
    /// For an [`UpdateChannel`](gerrow_runtime::UpdateChannel).
    pub updates: Region,
    pub driver: Option<DriverLaunch>,
    pub devices: Option<DeviceLaunch>,
    pub core: Option<usize>,
    pub priority: Option<i32>,
    pub uses_plain_calls: bool,
    /// One for an onboard process, none for the device process, and one for each aircraft of a gateway or a relay.
    pub memberships: Vec<Membership>,
    pub gateway: Option<GatewayLaunch>,
    pub relay: Option<RelayConfig>,
}

/// A process's part in one aircraft's bus.
#[derive(Serialize, Deserialize)]
pub struct Membership {
    pub keys: KeyRing,
    /// For a gateway: whether the aircraft is its own, and not retired.
    pub is_served: bool,
    pub routes: Routes,
    /// Where a channel keeps its law's latest run, for its next boot.
    pub run_mailbox: Option<Region>,
    pub clock_offset_ns: i64,
    /// Where it gets the messages of `Supervisor::post_message`. `None` outside scenarios.
    pub mailbox: Option<Region>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct GatewayLaunch {
    pub fleet_id: Option<FleetId>,
    pub base_aircraft: Range<u32>,
    pub link_address: SocketAddrV4,
    pub listen_address: SocketAddr,
    pub gateways: Vec<Vec<ReplicaLink>>,
    pub member: MemberId,
    pub is_replacement: bool,
    pub access: AccessConfig,
    pub tail_numbers: TailNumbers,
    pub mavlink_base_port: Option<u16>,
    pub mavlink_signing_key: Option<[u8; 32]>,
    pub mavlink_unsigned_setpoints: bool,
    pub changes: Option<ChangeAuthority>,
}

impl Launch {
    /// Starts `gerrow node` and returns its pid. The child is killed when the calling thread exits.
    pub fn spawn_process(
        &self,
        executable: &Executable,
        shared_file: &File,
        output: &PipeWriter,
    ) -> anyhow::Result<u32> {
        let mut launch_file = File::from(memfd_create("gerrow-launch", MemfdFlags::CLOEXEC)?);
        launch_file.write_all(&postcard::to_stdvec(&(LAUNCH_VERSION, self))?)?;
        launch_file.rewind()?;
        // A process group of its own keeps Ctrl-C from the child, so that the supervisor decides the order of stopping.
        let mut command = executable.create_command();
        command.arg0("gerrow").args(["node", &self.aircraft.to_string(), self.process.get_name()]).process_group(0);
        command.stdin(launch_file).stdout(shared_file.try_clone()?).stderr(output.try_clone()?);
        // Without the capability, the resource limit may still permit the priority.
        let _ = set_priority_capability_inherited(self.priority.is_some());
        // A gateway or a relay faces other networks and contains C code, so its stack and heap addresses stay random.
        let result = if self.gateway.is_none() && self.relay.is_none() {
            spawn_with_fixed_layout(&mut command)
        } else {
            command.spawn()
        };
        let child = result.map_err(|error| match error.kind() {
            ErrorKind::WouldBlock => {
                anyhow!(
                    "the process limit is reached; raise `ulimit -u` or TasksMax= under systemd, or use fewer aircraft"
                )
            }
            _ => error.into(),
        })?;
        Ok(child.id())
    }

    pub fn read_file(mut file: File) -> anyhow::Result<Self> {
        let mut bytes = Vec::new();
        // Reading a terminal or a pipe could block.
        if file.metadata()?.is_file() {
            file.read_to_end(&mut bytes)?;
        }
        let (&version, body) =
            bytes.split_first().context("only `gerrow up`, `host` and `run` can start this subcommand")?;
        ensure!(version == LAUNCH_VERSION, "its supervisor has launch version {version}; expected {LAUNCH_VERSION}");
        Ok(postcard::from_bytes(body)?)
    }

    /// Returns the configuration of a boot with an empty disk and no flight record.
    pub fn create_node_config(&self, membership: &Membership) -> anyhow::Result<NodeConfig> {
        Ok(NodeConfig {
            keys: membership.keys.clone(),
            fingerprint: self.fingerprint,
            tuning: self.tuning,
            boot: BootId(getrandom::u64().map_err(anyhow::Error::msg)?.to_le_bytes()),
            pid: std::process::id(),
            clock_offset_ns: membership.clock_offset_ns,
            stored_entries: Vec::new(),
            last_recorded_frame: None,
        })
    }
}

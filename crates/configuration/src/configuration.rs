//! Where each process of one aircraft runs.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use gerrow_protocol::keys::VerifyingKeys;
use gerrow_record::{Process, Role, Topology};
use serde::{Deserialize, Serialize};

use crate::{HostIdentity, Rollout};

/// The peers and the airframe.
pub const SLOT_COUNT: usize = Process::PEER_COUNT + 1;

/// Where one process runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    pub host_index: usize,
    /// Selects its ports. No two aircraft have the same process in one row of a host.
    pub port_row: usize,
    /// The version that assigned the slot. A process runs under only one.
    pub slot_version: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AircraftState {
    Active,
    /// Its processes run, and a change may interrupt them.
    Parked,
    /// None of its processes runs.
    Retired,
}

/// Hosts install a version at different times. So a rotation takes three versions, of which any two consecutive ones can
/// exchange datagrams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyRotation {
    #[default]
    Idle,
    /// The processes also accept the keys of the next epoch.
    Announced,
    /// They still accept those of the previous epoch.
    Switched,
}

/// The hosts of the devices' replicas, in two groups. At version 0 those are the hosts of the channels, and of the lanes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaHosts(pub [Vec<usize>; 2]);

impl ReplicaHosts {
    pub fn from_slots(slots: &[Slot; SLOT_COUNT], topology: Topology) -> Self {
        let list_hosts =
            |group: &[Process]| group.iter().map(|process| slots[process.get_index()].host_index).collect();
        Self([&Process::CHANNELS, topology.get_lanes()].map(list_hosts))
    }

    pub fn iter_hosts(&self) -> impl Iterator<Item = usize> {
        self.0.iter().flatten().copied()
    }
}

/// The machines of a gateway that differs from the base layout. A host uses the highest version that any of its aircraft has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayReplicas {
    pub version: u64,
    /// By replica index.
    pub hosts: Vec<HostIdentity>,
    /// These may hold an outdated journal, and so never get a replica of this gateway again.
    pub former_host_indexes: Vec<usize>,
}

/// What a gateway has taken back, and no slot shows. The hosts only keep it, so that a stale journal can learn of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    pub removed_host_indexes: BTreeSet<usize>,
    /// Of the changes that have taken a tail number from an aircraft.
    pub tail_number_removal_count: u64,
    pub cancellation_count: u64,
}

/// Omits a field from postcard, whose layout earlier builds fix. A signed body has it as a suffix, which those ignore.
mod json_only {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::Revocations;

    pub fn serialize<S: Serializer>(value: &Revocations, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { value.serialize(serializer) } else { serializer.serialize_unit() }
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Revocations, D::Error> {
        match deserializer.is_human_readable() {
            true => Revocations::deserialize(deserializer),
            false => <()>::deserialize(deserializer).map(|()| Revocations::default()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    pub aircraft: u32,
    /// Orders the aircraft's configurations. No two signed ones have the same version.
    pub version: u64,
    pub topology: Topology,
    /// Identifies the secret from which the keys of `hosts` derive; see [`crate::AuthorityKey::compute_secret_id`].
    pub secret_id: u64,
    pub gateway_index: usize,
    /// `None` for those of the base layout.
    pub gateway_replicas: Option<GatewayReplicas>,
    pub state: AircraftState,
    /// How long after the wall clock's frame boundary the aircraft's frames begin at a cold start.
    pub phase_ns: i64,
    /// By process index. Those of the gateway and of absent lanes are unused.
    pub slots: [Slot; SLOT_COUNT],
    pub replicas: ReplicaHosts,
    /// While replicas move, their earlier hosts. Each write then needs a quorum of both.
    pub leaving_replicas: Option<ReplicaHosts>,
    /// By host index, the identity of each of [`Self::list_hosts`].
    pub hosts: BTreeMap<usize, HostIdentity>,
    /// P1: by host index, the index of the channel that has left that host.
    pub channel_history: BTreeMap<usize, usize>,
    /// Selects the keys with which the processes compute MACs, and the actuators sign receipts.
    pub key_epoch: u8,
    pub key_rotation: KeyRotation,
    /// By the key epoch from which it applies, each generation of the authority above 0. No earlier one than the last can sign this version.
    pub authority_generations: BTreeMap<u8, u8>,
    pub rollout: Rollout,
    /// Those of the key files. `None` for an aircraft that was added in flight.
    pub base_verifying_keys: Option<Box<VerifyingKeys>>,
    /// Those of the gateway with `gateway_index`.
    #[serde(default, with = "json_only")]
    pub revocations: Revocations,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidMove {
    #[error("{0} cannot move while the fleet flies")]
    Pinned(Process),
    #[error("host {host} cannot get {process}, since it runs {other} of the same aircraft")]
    SharedHost { host: String, process: Process, other: Process },
    #[error("host {host} cannot get {process}, since it has had the keys of channel:{earlier_index}")]
    SecondChannel { host: String, process: Process, earlier_index: usize },
    #[error("host {host} already has a replica of that group")]
    SharedReplicaHost { host: String },
    #[error("an earlier move of the aircraft's replicas has not finished")]
    ReplicasMoving,
}

/// The methods that change a slot give it the current `version`, so the caller raises that first.
impl Configuration {
    pub fn get_slot(&self, process: Process) -> Slot {
        self.slots[process.get_index()]
    }

    /// Yields the onboard processes and the airframe.
    pub fn iter_slots(&self) -> impl Iterator<Item = (Process, Slot)> {
        self.topology.iter_onboard().chain([Process::AIRFRAME]).map(|process| (process, self.get_slot(process)))
    }

    pub fn iter_replica_hosts(&self) -> impl Iterator<Item = usize> {
        self.leaving_replicas.iter().chain([&self.replicas]).flat_map(ReplicaHosts::iter_hosts)
    }

    /// Returns the hosts of the slots and of the devices' replicas, also for a retired aircraft.
    pub fn list_hosts(&self) -> BTreeSet<usize> {
        self.iter_slots().map(|(_, slot)| slot.host_index).chain(self.iter_replica_hosts()).collect()
    }

    /// Returns the error that [`Self::move_slot`] would return.
    pub fn validate_move(&self, process: Process, target: &HostIdentity) -> Result<(), InvalidMove> {
        if !self.topology.iter_onboard().any(|onboard| onboard == process) {
            return Err(InvalidMove::Pinned(process));
        }
        if self.get_slot(process).host_index == target.index {
            return Ok(());
        }
        let is_redundant_with = |other: Process| discriminant(&other.get_role()) == discriminant(&process.get_role());
        let shared =
            self.iter_slots().find(|&(other, slot)| slot.host_index == target.index && is_redundant_with(other));
        match (shared, process.get_role(), self.channel_history.get(&target.index)) {
            (Some((other, _)), ..) => Err(InvalidMove::SharedHost { host: target.name.clone(), process, other }),
            (_, Role::Channel(index), Some(&earlier_index)) if index != earlier_index => {
                Err(InvalidMove::SecondChannel { host: target.name.clone(), process, earlier_index })
            }
            _ => Ok(()),
        }
    }

    /// Restarts `process` on `target` with new keys.
    pub fn move_slot(&mut self, process: Process, target: &HostIdentity, port_row: usize) -> Result<(), InvalidMove> {
        self.validate_move(process, target)?;
        if let Role::Channel(index) = process.get_role() {
            self.channel_history.insert(self.get_slot(process).host_index, index);
        }
        self.slots[process.get_index()] = Slot { host_index: target.index, port_row, slot_version: self.version };
        self.add_host(target);
        Ok(())
    }

    /// Returns the key epoch, and the other one that the processes accept.
    pub fn get_key_epochs(&self) -> (u8, Option<u8>) {
        let alternate_epoch = match self.key_rotation {
            KeyRotation::Idle => None,
            KeyRotation::Announced => self.key_epoch.checked_add(1),
            KeyRotation::Switched => self.key_epoch.checked_sub(1),
        };
        (self.key_epoch, alternate_epoch)
    }

    /// Returns the first key epoch whose keys no process has got, or `None` if that exceeds 255.
    pub fn find_unused_key_epoch(&self) -> Option<u8> {
        self.key_epoch.checked_add(if self.key_rotation == KeyRotation::Announced { 2 } else { 1 })
    }

    /// Returns the generation of the authority from which the gateway's keys and the receipt keys of `key_epoch` derive.
    pub fn get_authority_generation(&self, key_epoch: u8) -> u8 {
        self.authority_generations.range(..=key_epoch).next_back().map_or(0, |(_, &generation)| generation)
    }

    pub fn get_signing_generation(&self) -> u8 {
        self.get_authority_generation(u8::MAX)
    }

    /// Takes the next of a rotation's three steps. None restarts a process. `key_epoch` must not exceed 255. A rotation that
    /// begins adopts `authority_generation`, if that is newer.
    pub fn advance_key_rotation(&mut self, authority_generation: u8) {
        if self.key_rotation == KeyRotation::Idle && authority_generation > self.get_signing_generation() {
            self.authority_generations.insert(self.key_epoch + 1, authority_generation);
        }
        (self.key_epoch, self.key_rotation) = match self.key_rotation {
            KeyRotation::Idle => (self.key_epoch, KeyRotation::Announced),
            KeyRotation::Announced => (self.key_epoch + 1, KeyRotation::Switched),
            KeyRotation::Switched => (self.key_epoch, KeyRotation::Idle),
        };
    }

    /// Gives `target` the replicas of host `source_index`. A later version must call [`Self::finish_replica_move`].
    pub fn begin_replica_move(&mut self, source_index: usize, target: &HostIdentity) -> Result<(), InvalidMove> {
        if self.leaving_replicas.is_some() {
            return Err(InvalidMove::ReplicasMoving);
        }
        if self.replicas.0.iter().any(|group| group.contains(&source_index) && group.contains(&target.index)) {
            return Err(InvalidMove::SharedReplicaHost { host: target.name.clone() });
        }
        self.leaving_replicas = Some(self.replicas.clone());
        let moved = self.replicas.0.iter_mut().flatten().filter(|host_index| **host_index == source_index);
        moved.for_each(|host_index| *host_index = target.index);
        self.add_host(target);
        Ok(())
    }

    /// Gives the replicas of the second group to the lanes' hosts. A later version must call [`Self::finish_replica_move`].
    pub fn begin_lane_replica_move(&mut self) {
        let [_, lane_hosts] = ReplicaHosts::from_slots(&self.slots, self.topology).0;
        self.leaving_replicas = Some(self.replicas.clone());
        self.replicas.0[1] = lane_hosts;
    }

    /// Changes the number of lanes. An added lane starts on the host of the first. No process of the aircraft may be running.
    pub fn set_topology(&mut self, topology: Topology) {
        let slot = Slot { slot_version: self.version, ..self.get_slot(Process::SURFACES) };
        for lane in topology.get_lanes().iter().filter(|&&lane| !self.topology.has_peer(lane)) {
            self.slots[lane.get_index()] = slot;
        }
        self.topology = topology;
        self.remove_unused_hosts();
    }

    /// The airframe's host must have reported `are_replicas_current` for the version that began the move, or a later one.
    pub fn finish_replica_move(&mut self) {
        self.leaving_replicas = None;
        self.remove_unused_hosts();
    }

    fn add_host(&mut self, host: &HostIdentity) {
        self.hosts.insert(host.index, host.clone());
        self.remove_unused_hosts();
    }

    fn remove_unused_hosts(&mut self) {
        let used = self.list_hosts();
        self.hosts.retain(|host_index, _| used.contains(host_index));
    }
}

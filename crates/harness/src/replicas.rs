//! The hosts that keep replicas of the airframe's checkpoint.

use std::mem::discriminant;
use std::rc::Rc;

use gerrow_device_store::{Membership, Quorums, Replica, ReplicaRequest};

use crate::checkpoint_disk::CheckpointDisk;
use crate::{DeviceMessage, Environment, HarnessNode, SurfaceRestart, World};

#[derive(Clone)]
pub(super) struct ReplicaHost {
    /// `None` while it is down.
    replica: Option<Replica>,
    disk: CheckpointDisk,
}

impl<N: HarnessNode> World<N> {
    /// Gives the airframe replicas, before the first step.
    pub fn place_replicas(&mut self, quorums: Quorums) {
        self.set_membership(quorums.into());
        self.start_surface(SurfaceRestart::Empty);
    }

    /// Changes the replicas of the airframe, now and for its later starts.
    pub fn replace_replicas(&mut self, membership: Membership, environment: &mut impl Environment) {
        self.set_membership(membership.clone());
        self.call_airframe(environment, |airframe, _| airframe.replace_membership(membership));
    }

    fn set_membership(&mut self, membership: Membership) {
        for host_index in membership.leaving.iter().chain([&membership.current]).flat_map(Quorums::list_hosts) {
            let host = ReplicaHost { replica: Some(Replica::new(None)), disk: CheckpointDisk::default() };
            self.devices.replicas.entry(host_index).or_insert(host);
        }
        self.devices.quorums = Rc::new(membership);
    }

    pub fn get_quorums(&self) -> &Quorums {
        &self.devices.quorums.current
    }

    /// The next start decides how it has stopped.
    pub fn stop_replica(&mut self, host_index: usize) {
        self.get_replica_host(host_index).replica = None;
    }

    /// Does nothing if it is running.
    pub fn start_replica(&mut self, host_index: usize, restart: SurfaceRestart) {
        let ReplicaHost { replica: replica @ None, disk } = self.get_replica_host(host_index) else { return };
        disk.apply_restart(restart);
        *replica = Some(Replica::new(disk.cached.clone()));
        self.devices.in_flight.retain(|(_, message)| {
            !matches!(*message, DeviceMessage::ReplicaRequest(index, _) | DeviceMessage::CheckpointSynced(Some(index)) if index == host_index)
        });
    }

    /// As on the wire, a message never overtakes another of its link.
    pub(super) fn send_replica_message(
        &mut self,
        host_index: usize,
        message: DeviceMessage,
        environment: &mut impl Environment,
    ) {
        let Some(delay_ns) = environment.draw_replica_delay_ns(self.now_ns, host_index) else { return };
        let is_on_link = |other: &DeviceMessage| {
            discriminant(other) == discriminant(&message)
                && matches!(*other, DeviceMessage::ReplicaRequest(index, _) | DeviceMessage::ReplicaReply(index, _) if index == host_index)
        };
        let last_ns =
            self.devices.in_flight.iter().rfind(|(_, other)| is_on_link(other)).map_or(0, |(time_ns, _)| *time_ns);
        self.devices.schedule_message(last_ns.max(self.now_ns + delay_ns), message);
    }

    pub(super) fn deliver_replica_request(
        &mut self,
        host_index: usize,
        request: ReplicaRequest,
        environment: &mut impl Environment,
    ) {
        let ReplicaHost { replica: Some(replica), disk } = self.get_replica_host(host_index) else { return };
        let (reply, write) = replica.handle_request(request);
        write.into_iter().for_each(|write| disk.queue_write(write));
        self.send_replica_message(host_index, DeviceMessage::ReplicaReply(host_index, reply), environment);
        self.start_checkpoint_write(Some(host_index), environment);
    }

    pub(super) fn finish_replica_fsync(&mut self, host_index: usize, environment: &mut impl Environment) {
        let ReplicaHost { replica: Some(replica), disk } = self.get_replica_host(host_index) else { return };
        let reply = replica.handle_synced(disk.finish_fsync().expect("an fsync is in progress").version);
        self.send_replica_message(host_index, DeviceMessage::ReplicaReply(host_index, reply), environment);
        self.start_checkpoint_write(Some(host_index), environment);
    }

    /// `replica_host` is `None` for the airframe's own disk.
    pub(super) fn start_checkpoint_write(&mut self, replica_host: Option<usize>, environment: &mut impl Environment) {
        let disk = match replica_host {
            Some(host_index) => &mut self.get_replica_host(host_index).disk,
            None => &mut self.devices.surface_host.disk,
        };
        if disk.start_write() {
            let end_ns =
                self.now_ns + self.devices.surface_host.fsync_ns + environment.draw_fsync_delay_ns(self.now_ns);
            self.devices.schedule_message(end_ns, DeviceMessage::CheckpointSynced(replica_host));
        }
    }

    fn get_replica_host(&mut self, host_index: usize) -> &mut ReplicaHost {
        self.devices.replicas.get_mut(&host_index).expect("host_index is that of a replica")
    }
}

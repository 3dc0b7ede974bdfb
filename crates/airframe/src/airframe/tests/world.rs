//! An airframe, its replicas, their disks and links, and a physics server, under virtual time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use gerrow_device_store::{DiskWrite, LocalCopies, Quorums, Replica, ReplicaReply, ReplicaRequest, Snapshot};
use gerrow_law::create_reference_law;
use gerrow_law::discrete::DiscreteReply;
use gerrow_law::surface::SurfaceReport;
use gerrow_physics::external::{PhysicsReply, PhysicsRequest};
use gerrow_physics::{BuiltInPhysics, ExternalPhysics, PhysicsOutput, PhysicsSetup};
use gerrow_record::{Event, Sequence};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::Value;

use super::server::{TestServer, get_levels};
use crate::{Airframe, AirframeAction, AirframeConfig, AnyPhysics, LastOutput};

pub const STEP_NS: i64 = 2_000_000;
pub const AIRFRAME_HOST: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Restart {
    /// Of the process alone, so the supervisor's memory and the page cache are kept.
    Process,
    /// The host stops in order, and is turned off.
    Orderly,
    KeptDisk,
    StaleDisk,
    EmptyDisk,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PhysicsKind {
    BuiltIn,
    External,
}

#[derive(Default)]
pub struct Host {
    /// `None` on the airframe's host, or while it is down.
    replica: Option<Replica>,
    pub shared: (Option<Arc<Snapshot>>, Option<LastOutput>),
    cached: Option<Arc<Snapshot>>,
    synced: Option<Arc<Snapshot>>,
    backup: Option<Arc<Snapshot>>,
    writes: VecDeque<DiskWrite>,
    pub is_disk_stalled: bool,
}

pub struct World {
    pub random: Xoshiro256PlusPlus,
    pub now_ns: i64,
    pub wall_clock_error_ns: i64,
    setup: Arc<PhysicsSetup>,
    quorums: Quorums,
    pub airframe: Option<Airframe>,
    pub hosts: BTreeMap<usize, Host>,
    requests: VecDeque<(usize, ReplicaRequest)>,
    replica_replies: VecDeque<(usize, ReplicaReply)>,
    /// Each link that drops everything, as its source and its destination.
    pub cuts: BTreeSet<(usize, usize)>,
    pub loss: f64,
    pub physics_kind: PhysicsKind,
    pub server: TestServer,
    /// The shares of the server's requests and of its replies that are lost. As many arrive again at any later time.
    pub server_loss: [f64; 2],
    /// How long each request takes to reach the server.
    pub request_delay_ns: i64,
    /// Each with the time of its arrival.
    queued_requests: VecDeque<(i64, PhysicsRequest)>,
    /// Whether the sensors have quantities to sample.
    pub has_quantities: bool,
    delayed_requests: Vec<PhysicsRequest>,
    delayed_replies: Vec<Value>,
    pub server_replies: VecDeque<Value>,
    pub replies: Vec<DiscreteReply>,
    pub reports: Vec<SurfaceReport>,
    /// Those about discrete effects, each with its time.
    pub events: Vec<(i64, Event)>,
    /// Each value that the throttle has had at the server.
    pub throttles: BTreeSet<u64>,
    /// Each effect that has shown in the built-in physics.
    built_in_effects: Vec<Sequence>,
}

impl World {
    /// Every host is down, with an empty disk.
    pub fn new(seed: u64, (channel_hosts, lane_hosts): ([usize; 3], &[usize]), physics_kind: PhysicsKind) -> Self {
        let find_replica = |&host: &usize| Some(host).filter(|&host| host != AIRFRAME_HOST);
        let quorums = Quorums([&channel_hosts, lane_hosts].map(|hosts| hosts.iter().map(find_replica).collect()));
        let hosts = quorums.list_hosts().into_iter().chain([AIRFRAME_HOST]).map(|host| (host, Host::default()));
        Self {
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            now_ns: 1_000_000_000,
            wall_clock_error_ns: 0,
            setup: PhysicsSetup::from_law(&*create_reference_law()),
            hosts: hosts.collect(),
            quorums,
            airframe: None,
            requests: VecDeque::new(),
            replica_replies: VecDeque::new(),
            cuts: BTreeSet::new(),
            loss: 0.0,
            physics_kind,
            server: TestServer::default(),
            server_loss: [0.0; 2],
            request_delay_ns: 0,
            queued_requests: VecDeque::new(),
            has_quantities: false,
            delayed_requests: Vec::new(),
            delayed_replies: Vec::new(),
            server_replies: VecDeque::new(),
            replies: Vec::new(),
            reports: Vec::new(),
            events: Vec::new(),
            throttles: BTreeSet::new(),
            built_in_effects: Vec::new(),
        }
    }

    pub fn list_hosts(&self) -> Vec<usize> {
        self.hosts.keys().copied().collect()
    }

    /// Returns each effect that has occurred, in order.
    pub fn get_effects(&self) -> &[Sequence] {
        if self.physics_kind == PhysicsKind::BuiltIn { &self.built_in_effects } else { &self.server.effects }
    }

    /// Returns the number of releases and whether the fuel is cut, unless no model is running.
    pub fn get_levels(&self) -> Option<(u64, bool)> {
        let mut log = self.server.log.clone();
        if self.physics_kind == PhysicsKind::BuiltIn {
            log = None;
            self.airframe
                .clone()?
                .call_physics(self.now_ns, |physics, _| log = Some(physics.as_physics().create_stored(false).effects));
        }
        log.as_ref().map(get_levels)
    }

    pub fn back_up_disks(&mut self) {
        self.hosts.values_mut().for_each(|host| host.backup = host.cached.clone());
    }

    pub fn stop_host(&mut self, index: usize, restart: Restart) {
        if (index, restart) == (AIRFRAME_HOST, Restart::Orderly) {
            self.call_airframe(Airframe::shut_down);
        }
        let host = self.hosts.get_mut(&index).unwrap();
        let last_write = std::mem::take(&mut host.writes).pop_back();
        host.replica = None;
        self.airframe.take_if(|_| index == AIRFRAME_HOST);
        host.synced = match restart {
            Restart::Process => return,
            Restart::Orderly => last_write.map(|write| write.snapshot).or(host.cached.take()),
            Restart::KeptDisk => host.synced.take(),
            Restart::StaleDisk => host.backup.clone(),
            Restart::EmptyDisk => None,
        };
        (host.shared, host.cached) = ((None, None), host.synced.clone());
    }

    pub fn stop_hosts(&mut self, restart: Restart) {
        self.list_hosts().into_iter().for_each(|index| self.stop_host(index, restart));
    }

    /// Does nothing if it is running. As on the wire, no replica's message to an earlier process reaches this one.
    pub fn start_host(&mut self, index: usize) {
        let host = self.hosts.get_mut(&index).unwrap();
        if index != AIRFRAME_HOST && host.replica.is_none() {
            self.requests.retain(|(destination, _)| *destination != index);
            host.replica = Some(Replica::new(host.cached.clone()));
        } else if index == AIRFRAME_HOST && self.airframe.is_none() {
            self.replica_replies.clear();
            let (retained_layout, quorums) =
                (gerrow_law::RetainedLayout::new(&self.setup.law).into(), self.quorums.clone().into());
            let config = AirframeConfig {
                lane_count: 1,
                retained_layout,
                quorums,
                boot: self.random.random(),
                checkpoint_phase: 0.0,
            };
            let physics = match self.physics_kind {
                PhysicsKind::BuiltIn => AnyPhysics::BuiltIn(BuiltInPhysics::new(self.setup.clone(), 1, 0).unwrap()),
                PhysicsKind::External => AnyPhysics::External(ExternalPhysics::new(self.setup.clone(), 1, 0).into()),
            };
            let local = LocalCopies { stored: host.cached.clone(), shared: host.shared.0.clone(), successor: None };
            self.airframe = Some(Airframe::new(config, physics, (local, host.shared.1), self.now_ns));
        }
    }

    pub fn start_hosts(&mut self) {
        self.list_hosts().into_iter().for_each(|index| self.start_host(index));
    }

    /// Delivers the messages of the last step, completes some writes, and gives the airframe a tick.
    pub fn advance_step(&mut self) {
        self.now_ns += STEP_NS;
        let requests = std::mem::take(&mut self.requests);
        self.deliver_server_messages();
        for (index, reply) in std::mem::take(&mut self.replica_replies) {
            if self.is_delivered(index, AIRFRAME_HOST) {
                self.call_airframe(|airframe, now_ns| airframe.handle_replica_reply(now_ns, index, reply));
            }
        }
        for (index, request) in requests {
            let (is_delivered, host) = (self.is_delivered(AIRFRAME_HOST, index), self.hosts.get_mut(&index).unwrap());
            if let Some(replica) = host.replica.as_mut().filter(|_| is_delivered) {
                let (reply, write) = replica.handle_request(request);
                self.replica_replies.push_back((index, reply));
                host.writes.extend(write);
            }
        }
        self.list_hosts().into_iter().for_each(|index| self.complete_write(index));
        let unix_time_us = (self.now_ns + self.wall_clock_error_ns) as u64 / 1000;
        self.call_airframe(|airframe, now_ns| airframe.handle_tick(now_ns, unix_time_us));
    }

    pub fn call_airframe(&mut self, call: impl FnOnce(&mut Airframe, i64)) {
        let (Some(airframe), mut actions) = (&mut self.airframe, Vec::new()) else { return };
        call(airframe, self.now_ns);
        loop {
            self.airframe.as_mut().unwrap().take_actions(&mut actions);
            if actions.is_empty() {
                return;
            }
            actions.drain(..).for_each(|action| self.perform_action(action));
        }
    }

    fn perform_action(&mut self, action: AirframeAction) {
        let host = self.hosts.get_mut(&AIRFRAME_HOST).unwrap();
        match action {
            AirframeAction::Store(write) => {
                host.shared.0 = Some(write.snapshot.clone());
                host.writes.extend((!write.snapshot.is_tentative).then_some(write));
            }
            AirframeAction::StoreLastOutput(output) => host.shared.1 = Some(output),
            AirframeAction::RequestReplica(index, request) => self.requests.push_back((index, request)),
            AirframeAction::PublishReport(report) => self.reports.push(*report),
            AirframeAction::Output(PhysicsOutput::Reply(_, reply)) => self.replies.push(reply),
            AirframeAction::Output(PhysicsOutput::Quantities(quantities)) => self.has_quantities = quantities.is_some(),
            AirframeAction::Output(PhysicsOutput::ServerRequest(request)) if self.request_delay_ns > 0 => {
                self.queued_requests.push_back((self.now_ns + self.request_delay_ns, *request))
            }
            AirframeAction::Output(PhysicsOutput::ServerRequest(request)) => self.serve_request(*request),
            AirframeAction::Output(PhysicsOutput::EffectStarted(actuator)) => {
                self.airframe.as_mut().unwrap().finish_effect(self.now_ns, actuator, false);
            }
            AirframeAction::Output(PhysicsOutput::Record { time_ns, event }) => {
                match event {
                    Event::EffectInherited { sequence, .. } if self.built_in_effects.contains(&sequence) => {}
                    Event::Effect { sequence, .. } | Event::EffectInherited { sequence, .. } => {
                        self.built_in_effects.push(sequence)
                    }
                    Event::EffectFailed { .. } => {}
                    _ => return,
                }
                self.events.push((time_ns, event));
            }
            _ => {}
        }
    }

    fn is_delivered(&mut self, source: usize, destination: usize) -> bool {
        !self.cuts.contains(&(source, destination)) && !self.random.random_bool(self.loss)
    }

    /// As in the device process, the writes that wait together become one.
    fn complete_write(&mut self, index: usize) {
        let host = self.hosts.get_mut(&index).unwrap();
        if host.is_disk_stalled || !self.random.random_bool(0.3) {
            return;
        }
        let is_synced = host.writes.iter().any(|write| write.is_synced);
        let Some(DiskWrite { snapshot, .. }) = std::mem::take(&mut host.writes).pop_back() else { return };
        host.cached = Some(snapshot.clone());
        if is_synced {
            host.synced = Some(snapshot.clone());
            match &mut host.replica {
                Some(replica) => self.replica_replies.push_back((index, replica.handle_synced(snapshot.version))),
                None => self.call_airframe(|airframe, now_ns| airframe.handle_synced(now_ns, &snapshot)),
            }
        }
    }

    fn serve_request(&mut self, request: PhysicsRequest) {
        let [request_loss, reply_loss] = self.server_loss;
        if !self.random.random_bool(request_loss) {
            let reply = self.server.answer_request(&request, self.now_ns);
            self.throttles.extend(self.server.controls.0.get("throttle").map(|&throttle| throttle as u64));
            self.delayed_replies.extend(self.random.random_bool(reply_loss % 1.0).then(|| reply.clone()));
            self.server_replies.extend((!self.random.random_bool(reply_loss)).then_some(reply));
        }
        self.delayed_requests.extend(self.random.random_bool(request_loss % 1.0).then_some(request));
    }

    fn deliver_server_messages(&mut self) {
        while self.queued_requests.front().is_some_and(|&(arrival_ns, _)| arrival_ns <= self.now_ns) {
            let (_, request) = self.queued_requests.pop_front().unwrap();
            self.serve_request(request);
        }
        // Each delayed datagram waits for a mean of 0.4 s.
        let index = self.random.random_range(0..200);
        if index < self.delayed_requests.len() {
            let request = self.delayed_requests.swap_remove(index);
            self.serve_request(request);
        }
        self.server_replies
            .extend((index < self.delayed_replies.len()).then(|| self.delayed_replies.swap_remove(index)));
        for reply in std::mem::take(&mut self.server_replies) {
            let reply = PhysicsReply::parse_datagram(reply.to_string().as_bytes(), &self.setup).unwrap().unwrap();
            self.call_airframe(|airframe, now_ns| {
                airframe.call_physics(now_ns, |physics, call| {
                    if let AnyPhysics::External(physics) = physics {
                        physics.handle_reply(&reply, call);
                    }
                })
            });
        }
    }
}

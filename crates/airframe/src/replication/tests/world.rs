//! An airframe, its replicas, their disks and links, and external physics, under virtual time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use gerrow_law::create_reference_law;
use gerrow_law::driver::{DiscreteReply, SurfaceReport};
use gerrow_record::{Event, Sequence};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value, json};

use super::super::*;
use super::level_checker::LevelChecker;
use crate::signals::{Discretes, Quantities};

pub const STEP_NS: i64 = 2_000_000;
pub const AIRFRAME_HOST: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Restart {
    /// Of the process alone, so the supervisor's memory and the page cache are kept.
    Process,
    KeptDisk,
    StaleDisk,
    EmptyDisk,
}

#[derive(Default)]
pub struct Host {
    /// `None` on the airframe's host, or while it is down.
    replica: Option<Replica>,
    pub shared: Option<Checkpoint>,
    cached: Option<Checkpoint>,
    synced: Option<Checkpoint>,
    backup: Option<Checkpoint>,
    writes: VecDeque<(Checkpoint, bool)>,
    pub is_disk_stalled: bool,
}

/// Follows docs/airframe.md.
#[derive(Default)]
pub struct Physics {
    pub session: u64,
    pub step: u64,
    effect_count: u64,
    pub failed_effect: Option<u64>,
    has_last_failed: bool,
    /// Whether it fails every new effect.
    pub fails_effects: bool,
    /// Whether `failed_effect` outlasts a later effect.
    pub keeps_failed_effect: bool,
    /// The boots whose levels this model has taken, and the `effect_count` of the first levels.
    pub boots: BTreeSet<u64>,
    pub first_effect_count: Option<u64>,
    pub release_count: u64,
    pub is_fuel_cut: bool,
    /// The sequence number of each effect that has occurred.
    pub effects: Vec<Sequence>,
    /// The index in `effects` of the first one on this model.
    pub first_effect_index: usize,
    /// Each value that the throttle has had.
    pub throttles: BTreeSet<u64>,
    /// Whether the last request had the safe output.
    pub is_safe: bool,
}

impl Physics {
    pub fn restart_server(&mut self) {
        (self.step, self.effect_count, self.failed_effect, self.has_last_failed) = <_>::default();
        (self.release_count, self.is_fuel_cut, self.boots, self.first_effect_count) = <_>::default();
        self.first_effect_index = self.effects.len();
    }
}

pub struct World {
    pub random: Xoshiro256PlusPlus,
    pub now_ns: i64,
    pub wall_clock_error_ns: i64,
    running_ns: i64,
    quorums: Quorums,
    pub airframe: Option<ReplicatedAirframe>,
    pub hosts: BTreeMap<usize, Host>,
    requests: VecDeque<(usize, ReplicaRequest)>,
    replica_replies: VecDeque<(usize, ReplicaReply)>,
    /// Each link that drops everything, as its source and its destination.
    pub cuts: BTreeSet<(usize, usize)>,
    pub actuator_host: usize,
    pub loss: f64,
    pub physics_loss: f64,
    pub has_external_physics: bool,
    /// Whether the physics' replies have the optional key `applied_effects`.
    pub has_applied_effects: bool,
    pub physics: Physics,
    pub physics_replies: VecDeque<Value>,
    last_started: Sequence,
    checker: LevelChecker,
    pub replies: Vec<DiscreteReply>,
    pub reports: Vec<SurfaceReport>,
}

impl World {
    /// Every host is down, with an empty disk.
    pub fn new(seed: u64, channel_hosts: [usize; 3], lane_hosts: &[usize]) -> Self {
        let find_replica = |&host: &usize| Some(host).filter(|&host| host != AIRFRAME_HOST);
        let quorums = Quorums([&channel_hosts, lane_hosts].map(|hosts| hosts.iter().map(find_replica).collect()));
        Self {
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            now_ns: 1_000_000_000,
            wall_clock_error_ns: 0,
            running_ns: 0,
            hosts: quorums
                .list_hosts()
                .into_iter()
                .chain([AIRFRAME_HOST])
                .map(|host| (host, Host::default()))
                .collect(),
            quorums,
            airframe: None,
            requests: VecDeque::new(),
            replica_replies: VecDeque::new(),
            cuts: BTreeSet::new(),
            actuator_host: AIRFRAME_HOST,
            loss: 0.0,
            physics_loss: 0.0,
            has_external_physics: true,
            has_applied_effects: false,
            physics: Physics::default(),
            physics_replies: VecDeque::new(),
            last_started: Sequence(0),
            checker: LevelChecker::default(),
            replies: Vec::new(),
            reports: Vec::new(),
        }
    }

    pub fn list_hosts(&self) -> Vec<usize> {
        self.hosts.keys().copied().collect()
    }

    pub fn back_up_disks(&mut self) {
        self.hosts.values_mut().for_each(|host| host.backup = host.cached.clone());
    }

    pub fn stop_host(&mut self, index: usize, restart: Restart) {
        let host = self.hosts.get_mut(&index).unwrap();
        (host.replica, host.writes) = (None, VecDeque::new());
        self.airframe.take_if(|_| index == AIRFRAME_HOST);
        host.synced = match restart {
            Restart::Process => return,
            Restart::KeptDisk => host.synced.take(),
            Restart::StaleDisk => host.backup.clone(),
            Restart::EmptyDisk => None,
        };
        (host.shared, host.cached) = (None, host.synced.clone());
    }

    /// Stops the host in order, with its actuators, and turns it off.
    pub fn shut_down_host(&mut self, index: usize) {
        let actuators = if index == self.actuator_host { ProcessSet::ACTUATORS } else { ProcessSet::default() };
        if index == AIRFRAME_HOST {
            self.call_airframe(|airframe, time, actions| airframe.store_final(actuators, time, actions));
        }
        let host = self.hosts.get_mut(&index).unwrap();
        let copy = host.replica.as_ref().and_then(|replica| replica.create_final_copy(actuators));
        self.replica_replies.extend(copy.clone().map(|copy| (index, ReplicaReply::from_final_copy(copy))));
        host.synced = copy.map(|copy| *copy).or(host.shared.clone()).or(host.cached.clone());
        self.stop_host(index, Restart::KeptDisk);
    }

    /// Does nothing if it is running. As on the wire, no message to an earlier process reaches this one.
    pub fn start_host(&mut self, index: usize) {
        let (host, law) = (self.hosts.get_mut(&index).unwrap(), create_reference_law());
        if index != AIRFRAME_HOST && host.replica.is_none() {
            self.requests.retain(|(destination, _)| *destination != index);
            host.replica = Some(Replica::new(host.cached.clone()));
        } else if index == AIRFRAME_HOST && self.airframe.is_none() {
            (self.replica_replies, self.physics_replies) = <_>::default();
            let setup = AirframeSetup {
                lane_count: 1,
                safe_controls: <_>::default(),
                external: self
                    .has_external_physics
                    .then(|| ExternalPhysics::new(0, law.get_description().initial_setpoints)),
                quorums: self.quorums.clone(),
                boot: self.random.random(),
            };
            let local = LocalCopies { stored: host.cached.clone(), shared: host.shared.clone(), successor: None };
            (self.checker.boot, self.checker.received_copies) = (setup.boot, BTreeMap::new());
            self.checker.merged_copies = host.cached.iter().chain(&host.shared).cloned().collect();
            let initial = Checkpoint::create_initial(law.get_description(), 1, 0);
            let initial = Checkpoint { session: self.random.random(), ..initial };
            self.airframe = Some(ReplicatedAirframe::new(setup, local, initial));
        }
    }

    pub fn start_hosts(&mut self) {
        self.list_hosts().into_iter().for_each(|index| self.start_host(index));
    }

    /// Delivers the messages of the last step, completes some writes, and gives the airframe a tick.
    pub fn advance_step(&mut self) {
        self.now_ns += STEP_NS;
        self.running_ns +=
            if self.airframe.as_ref().is_some_and(|airframe| airframe.is_stalled()) { 0 } else { STEP_NS };
        let requests = std::mem::take(&mut self.requests);
        for reply in std::mem::take(&mut self.physics_replies) {
            let reply = serde_json::from_value(reply).unwrap();
            self.call_airframe(|airframe, time, actions| airframe.handle_physics_reply(&reply, time, actions));
        }
        for (index, reply) in std::mem::take(&mut self.replica_replies) {
            if self.is_delivered(index, AIRFRAME_HOST) {
                if let ReplicaReply::State { boot, checkpoint, .. } = &reply
                    && *boot == self.checker.boot
                {
                    self.checker.received_copies.insert(index, checkpoint.as_deref().cloned());
                }
                self.call_airframe(|airframe, time, actions| {
                    airframe.handle_replica_reply((index, reply), time, actions)
                });
            }
        }
        for (index, request) in requests {
            let (is_delivered, host) = (self.is_delivered(AIRFRAME_HOST, index), self.hosts.get_mut(&index).unwrap());
            if let Some(replica) = host.replica.as_mut().filter(|_| is_delivered) {
                let (reply, write) = replica.handle_request(request);
                self.replica_replies.push_back((index, reply));
                host.writes.extend(write.map(|(checkpoint, is_synced)| (*checkpoint, is_synced)));
            }
        }
        self.list_hosts().into_iter().for_each(|index| self.complete_write(index));
        let unix_time_us = (self.now_ns + self.wall_clock_error_ns) as u64 / 1000;
        self.call_airframe(|airframe, time, actions| airframe.handle_tick(time, unix_time_us, actions));
    }

    pub fn call_airframe(&mut self, call: impl FnOnce(&mut ReplicatedAirframe, DeviceTime, &mut Vec<AirframeAction>)) {
        let (Some(airframe), mut actions) = (&mut self.airframe, Vec::new()) else { return };
        call(airframe, DeviceTime { host_ns: self.now_ns, running_ns: self.running_ns }, &mut actions);
        for action in &actions {
            if let AirframeAction::Record(Event::Effect { sequence, action, .. }) = action {
                self.checker.started_effects.insert(*sequence, (*action, self.checker.boot));
                self.last_started = *sequence;
            }
        }
        for action in actions {
            match action {
                AirframeAction::Store { checkpoint, is_synced, .. } => {
                    let host = self.hosts.get_mut(&AIRFRAME_HOST).unwrap();
                    host.shared = Some(*checkpoint.clone());
                    host.writes.extend((!checkpoint.is_tentative).then_some((*checkpoint, is_synced)));
                }
                AirframeAction::StoreLastOutput(output) => {
                    output.update_checkpoint(self.hosts.get_mut(&AIRFRAME_HOST).unwrap().shared.as_mut().unwrap());
                }
                AirframeAction::RequestReplica(index, request) => {
                    if matches!(request, ReplicaRequest::Write { .. }) {
                        self.checker.merged_copies.extend(self.checker.received_copies.remove(&index).flatten());
                    }
                    self.requests.push_back((index, request));
                }
                AirframeAction::RequestPhysics(request) => self.serve_physics(&json!(request)),
                AirframeAction::Reply(_, reply) => self.replies.push(reply),
                AirframeAction::PublishReport(report) => self.reports.push(*report),
                _ => {}
            }
        }
    }

    fn is_delivered(&mut self, source: usize, destination: usize) -> bool {
        !self.cuts.contains(&(source, destination)) && !self.random.random_bool(self.loss)
    }

    fn complete_write(&mut self, index: usize) {
        let host = self.hosts.get_mut(&index).unwrap();
        let is_due = !host.is_disk_stalled && self.random.random_bool(0.3);
        let Some((checkpoint, is_synced)) = host.writes.pop_front_if(|_| is_due) else { return };
        host.cached = Some(checkpoint.clone());
        if is_synced {
            host.synced = Some(checkpoint.clone());
            match &mut host.replica {
                Some(replica) => self.replica_replies.push_back((index, replica.handle_synced(checkpoint.version))),
                None => {
                    self.call_airframe(|airframe, time, actions| airframe.handle_synced(&checkpoint, time, actions))
                }
            }
        }
    }

    fn serve_physics(&mut self, request: &Value) {
        if self.random.random_bool(self.physics_loss) {
            return;
        }
        let (physics, clock_s) = (&mut self.physics, self.now_ns as f64 / 1e9);
        let get_number = |key: &str| request[key].as_u64().unwrap();
        let is_late = |key: &str| request[key].as_f64().is_some_and(|deadline_s| clock_s >= deadline_s);
        if physics.session != get_number("session") {
            physics.restart_server();
            physics.session = get_number("session");
        }
        if get_number("step") > physics.step && !is_late("deadline_s") {
            let is_unconfirmed = request.get("effect_deadline_s").is_some();
            let levels = (get_number("release_count"), request["is_fuel_cut"] == true);
            if self.has_applied_effects && !is_unconfirmed {
                self.checker.check_levels(levels, physics, self.hosts[&AIRFRAME_HOST].shared.as_ref().unwrap());
            }
            (physics.step, physics.is_safe) = (get_number("step"), request.get("deadline_s").is_none());
            physics.throttles.insert(request["controls"]["throttle"].as_f64().unwrap() as u64);
            if std::mem::replace(&mut physics.effect_count, get_number("effect_count")) != physics.effect_count {
                let has_failed = is_late("effect_deadline_s") || is_unconfirmed && physics.fails_effects;
                let earlier_failure = physics.failed_effect.filter(|_| physics.keeps_failed_effect);
                physics.failed_effect = has_failed.then_some(physics.effect_count).or(earlier_failure);
                physics.has_last_failed = has_failed;
                physics.effects.extend((is_unconfirmed && !has_failed).then_some(self.last_started));
            }
            if !is_unconfirmed || !physics.has_last_failed {
                (physics.release_count, physics.is_fuel_cut) = levels;
                physics.boots.insert(self.checker.boot);
                physics.first_effect_count.get_or_insert(physics.effect_count);
            }
        }
        let Physics { effect_count, release_count, is_fuel_cut, .. } = *physics;
        let has_levels = physics.first_effect_count.is_some();
        let applied_effects =
            (self.has_applied_effects && has_levels).then_some(Discretes { effect_count, release_count, is_fuel_cut });
        self.physics_replies.push_back(json!({
            "version": 1, "session": physics.session, "step": physics.step, "clock_s": clock_s,
            "failed_effect": physics.failed_effect, "quantities": Quantities::default(),
            "applied_effects": applied_effects,
        }));
    }
}

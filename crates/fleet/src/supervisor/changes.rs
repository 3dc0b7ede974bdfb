//! Converges the host's processes to the newest configurations.
//!
//! A process whose slot stays gets the new keys and routes, which cuts off any peer that has moved. One whose slot has left
//! is stopped, and a new slot is started. None of these waits for another host.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddrV4;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use gerrow_airframe::AirframeLink;
use gerrow_configuration::AircraftReport;
use gerrow_record::{Event, Frame, Process};
use gerrow_runtime::bind_socket;
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::process::reap_child;
use rustix::process::Signal;

use super::collector::Source;
use super::gossip::{Contacts, Gossip, push_configurations};
use super::log::log_warning;
use super::plan::{MAX_UPDATE_AIRCRAFT_COUNT, Plan, RELAY_IDS};
use super::releases::ReleaseStore;
use super::store::ConfigurationStore;
use super::{Child, Supervisor};
use crate::ProcessId;

/// How long a process whose slot has left has after SIGTERM until SIGKILL.
const LEAVE_TIMEOUT: Duration = Duration::from_millis(500);
/// From the stop of a process until the start of its successor on the same host. The other hosts get the new keys meanwhile:
/// a sensor and a channel that both reach only some peers can cost a frame.
const SUCCESSOR_DELAY: Duration = Duration::from_millis(300);
const RECORD_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct Changes {
    pub store: Arc<ConfigurationStore>,
    pub releases: Arc<ReleaseStore>,
    pub gossip: Gossip,
    /// The aircraft whose installed configuration the plan doesn't follow yet.
    unplanned_aircraft: BTreeSet<u32>,
    /// The aircraft whose report can still change.
    converging_aircraft: BTreeSet<u32>,
    /// The processes that are being stopped, each with the time of its SIGKILL.
    leaving: Vec<(ProcessId, Child, Instant)>,
    /// The lanes whose slot may have been elsewhere, in a configuration that this host has skipped.
    returning_lanes: BTreeSet<ProcessId>,
    /// Each with the earliest time of its start.
    unstarted: BTreeMap<ProcessId, Instant>,
    updates: BTreeMap<ProcessId, PendingUpdate>,
    /// When every slot that differs from the base layout is recorded again.
    next_record_time: Instant,
}

/// The aircraft whose current keys and routes a process lacks.
#[derive(Default)]
struct PendingUpdate {
    /// In its mailbox.
    posted: Vec<u32>,
    unposted: BTreeSet<u32>,
}

/// Returns whether a lane's flight record is further behind its clock than that of a running lane.
fn has_unmarked_frames(lane: &Child) -> bool {
    let progress = lane.ring.get_progress();
    let frame = progress.clock_offset_ns.map(|offset_ns| Frame::from_time_ns(read_monotonic_ns() + offset_ns));
    progress.last_recorded_frame.zip(frame).is_some_and(|(last_frame, frame)| last_frame + 2 < frame)
}

impl Changes {
    pub fn new(store: Arc<ConfigurationStore>, releases: Arc<ReleaseStore>) -> Self {
        Self {
            store,
            releases,
            gossip: Gossip::default(),
            unplanned_aircraft: BTreeSet::new(),
            converging_aircraft: BTreeSet::new(),
            leaving: Vec::new(),
            returning_lanes: BTreeSet::new(),
            unstarted: BTreeMap::new(),
            updates: BTreeMap::new(),
            next_record_time: Instant::now(),
        }
    }

    /// A launch has the current keys and routes.
    pub fn handle_start(&mut self, id: ProcessId) {
        self.unstarted.remove(&id);
        self.updates.remove(&id);
        self.converging_aircraft.extend((!RELAY_IDS.contains(&id)).then_some(id.aircraft));
    }

    pub fn kill_leaving_processes(&self) {
        self.leaving.iter().for_each(|(_, child, _)| child.send_signal(Signal::KILL));
    }

    fn post_updates(&mut self, plan: &Plan) {
        self.updates.retain(|&id, PendingUpdate { posted, unposted }| {
            let Some(memory) = plan.processes.get(&id) else { return false };
            if !memory.updates.has_update() {
                posted.clear();
            }
            let batch = Vec::from_iter(
                std::iter::from_fn(|| unposted.pop_first()).take(MAX_UPDATE_AIRCRAFT_COUNT - posted.len()),
            );
            if !batch.is_empty() {
                posted.retain(|aircraft| !batch.contains(aircraft));
                posted.extend(batch);
                (plan.post_update(id, posted)).unwrap_or_else(|error| {
                    log_warning(format_args!("warning: cannot give {id} its new keys: {error}"))
                });
            }
            !posted.is_empty()
        });
    }

    /// Passes the move of a sensor from this host's channel to the hosts of the other channels that stay. Channels disagree
    /// while only some of them hear the old sensor, and the gateway's deliveries can be seconds apart.
    fn share_sensor_moves(&self, plan: &Plan, moved: &[ProcessId]) {
        let (fleet, own_index) = (&plan.addresses.fleet, plan.config.host_index);
        let mut by_host = BTreeMap::<usize, Vec<_>>::new();
        for &ProcessId { aircraft, .. } in moved.iter().filter(|id| Process::SENSORS.contains(&id.process)) {
            let channels = Process::CHANNELS.map(|process| ProcessId { aircraft, process });
            let mut hosts =
                BTreeSet::from_iter(channels.iter().filter(|id| !moved.contains(id)).map(|&id| fleet.get_host(id)));
            if let (true, Some(configuration)) = (hosts.remove(&own_index), fleet.get_configuration(aircraft)) {
                hosts
                    .into_iter()
                    .for_each(|index| by_host.entry(index).or_default().push(configuration.get_signed().clone()));
            }
        }
        for (host_index, configurations) in by_host {
            let address =
                SocketAddrV4::new(plan.addresses.get_host_address(host_index), plan.config.fleet.get_status_port());
            push_configurations(self.store.clone(), address, configurations);
        }
    }

    fn update_contacts(&self, plan: &Plan, aircraft: u32, status_port: u16) {
        let (fleet, own_index) = (&plan.addresses.fleet, plan.config.host_index);
        let sides =
            [fleet.list_configured_hosts(aircraft), fleet.get_gateway(aircraft).host_indexes.iter().copied().collect()];
        // The key files have the base layout.
        let is_far_dependent = !sides[1].contains(&own_index) && fleet.get_configuration(aircraft).is_some();
        let (near, far): (Vec<_>, Vec<_>) = sides.into_iter().partition(|side| side.contains(&own_index));
        let list_addresses = |sides: Vec<BTreeSet<usize>>| {
            let others = sides.into_iter().flatten().filter(|&host_index| host_index != own_index);
            others
                .map(|host_index| SocketAddrV4::new(plan.addresses.get_host_address(host_index), status_port))
                .collect()
        };
        let contacts = (!near.is_empty()).then(|| Contacts {
            near: list_addresses(near),
            far: list_addresses(far),
            is_far_dependent,
        });
        self.gossip.set_contacts(aircraft, contacts);
    }
}

impl Supervisor {
    fn get_changes(&mut self) -> &mut Changes {
        self.changes.as_mut().expect("only a host with credentials gets a configuration")
    }

    /// Each of `unstarted` starts once its release is loaded.
    pub(super) fn start_changes(&mut self, unstarted: Vec<ProcessId>) -> io::Result<()> {
        self.retain_releases();
        let Some(changes) = &mut self.changes else { return Ok(()) };
        changes.unstarted.extend(unstarted.into_iter().map(|id| (id, Instant::now())));
        let (fleet, status_port) = (&self.plan.addresses.fleet, self.plan.config.fleet.get_status_port());
        fleet.iter_aircraft().for_each(|aircraft| changes.update_contacts(&self.plan, aircraft, status_port));
        changes
            .converging_aircraft
            .extend(fleet.iter_aircraft().filter(|&aircraft| fleet.get_configuration(aircraft).is_some()));
        changes.gossip.start_thread(changes.store.clone())
    }

    /// Installs the configurations that have arrived, and continues earlier ones. It never waits for a process or a disk.
    /// Returns the processes that have a new slot, on any host.
    pub fn apply_changes(&mut self) -> Vec<ProcessId> {
        let Some(changes) = &mut self.changes else { return Vec::new() };
        let mut moved = Vec::new();
        for configuration in changes.store.take_arrivals() {
            let (aircraft, fleet) = (configuration.aircraft, &self.plan.addresses.fleet);
            let slots = configuration.iter_slots().map(|(process, slot)| (ProcessId { aircraft, process }, slot));
            let next_version = fleet.get_configuration(aircraft).map_or(0, |installed| installed.version) + 1;
            for (id, slot) in slots.filter(|&(id, slot)| slot.slot_version > fleet.get_slot_version(id)) {
                moved.push(id);
                if id.process.get_lane().is_some()
                    && slot.slot_version > next_version
                    && self.children.contains_key(&id)
                {
                    changes.returning_lanes.insert(id);
                }
            }
            changes.unplanned_aircraft.insert(aircraft);
            self.plan.addresses.fleet.install_configuration(configuration);
        }
        changes.share_sensor_moves(&self.plan, &moved);
        let mut failures = BTreeMap::new();
        let unplanned = std::mem::take(&mut changes.unplanned_aircraft);
        self.record_moves(&moved);
        let has_news = !unplanned.is_empty();
        let status_port = unplanned.first().map(|_| self.plan.config.fleet.get_status_port());
        if let Some(Err(error)) = status_port.map(|_| self.plan.place_gateways()) {
            failures
                .extend(unplanned.iter().map(|&aircraft| (aircraft, format!("cannot start the gateway: {error:#}"))));
            self.get_changes().unplanned_aircraft.extend(&unplanned);
        }
        for (aircraft, status_port) in unplanned.into_iter().zip(status_port.into_iter().cycle()) {
            if let Err(error) = self.plan.replan_aircraft(aircraft) {
                failures.insert(aircraft, format!("cannot allocate shared memory: {error}"));
                self.get_changes().unplanned_aircraft.insert(aircraft);
            }
            self.changes.iter().for_each(|changes| changes.update_contacts(&self.plan, aircraft, status_port));
            self.follow_plan(aircraft);
        }
        if has_news {
            self.retain_releases();
            if let Err(error) = self.update_promoter() {
                log_warning(format_args!("warning: cannot start a core's scheduling thread: {error}"));
            }
        }
        self.changes.iter_mut().for_each(|changes| changes.post_updates(&self.plan));
        self.reap_leaving_processes();
        self.start_arrived_processes(&mut failures);
        self.publish_reports(failures);
        moved
    }

    /// Records the slots of `moved`. It repeats all of this host's aircraft from time to time, since old segments expire.
    fn record_moves(&mut self, moved: &[ProcessId]) {
        let mut ids = moved.to_vec();
        if self.get_changes().next_record_time <= Instant::now() {
            self.get_changes().next_record_time = Instant::now() + RECORD_INTERVAL;
            self.record_laws();
            let fleet = self.get_fleet();
            for aircraft in fleet.list_aircraft(self.plan.config.host_index) {
                let slots = fleet.get_configuration(aircraft).into_iter().flat_map(|current| current.iter_slots());
                ids.extend(
                    slots.filter(|(_, slot)| slot.slot_version > 0).map(|(process, _)| ProcessId { aircraft, process }),
                );
            }
        }
        for id in ids {
            let (host, slot_version) = (self.get_fleet().get_host(id) as u32, self.get_fleet().get_slot_version(id));
            let event = Event::Moved { subject: id.process, host, slot_version };
            self.get_event_sender().record_event(id.aircraft, Process::RUNNER, read_monotonic_ns(), event);
        }
    }

    /// Makes the aircraft's children those of the plan.
    fn follow_plan(&mut self, aircraft: u32) {
        let gateways = Vec::from_iter(self.plan.iter_gateway_ids());
        let onboard = self.get_fleet().topology.iter_onboard().map(|process| ProcessId { aircraft, process });
        for id in onboard.chain(gateways.clone()).chain(RELAY_IDS).chain(self.plan.device_process_id) {
            let planned = self.plan.processes.get(&id).map(Child::new);
            let is_kept = (self.children.get(&id).zip(planned.as_ref()))
                .is_some_and(|(running, planned)| Arc::ptr_eq(&running.allocation, &planned.allocation));
            if is_kept {
                self.get_changes().updates.entry(id).or_default().unposted.insert(aircraft);
                continue;
            }
            let start_delay = if self.get_pid(id).is_some() { SUCCESSOR_DELAY } else { Duration::ZERO };
            if let Some(child) = self.children.remove(&id) {
                log_warning(format_args!("{id} leaves this host."));
                // P4: at an orderly exit it would mark the frames of a pause, which a lane on another host has applied.
                let is_superseded = match planned {
                    Some(_) => self.get_changes().returning_lanes.contains(&id),
                    None => id.process.get_lane().is_some() && has_unmarked_frames(&child),
                };
                let exit_signal = if is_superseded { Signal::KILL } else { Signal::TERM };
                [exit_signal, Signal::CONT].into_iter().for_each(|signal| child.send_signal(signal));
                child.pid.get_pid().and_then(|pid| self.owners.remove(&pid));
                self.get_changes().unstarted.remove(&id);
                self.get_changes().leaving.push((id, child, Instant::now() + LEAVE_TIMEOUT));
            }
            if let Some(child) = planned {
                log_warning(format_args!("{id} comes to this host."));
                self.children.insert(id, child);
                self.add_source(id);
                self.get_changes().unstarted.insert(id, Instant::now() + start_delay);
            }
        }
        for id in self
            .plan
            .device_process_id
            .into_iter()
            .chain(gateways.into_iter().filter(|id| self.plan.processes.contains_key(id)))
        {
            let mut sources = self.sources.lock().expect("no holder panics");
            let is_own =
                |source: &Source| id.process == Process::AIRFRAME || source.aircraft.first() == Some(&id.aircraft);
            for source in sources.iter_mut().filter(|source| source.process == id.process && is_own(source)) {
                if id.process == Process::AIRFRAME || !source.aircraft.contains(&aircraft) {
                    source.aircraft = self.plan.list_recorded_aircraft(id);
                }
            }
        }
        self.get_changes().converging_aircraft.insert(aircraft);
    }

    fn reap_leaving_processes(&mut self) {
        let Some(changes) = &mut self.changes else { return };
        changes.leaving.retain(|(id, child, kill_time)| {
            if let Some(exit) = child.pid.get_pid().and_then(reap_child) {
                child.pid.set_pid(None);
                let is_returning = changes.returning_lanes.remove(id);
                self.children
                    .get(id)
                    .filter(|_| !is_returning)
                    .inspect(|successor| successor.ring.inherit_recorded_frame(&child.ring));
                self.reaped_cpu_time.add_time(id.process, exit.cpu_time_ns);
            } else if Instant::now() >= *kill_time {
                child.send_signal(Signal::KILL);
            }
            child.pid.get_pid().is_some()
        });
    }

    /// A process waits until its ports and its data directory are free, and its release is loaded.
    fn start_arrived_processes(&mut self, failures: &mut BTreeMap<u32, String>) {
        let (Some(changes), mut ready) = (&self.changes, Vec::new()) else { return };
        let is_free = |&id: &ProcessId| changes.leaving.iter().all(|(leaving, ..)| *leaving != id);
        let due = changes.unstarted.iter().filter(|(_, start_time)| **start_time <= Instant::now()).map(|(&id, _)| id);
        for id in due.filter(is_free).filter(|&id| self.find_executable(id).is_ok()) {
            let endpoint =
                id.process.is_onboard().then(|| self.plan.addresses.get_endpoint(id, self.plan.config.host_index));
            let mut addresses = endpoint.into_iter().flat_map(|endpoint| [endpoint.prompt, endpoint.background]);
            match addresses.try_for_each(|address| bind_socket(address).map(drop)) {
                Ok(()) => ready.push(id),
                Err(_) if changes.leaving.iter().any(|(leaving, ..)| leaving.process == id.process) => {}
                Err(error) => _ = failures.insert(id.aircraft, format!("cannot start {id}: {error:#}")),
            }
        }
        ready
            .iter()
            .filter(|id| id.process.is_onboard())
            .for_each(|id| changes.gossip.announce_configuration(id.aircraft));
        if !ready.is_empty()
            && let Err(error) = self.spawn_processes(&ready)
        {
            let failed = ready.into_iter().filter(|&id| self.get_pid(id).is_none());
            failures.extend(failed.map(|id| (id.aircraft, format!("{error:#}"))));
        }
    }

    fn publish_reports(&mut self, mut failures: BTreeMap<u32, String>) {
        for aircraft in std::mem::take(&mut self.get_changes().converging_aircraft) {
            let (fleet, is_running) =
                (self.get_fleet(), |&process: &Process| self.get_pid(ProcessId { aircraft, process }).is_some());
            let configuration = fleet.get_configuration(aircraft);
            let version = configuration.map_or(0, |configuration| configuration.version);
            let is_replicating = configuration.is_some_and(|configuration| configuration.leaving_replicas.is_some())
                && fleet.is_on_host(ProcessId { aircraft, process: Process::AIRFRAME }, self.plan.config.host_index)
                && (self.plan.links.get(&aircraft))
                    .is_some_and(|link| AirframeLink::new(link.memory.clone()).get_replicated_version() < version);
            let running = fleet.topology.iter_onboard().filter(is_running).collect();
            let own_generation =
                self.plan.config.keys.gateway_keys.as_ref().map(|keys| keys.authority.get_generation());
            if configuration.zip(own_generation).is_some_and(|(current, own)| own < current.get_signing_generation()) {
                static WARNING: Once = Once::new();
                WARNING.call_once(|| log_warning(format_args!(
                    "warning: this host's key file predates `gerrow keygen --rotate-authority`, so its gateway can't reach \
                     its aircraft; install its current key file"
                )));
            }
            let missing_release = self.request_releases(aircraft);
            let (failure, changes) = (failures.remove(&aircraft), self.get_changes());
            if is_replicating
                || failure.is_some()
                || missing_release.is_some()
                || changes.unstarted.keys().any(|id| id.aircraft == aircraft)
            {
                changes.converging_aircraft.insert(aircraft);
            }
            changes.store.set_report(AircraftReport {
                aircraft,
                version,
                running,
                are_replicas_current: !is_replicating,
                failure,
                missing_release,
                authority_generation: None,
            });
        }
    }
}

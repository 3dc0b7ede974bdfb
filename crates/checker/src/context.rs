//! What every clause needs: the flight's conditions, the impairments, and the report to write to.

use gerrow_law::{Envelope, SettingWords};
use gerrow_record::{
    Conditions, Event, FRAME_NS, FlightKind, Frame, LinkQuality, Manifest, Process, ProcessSet, RecordedEvent, Topology,
};

use crate::impairments::{Impairments, Kind, Span};
use crate::tables::Tables;
use crate::{Difference, Promise, Report, Violation};

/// What the record has said about the host of one process.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Slot {
    /// The manifest names no host for it.
    Unplaced,
    Base,
    Moved {
        slot_version: u64,
        /// The host on which it last started, if that was after an earlier move.
        previous_host: Option<u32>,
    },
    /// It has moved, and started on its new host.
    Replaced {
        slot_version: u64,
    },
}

const MAX_LOSS: f64 = 0.01;
/// The slowest supported ground link.
const MIN_RATE_KBIT_S: f64 = 22.0;
const MAX_FSYNC_MS: f64 = 20.0;
/// A frame takes four hops, so a slower bus does not connect the processes.
pub const MAX_BUS_DELAY_MS: f64 = 4.0;
/// What a command's life must allow for resends, on top of two round trips.
const MIN_TTL_MARGIN_MS: f64 = 1000.0;
/// One broken aircraft must not fill the report's list.
const MAX_LISTED_VIOLATIONS: u64 = 5;

#[derive(Clone)]
pub struct Context {
    pub aircraft: u32,
    pub kind: FlightKind,
    pub conditions: Conditions,
    pub topology: Topology,
    pub envelope: Envelope,
    pub initial_settings: SettingWords,
    pub tables: Tables,
    /// A user's devices, and those of version 1, write nothing, so the actuators' own events stand for theirs.
    pub has_devices: bool,
    /// From version 3 on, the surface decides the history, and only a reset in a new epoch ends its safe output.
    pub has_epochs: bool,
    /// Up to version 4, a gateway that had lost its journal used the positions of its commands again.
    pub may_repeat_positions: bool,
    /// In version 1, a restart of the lane made the first controller the active one.
    pub restart_resets_controller: bool,
    /// In a version 1 record a reset starts from its parent's output, and is optional after the safe state.
    pub resets_to_safe_output: bool,
    host_count: u32,
    hosts: [u32; Process::COUNT],
    slots: [Slot; Process::COUNT],
    pub impairments: Impairments,
    pub report: Report,
    pub export: Option<std::sync::Arc<crate::ReplayExport>>,
}

impl Context {
    pub fn new(aircraft: u32, manifest: &Manifest) -> Self {
        let Manifest { kind, conditions, host_count, surface_lanes: topology, .. } = *manifest;
        let get_host = |index| Process::from_index(index).map_or(0, |process| manifest.get_host(aircraft, process));
        let is_added = aircraft as usize >= manifest.placement.len();
        Self {
            aircraft,
            kind,
            conditions,
            topology,
            envelope: manifest.law.envelope,
            tables: Tables::default(),
            initial_settings: manifest.law.initial_settings,
            has_devices: manifest.has_device_events(),
            has_epochs: manifest.version > 2,
            may_repeat_positions: manifest.version < 5,
            restart_resets_controller: manifest.version == 1,
            resets_to_safe_output: manifest.version > 1,
            host_count,
            hosts: std::array::from_fn(get_host),
            slots: [if is_added { Slot::Unplaced } else { Slot::Base }; Process::COUNT],
            impairments: <_>::default(),
            report: <_>::default(),
            export: None,
        }
    }

    /// Continues under another manifest of the same flight.
    pub fn change_manifest(&mut self, manifest: &Manifest) {
        let Self { impairments, report, hosts, slots, .. } =
            std::mem::replace(self, Self::new(self.aircraft, manifest));
        (self.impairments, self.report) = (impairments, report);
        for index in (0..Process::COUNT).filter(|&index| !matches!(slots[index], Slot::Unplaced | Slot::Base)) {
            (self.hosts[index], self.slots[index]) = (hosts[index], slots[index]);
        }
    }

    pub fn get_host(&self, process: Process) -> u32 {
        self.hosts[process.get_index()]
    }

    /// The process restarts on an empty disk of `host`. Several hosts record each move, and repeat it.
    pub fn move_process(&mut self, process: Process, host: u32, slot_version: u64, time_ns: i64) {
        let previous = self.slots[process.get_index()];
        if let Slot::Moved { slot_version: known, .. } | Slot::Replaced { slot_version: known } = previous
            && known >= slot_version
        {
            return;
        }
        let has_new_host = self.hosts[process.get_index()] != host;
        let previous_host = match previous {
            Slot::Replaced { .. } => Some(self.get_host(process)),
            Slot::Moved { previous_host, .. } => previous_host,
            Slot::Unplaced | Slot::Base => None,
        };
        for moved in process.get_lane().map(|lane| Process::DEVICES[lane]).into_iter().chain([process]) {
            (self.hosts[moved.get_index()], self.slots[moved.get_index()]) =
                (host, Slot::Moved { slot_version, previous_host });
        }
        if previous != Slot::Unplaced {
            self.impairments.observe_suspension(process, gerrow_record::FaultPhase::End, time_ns);
            self.impairments.add_interval(process, Kind::Kill, time_ns..=time_ns);
        }
        // A deployment restarts a process on its own host and disk.
        if previous != Slot::Unplaced && has_new_host {
            self.impairments.add_disk_loss(process, time_ns);
            self.report.changes.moved_processes += 1;
        }
    }

    /// Returns whether `event` is from a process that still runs on a host which it has left, and that has a successor. What
    /// it claims to have executed still counts.
    pub fn is_superseded(&mut self, event: &RecordedEvent) -> bool {
        let index = event.timed.process.get_index();
        let is_current = event.clock.host == self.hosts[index] || self.kind == FlightKind::Sim;
        match (self.slots[index], &event.timed.event) {
            (Slot::Moved { slot_version, .. }, Event::Started { .. }) if is_current => {
                let device = event.timed.process.get_lane().map(|lane| Process::DEVICES[lane].get_index());
                device.into_iter().chain([index]).for_each(|index| self.slots[index] = Slot::Replaced { slot_version });
                false
            }
            (_, Event::Executed { .. } | Event::Unrecorded { .. }) => false,
            (Slot::Moved { previous_host: Some(host), .. }, _) => !is_current && event.clock.host != host,
            (slot, _) => matches!(slot, Slot::Replaced { .. }) && !is_current,
        }
    }

    /// Returns the processes whose events pass through the ring of `writer` on `host`.
    pub fn list_ring_authors(&self, writer: Process, host: u32) -> Vec<Process> {
        let devices =
            Process::DEVICES.into_iter().filter(|&device| writer == Process::AIRFRAME && self.get_host(device) == host);
        let client = (writer == Process::GATEWAY && self.kind == FlightKind::Up).then_some(Process::CLIENT);
        devices.chain(client).chain([writer]).collect()
    }

    /// Returns whether the surface records each of its moves and epochs.
    pub fn has_surface_events(&self) -> bool {
        self.has_devices && self.has_epochs
    }

    /// Returns whether the record shows everything that the surface did in `span`.
    pub fn is_surface_recorded(&self, span: Span) -> bool {
        // Hosts are aligned to within a few frames.
        let span = span.start().saturating_sub(5 * FRAME_NS)..=span.end().saturating_add(5 * FRAME_NS);
        self.has_surface_events() && !self.impairments.find_gaps(span).has_any(Process::AIRFRAME)
    }

    /// Returns the processes that a `Stall` event stands for: those on the host of the first lane.
    pub fn find_first_lane_neighbors(&self) -> ProcessSet {
        let processes = self.topology.iter_peers().chain([Process::AIRFRAME]);
        processes.filter(|&process| self.get_host(process) == self.get_host(Process::SURFACES)).collect()
    }

    /// Returns, for each lane, the process whose events show what its device accepted.
    pub fn get_device_recorders(&self) -> &'static [Process] {
        let lanes = self.topology.get_lanes();
        if self.has_devices { &Process::DEVICES[..lanes.len()] } else { lanes }
    }

    /// Returns the process whose events show when the surface goes to the safe output.
    pub fn get_surface_recorder(&self) -> Process {
        if self.has_devices { Process::AIRFRAME } else { Process::SURFACES }
    }

    /// Returns the sensors, computers and lanes.
    pub fn iter_frame_path(&self) -> impl Iterator<Item = Process> + use<> {
        Process::SENSORS.into_iter().chain(Process::COMPUTERS).chain(self.topology.get_lanes().iter().copied())
    }

    /// Returns whether the processes other than `down` can apply a frame.
    pub fn has_frame_path(&self, down: ProcessSet) -> bool {
        let lanes = self.topology.get_lanes().iter().filter(|&&lane| !down.has_any(lane));
        down.leaves_quorum()
            && !(self.has_epochs && down.has_any(Process::AIRFRAME))
            && (!down).has_any(ProcessSet::SENSORS)
            && lanes.count() >= self.topology.get_lane_majority()
    }

    /// Returns whether datagrams cross a network whose losses and partitions nothing records.
    pub fn has_real_network(&self) -> bool {
        self.host_count > 1 && self.kind != FlightKind::Sim
    }

    pub fn add_violation(&mut self, promise: Promise, frame: Frame, detail: String) {
        let listed_count = self.report.violations.len();
        self.report.add_violation(Violation { seed: None, frame, aircraft: self.aircraft, promise, detail });
        if self.report.verdicts[&promise].violation_count > MAX_LISTED_VIOLATIONS {
            self.report.violations.truncate(listed_count);
        }
    }

    /// Adds a violation of P1 that `replay` reports too.
    pub fn add_difference(&mut self, frame: Frame, detail: String) {
        self.add_violation(Promise::P1, frame, detail.clone());
        self.report.first_difference.get_or_insert(Difference { frame, aircraft: self.aircraft, detail });
    }

    /// Returns whether a process with no `Fault` event is known to be running and connected.
    pub fn are_faults_recorded(&self) -> bool {
        self.kind != FlightKind::Up
    }

    /// Returns whether the bus and the disks meet the conditions of the timing clauses.
    pub fn is_aircraft_timely(&self) -> bool {
        self.are_faults_recorded() && self.is_bus_timely() && self.conditions.max_fsync_ms < MAX_FSYNC_MS
    }

    /// Returns whether the injected loss and delay leave the processes connected.
    pub fn is_bus_timely(&self) -> bool {
        let bus = &self.conditions.bus;
        has_low_loss(bus) && bus.delay_ms + bus.jitter_ms <= MAX_BUS_DELAY_MS
    }

    /// Returns whether the ground link has low loss and a supported rate, and can deliver a command before it expires. A client that asks
    /// for an earlier expiry asks for a refusal.
    pub fn is_ground_link_timely(&self) -> bool {
        let Conditions { ground_link, ttl_ms, .. } = &self.conditions;
        let min_ttl_ms = MIN_TTL_MARGIN_MS + 4.0 * get_max_delay_ns(ground_link) as f64 / 1e6;
        has_low_loss(ground_link)
            && ground_link.rate_kbit_s.is_none_or(|rate| rate >= MIN_RATE_KBIT_S)
            && ttl_ms.is_none_or(|ttl_ms| f64::from(ttl_ms) >= min_ttl_ms)
    }

    /// Returns whether the bus is known to lose and delay nothing. A real network between hosts is not.
    pub fn is_bus_perfect(&self) -> bool {
        self.is_aircraft_timely() && self.host_count == 1 && self.conditions.bus == LinkQuality::default()
    }
}

/// A corrupted datagram is lost too.
pub fn has_low_loss(link: &LinkQuality) -> bool {
    link.loss + link.corrupt <= MAX_LOSS && (link.loss_burst_ms == 0.0 || link.loss == 0.0)
}

/// Returns the longest injected delay of one datagram.
pub fn get_max_delay_ns(link: &LinkQuality) -> i64 {
    let queue_ms = link.rate_kbit_s.map_or(0.0, |_| 1000.0);
    ((link.delay_ms + link.jitter_ms + queue_ms).min(1e9) * 1e6) as i64
}

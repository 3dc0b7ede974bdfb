//! The machine of the surface: its disk, its reports to the lanes, and its stops and starts.

use std::hash::{Hash, Hasher};
use std::rc::Rc;

use gerrow_law::surface::{Freshness, Surface, SurfaceMemory, SurfaceReport, SurfaceRequest, SurfacesActuation};
use gerrow_record::{FRAME_NS, Frame, Process};

use crate::{DeviceMessage, Environment, HarnessNode, World};

/// From a move to the timer's next tick, which comes only after a missed frame.
const FIRST_TICK_FRAMES: u64 = 2;
/// As on a real host, the memory is also written once a second, without an fsync.
const CHECKPOINT_INTERVAL_FRAMES: u64 = 50;
/// Like a socket's buffer, this bounds the reports that wait for a paused lane.
const MAX_QUEUED_REPORTS: usize = 4;

/// What a starting surface finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SurfaceRestart {
    /// Its process was killed: the last write, and proof of that.
    Killed,
    /// It stopped in order: its whole last state, and no proof that the disk is not a copy.
    Stopped,
    /// Its machine lost power: the last write that was synced, less `lost_count` more on a stale disk.
    PowerLost {
        lost_count: usize,
    },
    Empty,
}

impl SurfaceRestart {
    /// Returns the `mode` of its fault event.
    pub fn get_disk_mode(self) -> &'static str {
        match self {
            Self::Killed | Self::Stopped => "keep",
            Self::PowerLost { .. } => "stale",
            Self::Empty => "empty",
        }
    }
}

#[derive(Clone, Default)]
pub struct SurfaceHost {
    pub fsync_ns: i64,
    pub wall_clock_error_ns: i64,
    /// The memory when the surface last stopped.
    last: Option<Rc<SurfaceMemory>>,
    written: Option<Rc<SurfaceMemory>>,
    synced: Rc<Vec<Rc<SurfaceMemory>>>,
    /// The frame and the time of the timer's next tick. It skips those in which nothing can be due.
    next_tick: Option<(Frame, i64)>,
    is_syncing: bool,
    synced_revision: Option<u64>,
}

impl Hash for SurfaceHost {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.last, &self.written, self.synced.last(), self.next_tick).hash(hasher);
    }
}

impl<N: HarnessNode> World<N> {
    pub fn stop_surface(&mut self) {
        if let Some(memory) = self.devices.get_surface().map(|surface| surface.get_memory().clone()) {
            self.devices.surface_host.last = Some(Rc::new(memory));
        }
        self.devices.get_airframe().replace_surface(None);
        self.devices.in_flight.retain(|(_, message)| !matches!(message, DeviceMessage::SurfaceSynced(_)));
    }

    /// Starts the surface, after stopping it if it runs. It records that at its next step.
    pub fn start_surface(&mut self, restart: SurfaceRestart) {
        self.stop_surface();
        let start_time_us = self.read_surface_wall_clock_us();
        let host = &mut self.devices.surface_host;
        let (stored, freshness) = match restart {
            SurfaceRestart::Killed => (host.written.clone(), Freshness::Current),
            SurfaceRestart::Stopped => (host.last.clone(), Freshness::Final),
            SurfaceRestart::PowerLost { lost_count } => {
                let kept_count = host.synced.len().saturating_sub(lost_count);
                Rc::make_mut(&mut host.synced).truncate(kept_count);
                (host.synced.last().cloned(), Freshness::Unproven)
            }
            SurfaceRestart::Empty => {
                host.synced = Rc::default();
                (None, Freshness::Unproven)
            }
        };
        let lane_count = self.config.keys[0].get_topology().get_lanes().len();
        let surface = Surface::start(lane_count, stored.as_deref().cloned(), freshness, start_time_us);
        (host.written, host.is_syncing, host.synced_revision) =
            (Some(Rc::new(surface.get_memory().clone())), false, None);
        host.next_tick = Some((Frame(0), self.now_ns));
        self.devices.get_airframe().replace_surface(Some(surface));
    }

    fn read_surface_wall_clock_us(&self) -> u64 {
        (self.config.epoch_ns + self.now_ns + self.devices.surface_host.wall_clock_error_ns) as u64 / 1000
    }

    pub(super) fn send_actuation(
        &mut self,
        lane: Process,
        actuation: SurfacesActuation,
        environment: &mut impl Environment,
    ) {
        let host_ns = self.get_instance(lane).read_clock_ns(self.now_ns);
        if self.devices.get_airframe().check_arrival(get_lane_index(lane), &actuation, host_ns) {
            match environment.draw_forwarding_delay_ns() {
                0 => return self.deliver_actuation(lane, &actuation, environment),
                delay_ns => self.devices.schedule_message(
                    self.now_ns + delay_ns,
                    DeviceMessage::SurfaceActuation(lane, Box::new(actuation)),
                ),
            }
        }
        self.record_device_events(environment);
    }

    pub(super) fn deliver_actuation(
        &mut self,
        lane: Process,
        actuation: &SurfacesActuation,
        environment: &mut impl Environment,
    ) {
        if self.devices.get_airframe().handle_actuation(get_lane_index(lane), actuation) {
            self.devices.surface_host.next_tick =
                Some((actuation.summary.frame + FIRST_TICK_FRAMES, self.now_ns + FIRST_TICK_FRAMES as i64 * FRAME_NS));
        }
        self.serve_surface(environment);
    }

    /// Advances to each tick of the surface's timer up to `time_ns`. It runs from the last move, on no lane's clock.
    pub(super) fn run_surface_timer(&mut self, time_ns: i64, environment: &mut impl Environment) {
        while let Some((frame, tick_ns)) =
            self.devices.surface_host.next_tick.filter(|&(_, tick_ns)| tick_ns <= time_ns)
        {
            (self.now_ns, self.devices.surface_host.next_tick) =
                (self.now_ns.max(tick_ns), Some((frame + 1, tick_ns + FRAME_NS)));
            self.devices.get_airframe().call_surface(|surface| surface.check_timeout(frame));
            self.serve_surface(environment);
        }
    }

    pub(super) fn deliver_surface_request(
        &mut self,
        lane: Process,
        request: &SurfaceRequest,
        environment: &mut impl Environment,
    ) {
        let (index, mut request, now_ns) = (get_lane_index(lane), *request, self.now_ns);
        self.convert_deadline(lane, request.closure.as_mut().map(|closure| &mut closure.deadline_ns));
        self.devices.get_airframe().call_surface(|surface| surface.handle_request(index, &request, now_ns));
        self.serve_surface(environment);
    }

    pub(super) fn deliver_surface_report(&mut self, lane: Process, report: Rc<SurfaceReport>) {
        let reports = &mut self.instances[lane.get_index()].surface_reports;
        reports.drain(..reports.len().saturating_sub(MAX_QUEUED_REPORTS - 1));
        reports.push(report);
    }

    pub(super) fn finish_surface_fsync(&mut self, memory: Rc<SurfaceMemory>, environment: &mut impl Environment) {
        self.devices.get_airframe().call_surface(|surface| surface.handle_synced(&memory));
        let host = &mut self.devices.surface_host;
        (host.is_syncing, host.synced_revision) = (false, Some(memory.revision));
        Rc::make_mut(&mut host.synced).push(memory);
        self.serve_surface(environment);
    }

    /// Does what is due after a call of the surface: the write, the events and the report.
    pub(super) fn serve_surface(&mut self, environment: &mut impl Environment) {
        let unix_time_us = self.read_surface_wall_clock_us();
        self.devices.get_airframe().call_surface(|surface| surface.observe_wall_clock(unix_time_us));
        self.write_surface_memory(environment);
        self.record_device_events(environment);
        if let Some(report) = self.devices.get_airframe().call_surface(Surface::take_report).flatten().map(Rc::new) {
            for &lane in self.get_topology().get_lanes() {
                self.devices.send_message(
                    self.now_ns,
                    DeviceMessage::SurfaceReport(lane, Rc::clone(&report)),
                    environment,
                );
            }
        }
    }

    fn write_surface_memory(&mut self, environment: &mut impl Environment) {
        let Some(mut written) = self.devices.surface_host.written.clone() else { return };
        let Some(memory) = self.devices.get_surface().map(Surface::get_memory) else { return };
        let get_frame = |memory: &SurfaceMemory| memory.summary.map_or(Frame(0), |summary| summary.frame);
        if memory.revision != written.revision || get_frame(memory) >= get_frame(&written) + CHECKPOINT_INTERVAL_FRAMES
        {
            written = Rc::new(memory.clone());
        }
        let host = &mut self.devices.surface_host;
        host.written = Some(Rc::clone(&written));
        if host.synced_revision != Some(written.revision) && !std::mem::replace(&mut host.is_syncing, true) {
            let end_ns = self.now_ns + host.fsync_ns + environment.draw_fsync_delay_ns(self.now_ns);
            self.devices.schedule_message(end_ns, DeviceMessage::SurfaceSynced(written));
        }
    }
}

fn get_lane_index(lane: Process) -> usize {
    lane.get_lane().expect("only a lane sends to the surface")
}

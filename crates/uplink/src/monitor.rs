//! What the gateway knows about an aircraft from its processes' own heartbeats.

use gerrow_record::{Epoch, FRAME_NS, Frame, Process, Role, Sequence, Topology};

use crate::{AircraftMode, AircraftStatus, GapCause, Health, ProcessStatus, Uplink};
use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::config::{BootId, Tuning};
use gerrow_protocol::lateness::LatenessSample;
use gerrow_protocol::message::{
    Heartbeat, Incarnation, LaneReport, Message, MissedFrames, RoleReport, get_heartbeat_interval_frames,
};
use gerrow_protocol::node::{Outbox, TrafficClass};

const CHALLENGE_INTERVAL_NS: i64 = 100 * MILLISECOND_NS;
/// After this many unanswered challenges, their interval grows by the same factor.
const CHALLENGE_BACKOFF: u8 = 10;
/// The ground link counts as down when no process has been heard for this long.
const LINK_TIMEOUT_NS: i64 = 500 * MILLISECOND_NS;
/// A restarted gateway must not show an aircraft that has been lost as starting. It waits twice this for the first lane.
const FIRST_CONTACT_TIMEOUT_NS: i64 = 5000 * MILLISECOND_NS;
/// The computers have heard a process that resumes or restarts at most this long after the gateway has.
const RESUMPTION_DELAY_NS: i64 = 1000 * MILLISECOND_NS;
/// A process may hear a computer only in reply to a clock probe. This exceeds the longest interval between two.
const PROBE_DELAY_NS: i64 = 10_000 * MILLISECOND_NS;

#[derive(Clone, Debug, Hash)]
struct Heard {
    heartbeat: Heartbeat,
    received_ns: i64,
    /// When the process counts as silent without a later heartbeat.
    silence_ns: i64,
    /// On the aircraft's clock.
    sent_ns: i64,
}

#[derive(Clone, Debug, Default, Hash)]
struct Peer {
    /// The latest heartbeat of the boot that answered the last challenge.
    heard: Option<Heard>,
    /// The nonce that the process must repeat, while its boot is not known to be current.
    challenge_nonce: Option<u64>,
    last_challenge_ns: Option<i64>,
    /// The challenges since its last heartbeat.
    unanswered_count: u8,
    mismatch: Option<&'static str>,
    /// The arrival of the first heartbeat after its latest pause or restart.
    resumed_ns: Option<i64>,
}

#[derive(Clone, Debug, Hash)]
pub struct Monitor {
    topology: Topology,
    /// By how much the queue of a long link can delay a heartbeat. It extends each timeout.
    allowance_ns: i64,
    peers: [Peer; Process::PEER_COUNT],
    last_nonce: u64,
    /// The arrival of the first heartbeat of any process.
    first_contact_ns: Option<i64>,
    /// When the gateway learned of the current safe state.
    safe_state_since_ns: Option<i64>,
    /// When a lane that has started last reported that the surface flies.
    last_flying_ns: Option<i64>,
    missed_frames: Option<MissedFrames>,
}

impl Monitor {
    pub fn new(topology: Topology, boot: BootId, tuning: &Tuning) -> Self {
        let last_nonce = u64::from_le_bytes(boot.0) >> 1 | 1;
        let peers = std::array::from_fn(|_| Peer { challenge_nonce: Some(last_nonce), ..Peer::default() });
        Self {
            topology,
            allowance_ns: tuning.get_slow_link_allowance_frames() as i64 * FRAME_NS,
            peers,
            last_nonce,
            first_contact_ns: None,
            safe_state_since_ns: None,
            last_flying_ns: None,
            missed_frames: None,
        }
    }

    fn get_silence_timeout_ns(&self, process: Process) -> i64 {
        get_heartbeat_interval_frames(process) as i64 * FRAME_NS * 7 / 2 + self.allowance_ns
    }

    pub fn handle_mismatch(&mut self, process: Process, part: &'static str) {
        self.peers[process.get_index()].mismatch = Some(part);
    }

    pub fn handle_heartbeat(&mut self, process: Process, mut heartbeat: Heartbeat, sent_ns: i64, now_ns: i64) {
        let silence_timeout_ns = self.get_silence_timeout_ns(process);
        let peer = &mut self.peers[process.get_index()];
        let is_answer = peer.challenge_nonce.take_if(|nonce| *nonce == heartbeat.nonce).is_some();
        let known = peer.heard.as_ref().map(|heard| &heard.heartbeat).filter(|known| known.boot == heartbeat.boot);
        let is_fresh = known.map_or(is_answer, |known| heartbeat.counter > known.counter);
        peer.unanswered_count = 0;
        if known.is_none() && !is_answer && peer.challenge_nonce.is_none() {
            self.schedule_challenge(process);
        } else if is_fresh {
            // A lane's restart is no evidence that its surface has returned.
            if let RoleReport::Surfaces(report) = &mut heartbeat.report
                && let Some(RoleReport::Surfaces(previous)) = peer.heard.as_ref().map(|heard| &heard.heartbeat.report)
                && previous.is_surface_silent
                && !report.has_started()
            {
                (report.is_surface_silent, report.safe_state) = (true, true);
            }
            if matches!(&heartbeat.report, RoleReport::Surfaces(report) if report.has_started() && !report.safe_state) {
                self.last_flying_ns = Some(now_ns);
            }
            let first_contact_ns = *self.first_contact_ns.get_or_insert(now_ns);
            if peer.heard.as_ref().map_or(now_ns - first_contact_ns >= LINK_TIMEOUT_NS, |previous| {
                previous.heartbeat.boot != heartbeat.boot || now_ns - previous.received_ns >= silence_timeout_ns
            }) {
                peer.resumed_ns = Some(now_ns);
            }
            peer.heard =
                Some(Heard { heartbeat, received_ns: now_ns, silence_ns: now_ns + silence_timeout_ns, sent_ns });
            peer.mismatch = None;
            if let Some(&LaneReport { safe_state, missed_frames, .. }) = self.select_lane_report(now_ns) {
                self.safe_state_since_ns = safe_state.then(|| self.safe_state_since_ns.unwrap_or(now_ns));
                self.missed_frames = MissedFrames::merge_readings(self.missed_frames, missed_frames);
            }
        }
    }

    /// Has the next poll ask `process` for its boot.
    pub fn schedule_challenge(&mut self, process: Process) {
        self.last_nonce += 1;
        let peer = &mut self.peers[process.get_index()];
        (peer.challenge_nonce, peer.last_challenge_ns) = (Some(self.last_nonce), None);
    }

    pub fn get_heartbeat(&self, process: Process) -> Option<&Heartbeat> {
        Some(&self.peers.get(process.get_index())?.heard.as_ref()?.heartbeat)
    }

    pub fn is_running(&self, process: Process, now_ns: i64) -> bool {
        self.get_recent(process, now_ns).is_some()
    }

    /// Returns the latest heartbeat of `process`, unless three in a row are missing.
    fn get_recent(&self, process: Process, now_ns: i64) -> Option<&Heard> {
        self.peers[process.get_index()].heard.as_ref().filter(|heard| now_ns < heard.silence_ns)
    }

    fn get_synchronized(&self, process: Process, now_ns: i64) -> Option<&Heard> {
        self.get_recent(process, now_ns).filter(|heard| heard.heartbeat.synchronized)
    }

    pub fn is_link_up(&self, now_ns: i64) -> bool {
        let timeout_ns = LINK_TIMEOUT_NS + self.allowance_ns;
        self.peers.iter().flat_map(|peer| &peer.heard).any(|heard| now_ns - heard.received_ns < timeout_ns)
    }

    /// Returns whether a running process may have yet to answer this boot, since the first one has only just done so.
    pub fn is_first_contact_recent(&self, now_ns: i64) -> bool {
        self.first_contact_ns.is_some_and(|contact_ns| now_ns - contact_ns < LINK_TIMEOUT_NS + self.allowance_ns)
    }

    /// Returns the third-highest of the synchronized processes' `read_time_ns`, since one process may lie and another's
    /// clock may have stepped.
    fn select_time_ns(&self, now_ns: i64, read_time_ns: impl Fn(&Heard) -> i64) -> Option<i64> {
        let heard = self.topology.iter_onboard().filter_map(|process| self.get_synchronized(process, now_ns));
        let mut times_ns: arrayvec::ArrayVec<_, { Process::PEER_COUNT }> = heard.map(read_time_ns).collect();
        times_ns.sort_unstable();
        times_ns.into_iter().nth_back(2)
    }

    /// Returns a lower bound on the aircraft's frame time.
    pub fn estimate_frame_time_ns(&self, now_ns: i64) -> Option<i64> {
        self.select_time_ns(now_ns, |heard| heard.sent_ns.saturating_add(now_ns - heard.received_ns))
    }

    /// Returns a frame that the aircraft has reached. Unlike the estimate, it doesn't depend on the gateway's clock.
    pub fn get_reported_frame(&self, now_ns: i64) -> Option<Frame> {
        self.select_time_ns(now_ns, |heard| heard.sent_ns).map(Frame::from_time_ns)
    }

    /// P5: returns whether two channels can bind a command. The safe state casts doubt on all earlier heartbeats.
    pub fn has_two_channels(&self, now_ns: i64) -> bool {
        let heard = Process::CHANNELS.into_iter().filter_map(|channel| self.get_synchronized(channel, now_ns));
        heard.filter(|heard| Some(heard.received_ns) >= self.safe_state_since_ns).count() >= 2
    }

    pub fn get_incarnation(&self, actuator: Process, now_ns: i64) -> Option<Incarnation> {
        match actuator.get_role() {
            Role::Surfaces => self.get_epoch(now_ns).max(self.find_failed_epoch(now_ns)).map(Incarnation::from_epoch),
            _ => match self.get_synchronized(actuator, now_ns)?.heartbeat.report {
                RoleReport::DiscreteActuator { memory_id, .. } => memory_id.map(|id| Incarnation(id.0)),
                _ => None,
            },
        }
    }

    /// Returns the latest epoch in which the surface has moved, once a majority of the lanes reports one.
    pub fn get_epoch(&self, now_ns: i64) -> Option<Epoch> {
        let lanes = self.topology.get_lanes().iter().filter(|&&lane| self.get_boot(lane, now_ns).is_some());
        let epochs = Vec::from_iter(lanes.filter_map(|&lane| self.get_lane_report(lane, now_ns)?.0.get_flown_epoch()));
        epochs.iter().copied().max().filter(|_| epochs.len() >= self.topology.get_lane_majority())
    }

    /// Returns the epoch on whose reset the law fails in two channels, once a majority of the lanes runs. A reset of that
    /// epoch may carry a setpoint.
    pub fn find_failed_epoch(&self, now_ns: i64) -> Option<Epoch> {
        let [first, second, third] = Process::CHANNELS.map(|channel| match self.get_report(channel, now_ns) {
            Some(&RoleReport::Channel { failed_epoch, .. }) => failed_epoch,
            _ => None,
        });
        let epoch = if first == second || first == third { first } else { second.filter(|_| second == third) }?;
        let lanes = self.topology.get_lanes().iter().filter(|&&lane| self.get_boot(lane, now_ns).is_some());
        let first_epochs = lanes.filter_map(|&lane| self.get_lane_report(lane, now_ns)?.0.first_epoch);
        let lane_count = first_epochs.filter(|&first_epoch| first_epoch <= epoch).count();
        (lane_count >= self.topology.get_lane_majority()).then_some(epoch)
    }

    /// Returns the last command that changed the setpoints, if the law fails with those soon after each reset in two channels.
    pub fn find_failing_sequence(&self, now_ns: i64) -> Option<Sequence> {
        let mut sequences = Process::CHANNELS.map(|channel| match self.get_report(channel, now_ns) {
            Some(&RoleReport::Channel { failing_sequence, .. }) => failing_sequence,
            _ => None,
        });
        sequences.sort_unstable();
        sequences[1]
    }

    /// Returns the boot of a synchronized process, unless there is a sign of another.
    fn get_boot(&self, process: Process, now_ns: i64) -> Option<BootId> {
        let is_challenged = self.peers[process.get_index()].challenge_nonce.is_some();
        self.get_synchronized(process, now_ns).filter(|_| !is_challenged).map(|heard| heard.heartbeat.boot)
    }

    fn get_report(&self, process: Process, now_ns: i64) -> Option<&RoleReport> {
        self.get_recent(process, now_ns).map(|heard| &heard.heartbeat.report)
    }

    /// Returns a lane's report with the time of its arrival.
    fn get_lane_report(&self, lane: Process, now_ns: i64) -> Option<(&LaneReport, i64)> {
        let heard = self.get_recent(lane, now_ns)?;
        let RoleReport::Surfaces(report) = &heard.heartbeat.report else { return None };
        Some((report, heard.received_ns))
    }

    /// Returns the report with the surface's newest word, of a lane that is flying or else of any. A lane that is cut off
    /// believes in a safe state that the surface is not in.
    pub fn select_lane_report(&self, now_ns: i64) -> Option<&LaneReport> {
        self.select_lane(now_ns).map(|(_, report)| report)
    }

    /// Like [`Self::select_lane_report`], with the report's sender.
    fn select_lane(&self, now_ns: i64) -> Option<(Process, &LaneReport)> {
        let lanes = self.topology.get_lanes().iter();
        let reports = lanes.filter_map(|&lane| Some((lane, self.get_lane_report(lane, now_ns)?)));
        let get_rank = |&(_, (report, received_ns)): &(Process, (&LaneReport, i64))| {
            let is_flying = !report.safe_state && now_ns - received_ns < LINK_TIMEOUT_NS;
            (
                report.has_flown(),
                report.knows_surface_state(),
                is_flying,
                report.summary.map(|summary| summary.get_rank()),
                received_ns,
            )
        };
        reports.max_by_key(get_rank).map(|(lane, (report, _))| (lane, report))
    }

    /// Returns whether `observer` reports `subject` as silent, over `delay_ns` after the resumption of `subject`.
    fn reports_silence(&self, observer: Process, subject: Process, delay_ns: i64, now_ns: i64) -> bool {
        let current_ns = self.peers[subject.get_index()].resumed_ns.map(|resumed_ns| resumed_ns + delay_ns);
        self.get_recent(observer, now_ns)
            .is_some_and(|heard| heard.heartbeat.silent_peers.has_any(subject) && Some(heard.received_ns) > current_ns)
    }

    /// Returns whether `predicate` holds for most of the running computers besides `process`, and for at least two.
    fn has_computer_majority(&self, process: Process, now_ns: i64, predicate: impl Fn(Process) -> bool) -> bool {
        let running =
            Process::COMPUTERS.into_iter().filter(|&other| other != process && self.is_running(other, now_ns));
        running.clone().filter(|&computer| predicate(computer)).count() > (running.count() / 2).max(1)
    }

    /// Returns whether the bus fails, in either direction, between `process` and most computers or all controllers. No
    /// single report makes another process than its sender faulty.
    fn is_isolated(&self, process: Process, now_ns: i64) -> bool {
        if self.peers.iter().flat_map(|peer| &peer.heard).all(|heard| heard.heartbeat.silent_peers.is_empty()) {
            return false;
        }
        let is_unheard_by = |subject, computer| self.reports_silence(computer, subject, RESUMPTION_DELAY_NS, now_ns);
        let is_unheard = |subject| self.has_computer_majority(subject, now_ns, |other| is_unheard_by(subject, other));
        let has_probed = |peer: Process| {
            self.peers[peer.get_index()].resumed_ns.is_none_or(|time_ns| now_ns > time_ns + PROBE_DELAY_NS)
        };
        let lacks_input_from =
            |computer| has_probed(process) && self.reports_silence(process, computer, PROBE_DELAY_NS, now_ns);
        let mut controllers = Process::CONTROLLERS
            .into_iter()
            .filter(|&other| other != process && self.is_running(other, now_ns) && !is_unheard(other));
        let controller_count = controllers.clone().count();
        let lacks_controllers = controller_count > 0 && controllers.clone().all(lacks_input_from);
        let lacks_majority = self.has_computer_majority(process, now_ns, lacks_input_from);
        match process.get_role() {
            _ if is_unheard(process) => true,
            // A controller observes even a short pause of the channels as a silence.
            Role::Controller(_) => lacks_majority && lacks_controllers,
            _ if lacks_majority || lacks_controllers => true,
            _ => {
                // The controllers can report a stopped actuator just before the gateway's own timeout.
                let max_age_ns = get_heartbeat_interval_frames(process) as i64 * FRAME_NS * 5 / 2;
                self.get_recent(process, now_ns).is_some_and(|heard| now_ns - heard.received_ns < max_age_ns)
                    && process.is_actuator()
                    && controller_count > 1
                    && controllers.all(|controller| {
                        has_probed(controller) && is_unheard_by(process, controller) || lacks_input_from(controller)
                    })
            }
        }
    }

    /// `surfaces` is the result of [`Self::select_lane_report`].
    fn is_faulty(&self, process: Process, surfaces: Option<&LaneReport>, now_ns: i64) -> bool {
        match process.get_role() {
            // The channels observe even a short pause of a sensor as a silence.
            role if !matches!(role, Role::Sensor(_)) && self.is_isolated(process, now_ns) => true,
            Role::Channel(index) => {
                let active =
                    Process::CONTROLLERS[usize::from(surfaces.is_some_and(|report| report.active_controller != 0))];
                matches!(self.get_report(process, now_ns), Some(RoleReport::Channel { law_failed: true, .. }))
                    || matches!(self.get_report(active, now_ns), Some(RoleReport::Controller { excluded_channels, .. }) if excluded_channels >> index & 1 != 0)
            }
            Role::Sensor(index) => {
                let faults = surfaces.map(LaneReport::get_sensor_faults).unwrap_or_default();
                (faults.invalid | faults.frozen | faults.disagreeing | faults.absent) >> index & 1 != 0
                    || matches!(self.get_report(process, now_ns), Some(RoleReport::Sensor { is_invalid: true, .. }))
            }
            Role::Surfaces => self.get_lane_report(process, now_ns).is_some_and(|(report, _)| report.is_surface_silent),
            _ => matches!(
                self.get_report(process, now_ns),
                Some(RoleReport::DiscreteActuator { is_device_silent: true, .. })
            ),
        }
    }
}

impl Uplink {
    /// Challenges each process whose boot is in doubt or whose heartbeat is overdue, and returns the next deadline. A
    /// process answers at once, and from then on reports to this replica of the gateway. While a command is blocked, an
    /// unsynchronized process is challenged too, and there is no backoff.
    pub(crate) fn poll_challenges(&mut self, now_ns: i64, outbox: &mut Outbox) -> Option<i64> {
        let is_urgent = self.has_blocked_command();
        let deadlines_ns = self.monitor.topology.iter_onboard().map(|process| {
            let peer = &mut self.monitor.peers[process.get_index()];
            let is_current =
                |heard: &&Heard| peer.challenge_nonce.is_none() && (heard.heartbeat.synchronized || !is_urgent);
            let timeout_ns =
                get_heartbeat_interval_frames(process) as i64 * FRAME_NS * 9 / 4 + self.monitor.allowance_ns;
            let overdue_ns = peer.heard.as_ref().filter(is_current).map(|heard| heard.received_ns + timeout_ns);
            let backoff = if peer.unanswered_count < CHALLENGE_BACKOFF || is_urgent { 1 } else { CHALLENGE_BACKOFF };
            let interval_ns = CHALLENGE_INTERVAL_NS * i64::from(backoff);
            let due_ns = overdue_ns.max(peer.last_challenge_ns.map(|last_ns| last_ns + interval_ns));
            due_ns.filter(|&due_ns| now_ns < due_ns).unwrap_or_else(|| {
                let challenge = Message::Challenge { nonce: peer.challenge_nonce.unwrap_or(self.monitor.last_nonce) };
                self.codec.send_message(0, [process], TrafficClass::Prompt, &challenge, outbox);
                peer.last_challenge_ns = Some(now_ns);
                peer.unanswered_count = peer.unanswered_count.saturating_add(1);
                now_ns + interval_ns
            })
        });
        deadlines_ns.min()
    }

    fn get_process_status(&self, process: Process, surfaces: Option<&LaneReport>, now_ns: i64) -> ProcessStatus {
        let Peer { heard, mismatch, .. } = &self.monitor.peers[process.get_index()];
        let (role, catch_ups) = (process.get_role(), &self.refills.catch_ups);
        let is_catching_up = matches!(role, Role::Controller(index) if !catch_ups[index].is_finished);
        let health = match self.monitor.get_recent(process, now_ns) {
            None => Health::Silent,
            Some(heard) if heard.heartbeat.is_stopping => Health::Silent,
            Some(heard) if !heard.heartbeat.synchronized || is_catching_up => Health::Starting,
            Some(_) if self.monitor.is_faulty(process, surfaces, now_ns) => Health::Faulty,
            Some(_) => Health::Healthy,
        };
        let active = surfaces.map(|report| usize::from(report.active_controller));
        let report = self.monitor.get_report(process, now_ns);
        ProcessStatus {
            process,
            pid: heard.as_ref().map(|heard| heard.heartbeat.pid),
            health,
            active: active.map(Role::Controller) == Some(role),
            age_ns: heard.as_ref().map(|heard| now_ns - heard.received_ns),
            recent_votes: if let Some(&RoleReport::Channel { recent_votes, .. }) = report { recent_votes } else { 0 },
            sample: if let Some(RoleReport::Sensor { sample, .. }) = report { sample.clone() } else { None },
            mismatch: mismatch.map(str::to_owned),
        }
    }

    pub fn get_status(&self, now_ns: i64) -> AircraftStatus {
        let mut time = self.time.clone();
        time.advance_to(now_ns);
        let (monitor, now_ns, gaps) = (&self.monitor, time.get_now_ns(), Vec::from_iter(self.iter_gaps()));
        let ((reporting_lane, surfaces), uptime_ns) = (monitor.select_lane(now_ns).unzip(), now_ns - self.started_ns);
        let (onboard, is_heard) = (monitor.topology.iter_onboard(), |process| self.get_heartbeat(process).is_some());
        // `flying` tells a client that it can submit, so it waits for the catch-up that follows the gateway's start.
        let is_caught_up = gaps.iter().all(|gap| {
            !gap.is_progressing || matches!(gap.cause, GapCause::MarkUnproven | GapCause::RecordMissing { .. })
        });
        // Behind address translation, the first contact takes two round trips and a half.
        let contact_timeout_ns = FIRST_CONTACT_TIMEOUT_NS + 3 * self.tuning.extend_ground_timeout_ns(0);
        let is_overdue =
            uptime_ns >= 2 * contact_timeout_ns || uptime_ns > contact_timeout_ns && !onboard.clone().any(is_heard);
        let was_flying = monitor
            .last_flying_ns
            .is_some_and(|flying_ns| now_ns - flying_ns < monitor.get_silence_timeout_ns(Process::SURFACES));
        let mode = match surfaces {
            Some(report) if !report.knows_surface_state() && !was_flying => match monitor.last_flying_ns {
                None if !is_overdue => AircraftMode::Connecting,
                _ => AircraftMode::Unreachable,
            },
            None if is_overdue || Process::LANES.into_iter().any(is_heard) => AircraftMode::Unreachable,
            Some(report) if report.has_flown() && report.safe_state => AircraftMode::SafeState,
            Some(report) if report.has_flown() && is_caught_up => AircraftMode::Flying,
            Some(report) if !report.has_flown() => AircraftMode::Starting,
            _ => AircraftMode::Connecting,
        };
        let is_unrecorded =
            |&process: &_| monitor.get_recent(process, now_ns).is_some_and(|heard| heard.heartbeat.is_record_failing);
        // A sample also includes the processing at both ends, and the transmission on a slow link.
        let margin_ns = (1 + self.tuning.get_slow_link_allowance_frames() as i64 / 2) * FRAME_NS;
        let (round_trip_ns, max_round_trip_ns) =
            (self.round_trip.get_round_trip_ns(), self.tuning.get_max_ground_round_trip_ns() + margin_ns);
        AircraftStatus {
            mode,
            frame_time_ns: monitor.estimate_frame_time_ns(now_ns),
            accepts_commands: is_caught_up
                && monitor.has_two_channels(now_ns)
                && round_trip_ns <= Some(max_round_trip_ns),
            round_trip_ns,
            max_round_trip_ns,
            processes: onboard.clone().map(|process| self.get_process_status(process, surfaces, now_ns)).collect(),
            surfaces: surfaces.cloned(),
            reporting_lane,
            missed_frames: monitor.missed_frames,
            lateness_samples: std::array::from_fn(|index| {
                LatenessSample::from_heartbeat(index, self.get_heartbeat(Process::LANES[index])?)
            }),
            unrecorded: onboard.filter(is_unrecorded).collect(),
            gaps,
            links: Vec::new(),
            is_outdated: false,
        }
    }
}

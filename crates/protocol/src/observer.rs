//! Derives a process's [`Observation`]s from its traffic and its recorded events, and retains the latest.
//!
//! A heartbeat carries each observation once. A gateway that finds a gap in the indexes asks for the rest again, so a
//! lost heartbeat, a link outage and an empty gateway are one case (journal/decisions/stored-events.md).

use std::collections::VecDeque;

use gerrow_law::surface::SurfaceReport;
use gerrow_record::{Epoch, Event, Frame, Process, ProcessSet, Role, Topology};

use crate::SAFE_STATE_MISSED_FRAMES;
use crate::config::BootId;
use crate::message::Condition::{self, *};
use crate::message::ObservedChange::{self, *};
use crate::message::{Message, Observation, ObservationPage, RoleReport, SensorFaults, SurfaceMode};
use crate::node::Action;

const RETAINED_OBSERVATIONS: usize = 256;
const PAGE_OBSERVATIONS: usize = 16;
/// For a peer that sends in every frame. It exceeds a 30 ms pause, and every silence that causes the safe state reaches it.
const STREAM_TIMEOUT_FRAMES: u16 = 5;
/// After a request for repair, the channels vote to both controllers for longer than this. The requests themselves
/// end after a few missed frames.
const REPAIR_FRAMES: u64 = 8;
/// For a controller's view of a discrete actuator: three missing heartbeats, as at the gateway.
const HEARTBEAT_TIMEOUT_FRAMES: u16 = 140;
/// For any other peer: three of the longest intervals between its clock probes.
const PROBE_TIMEOUT_FRAMES: u16 = 1250;
/// Missed frames that are at most this far apart form one run.
const RUN_GAP_FRAMES: u64 = 50;
const MAX_RUN_FRAMES: u64 = 3000;
/// A peer causes this many observations at once, and then one in each interval, so a liar can't evict the others.
const BURST_OBSERVATIONS: u16 = 32;
const OBSERVATION_INTERVAL_FRAMES: u16 = 500;
/// A sensor's fault is reported for this many applied records, which outlasts several heartbeats.
const SENSOR_FAULT_RECORDS: u8 = 75;
/// A sensor is absent once this many applied records in a row lack its sample. A late one is awaited in every 16th.
const ABSENT_SENSOR_RECORDS: u8 = 50;

#[derive(Clone, Debug, Default)]
pub struct Observer {
    process: Process,
    topology: Topology,
    /// `None` until the clock is synchronized.
    frame: Option<Frame>,
    /// The latest frame in which the streaming peers were due.
    counted_frame: Frame,
    repair_frame: Frame,
    /// For each peer, the first of the frames in which it has not been heard, and their number.
    silences: [Option<(Frame, u16)>; Process::PEER_COUNT],
    /// For each computer, the frames since its last message. Unlike `silences`, they cause no observation.
    unheard_frame_counts: [u16; Process::PEER_COUNT],
    /// The subjects of each condition.
    subjects: [ProcessSet; Condition::COUNT],
    /// The first frame, the frame after the last, and the number of missed frames.
    missed_run: Option<(Frame, Frame, u64)>,
    /// Before the aircraft's first output, a missed frame is normal.
    has_flown: bool,
    /// The frame after the last output before this boot. A lane's own marks may begin much later.
    outage_start: Option<Frame>,
    boots: [Option<BootId>; Process::PEER_COUNT],
    /// The latest epoch and mode that the surface has reported to this boot, and the fencing token.
    surface_state: Option<(Epoch, SurfaceMode, u64)>,
    /// The latest output that the surface has reported to this boot. A restarted surface may report an older one.
    last_output_frame: Frame,
    /// Whether this boot has said how its storage is.
    has_reported_storage: bool,
    /// A leaky bucket for each subject, which loses 1 in each frame.
    bucket_levels: [u16; Process::PEER_COUNT],
    /// The subjects of each condition whose start the bucket has not yet admitted.
    deferred_subjects: [ProcessSet; Condition::COUNT],
    /// For each subject, the first frame and the number of the changes that the bucket has refused for good.
    omissions: [Option<(Frame, u32)>; Process::PEER_COUNT],
    /// For invalid, frozen and disagreeing samples, and each sensor, the records for which that is still reported.
    sensor_fault_counts: [[u8; 3]; 3],
    /// For each sensor, the latest records in a row without its sample.
    absent_counts: [u8; 3],
    retained: VecDeque<Observation>,
    oldest_index: u64,
    unsent_index: u64,
}

impl Observer {
    pub fn new(process: Process, topology: Topology) -> Self {
        Self { process, topology, ..Self::default() }
    }

    pub fn observe_message(&mut self, sender: Process, message: &Message, frame: Frame) {
        self.frame = self.frame.and(Some(frame));
        // A sensor without measurements still answers probes.
        let mut ends_silence =
            !matches!((self.process.get_role(), sender.get_role()), (Role::Channel(_), Role::Sensor(_)));
        match message {
            Message::Sample(_) => ends_silence = true,
            Message::ClockProbe { boot, .. } | Message::ClockReply { boot, .. } if self.process.is_computer() => {
                let is_restart = self.boots[sender.get_index()].replace(*boot).is_some_and(|known| known != *boot);
                ends_silence |= is_restart;
                if is_restart && self.admit_observation(sender) {
                    self.add_observation(frame, sender, Booted(*boot));
                } else if is_restart && self.frame.is_some() {
                    self.count_omission(sender, frame);
                }
            }
            Message::Status(status) if sender.get_role() == Role::Surfaces && status.is_repair_request() => {
                self.repair_frame = frame;
                self.count_streaming_frame(frame);
            }
            Message::Vote(_) if frame.0.abs_diff(self.repair_frame.0) <= REPAIR_FRAMES => {
                self.count_streaming_frame(frame)
            }
            _ => {}
        }
        self.unheard_frame_counts[sender.get_index()] = 0;
        if ends_silence {
            self.silences[sender.get_index()] = None;
            self.set_condition(Silent, sender, false, frame);
        }
    }

    /// Called in each poll while the clock is synchronized.
    pub fn observe_frame(&mut self, frame: Frame, boot: BootId) {
        if self.frame.replace(frame).is_none() {
            self.add_observation(frame, self.process, Booted(boot));
        }
        if matches!(self.process.get_role(), Role::Channel(_)) {
            self.count_streaming_frame(frame);
        }
    }

    pub fn observe_actions(&mut self, actions: &[Action]) {
        for action in actions {
            let Action::Record(event) = action else { continue };
            match *event {
                Event::Sent { frame, id: None } => self.count_streaming_frame(frame),
                Event::Switchover { frame, subject } => self.add_observation(frame, subject, Switchover),
                Event::Excluded { frame, subject } => self.set_condition(Excluded, subject, true, frame),
                Event::Readmitted { frame, subject } => self.set_condition(Excluded, subject, false, frame),
                Event::LawFailed { .. } => self.set_own_condition(LawFailing, true),
                Event::Vote { .. } => self.set_own_condition(LawFailing, false),
                Event::Fenced { frame, .. } if frame > Frame(0) && !self.has_flown => {
                    (self.has_flown, self.outage_start) = (true, Some(frame + 1));
                }
                Event::Missed { frame, count } => {
                    let (first, _, earlier_count) = self.missed_run.unwrap_or((frame, frame, 0));
                    self.missed_run = Some((first, frame + count, earlier_count.saturating_add(count)));
                }
                Event::Applied { frame, sensor_flags, .. } => {
                    if !std::mem::replace(&mut self.has_flown, true) {
                        self.missed_run = None;
                    }
                    let is_long = |&first: &Frame| frame >= first + SAFE_STATE_MISSED_FRAMES;
                    if let Some(first) = self.outage_start.take().filter(is_long) {
                        self.missed_run = Some((first, frame, frame.count_since(first)));
                    }
                    let masks = [sensor_flags.invalid, sensor_flags.frozen, sensor_flags.disagreeing];
                    self.count_sensor_faults(masks, sensor_flags.used);
                    for (condition, mask) in [SensorInvalid, SensorFrozen, SensorDisagreeing].into_iter().zip(masks) {
                        for (index, sensor) in Process::SENSORS.into_iter().enumerate() {
                            self.set_condition(condition, sensor, mask >> index & 1 == 1, frame);
                        }
                    }
                }
                _ => {}
            }
        }
    }

    /// Ignores a report that the surface may have sent to an earlier `boot`, and one that another has overtaken.
    pub fn observe_surface_report(&mut self, report: &SurfaceReport, boot: BootId, frame: Frame) {
        let grant = self.process.get_lane().and_then(|lane| report.grants[lane]);
        let Some(grant) = grant.filter(|grant| boot.owns_fence_id(grant.boot)) else { return };
        let mode = if report.is_safe() { SurfaceMode::Safe } else { SurfaceMode::Flying };
        let (previous, state) = (self.surface_state, (report.epoch, mode, grant.fencing_token));
        if Some(state) < previous {
            return;
        }
        self.surface_state = Some(state);
        let output_frame = report.summary.map_or(Frame(0), |summary| summary.frame);
        let start_frame = match mode {
            SurfaceMode::Flying => output_frame,
            SurfaceMode::Safe => self.last_output_frame.max(output_frame) + SAFE_STATE_MISSED_FRAMES + 1,
        };
        self.last_output_frame = self.last_output_frame.max(output_frame);
        // A surface that has had no output yet is starting.
        if self.last_output_frame > Frame(0) && previous.is_none_or(|known| (known.0, known.1) != (report.epoch, mode))
        {
            self.add_observation(start_frame.min(frame), self.process, SurfaceReported(report.epoch, mode));
        }
        let previous_epoch = previous.map(|(epoch, ..)| epoch).or(report.summary.map(|summary| summary.epoch));
        let epoch_gap = previous_epoch.map_or(0, |epoch| report.epoch.0.saturating_sub(epoch.0));
        let is_fenced = previous.is_none_or(|(.., fencing_token)| fencing_token != grant.fencing_token);
        if is_fenced && epoch_gap >= ObservedChange::MIN_RESTART_EPOCH_GAP {
            self.add_observation(frame, self.process, SurfaceRestarted(report.epoch));
        }
    }

    fn count_sensor_faults(&mut self, fault_masks: [u8; 3], used_mask: u8) {
        for (index, absent_count) in self.absent_counts.iter_mut().enumerate() {
            let has_bit = |mask: &u8| mask >> index & 1 == 1;
            let has_sample = has_bit(&used_mask) || fault_masks.iter().any(has_bit);
            *absent_count = if has_sample { 0 } else { absent_count.saturating_add(1) };
            for (counts, mask) in self.sensor_fault_counts.iter_mut().zip(&fault_masks) {
                counts[index] = if has_bit(mask) { SENSOR_FAULT_RECORDS } else { counts[index].saturating_sub(1) };
            }
        }
    }

    /// Returns what a lane's latest records have shown. A heartbeat carries only one of them.
    pub fn get_sensor_faults(&self) -> SensorFaults {
        let create_mask = |counts: [u8; 3], min_count| {
            counts.iter().rfold(0, |mask, &count| mask << 1 | u8::from(count >= min_count))
        };
        let [invalid, frozen, disagreeing] = self.sensor_fault_counts.map(|counts| create_mask(counts, 1));
        SensorFaults { invalid, frozen, disagreeing, absent: create_mask(self.absent_counts, ABSENT_SENSOR_RECORDS) }
    }

    pub fn get_silent_peers(&self) -> ProcessSet {
        let mut peers = self.subjects[Silent as usize];
        for computer in Process::COMPUTERS {
            if self.unheard_frame_counts[computer.get_index()] >= PROBE_TIMEOUT_FRAMES {
                peers.insert_process(computer);
            }
        }
        peers
    }

    pub fn set_own_condition(&mut self, condition: Condition, is_active: bool) {
        let Some(frame) = self.frame else { return };
        // Only a successful write ends a failure that an earlier boot has reported.
        if condition == StorageFailing && !std::mem::replace(&mut self.has_reported_storage, true) && !is_active {
            self.add_observation(frame, self.process, Left(StorageFailing));
        }
        self.set_condition(condition, self.process, is_active, frame);
    }

    /// Called once in each heartbeat interval in which the process runs, so that its own pause accuses no peer.
    pub fn finish_interval(&mut self, interval_frames: u16) {
        let Some(frame) = self.frame else { return };
        self.bucket_levels.iter_mut().for_each(|level| *level = level.saturating_sub(interval_frames));
        for computer in Process::COMPUTERS.into_iter().filter(|&computer| computer != self.process) {
            let frame_count = &mut self.unheard_frame_counts[computer.get_index()];
            *frame_count = frame_count.saturating_add(interval_frames);
        }
        let is_over =
            |&mut (first, end, _): &mut (Frame, Frame, u64)| frame > (end + RUN_GAP_FRAMES).min(first + MAX_RUN_FRAMES);
        if let Some((first, end, count)) = self.missed_run.take_if(|run| self.has_flown && is_over(run)) {
            let change = MissedFrames { count, span: end.count_since(first) };
            self.add_observation(first, self.process, change);
            self.outage_start = None;
        }
        for peer in self.topology.iter_onboard() {
            let is_due =
                |(first, _): &mut (Frame, u32)| frame.0.abs_diff(first.0) >= OBSERVATION_INTERVAL_FRAMES.into();
            if let Some((_, count)) = self.omissions[peer.get_index()].take_if(is_due) {
                self.add_observation(frame, peer, Omitted { count });
            }
            if self.process.is_computer() && peer != self.process && !self.get_streaming_peers().contains(&peer) {
                let timeout_frames = match (self.process.get_role(), peer.get_role()) {
                    (Role::Controller(_), Role::DiscreteActuator) => HEARTBEAT_TIMEOUT_FRAMES,
                    _ => PROBE_TIMEOUT_FRAMES,
                };
                self.count_unheard_frames(peer, interval_frames, timeout_frames, frame);
            }
        }
    }

    /// Makes the next heartbeats repeat the observations from `first_index` on.
    pub fn rewind_pages(&mut self, first_index: u64) {
        self.unsent_index = self.unsent_index.min(first_index);
    }

    /// Returns the next observations that fit a heartbeat with `report`.
    pub fn take_page(&mut self, report: &RoleReport) -> ObservationPage {
        let first_index = self.unsent_index.max(self.oldest_index);
        let unsent = self.retained.iter().skip((first_index - self.oldest_index) as usize);
        let mut observations: Vec<_> = unsent.take(PAGE_OBSERVATIONS).copied().collect();
        if !observations.is_empty() {
            observations.truncate(report.count_fitting_observations());
        }
        self.unsent_index = first_index + observations.len() as u64;
        let has_more = self.unsent_index < self.oldest_index + self.retained.len() as u64;
        ObservationPage { first_index, is_oldest: first_index == self.oldest_index, has_more, observations }
    }

    /// Returns the peers that send to this process in every frame in which it works.
    fn get_streaming_peers(&self) -> &'static [Process] {
        match self.process.get_role() {
            Role::Channel(_) => &Process::SENSORS,
            Role::Controller(_) => &Process::CHANNELS,
            _ => &[],
        }
    }

    fn count_streaming_frame(&mut self, frame: Frame) {
        if std::mem::replace(&mut self.counted_frame, frame) != frame {
            for &peer in self.get_streaming_peers() {
                self.count_unheard_frames(peer, 1, STREAM_TIMEOUT_FRAMES, frame);
            }
        }
    }

    fn count_unheard_frames(&mut self, peer: Process, frame_count: u16, timeout_frames: u16, frame: Frame) {
        let (first_frame, unheard_count) = self.silences[peer.get_index()].get_or_insert((frame, 0));
        *unheard_count = unheard_count.saturating_add(frame_count);
        if let Some(first_frame) = (*unheard_count >= timeout_frames).then_some(*first_frame) {
            self.set_condition(Silent, peer, true, first_frame);
        }
    }

    fn set_condition(&mut self, condition: Condition, subject: Process, is_active: bool, frame: Frame) {
        if !is_active && self.deferred_subjects[condition as usize].has_any(subject) {
            self.deferred_subjects[condition as usize].remove_process(subject);
            self.count_omission(subject, frame);
        }
        if self.subjects[condition as usize].has_any(subject) == is_active {
            return;
        }
        if !is_active {
            self.subjects[condition as usize].remove_process(subject);
            self.add_observation(frame, subject, Left(condition));
        } else if self.admit_observation(subject) {
            self.subjects[condition as usize].insert_process(subject);
            self.deferred_subjects[condition as usize].remove_process(subject);
            self.add_observation(frame, subject, Entered(condition));
        } else if self.frame.is_some() {
            self.deferred_subjects[condition as usize].insert_process(subject);
        }
    }

    #[cold]
    fn count_omission(&mut self, subject: Process, frame: Frame) {
        let (_, count) = self.omissions[subject.get_index()].get_or_insert((frame, 0));
        *count = count.saturating_add(1);
    }

    fn admit_observation(&mut self, subject: Process) -> bool {
        let level = &mut self.bucket_levels[subject.get_index()];
        let is_admitted = self.frame.is_some() && *level <= (BURST_OBSERVATIONS - 1) * OBSERVATION_INTERVAL_FRAMES;
        *level += u16::from(is_admitted) * OBSERVATION_INTERVAL_FRAMES;
        is_admitted
    }

    #[cold]
    fn add_observation(&mut self, frame: Frame, subject: Process, change: ObservedChange) {
        if self.retained.len() == RETAINED_OBSERVATIONS {
            self.retained.pop_front();
            self.oldest_index += 1;
        }
        self.retained.push_back(Observation { frame, subject, change });
    }
}

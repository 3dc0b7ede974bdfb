//! The surface's rules (P1, P2, P4, P5). The binary `surface-model` explores them exhaustively.

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use super::{
    Epoch, Execution, FrameFloor, KnownEpochs, LaneGrant, LaneVersions, MAX_EXECUTION_COUNT, MAX_LANE_COUNT,
    MissedFrames, Summary, SurfaceReport, SurfaceRequest,
};
use crate::driver::{Mark, SAFE_STATE_MISSED_FRAMES};
use crate::stored::{DecodeError, decode_versioned, encode_versioned};
use crate::{Digest, Frame, RetainedState, Sequence};

/// The most records that wait for a majority. One lane's actuations may lead another's by this many frames.
const MAX_CANDIDATE_COUNT: usize = 8;
/// Between the reports that only make up for a lost one.
const REPORT_INTERVAL_FRAMES: u64 = 10;
/// A surface whose last output is older than this has stalled.
const MAX_MOVING_GAP_FRAMES: u64 = 3;
/// More than the timeouts between two writes of the memory.
const EPOCH_MARGIN: u64 = 4096;
/// Between the writes that only a change of the retained state causes.
const RETAINED_WRITE_INTERVAL_FRAMES: u64 = 50;
const FORMAT_VERSION: u8 = 1;

/// What the surface stores. A write is due whenever `revision` changes, and any other state of it may be written too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SurfaceMemory {
    pub revision: u64,
    pub epoch: Epoch,
    pub known_epochs: KnownEpochs,
    pub summary: Option<Summary>,
    #[serde(with = "super::execution_deltas")]
    pub executions: ArrayVec<Execution, MAX_EXECUTION_COUNT>,
    /// The highest record that was executed or closed.
    pub mark: Option<Mark>,
    /// Whether the surface may have forgotten a higher mark, and no later closure at or above `mark` has proven it.
    pub is_mark_unproven: bool,
    #[serde(default)]
    pub frame_floor: FrameFloor,
}

impl SurfaceMemory {
    /// Returns the stored form, which begins with its format version. Later releases decode it, whatever fields they have.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode_versioned(FORMAT_VERSION, self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_versioned(FORMAT_VERSION, bytes)
    }

    fn get_last_sequence(&self) -> Sequence {
        self.summary.map_or(Sequence(0), |summary| summary.history.get_last_sequence())
    }
}

/// What a starting surface can prove about its stored memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Freshness {
    /// It has the last revision that any earlier start had.
    Current,
    /// It was written when the surface stopped, and a later start's may be lost.
    Final,
    Unproven,
}

/// Why the surface began an epoch. Flight records hold it, so new variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EpochCause {
    /// [`SAFE_STATE_MISSED_FRAMES`] frames had no output.
    Timeout,
    /// It started, and remembers every setpoint command that has moved it.
    Restart,
    /// It started without that certainty, as at its first start, or a lane knew a higher epoch.
    MemoryLost,
    /// It was safe, and a lane's record of the last epoch had become too old to have a child.
    Expired,
    /// It had lost its memory, and took a lane's later summary.
    Seeded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SurfaceChange {
    Moved {
        summary: Summary,
        was_safe: bool,
    },
    /// The surface holds the safe output, until a descendant of a reset on `base` moves it.
    EpochBegan {
        epoch: Epoch,
        cause: EpochCause,
        base: Option<Summary>,
    },
}

#[derive(Clone, Copy, Debug, Hash)]
struct LaneSlot {
    grant: LaneGrant,
    /// The number of a request, and the revision that must be durable before it is answered.
    unanswered: Option<(u64, u64)>,
}

/// After each call, the caller stores [`Self::get_memory`] if its revision has changed, and then handles
/// [`Self::take_changes`] and [`Self::take_report`].
#[derive(Clone, Debug, Hash)]
pub struct Surface {
    lane_majority: u32,
    start_time_us: u64,
    memory: SurfaceMemory,
    durable_revision: u64,
    durable_sequence: Sequence,
    durable_mark: Option<Mark>,
    lanes: [Option<LaneSlot>; MAX_LANE_COUNT],
    last_token: u64,
    /// No token has a lower version. It is not stored: after a start, a lane that has moved installs it again.
    installed_version: u64,
    /// The records that a minority has sent, oldest first, each with a bit for each lane.
    candidates: ArrayVec<(Frame, Digest, u8), MAX_CANDIDATE_COUNT>,
    recent_outputs: u64,
    missed_frames: Option<MissedFrames>,
    /// While `missed_frames` is `None`: the frames that the timer has counted since the start, and the number of the first
    /// one, once a lane has told the time.
    initial_outage: (u64, Option<Frame>),
    clock_frame: Frame,
    /// The bound of the earlier starts' frames, until this one's first output.
    inherited_frame: Option<Frame>,
    /// The latest frame that was used since the last reading of the wall clock.
    untimed_frame: Option<Frame>,
    /// The retained state at the last write that it caused, and the frame of that write.
    stored_retained: (RetainedState, Frame),
    report_count: u64,
    is_report_due: bool,
    changes: Vec<SurfaceChange>,
}

impl Surface {
    /// Starts safe, in a new epoch.
    /// `start_time_us` is the Unix time, or any other number that outgrows the epochs and tokens of earlier starts.
    pub fn start(lane_count: usize, stored: Option<SurfaceMemory>, freshness: Freshness, start_time_us: u64) -> Self {
        let freshness = if stored.is_some() { freshness } else { Freshness::Unproven };
        let clock_frame = stored.as_ref().and_then(|stored| stored.summary).map_or(Frame(0), |summary| summary.frame);
        let inherited_frame = stored.as_ref().map(|stored| stored.frame_floor.find_floor(clock_frame, start_time_us));
        let retained = stored.as_ref().and_then(|stored| stored.summary).map(|summary| summary.retained);
        let mut surface = Self {
            lane_majority: lane_count as u32 / 2 + 1,
            start_time_us,
            memory: stored.unwrap_or_default(),
            durable_revision: 0,
            durable_sequence: Sequence(0),
            durable_mark: None,
            lanes: [None; _],
            last_token: start_time_us,
            installed_version: 0,
            candidates: ArrayVec::new(),
            recent_outputs: 0,
            missed_frames: None,
            initial_outage: (0, None),
            clock_frame,
            inherited_frame: inherited_frame.filter(|&frame| frame > Frame(0)),
            untimed_frame: None,
            stored_retained: (retained.unwrap_or_default(), Frame(0)),
            report_count: 0,
            is_report_due: false,
            changes: Vec::new(),
        };
        surface.skip_epochs(surface.memory.epoch, freshness);
        surface
    }

    pub fn get_memory(&self) -> &SurfaceMemory {
        &self.memory
    }

    /// Returns `None` until the first output of a start that continues no counter.
    pub fn get_missed_frames(&self) -> Option<MissedFrames> {
        self.missed_frames
    }

    /// Continues an earlier start's counter. The caller must have proof that the stored summary is that start's last output.
    pub fn resume_missed_frames(&mut self, missed_frames: MissedFrames) {
        self.missed_frames = Some(missed_frames);
    }

    pub fn get_lane_majority(&self) -> u32 {
        self.lane_majority
    }

    /// Returns the frame from which the surface is safe if no further output comes, or `None` while it is safe.
    pub fn get_timeout_frame(&self) -> Option<Frame> {
        let last = self.memory.summary.filter(|summary| summary.epoch == self.memory.epoch)?;
        Some(last.frame + SAFE_STATE_MISSED_FRAMES + 1)
    }

    /// Called once at the start of each frame, which the caller counts from the last output on its own clock.
    pub fn check_timeout(&mut self, frame: Frame) {
        // Until the first output after a start, `frame` is no frame number.
        self.clock_frame = frame.max(self.clock_frame + 1);
        self.inherited_frame = self.inherited_frame.map(|inherited_frame| inherited_frame + 1);
        match self.get_timeout_frame() {
            Some(timeout_frame) if frame < timeout_frame => {}
            Some(_) => self.begin_next_epoch(EpochCause::Timeout),
            None => (self.is_report_due, self.initial_outage.0) = (true, self.initial_outage.0 + 1),
        }
    }

    /// Counts an actuation that arrived before its deadline. Returns whether the surface moves to its output.
    pub fn handle_actuation(&mut self, lane: usize, fencing_token: u64, summary: &Summary) -> bool {
        let has_token = self.lanes[lane].is_some_and(|slot| slot.grant.fencing_token == fencing_token);
        if !has_token || summary.epoch != self.memory.epoch {
            self.is_report_due = true;
            return false;
        }
        if self.memory.summary.is_some_and(|last| summary.frame <= last.frame) || !self.count_lane(lane, summary) {
            return false;
        }
        // The timer runs late after a stall, so a gap may show only in the frame number.
        if self.get_timeout_frame().is_some_and(|timeout_frame| summary.frame >= timeout_frame) {
            self.begin_next_epoch(EpochCause::Timeout);
            return false;
        }
        self.move_to(*summary);
        true
    }

    /// `arrival_ns` is on the clock of the closure's deadline.
    pub fn handle_request(&mut self, lane: usize, request: &SurfaceRequest, arrival_ns: i64) {
        if !self.admit_versions(lane, request.versions) {
            self.is_report_due = true;
            return;
        }
        if request.epoch > self.memory.epoch {
            // This start's epochs may have had the numbers of forgotten ones.
            self.skip_epochs(request.epoch, Freshness::Unproven);
        } else if request.is_epoch_expired && request.epoch == self.memory.epoch && self.get_timeout_frame().is_none() {
            self.begin_next_epoch(EpochCause::Expired);
        }
        // While outputs come, a lane that is ahead must not move the aircraft's time.
        if self.get_timeout_frame().is_none() {
            if request.marked_through > Frame(0) {
                self.note_used_frame(request.marked_through);
                self.locate_initial_outage(request.marked_through + 1);
            } else if let Some(inherited_frame) = self.inherited_frame {
                // P4: a lane without a record may have used any frame up to this, and continues after it.
                self.clock_frame = self.clock_frame.max(inherited_frame);
                self.reserve_frames(inherited_frame);
            }
        }
        let needs_seed = |seed: &Summary| {
            let is_older = |own: Summary| own.get_rank() < seed.get_rank();
            seed.epoch < self.memory.known_epochs.first && self.memory.summary.is_none_or(is_older)
        };
        if let Some(seed) = request.seed.filter(needs_seed) {
            (self.memory.summary, self.memory.mark) = (Some(seed), self.memory.mark.max(seed.history.mark));
            self.memory.revision += 1;
            self.begin_next_epoch(EpochCause::Seeded);
        }
        if let Some(closure) = request.closure.filter(|closure| arrival_ns < closure.deadline_ns) {
            let (memory, mark) = (&mut self.memory, Some(closure.mark));
            let is_proof = memory.is_mark_unproven && closure.memory_id == memory.known_epochs.get_memory_id();
            if mark > memory.mark || is_proof && mark == memory.mark {
                memory.is_mark_unproven &= !is_proof;
                (memory.mark, memory.revision) = (mark, memory.revision + 1);
            }
        }
        let revision = self.memory.revision;
        let slot = self.fence_lane(lane, request.boot);
        slot.grant.received_number = slot.grant.received_number.max(request.number);
        slot.grant.version = slot.grant.version.max(request.versions.latest);
        slot.unanswered.get_or_insert((request.number, revision));
        self.answer_requests();
    }

    /// Called after actuations and requests, with the clock of `start_time_us` if that is a wall clock. Without it, a restart
    /// that a lane's record doesn't survive moves frame time ahead by up to 150 s.
    pub fn observe_wall_clock(&mut self, unix_time_us: u64) {
        if let Some(frame) = self.untimed_frame.take() {
            let is_output = self.get_timeout_frame().is_some();
            self.memory.revision += u64::from(self.memory.frame_floor.update_offset(frame, unix_time_us, is_output));
        }
    }

    /// Reports that `memory`, a copy of [`Self::get_memory`] since this start, is durable.
    pub fn handle_synced(&mut self, memory: &SurfaceMemory) {
        if memory.revision > self.durable_revision {
            (self.durable_revision, self.durable_mark) = (memory.revision, memory.mark);
            self.durable_sequence = memory.get_last_sequence();
            self.answer_requests();
        }
    }

    /// Takes back the actuations since the copy `earlier`, of which nothing has been shown, and begins a safe epoch. No
    /// memory in between may have been made durable.
    pub fn revert_actuations(&mut self, earlier: Self) {
        let later = std::mem::replace(self, earlier);
        (self.memory.revision, self.memory.frame_floor) = (later.memory.revision + 1, later.memory.frame_floor);
        self.clock_frame = later.clock_frame;
        self.begin_next_epoch(if self.get_timeout_frame().is_some() {
            EpochCause::Timeout
        } else {
            EpochCause::Expired
        });
    }

    pub fn take_changes(&mut self) -> impl Iterator<Item = SurfaceChange> {
        self.changes.drain(..)
    }

    /// Returns the report for all lanes, if one is due.
    pub fn take_report(&mut self) -> Option<SurfaceReport> {
        std::mem::take(&mut self.is_report_due).then(|| {
            self.report_count += 1;
            SurfaceReport {
                epoch: self.memory.epoch,
                number: self.report_count,
                known_epochs: self.memory.known_epochs.clone(),
                summary: self.memory.summary,
                grants: self.lanes.map(|slot| Some(slot?.grant)),
                executions: self.memory.executions.clone(),
                durable_sequence: self.durable_sequence,
                high_water_mark: self.memory.mark,
                durable_mark: self.durable_mark,
                is_mark_unproven: self.memory.is_mark_unproven,
                clock_frame: self.clock_frame,
                recent_outputs: self.recent_outputs,
                missed_frames: self.missed_frames.or(self.get_initial_outage()),
            }
        })
    }

    /// P1: returns whether a lane with these versions may have a token. One that has moved first *installs* its version. That
    /// voids the tokens of its predecessor, and of each lane that may still listen to that (`move-model`).
    fn admit_versions(&mut self, lane: usize, LaneVersions { own, latest }: LaneVersions) -> bool {
        if own > self.installed_version {
            let is_older = |index: &usize| self.lanes[*index].is_some_and(|slot| slot.grant.version < own);
            let older_lanes: ArrayVec<_, MAX_LANE_COUNT> = (0..MAX_LANE_COUNT).filter(is_older).collect();
            // The wait only saves frames: while outputs come, the other lanes have time to raise their tokens.
            let is_moving = self.get_timeout_frame().is_some()
                && self.memory.summary.is_some_and(|last| self.clock_frame <= last.frame + MAX_MOVING_GAP_FRAMES);
            if is_moving && older_lanes.iter().any(|&index| index != lane) {
                return false;
            }
            self.installed_version = own;
            for index in older_lanes {
                self.lanes[index] = None;
                self.candidates.iter_mut().for_each(|(_, _, lanes)| *lanes &= !(1 << index));
            }
        }
        latest >= self.installed_version
    }

    /// Returns the lane's slot. A new boot gets a new token, and no actuation of an earlier one counts any more.
    fn fence_lane(&mut self, lane: usize, boot: [u8; 8]) -> &mut LaneSlot {
        self.lanes[lane].take_if(|slot| slot.grant.boot != boot);
        self.lanes[lane].get_or_insert_with(|| {
            self.last_token += 1;
            self.candidates.iter_mut().for_each(|(_, _, lanes)| *lanes &= !(1 << lane));
            LaneSlot {
                grant: LaneGrant {
                    boot,
                    fencing_token: self.last_token,
                    version: 0,
                    received_number: 0,
                    answered_number: 0,
                },
                unanswered: None,
            }
        })
    }

    fn answer_requests(&mut self) {
        for slot in self.lanes.iter_mut().flatten() {
            if let Some((number, _)) = slot.unanswered.take_if(|(_, revision)| *revision <= self.durable_revision) {
                slot.grant.answered_number = slot.grant.answered_number.max(number);
            }
        }
        self.is_report_due = true;
    }

    /// Returns whether `lane` completes a majority for the record.
    fn count_lane(&mut self, lane: usize, &Summary { frame, digest, .. }: &Summary) -> bool {
        let index = self.candidates.iter().position(|candidate| (candidate.0, candidate.1) == (frame, digest));
        let lanes = index.map_or(0, |index| self.candidates.remove(index).2) | 1 << lane;
        if self.candidates.is_full() {
            self.candidates.remove(0);
        }
        self.candidates.push((frame, digest, lanes));
        lanes.count_ones() >= self.lane_majority
    }

    fn move_to(&mut self, summary: Summary) {
        let (was_safe, memory) = (self.get_timeout_frame().is_none(), &mut self.memory);
        let last_sequence = memory.get_last_sequence();
        let last_frame = memory.summary.filter(|last| !last.is_migrated()).map(|last| last.frame);
        for (age, &sequence) in summary.history.recent.iter().enumerate().rev() {
            if sequence > last_sequence {
                if memory.executions.is_full() {
                    memory.executions.remove(0);
                }
                memory.executions.push(Execution { sequence, frame: summary.frame - age as u64 });
                (memory.mark, memory.revision) = (memory.mark.max(summary.history.mark), memory.revision + 1);
            }
        }
        let age_frames = last_frame.map_or(1, |last_frame| summary.frame.count_since(last_frame));
        let earlier_outputs = if last_frame.is_some() { self.recent_outputs } else { u64::MAX };
        self.recent_outputs = earlier_outputs.unbounded_shl(age_frames.min(64) as u32) | 1;
        self.locate_initial_outage(summary.frame);
        self.missed_frames = Some(match self.missed_frames {
            Some(missed) => MissedFrames { count: missed.count + age_frames - 1, ..missed },
            None => self.get_initial_outage().unwrap_or(MissedFrames { first_frame: summary.frame, count: 0 }),
        });
        let memory = &mut self.memory;
        memory.summary = Some(summary);
        let (stored_retained, write_frame) = self.stored_retained;
        if summary.retained != stored_retained && summary.frame >= write_frame + RETAINED_WRITE_INTERVAL_FRAMES {
            (self.stored_retained, memory.revision) = ((summary.retained, summary.frame), memory.revision + 1);
        }
        (self.clock_frame, self.inherited_frame, self.untimed_frame) = (summary.frame, None, None);
        self.note_used_frame(summary.frame);
        self.candidates.retain(|(frame, ..)| *frame > summary.frame);
        self.is_report_due |= was_safe || summary.frame.0 % REPORT_INTERVAL_FRAMES < age_frames;
        self.changes.push(SurfaceChange::Moved { summary, was_safe });
    }

    /// An aircraft that has no earlier output has missed nothing.
    fn locate_initial_outage(&mut self, current_frame: Frame) {
        if let (None, Some(last)) = (self.missed_frames, self.memory.summary.filter(|last| !last.is_migrated())) {
            let (frame_count, first_frame) = &mut self.initial_outage;
            first_frame.get_or_insert((current_frame - *frame_count).max(last.frame + 1));
        }
    }

    fn get_initial_outage(&self) -> Option<MissedFrames> {
        let (count, first_frame) = self.initial_outage;
        Some(MissedFrames { first_frame: first_frame?, count })
    }

    fn note_used_frame(&mut self, frame: Frame) {
        (self.clock_frame, self.untimed_frame) = (self.clock_frame.max(frame), self.untimed_frame.max(Some(frame)));
        self.reserve_frames(frame);
    }

    fn reserve_frames(&mut self, used_frame: Frame) {
        self.memory.revision += u64::from(self.memory.frame_floor.reserve_frames(used_frame, self.start_time_us));
    }

    /// Begins an epoch above `known` and above those after it that were never stored. If the clock is too far behind for
    /// that, its low digits still separate two starts on the same memory.
    fn skip_epochs(&mut self, known: Epoch, freshness: Freshness) {
        let epoch = Epoch(self.start_time_us.max(known.0 + EPOCH_MARGIN + self.start_time_us % EPOCH_MARGIN));
        match freshness {
            Freshness::Current => {}
            Freshness::Final => self.memory.known_epochs.forget_epochs(Epoch(known.0 + 1)..epoch),
            // P2: a stale journal names an earlier epoch for a setpoint that was signed again for a forgotten one.
            Freshness::Unproven => self.memory.known_epochs = KnownEpochs { first: epoch, earlier: ArrayVec::new() },
        }
        let is_current = freshness == Freshness::Current;
        (self.missed_frames, self.initial_outage) = (None, (0, None));
        self.memory.is_mark_unproven |= !is_current;
        self.memory.revision += 1;
        self.begin_epoch(epoch, if is_current { EpochCause::Restart } else { EpochCause::MemoryLost });
    }

    fn begin_next_epoch(&mut self, cause: EpochCause) {
        self.begin_epoch(Epoch(self.memory.epoch.0 + 1), cause);
    }

    fn begin_epoch(&mut self, epoch: Epoch, cause: EpochCause) {
        (self.memory.epoch, self.is_report_due) = (epoch, true);
        self.candidates.clear();
        self.changes.push(SurfaceChange::EpochBegan { epoch, cause, base: self.memory.summary });
    }
}

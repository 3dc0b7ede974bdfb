//! The surface, and the timer that turns its outputs into steps of the physics.
//!
//! Outputs move the surface at once, and the next poll steps the physics with the newest, so a backlog never reaches it.
//! The timer steps it while outputs are missing.

use std::sync::Arc;

use gerrow_law::driver::SAFE_STATE_MISSED_FRAMES;
use gerrow_law::surface::{Surface, SurfaceMemory, SurfaceReport};
use gerrow_law::{RetainedLayout, Values};
use gerrow_physics::{Advance, DeviceTime};
use gerrow_record::{Event, FRAME_NS, Frame};

use crate::LaneMessage;

/// How much later than a frame after the last output the timer takes over.
const OUTPUT_JITTER_NS: i64 = FRAME_NS / 4;
/// How long after its deadline the surface holds an output, and how long a setpoint may wait at its barrier.
const HOLD_NS: i64 = SAFE_STATE_MISSED_FRAMES as i64 * FRAME_NS;
/// P4: how long after its deadline an output may act on the physics: the surface's hold, and two frames of transport.
const MAX_OUTPUT_AGE_NS: i64 = HOLD_NS + 2 * FRAME_NS;

/// What waits for the barrier.
#[derive(Clone, Hash)]
enum Visibility {
    Visible,
    /// The reports wait, since they deny what a replica may hold, or show a mark that it lacks.
    ReportsHeld,
    /// A new setpoint waits, and with it the physics, the reports and the flight record.
    Tentative {
        before: Box<Surface>,
        next_frame_before: Option<Frame>,
        /// Those of the setpoint's output and of each later one, oldest first.
        steps: Vec<TentativeSteps>,
        /// The host's time at the last tick, and how long the wait has lasted while this process ran.
        last_tick_ns: i64,
        duration_ns: i64,
    },
}

/// The steps of an output that waits for the barrier.
#[derive(Clone, Hash)]
pub(super) struct TentativeSteps {
    controls: Values,
    step_counts: (u64, u64),
    next_frame: Option<Frame>,
    expiry_ns: Option<i64>,
}

impl TentativeSteps {
    pub fn create_advance(&self) -> Advance {
        let Self { ref controls, step_counts: (step_count, controlled_step_count), next_frame, expiry_ns } = *self;
        Advance { step_count, controls: controls.clone(), controlled_step_count, next_frame, deadline_ns: expiry_ns }
    }
}

/// The last output that moved the surface.
#[derive(Clone, Default, Hash)]
struct HeldOutput {
    values: Values,
    deadline_ns: i64,
    /// Its frame, until the physics has had it.
    unsent_frame: Option<Frame>,
    /// A bit for each lane that has asked for a new epoch since.
    expired_lanes: u8,
}

#[derive(Clone, Hash)]
pub(super) struct SurfaceDevice {
    surface: Surface,
    visibility: Visibility,
    retained_layout: Arc<RetainedLayout>,
    output: HeldOutput,
    /// The frame of the next step. `None` until the first output, while the aircraft is held.
    next_frame: Option<Frame>,
    /// On the running clock.
    pub next_step_ns: i64,
}

impl SurfaceDevice {
    /// Its first reports wait for the barrier, so that no unread replica can bring back what they deny.
    pub fn new(surface: Surface, retained_layout: Arc<RetainedLayout>, running_ns: i64) -> Self {
        let (visibility, output) = (Visibility::ReportsHeld, HeldOutput::default());
        Self { surface, visibility, retained_layout, output, next_frame: None, next_step_ns: running_ns }
    }

    pub fn get_missed_frames(&self) -> Option<gerrow_law::surface::MissedFrames> {
        self.surface.get_missed_frames()
    }

    pub fn get_memory(&self) -> &SurfaceMemory {
        self.surface.get_memory()
    }

    /// While this holds, the caller must neither poll nor pass on a lane's request.
    pub fn is_tentative(&self) -> bool {
        matches!(self.visibility, Visibility::Tentative { .. })
    }

    /// Returns whether the memory must now pass the barrier.
    #[must_use]
    pub fn handle_message(&mut self, lane: usize, message: LaneMessage, host_ns: i64) -> bool {
        match message {
            LaneMessage::Request(request) => {
                // P5: the lane's record can be older than the last output, and a deadline from another host can be far too early.
                let is_expired = request.is_epoch_expired
                    && request.epoch == self.get_memory().epoch
                    && Some(request.marked_through + 1) >= self.surface.get_timeout_frame();
                self.output.expired_lanes = self.output.expired_lanes & !(1 << lane) | u8::from(is_expired) << lane;
                let get_claims =
                    |memory: &SurfaceMemory| (memory.known_epochs.first, memory.mark, memory.is_mark_unproven);
                let claims_before = get_claims(self.get_memory());
                self.surface.handle_request(lane, &request, host_ns);
                let has_new_claim = get_claims(self.get_memory()) != claims_before;
                if has_new_claim {
                    self.visibility = Visibility::ReportsHeld;
                }
                has_new_claim
            }
            LaneMessage::Output(actuation) => {
                let (summary, was_driven) = (&actuation.summary, self.is_driven());
                let last_sequence = self.get_memory().summary.map(|last| last.history.get_last_sequence());
                let has_setpoint = summary.history.get_last_sequence() > last_sequence.unwrap_or_default();
                let before = (has_setpoint && !self.is_tentative()).then(|| Box::new(self.surface.clone()));
                if !self.surface.handle_actuation(lane, actuation.fencing_token, summary) {
                    return false;
                }
                if let Some(before) = before {
                    self.visibility = Visibility::Tentative {
                        before,
                        next_frame_before: self.next_frame,
                        steps: Vec::new(),
                        last_tick_ns: host_ns,
                        duration_ns: 0,
                    };
                }
                self.next_frame.take_if(|_| !was_driven);
                let (deadline_ns, unsent_frame) = (actuation.deadline_ns, Some(summary.frame));
                self.output = HeldOutput { values: actuation.output, deadline_ns, unsent_frame, expired_lanes: 0 };
                has_setpoint
            }
        }
    }

    pub fn observe_wall_clock(&mut self, unix_time_us: u64) {
        self.surface.observe_wall_clock(unix_time_us);
    }

    pub fn handle_synced(&mut self, memory: &SurfaceMemory) {
        self.surface.handle_synced(memory);
    }

    /// If a new output has to wait for the barrier, adds its steps to those that wait, and returns all of them.
    pub fn extend_tentative_steps(&mut self) -> Option<&[TentativeSteps]> {
        let step_counts = self.is_tentative().then(|| self.take_output_steps())??;
        let (controls, next_frame, expiry_ns) =
            (self.output.values.clone(), self.next_frame, self.get_output_expiry_ns());
        let Visibility::Tentative { steps, .. } = &mut self.visibility else { return None };
        steps.push(TentativeSteps { controls, step_counts, next_frame, expiry_ns });
        Some(steps)
    }

    /// Returns the steps that have waited, without those of outputs that are now too old.
    #[must_use]
    pub fn handle_barrier_passed(&mut self, time: DeviceTime) -> Vec<TentativeSteps> {
        let Visibility::Tentative { mut steps, .. } = std::mem::replace(&mut self.visibility, Visibility::Visible)
        else {
            return Vec::new();
        };
        self.next_step_ns = time.running_ns + FRAME_NS + OUTPUT_JITTER_NS;
        steps.retain(|steps| steps.expiry_ns.is_none_or(|expiry_ns| time.host_ns < expiry_ns));
        steps
    }

    /// Called at each tick. Returns whether a setpoint has waited for as long as the surface holds an output.
    pub fn check_stall_timeout(&mut self, host_ns: i64) -> bool {
        let Visibility::Tentative { last_tick_ns, duration_ns, .. } = &mut self.visibility else { return false };
        *duration_ns += (host_ns - std::mem::replace(last_tick_ns, host_ns)).min(FRAME_NS);
        *duration_ns >= HOLD_NS
    }

    /// Takes back the setpoint that waits, if any. The surface is then safe.
    pub fn revert_setpoint(&mut self) {
        if let Visibility::Tentative { before, next_frame_before, .. } =
            std::mem::replace(&mut self.visibility, Visibility::ReportsHeld)
        {
            self.surface.revert_actuations(*before);
            self.next_frame = next_frame_before;
        }
    }

    pub fn take_events(&mut self) -> impl Iterator<Item = Event> {
        (!self.is_tentative())
            .then(|| self.surface.take_changes())
            .into_iter()
            .flatten()
            .flat_map(Event::describe_change)
    }

    pub fn take_report(&mut self) -> Option<SurfaceReport> {
        matches!(self.visibility, Visibility::Visible).then(|| self.surface.take_report()).flatten()
    }

    /// Runs the timeout and the timer. Returns [`Advance::step_count`] and [`Advance::controlled_step_count`], if the physics
    /// is due.
    pub fn poll_timers(&mut self, time: DeviceTime) -> Option<(u64, u64)> {
        // P5: a stall delays the timeout because outputs may be on their way. These lanes have none, and wait for it.
        if let Some(timeout_frame) = self.surface.get_timeout_frame()
            && self.output.expired_lanes.count_ones() >= self.surface.get_lane_majority()
            && time.host_ns >= self.output.deadline_ns.saturating_add(HOLD_NS)
        {
            self.surface.check_timeout(timeout_frame);
        }
        let step_counts = if let Some(step_counts) = self.take_output_steps() {
            self.next_step_ns = time.running_ns + FRAME_NS + OUTPUT_JITTER_NS;
            step_counts
        } else if time.running_ns >= self.next_step_ns {
            self.next_step_ns += FRAME_NS;
            self.surface.check_timeout(self.next_frame.unwrap_or_default());
            self.next_frame = self.next_frame.map(|frame| frame + 1);
            [self.next_frame.is_some().into(); 2].into()
        } else {
            return None;
        };
        // After a stall, the surface can hold an old output until a newer one or its timeout comes.
        self.get_output_expiry_ns().is_none_or(|expiry_ns| time.host_ns < expiry_ns).then_some(step_counts)
    }

    pub fn create_advance(&self, (step_count, controlled_step_count): (u64, u64)) -> Advance {
        let controls = match self.get_memory().summary {
            _ if self.is_driven() => self.output.values.clone(),
            last => self.retained_layout.compute_safe_output(&last.map(|last| last.retained).unwrap_or_default()),
        };
        Advance {
            step_count,
            controls,
            controlled_step_count,
            next_frame: self.next_frame,
            deadline_ns: self.get_output_expiry_ns(),
        }
    }

    /// Returns the step counts of an output that the physics has not had.
    fn take_output_steps(&mut self) -> Option<(u64, u64)> {
        let output_frame = self.output.unsent_frame.take()?;
        let frame = self.next_frame.unwrap_or(output_frame);
        let next_frame = *self.next_frame.insert(frame.max(output_frame + 1));
        // A longer gap that the timer has missed is a stall of this process, during which the physics stands still.
        Some((next_frame.count_since(frame).min(SAFE_STATE_MISSED_FRAMES + 1), next_frame.count_since(output_frame)))
    }

    fn get_output_expiry_ns(&self) -> Option<i64> {
        self.is_driven().then(|| self.output.deadline_ns.saturating_add(MAX_OUTPUT_AGE_NS))
    }

    fn is_driven(&self) -> bool {
        self.surface.get_timeout_frame().is_some()
    }
}

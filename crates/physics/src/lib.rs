//! What is behind an aircraft's simulated devices: one trait, with the built-in and the external implementation. No I/O.
//!
//! Whatever performs an effect also remembers it, so each implementation is the discrete devices too
//! (journal/decisions/physics-is-the-device.md).

#![forbid(unsafe_code)]

mod built_in;
mod clock_reading;
pub mod external;
mod flight;
pub mod freighter;
mod noise;
mod signals;
mod standalone;
mod stored;

use gerrow_law::discrete::{DiscreteActuation, DiscreteReply, DiscreteRequest};
use gerrow_law::{Frame, Sequence, Values};
use gerrow_record::{CommandAction, Event, Process};

pub use self::built_in::BuiltInPhysics;
pub use self::clock_reading::ClockReading;
pub use self::external::ExternalPhysics;
pub use self::signals::{PhysicsSetup, SignalError, SimulatedSensor};
pub use self::standalone::StandaloneFlight;
pub use self::stored::{DeviceMemories, StoredFreshness, StoredPhysics};

pub trait Physics {
    /// The first call. `boot` must be drawn at random for each start.
    fn resume_from(&mut self, stored: StoredPhysics, freshness: StoredFreshness, boot: u64, call: &mut PhysicsCall);

    fn advance_steps(&mut self, advance: &Advance, call: &mut PhysicsCall);

    /// Publishes the quantities that `advances` would give, and changes nothing. Physics in real time can't do that.
    fn preview_steps(&self, _advances: &[Advance], _call: &mut PhysicsCall) {}

    /// The request's deadline is on the clock of [`DeviceTime::host_ns`].
    fn handle_request(&mut self, actuator: Process, request: &DiscreteRequest, call: &mut PhysicsCall);

    /// Reports that every later start with proof will find the state of the last [`Persistence::Barrier`].
    fn handle_barrier_passed(&mut self, _call: &mut PhysicsCall) {}

    /// Reports that the outcomes and marks in `synced` are durable.
    fn handle_synced(&mut self, synced: &DeviceMemories, call: &mut PhysicsCall);

    /// With `is_sealed`, no call may follow, and a later start can answer for this one's commands without proof.
    fn create_stored(&self, is_sealed: bool) -> StoredPhysics;

    /// Continues from `merged`, which is [`Self::create_stored`] after [`StoredPhysics::merge_copy`].
    fn adopt_merged(&mut self, merged: StoredPhysics);
}

/// The present, on an airframe's two clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeviceTime {
    /// The host's monotonic time, for deadlines.
    pub host_ns: i64,
    /// For timeouts. It stands still during a stall of the airframe, which says nothing about the lanes or the physics.
    pub running_ns: i64,
}

/// The time of one call of a [`Physics`], and what the caller must then do, in order.
#[derive(Default)]
pub struct PhysicsCall {
    pub time: DeviceTime,
    pub actions: Vec<PhysicsAction>,
}

impl PhysicsCall {
    fn record_event(&mut self, event: Event) {
        self.send_output(PhysicsOutput::Record { time_ns: self.time.host_ns, event });
    }

    fn send_output(&mut self, output: PhysicsOutput) {
        self.actions.push(PhysicsAction::Output(output));
    }

    fn store_state(&mut self, persistence: Persistence) {
        self.actions.push(PhysicsAction::Store(persistence));
    }
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "the largest variant is the one that each frame uses")]
pub enum PhysicsAction {
    Store(Persistence),
    Output(PhysicsOutput),
}

/// What must happen to [`Physics::create_stored`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Persistence {
    /// No later reply may leave before [`Physics::handle_barrier_passed`]. It includes `Marks`.
    Barrier,
    /// Its marks must become durable.
    Marks,
    /// Its effects and outcomes must become durable.
    Outcomes,
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "the largest variant is the one that each frame uses")]
pub enum PhysicsOutput {
    Record {
        time_ns: i64,
        event: Event,
    },
    /// The true value of each of the law's sensor fields. `None` silences the sensors.
    Quantities(Option<Values>),
    Reply(Process, DiscreteReply),
    /// Answer it with [`BuiltInPhysics::finish_effect`].
    EffectStarted(Process),
    ServerRequest(Box<external::PhysicsRequest>),
    ServerTimeout,
}

/// Steps of 20 ms, and the controls for the last of them.
pub struct Advance {
    pub step_count: u64,
    /// The law's output.
    pub controls: Values,
    /// To how many of the last steps `controls` belong. It exceeds `step_count` if they come after their step.
    pub controlled_step_count: u64,
    /// The frame of the next step. `None` while the aircraft is held.
    pub next_frame: Option<Frame>,
    /// When `controls` become too old, on the host's clock. `None` for the safe output.
    pub deadline_ns: Option<i64>,
}

/// Returns the event for the start of an effect in `frame`, or `None` if `actuator` has no such effect.
fn describe_effect(
    actuator: Process,
    sequence: Sequence,
    actuation: &DiscreteActuation,
    frame: Frame,
) -> Option<Event> {
    let action = actuation.effect.parse().ok().filter(|action: &CommandAction| action.get_actuator() == actuator)?;
    let (id, bound_frame) = (actuation.command_id.parse().ok()?, actuation.bound_frame);
    Some(Event::Effect { id, action, sequence, frame, bound_frame })
}

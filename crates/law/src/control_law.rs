//! The short form of a declaration, for a law that flies three setpoints.

use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::physics::ModelDefinition;
use crate::{Aircraft, Envelope, Inputs, Law, ReferenceActions, SensorFlags, Setpoints, Signals, create_aircraft_law};

/// The length of a frame.
pub const FRAME_S: f32 = 0.02;

/// Control software for one aircraft.
///
/// Channels vote on the bits of the output and of the serialized state, so both must be pure functions of the
/// arguments: no clock, random source, global variable or hash map order, and [`libm`] for transcendental functions.
pub trait ControlLaw: Send + Sync + 'static {
    const NAME: &'static str;
    /// Increment it with each change of behavior or of `State`. Processes of different versions refuse each other.
    const VERSION: u32;
    /// What `actuator:surfaces` holds in the safe state.
    const SAFE_OUTPUT: Self::Output;
    const INITIAL_SETPOINTS: Setpoints;
    /// The setpoints that the law flies. The gateway refuses the others.
    const ENVELOPE: Envelope = Envelope::WIDEST;
    /// Set it if the methods copy `State` into global variables and back, as generated C needs. A process then makes one
    /// call at a time.
    const HAS_GLOBAL_STATE: bool = false;

    /// Everything that the law keeps between frames, at most [`MAX_LAW_STATE_BYTES`](crate::MAX_LAW_STATE_BYTES) when serialized.
    type State: Serialize + DeserializeOwned;
    type Sensors: Signals;
    type Output: Signals;

    /// Returns the state from which the law continues smoothly after `last_output`: at the first start, and in
    /// flight when no channel holds the state any more.
    fn initialize_state(&self, last_output: &Self::Output, setpoints: &Setpoints) -> Self::State;

    /// Computes one frame. Every field of `sensors` is within its range.
    fn compute_output(
        &self,
        state: &mut Self::State,
        sensors: &Self::Sensors,
        sensor_flags: SensorFlags,
        setpoints: &Setpoints,
    ) -> Self::Output;

    /// Returns the physics that `determinism`, `sim`, `run` and the simulated devices fly instead of the built-in freighter.
    fn get_physics(&self) -> Option<ModelDefinition> {
        None
    }
}

/// See [`create_aircraft_law`].
pub fn create_law<L: ControlLaw>(law: L) -> Arc<dyn Law> {
    create_aircraft_law(LawAircraft(law))
}

struct LawAircraft<L>(L);

impl<L: ControlLaw> Aircraft for LawAircraft<L> {
    const NAME: &'static str = L::NAME;
    const VERSION: u32 = L::VERSION;
    const SAFE_OUTPUT: L::Output = L::SAFE_OUTPUT;
    const INITIAL_SETTINGS: Setpoints = L::INITIAL_SETPOINTS;
    const ENVELOPE: Envelope = L::ENVELOPE;
    const HAS_GLOBAL_STATE: bool = L::HAS_GLOBAL_STATE;

    type Sensors = L::Sensors;
    type Output = L::Output;
    type Settings = Setpoints;
    type Actions = ReferenceActions;
    type State = L::State;
    type Retained = ();
    type Telemetry = ();

    fn initialize_state(&self, last_output: &L::Output, setpoints: &Setpoints) -> L::State {
        self.0.initialize_state(last_output, setpoints)
    }

    fn compute_frame(&self, state: &mut L::State, (): &mut (), inputs: &Inputs<Self>) -> (L::Output, ()) {
        (self.0.compute_output(state, inputs.sensors, inputs.sensor_flags, inputs.settings), ())
    }

    fn get_physics(&self) -> Option<ModelDefinition> {
        self.0.get_physics()
    }
}

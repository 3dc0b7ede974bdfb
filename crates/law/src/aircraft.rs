//! The trait with which a user declares an aircraft.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::physics::ModelDefinition;
use crate::{Actions, Envelope, SensorFlags, Settings, Signals};

/// An aircraft's signals, commands and control software.
///
/// Channels vote on the bits of all that the methods return or change, so those must be pure functions of the
/// arguments: no clock, random source, global variable or hash map order, and [`libm`] for transcendental functions.
pub trait Aircraft: Send + Sync + Sized + 'static {
    const NAME: &'static str;
    /// Increment it with each change of behavior or of `State`. Processes of different versions refuse each other.
    const VERSION: u32;
    /// What the surface holds in the safe state. A field with `#[signal(hold)]` has this value only until the first output.
    const SAFE_OUTPUT: Self::Output;
    /// The settings before any command. A table starts as [`Table::EMPTY`](crate::Table::EMPTY).
    const INITIAL_SETTINGS: Self::Settings;
    /// Narrows the ranges of the settings with the roles `Altitude`, `Heading` and `Airspeed`, for new commands.
    const ENVELOPE: Envelope = Envelope::UNLIMITED;
    /// Set it if the methods copy `State` into global variables and back, as generated C needs. A process then makes one
    /// call at a time.
    const HAS_GLOBAL_STATE: bool = false;

    type Sensors: Signals;
    type Output: Signals;
    /// What operators can set.
    type Settings: Settings;
    /// What operators can make the discrete actuators do, or `()`.
    type Actions: Actions;
    /// What the law keeps between frames, until a safe state: at most [`MAX_LAW_STATE_BYTES`](crate::MAX_LAW_STATE_BYTES).
    type State: Serialize + DeserializeOwned;
    /// What the law also keeps through a safe state, or `()`. The surface stores it.
    type Retained: Signals + Default;
    /// What the law reports to the record and the ground in each frame, or `()`.
    type Telemetry: Signals;

    /// Checks the settings against each other. The gateway and the channels refuse a command after which this fails.
    fn validate_settings(_settings: &Self::Settings) -> Result<(), &'static str> {
        Ok(())
    }

    /// Returns the state from which the law continues smoothly after `last_output`: at the first start, and after a safe state.
    fn initialize_state(&self, last_output: &Self::Output, settings: &Self::Settings) -> Self::State;

    fn compute_frame(
        &self,
        state: &mut Self::State,
        retained: &mut Self::Retained,
        inputs: &Inputs<Self>,
    ) -> (Self::Output, Self::Telemetry);

    /// Returns the physics that `determinism`, `sim`, `run` and the simulated devices fly instead of the built-in freighter.
    fn get_physics(&self) -> Option<ModelDefinition> {
        None
    }
}

/// The voted inputs of one frame.
#[non_exhaustive]
pub struct Inputs<'a, A: Aircraft> {
    /// Every field is within its range.
    pub sensors: &'a A::Sensors,
    pub sensor_flags: SensorFlags,
    pub settings: &'a A::Settings,
}

//! A law as the protocol and the checker see it: a pure function over opaque state bytes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Envelope, Samples, Setpoints, Values};

/// The largest serialized state that a [`ControlLaw`](crate::ControlLaw) may have.
pub const MAX_LAW_STATE_BYTES: usize = 64 * 1024;

/// The largest state of a [`Law`]: the control law's, and at most 91 bytes of sensor selection.
pub const MAX_STATE_BYTES: usize = MAX_LAW_STATE_BYTES + 91;

/// One named quantity of a sample or an output, with its valid range.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Field {
    pub name: String,
    pub min: f32,
    pub max: f32,
}

/// What the rest of the system must know about a law.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LawDescription {
    pub name: String,
    pub version: u32,
    pub sensor_fields: Vec<Field>,
    pub output_fields: Vec<Field>,
    /// The output that `actuator:surfaces` holds in the safe state.
    pub safe_output: Values,
    /// The setpoints before any command.
    pub initial_setpoints: Setpoints,
    #[serde(default)]
    pub envelope: Envelope,
    /// The revision of sensor selection and of the calls of the law. 0 ignores the fields' tolerances.
    #[serde(default)]
    pub selection_version: u32,
}

impl LawDescription {
    /// Returns whether a reset that carries a setpoint initializes the law with it, and not with the parent's.
    pub fn resets_with_new_setpoint(&self) -> bool {
        self.selection_version >= 3
    }
}

/// The verdict of sensor selection for one frame. Bit N of each mask stands for `sensor:N`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SensorFlags {
    /// The samples that took part in the selection.
    pub used: u8,
    /// The samples with a NaN, an infinity, a value out of range or a wrong field count.
    pub invalid: u8,
    /// The sensors whose values stay constant while the others' change.
    pub frozen: u8,
    /// The sensors that have left the others by more than a field's tolerance; both, if two can't be told apart.
    pub disagreeing: u8,
}

impl SensorFlags {
    pub fn get_faulty_mask(self) -> u8 {
        self.invalid | self.frozen | self.disagreeing
    }
}

/// The result of one frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    pub output: Values,
    pub sensor_flags: SensorFlags,
}

/// Why a law produced no output for a frame.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LawError {
    #[error("no sensor delivered a valid sample")]
    NoValidSample,
    #[error("the law failed: {0}")]
    Failed(String),
}

/// A control law, with sensor selection, behind serialized state. Equal arguments must give equal bits.
pub trait Law: Send + Sync {
    fn get_description(&self) -> &LawDescription;

    /// Returns the state from which the law continues smoothly after `last_output`.
    fn initialize_state(&self, last_output: &Values, setpoints: &Setpoints) -> Result<Vec<u8>, LawError>;

    /// Computes one frame, and replaces the contents of `next_state`.
    fn compute_step(
        &self,
        state: &[u8],
        samples: &Samples,
        setpoints: &Setpoints,
        next_state: &mut Vec<u8>,
    ) -> Result<Step, LawError>;

    /// Returns the fields of `state` by name, for diagnostics, or `None` if they can't be decoded.
    fn describe_state(&self, _state: &[u8]) -> Option<serde_json::Value> {
        None
    }

    /// Returns this law with another revision of sensor selection, or `None` if it has no such revision.
    fn create_with_selection(&self, _selection_version: u32) -> Option<Arc<dyn Law>> {
        None
    }
}

/// Returns `law` with the sensor selection that flew the record whose manifest holds `recorded`.
pub fn select_replay_law(law: &Arc<dyn Law>, recorded: &LawDescription) -> Arc<dyn Law> {
    law.create_with_selection(recorded.selection_version).unwrap_or_else(|| law.clone())
}

//! A law as the protocol and the checker see it: a pure function over opaque state bytes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::definition::AircraftDefinition;
use crate::physics::ModelDefinition;
use crate::{
    Digest, Envelope, Field, FieldList, MAX_FIELD_COUNT, Numbers, RetainedState, Samples, Setpoints, SettingValues,
    SettingWords, ShortValues, Values,
};

/// The largest serialized state that a [`ControlLaw`](crate::ControlLaw) may have.
pub const MAX_LAW_STATE_BYTES: usize = 64 * 1024;

/// The largest state of a [`Law`]: the control law's, its retained words, and for sensor selection 219 bytes, plus 27 for each optional group.
pub const MAX_STATE_BYTES: usize = MAX_LAW_STATE_BYTES + 4 * ShortValues::CAPACITY + 219 + 27 * MAX_FIELD_COUNT;

/// Why sensor selection discards a sample.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum SampleError<'a> {
    #[error("it has {count} words; expected {expected_count}")]
    FieldCount { count: usize, expected_count: usize },
    #[error("{}", field.describe_invalid(*value))]
    OutOfRange { field: &'a Field, value: f64 },
}

/// What the rest of the system must know about a law.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct LawDescription {
    pub name: String,
    pub version: u32,
    pub sensor_fields: Vec<Field>,
    pub output_fields: Vec<Field>,
    #[serde(default)]
    pub retained_fields: Vec<Field>,
    #[serde(default)]
    pub telemetry_fields: Vec<Field>,
    /// The output in the safe state, before [held fields](crate::RetainedLayout::compute_safe_output) have another value.
    #[serde(with = "crate::values::exact_words")]
    pub safe_output: Values,
    #[serde(default)]
    pub definition: AircraftDefinition,
    /// The settings before any command.
    #[serde(default, with = "crate::settings::exact_setting_words")]
    pub initial_settings: SettingWords,
    /// The flight condition in which a simulated airframe starts.
    pub initial_setpoints: Setpoints,
    #[serde(default)]
    pub envelope: Envelope,
    /// The revision of sensor selection and of the calls of the law. 0 ignores the fields' tolerances.
    #[serde(default)]
    pub selection_version: u32,
}

impl Serialize for LawDescription {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

/// Flight records before version 5 have the initial settings only as setpoints.
impl<'de> Deserialize<'de> for LawDescription {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut description = Self::deserialize(deserializer)?;
        if description.initial_settings.is_empty() {
            description.initial_settings = description.initial_setpoints.into();
        }
        Ok(description)
    }
}

impl LawDescription {
    /// An optional field that is out of range is only absent.
    pub fn validate_sample(&self, values: &[f32]) -> Result<(), SampleError<'_>> {
        if values.len() != self.sensor_fields.count_words() {
            return Err(SampleError::FieldCount {
                count: values.len(),
                expected_count: self.sensor_fields.count_words(),
            });
        }
        let mut numbers = self.sensor_fields.iter().zip(self.sensor_fields.decode_words(values));
        match numbers.find(|(field, number)| field.group.is_none() && !field.contains_number(*number)) {
            Some((field, value)) => Err(SampleError::OutOfRange { field, value }),
            None => Ok(()),
        }
    }

    /// Returns the settings of a reset on a record with `stored`, which an earlier declaration may have written.
    pub fn resume_settings(&self, stored: Option<SettingWords>) -> SettingWords {
        stored.map_or(self.initial_settings, |words| words.complete_with(&self.initial_settings, &self.definition))
    }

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
    /// The samples with a NaN, an infinity, a required value out of range or a wrong length.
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
    pub retained: RetainedState,
    pub telemetry: ShortValues,
    pub sensor_flags: SensorFlags,
    /// The sensor values that the law got.
    pub selected_sample: Values,
}

/// Why a law produced no output for a frame.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LawError {
    #[error("no sensor delivered a valid sample")]
    NoValidSample,
    #[error("the rows of table {0} are missing")]
    MissingTable(Digest),
    #[error("the law failed: {0}")]
    Failed(String),
}

/// A control law, with sensor selection, behind serialized state. Equal arguments must give equal bits.
pub trait Law: Send + Sync {
    fn get_description(&self) -> &LawDescription;

    /// Returns the state from which the law continues smoothly after `last_output`.
    fn initialize_state(&self, last_output: &Values, settings: &SettingValues) -> Result<Vec<u8>, LawError>;

    /// Returns the state from which the law continues after a safe state that followed the record with `retained`.
    fn resume_state(&self, _retained: &RetainedState, settings: &SettingValues) -> Result<Vec<u8>, LawError> {
        self.initialize_state(&self.get_description().safe_output, settings)
    }

    /// Computes one frame, and replaces the contents of `next_state`.
    fn compute_step(
        &self,
        state: &[u8],
        samples: &Samples,
        settings: &SettingValues,
        next_state: &mut Vec<u8>,
    ) -> Result<Step, LawError>;

    /// Returns the fields of `state` by name, for diagnostics, or `None` if they can't be decoded.
    fn describe_state(&self, _state: &[u8]) -> Option<serde_json::Value> {
        None
    }

    /// Returns the value of each sensor field that a step from `state` gets, for diagnostics.
    fn select_inputs(&self, _state: &[u8], _samples: &Samples) -> Option<Numbers> {
        None
    }

    /// Returns the physics that replaces the built-in freighter, if the law has its own.
    fn get_physics(&self) -> Option<ModelDefinition> {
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

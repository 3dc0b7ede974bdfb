//! The dictionary: all that a client needs to build its forms and plots for a build's aircraft.

use gerrow_law::SignalRole;
use gerrow_law::definition::ActionRole;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ValueRange;

/// The aircraft's actions, actuators and signals. It is constant for one build.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Dictionary {
    pub law_name: String,
    pub law_version: u32,
    /// The names of their processes.
    pub actuators: Vec<String>,
    pub actions: Vec<ActionEntry>,
    pub sensor_fields: Vec<FieldEntry>,
    pub output_fields: Vec<FieldEntry>,
    /// The law's telemetry, and then its retained state.
    pub telemetry_fields: Vec<FieldEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ActionEntry {
    pub name: String,
    /// The text of its control in a user interface.
    pub label: String,
    pub actuator: String,
    /// Whether its deadline is never lowered for a later command.
    pub is_protective: bool,
    /// The actions whose effect it reverses.
    pub supersedes: Vec<String>,
    /// Its key in an aircraft's `setpoints`. Null for a non-repeatable action.
    pub setting: Option<String>,
    /// Whether it needs `hazardous` rights.
    pub is_hazardous: bool,
    /// `altitude`, `heading`, `airspeed`, `mode`, `route`, `parameters`, `payload_release`, `engine_start` or `engine_stop`.
    #[schema(value_type = Option<String>)]
    pub role: Option<ActionRole>,
    /// The form of its value. `none`: null. `single`: that of its one argument. `struct`: an object with a key for each
    /// argument. `table`: an array of such objects.
    pub shape: String,
    /// Null unless it is a table.
    pub max_row_count: Option<usize>,
    pub arguments: Vec<FieldEntry>,
    /// Null unless it sets one number.
    pub setpoint: Option<SetpointEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SetpointEntry {
    /// Its key in an aircraft's `setpoints` and `samples`.
    pub field: String,
    /// The widest range that the law flies. An aircraft's `setpoint_ranges` are the current ones.
    pub range: ValueRange,
    /// Null unless it is an angle.
    pub period: Option<f32>,
    /// A user interface asks for a confirmation of a larger change.
    pub confirmation_threshold: f32,
}

/// One signal of the law. Both limits are included.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FieldEntry {
    pub name: String,
    pub min: f64,
    pub max: f64,
    pub unit: Option<String>,
    /// For an enum or a boolean: the name of each value, from 0.
    pub variants: Vec<String>,
    /// Such as `latitude` or `active_waypoint`.
    #[schema(value_type = Option<String>)]
    pub role: Option<SignalRole>,
    pub is_integer: bool,
    /// Whether `min` and `max` are the same point of a circle.
    pub is_wrapping: bool,
    pub is_optional: bool,
    /// Whether this output keeps its last value in the safe state.
    pub is_held: bool,
    /// For an output: its value in the safe state, or before the first output if it is held.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub safe_value: Option<f64>,
}

/// The rows that an aircraft's table has now.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TableRows {
    /// The `value` of the command that has set them. Null if there are no rows.
    pub digest: Option<String>,
    /// Each is an object with a key for each of the action's `arguments`.
    pub rows: Vec<serde_json::Value>,
}

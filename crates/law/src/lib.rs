//! The `Aircraft` and `ControlLaw` traits, sensor selection and the reference autopilot.

#![forbid(unsafe_code)]

// The derives name this crate as users do.
extern crate self as gerrow;

mod adapter;
mod aircraft;
mod autopilot;
mod control_law;
pub mod definition;
mod disagreement;
pub mod discrete;
pub mod driver;
mod envelope;
mod fields;
mod identifiers;
mod interface;
pub mod physics;
mod retained;
mod selection;
mod sensor_groups;
mod settings;
mod signals;
pub mod stored;
pub mod surface;
mod values;

pub use adapter::create_aircraft_law;
pub use aircraft::{Aircraft, Inputs};
pub use autopilot::{Autopilot, AutopilotOutput, AutopilotSensors, AutopilotState, create_reference_law};
pub use control_law::{ControlLaw, FRAME_S, create_law};
pub use definition::{Actions, Argument, ReferenceActions};
pub use envelope::Envelope;
pub use fields::{FieldRange, Fields, subtract_wrapping};
pub use gerrow_derive::{Actions, Settings, Signals};
#[doc(hidden)]
pub use identifiers::hex_or_bytes;
pub use identifiers::{ChainRecordId, Digest, FRAME_NS, Frame, MemoryId, Sequence, SlotVersion};
pub use interface::{
    Law, LawDescription, LawError, MAX_LAW_STATE_BYTES, MAX_STATE_BYTES, SampleError, SensorFlags, Step,
    select_replay_law,
};
/// The pinned mathematics library. Unlike the standard library's, its results are the same on every machine.
pub use libm;
pub use retained::{ResetBase, RetainedLayout, RetainedState};
pub use sensor_groups::select_without_history;
pub use settings::{
    MAX_SETTING_COUNT, MAX_TABLE_COUNT, SettingReader, SettingValue, SettingValues, SettingWords, Settings, Table,
    TableContent,
};
pub use signals::{
    Field, FieldList, FieldRules, MemberSize, Numbers, RuleList, SignalKind, SignalRole, Signals, sum_member_sizes,
    widen_decimal,
};
pub use values::{MAX_FIELD_COUNT, MAX_OUTPUT_WORD_COUNT, Samples, Setpoints, ShortValues, Values};

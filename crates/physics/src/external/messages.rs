//! The datagrams of physics protocol 2, as specified in `docs/reference/physics-protocol.md`.
//!
//! They are JSON: they are off the bus, and any language can then serve them.

use std::collections::BTreeMap;

use anyhow::{Context, anyhow, ensure};
use gerrow_law::physics::EffectTotal;
use gerrow_law::{ChainRecordId, Digest, Field, FieldList, Frame, MemoryId, Sequence, Setpoints, Values};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::PhysicsSetup;
use crate::signals::{MAX_EFFECT_COUNT, MAX_EFFECT_TEXT_BYTES};

pub(super) const PROTOCOL_VERSION: u32 = 2;
/// The effects of a reply must fit into a checkpoint, and into a seed.

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhysicsRequest {
    pub version: u32,
    pub aircraft: u32,
    pub session: u32,
    pub request_number: u64,
    /// A server that has another memory only replies.
    pub memory_id: MemoryId,
    #[serde(flatten)]
    pub body: Option<RequestBody>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestBody {
    Seed {
        initial: Setpoints,
        effects: Vec<ReportedEffect>,
    },
    Advance {
        step: u64,
        controls: Map<String, Value>,
        #[serde(skip_serializing_if = "Option::is_none")]
        deadline_s: Option<f64>,
    },
    Command {
        device: String,
        sequence: Sequence,
        #[serde(flatten)]
        operation: Operation,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "operation")]
pub enum Operation {
    Query,
    Execute {
        command_id: String,
        effect: String,
        arguments: Map<String, Value>,
        digest: Digest,
        bound_frame: Frame,
        last_frame: Frame,
        deadline_s: f64,
    },
    Invalidate,
    RaiseMark {
        mark: ChainRecordId,
        is_proof: bool,
        deadline_s: f64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportedEffect {
    pub name: String,
    pub arguments: BTreeMap<String, Value>,
    pub count: u64,
    pub last_sequence: Sequence,
}

impl From<&EffectTotal> for ReportedEffect {
    fn from(total: &EffectTotal) -> Self {
        let arguments = serde_json::from_str(&total.arguments).expect("the arguments are a JSON object");
        Self { name: total.name.clone(), arguments, count: total.count, last_sequence: total.get_last_sequence() }
    }
}

impl From<ReportedEffect> for EffectTotal {
    fn from(ReportedEffect { name, arguments, count, last_sequence }: ReportedEffect) -> Self {
        Self { name, arguments: json!(arguments).to_string(), count, recent: vec![last_sequence] }
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub(super) struct CommandResult {
    #[serde(flatten)]
    pub status: ServerStatus,
    pub mark: Option<ChainRecordId>,
    pub is_mark_proven: bool,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case", tag = "status")]
pub(super) enum ServerStatus {
    Executable,
    Applied { bound_frame: Frame, executed_frame: Frame },
    Failed { bound_frame: Frame, executed_frame: Frame },
    Invalidated,
    Evicted,
}

/// The keys that every reply has, also one to a request of another version.
#[derive(Deserialize)]
struct Greeting {
    version: u32,
    control_ranges: Option<BTreeMap<String, (f64, f64)>>,
    aircraft: Option<u32>,
}

#[derive(Deserialize)]
struct ReportedModel {
    step: u64,
    quantities: Map<String, Value>,
    effects: Vec<ReportedEffect>,
}

/// A running model, with its quantities in the order of the law's sensor fields.
#[derive(Debug)]
pub struct ModelReport {
    pub(super) step: u64,
    pub(super) quantities: Values,
    pub(super) effects: Vec<EffectTotal>,
}

#[derive(Debug, Deserialize)]
pub struct PhysicsReply<Model = ModelReport> {
    pub aircraft: u32,
    pub(super) request_number: u64,
    pub(super) memory_id: MemoryId,
    pub(super) clock_s: f64,
    /// `None` while the model is blank.
    pub(super) model: Option<Model>,
    pub(super) command: Option<CommandResult>,
}

#[derive(Debug, thiserror::Error)]
pub enum ReplyError {
    /// The server can't fly this law with this release.
    #[error("{0}")]
    Incompatible(String),
    #[error("{0:#}")]
    Invalid(anyhow::Error),
}

impl PhysicsReply {
    /// Returns `None` for a compatible server's answer to [`create_version_probe`].
    pub fn parse_datagram(datagram: &[u8], setup: &PhysicsSetup) -> Result<Option<Self>, ReplyError> {
        let Greeting { version, control_ranges, aircraft } =
            serde_json::from_slice(datagram).map_err(|error| ReplyError::Invalid(error.into()))?;
        if version != PROTOCOL_VERSION {
            return Err(ReplyError::Incompatible(format!(
                "its protocol version is {version}; expected {PROTOCOL_VERSION}; port it as docs/reference/physics-protocol.md describes"
            )));
        }
        if let Some(ranges) = control_ranges {
            let controls: Vec<_> =
                ranges.iter().map(|(name, &(min, max))| Field { min, max, ..Field::new(name) }).collect();
            setup.check_controls(&controls).map_err(|error| ReplyError::Incompatible(error.to_string()))?;
        }
        aircraft.map(|_| Self::parse_reply(datagram, setup)).transpose().map_err(ReplyError::Invalid)
    }

    fn parse_reply(datagram: &[u8], setup: &PhysicsSetup) -> anyhow::Result<Self> {
        let PhysicsReply::<ReportedModel> { aircraft, request_number, memory_id, clock_s, model, command } =
            serde_json::from_slice(datagram)?;
        ensure!(memory_id != MemoryId::NONE, "memory_id is {memory_id:?}; expected a random one");
        let model = model.map(|model| model.validate_values(setup)).transpose()?;
        Ok(Self { aircraft, request_number, memory_id, clock_s, model, command })
    }
}

impl ReportedModel {
    fn validate_values(self, setup: &PhysicsSetup) -> anyhow::Result<ModelReport> {
        let numbers = setup.iter_quantities().map(|(field, quantity)| {
            if field.is_link_age() {
                return Ok(f64::NAN);
            }
            let name = &quantity.unwrap_or(field).name;
            let value = self.quantities.get(name).with_context(|| format!("quantities lacks `{name}`"))?;
            let number =
                field.parse_json(value).map(|number| field.round_result(number)).filter(|number| !number.is_infinite());
            let number = number.ok_or_else(|| {
                anyhow!("{name} is {value}; expected null, or a value such as {}", field.convert_to_json(field.max))
            })?;
            // An optional quantity outside its range is absent from the samples, as in the model's own flight.
            let required = quantity.filter(|quantity| quantity.group.is_none());
            match required.filter(|quantity| !number.is_nan() && !quantity.contains_number(number)) {
                Some(quantity) => Err(anyhow!(quantity.describe_invalid(number))),
                None => Ok(number),
            }
        });
        let quantities = setup.law.sensor_fields.encode_numbers(numbers.collect::<anyhow::Result<Vec<_>>>()?);
        let effects: Vec<_> = self.effects.into_iter().map(EffectTotal::from).collect();
        ensure!(
            effects.len() <= MAX_EFFECT_COUNT,
            "effects has {} entries; expected at most {MAX_EFFECT_COUNT}",
            effects.len()
        );
        for EffectTotal { name, arguments, .. } in &effects {
            ensure!(
                name.len() + arguments.len() <= MAX_EFFECT_TEXT_BYTES,
                "the effect `{name}` and its arguments have over {MAX_EFFECT_TEXT_BYTES} bytes"
            );
        }
        Ok(ModelReport { step: self.step, quantities, effects })
    }
}

/// Returns a datagram that a server of any version answers with its version. It is a request of version 1 that changes
/// nothing, because such a server ignores every other.
pub fn create_version_probe(setup: &PhysicsSetup) -> Vec<u8> {
    let probe = json!({
        "version": 1, "aircraft": 0, "session": 0, "step": 0, "initial": setup.law.initial_setpoints,
        "controls": {"elevator": 0, "aileron": 0, "rudder": 0, "throttle": 0},
        "effect_count": 0, "release_count": 0, "is_fuel_cut": false,
    });
    probe.to_string().into_bytes()
}

#[cfg(test)]
mod tests {
    use gerrow_law::create_reference_law;
    use gerrow_law::physics::ModelDefinition;

    use super::*;
    use crate::freighter::Freighter;

    #[test]
    fn only_an_optional_quantity_may_be_outside_its_range() {
        let law = create_reference_law().get_description().clone();
        let mut quantities = Map::from_iter(law.sensor_fields.iter().map(|field| (field.name.clone(), json!(0.0))));
        quantities["altitude_m"] = json!(25_001.0);
        let [required, optional] = [None, Some("altimeter".to_owned())].map(|group| {
            let mut model = ModelDefinition::new::<Freighter>();
            model.quantities[0].group = group;
            let report = json!({"step": 1, "quantities": quantities, "effects": []});
            let report: ReportedModel = serde_json::from_value(report).unwrap();
            report.validate_values(&PhysicsSetup::new(law.clone(), Some(model)))
        });
        assert_eq!(required.unwrap_err().to_string(), "altitude_m is 25001; expected -500 to 25000");
        assert_eq!(optional.unwrap().quantities[0], 25_001.0);
    }
}

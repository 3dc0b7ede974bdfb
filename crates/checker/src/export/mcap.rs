//! MCAP: the objects of the JSON Lines export, with named values, on one topic for each aircraft, process and event.

use std::collections::{BTreeMap, HashMap};
use std::io::Write;
use std::ops::Range;

use anyhow::Result;
use gerrow_law::{Field, LawDescription};
use gerrow_record::{Record, RecordedEvent};
use mcap::records::{MessageHeader, Metadata};
use mcap::write::NoSeek;
use serde_json::{Map, Value, json};

use super::{Batch, consume_batches};
use crate::Coverage;

#[derive(Default)]
struct Messages {
    messages: Vec<Message>,
    size_bytes: usize,
}

struct Message {
    topic: String,
    time_ns: u64,
    json: Vec<u8>,
}

impl Batch for Messages {
    fn push_line(&mut self, record: &Record, aircraft: u32, event: &RecordedEvent, line: &[u8]) -> Result<usize> {
        // A gap that precedes the record has no time, and would stretch a viewer's axis back to 1970.
        let Ok(time_ns) = u64::try_from(event.aligned_ns) else { return Ok(self.size_bytes) };
        let mut object: Value = serde_json::from_slice(line)?;
        name_values(&mut object, &record.get_manifest_of(event.clock).law);
        remove_nulls(&mut object);
        let process = event.timed.process;
        let process =
            process.get_lane().map_or_else(|| process.get_name().replace(':', "_"), |lane| format!("lane_{lane}"));
        let topic = format!("/aircraft_{aircraft}/{process}/{}", get_event_name(&object));
        let json = serde_json::to_vec(&object)?;
        self.size_bytes += json.len();
        self.messages.push(Message { topic, time_ns, json });
        Ok(self.size_bytes)
    }
}

/// Returns what the record lacks, which is also the file's metadata `coverage`.
pub fn export_mcap(record: &Record, aircraft: Range<u32>, output: impl Write) -> Result<Coverage> {
    let options = mcap::WriteOptions::new().compression(Some(mcap::Compression::Zstd)).compression_threads(0);
    let mut writer = options.disable_seeking(true).create(NoSeek::new(output))?;
    let mut channels = HashMap::new();
    let coverage = consume_batches(record, aircraft, |Messages { messages, .. }| {
        for Message { topic, time_ns, json } in messages {
            if !channels.contains_key(&topic) {
                let mut example = serde_json::from_slice(&json)?;
                add_optional_fields(&mut example, &record.get_manifest().law);
                let name = format!("gerrow.{}", get_event_name(&example));
                let schema = writer.add_schema(&name, "jsonschema", &serde_json::to_vec(&derive_schema(&example))?)?;
                let channel = writer.add_channel(schema, &topic, "json", &BTreeMap::new());
                let advice = "an MCAP file has at most 65,535 topics; export one --aircraft at a time";
                channels.insert(
                    topic.clone(),
                    channel.map_err(|error| match error {
                        mcap::McapError::TooManyChannels => anyhow::anyhow!(advice),
                        other => other.into(),
                    })?,
                );
            }
            let header =
                MessageHeader { channel_id: channels[&topic], sequence: 0, log_time: time_ns, publish_time: time_ns };
            writer.write_to_known_channel(&header, &json)?;
        }
        Ok(())
    })?;
    let metadata = [("json".to_owned(), serde_json::to_string(&coverage)?)].into();
    writer.write_metadata(&Metadata { name: "coverage".to_owned(), metadata })?;
    writer.finish()?;
    writer.into_inner().flush()?;
    Ok(coverage)
}

fn get_event_name(object: &Value) -> &str {
    object["event"].as_str().expect("every line has the field `event`")
}

/// Turns each array of sensor or output values into an object with the law's field names.
fn name_values(object: &mut Value, law: &LawDescription) {
    let name_fields = |values: &mut Value, fields: &[Field]| {
        name_elements(values, |index| {
            fields.get(index).map_or_else(|| format!("field_{index}"), |field| field.name.clone())
        });
    };
    object.get_mut("values").into_iter().for_each(|values| name_fields(values, &law.sensor_fields));
    object.get_mut("output").into_iter().for_each(|values| name_fields(values, &law.output_fields));
    if let Some(samples) = object.pointer_mut("/inputs/samples") {
        samples.as_array_mut().into_iter().flatten().for_each(|values| name_fields(values, &law.sensor_fields));
        name_elements(samples, |index| format!("sensor_{index}"));
    }
}

fn name_elements(array: &mut Value, get_name: impl Fn(usize) -> String) {
    if let Value::Array(elements) = array {
        *array = elements.drain(..).enumerate().map(|(index, element)| (get_name(index), element)).collect();
    }
}

/// Foxglove's schemas have no nullable type, so an absent value is an absent field.
fn remove_nulls(value: &mut Value) {
    if let Value::Object(members) = value {
        members.retain(|_, member| !member.is_null());
        members.values_mut().for_each(remove_nulls);
    }
}

/// A topic's schema comes from its first message, which may lack fields that later ones have.
fn add_optional_fields(example: &mut Value, law: &LawDescription) {
    example["lane"] = 0.into();
    let sample = vec![0; law.sensor_fields.len()];
    let mut optional = match get_event_name(example) {
        "sample" => json!({"values": sample}),
        "vote" => json!({
            "inputs": {"samples": [sample, sample, sample], "command": {"id": "", "action": "", "value": 0}, "reset": false},
            "output": vec![0; law.output_fields.len()],
        }),
        "sent" | "confirmed" => json!({"id": ""}),
        "epoch_began" => json!({"setpoints": law.initial_setpoints}),
        "submitted" => json!({"value": 0}),
        "fault" => json!({"mode": "", "trigger_point": "", "peers": [""]}),
        _ => return,
    };
    name_values(&mut optional, law);
    optional.as_object().into_iter().flatten().for_each(|(name, value)| example[name] = value.clone());
}

/// Foxglove reads the type `integer` as 32 bits, which frames and times exceed, so every number is a `number`.
fn derive_schema(example: &Value) -> Value {
    match example {
        Value::Object(members) => {
            let properties: Map<_, _> =
                members.iter().map(|(name, member)| (name.clone(), derive_schema(member))).collect();
            json!({"type": "object", "properties": properties})
        }
        Value::Array(_) => json!({"type": "array", "items": derive_schema(&example[0])}),
        Value::String(_) => json!({"type": "string"}),
        Value::Bool(_) => json!({"type": "boolean"}),
        Value::Number(_) | Value::Null => json!({"type": "number"}),
    }
}

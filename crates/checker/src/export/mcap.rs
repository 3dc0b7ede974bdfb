//! MCAP: the objects of the JSON Lines export, with named values, on one topic for each aircraft, process and event.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::io::{Seek, Write};
use std::ops::Range;

use anyhow::Result;
use gerrow_law::definition::ActionDefinition;
use gerrow_law::{Field, LawDescription};
use gerrow_record::{CommandAction, Process, Record, RecordedEvent};
use mcap::records::{MessageHeader, Metadata};
use mcap::write::NoSeek;
use serde_json::{Map, Value, json};

use super::naming::{Nulls, append_named_line, format_value_field};
use super::{Batch, consume_batches};
use crate::Coverage;

/// zstd compresses the parts of a chunk in parallel, each of 2 MiB at this level.
const CHUNK_BYTES: u64 = 32 << 20;
const COMPRESSION_LEVEL: u32 = 1;
const COMPRESSION_THREAD_COUNT: u32 = 16;

#[derive(Default)]
struct Messages {
    /// The aircraft, the process and the event's name of each topic.
    topics: Vec<(u32, Process, Vec<u8>)>,
    /// Each with its topic's index, its time, and its end in `text`.
    messages: Vec<(usize, u64, usize)>,
    text: Vec<u8>,
}

impl Batch for Messages {
    fn push_line(&mut self, record: &Record, aircraft: u32, event: &RecordedEvent, line: &[u8]) -> Result<usize> {
        // A gap that precedes the record has no time, and would stretch a viewer's axis back to 1970.
        let Ok(time_ns) = u64::try_from(event.aligned_ns) else { return Ok(self.text.len()) };
        let (process, name) = (event.timed.process, line.split(|&byte| byte == b'"').nth(3).unwrap_or_default());
        let index = self.topics.iter().position(|topic| (topic.0, topic.1, &topic.2[..]) == (aircraft, process, name));
        self.topics.extend(index.is_none().then(|| (aircraft, process, name.to_vec())));
        append_named_line(&mut self.text, line, &record.get_manifest_of(event.clock).law, Nulls::Omitted)?;
        self.messages.push((index.unwrap_or(self.topics.len() - 1), time_ns, self.text.len()));
        Ok(self.text.len())
    }
}

fn format_topic((aircraft, process, name): &(u32, Process, Vec<u8>)) -> String {
    let process =
        process.get_lane().map_or_else(|| process.get_name().replace(':', "_"), |lane| format!("lane_{lane}"));
    format!("/aircraft_{aircraft}/{process}/{}", String::from_utf8_lossy(name))
}

/// `json` is the topic's first message.
fn add_channel<W: Write + Seek>(
    writer: &mut mcap::Writer<W>,
    topic: &str,
    json: &[u8],
    law: &LawDescription,
) -> Result<u16> {
    let mut example = serde_json::from_slice(json)?;
    add_optional_fields(&mut example, law)?;
    let name = format!("gerrow.{}", get_event_name(&example));
    let schema = writer.add_schema(&name, "jsonschema", &serde_json::to_vec(&derive_schema(&example))?)?;
    writer.add_channel(schema, topic, "json", &BTreeMap::new()).map_err(|error| match error {
        mcap::McapError::TooManyChannels => {
            anyhow::anyhow!("an MCAP file has at most 65,535 topics; export one --aircraft at a time")
        }
        other => other.into(),
    })
}

/// Returns what the record lacks, which is also the file's metadata `coverage`.
pub fn export_mcap(record: &Record, aircraft: Range<u32>, output: impl Write) -> Result<Coverage> {
    let options = mcap::WriteOptions::new()
        .compression(Some(mcap::Compression::Zstd))
        .compression_level(COMPRESSION_LEVEL)
        .compression_threads(COMPRESSION_THREAD_COUNT)
        .chunk_size(Some(CHUNK_BYTES));
    let mut writer = options.disable_seeking(true).create(NoSeek::new(output))?;
    let mut channels = HashMap::new();
    let coverage = consume_batches(record, aircraft, |Messages { topics, messages, text }| {
        let (mut channel_ids, mut start) = (Vec::with_capacity(topics.len()), 0);
        for (index, time_ns, end) in messages {
            let json = &text[std::mem::replace(&mut start, end)..end];
            if index == channel_ids.len() {
                channel_ids.push(match channels.entry(format_topic(&topics[index])) {
                    Entry::Occupied(entry) => *entry.get(),
                    Entry::Vacant(entry) => {
                        let id = add_channel(&mut writer, entry.key(), json, &record.get_manifest().law)?;
                        *entry.insert(id)
                    }
                });
            }
            let header =
                MessageHeader { channel_id: channel_ids[index], sequence: 0, log_time: time_ns, publish_time: time_ns };
            writer.write_to_known_channel(&header, json)?;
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

/// A topic's schema comes from its first message, which may lack fields that later ones have.
fn add_optional_fields(example: &mut Value, law: &LawDescription) -> Result<()> {
    example["lane"] = 0.into();
    let create_example = |fields: &[Field]| Vec::from_iter(fields.iter().map(|field| field.convert_to_json(0.0)));
    let sample = create_example(&law.sensor_fields);
    let actions = CommandAction::iter_all().map(CommandAction::get_definition);
    let optional = match get_event_name(example) {
        "sample" => json!({"values": sample}),
        "vote" => json!({
            "version": 0,
            "inputs": {
                "samples": [sample, sample, sample], "command": create_command_example(actions),
                "reset": false, "lost_table_mask": 0,
            },
            "output": create_example(&law.output_fields),
        }),
        "telemetry" => {
            let fields = [&law.telemetry_fields[..], &law.retained_fields].concat();
            json!({"values": super::signals::name_numbers(&fields, &vec![0.0; fields.len()])})
        }
        "sent" | "confirmed" => json!({"id": ""}),
        "epoch_began" => {
            let settings =
                actions.filter_map(|action| Some((&action.setting.as_ref()?.name, create_value_example(action))));
            json!({"setpoints": Value::from_iter(settings)})
        }
        "submitted" => create_command_example(actions),
        "fault" => json!({"mode": "", "trigger_point": "", "peers": [""]}),
        _ => return Ok(()),
    };
    let mut named = Vec::new();
    append_named_line(&mut named, &serde_json::to_vec(&optional)?, law, Nulls::Kept)?;
    serde_json::from_slice::<Map<_, _>>(&named)?.into_iter().for_each(|(name, value)| example[name] = value);
    Ok(())
}

/// A table appears as its digest.
fn create_value_example(action: &ActionDefinition) -> Value {
    if action.is_table() { "".into() } else { action.format_argument(&action.draw_row(|| 0.0)) }
}

/// Returns a command with the fields of each of `actions`.
fn create_command_example<'a>(actions: impl Iterator<Item = &'a ActionDefinition>) -> Value {
    let mut example = json!({"id": "", "action": "", "value": 0});
    for (action, value) in actions.map(|action| (action, create_value_example(action))) {
        if !value.is_number() && !value.is_null() {
            example[format_value_field(&action.name)] = value;
        }
    }
    example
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

#[cfg(test)]
mod tests {
    use gerrow_law::create_reference_law;
    use gerrow_law::definition::ValueShape;
    use gerrow_record::reference::SET_HEADING;

    use super::*;

    #[test]
    fn schema_has_the_type_of_each_action_s_value() {
        let number = SET_HEADING.get_definition();
        let create_action = |name: &str, shape| ActionDefinition { name: name.into(), shape, ..number.clone() };
        let mut mode = create_action("set-mode", ValueShape::Single);
        mode.fields[0].variants = vec!["climb".into()];
        let (hold, route) = (
            create_action("hold", ValueShape::Struct),
            create_action("set-route", ValueShape::Table { max_row_count: 2 }),
        );
        let schema = derive_schema(&create_command_example([number, &mode, &hold, &route].into_iter()));
        for (action, value, field, expected_type) in [
            (&number.name, json!(-1.5), "value", "number"),
            (&mode.name, json!("climb"), "value_set_mode", "string"),
            (&hold.name, json!({&number.fields[0].name: 90}), "value_hold", "object"),
            (&route.name, json!("0a1b"), "value_set_route", "string"),
        ] {
            let (line, mut text) = (json!({"id": "a", "action": action, "value": value}).to_string(), Vec::new());
            append_named_line(&mut text, line.as_bytes(), create_reference_law().get_description(), Nulls::Omitted)
                .unwrap();
            assert_eq!(
                serde_json::from_slice::<Value>(&text).unwrap(),
                json!({"id": "a", "action": action, field: value})
            );
            assert_eq!(schema["properties"][field]["type"], expected_type);
        }
    }
}

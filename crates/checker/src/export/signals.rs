//! The samples and outputs of an event, with one JSON value for each of the law's fields.

use gerrow_law::driver::SignalType;
use gerrow_law::{Field, FieldList, LawDescription, RetainedLayout, RetainedState, Values};
use gerrow_record::Event;
use serde_json::{Map, Value, json};

/// `tagged` is the JSON of `event`, in which each word is an `f32`. That is already right for a law without other types.
pub(super) fn decode_signals(event: &Event, law: &LawDescription, tagged: &mut Vec<u8>) -> serde_json::Result<()> {
    let (sensor_fields, output_fields) = (&law.sensor_fields[..], &law.output_fields[..]);
    if let Event::Telemetry { frame, telemetry, retained } = event {
        tagged.clear();
        return serde_json::to_writer(
            tagged,
            &json!({"telemetry": {"frame": frame, "values": name_telemetry(law, telemetry, retained)}}),
        );
    }
    if let Event::Table { action, content } = event {
        let (digest, rows) = (content.get_digest(), action.get_definition().format_table(content));
        tagged.clear();
        return serde_json::to_writer(tagged, &json!({"table": {"action": action, "digest": digest, "rows": rows}}));
    }
    let has_retained = matches!(event, Event::Vote { inputs, .. } if inputs.retained.is_some());
    if !has_retained && sensor_fields.iter().chain(output_fields).all(|field| field.signal_type == SignalType::F32) {
        return Ok(());
    }
    let replacements = match event {
        Event::Sample { values, .. } => vec![("/values", convert_words(sensor_fields, values))],
        Event::Vote { inputs, output, .. } => {
            let samples =
                inputs.samples.iter().map(|sample| sample.as_ref().map(|words| convert_words(sensor_fields, words)));
            let retained = inputs.retained.as_ref().map(|retained| name_telemetry(law, &[], retained));
            vec![
                ("/inputs/samples", samples.collect()),
                ("/inputs/retained", retained.into()),
                ("/output", convert_words(output_fields, output)),
            ]
        }
        Event::Checkpoint { output, .. } | Event::Applied { output, .. } | Event::Recovered { output, .. } => {
            vec![("/output", convert_words(output_fields, output))]
        }
        _ => return Ok(()),
    };
    let mut object: Map<String, Value> = serde_json::from_slice(tagged)?;
    for (pointer, value) in replacements {
        *object.values_mut().find_map(|members| members.pointer_mut(pointer)).expect("the event has that member") =
            value;
    }
    tagged.clear();
    serde_json::to_writer(tagged, &object)
}

fn convert_words(fields: &[Field], words: &Values) -> Value {
    fields.iter().zip(fields.decode_words(words)).map(|(field, number)| field.convert_to_json(number)).collect()
}

pub(super) fn name_numbers(fields: &[Field], numbers: &[f64]) -> Map<String, Value> {
    fields.iter().zip(numbers).map(|(field, &number)| (field.name.clone(), field.convert_to_json(number))).collect()
}

pub(super) fn name_telemetry(law: &LawDescription, telemetry: &[f32], retained: &RetainedState) -> Map<String, Value> {
    let mut values = name_numbers(&law.telemetry_fields, &law.telemetry_fields.decode_words(telemetry));
    let numbers = RetainedLayout::new(law).find_retained_numbers(retained);
    values.extend(name_numbers(&law.retained_fields, &numbers.unwrap_or_default()));
    values
}

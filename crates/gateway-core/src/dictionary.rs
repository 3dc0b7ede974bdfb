//! Builds the dictionary from the aircraft's definition and the law's description.

use gerrow_api::{ActionEntry, Dictionary, FieldEntry, SetpointEntry};
use gerrow_law::definition::ValueShape;
use gerrow_law::{Field, FieldList, LawDescription};
use gerrow_record::CommandAction;

use crate::setpoints::compute_range;

pub fn create_dictionary(law: &LawDescription) -> Dictionary {
    Dictionary {
        law_name: law.name.clone(),
        law_version: law.version,
        actuators: law.definition.actuators.clone(),
        actions: CommandAction::iter_all().map(|action| describe_action(law, action)).collect(),
        sensor_fields: describe_fields(&law.sensor_fields, &[]),
        output_fields: describe_fields(&law.output_fields, &law.safe_output),
        telemetry_fields: describe_fields(&[&law.telemetry_fields[..], &law.retained_fields].concat(), &[]),
    }
}

fn describe_action(law: &LawDescription, action: CommandAction) -> ActionEntry {
    let definition = action.get_definition();
    let (shape, max_row_count) = match definition.shape {
        ValueShape::None => ("none", None),
        ValueShape::Single => ("single", None),
        ValueShape::Struct => ("struct", None),
        ValueShape::Table { max_row_count } => ("table", Some(max_row_count)),
    };
    let setpoint = definition.setting.as_ref().zip(compute_range(&law.envelope, action, None));
    ActionEntry {
        name: definition.name.clone(),
        label: definition.format_label(),
        actuator: definition.actuator.clone(),
        is_protective: definition.is_protective,
        supersedes: definition.supersedes.clone(),
        setting: definition.setting.as_ref().map(|setting| setting.name.clone()),
        is_hazardous: definition.is_hazardous(),
        role: definition.role,
        shape: shape.to_owned(),
        max_row_count,
        arguments: describe_fields(&definition.fields, &[]),
        setpoint: setpoint.map(|(setting, range)| SetpointEntry {
            field: setting.name.clone(),
            period: definition.fields[0].is_wrapping.then(|| definition.fields[0].get_span() as f32),
            confirmation_threshold: setting.confirmation_threshold.unwrap_or(range.max - range.min),
            range,
        }),
    }
}

fn describe_fields(fields: &[Field], safe_words: &[f32]) -> Vec<FieldEntry> {
    let safe_values = fields.decode_words(safe_words);
    let describe_field = |(index, field): (usize, &Field)| FieldEntry {
        name: field.name.clone(),
        min: field.min,
        max: field.max,
        unit: field.unit.clone(),
        variants: field.variants.clone(),
        role: field.role,
        is_integer: !field.is_float(),
        is_wrapping: field.is_wrapping,
        is_optional: field.group.is_some(),
        is_held: field.is_held,
        safe_value: safe_values.get(index).filter(|value| !value.is_nan()).map(|&value| field.shorten_number(value)),
    };
    fields.iter().enumerate().map(describe_field).collect()
}

//! The dictionary, and the parts of `/openapi.json` that depend on the law and the fleet, or that all operations share.

use std::ops::RangeInclusive;

use axum::Json;
use axum::extract::State;
use gerrow_api::{ActionEntry, Dictionary, SetpointEntry};
use gerrow_gateway_core::dictionary::create_dictionary;
use gerrow_law::Field;
use gerrow_law::definition::{ActionDefinition, ValueShape};
use gerrow_record::CommandState;
use serde_json::{Value, json};
use utoipa::openapi::OpenApi;

use crate::Gateway;

const SHARED_ERRORS: [(&str, &str); 6] = [
    ("400", "Invalid input"),
    ("401", "The token is missing, unknown or revoked"),
    ("403", "Too few rights, or a foreign Origin or Host"),
    ("404", "No such command, aircraft or path"),
    ("429", "A limit is exceeded"),
    ("503", "The gateway can't serve the request now"),
];

/// Get the aircraft's actions, actuators and signals
#[utoipa::path(get, path = "/v1/dictionary", responses((status = 200, description = "The dictionary", body = Dictionary)))]
pub async fn get_dictionary(State(gateway): State<Gateway>) -> Json<Dictionary> {
    Json(create_dictionary(gateway.get_law()))
}

pub fn complete_description(mut description: OpenApi, gateway: &Gateway) -> Value {
    description.info.license = None;
    let mut document = json!(description);
    document["components"]["securitySchemes"] = json!({"token": {"type": "http", "scheme": "bearer"}});
    let dictionary = create_dictionary(gateway.get_law());
    let variants: Vec<_> =
        dictionary.actions.iter().zip(&gateway.get_law().definition.actions).map(describe_action).collect();
    document["components"]["schemas"]["CommandRequest"]["oneOf"] = json!(variants);
    // An unknown aircraft fails only its own command.
    document["components"]["schemas"]["BatchCommand"]["properties"]["aircraft"] =
        json!({"oneOf": [describe_integers(0..=u32::MAX), {"type": "string", "pattern": "^[A-Za-z0-9-]{2,16}$"}]});
    let has_other_gateways = gateway.get_group().get_membership().gateways.len() > 1;
    for name in ["HistoryPage", "EventPage", "FleetPositions"].into_iter().filter(|_| has_other_gateways) {
        let properties = &mut document["components"]["schemas"][name]["properties"];
        properties["unreachable_gateways"] =
            json!({"type": "array", "items": {"$ref": "#/components/schemas/UnreachableGateway"}});
        if let Some(next) = properties.get_mut("next") {
            *next = json!({"type": ["integer", "string", "null"], "description": next["description"]});
        }
    }
    if let Some(paths) = document["paths"].as_object_mut().filter(|_| !gateway.get_law().definition.has_tables()) {
        paths.remove("/v1/aircraft/{aircraft}/tables/{name}");
    }
    let paths = document["paths"].as_object_mut().into_iter().flat_map(|paths| paths.values_mut());
    for operation in paths.filter_map(Value::as_object_mut).flat_map(|path| path.values_mut()) {
        complete_operation(operation, gateway, &dictionary);
    }
    document
}

fn describe_integers(range: RangeInclusive<u32>) -> Value {
    json!({"type": "integer", "minimum": range.start(), "maximum": range.end()})
}

fn describe_aircraft_names(gateway: &Gateway, numbers: RangeInclusive<u32>) -> Value {
    let roster = gateway.get_roster();
    let tail_numbers = Vec::from_iter(roster.tail_numbers.iter_entries().map(|(_, tail_number)| tail_number));
    match tail_numbers.is_empty() {
        true => describe_integers(numbers),
        false => json!({"oneOf": [describe_integers(numbers), {"type": "string", "enum": tail_numbers}]}),
    }
}

fn describe_field(field: &Field) -> Value {
    let schema = match field.variants.len() {
        0 => json!({
            "type": if field.is_float() { "number" } else { "integer" },
            "minimum": field.min,
            "maximum": field.max,
            "description": field.unit.as_deref().unwrap_or_default(),
        }),
        count => json!({"enum": Vec::from_iter((0..count).map(|index| field.convert_to_json(index as f64)))}),
    };
    if field.group.is_some() { json!({"oneOf": [schema, {"type": "null"}]}) } else { schema }
}

fn describe_row(fields: &[Field]) -> Value {
    let properties = Value::from_iter(fields.iter().map(|field| (&field.name, describe_field(field))));
    let required = Vec::from_iter(fields.iter().filter(|field| field.group.is_none()).map(|field| &field.name));
    json!({"type": "object", "properties": properties, "required": required, "additionalProperties": false})
}

fn describe_action(
    (entry, ActionDefinition { name: action, shape, fields, .. }): (&ActionEntry, &ActionDefinition),
) -> Value {
    let value = match (&entry.setpoint, shape) {
        (Some(SetpointEntry { range, .. }), _) => {
            json!({"type": "number", "minimum": range.min, "maximum": range.max, "description": range.unit})
        }
        (_, ValueShape::None) => json!({"type": "null"}),
        (_, ValueShape::Single) => describe_field(&fields[0]),
        (_, ValueShape::Struct) => describe_row(fields),
        (_, ValueShape::Table { max_row_count }) => {
            json!({"type": "array", "items": describe_row(fields), "maxItems": max_row_count})
        }
    };
    let required = if fields.is_empty() { &[][..] } else { &["value"] };
    json!({"title": action, "properties": {"action": {"const": action}, "value": value}, "required": required})
}

fn complete_operation(operation: &mut Value, gateway: &Gateway, dictionary: &Dictionary) {
    for (status, description) in SHARED_ERRORS {
        if operation["responses"][status].is_null() {
            let content = json!({"application/json": {"schema": {"$ref": "#/components/schemas/ErrorBody"}}});
            operation["responses"][status] = json!({"description": description, "content": content});
        }
    }
    let action_names: Vec<_> = dictionary.actions.iter().map(|action| &action.name).collect();
    let aircraft = gateway.get_aircraft_range();
    let has_other_gateways = gateway.get_group().get_membership().gateways.len() > 1;
    for parameter in operation.get_mut("parameters").and_then(Value::as_array_mut).into_iter().flatten() {
        parameter["schema"] = match (parameter["in"].as_str(), parameter["name"].as_str()) {
            (_, Some("before")) if has_other_gateways => json!({"type": "string"}),
            (Some("path"), Some("aircraft")) if !has_other_gateways => {
                describe_aircraft_names(gateway, aircraft.start..=aircraft.end - 1)
            }
            (_, Some("aircraft")) => describe_aircraft_names(gateway, 0..=u32::MAX),
            (Some("path"), Some("actuator")) => json!({"type": "string", "enum": dictionary.actuators}),
            (Some("path"), Some("name")) => {
                let tables = dictionary.actions.iter().filter(|action| action.max_row_count.is_some());
                json!({"type": "string", "enum": Vec::from_iter(tables.map(|action| &action.setting))})
            }
            (_, Some("id")) => json!({"type": "string", "minLength": 1, "maxLength": 64}),
            (Some("query"), Some("action")) => json!({"type": "string", "enum": action_names}),
            (Some("query"), Some("state")) => json!({"type": "string", "enum": CommandState::ALL}),
            _ => parameter["schema"].take(),
        };
        // utoipa gives an unsigned integer the format of the signed one, and no maximum.
        let max = match parameter["schema"]["format"].as_str() {
            Some("int32") => u32::MAX.into(),
            Some("int64") => u64::MAX,
            _ => continue,
        };
        let schema = &parameter["schema"];
        let max = schema["maximum"].as_u64().unwrap_or(max);
        parameter["schema"] = json!({"type": "integer", "minimum": schema["minimum"], "maximum": max});
    }
}

//! The parts of `/openapi.json` that depend on the law and the fleet, or that all operations share.

use gerrow_record::{CommandAction, CommandState, Process};
use serde_json::{Value, json};
use utoipa::openapi::OpenApi;

use crate::Gateway;
use crate::setpoints::compute_range;

const SHARED_ERRORS: [(&str, &str); 6] = [
    ("400", "Invalid input"),
    ("401", "The token is missing, unknown or revoked"),
    ("403", "Too few rights, or a foreign Origin or Host"),
    ("404", "No such command, aircraft or path"),
    ("429", "A limit is exceeded"),
    ("503", "The gateway can't serve the request now"),
];

pub fn complete_description(mut description: OpenApi, gateway: &Gateway) -> Value {
    description.info.license = None;
    let mut document = json!(description);
    document["components"]["securitySchemes"] = json!({"token": {"type": "http", "scheme": "bearer"}});
    let variants = CommandAction::ALL.map(|action| describe_action(gateway, action));
    document["components"]["schemas"]["CommandRequest"]["oneOf"] = json!(variants);
    let paths = document["paths"].as_object_mut().into_iter().flat_map(|paths| paths.values_mut());
    for operation in paths.filter_map(Value::as_object_mut).flat_map(|path| path.values_mut()) {
        complete_operation(operation, gateway);
    }
    document
}

fn describe_action(gateway: &Gateway, action: CommandAction) -> Value {
    let envelope = &gateway.get_law().envelope;
    let (value, required) = match compute_range(envelope, action, None) {
        Some(range) => {
            let value =
                json!({"type": "number", "minimum": range.min, "maximum": range.max, "description": range.unit});
            (value, &["value"][..])
        }
        None => (json!({"type": "null"}), &[][..]),
    };
    json!({"title": action, "properties": {"action": {"const": action}, "value": value}, "required": required})
}

fn complete_operation(operation: &mut Value, gateway: &Gateway) {
    for (status, description) in SHARED_ERRORS {
        if operation["responses"][status].is_null() {
            let content = json!({"application/json": {"schema": {"$ref": "#/components/schemas/ErrorBody"}}});
            operation["responses"][status] = json!({"description": description, "content": content});
        }
    }
    let aircraft = gateway.get_aircraft_range();
    for parameter in operation.get_mut("parameters").and_then(Value::as_array_mut).into_iter().flatten() {
        parameter["schema"] = match (parameter["in"].as_str(), parameter["name"].as_str()) {
            (Some("path"), Some("aircraft")) => {
                json!({"type": "integer", "minimum": aircraft.start, "maximum": aircraft.end - 1})
            }
            (Some("path"), Some("actuator")) => json!({"type": "string", "enum": Process::ACTUATORS}),
            (_, Some("id")) => json!({"type": "string", "minLength": 1, "maxLength": 64}),
            (Some("query"), Some("action")) => json!({"type": "string", "enum": CommandAction::ALL}),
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

//! `gerrow dictionary`, and the help text that lists the actions.

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use gerrow_gateway_core::dictionary::create_dictionary;
use gerrow_law::definition::{ActionDefinition, ValueShape, get_definition};
use gerrow_law::{Field, Law};
use gerrow_runtime::output::Stream;

pub fn run_command(law: &Arc<dyn Law>) -> Result<ExitCode> {
    Stream::Output.print_line(serde_json::to_string_pretty(&create_dictionary(law.get_description()))?);
    Ok(ExitCode::SUCCESS)
}

/// Returns each action's name, with the form of its value.
pub fn format_actions() -> String {
    let format_field = |field: &Field| field.unit.clone().unwrap_or_else(|| field.variants.join("|"));
    let format_action = |ActionDefinition { name, shape, fields, .. }: &ActionDefinition| match shape {
        ValueShape::None => name.clone(),
        ValueShape::Single => format!("{name} ({})", format_field(&fields[0])).replace(" ()", ""),
        ValueShape::Struct => {
            let members = fields.iter().map(|field| format!("{}={}", field.name, format_field(field)));
            format!("{name} ({})", Vec::from_iter(members).join(" "))
        }
        ValueShape::Table { .. } => format!("{name} (@FILE)"),
    };
    Vec::from_iter(get_definition().actions.iter().map(format_action)).join(", ")
}

//! `gerrow status`.

use std::process::ExitCode;
use std::sync::Arc;

use gerrow_gateway::api::{Aircraft, Fleet, ReplicaState};
use gerrow_law::Law;
use gerrow_runtime::output::write_result;
use serde::Serialize;

use super::client::ClientArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(arguments: Arguments, _law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let fleet: Fleet = arguments.client.create_client()?.fetch_json("/v1/aircraft")?;
    let text = match arguments.client.json {
        true => serde_json::to_string(&fleet)? + "\n",
        false => {
            fleet.aircraft.iter().map(format_aircraft).collect::<String>() + &format_replicas(&fleet.replica_states)
        }
    };
    write_result(&text)?;
    Ok(ExitCode::SUCCESS)
}

fn format_aircraft(aircraft: &Aircraft) -> String {
    let (number, missed_frame_count) = (aircraft.number, format_value(aircraft.missed_frame_count));
    let (mode, frame) = (format_value(aircraft.mode), format_value(aircraft.frame));
    let mut text = format!("aircraft {number}: {mode}, frame {frame}, {missed_frame_count} missed\n");
    if !aircraft.alert_reasons.is_empty() {
        text += &format!("  {}: {}\n", format_value(aircraft.alert), aircraft.alert_reasons.join("; "));
    }
    for process in &aircraft.processes {
        let (name, health, pid) = (process.name, format_value(process.health), format_value(process.pid));
        let lane = process.lane.map(|lane| format!("  lane {lane}")).unwrap_or_default();
        text += &format!("  {name:<18} {health:<9} pid {pid}{lane}{}\n", if process.active { "  active" } else { "" });
    }
    text
}

fn format_replicas(replicas: &[ReplicaState]) -> String {
    let format_replica = |ReplicaState { host, health, is_leader }: &ReplicaState| {
        format!("  {host:<18} {}{}\n", format_value(health), if *is_leader { "   leader" } else { "" })
    };
    "gateway:\n".to_owned() + &replicas.iter().map(format_replica).collect::<String>()
}

/// Returns a name or a number as the API spells it, and `-` for none.
fn format_value(value: impl Serialize) -> String {
    match serde_json::to_value(value).unwrap_or_default() {
        serde_json::Value::Null => "-".into(),
        serde_json::Value::String(name) => name,
        number => number.to_string(),
    }
}

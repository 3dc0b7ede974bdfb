//! `gerrow status`.

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use gerrow_api::client::DiscoveredGateway;
use gerrow_api::{Aircraft, Fleet, ReplicaState};
use gerrow_law::Law;
use gerrow_runtime::output::write_result;
use gerrow_runtime::print_warning;
use serde::Serialize;

use super::changes::merge_overviews;
use super::client::ClientArguments;
use super::hosts::format_hosts;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(arguments: Arguments, _law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let (gateways, unreachable_gateways) = arguments.client.create_client()?.discover_gateways()?;
    let mut fleet = Fleet { aircraft: Vec::new(), replica_states: Vec::new(), unreachable_gateways };
    let (mut result, mut overviews) = (Ok(ExitCode::SUCCESS), Vec::new());
    for DiscoveredGateway { client, aircraft } in gateways {
        match client.fetch_json::<Fleet>("/v1/aircraft") {
            Ok(part) => {
                fleet.aircraft.extend(part.aircraft);
                fleet.replica_states.extend(part.replica_states);
                // A gateway with the key files of an earlier release has no overview.
                overviews.extend((!arguments.client.json).then(|| client.fetch_json("/v1/fleet").ok()).flatten());
            }
            Err(error) => {
                let [first, last] = [aircraft.first(), aircraft.last()].map(|number| number.unwrap_or(&0));
                result = Err(error).context(format!("no status of aircraft {first} to {last}"))
            }
        }
    }
    for gateway in &fleet.unreachable_gateways {
        print_warning!("warning: aircraft are missing, since {gateway}");
    }
    if fleet.aircraft.is_empty() && result.is_err() {
        return result;
    }
    let text = match arguments.client.json {
        true => serde_json::to_string(&fleet)? + "\n",
        false => {
            let overview = Some(merge_overviews(overviews)).filter(|overview| overview.hosts.len() > 1);
            let aircraft_text = String::from_iter(fleet.aircraft.iter().map(format_aircraft));
            aircraft_text
                + &overview.as_ref().map(format_hosts).unwrap_or_default()
                + &format_replicas(&fleet.replica_states)
        }
    };
    write_result(&text)?;
    result
}

fn format_aircraft(aircraft: &Aircraft) -> String {
    let (number, missed_frame_count) = (aircraft.number, format_value(aircraft.missed_frame_count));
    let (mode, frame) = (format_value(aircraft.mode), format_value(aircraft.frame));
    let tail_number = aircraft.tail_number.as_ref().map(|text| format!(" ({text})")).unwrap_or_default();
    let mut text = format!("aircraft {number}{tail_number}: {mode}, frame {frame}, {missed_frame_count} missed\n");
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
pub fn format_value(value: impl Serialize) -> String {
    match serde_json::to_value(value).unwrap_or_default() {
        serde_json::Value::Null => "-".into(),
        serde_json::Value::String(name) => name,
        number => number.to_string(),
    }
}

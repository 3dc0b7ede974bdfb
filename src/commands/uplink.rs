//! `gerrow uplink`.

use std::cell::Cell;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use gerrow_gateway::api::{Command, CommandRequest};
use gerrow_gateway::client::{ClientError, generate_command_id};
use gerrow_law::Law;
use gerrow_record::{CommandAction, CommandState};
use gerrow_runtime::output::Stream;

use super::client::{ClientArguments, UNKNOWN_EXIT_CODE, confirm_hazard, follow_command, print_outcome};

#[derive(clap::Args)]
#[command(after_help = "Exit code 0: executed. 1: refused, lost or failed. 2: not accepted. 3: unknown.")]
pub struct Arguments {
    /// The aircraft's number
    aircraft: u32,
    /// set-altitude, set-heading, set-airspeed, release-cargo, restart-engine or cut-fuel-valve
    action: CommandAction,
    /// For a setpoint: meters, degrees or meters per second
    #[arg(allow_negative_numbers = true, value_parser = parse_value)]
    value: Option<f32>,
    /// The command's ID; give the same one to retry safely [default: random]
    #[arg(long)]
    id: Option<String>,
    /// How long from now the command may execute [default: 10000]
    #[arg(long)]
    ttl_ms: Option<u32>,
    /// When to stop waiting and report `unknown` [default: 5000 more than --ttl-ms]
    #[arg(long)]
    timeout_ms: Option<u32>,
    /// Send a non-repeatable action without asking
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    client: ClientArguments,
}

fn parse_value(text: &str) -> Result<f32, &'static str> {
    text.trim().parse().map_err(|_| "expected a number such as 3500 or 22.5, without a unit or a comma")
}

pub fn run_command(arguments: Arguments, _law: &Arc<dyn Law>) -> Result<ExitCode> {
    let Arguments { aircraft, action, value, ttl_ms, .. } = arguments;
    let is_new_id = arguments.id.is_none();
    let id = arguments.id.map_or_else(generate_command_id, Ok)?;
    let mut request = CommandRequest { id, action: action.to_string(), value, ttl_ms, issued_at_ms: None, is_new_id };
    let spec = request.parse_spec()?;
    let timeout = Duration::from_millis(arguments.timeout_ms.unwrap_or(request.get_ttl_ms()? + 5000).into());
    let (client, is_json) = (arguments.client.create_client()?, arguments.client.json);
    if CommandAction::NON_REPEATABLE.contains(&action) && !arguments.yes {
        confirm_hazard(aircraft, action.get_name())?;
    }
    // Only setpoints are ordered by their issue time.
    let max_query_duration = Duration::from_millis(if value.is_some() { request.get_ttl_ms()? / 4 } else { 0 }.into());
    let issue_time = Instant::now();
    let id_stream = if is_json { Stream::Error } else { Stream::Output };
    id_stream.print_line(format!("id: {}", request.id.escape_debug()));

    let (is_unsent, mut was_unknown) = (Cell::new(is_new_id), false);
    let is_final_rejection = |error: &ClientError| {
        is_unsent.get() && matches!(error, ClientError::Status { status: 401 | 403, .. })
            || client.is_final_rejection(&spec, error)
    };
    let command = follow_command(timeout, !is_new_id, is_final_rejection, |wait| {
        // The gateway has given the command up, and after a loss of its journal would accept a resubmission as new.
        if was_unknown {
            return client.get_command(&spec.id, wait);
        }
        if request.issued_at_ms.is_none() {
            request.issued_at_ms = Some(client.refine_gateway_time_ms(issue_time, max_query_duration)?);
        }
        let result = client.submit_command(aircraft, &request, wait);
        request.is_new_id = false;
        is_unsent.set(false);
        result.inspect(|command| was_unknown = command.state == CommandState::Unknown)
    })?
    .unwrap_or_else(|reason| Command { reason: Some(reason), ..Command::create_unknown(aircraft, spec) });
    print_outcome(&command, is_json);
    Ok(ExitCode::from(match command.state {
        CommandState::Executed => 0,
        state if state.is_final() => 1,
        _ => UNKNOWN_EXIT_CODE,
    }))
}

//! `gerrow uplink`.

mod group;
mod selection;
mod value;

use std::cell::Cell;
use std::process::ExitCode;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use gerrow_api::client::{Client, ClientError, generate_command_id};
use gerrow_api::{Command, CommandRequest};
use gerrow_law::Law;
use gerrow_record::{AircraftName, CommandAction, CommandSpec, CommandState};
use gerrow_runtime::output::Stream;
use serde_json::json;

use self::selection::AircraftSelection;
use super::client::{
    ClientArguments, UNKNOWN_EXIT_CODE, confirm_hazard, follow_command, print_outcome, resolve_aircraft,
};

/// In an ID, it stands for the number of the aircraft. So an ID names the same command whichever aircraft a retry selects.
const AIRCRAFT_PLACEHOLDER: &str = "{aircraft}";

#[derive(clap::Args)]
#[command(
    after_help = "Exit code 0: executed. 1: refused, lost or failed. 2: not accepted. 3: unknown. For several aircraft, the highest."
)]
pub struct Arguments {
    /// The aircraft's number or tail number; a list with ranges, such as N412GF,4-7; or all
    aircraft: AircraftSelection,
    #[arg(help = super::dictionary::format_actions())]
    action: CommandAction,
    /// A number without its unit, or a variant; FIELD=VALUE for each of several fields; or @FILE with JSON
    #[arg(allow_negative_numbers = true)]
    value: Vec<String>,
    /// The command's ID; give the same one to retry safely. For several aircraft it must contain {aircraft}, which stands for each number [default: generated]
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

/// What the operator has asked for.
#[derive(Clone)]
struct Issue {
    /// Without `may_be_retry`, its ID is empty until [`Self::complete_request`].
    request: CommandRequest,
    /// Shared by the clones for several gateways.
    generated_id: Arc<OnceLock<String>>,
    time: Instant,
    timeout: Duration,
    /// Whether the operator chose the ID.
    may_be_retry: bool,
    /// That of the gateway which has dated the request, unless it may be a retry.
    id_prefix: Option<String>,
    is_group: bool,
    is_json: bool,
}

impl Issue {
    /// Dates the request by the gateway's clock and generates its ID, unless that is done.
    fn complete_request(&mut self, client: &Client, aircraft: u32) -> Result<(), ClientError> {
        if self.request.issued_at_ms.is_none() {
            // Only setpoints are ordered by their issue time.
            let is_setting = self.request.action.parse().is_ok_and(CommandAction::is_repeatable);
            let max_query_ms = if is_setting { self.request.get_ttl_ms().unwrap_or(0) / 4 } else { 0 };
            let info = client.refine_gateway_info(self.time, Duration::from_millis(max_query_ms.into()))?;
            self.request.issued_at_ms = Some(info.time_unix_ms);
            self.id_prefix = info.get_id_prefix(aircraft).filter(|_| !self.may_be_retry).map(String::from);
            if self.request.id.is_empty() {
                let generate_id = || {
                    let mut id = generate_command_id(self.id_prefix.as_deref().unwrap_or_default());
                    if self.is_group {
                        id += &format!("-{AIRCRAFT_PLACEHOLDER}");
                    }
                    self.print_id(&id);
                    id
                };
                self.request.id = self.generated_id.get_or_init(generate_id).clone();
            }
        }
        Ok(())
    }

    fn format_id(&self, aircraft: u32) -> String {
        self.request.id.replace(AIRCRAFT_PLACEHOLDER, &aircraft.to_string())
    }

    /// This run has sent nothing, but an earlier run with the same ID may have.
    fn report_unsent(&self, error: anyhow::Error) -> Result<ExitCode> {
        if !self.may_be_retry {
            bail!("nothing was sent: {error}");
        }
        Stream::Output.print_line(match self.is_json {
            true => json!({"id": self.request.id, "state": "unknown", "reason": error.to_string()}).to_string(),
            false => format!("unknown: {error}"),
        });
        Ok(ExitCode::from(UNKNOWN_EXIT_CODE))
    }

    fn print_id(&self, id: &str) {
        let stream = if self.is_json { Stream::Error } else { Stream::Output };
        stream.print_line(format!("id: {}", id.escape_debug()));
    }
}

pub fn run_command(arguments: Arguments, _law: &Arc<dyn Law>) -> Result<ExitCode> {
    let Arguments { aircraft, action, value, ttl_ms, id, .. } = arguments;
    let is_group = !matches!(aircraft, AircraftSelection::One(_));
    if let Some(id) = id.as_ref().filter(|id| is_group && !id.contains(AIRCRAFT_PLACEHOLDER)) {
        bail!(
            "--id is {id:?}; for several aircraft it must contain {AIRCRAFT_PLACEHOLDER}, which stands for each number"
        );
    }
    let value = value::parse_value(action, &value)?;
    let request = CommandRequest { action: action.to_string(), value, ttl_ms, ..CommandRequest::default() };
    // A generated ID needs the gateway's reply, and an invalid argument must not.
    let spec =
        CommandRequest { id: id.clone().unwrap_or_else(|| generate_command_id("")), ..request.clone() }.parse_spec()?;
    let timeout = Duration::from_millis(arguments.timeout_ms.unwrap_or(request.get_ttl_ms()? + 5000).into());
    let (client, is_json) = (arguments.client.create_client()?, arguments.client.json);
    if action.get_definition().is_hazardous() && !arguments.yes {
        confirm_hazard(&aircraft.to_string(), action.get_name())?;
    }
    let (may_be_retry, request) = (id.is_some(), CommandRequest { id: id.unwrap_or_default(), ..request });
    let issue = Issue {
        request,
        generated_id: Arc::default(),
        time: Instant::now(),
        timeout,
        may_be_retry,
        id_prefix: None,
        is_group,
        is_json,
    };
    if may_be_retry {
        issue.print_id(&issue.request.id);
    }
    match aircraft {
        AircraftSelection::One(name) => uplink_to_aircraft(&client, &name, &spec, issue),
        selection => group::uplink_to_group(&client, &selection, &spec, issue),
    }
}

/// `spec` gives the action and the value.
fn uplink_to_aircraft(client: &Client, name: &AircraftName, spec: &CommandSpec, mut issue: Issue) -> Result<ExitCode> {
    let aircraft = match resolve_aircraft(client, name, issue.time + issue.timeout) {
        Ok(aircraft) => aircraft,
        Err(error) => return issue.report_unsent(error.into()),
    };
    issue.request.id = issue.format_id(aircraft);
    let timeout = issue.timeout.saturating_sub(issue.time.elapsed());
    let (is_unsent, mut unknown_id) = (Cell::new(!issue.may_be_retry), None);
    let is_final_rejection = |error: &ClientError| {
        is_unsent.get() && matches!(error, ClientError::Status { status: 401 | 403, .. })
            || client.is_final_rejection(spec, error)
    };
    let result = follow_command(timeout, issue.may_be_retry, is_final_rejection, |wait| {
        // The gateway has given the command up, and after a loss of its journal would accept a resubmission as new.
        if let Some(id) = &unknown_id {
            return client.get_command(id, wait);
        }
        issue.complete_request(client, aircraft)?;
        is_unsent.set(false);
        let command = client.submit_command(aircraft, &issue.request, wait)?;
        unknown_id = (command.state == CommandState::Unknown).then(|| command.id.clone());
        Ok(command)
    })?;
    let command = match result {
        Ok(command) => command,
        Err(reason) if is_unsent.get() => bail!("nothing was sent: {reason}"),
        Err(reason) => {
            Command { reason: Some(reason), ..Command::create_unknown(aircraft, issue.request.parse_spec()?) }
        }
    };
    print_outcome(&command, issue.is_json);
    Ok(ExitCode::from(get_exit_code(&command)))
}

fn get_exit_code(command: &Command) -> u8 {
    match command.state {
        CommandState::Executed => 0,
        state if state.is_final() => 1,
        _ => UNKNOWN_EXIT_CODE,
    }
}

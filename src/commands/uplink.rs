//! `gerrow uplink`, and what the other clients of the gateway share with it.

use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use gerrow_gateway::api::{Command, CommandRequest};
use gerrow_gateway::client::{Client, ClientError, generate_command_id};
use gerrow_gateway::get_state_name;
use gerrow_law::Law;
use gerrow_record::{CommandAction, CommandSpec, CommandState};

const MAX_REQUEST_WAIT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
pub const UNKNOWN_EXIT_CODE: u8 = 3;

#[derive(clap::Args)]
#[command(after_help = "Exit code 0: executed. 1: refused or lost. 2: not accepted. 3: unknown.")]
pub struct Arguments {
    /// The aircraft's number
    aircraft: u32,
    /// set-altitude, set-heading, set-airspeed, release-cargo, restart-engine or cut-fuel-valve
    action: CommandAction,
    /// For a setpoint: meters, degrees or meters per second
    #[arg(allow_negative_numbers = true)]
    value: Option<f32>,
    /// The command's ID; give the same one to retry safely [default: random]
    #[arg(long)]
    id: Option<String>,
    /// How long after its acceptance the command may execute [default: 10000]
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

#[derive(clap::Args)]
pub struct ClientArguments {
    /// The gateway's address
    #[arg(long, value_name = "URL", env = "GERROW_GATEWAY", default_value = "http://127.0.0.1:8080")]
    gateway: String,
    /// An operator token from `gerrow token add`
    #[arg(long, env = "GERROW_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
}

impl ClientArguments {
    pub fn create_client(&self) -> Client {
        Client::new(&self.gateway, self.token.as_deref())
    }
}

pub fn run_command(arguments: Arguments, _law: &Arc<dyn Law>) -> Result<ExitCode> {
    let Arguments { aircraft, action, value, ttl_ms, .. } = arguments;
    let id = arguments.id.map_or_else(generate_command_id, Ok)?;
    let request = CommandRequest { id, action: action.to_string(), value, ttl_ms, ..Default::default() };
    let (order, ttl_ms) = request.parse_order()?;
    if CommandAction::NON_REPEATABLE.contains(&action) && !arguments.yes {
        confirm_hazard(aircraft, action)?;
    }
    let is_json = arguments.client.json;
    let mut id_output: Box<dyn Write> = if is_json { Box::new(io::stderr()) } else { Box::new(io::stdout()) };
    writeln!(id_output, "id: {}", request.id.escape_debug())?;

    let client = arguments.client.create_client();
    let timeout = Duration::from_millis(arguments.timeout_ms.unwrap_or(ttl_ms + 5000).into());
    let command =
        follow_command(aircraft, order, None, timeout, |wait| client.submit_command(aircraft, &request, wait))?;
    print_outcome(&command, is_json)?;
    Ok(ExitCode::from(match command.state {
        CommandState::Executed => 0,
        CommandState::Refused | CommandState::Lost => 1,
        _ => UNKNOWN_EXIT_CODE,
    }))
}

fn confirm_hazard(aircraft: u32, action: CommandAction) -> Result<()> {
    ensure!(
        io::stdin().is_terminal(),
        "{action} on aircraft {aircraft} can't be undone, and there is no terminal to confirm it; add --yes to send it"
    );
    eprint!("{action} on aircraft {aircraft} can't be undone. Type the aircraft's number to send it: ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == aircraft.to_string(), "expected {aircraft}, got {:?}; nothing was sent", answer.trim());
    Ok(())
}

/// Repeats the idempotent `send_request` until the command has an outcome. `latest` is what is known of it so far.
///
/// Once any request may have reached the gateway, every failure gives the state `unknown`, never an error.
pub fn follow_command(
    aircraft: u32,
    order: CommandSpec,
    mut latest: Option<Command>,
    timeout: Duration,
    send_request: impl Fn(Duration) -> Result<Command, ClientError>,
) -> Result<Command> {
    let deadline = Instant::now() + timeout;
    let mut may_be_accepted = latest.is_some();
    let reason = loop {
        let reason = match send_request(deadline.saturating_duration_since(Instant::now()).min(MAX_REQUEST_WAIT)) {
            Ok(command) if command.has_outcome() => return Ok(command),
            Ok(command) => format!("still {} after {timeout:?}", get_state_name(latest.insert(command).state)),
            Err(error @ (ClientError::Unreachable { .. } | ClientError::Status { status: ..500, .. }))
                if !may_be_accepted =>
            {
                return Err(error.into());
            }
            Err(error @ ClientError::Status { .. }) if !may_be_accepted => break error.to_string(),
            Err(error) => {
                std::thread::sleep(RETRY_INTERVAL);
                error.to_string()
            }
        };
        may_be_accepted = true;
        if Instant::now() >= deadline {
            break reason;
        }
    };
    let command = latest.unwrap_or_else(|| Command::create_unknown(aircraft, order));
    Ok(Command { state: CommandState::Unknown, reason: Some(reason), ..command })
}

pub fn print_outcome(command: &Command, is_json: bool) -> Result<()> {
    if is_json {
        return Ok(writeln!(io::stdout(), "{}", serde_json::to_string(command)?)?);
    }
    let Command { aircraft, action, .. } = command;
    let value = command.value.map(|value| format!(" {value}")).unwrap_or_default();
    let detail = match (command.bound_frame, command.executed_frame) {
        (Some(bound), Some(executed)) => format!("bound to frame {bound}, executed in frame {executed}"),
        _ => command.reason.clone().unwrap_or_default(),
    };
    writeln!(io::stdout(), "{}: {action}{value} on aircraft {aircraft}: {detail}", get_state_name(command.state))?;
    if command.state == CommandState::Unknown {
        eprintln!("It may have executed, or may still. Retry only with --id {:?}.", command.id.as_str());
    }
    Ok(())
}

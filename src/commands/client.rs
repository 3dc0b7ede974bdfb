//! What the subcommands that talk to the gateway share.

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use gerrow_api::client::{Client, ClientError, FOREIGN_REPLY_MESSAGE};
use gerrow_api::{Aircraft, BODY_TIMEOUT_MESSAGE, Command, get_state_name};
use gerrow_record::{AircraftName, CommandState};
use gerrow_runtime::{print_line, print_warning};

/// Short, because a replica that pauses during a request is left only after it.
pub const MAX_REQUEST_WAIT: Duration = Duration::from_millis(500);
pub const RETRY_INTERVAL: Duration = Duration::from_millis(100);
pub const UNKNOWN_EXIT_CODE: u8 = 3;

#[derive(clap::Args)]
pub struct ClientArguments {
    /// The gateway's address, or those of its replicas; http:// or https://
    #[arg(long, value_name = "URL,...", env = "GERROW_GATEWAY", default_value = "http://127.0.0.1:8080")]
    gateway: String,
    /// A PEM file of the certificate authorities to trust for https:// [default: the system's]
    #[arg(long, value_name = "FILE", env = "GERROW_CA_FILE")]
    ca_file: Option<PathBuf>,
    /// An operator token from `gerrow token add`
    #[arg(long, env = "GERROW_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
}

impl ClientArguments {
    pub fn create_client(&self) -> Result<Client> {
        match &self.ca_file {
            Some(ca_file) => Client::with_ca_file(&self.gateway, self.token.as_deref(), ca_file),
            None => Ok(Client::new(&self.gateway, self.token.as_deref())),
        }
    }
}

/// Returns the number for `name`, with retries until `deadline` while the gateway is unavailable.
///
/// A replica with other tail numbers than its peers has no leader, and so no status with which it could answer.
pub fn resolve_aircraft(client: &Client, name: &AircraftName, deadline: Instant) -> Result<u32, ClientError> {
    if let AircraftName::Number(number) = name {
        return Ok(*number);
    }
    let mut is_retry = false;
    loop {
        let error = match client.fetch_json::<Aircraft>(&format!("/v1/aircraft/{name}")) {
            Ok(aircraft) => return Ok(aircraft.number),
            Err(error) => error,
        };
        is_retry = error.is_indeterminate() || is_retry && matches!(error, ClientError::Unreachable { .. });
        if !is_retry || Instant::now() >= deadline {
            return Err(error);
        }
        std::thread::sleep(RETRY_INTERVAL);
    }
}

/// Repeats the idempotent `send_request` until the command has a final state, for at most `timeout`.
///
/// Once any request may have reached the gateway, every failure gives the state `unknown`, or else, if nothing is known of
/// the command, the inner error with the reason. With `may_be_retry`, an earlier run may have sent such a request, so
/// only a reply that the command itself is invalid or conflicts shows that it was not accepted.
/// `is_final_rejection` selects the errors that rule out every attempt, also an unanswered one.
pub fn follow_command(
    timeout: Duration,
    may_be_retry: bool,
    is_final_rejection: impl Fn(&ClientError) -> bool,
    mut send_request: impl FnMut(Duration) -> Result<Command, ClientError>,
) -> Result<Result<Command, String>> {
    let deadline = Instant::now() + timeout;
    let (mut latest, mut may_be_accepted) = (None, false);
    let is_rejection = |error: &ClientError| match may_be_retry {
        true => matches!(error, ClientError::Status { status: 400 | 409, message }
            if ![BODY_TIMEOUT_MESSAGE, FOREIGN_REPLY_MESSAGE].contains(&message.as_str())),
        false => !error.is_indeterminate(),
    };
    let reason = loop {
        let reason = match send_request(deadline.saturating_duration_since(Instant::now()).min(MAX_REQUEST_WAIT)) {
            // Each gateway checks IDs only against its own journal, so a look-up can find another aircraft's command.
            Ok(command) if latest.as_ref().is_some_and(|known: &Command| known.aircraft != command.aircraft) => {
                std::thread::sleep(RETRY_INTERVAL);
                format!("its ID also names a command of aircraft {}", command.aircraft)
            }
            Ok(command) if command.state.is_final() => return Ok(Ok(command)),
            Ok(command) if command.state == CommandState::Unknown => {
                let reason = command.reason.clone().unwrap_or_default();
                if latest.replace(command).is_none_or(|previous: Command| previous.reason.as_ref() != Some(&reason)) {
                    print_warning!("waiting for proof: {reason}");
                }
                // The gateway ignores `wait_ms` in this state.
                std::thread::sleep(RETRY_INTERVAL);
                reason
            }
            Ok(command) => format!("still {} at the timeout", get_state_name(latest.insert(command).state)),
            Err(error @ ClientError::Status { status: 401 | 403, .. }) if may_be_retry && !may_be_accepted => {
                break error.to_string();
            }
            Err(error) if !may_be_accepted && is_rejection(&error) => return Err(error.into()),
            Err(error) if latest.is_none() && is_final_rejection(&error) => return Err(error.into()),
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
    let Some(command) = latest else { return Ok(Err(reason)) };
    if command.state == CommandState::Unknown {
        return Ok(Ok(command));
    }
    Ok(Ok(Command { state: CommandState::Unknown, reason: Some(reason), ..command }))
}

pub fn format_outcome(command: &Command) -> String {
    let Command { aircraft, action, .. } = command;
    let value = command.format_value_suffix();
    let detail = match (command.bound_frame, command.executed_frame) {
        (Some(bound), Some(executed)) => format!("bound to frame {bound}, executed in frame {executed}"),
        (Some(bound), None) if command.state == CommandState::Executed => format!("bound to frame {bound}"),
        _ => command.reason.clone().unwrap_or_default(),
    };
    format!("{}: {action}{value} on aircraft {aircraft}: {detail}", get_state_name(command.state))
}

pub fn print_outcome(command: &Command, is_json: bool) {
    if is_json {
        return print_line!("{}", serde_json::to_string(command).expect("a command has string keys"));
    }
    print_line!("{}", format_outcome(command));
    if command.state == CommandState::Unknown {
        print_warning!("It may have executed, or may still. Retry only with --id {:?}.", command.id.as_str());
    }
}

pub fn confirm_hazard(aircraft: &str, action: &str) -> Result<()> {
    ensure!(
        io::stdin().is_terminal(),
        "{action} on aircraft {aircraft} can't be undone, and there is no terminal to confirm it; add --yes to send it"
    );
    let expected = if aircraft.parse::<u32>().is_ok() { "the aircraft's number" } else { aircraft };
    write!(io::stderr(), "{action} on aircraft {aircraft} can't be undone. Type {expected} to send it: ")?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(
        answer.trim().eq_ignore_ascii_case(aircraft),
        "expected {aircraft}, got {:?}; nothing was sent",
        answer.trim()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn final_rejection_ends_an_uncertain_submission() {
        let mut statuses = [503].into_iter();
        let send_request = |_| Err(ClientError::Status { status: statuses.next().unwrap_or(409), message: "".into() });
        let is_conflict = |error: &ClientError| matches!(error, ClientError::Status { status: 409, .. });
        assert!(follow_command(Duration::from_secs(10), false, is_conflict, send_request).is_err());
    }

    fn create_command(state: CommandState) -> Command {
        let action = gerrow_record::reference::RELEASE_CARGO;
        let spec = gerrow_record::CommandSpec { id: "drop".parse().unwrap(), action, value: <_>::default() };
        Command { state, reason: Some("not sent".into()), ..Command::create_unknown(0, spec) }
    }

    #[test]
    fn unknown_command_is_followed_to_its_final_state() {
        let mut commands = [CommandState::Unknown, CommandState::Refused].map(create_command).into_iter();
        let result = follow_command(Duration::from_secs(60), false, |_| false, |_| Ok(commands.next().unwrap()));
        assert_eq!(result.unwrap().unwrap().state, CommandState::Refused);
    }

    #[test]
    fn unknown_command_keeps_its_reason_at_the_timeout() {
        let result = follow_command(Duration::ZERO, false, |_| false, |_| Ok(create_command(CommandState::Unknown)));
        assert_eq!(result.unwrap().unwrap().reason.unwrap(), "not sent");
    }

    #[test]
    fn retry_is_rejected_only_by_a_gateway_that_has_read_it() {
        let messages = [(BODY_TIMEOUT_MESSAGE, false), (FOREIGN_REPLY_MESSAGE, false), ("ttl_ms is 0", true)];
        for (message, is_rejected) in messages {
            let send_request = |_| Err(ClientError::Status { status: 400, message: message.into() });
            assert_eq!(
                follow_command(Duration::ZERO, true, |_| false, send_request).is_err(),
                is_rejected,
                "{message}"
            );
        }
    }
}

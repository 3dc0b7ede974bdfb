//! One action for several aircraft. Each command has its aircraft's number in its ID, so a rerun with `--id` is a retry.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use gerrow_api::client::{Client, ClientError, DiscoveredGateway, refresh_aircraft};
use gerrow_api::{
    BatchCommand, BatchResult, Command, CommandRequest, MAX_BATCH_BYTES, MAX_BATCH_COMMANDS, get_state_name,
};
use gerrow_record::CommandState;
use gerrow_runtime::{print_line, print_warning};
use serde_json::json;

use super::{AircraftSelection, Issue};
use crate::commands::client::{MAX_REQUEST_WAIT, RETRY_INTERVAL, UNKNOWN_EXIT_CODE, format_outcome, resolve_aircraft};

/// What the client knows of one aircraft's command.
enum Knowledge {
    /// No request can have stored it.
    Unsent,
    /// A request may have stored it.
    Unanswered,
    /// The gateway has shown it.
    Stored,
    /// It is not accepted.
    Rejected(String),
    /// A request may have stored it, and no further one is accepted.
    Inaccessible,
}

struct Member {
    request: BatchCommand,
    knowledge: Knowledge,
    /// The gateway's latest reply, or else `unknown` with the last error.
    command: Command,
}

impl Member {
    fn is_open(&self) -> bool {
        !self.command.state.is_final() && !matches!(self.knowledge, Knowledge::Rejected(_) | Knowledge::Inaccessible)
    }

    /// The gateway has given it up, and after a loss of its journal would accept a resubmission as new.
    fn is_aborted(&self) -> bool {
        matches!(self.knowledge, Knowledge::Stored) && self.command.state == CommandState::Unknown
    }

    fn observe_result(&mut self, result: Result<Command, ClientError>) {
        let error = match result {
            // A look-up can find another gateway's command with the same ID.
            Ok(command) if command.aircraft != self.command.aircraft => return,
            Ok(command) => return (self.knowledge, self.command) = (Knowledge::Stored, command),
            Err(_) if matches!(self.knowledge, Knowledge::Stored) => return,
            Err(error) => error,
        };
        self.command.reason = Some(error.to_string());
        self.knowledge = match (&self.knowledge, &error) {
            (_, ClientError::Status { status: 429, .. } | ClientError::Unreachable { .. }) => return,
            _ if error.is_indeterminate() => Knowledge::Unanswered,
            (Knowledge::Unsent, _) | (_, ClientError::Status { status: 409, .. }) => {
                Knowledge::Rejected(error.to_string())
            }
            _ => Knowledge::Inaccessible,
        };
    }

    /// Returns the outcome, or why the command was not accepted.
    fn into_outcome(self) -> Result<Command, String> {
        match self.knowledge {
            Knowledge::Rejected(error) => Err(error),
            Knowledge::Unsent => Err(self.command.reason.unwrap_or_default()),
            _ if self.command.has_outcome() => Ok(self.command),
            _ => {
                let reason = Some(format!("still {} at the timeout", get_state_name(self.command.state)));
                Ok(Command { state: CommandState::Unknown, reason, ..self.command })
            }
        }
    }
}

fn list_served_aircraft(gateways: &[DiscoveredGateway]) -> BTreeSet<u32> {
    gateways.iter().flat_map(|gateway| gateway.aircraft.clone()).collect()
}

fn repeat_request(deadline: Instant, mut send_request: impl FnMut() -> Result<(), ClientError>) -> Result<()> {
    while let Err(error) = send_request() {
        ensure!(error.is_indeterminate() && Instant::now() < deadline, error);
        thread::sleep(RETRY_INTERVAL);
    }
    Ok(())
}

/// Returns the selected aircraft's commands, by gateway. It sends none.
fn prepare_groups(
    client: &Client,
    selection: &AircraftSelection,
    issue: &mut Issue,
    deadline: Instant,
) -> Result<Vec<(Client, Vec<Member>)>> {
    let tail_numbers = selection.list_tail_numbers();
    let has_numbers = |served: &_| *selection != AircraftSelection::All && selection.list_aircraft(served).is_ok();
    let (mut gateways, failures) =
        client.discover_sufficient_gateways(|served| tail_numbers.is_empty() && has_numbers(served))?;
    if let (AircraftSelection::All, Some(gateway)) = (selection, failures.first()) {
        bail!("{gateway}");
    }
    let describe_absence = |name: String| match failures.first() {
        Some(gateway) => anyhow!("no gateway that replied serves aircraft {name}; {gateway}"),
        None => anyhow!("no gateway serves aircraft {name}"),
    };
    let mut selected = BTreeSet::new();
    for name in &tail_numbers {
        let mut results = gateways.iter().map(|gateway| resolve_aircraft(&gateway.client, name, deadline));
        let result = results.find(|result| !matches!(result, Err(ClientError::Status { status: 404, .. })));
        selected.insert(result.ok_or_else(|| describe_absence(name.to_string()))??);
    }
    // A replica's list can be behind, so it does not show that an aircraft is absent.
    let served = list_served_aircraft(&gateways);
    if failures.is_empty() && !(has_numbers(&served) && selected.is_subset(&served)) {
        repeat_request(deadline, || refresh_aircraft(&mut gateways))?;
    }
    let served = list_served_aircraft(&gateways);
    if let Some(aircraft) = selected.difference(&served).next() {
        return Err(describe_absence(aircraft.to_string()));
    }
    selected.extend(selection.list_aircraft(&served).map_err(|aircraft| describe_absence(aircraft.to_string()))?);
    let mut groups = Vec::new();
    for DiscoveredGateway { client, aircraft } in gateways {
        let mut members = Vec::new();
        issue.request.issued_at_ms = None;
        for &aircraft in selected.intersection(&aircraft) {
            repeat_request(deadline, || issue.complete_request(&client, aircraft))?;
            let request = CommandRequest { id: issue.format_id(aircraft), ..issue.request.clone() };
            members.push(Member {
                command: Command::create_unknown(aircraft, request.parse_spec()?),
                knowledge: if issue.may_be_retry { Knowledge::Unanswered } else { Knowledge::Unsent },
                request: BatchCommand::new(aircraft, request),
            });
        }
        // The IDs start with only the first gateway's prefix.
        groups.push((client.with_id_prefix(issue.id_prefix.take()), members));
    }
    Ok(groups)
}

pub fn uplink_to_group(client: &Client, selection: &AircraftSelection, mut issue: Issue) -> Result<ExitCode> {
    let deadline = Instant::now() + issue.timeout;
    let mut groups = match prepare_groups(client, selection, &mut issue, deadline) {
        Ok(groups) => groups,
        Err(error) => return issue.report_unsent(error),
    };
    // Every command has its own copy of a table's rows, besides at most 256 bytes.
    let batch_count = (MAX_BATCH_BYTES / (256 + issue.request.value.to_string().len())).clamp(1, MAX_BATCH_COMMANDS);
    thread::scope(|scope| {
        for (client, members) in &mut groups {
            for batch in members.chunks_mut(batch_count) {
                scope.spawn(|| follow_batch(client, batch, deadline));
            }
        }
    });
    let members = groups.into_iter().flat_map(|(_, members)| members);
    Ok(print_outcomes(&members.map(|member| (member.command.aircraft, member.into_outcome())).collect(), &issue))
}

/// An aircraft may have left the gateway of `client`, so after an error the next request asks whichever gateway serves it.
/// That needs a leader at the gateway that forwards, so a further error returns to `client`.
fn follow_batch(client: &Client, members: &mut [Member], deadline: Instant) {
    let mut clients = [client, &client.remove_scope()];
    loop {
        let (client, mut has_error) = (clients[0], false);
        let mut observe_result = |member: &mut Member, result: Result<Command, ClientError>| {
            has_error |= result.is_err();
            member.observe_result(result);
        };
        let (aborted, submitted): (Vec<_>, Vec<_>) =
            members.iter_mut().filter(|member| member.is_open()).partition(|member| member.is_aborted());
        if !submitted.is_empty() {
            let commands = submitted.iter().map(|member| member.request.clone()).collect();
            let wait = deadline.saturating_duration_since(Instant::now()).min(MAX_REQUEST_WAIT);
            let results = match client.submit_batch(commands, wait) {
                Ok(results) => results.into_iter().map(convert_result).collect(),
                Err(error) => vec![Err(error); submitted.len()],
            };
            submitted.into_iter().zip(results).for_each(|(member, result)| observe_result(member, result));
        }
        for member in aborted.into_iter().take_while(|_| Instant::now() < deadline) {
            let result = client.get_command(&member.command.id, Duration::ZERO);
            observe_result(member, result);
        }
        clients.rotate_left(has_error.into());
        if Instant::now() >= deadline || !members.iter().any(Member::is_open) {
            return;
        }
        thread::sleep(RETRY_INTERVAL);
    }
}

fn convert_result(BatchResult { status, command, error, .. }: BatchResult) -> Result<Command, ClientError> {
    command.ok_or_else(|| ClientError::Status { status, message: error.unwrap_or_default() })
}

/// Returns the highest of the exit codes that the commands would have alone.
fn print_outcomes(outcomes: &BTreeMap<u32, Result<Command, String>>, issue: &Issue) -> ExitCode {
    let (mut counts, mut exit_code, mut results) = (BTreeMap::<_, usize>::new(), 0, Vec::new());
    for (aircraft, outcome) in outcomes {
        *counts.entry(outcome.as_ref().map_or("not accepted", |command| get_state_name(command.state))).or_default() +=
            1;
        exit_code = exit_code.max(outcome.as_ref().map_or(2, super::get_exit_code));
        match outcome {
            Ok(command) if issue.is_json => results.push(json!(command)),
            Err(error) if issue.is_json => results.push(json!({"aircraft": aircraft, "error": error})),
            Ok(command) => print_line!("{}", format_outcome(command)),
            Err(error) => print_line!("not accepted: aircraft {aircraft}: {error}"),
        }
    }
    match issue.is_json {
        true => print_line!("{}", json!({"id": issue.request.id, "commands": results})),
        false => {
            print_line!("{}", Vec::from_iter(counts.iter().map(|(name, count)| format!("{count} {name}"))).join(", "))
        }
    }
    if exit_code == UNKNOWN_EXIT_CODE {
        print_warning!(
            "An unknown command may have executed, or may still. Retry only with --id {:?}.",
            issue.request.id
        );
    }
    ExitCode::from(exit_code)
}

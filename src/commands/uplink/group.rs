//! One action for several aircraft. Each command has its aircraft's number in its ID, so a rerun with `--id` is a retry.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use gerrow_api::client::{Client, ClientError, DiscoveredGateway, refresh_aircraft};
use gerrow_api::{
    BatchCommand, BatchResult, Command, CommandRequest, MAX_BATCH_BYTES, MAX_BATCH_COMMANDS, get_state_name,
};
use gerrow_record::{CommandSpec, CommandState};
use gerrow_runtime::{print_line, print_warning};
use serde_json::json;

use super::{AircraftSelection, Issue};
use crate::commands::client::{MAX_REQUEST_WAIT, RETRY_INTERVAL, UNKNOWN_EXIT_CODE, format_outcome, resolve_aircraft};

/// How long a protective command waits for the check of the whole selection, which needs each gateway's reply.
const SELECTION_TIMEOUT: Duration = Duration::from_millis(500);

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

    fn observe_result(
        &mut self,
        result: Result<Command, ClientError>,
        is_final_rejection: impl FnOnce(&CommandSpec, &ClientError) -> bool,
    ) {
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
            (_, ClientError::Status { status: 400, .. }) if is_final_rejection(&self.command.get_spec(), &error) => {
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

/// Every gateway has replied, and none serves this selected aircraft.
#[derive(Debug)]
struct AbsentAircraft(String);

impl std::fmt::Display for AbsentAircraft {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "no gateway serves aircraft {}", self.0)
    }
}

/// Returns the gateways that serve selected aircraft, each with only those.
fn select_aircraft(
    client: &Client,
    selection: &AircraftSelection,
    deadline: Instant,
) -> Result<Vec<DiscoveredGateway>> {
    let tail_numbers = selection.list_tail_numbers();
    let has_numbers = |served: &_| *selection != AircraftSelection::All && selection.list_aircraft(served).is_ok();
    let (mut gateways, failures) =
        client.discover_sufficient_gateways(|served| tail_numbers.is_empty() && has_numbers(served))?;
    if let (AircraftSelection::All, Some(gateway)) = (selection, failures.first()) {
        bail!("{gateway}");
    }
    let describe_absence = |name: String| match failures.first() {
        Some(gateway) => anyhow!("no gateway that replied serves aircraft {name}; {gateway}"),
        None => anyhow!(AbsentAircraft(name)),
    };
    let mut selected = BTreeSet::new();
    for name in &tail_numbers {
        let mut results = gateways.iter().map(|gateway| resolve_aircraft(&gateway.client, name, deadline));
        // One attempt at each comes first, so that an unavailable gateway hides no other's aircraft.
        let prompt_result =
            gateways.iter().find_map(|gateway| resolve_aircraft(&gateway.client, name, Instant::now()).ok());
        let result = prompt_result
            .map(Ok)
            .or_else(|| results.find(|result| !matches!(result, Err(ClientError::Status { status: 404, .. }))));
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
    gateways.iter_mut().for_each(|gateway| gateway.aircraft.retain(|aircraft| selected.contains(aircraft)));
    gateways.retain(|gateway| !gateway.aircraft.is_empty());
    Ok(gateways)
}

/// Returns the commands of one gateway's aircraft. It sends none.
fn prepare_group(gateway: DiscoveredGateway, mut issue: Issue, deadline: Instant) -> Result<(Client, Vec<Member>)> {
    let (DiscoveredGateway { client, aircraft }, mut members) = (gateway, Vec::new());
    for aircraft in aircraft {
        repeat_request(deadline, || issue.complete_request(&client, aircraft))?;
        let request = CommandRequest { id: issue.format_id(aircraft), ..issue.request.clone() };
        members.push(Member {
            command: Command::create_unknown(aircraft, request.parse_spec()?),
            knowledge: if issue.may_be_retry { Knowledge::Unanswered } else { Knowledge::Unsent },
            request: BatchCommand::new(aircraft, request),
        });
    }
    // The IDs start with only one gateway's prefix.
    Ok((client.with_id_prefix(issue.id_prefix), members))
}

fn follow_group((client, mut members): (Client, Vec<Member>), issue: &Issue, deadline: Instant) -> Vec<Member> {
    // Every command has its own copy of a table's rows, besides at most 256 bytes.
    let batch_count = (MAX_BATCH_BYTES / (256 + issue.request.value.to_string().len())).clamp(1, MAX_BATCH_COMMANDS);
    thread::scope(|scope| {
        for batch in members.chunks_mut(batch_count) {
            scope.spawn(|| follow_batch(&client, batch, deadline));
        }
    });
    members
}

/// Sends nothing unless it can prepare the command of every selected aircraft.
fn send_to_all(
    client: &Client,
    selection: &AircraftSelection,
    issue: &Issue,
    deadline: Instant,
) -> Result<Vec<Member>> {
    let gateways = select_aircraft(client, selection, deadline)?.into_iter();
    let groups = gateways.map(|gateway| prepare_group(gateway, issue.clone(), deadline)).collect::<Result<Vec<_>>>()?;
    Ok(thread::scope(|scope| {
        let threads =
            Vec::from_iter(groups.into_iter().map(|group| scope.spawn(|| follow_group(group, issue, deadline))));
        threads.into_iter().flat_map(|thread| thread.join().expect("a request does not panic")).collect()
    }))
}

/// Sends each gateway's commands without waiting for another gateway. Also returns why any aircraft may have got none.
fn send_independently(
    client: &Client,
    selection: &AircraftSelection,
    issue: &Issue,
    deadline: Instant,
) -> (Vec<Member>, Option<anyhow::Error>) {
    let ((sender, selections), arguments) = (mpsc::channel(), (client.clone(), selection.clone()));
    thread::spawn(move || sender.send(select_aircraft(&arguments.0, &arguments.1, deadline)).is_ok());
    let prompt_selection = match selections.recv_timeout(SELECTION_TIMEOUT) {
        Ok(Err(error)) if error.is::<AbsentAircraft>() => return (Vec::new(), Some(error)),
        result => result.ok(),
    };
    let started_aircraft = Mutex::new(BTreeSet::new());
    let send_to_gateway = |mut gateway: DiscoveredGateway| -> Result<Vec<Member>> {
        let mut started_aircraft = started_aircraft.lock().expect("a request does not panic");
        gateway.aircraft.retain(|&aircraft| started_aircraft.insert(aircraft));
        drop(started_aircraft);
        Ok(follow_group(prepare_group(gateway, issue.clone(), deadline)?, issue, deadline))
    };
    let send_by_own_list = |mut gateway: DiscoveredGateway| {
        let resolve_name = |name| resolve_aircraft(&gateway.client, name, deadline).ok();
        let named = BTreeSet::from_iter(selection.list_tail_numbers().iter().filter_map(resolve_name));
        gateway.aircraft.retain(|&aircraft| selection.contains_number(aircraft) || named.contains(&aircraft));
        send_to_gateway(gateway)
    };
    thread::scope(|scope| {
        let (mut threads, mut listed_aircraft) = (Vec::new(), BTreeSet::new());
        // Each pass ends as soon as a gateway with further aircraft has replied.
        while !matches!(prompt_selection, Some(Ok(_)))
            && let Ok((mut gateways, _)) =
                client.discover_sufficient_gateways(|served| !served.is_subset(&listed_aircraft))
        {
            gateways.retain(|gateway| !gateway.aircraft.is_subset(&listed_aircraft));
            if gateways.is_empty() {
                break;
            }
            listed_aircraft.extend(list_served_aircraft(&gateways));
            threads.extend(gateways.into_iter().map(|gateway| scope.spawn(|| send_by_own_list(gateway))));
        }
        // A replica's own list can be behind.
        let (mut members, mut failure) = (Vec::new(), None);
        match prompt_selection.unwrap_or_else(|| selections.recv().expect("a request does not panic")) {
            Ok(gateways) => {
                threads.extend(gateways.into_iter().map(|gateway| scope.spawn(|| send_to_gateway(gateway))))
            }
            Err(error) => failure = Some(error),
        }
        for thread in threads {
            match thread.join().expect("a request does not panic") {
                Ok(group) => members.extend(group),
                Err(error) => _ = failure.get_or_insert(error),
            }
        }
        (members, failure)
    })
}

/// `spec` gives the action and the value.
pub fn uplink_to_group(
    client: &Client,
    selection: &AircraftSelection,
    spec: &CommandSpec,
    mut issue: Issue,
) -> Result<ExitCode> {
    let deadline = Instant::now() + issue.timeout;
    let (members, failure) = match spec.action.is_protective() {
        true => send_independently(client, selection, &issue, deadline),
        false => match send_to_all(client, selection, &issue, deadline) {
            Ok(members) => (members, None),
            Err(error) => (Vec::new(), Some(error)),
        },
    };
    if let Some(id) = issue.generated_id.get() {
        issue.request.id = id.clone();
    }
    match failure {
        Some(error) if members.is_empty() => issue.report_unsent(error),
        failure => {
            let outcomes = members.into_iter().map(|member| (member.command.aircraft, member.into_outcome())).collect();
            Ok(print_outcomes(&outcomes, failure, &issue))
        }
    }
}

/// An aircraft may have left the gateway of `client`, so after an error the next request asks whichever gateway serves it.
/// That needs a leader at the gateway that forwards, so a further error returns to `client`.
fn follow_batch(client: &Client, members: &mut [Member], deadline: Instant) {
    // All members have the same action and value.
    let (mut clients, mut is_value_invalid) = ([client, &client.remove_scope()], None);
    loop {
        let (client, mut has_error) = (clients[0], false);
        let mut observe_result = |member: &mut Member, result: Result<Command, ClientError>| {
            has_error |= result.is_err();
            member.observe_result(result, |spec, error| {
                *is_value_invalid.get_or_insert_with(|| client.is_final_rejection(spec, error))
            });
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

/// Returns the highest of the exit codes that the commands would have alone. `failure` concerns the aircraft without an outcome.
fn print_outcomes(
    outcomes: &BTreeMap<u32, Result<Command, String>>,
    failure: Option<anyhow::Error>,
    issue: &Issue,
) -> ExitCode {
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
    let mut report = json!({"id": issue.request.id, "commands": results});
    if let Some(error) = failure {
        exit_code = exit_code.max(if issue.may_be_retry { UNKNOWN_EXIT_CODE } else { 2 });
        report["error"] = error.to_string().into();
        print_warning!("Nothing was sent to any other selected aircraft: {error}");
    }
    match issue.is_json {
        true => print_line!("{report}"),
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

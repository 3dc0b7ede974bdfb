//! `gerrow plan`, `apply`, `drain`, `rotate-keys` and `changes`. Each gateway performs a change for its own aircraft.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use gerrow_api::changes::{
    ChangePlan, ChangeProgress, ChangeRequest, ChangeState, FleetChange, FleetOverview, PlannedStep, StepKind,
};
use gerrow_api::client::{Client, ClientError, generate_command_id};
use gerrow_fleet::Fleet;
use gerrow_record::AircraftName;
use gerrow_runtime::output::write_result;
use gerrow_runtime::print_warning;
use serde::Serialize;

use super::client::{ClientArguments, RETRY_INTERVAL, UNKNOWN_EXIT_CODE, resolve_aircraft};
use super::hosts::format_hosts;
use super::status::format_value;

/// How long a request is repeated while its gateway is unavailable.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
struct TargetArguments {
    /// The fleet as it should be
    #[arg(value_name = "FLEET.toml")]
    fleet_file: PathBuf,
    /// Also retire aircraft that are not parked, which stops their flight control
    #[arg(long)]
    in_flight: bool,
}

impl TargetArguments {
    fn read_change(&self) -> Result<FleetChange> {
        let mut fleet = Fleet::read_file(&self.fleet_file)?.describe_desired_fleet();
        fleet.may_retire_in_flight = self.in_flight;
        Ok(FleetChange::Apply(fleet.into()))
    }
}

#[derive(clap::Args)]
pub struct PlanArguments {
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Args)]
pub struct ApplyArguments {
    #[command(flatten)]
    target: TargetArguments,
    /// Change nothing unless the fleet still has the revision that `gerrow plan` printed
    #[arg(long, value_name = "N")]
    revision: Option<u64>,
    #[command(flatten)]
    change: ChangeArguments,
}

#[derive(clap::Args)]
pub struct DrainArguments {
    /// The host's name in the fleet file
    host: String,
    /// Give a drained host its share of the processes again
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    change: ChangeArguments,
}

#[derive(clap::Args)]
pub struct TransferArguments {
    /// The aircraft's number or tail number
    aircraft: AircraftName,
    /// The position of its new [[gateway]] table in the fleet file, from 0
    #[arg(long, value_name = "INDEX")]
    to_gateway: u32,
    #[command(flatten)]
    change: ChangeArguments,
}

#[derive(clap::Args)]
pub struct ChangeArguments {
    /// Stop waiting after this long, with exit code 3; the gateways go on with the change
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout_s: u32,
    #[command(flatten)]
    pub client: ClientArguments,
}

#[derive(clap::Args)]
pub struct ListArguments {
    /// First cancel the moves and key rotations of this change that have not begun
    #[arg(long, value_name = "ID")]
    cancel: Option<String>,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_plan(PlanArguments { target, client }: PlanArguments) -> Result<ExitCode> {
    let change = target.read_change()?;
    let plan = merge_plans(&Gateways::discover_all(&client)?.plan_change(&change)?);
    print_result(&client, &plan, format_plan(&plan))
}

pub fn run_apply(ApplyArguments { target, revision, change }: ApplyArguments) -> Result<ExitCode> {
    perform_change(target.read_change()?, revision, &change)
}

pub fn run_drain(DrainArguments { host, undo, change }: DrainArguments) -> Result<ExitCode> {
    perform_change(if undo { FleetChange::Undrain { host } } else { FleetChange::Drain { host } }, None, &change)
}

pub fn run_transfer(TransferArguments { aircraft, to_gateway, change }: TransferArguments) -> Result<ExitCode> {
    let aircraft = resolve_aircraft(&change.client.create_client()?, &aircraft, Instant::now() + REQUEST_TIMEOUT)?;
    perform_change(FleetChange::TransferAircraft { aircraft, gateway: to_gateway }, None, &change)
}

pub fn run_rotation(arguments: ChangeArguments) -> Result<ExitCode> {
    perform_change(FleetChange::RotateKeys, None, &arguments)
}

pub fn run_list(ListArguments { cancel, client }: ListArguments) -> Result<ExitCode> {
    let gateways = Gateways::discover_all(&client)?;
    if let Some(id) = cancel {
        gateways.call_each(|_, client| client.cancel_change(&id))?;
    }
    let overview = merge_overviews(gateways.call_each(|_, client| client.fetch_json("/v1/fleet"))?);
    let mut text = format!("revision {}\n{}", overview.revision, format_hosts(&overview));
    for (file_hash, aircraft) in &overview.releases {
        text += &format!("release {file_hash}: {} aircraft\n", aircraft.len());
    }
    if !overview.parked_aircraft.is_empty() {
        text += &format!("parked aircraft: {:?}\n", Vec::from_iter(&overview.parked_aircraft));
    }
    for change in &overview.changes {
        text += &format!(
            "change {}, `{}` by {}: {}\n",
            change.id,
            change.description,
            change.operator,
            format_progress(change)
        );
    }
    print_result(&client, &overview, text)
}

pub fn perform_change(change: FleetChange, revision: Option<u64>, arguments: &ChangeArguments) -> Result<ExitCode> {
    let deadline = Instant::now() + Duration::from_secs(arguments.timeout_s.into());
    let gateways = Gateways::discover_all(&arguments.client)?;
    let plans = gateways.plan_change(&change)?;
    let (plan, id) = (merge_plans(&plans), generate_command_id(""));
    if let Some(revision) = revision {
        ensure!(
            revision == plan.revision,
            "the plan is stale: --revision is {revision}, and the fleet has {}; plan again",
            plan.revision
        );
    }
    if !arguments.client.json {
        write_result(&format_plan(&plan))?;
    }
    let create_request =
        |index: usize| ChangeRequest { id: id.clone(), change: change.clone(), revision: Some(plans[index].revision) };
    let submitted = gateways.call_each(|index, client| client.submit_change(&create_request(index)));
    let mut progress = merge_progress(
        submitted.with_context(|| format!("not every gateway has confirmed change {id}; run this command again"))?,
    );
    let (mut last_line, mut last_line_time) = (String::new(), Instant::now());
    while progress.state == ChangeState::Running && Instant::now() < deadline {
        std::thread::sleep(RETRY_INTERVAL);
        let line = match gateways.call_each(|_, client| client.get_change(&id)) {
            Ok(parts) => {
                progress = merge_progress(parts);
                format_progress(&progress)
            }
            Err(error) if matches!(error.downcast_ref(), Some(ClientError::Status { status: ..500, .. })) => {
                return Err(error.context(format!("cannot follow change {id}; run this command again")));
            }
            Err(error) => format!("waiting: {error:#}"),
        };
        if line != last_line
            && last_line_time.elapsed() >= MIN_PROGRESS_INTERVAL
            && progress.state == ChangeState::Running
        {
            print_warning!("{line}");
            (last_line, last_line_time) = (line, Instant::now());
        }
    }
    let result = serde_json::json!({"plan": plan, "change": progress});
    print_result(&arguments.client, &result, format!("change {id}: {}\n", format_progress(&progress)))?;
    if matches!(change, FleetChange::Deploy(_)) && plan.steps.is_empty() {
        print_warning!("No aircraft needed a restart for this. `gerrow changes` lists the releases that they run.");
    }
    if !plan.pinned.is_empty() {
        print_warning!("The host is not empty: {} of its processes can't move in flight.", plan.pinned.len());
    }
    Ok(ExitCode::from(match progress.state {
        ChangeState::Completed if plan.pinned.is_empty() => 0,
        ChangeState::Completed | ChangeState::Cancelled | ChangeState::Failed => 1,
        ChangeState::Running => UNKNOWN_EXIT_CODE,
    }))
}

fn print_result(client: &ClientArguments, value: &impl Serialize, text: String) -> Result<ExitCode> {
    write_result(&if client.json { serde_json::to_string(value)? + "\n" } else { text })?;
    Ok(ExitCode::SUCCESS)
}

/// A client of each of the fleet's gateways.
struct Gateways(Vec<Client>);

impl Gateways {
    /// Fails unless each gateway replies. One that missed a change would go on using a drained host or old keys.
    fn discover_all(arguments: &ClientArguments) -> Result<Self> {
        let (gateways, failures) = arguments.create_client()?.discover_gateways()?;
        if let Some(gateway) = failures.first() {
            bail!("nothing has changed: {gateway}");
        }
        Ok(Self(gateways.into_iter().map(|gateway| gateway.client).collect()))
    }

    fn plan_change(&self, change: &FleetChange) -> Result<Vec<ChangePlan>> {
        self.call_each(|_, client| client.plan_change(change)).context("nothing has changed")
    }

    /// `send_request` gets each gateway's index and client, and must be idempotent.
    fn call_each<T>(&self, send_request: impl Fn(usize, &Client) -> Result<T, ClientError>) -> Result<Vec<T>> {
        let call_gateway = |(index, client)| {
            let deadline = Instant::now() + REQUEST_TIMEOUT;
            loop {
                match send_request(index, client) {
                    Err(error) if error.is_indeterminate() && Instant::now() < deadline => {
                        std::thread::sleep(RETRY_INTERVAL)
                    }
                    result if self.0.len() > 1 => return result.with_context(|| format!("gateway {index}")),
                    result => return Ok(result?),
                }
            }
        };
        self.0.iter().enumerate().map(call_gateway).collect()
    }
}

fn add_missing_lines(lines: &mut Vec<String>, others: &[String]) {
    let known = std::collections::BTreeSet::from_iter(lines.iter().cloned());
    lines.extend(others.iter().filter(|line| !known.contains(*line)).cloned());
}

/// The fleet's revision is the sum of the gateways'.
fn merge_plans(plans: &[ChangePlan]) -> ChangePlan {
    let mut merged = ChangePlan::default();
    for plan in plans {
        merged.revision += plan.revision;
        merged.steps.extend_from_slice(&plan.steps);
        add_missing_lines(&mut merged.edits, &plan.edits);
        add_missing_lines(&mut merged.pinned, &plan.pinned);
    }
    merged
}

fn merge_progress(parts: Vec<ChangeProgress>) -> ChangeProgress {
    let merge_pair = |first: ChangeProgress, second: ChangeProgress| ChangeProgress {
        state: first.state.max(second.state),
        aircraft_count: first.aircraft_count + second.aircraft_count,
        remaining_aircraft_count: first.remaining_aircraft_count + second.remaining_aircraft_count,
        moved_process_count: first.moved_process_count + second.moved_process_count,
        failure: first.failure.or(second.failure),
        waits: [first.waits, second.waits].concat(),
        ..first
    };
    parts.into_iter().reduce(merge_pair).expect("a fleet has a gateway")
}

pub(super) fn merge_overviews(overviews: Vec<FleetOverview>) -> FleetOverview {
    let (mut merged, mut changes) = (FleetOverview::default(), BTreeMap::<_, (usize, Vec<_>)>::new());
    for overview in overviews {
        merged.revision += overview.revision;
        merged.moved_process_count += overview.moved_process_count;
        merged.automatic_moves.extend(overview.automatic_moves);
        merged.retired_aircraft.extend(overview.retired_aircraft);
        merged.parked_aircraft.extend(overview.parked_aircraft);
        for (file_hash, aircraft) in overview.releases {
            merged.releases.entry(file_hash).or_default().extend(aircraft);
        }
        for host in overview.hosts {
            match merged.hosts.iter_mut().find(|known| known.index == host.index) {
                Some(known) => {
                    known.process_count += host.process_count;
                    known.lateness_us = known.lateness_us.max(host.lateness_us);
                    known.condition = known.condition.max(host.condition);
                }
                None => merged.hosts.push(host),
            }
        }
        for change in overview.changes {
            let position = changes.len();
            changes.entry(change.id.clone()).or_insert((position, Vec::new())).1.push(change);
        }
    }
    merged.changes = BTreeMap::from_iter(changes.into_values()).into_values().map(merge_progress).collect();
    merged
}

pub(super) fn format_processes(processes: &[gerrow_record::Process]) -> String {
    let format_process = |process: &gerrow_record::Process| {
        process.get_lane().map_or(process.to_string(), |lane| format!("lane:{lane}"))
    };
    let names = Vec::from_iter(processes.iter().map(format_process)).join(", ");
    if names.is_empty() { "its devices' replica".into() } else { names }
}

fn format_step(PlannedStep { aircraft, kind, processes, source, target }: &PlannedStep) -> String {
    let subject = format_processes(processes);
    let [source, target] = [source, target].map(|name| name.as_deref().unwrap_or_default());
    match kind {
        StepKind::Move => format!("aircraft {aircraft}: move {subject} from {source} to {target}"),
        StepKind::RotateKeys => format!("aircraft {aircraft}: rotate keys"),
        StepKind::Deploy => format!("aircraft {aircraft}: restart its processes, host by host"),
        StepKind::ChangeLaw => {
            format!("aircraft {aircraft}: change the law, which restarts all its processes together")
        }
        StepKind::Park => format!("park aircraft {aircraft}"),
        StepKind::Unpark => format!("unpark aircraft {aircraft}"),
        StepKind::TransferAircraft => {
            format!("aircraft {aircraft}: transfer from gateway {source} to gateway {target}")
        }
        StepKind::AddAircraft => format!("add aircraft {aircraft}"),
        StepKind::RetireAircraft => format!("retire aircraft {aircraft}, which stops its flight control"),
    }
}

fn format_plan(plan: &ChangePlan) -> String {
    let pinned = plan.pinned.iter().map(|pinned| format!("stays, since it can't move in flight: {pinned}"));
    let lines = plan.edits.iter().cloned().chain(plan.steps.iter().map(format_step)).chain(pinned);
    let moved_count: usize = plan.steps.iter().map(|step| step.processes.len()).sum();
    let summary =
        format!("plan for revision {}: {} steps, which move {moved_count} processes", plan.revision, plan.steps.len());
    lines.chain([summary]).map(|line| line + "\n").collect()
}

fn format_progress(progress: &ChangeProgress) -> String {
    let ChangeProgress { aircraft_count, remaining_aircraft_count, moved_process_count, .. } = progress;
    let (state, done_count) = (format_value(progress.state), aircraft_count - remaining_aircraft_count);
    let failure = String::from_iter(progress.failure.iter().map(|cause| format!("\n  reversed, since {cause}")));
    let waits = String::from_iter(progress.waits.iter().map(|wait| format!("\n  waiting: {wait}")));
    format!(
        "{state}, {done_count} of {aircraft_count} aircraft done, {moved_process_count} processes moved{failure}{waits}"
    )
}

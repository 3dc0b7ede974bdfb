//! `gerrow deploy`, `rollback`, `park` and `describe-build`.

use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use gerrow_api::changes::{BuildDescription, Deployment, DeploymentTarget, FleetChange};
use gerrow_fleet::supervisor::compute_interface_hash;
use gerrow_fleet::{FileHash, MAX_RELEASE_BYTES};
use gerrow_law::Law;
use gerrow_record::{AircraftName, LawHash};
use gerrow_runtime::print_line;

use super::changes::{ChangeArguments, perform_change};
use super::client::resolve_aircraft;

const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(15);
/// A restarted channel has rejoined by then (P5), and one that computes other outputs is excluded.
const OBSERVATION_MS: u32 = 1000;

#[derive(clap::Args)]
pub struct DeployArguments {
    /// The executable. This machine runs it once, and a machine of each gateway needs a copy in its `releases/`
    #[arg(required_unless_present = "host_executables")]
    file: Option<PathBuf>,
    /// Return to the executables of the hosts' supervisors
    #[arg(long, conflicts_with = "file")]
    host_executables: bool,
    /// First deploy to this aircraft alone, and stop if that fails
    #[arg(long, value_name = "N|TAIL_NUMBER")]
    canary: Option<AircraftName>,
    /// How long the canary's restarted processes must stay healthy before its next host's restart
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=3600))]
    observation_s: u32,
    #[command(flatten)]
    scope: ScopeArguments,
}

#[derive(clap::Args)]
pub struct RollbackArguments {
    /// The executable to withdraw, or its hash from `gerrow changes`
    #[arg(value_name = "FILE|HASH")]
    release: PathBuf,
    #[command(flatten)]
    scope: ScopeArguments,
}

#[derive(clap::Args)]
struct ScopeArguments {
    /// Only these aircraft [default: all]
    #[arg(long, value_name = "N|TAIL_NUMBER,...", value_delimiter = ',')]
    aircraft: Vec<AircraftName>,
    /// Change the law, or restart the only lane, of an aircraft that is not parked; it enters the safe state
    #[arg(long)]
    in_flight: bool,
    #[command(flatten)]
    change: ChangeArguments,
}

#[derive(clap::Args)]
pub struct ParkArguments {
    #[arg(value_name = "N|TAIL_NUMBER")]
    aircraft: AircraftName,
    /// Mark the aircraft as flying again
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    change: ChangeArguments,
}

pub fn run_deployment(DeployArguments { file, canary, observation_s, scope, .. }: DeployArguments) -> Result<ExitCode> {
    let target = match file {
        Some(path) => DeploymentTarget::Release { file_hash: hash_file(&path)?, build: describe_file(&path)? },
        None => DeploymentTarget::HostExecutables,
    };
    let deployment = scope.create_deployment(target)?;
    if let Some(canary) = canary {
        let aircraft = resolve_names(&[canary], &scope.change)?;
        let trial = Deployment { aircraft, observation_ms: observation_s * 1000, ..deployment.clone() };
        let exit_code = perform_change(FleetChange::Deploy(trial.into()), None, &scope.change)?;
        if exit_code != ExitCode::SUCCESS {
            return Ok(exit_code);
        }
    }
    perform_change(FleetChange::Deploy(deployment.into()), None, &scope.change)
}

pub fn run_rollback(RollbackArguments { release, scope }: RollbackArguments) -> Result<ExitCode> {
    let file_hash = match release.to_str().and_then(FileHash::parse_hexadecimal) {
        Some(hash) => hash.to_string(),
        None => hash_file(&release)?,
    };
    let deployment = scope.create_deployment(DeploymentTarget::Predecessor { file_hash })?;
    perform_change(FleetChange::Deploy(deployment.into()), None, &scope.change)
}

pub fn run_parking(ParkArguments { aircraft, undo, change }: ParkArguments) -> Result<ExitCode> {
    let aircraft = resolve_names(&[aircraft], &change)?[0];
    perform_change(FleetChange::Park { aircraft, is_parked: !undo }, None, &change)
}

pub fn run_description(law: &Arc<dyn Law>) -> Result<ExitCode> {
    let law = law.get_description();
    let description = BuildDescription {
        law: format!("{} version {}", law.name, law.version),
        law_hash: LawHash::compute_from(law).0,
        interface_hash: compute_interface_hash(law),
    };
    print_line!("{}", serde_json::to_string(&description)?);
    Ok(ExitCode::SUCCESS)
}

impl ScopeArguments {
    fn create_deployment(&self, target: DeploymentTarget) -> Result<Deployment> {
        let aircraft = resolve_names(&self.aircraft, &self.change)?;
        Ok(Deployment { target, aircraft, observation_ms: OBSERVATION_MS, may_interrupt: self.in_flight })
    }
}

fn resolve_names(names: &[AircraftName], arguments: &ChangeArguments) -> Result<Vec<u32>> {
    let (client, deadline) = (arguments.client.create_client()?, Instant::now() + RESOLUTION_TIMEOUT);
    names.iter().map(|name| Ok(resolve_aircraft(&client, name, deadline)?)).collect()
}

fn hash_file(path: &Path) -> Result<String> {
    let read_file = || -> Result<Vec<u8>> {
        let metadata = std::fs::metadata(path)?;
        ensure!(metadata.is_file(), "it is not a regular file");
        ensure!(
            metadata.len() <= MAX_RELEASE_BYTES,
            "it has {} bytes; the limit is {MAX_RELEASE_BYTES}",
            metadata.len()
        );
        Ok(std::fs::read(path)?)
    };
    let bytes = read_file().with_context(|| format!("cannot read {}", path.display()))?;
    Ok(FileHash::compute_from(&bytes).to_string())
}

fn describe_file(path: &Path) -> Result<BuildDescription> {
    let run_file = || -> Result<BuildDescription> {
        let output = Command::new(std::path::absolute(path)?).arg("describe-build").output()?;
        ensure!(output.status.success(), "it ended with {}; expected a build that has `gerrow deploy`", output.status);
        serde_json::from_slice(&output.stdout).ok().context("its output is not that of a build of gerrow")
    };
    run_file().with_context(|| format!("cannot run `{} describe-build`", path.display()))
}

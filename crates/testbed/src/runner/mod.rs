//! `gerrow run`: flies one host's share of a scenario on real processes, and records it.
//!
//! Each host computes the same schedule, converts the common start time to its monotonic clock once, and acts on its
//! own processes. Hosts tell each other only what the schedule can't hold: see `announcer`.

mod announcer;
mod api;
mod client;
mod directory;
mod disks;
mod driver;
mod executor;
mod flight;
mod observer;
mod operator;
mod probe;
mod rpc;
mod verdict;
#[cfg(test)]
mod verdict_tests;

use std::net::SocketAddrV4;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use gerrow_airframe::PhysicsSetup;
use gerrow_fleet::supervisor::{Supervisor, SupervisorConfig, create_signal_flag};
use gerrow_fleet::{AddressBook, Fleet, HostKeys};
use gerrow_law::Law;
use gerrow_record::FlightKind;
use gerrow_runtime::clock::{measure_wall_offset_ns, read_monotonic_ns};
use gerrow_runtime::output::BackgroundOutput;
use signal_hook::consts::{SIGINT, SIGTERM};

use self::announcer::Announcer;
use self::api::ApiAccess;
use self::directory::DataInventory;
pub use self::directory::{get_excerpt_directory, remove_record};
pub use self::executor::ScenarioExecutor;
use self::flight::Flight;
pub use self::probe::run_stall_probe;
use self::verdict::FleetChecker;
pub use self::verdict::Verdict;
use crate::scenario::{Scenario, Schedule, convert_milliseconds_to_ns, convert_seconds_to_ns};

/// A later start time is taken for a mistake, such as milliseconds in place of seconds.
const MAX_START_DELAY_S: f64 = 3600.0;

pub struct RunConfig {
    pub scenario: Scenario,
    pub law: Arc<dyn Law>,
    pub output_directory: PathBuf,
    /// `None` runs the whole fleet on this machine.
    pub share: Option<HostShare>,
    pub base_port: Option<u16>,
}

/// This host's part in a run on several hosts.
pub struct HostShare {
    pub hosts: Vec<String>,
    pub host_index: usize,
    /// When the measured interval starts.
    pub start_time_unix_s: f64,
    pub secret: Vec<u8>,
    /// Added to the wall clock, to test several hosts on one machine.
    pub clock_offset_ms: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Starting,
    Flying { elapsed_ns: i64 },
    Settling,
    Checking,
}

/// What a run measures besides its flight record.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RunMeasurements {
    /// From the launch until the host's aircraft were all flying; `None` if they never were.
    pub start_up_s: Option<f64>,
    pub mean_pss_kib: Option<u64>,
    pub unexpected_exit_count: u64,
}

/// SIGINT or SIGTERM stopped the run.
#[derive(Debug, thiserror::Error)]
#[error("the run was interrupted")]
pub struct Interrupted;

/// Flies the scenario and leaves its record in the output directory. With several hosts it also returns their
/// joint verdict. Every process has exited when this returns.
pub fn run_scenario(
    config: &RunConfig,
    report_phase: &dyn Fn(Phase),
) -> anyhow::Result<(RunMeasurements, Option<Verdict>)> {
    let RunConfig { scenario, output_directory, share, .. } = config;
    let law = config.law.get_description();
    for (key, probability) in [("loss", scenario.bus.loss), ("corrupt", scenario.bus.corrupt)] {
        ensure!(probability < 1.0, "bus.{key} is {probability}, so no aircraft can start; expected less than 1");
    }
    ensure!(
        scenario.changes.iter().all(|change| change.kind != crate::scenario::ChangeKind::Deploy {}),
        "a [[change]] has kind = \"deploy\", which names no executable and so applies only to `gerrow sim`"
    );
    let _output = BackgroundOutput::start()?;
    let is_interrupted = create_signal_flag(&[SIGINT, SIGTERM])?;
    // Once the processes have stopped, a signal ends the program at once again.
    let is_finished = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, Arc::clone(&is_finished))?;
    }
    scenario.validate_setpoints(law)?;
    if scenario.airframe.external.is_none() {
        PhysicsSetup::from_law(config.law.as_ref()).check_model()?;
    }
    let start_ns = share.as_ref().map(|share| convert_start_time(share, scenario)).transpose()?;
    let secret = match share {
        // Each run has its own keys, so that processes left from another run on these ports fail authentication.
        Some(share) => [share.secret.as_slice(), &share.start_time_unix_s.to_le_bytes()].concat(),
        None => rand::random::<[u8; 32]>().to_vec(),
    };
    let mut supervisor_config = create_supervisor_config(config, &secret)?;
    let api_access = ApiAccess::configure_gateways(&mut supervisor_config.fleet, &secret)?;
    let mut schedule = Schedule::new(scenario, law);
    if supervisor_config.fleet.hosts.len() > 1 {
        schedule.advance_triggers();
    }

    let mut manifest = scenario.create_manifest(FlightKind::Run, law.clone(), &schedule);
    manifest.start_time_unix_s = share.as_ref().map(|share| share.start_time_unix_s);
    manifest.host_index = supervisor_config.host_index as u32;
    manifest.host_count = supervisor_config.fleet.hosts.len() as u32;
    if manifest.host_index > 0 {
        // Reports add up the hosts' counts.
        manifest.faults.iter_mut().for_each(|entry| entry.skipped = 0);
    }
    let inventory = directory::prepare_output_directory(output_directory, &manifest)?;
    let is_resumed = inventory.is_none();

    let (host_index, addresses) =
        (supervisor_config.host_index, AddressBook::resolve_hosts(supervisor_config.fleet.clone())?);
    let (mut announcer, mut checker) = (None, None);
    if addresses.fleet.hosts.len() > 1 {
        let (fleet, runners) = (addresses.fleet.clone(), list_runner_addresses(&addresses)?);
        announcer = Some(Announcer::bind_socket(runners[host_index], &secret)?);
        checker = Some(FleetChecker::start_server(
            fleet,
            runners,
            host_index,
            output_directory.clone(),
            config.law.clone(),
            &secret,
        )?);
    }

    let launch_ns = read_monotonic_ns();
    if let Some(start_ns) = start_ns.filter(|&start_ns| start_ns < launch_ns && !is_resumed) {
        directory::mark_lost_history(&supervisor_config, start_ns - convert_seconds_to_ns(MAX_START_DELAY_S))?;
    }
    let mut supervisor = Supervisor::new(supervisor_config, addresses)?;
    for id in supervisor.get_fleet().iter_processes(host_index) {
        supervisor.post_message(id, &scenario.get_link_state())?;
    }
    supervisor.start_processes()?;
    supervisor.describe_host(&mut manifest);
    manifest.write_file(output_directory)?;
    let flight = Flight {
        config,
        api_access: &api_access,
        is_interrupted: &is_interrupted,
        report_phase,
        launch_ns,
        start_ns,
        is_resumed,
    };
    let result = flight.fly_schedule(&mut supervisor, announcer, schedule, &mut manifest);
    manifest.dropped_block_count = Some(supervisor.finish_record()?);
    inventory.inspect(DataInventory::write_file);
    manifest.write_file(output_directory)?;
    is_finished.store(true, Ordering::Relaxed);
    let measurements = result?;
    report_phase(Phase::Checking);
    Ok((measurements, checker.map(|checker| checker.obtain_verdict()).transpose()?))
}

/// Returns the address of each host's runner, for UDP and TCP. Its port follows the fleet's.
fn list_runner_addresses(addresses: &AddressBook) -> anyhow::Result<Vec<SocketAddrV4>> {
    let fleet = &addresses.fleet;
    let port = u16::try_from(usize::from(fleet.base_port) + fleet.count_ports())
        .with_context(|| format!("--base-port is {}, which leaves no port for the runner", fleet.base_port))?;
    Ok((0..fleet.hosts.len())
        .map(|host_index| SocketAddrV4::new(addresses.get_host_address(host_index), port))
        .collect())
}

/// `deadline_ns` is a monotonic time.
fn sleep_until(deadline_ns: i64) {
    thread::sleep(Duration::from_nanos((deadline_ns - read_monotonic_ns()).max(0) as u64));
}

/// Returns the start of the measured interval on the monotonic clock, which no later step of the wall clock moves.
fn convert_start_time(share: &HostShare, scenario: &Scenario) -> anyhow::Result<i64> {
    let (now_ns, start_time_unix_s) = (read_monotonic_ns(), share.start_time_unix_s);
    let now_unix_s = (now_ns + measure_wall_offset_ns()) as f64 / 1e9 + share.clock_offset_ms / 1e3;
    let delay_s = start_time_unix_s - now_unix_s;
    ensure!(
        -scenario.duration_s < delay_s && delay_s <= MAX_START_DELAY_S,
        "--start-time is {start_time_unix_s} and this host's clock reads {now_unix_s:.0}; expected Unix seconds at \
         most {MAX_START_DELAY_S} s ahead, of a run that has not ended"
    );
    Ok(now_ns + convert_seconds_to_ns(delay_s))
}

fn create_supervisor_config(config: &RunConfig, secret: &[u8]) -> anyhow::Result<SupervisorConfig> {
    let RunConfig { scenario, law, output_directory, share, base_port } = config;
    let Scenario { aircraft_count, gateway_count, .. } = *scenario;
    let (mut fleet, host_index) = match share {
        Some(share) => (scenario.create_fleet_on(share.hosts.clone()), share.host_index),
        None => (Fleet::create_local(aircraft_count, gateway_count, scenario.surface_lanes), 0),
    };
    (fleet.tuning, fleet.base_port) = (scenario.tuning, base_port.unwrap_or(fleet.base_port));
    let keys = HostKeys::derive_for_host(&fleet, host_index, secret).context("invalid fleet")?;
    Ok(SupervisorConfig {
        seed: scenario.seed,
        has_mailboxes: true,
        external_airframe: scenario.airframe.external,
        wall_clock_offset_ns: share.as_ref().map_or(0, |share| convert_milliseconds_to_ns(share.clock_offset_ms)),
        ..SupervisorConfig::new(fleet, host_index, keys, law.get_description().clone(), output_directory.clone())
    })
}

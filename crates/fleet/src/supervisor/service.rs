//! Keeps a host's processes running until SIGINT or SIGTERM: the body of `gerrow up` and `gerrow host`.

use std::collections::BTreeMap;
use std::net::TcpStream;
use std::os::unix::process::ExitStatusExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use gerrow_record::{FlightKind, Manifest, Process};
use signal_hook::consts::{SIGINT, SIGKILL, SIGTERM};

use super::{Supervisor, SupervisorConfig, create_signal_flag};
use crate::ProcessId;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The least time between two starts of a process that failed by itself, so that a crash loop stays cheap.
const RESTART_INTERVAL: Duration = Duration::from_secs(1);
/// A host whose aircraft wait for other hosts counts as started after this long.
const START_TIMEOUT: Duration = Duration::from_secs(10);

/// Fails if a process reports an error before the host is ready, since restarting would not fix it.
pub fn run_service(config: SupervisorConfig) -> anyhow::Result<()> {
    let is_stopping = create_signal_flag(&[SIGINT, SIGTERM])?;
    let directory = config.directory.clone();
    let mut manifest = Manifest::new(FlightKind::Up, config.law.clone(), config.fleet.aircraft_count);
    if let Ok(previous) = Manifest::read_file(&directory) {
        ensure!(
            (previous.kind, previous.aircraft_count, &previous.law)
                == (manifest.kind, manifest.aircraft_count, &manifest.law),
            "{} holds the record of a scenario, another law or another number of aircraft ({}); choose another data \
             directory",
            directory.display(),
            previous.aircraft_count
        );
    }
    let start = Instant::now();
    let mut supervisor = Supervisor::new(config)?;
    supervisor.start_processes()?;
    supervisor.describe_host(&mut manifest);
    let result = thread::scope(|scope| {
        // A slow or full disk must not delay a restart.
        scope.spawn(|| {
            manifest.write_file(&directory).unwrap_or_else(|error| gerrow_runtime::print_warning!("warning: {error}"))
        });
        supervise_processes(&mut supervisor, start, &is_stopping)
    });
    manifest.dropped_block_count = Some(supervisor.finish_record()?);
    manifest.write_file(&directory)?;
    result
}

fn supervise_processes(supervisor: &mut Supervisor, start: Instant, is_stopping: &AtomicBool) -> anyhow::Result<()> {
    let mut due_restarts = BTreeMap::new();
    let is_gateway = |id: &ProcessId| id.process == Process::GATEWAY;
    let mut starting_gateways: Vec<_> = supervisor.iter_processes().filter(is_gateway).collect();
    let mut is_flying = false;
    println!("Started {} processes.", supervisor.iter_processes().len());
    while !is_stopping.load(Ordering::Relaxed) {
        let now = Instant::now();
        for (id, status) in supervisor.reap_exited() {
            let has_failed = status.code().is_some_and(|code| code != 0);
            let is_starting = start.elapsed() < START_TIMEOUT && !(is_flying && starting_gateways.is_empty());
            ensure!(!(has_failed && is_starting), "{id} could not start ({status})");
            gerrow_runtime::print_warning!("{id} ended ({status}); restarting it");
            let was_killed = status.signal() == Some(SIGKILL);
            due_restarts.insert(id, if was_killed || status.success() { now } else { now + RESTART_INTERVAL });
        }
        due_restarts.retain(|&id, due| {
            *due > now
                || supervisor.restart_process(id).is_err_and(|error| {
                    gerrow_runtime::print_warning!("warning: {error:#}");
                    *due = now + RESTART_INTERVAL;
                    true
                })
        });
        starting_gateways.retain(|id| !announce_gateway(supervisor, id.aircraft));
        if !is_flying && supervisor.list_inactive_aircraft().is_empty() {
            is_flying = true;
            let aircraft_count = supervisor.iter_processes().filter(|id| id.process == Process::SURFACES).count();
            if aircraft_count > 0 {
                println!("{aircraft_count} aircraft flying after {:.1} s.", start.elapsed().as_secs_f64());
            }
        }
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Prints the gateway's URL if it accepts connections, and returns whether it does.
fn announce_gateway(supervisor: &Supervisor, first_aircraft: u32) -> bool {
    let Some(address) = supervisor.get_gateway_address(first_aircraft) else { return true };
    let is_listening = TcpStream::connect_timeout(&address, POLL_INTERVAL).is_ok();
    if is_listening {
        let aircraft = supervisor.get_fleet().get_gateway_aircraft(first_aircraft);
        println!("Gateway of aircraft {} to {}: http://{address}", aircraft.start, aircraft.end - 1);
    }
    is_listening
}

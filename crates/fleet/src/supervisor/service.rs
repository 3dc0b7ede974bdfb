//! Keeps a host's processes running until SIGINT or SIGTERM: the body of `gerrow up` and `gerrow host`.
//!
//! Once they have started, no failure of a process, a disk, a name server or the terminal ends or blocks this loop.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, TcpStream};
use std::os::unix::process::ExitStatusExt;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use gerrow_record::{FlightKind, Manifest, Process};
use gerrow_runtime::output::BackgroundOutput;
use gerrow_runtime::process::{ignore_sent_fault_signals, iter_terminating_signals, take_sent_fault_signals};
use signal_hook::consts::{SIGINT, SIGKILL, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::signal_name;

use super::log::{log_status, log_warning};
use super::manifest_writer::ManifestWriter;
use super::ownership::claim_directory;
use super::resolver::Resolver;
use super::{Supervisor, SupervisorConfig};
use crate::{AddressBook, ProcessId};

/// The exit code of a process whose settings the user must change. At its first start, that ends the supervisor.
pub const INVALID_SETTINGS_EXIT_CODE: u8 = 78;
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The least time between two restarts of a process that fails by itself, so that a crash loop stays cheap.
const RESTART_INTERVAL: Duration = Duration::from_secs(1);

pub fn run_service(config: SupervisorConfig) -> anyhow::Result<()> {
    let _output = BackgroundOutput::start()?;
    let mut signals = Signals::new(iter_terminating_signals())?;
    ignore_sent_fault_signals()?;
    let directory = config.directory.clone();
    ensure!(
        !config.has_user_drivers || config.external_airframe.is_none(),
        "--airframe needs simulated devices, and this program has its own drivers"
    );
    if let Ok(previous) = Manifest::read_file(&directory) {
        let path = directory.display();
        // A scenario's logs are signed with other keys.
        ensure!(
            previous.kind == FlightKind::Up,
            "{path} holds the record of a scenario; choose another data directory"
        );
        if let Some(change) = config.law.definition.find_incompatibility(&previous.law.definition) {
            anyhow::bail!(
                "{path} holds commands and settings of an earlier declaration, and in this one {change}. It was not changed. \
                 Only append to the declaration, or choose another data directory"
            );
        }
    }
    config.keys.validate_owners(&config.fleet, config.host_index)?;
    let resolver = Resolver::start_threads(&config)?;
    while let Ending::AddressLost(address) = run_processes(config.clone(), &resolver, &mut signals)? {
        log_warning(format_args!("No other host can reach this one's address; starting its processes on {address}."));
    }
    Ok(())
}

/// Why a host's processes were stopped.
enum Ending {
    StopRequested,
    /// Their sockets are bound to an address that no longer works. This is the machine's new one.
    AddressLost(Ipv4Addr),
}

fn run_processes(config: SupervisorConfig, resolver: &Arc<Resolver>, signals: &mut Signals) -> anyhow::Result<Ending> {
    let Some(own_address) = resolver.wait_for_own_address(|| is_stop_requested(signals)) else {
        return Ok(Ending::StopRequested);
    };
    let addresses = AddressBook::create_with_aliases(config.fleet.clone(), config.host_index, own_address);
    let mut manifest = Manifest::new(FlightKind::Up, config.law.clone(), config.fleet.aircraft_count);
    manifest.has_user_drivers = config.has_user_drivers;
    manifest.tail_numbers = config.fleet.tail_numbers.clone();
    let (start, directory) = (Instant::now(), config.directory.clone());
    let mut supervisor = Supervisor::new(config.clone(), addresses)?;
    claim_directory(&config)?;
    supervisor.start_status_server()?;
    let fleet = supervisor.get_fleet();
    let is_waiting = |&aircraft: &u32| {
        fleet.is_outdated(aircraft) && fleet.list_configured_hosts(aircraft).contains(&config.host_index)
    };
    if let count @ 1.. = fleet.iter_aircraft().filter(is_waiting).count() {
        log_status(format_args!(
            "The key file has a new secret or number of lanes, so {count} aircraft start once their gateway has answered."
        ));
    }
    for aircraft in fleet.list_aircraft(config.host_index).intersection(&fleet.retired_aircraft) {
        if !fleet.is_retired(*aircraft) {
            log_warning(format_args!("retired_aircraft lists {aircraft}, which runs until `gerrow apply` retires it."));
        }
    }
    resolver.start_storing(&config);
    resolver.follow_hosts(supervisor.plan.take_new_contacts())?;
    supervisor.plan.publish_addresses(&resolver.table);
    supervisor.describe_host(&mut manifest);
    supervisor.start_recorded_processes(Some(ManifestWriter::new(manifest, directory)))?;
    let result = supervise_processes(&mut supervisor, start, resolver, signals);
    supervisor.finish_record()?;
    result
}

/// Returns whether SIGINT or SIGTERM has arrived, and logs the other signals.
fn is_stop_requested(signals: &mut Signals) -> bool {
    for signal in signals.pending().chain(take_sent_fault_signals()) {
        if [SIGINT, SIGTERM].contains(&signal) {
            return true;
        }
        let name = signal_name(signal).map_or_else(|| format!("signal {signal}"), str::to_owned);
        log_warning(format_args!("Ignored {name}; send SIGINT or SIGTERM to stop this host."));
    }
    false
}

fn supervise_processes(
    supervisor: &mut Supervisor,
    start: Instant,
    resolver: &Arc<Resolver>,
    signals: &mut Signals,
) -> anyhow::Result<Ending> {
    let mut restarts = Restarts::default();
    let is_gateway = |id: &ProcessId| id.process == Process::GATEWAY;
    let mut starting_gateways: Vec<_> = supervisor.iter_processes().filter(is_gateway).collect();
    let mut is_flying = false;
    log_status(format_args!("Started {} processes.", supervisor.iter_processes().len()));
    loop {
        if is_stop_requested(signals) {
            return Ok(Ending::StopRequested);
        }
        if let Some(address) = resolver.find_replacement_address() {
            return Ok(Ending::AddressLost(address));
        }
        supervisor.apply_changes();
        supervisor.shed_overload();
        if let Err(error) = resolver.follow_hosts(supervisor.plan.take_new_contacts()) {
            log_warning(format_args!("warning: cannot look up a host: {error:#}"));
        }
        supervisor.plan.publish_addresses(&resolver.table);
        restarts.restart_failed_processes(supervisor)?;
        starting_gateways.retain(|id| !announce_gateway(supervisor, id.aircraft));
        if !is_flying && supervisor.list_inactive_aircraft().is_empty() {
            is_flying = true;
            let lanes = supervisor.iter_processes().filter(|id| id.process == Process::SURFACES);
            let aircraft_count = lanes.filter(|id| !supervisor.shedder.suspended.contains(id)).count();
            if aircraft_count > 0 {
                log_status(format_args!(
                    "{aircraft_count} aircraft flying after {:.1} s.",
                    start.elapsed().as_secs_f64()
                ));
            }
        }
        thread::sleep(POLL_INTERVAL);
    }
}

#[derive(Default)]
struct Restarts {
    deadlines: BTreeMap<ProcessId, Instant>,
    last_attempts: BTreeMap<ProcessId, Instant>,
}

impl Restarts {
    fn schedule_restart(&mut self, id: ProcessId) {
        self.deadlines
            .insert(id, self.last_attempts.get(&id).map_or_else(Instant::now, |&last| last + RESTART_INTERVAL));
    }

    fn restart_failed_processes(&mut self, supervisor: &mut Supervisor) -> anyhow::Result<()> {
        for (id, hang) in supervisor.kill_hung_processes() {
            log_warning(format_args!("{id} is {hang}; restarting it"));
            self.schedule_restart(id);
        }
        for (id, status) in supervisor.reap_exited() {
            if self.deadlines.contains_key(&id) {
                continue;
            }
            let is_misconfigured = status.code() == Some(INVALID_SETTINGS_EXIT_CODE.into());
            ensure!(!is_misconfigured || self.last_attempts.contains_key(&id), "{id} could not start");
            let mut cause = status.to_string();
            if status.signal() == Some(SIGKILL) {
                cause += ", from another program or for lack of memory";
                self.last_attempts.remove(&id);
            }
            log_warning(format_args!("{id} ended ({cause}); restarting it"));
            self.schedule_restart(id);
        }
        // A killed process that waits for its disk can take any time to exit, so this loop never waits for one.
        let now = Instant::now();
        for (id, _) in Vec::from_iter(
            self.deadlines.extract_if(.., |&id, deadline| *deadline <= now && supervisor.get_pid(id).is_none()),
        ) {
            self.last_attempts.insert(id, now);
            if let Err(error) = supervisor.restart_process(id) {
                log_warning(format_args!("warning: {error:#}"));
                self.schedule_restart(id);
            }
        }
        Ok(())
    }
}

/// Prints the gateway's URL if it accepts connections, and returns whether it does.
fn announce_gateway(supervisor: &Supervisor, first_aircraft: u32) -> bool {
    let Some(address) = supervisor.get_gateway_address(first_aircraft) else { return true };
    let is_listening = TcpStream::connect_timeout(&address, POLL_INTERVAL).is_ok();
    if is_listening {
        let gateway = &supervisor.plan.gateways[&first_aircraft];
        log_status(match gateway.base_aircraft.clone().last() {
            Some(last) => format!("Gateway of aircraft {first_aircraft} to {last}: http://{address}"),
            None => format!("Gateway {}: http://{address}", gateway.member.gateway_index),
        });
    }
    is_listening
}

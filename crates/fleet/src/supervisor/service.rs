//! Keeps a host's processes running until SIGINT or SIGTERM: the body of `gerrow up` and `gerrow host`.
//!
//! Once they have started, no failure of a process, a disk, a name server or the terminal ends or blocks this loop.

use std::collections::BTreeMap;
use std::net::TcpStream;
use std::os::unix::process::ExitStatusExt;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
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
use super::relocation::admit_host;
use super::resolver::start_resolver;
use super::{Supervisor, SupervisorConfig};
use crate::{AddressBook, ProcessId};

/// The exit code of a process whose settings the user must change. At its first start, that ends the supervisor.
pub const INVALID_SETTINGS_EXIT_CODE: u8 = 78;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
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
    // A scenario's logs are signed with other keys.
    ensure!(
        !Manifest::read_file(&directory).is_ok_and(|previous| previous.kind != FlightKind::Up),
        "{} holds the record of a scenario; choose another data directory",
        directory.display()
    );
    let resolver = start_resolver(config.fleet.clone(), config.host_index, || is_stop_requested(&mut signals))?;
    let Some((addresses, address_updates)) = resolver else { return Ok(()) };
    let mut manifest = Manifest::new(FlightKind::Up, config.law.clone(), config.fleet.aircraft_count);
    manifest.has_user_drivers = config.has_user_drivers;
    let start = Instant::now();
    let mut supervisor = Supervisor::new(config, addresses)?;
    claim_directory(&supervisor.plan.config)?;
    if !admit_host(&supervisor.plan.config, supervisor.get_addresses(), || is_stop_requested(&mut signals))? {
        return Ok(());
    }
    supervisor.describe_host(&mut manifest);
    supervisor.start_recorded_processes(Some(ManifestWriter::new(manifest, directory)))?;
    let result = supervise_processes(&mut supervisor, start, &address_updates, signals);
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

/// Returns the next message, or `None` as soon as `is_stopping` returns true.
pub(super) fn wait_for_message<T>(
    receiver: &Receiver<T>,
    mut is_stopping: impl FnMut() -> bool,
) -> anyhow::Result<Option<T>> {
    while !is_stopping() {
        match receiver.recv_timeout(POLL_INTERVAL) {
            Err(RecvTimeoutError::Timeout) => {}
            result => return Ok(Some(result?)),
        }
    }
    Ok(None)
}

fn supervise_processes(
    supervisor: &mut Supervisor,
    start: Instant,
    address_updates: &Receiver<AddressBook>,
    mut signals: Signals,
) -> anyhow::Result<()> {
    let mut restarts = Restarts::default();
    let is_gateway = |id: &ProcessId| id.process == Process::GATEWAY;
    let mut starting_gateways: Vec<_> = supervisor.iter_processes().filter(is_gateway).collect();
    let mut is_flying = false;
    log_status(format_args!("Started {} processes.", supervisor.iter_processes().len()));
    loop {
        if is_stop_requested(&mut signals) {
            return Ok(());
        }
        for id in address_updates.try_iter().flat_map(|addresses| supervisor.update_addresses(addresses)) {
            log_warning(format_args!("{id} needs the new addresses; restarting it"));
            restarts.schedule_restart(id);
        }
        restarts.restart_failed_processes(supervisor)?;
        starting_gateways.retain(|id| !announce_gateway(supervisor, id.aircraft));
        if !is_flying && supervisor.list_inactive_aircraft().is_empty() {
            is_flying = true;
            let aircraft_count = supervisor.iter_processes().filter(|id| id.process == Process::SURFACES).count();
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
        let aircraft = supervisor.get_fleet().get_gateway_aircraft(first_aircraft);
        log_status(format_args!("Gateway of aircraft {} to {}: http://{address}", aircraft.start, aircraft.end - 1));
    }
    is_listening
}

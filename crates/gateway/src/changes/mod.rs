//! The thread that runs the [`Coordinator`] of changes while this replica leads. On every replica it keeps the roster current.

mod hosts;
mod requests;
mod store;
mod transfers;

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use anyhow::{Context, Result};
use gerrow_api::changes::{HostCondition, HostOverview};
use gerrow_api::{ApiError, ReplicaHealth};
use gerrow_changes::{Action, Balancer, Coordinator, FleetView, HistoryState, Records};
use gerrow_configuration::HostIdentity;
use gerrow_gateway_core::status_table::TimedStatus;
use gerrow_journal::JournalReader;
use gerrow_journal::inbox::Request;
use gerrow_journal::replication::get_epoch;
use gerrow_protocol::lateness::LatenessSample;
use gerrow_record::{Process, TailNumbers};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::{prefetch_value, print_warning};
use gerrow_uplink::Health;
use tokio::sync::watch;

use self::hosts::{ExchangeFailure, HostClient, VerifiedReport};
pub use self::requests::ChangeCall;
use self::store::Store;
use self::transfers::{Transfers, fetch_inventory, serve_transfers};
use crate::{ChangeAuthority, Gateway};

const BUSY_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_INTERVAL: Duration = Duration::from_millis(200);

pub enum Input {
    /// A request for the leader of `term`, with the identities of the hosts that it adds, once those have been asked.
    Request {
        term: u64,
        request: Box<Request>,
        added_hosts: Option<Result<Vec<HostIdentity>, ApiError>>,
    },
    Report {
        term: u64,
        host_index: usize,
        result: Result<VerifiedReport, ExchangeFailure>,
    },
}

pub struct ServiceHandle {
    pub inputs: Sender<Input>,
    /// The key of the journal's value from which the roster follows.
    pub inventory_key: String,
    /// Those of this machine's fleet file, the added aircraft's included.
    pub file_tail_numbers: TailNumbers,
    /// Becomes true once the first coordinator has compared the journal's tail numbers with the hosts, or has failed.
    pub has_surveyed: watch::Receiver<bool>,
}

struct Service {
    gateway: Gateway,
    config: Arc<ChangeAuthority>,
    store: Store,
    hosts: HostClient,
    runtime: tokio::runtime::Handle,
    inputs: Sender<Input>,
    has_surveyed: watch::Sender<bool>,
}

/// Call it inside the Tokio runtime, before the API serves requests.
pub fn start_service(gateway: &Gateway, config: ChangeAuthority, reader: JournalReader) -> Result<()> {
    let ((inputs, queue), config) = (mpsc::channel(), Arc::new(config));
    let (store, hosts) = (Store::new(gateway.clone(), reader, &config.layout_id), HostClient::new(config.clone()));
    let file_tail_numbers = config.fleet_file.clone().unwrap_or_default().tail_numbers;
    let has_surveyed = watch::Sender::new(false);
    gateway.set_change_service(ServiceHandle {
        inputs: inputs.clone(),
        inventory_key: store.get_inventory_key(),
        file_tail_numbers,
        has_surveyed: has_surveyed.subscribe(),
    });
    let mut service = Service {
        gateway: gateway.clone(),
        config,
        store,
        hosts,
        runtime: tokio::runtime::Handle::current(),
        inputs,
        has_surveyed,
    };
    tokio::spawn(serve_transfers(gateway.clone()));
    service.store.refresh_roster();
    std::thread::Builder::new().name("changes".into()).spawn(move || service.run_terms(&queue))?;
    Ok(())
}

impl Service {
    fn get_own_term(&self) -> Option<u64> {
        let group = self.gateway.get_group();
        let leader = group.view.borrow().leader?;
        (leader.index == group.membership.own_index && group.is_running()).then_some(leader.term)
    }

    fn list_healthy_replicas(&self) -> Vec<String> {
        let replicas = self.gateway.get_group().list_replicas().into_iter();
        let is_member = |health| matches!(health, ReplicaHealth::Healthy | ReplicaHealth::DiskSlow);
        replicas.filter(|replica| is_member(replica.health)).map(|replica| replica.host).collect()
    }

    /// A dropped request is repeated by its caller.
    fn run_terms(&mut self, queue: &Receiver<Input>) {
        let mut last_failure = None;
        while self.gateway.get_group().is_running() {
            if let Some(term) = self.get_own_term() {
                let failure = self.coordinate_changes(term, queue).err().map(|error| format!("{error:#}"));
                if let Some(failure) =
                    failure.as_ref().filter(|_| failure != last_failure && self.get_own_term() == Some(term))
                {
                    print_warning!("gateway: changes of the fleet are suspended: {failure}");
                }
                last_failure = failure;
                self.has_surveyed.send_replace(true);
                self.publish_hosts(Vec::new());
            }
            let _ = queue.recv_timeout(IDLE_INTERVAL);
            self.store.refresh_roster();
        }
    }

    /// Updates the metrics, and logs each host that has become slow, overloaded or dead.
    fn publish_hosts(&self, hosts: Vec<HostOverview>) {
        let previous = self.gateway.get_metrics().replace_hosts(hosts.clone());
        for (host, _) in hosts.iter().zip(previous).filter(|(host, previous)| host.condition > previous.condition) {
            if let Some(condition) = host.condition.filter(|&condition| condition >= HostCondition::Slow) {
                print_warning!("gateway: host {} is {}", host.name, format!("{condition:?}").to_lowercase());
            }
        }
    }

    fn coordinate_changes(&mut self, term: u64, queue: &Receiver<Input>) -> Result<()> {
        let ChangeAuthority { settings, inventory, base_configurations, .. } = ChangeAuthority::clone(&self.config);
        let (mut stored, mut is_confirmed) = (self.store.read_records()?, self.store.are_records_confirmed()?);
        if stored.inventory.is_none() && settings.is_added_gateway(settings.gateway_index) {
            let fetched = self.runtime.block_on(fetch_inventory(&self.gateway));
            stored.inventory = Some(fetched.context("cannot copy the list of hosts and aircraft from gateway 0")?);
            self.store.write_records(term, &stored)?;
        }
        // A journal can lose commits only when its epoch rises.
        let mut coordinator = Coordinator::new(settings, inventory, base_configurations, stored, get_epoch(term));
        if coordinator.get_inventory().tail_numbers.is_none() || self.config.fleet_file.is_none() {
            coordinator.set_tail_numbers(self.gateway.get_base_tail_numbers());
        }
        if !is_confirmed {
            coordinator.discard_unconfirmed_records(self.config.fleet_file.as_ref());
        }
        if let Some(file) = self.config.fleet_file.as_ref().filter(|_| !self.gateway.get_group().is_replicated()) {
            coordinator.compare_tail_numbers(&file.tail_numbers);
        }
        coordinator.survey_hosts();
        self.hosts.surveyed_hosts.clear();
        self.store.refresh_roster();
        let (mut balancer, mut interval) = (Balancer::default(), Duration::ZERO);
        let mut transfers =
            Transfers::new(self.gateway.clone(), self.runtime.clone(), self.config.settings.authority_generation);
        while self.get_own_term() == Some(term) {
            let mut replies = Vec::new();
            for input in queue.recv_timeout(interval).into_iter().chain(queue.try_iter()).collect::<Vec<_>>() {
                match input {
                    Input::Request { term: other, .. } | Input::Report { term: other, .. } if other != term => {}
                    Input::Request { request, added_hosts, .. } => {
                        replies.extend(self.handle_request(&mut coordinator, &balancer, term, request, added_hosts))
                    }
                    Input::Report { host_index, result: Ok(report), .. } => {
                        self.hosts.surveyed_hosts.insert(host_index);
                        balancer.set_suspended_aircraft(host_index, report.suspended_aircraft);
                        coordinator.handle_report(host_index, report.aircraft, report.newer, read_monotonic_ns())
                    }
                    Input::Report { host_index, result: Err(ExchangeFailure { cause, other_identity }), .. } => {
                        other_identity.inspect(|identity| coordinator.handle_other_identity(host_index, identity));
                        coordinator.handle_failure(host_index, cause, read_monotonic_ns())
                    }
                }
            }
            let view = LeaderView {
                service: self,
                term,
                refused_aircraft: self.gateway.list_refusals().into_keys().collect(),
                busy_aircraft: OnceCell::new(),
                last_status: RefCell::default(),
            };
            if balancer.request_moves(&mut coordinator, read_monotonic_ns(), &view) {
                self.publish_hosts(balancer.describe_fleet(&coordinator).hosts);
            }
            let actions = coordinator.poll_actions(read_monotonic_ns(), &view);
            interval = if coordinator.is_idle() { IDLE_INTERVAL } else { BUSY_INTERVAL };
            for action in actions {
                match action {
                    Action::Store(records) => {
                        self.store.write_records(term, &records)?;
                        coordinator.handle_stored();
                        interval = Duration::ZERO;
                    }
                    Action::Exchange { host, configurations, known_versions } => {
                        let (inputs, host_index) = (self.inputs.clone(), host.index);
                        let send_report = move |result| _ = inputs.send(Input::Report { term, host_index, result });
                        self.hosts.start_exchange(host, &configurations, known_versions, send_report)?;
                    }
                }
            }
            if !*self.has_surveyed.borrow() && coordinator.has_surveyed_revocations() {
                self.has_surveyed.send_replace(true);
            }
            // A journal without any record would look like a lost one at the next start. After a failure it still does.
            if !std::mem::replace(&mut is_confirmed, true) {
                let _ = self.store.write_records(term, &Records::default());
            }
            transfers.follow_coordinator(&coordinator);
            // No client sees a state before it is durable.
            replies.into_iter().for_each(|(sender, reply)| _ = sender.send(reply));
        }
        Ok(())
    }
}

struct LeaderView<'a> {
    service: &'a Service,
    term: u64,
    refused_aircraft: BTreeSet<u32>,
    /// See [`Store::list_busy_aircraft`]; `None` if the journal is unavailable.
    busy_aircraft: OnceCell<Option<BTreeMap<u32, bool>>>,
    /// The balancer asks about each process of an aircraft in turn.
    last_status: RefCell<Option<Arc<TimedStatus>>>,
}

impl LeaderView<'_> {
    fn get_busy_aircraft(&self) -> Option<&BTreeMap<u32, bool>> {
        self.busy_aircraft.get_or_init(|| self.service.store.list_busy_aircraft(self.term).ok()).as_ref()
    }

    /// Returns the monotonic time at which `process` was last heard, or `None` unless it has `health`.
    fn find_heartbeat_ns(&self, aircraft: u32, process: Process, health: Health) -> Option<i64> {
        let mut last_status = self.last_status.borrow_mut();
        if last_status.as_ref().is_none_or(|timed| timed.aircraft != aircraft) {
            *last_status = self.service.gateway.find_latest_status(aircraft);
            last_status.iter().for_each(|timed| prefetch_value(&timed.status.processes[..]));
        }
        let TimedStatus { status, time_ns, .. } = last_status.as_deref()?;
        let matching = status.processes.iter().find(|other| (other.process, other.health) == (process, health));
        Some(time_ns - matching?.age_ns?)
    }
}

impl FleetView for LeaderView<'_> {
    fn get_heartbeat_ns(&self, aircraft: u32, process: Process) -> Option<i64> {
        self.find_heartbeat_ns(aircraft, process, Health::Healthy)
    }

    fn is_starting(&self, aircraft: u32, process: Process) -> bool {
        self.find_heartbeat_ns(aircraft, process, Health::Starting).is_some()
    }

    fn is_fetching_records(&self, aircraft: u32) -> bool {
        let latest = self.service.gateway.find_latest_status(aircraft);
        latest.is_some_and(|latest| latest.status.gaps.iter().any(|gap| gap.is_progressing))
    }

    fn get_pid(&self, aircraft: u32, process: Process) -> Option<u32> {
        let latest = self.service.gateway.find_latest_status(aircraft)?;
        latest.status.processes.iter().find(|other| other.process == process)?.pid
    }

    fn get_lateness_samples(&self, aircraft: u32) -> [Option<LatenessSample>; 3] {
        self.service.gateway.find_latest_status(aircraft).map(|timed| timed.status.lateness_samples).unwrap_or_default()
    }

    fn is_replica_healthy(&self, host: &str) -> bool {
        self.service.list_healthy_replicas().iter().any(|name| name.eq_ignore_ascii_case(host))
    }

    fn get_history_state(&self, aircraft: u32) -> HistoryState {
        let is_served = || self.service.gateway.find_latest_status(aircraft).is_some();
        // The leader knows no gap of an aircraft that it doesn't serve.
        match (is_served(), self.service.store.query_recovery(self.term, aircraft), is_served()) {
            (true, Ok(recovery), true) if recovery.incomplete_aircraft.is_empty() => HistoryState::Complete,
            (true, Ok(recovery), true) if recovery.pending_aircraft.is_some() => HistoryState::Fetching,
            _ => HistoryState::Incomplete,
        }
    }

    /// The driver accepts commands until the roster refuses them.
    fn has_open_commands(&self, aircraft: u32) -> bool {
        !self.refused_aircraft.contains(&aircraft)
            || self.get_busy_aircraft().is_none_or(|busy| busy.get(&aircraft) == Some(&true))
    }

    fn has_unknown_commands(&self, aircraft: u32) -> bool {
        Process::CONTROLLERS.iter().any(|&process| self.get_heartbeat_ns(aircraft, process).is_some())
            && self.get_busy_aircraft().is_some_and(|busy| busy.contains_key(&aircraft))
    }
}

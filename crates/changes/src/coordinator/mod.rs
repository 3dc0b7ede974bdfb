//! Performs the tasks of one gateway's aircraft. Only that gateway's leader runs a coordinator.
//!
//! Each new leader creates one from the stored [`Records`]. No host gets a configuration before it is stored, and every
//! delivery can be repeated, so a crash at any point costs only time.

mod exchanges;
mod lifecycle;
mod observation;
mod requests;
mod restores;
mod transfers;

use std::collections::BTreeMap;

use gerrow_configuration::{Configuration, HostIdentity};
use gerrow_protocol::lateness::LatenessSample;
use gerrow_record::Process;

use self::exchanges::Exchanges;
use self::lifecycle::AircraftWork;
pub use self::requests::Submission;
pub use self::restores::FleetFile;
use crate::placement::{Placement, Usage};
use crate::records::{Goal, History};
use crate::{Inventory, Records, Settings};

/// Whether the journal has every command of an aircraft.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryState {
    Complete,
    Fetching,
    Incomplete,
}

/// What the gateway knows of its aircraft.
pub trait FleetView {
    /// Returns when the process was last heard, or `None` unless it is healthy.
    fn get_heartbeat_ns(&self, aircraft: u32, process: Process) -> Option<i64>;

    /// Returns whether the process is heard, and `starting`.
    fn is_starting(&self, _aircraft: u32, _process: Process) -> bool {
        false
    }

    /// Returns whether the gateway may still need records from the aircraft's controllers, and is getting them.
    fn is_fetching_records(&self, _aircraft: u32) -> bool {
        false
    }

    /// Returns the ID in the process's latest heartbeat.
    fn get_pid(&self, _aircraft: u32, _process: Process) -> Option<u32> {
        None
    }

    /// Returns the latest sample of each lane.
    fn get_lateness_samples(&self, _aircraft: u32) -> [Option<LatenessSample>; 3] {
        [None; 3]
    }

    /// Returns whether a command of the aircraft may still execute.
    fn has_open_commands(&self, aircraft: u32) -> bool;

    /// Returns whether the aircraft is reachable, and has an `unknown` command, which it may yet settle.
    fn has_unknown_commands(&self, _aircraft: u32) -> bool {
        false
    }

    fn get_history_state(&self, _aircraft: u32) -> HistoryState {
        HistoryState::Complete
    }

    /// Returns whether this gateway has a replica on `host` that has caught up.
    fn is_replica_healthy(&self, _host: &str) -> bool {
        true
    }
}

#[derive(Clone, Debug)]
pub enum Action {
    /// Commit it atomically, and then call [`Coordinator::handle_stored`]. If that fails, drop the coordinator.
    Store(Box<Records>),
    /// Sign `configurations`, and send them to `host` in a `HostRequest` with `known_versions` and this gateway's index.
    /// Then call [`Coordinator::handle_report`] or [`Coordinator::handle_failure`].
    Exchange { host: HostIdentity, configurations: Vec<Configuration>, known_versions: BTreeMap<u32, u64> },
}

pub struct Coordinator {
    settings: Settings,
    template: Configuration,
    inventory: Inventory,
    history: History,
    configurations: BTreeMap<u32, Configuration>,
    usage: Usage,
    /// Of the aircraft that have a task or an open step.
    work: BTreeMap<u32, AircraftWork>,
    exchanges: Exchanges,
    next_repair_ns: i64,
    next_announcement_ns: i64,
    min_version: u64,
    unwritten: Records,
    is_writing: bool,
}

impl Coordinator {
    /// `inventory` and `base` are the fleet and this gateway's aircraft before any change. If `base` is empty, `settings` has
    /// a template.
    ///
    /// Each new version is at least `min_version`. If `stored` may have lost a write, it must exceed every earlier version.
    pub fn new(
        settings: Settings,
        inventory: Inventory,
        base: Vec<Configuration>,
        stored: Records,
        min_version: u64,
    ) -> Self {
        let template = settings.template.clone().unwrap_or_else(|| base[0].clone());
        let (mut inventory, mut usage) = (stored.inventory.unwrap_or(inventory), Usage::new(settings.gateway_index));
        inventory.follow_settings(&settings);
        let mut configurations = BTreeMap::from_iter(base.into_iter().map(|current| (current.aircraft, current)));
        configurations.extend(stored.configurations);
        configurations.values().for_each(|current| usage.replace_configuration(None, current));
        let queues =
            stored.queues.into_iter().filter(|(_, queue)| !queue.tasks.is_empty() || queue.open_step.is_some());
        Self {
            settings,
            template,
            inventory,
            history: stored.history.unwrap_or_default(),
            configurations,
            usage,
            work: queues.map(|(aircraft, queue)| (aircraft, AircraftWork::new(queue))).collect(),
            exchanges: Exchanges::default(),
            next_repair_ns: i64::MIN,
            next_announcement_ns: i64::MIN,
            min_version,
            unwritten: Records::default(),
            is_writing: false,
        }
    }

    pub fn get_inventory(&self) -> &Inventory {
        &self.inventory
    }

    /// Returns the inventory with which an added gateway starts.
    pub fn export_inventory(&self) -> Inventory {
        Inventory { revision: 0, gateway_indexes: BTreeMap::new(), ..self.inventory.clone() }
    }

    /// Returns the host index of each replica of a gateway, as the accepted changes have it.
    pub fn list_gateway_hosts(&self, gateway_index: usize) -> Vec<usize> {
        self.inventory.list_gateway_hosts(&self.settings, gateway_index)
    }

    fn list_own_hosts(&self) -> Vec<usize> {
        self.list_gateway_hosts(self.settings.gateway_index)
    }

    /// Returns each aircraft's latest configuration, also during the step that installs it.
    pub fn get_configurations(&self) -> &BTreeMap<u32, Configuration> {
        &self.configurations
    }

    /// Returns whether the aircraft has a task or an open step.
    pub fn is_changing(&self, aircraft: u32) -> bool {
        self.work.contains_key(&aircraft)
    }

    pub fn is_idle(&self) -> bool {
        self.work.is_empty()
    }

    /// Call it after each other call that changes the coordinator, and every 20 ms, or each second while it
    /// [is idle](Self::is_idle).
    #[must_use]
    pub fn poll_actions(&mut self, now_ns: i64, view: &impl FleetView) -> Vec<Action> {
        if self.is_writing {
            return Vec::new();
        }
        self.survey_unhealthy_hosts(now_ns, view);
        self.announce_replicas(now_ns);
        // Every configuration is stored now, unless a host has reported it.
        let mut actions = self.start_exchanges(now_ns);
        self.advance_aircraft(now_ns, view);
        // Each coordinator derives these again, and a leader of an earlier build can't read them.
        for queue in self.unwritten.queues.values_mut() {
            queue.tasks.retain(|task| task.goal != Goal::FollowRevocations);
            queue.open_step.take_if(|step| step.task.goal == Goal::FollowRevocations);
        }
        self.is_writing = self.unwritten != Records::default();
        if self.is_writing {
            actions.push(Action::Store(std::mem::take(&mut self.unwritten).into()));
        } else {
            actions.extend(self.start_exchanges(now_ns));
        }
        actions
    }

    pub fn handle_stored(&mut self) {
        self.is_writing = false;
    }

    pub(crate) fn get_placement(&self) -> Placement<'_> {
        Placement { settings: &self.settings, inventory: &self.inventory, usage: &self.usage, template: &self.template }
    }

    /// Returns the previous configuration.
    fn store_configuration(&mut self, next: Configuration) -> Option<Configuration> {
        self.usage.replace_configuration(self.configurations.get(&next.aircraft), &next);
        self.unwritten.configurations.insert(next.aircraft, next.clone());
        self.configurations.insert(next.aircraft, next)
    }
}

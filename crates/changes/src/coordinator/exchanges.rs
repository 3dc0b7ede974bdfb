//! The requests to the hosts. Each host has one at a time, which covers all aircraft that need its report.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_api::changes::{HostRole, HostState};
use gerrow_configuration::{AircraftReport, AircraftState, Configuration, HostIdentity};
use gerrow_record::Process;

use super::lifecycle::MILLISECOND_NS;
use super::{Action, Coordinator, FleetView};
use crate::Host;
use crate::placement::{is_running, select_processes};
use crate::records::Goal;

const POLL_INTERVAL_NS: i64 = 20 * MILLISECOND_NS;
const RETRY_INTERVAL_NS: i64 = 250 * MILLISECOND_NS;
const ANNOUNCEMENT_INTERVAL_NS: i64 = 5000 * MILLISECOND_NS;
const REPAIR_INTERVAL_NS: i64 = 1000 * MILLISECOND_NS;

#[derive(Default)]
struct HostLink {
    /// The aircraft that need a report.
    requested: BTreeSet<u32>,
    /// Those of them for which it has reported an old version.
    outdated: BTreeSet<u32>,
    is_probe_due: bool,
    /// It may have an aircraft that the journal lacks.
    is_survey_due: bool,
    has_reported: bool,
    /// The aircraft on which it has reported to this coordinator.
    reported: BTreeSet<u32>,
    /// `i64::MAX` during an exchange.
    next_exchange_ns: i64,
    /// When the last exchange began.
    start_ns: i64,
    /// Of the last exchange that succeeded.
    duration_ns: i64,
    /// Why the last exchange failed.
    failure: Option<String>,
}

/// By host index.
#[derive(Default)]
pub struct Exchanges(BTreeMap<usize, HostLink>);

impl Exchanges {
    /// The request also delivers the aircraft's configuration, unless the host has reported that.
    pub fn request_report(&mut self, host_index: usize, aircraft: u32) {
        self.0.entry(host_index).or_default().requested.insert(aircraft);
    }

    /// Withdraws the aircraft from every request that has not been sent.
    pub fn withdraw_requests(&mut self, aircraft: u32) {
        self.0.values_mut().for_each(|link| _ = link.requested.remove(&aircraft));
    }

    /// Returns the longest time that the last successful exchange with one of `host_indexes` took.
    pub fn get_duration_ns(&self, host_indexes: impl IntoIterator<Item = usize>) -> i64 {
        host_indexes.into_iter().filter_map(|index| Some(self.0.get(&index)?.duration_ns)).max().unwrap_or(0)
    }

    pub fn get_failure(&self, host_index: usize) -> Option<&str> {
        self.0.get(&host_index)?.failure.as_deref()
    }
}

impl Coordinator {
    /// Asks each host, until it answers, for newer configurations than the stored ones, which a restored journal lacks.
    pub fn survey_hosts(&mut self) {
        self.survey_next_aircraft();
        for current in self.configurations.values().filter(|current| is_running(current)) {
            current.hosts.keys().for_each(|&host_index| self.exchanges.request_report(host_index, current.aircraft));
        }
    }

    /// Returns whether [`Self::survey_hosts`] has found the revocations that a stale journal lacks, as far as it can: most
    /// hosts of one aircraft have reported, or every host has reported or failed.
    pub fn has_surveyed_revocations(&self) -> bool {
        let has_reported = |index: &usize| self.exchanges.0.get(index).is_some_and(|link| link.has_reported);
        let has_majority = |current: &Configuration| {
            2 * current.hosts.keys().filter(|index| has_reported(index)).count() > current.hosts.len()
        };
        let has_ended = |current: &Configuration| {
            current.hosts.keys().all(|index| has_reported(index) || !self.is_reachable(*index))
        };
        let mut own = self
            .configurations
            .values()
            .filter(|current| is_running(current) && self.is_own_aircraft(current.aircraft));
        own.clone().any(has_majority) || own.all(has_ended)
    }

    /// Returns whether the aircraft has no later configuration than the stored one: that was signed since the journal could
    /// last lose a write, or most of its hosts have reported.
    pub(super) fn is_configuration_confirmed(&self, aircraft: u32) -> bool {
        let has_reported =
            |index: &&usize| self.exchanges.0.get(*index).is_some_and(|link| link.reported.contains(&aircraft));
        self.configurations.get(&aircraft).is_none_or(|current| {
            current.version >= self.min_version
                || !is_running(current)
                || 2 * current.hosts.keys().filter(has_reported).count() > current.hosts.len()
        })
    }

    /// Asks each host for the first aircraft number that the inventory lacks.
    fn survey_next_aircraft(&mut self) {
        for host in self.inventory.hosts.values().filter(|host| host.state != HostState::Removed) {
            self.exchanges.0.entry(host.identity.index).or_default().is_survey_due = true;
        }
        self.next_repair_ns = i64::MIN;
    }

    /// Starts an exchange, whose result [`Self::is_reachable`] then has.
    pub(crate) fn probe_host(&mut self, host_index: usize) {
        self.exchanges.0.entry(host_index).or_default().is_probe_due = true;
    }

    pub(crate) fn is_reachable(&self, host_index: usize) -> bool {
        self.exchanges.get_failure(host_index).is_none()
    }

    /// An added host that has lost its disk knows no aircraft, and so no peer from which to get its configurations.
    pub(super) fn survey_unhealthy_hosts(&mut self, now_ns: i64, view: &dyn FleetView) {
        if now_ns < self.next_repair_ns {
            return;
        }
        self.next_repair_ns = now_ns + REPAIR_INTERVAL_NS;
        self.add_implied_tasks();
        for (_, link) in
            self.exchanges.0.iter_mut().filter(|(index, link)| link.is_survey_due && self.inventory.is_active(**index))
        {
            link.requested.insert(self.inventory.aircraft_count);
        }
        // A failed exchange has dropped the survey's request.
        for (&aircraft, current) in &self.configurations {
            let needs_confirmation = current.state == AircraftState::Parked || self.is_changing(aircraft);
            if needs_confirmation && self.is_own_aircraft(aircraft) && !self.is_configuration_confirmed(aircraft) {
                current.hosts.keys().for_each(|&host_index| self.exchanges.request_report(host_index, aircraft));
            }
        }
        let gateway_hosts = self.list_own_hosts();
        // A gateway's host that has missed the addition of an aircraft asks no peer for it.
        for current in self.configurations.values().filter(|current| current.version > 0) {
            for &host_index in &gateway_hosts {
                if !self.work.contains_key(&current.aircraft) {
                    self.exchanges.request_report(host_index, current.aircraft);
                }
            }
        }
        for current in self.configurations.values().filter(|current| is_running(current) && current.version > 0) {
            let has_open_step = self.work.get(&current.aircraft).is_some_and(|work| work.queue.open_step.is_some());
            let is_own = self.is_own_aircraft(current.aircraft);
            for process in current.topology.iter_onboard().filter(|_| is_own && !has_open_step) {
                if view.get_heartbeat_ns(current.aircraft, process).is_none() {
                    self.exchanges.request_report(current.get_slot(process).host_index, current.aircraft);
                }
            }
        }
    }

    /// Tells the other gateways' hosts of this gateway's replicas. They share no aircraft with it.
    pub(super) fn announce_replicas(&mut self, now_ns: i64) {
        let Some(replicas) = self.inventory.gateway_replicas.get(&self.settings.gateway_index) else { return };
        let is_suitable = |current: &&Configuration| {
            current.gateway_replicas.as_ref() == Some(replicas)
                && current.gateway_index == self.settings.gateway_index
                && !self.is_changing(current.aircraft)
        };
        let mut due = self.configurations.values().take_while(|_| now_ns >= self.next_announcement_ns);
        let Some(aircraft) = due.find(is_suitable).map(|current| current.aircraft) else { return };
        self.next_announcement_ns = now_ns + ANNOUNCEMENT_INTERVAL_NS;
        for host_index in Vec::from_iter(
            (0..self.settings.count_gateways())
                .filter(|&index| index != self.settings.gateway_index)
                .flat_map(|index| self.list_gateway_hosts(index)),
        ) {
            self.exchanges.request_report(host_index, aircraft);
            self.exchanges.0.entry(host_index).or_default().outdated.insert(aircraft);
        }
    }

    pub(super) fn start_exchanges(&mut self, now_ns: i64) -> Vec<Action> {
        let (mut actions, gateway_hosts) = (Vec::new(), &self.list_own_hosts());
        for (host_index, link) in &mut self.exchanges.0 {
            if link.requested.is_empty() && !link.is_probe_due || now_ns < link.next_exchange_ns {
                continue;
            }
            (link.start_ns, link.next_exchange_ns, link.is_probe_due) = (now_ns, i64::MAX, false);
            let (mut configurations, mut known_versions) = (Vec::new(), BTreeMap::new());
            for aircraft in std::mem::take(&mut link.requested) {
                let (current, work) = (self.configurations.get(&aircraft), self.work.get(&aircraft));
                let is_outdated = link.outdated.remove(&aircraft);
                match current {
                    Some(current)
                        if work
                            .map_or(is_outdated, |work| work.is_delivery_due(current, *host_index, gateway_hosts)) =>
                    {
                        configurations.push(current.clone())
                    }
                    _ => _ = known_versions.insert(aircraft, current.map_or(0, |current| current.version)),
                }
            }
            let host = self.inventory.hosts[host_index].identity.clone();
            actions.push(Action::Exchange { host, configurations, known_versions });
        }
        actions
    }

    /// Takes a host's authentic report. `newer` are its configurations whose signatures are valid.
    pub fn handle_report(
        &mut self,
        host_index: usize,
        reports: Vec<AircraftReport>,
        newer: Vec<Configuration>,
        now_ns: i64,
    ) {
        let is_gateway_host = self.list_own_hosts().contains(&host_index);
        let link = self.exchanges.0.entry(host_index).or_default();
        (link.next_exchange_ns, link.failure, link.has_reported) = (now_ns + POLL_INTERVAL_NS, None, true);
        link.is_survey_due &= reports.iter().all(|report| report.aircraft != self.inventory.aircraft_count);
        link.duration_ns = now_ns - link.start_ns;
        link.reported.extend(reports.iter().map(|report| report.aircraft));
        newer.into_iter().for_each(|configuration| self.adopt_configuration(configuration));
        for report in reports {
            let is_outdated = |current: &Configuration| {
                (is_gateway_host || current.hosts.contains_key(&host_index)) && report.version < current.version
            };
            if !self.is_changing(report.aircraft)
                && report.failure.is_none()
                && self.configurations.get(&report.aircraft).is_some_and(is_outdated)
            {
                self.exchanges.request_report(host_index, report.aircraft);
                self.exchanges.0.entry(host_index).or_default().outdated.insert(report.aircraft);
            }
            if let Some(work) = self.work.get_mut(&report.aircraft) {
                work.add_report(host_index, report, now_ns);
            }
        }
    }

    pub fn handle_failure(&mut self, host_index: usize, cause: String, now_ns: i64) {
        let link = self.exchanges.0.entry(host_index).or_default();
        (link.next_exchange_ns, link.failure) = (now_ns + RETRY_INTERVAL_NS, Some(cause));
    }

    pub(super) fn add_unknown_hosts(&mut self, configuration: &Configuration) {
        for (&host_index, identity) in &configuration.hosts {
            let has_only_airframe = select_processes(configuration, host_index) == Process::AIRFRAME.into();
            let role = if has_only_airframe { HostRole::Airframe } else { HostRole::Onboard };
            let is_unknown = !self.inventory.hosts.contains_key(&host_index);
            let host = self.inventory.hosts.entry(host_index).or_insert_with(|| Host::new(identity.clone(), role));
            self.settings.renew_identity(&mut host.identity);
            // A name gets a higher index only after its earlier host has been removed.
            let hosts = self.inventory.hosts.values_mut().rev().filter(|_| is_unknown);
            let namesakes = hosts.filter(|host| host.identity.name.eq_ignore_ascii_case(&identity.name));
            namesakes.skip(1).for_each(|host| host.state = HostState::Removed);
        }
    }

    /// Takes the authentic identity with which a host has answered in place of that of `host_index`. If that is a renewal,
    /// the earlier host is removed once it runs nothing, and `gerrow apply` adds the new one.
    pub fn handle_other_identity(&mut self, host_index: usize, identity: &HostIdentity) {
        let is_unused = self.usage.count_processes(host_index) == 0;
        if let Some(host) = self.inventory.hosts.get_mut(&host_index)
            && is_unused
            && host.role == HostRole::Onboard
            && host.state != HostState::Removed
            && identity.index > host_index
            && identity.name.eq_ignore_ascii_case(&host.identity.name)
        {
            host.state = HostState::Removed;
            self.unwritten.inventory = Some(self.inventory.clone());
        }
    }

    /// Continues from a configuration that the journal has lost, or that another gateway has signed.
    pub(super) fn adopt_configuration(&mut self, newer: Configuration) {
        let is_known = self.configurations.get(&newer.aircraft).is_some_and(|current| current.version >= newer.version);
        let previous_gateway = self.configurations.get(&newer.aircraft).map(|current| current.gateway_index);
        // An earlier secret or authority may have leaked, so its signature never outranks one of the current.
        let is_current = |configuration: &Configuration| configuration.secret_id == self.template.secret_id;
        let is_regression = self.configurations.get(&newer.aircraft).is_some_and(|current| {
            current.version > 0 && is_current(current) && !is_current(&newer)
                || current.get_signing_generation() > newer.get_signing_generation()
        });
        // One that this gateway was about to add is adopted, which ends that task. So is one that it would add later.
        let is_uncounted = newer.aircraft >= self.inventory.aircraft_count;
        let is_last_gateway = self.settings.gateway_index + 1 == self.inventory.count_gateways(&self.settings);
        let is_foreign = previous_gateway.is_none()
            && newer.gateway_index != self.settings.gateway_index
            && !self.is_changing(newer.aircraft)
            && !(is_uncounted && is_last_gateway);
        if is_known || is_regression || is_foreign {
            return;
        }
        self.add_unknown_hosts(&newer);
        if newer.gateway_index == self.settings.gateway_index {
            self.adopt_revocations(&newer.revocations);
        }
        for host_index in newer.hosts.keys().copied().chain(self.list_own_hosts()) {
            self.exchanges.request_report(host_index, newer.aircraft);
        }
        if let Some(replicas) = newer.gateway_replicas.clone()
            && self
                .inventory
                .gateway_replicas
                .get(&newer.gateway_index)
                .is_none_or(|own| own.version < replicas.version)
        {
            for host in &replicas.hosts {
                self.inventory.hosts.entry(host.index).or_insert_with(|| Host::new(host.clone(), HostRole::Gateway));
            }
            self.inventory.gateway_replicas.insert(newer.gateway_index, replicas);
            self.inventory.follow_settings(&self.settings);
        }
        if is_uncounted {
            self.inventory.aircraft_count = newer.aircraft + 1;
            self.survey_next_aircraft();
        }
        let has_moved = previous_gateway != Some(newer.gateway_index);
        if !is_running(&newer) && (self.inventory.retired_aircraft.insert(newer.aircraft) || has_moved) {
            self.inventory.unrecovered_aircraft.insert(newer.aircraft);
        }
        if has_moved {
            self.inventory.gateway_indexes.insert(newer.aircraft, newer.gateway_index);
        }
        // A rotation that was planned for the earlier configuration could count as done.
        if let Some(work) = self.work.get_mut(&newer.aircraft) {
            for task in &mut work.queue.tasks {
                if let Goal::RotateKeys { key_epoch } = &mut task.goal {
                    *key_epoch = newer.find_unused_key_epoch().map_or(*key_epoch, |unused| unused.max(*key_epoch));
                }
            }
            self.unwritten.queues.insert(newer.aircraft, work.queue.clone());
        }
        self.unwritten.inventory = Some(self.inventory.clone());
        self.store_configuration(newer);
    }
}

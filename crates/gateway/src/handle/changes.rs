//! What changes of the fleet alter in the gateway, and the way to the change service.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use gerrow_api::{ApiError, Command, GatewayRoster, Update};
use gerrow_changes::Inventory;
use gerrow_gateway_core::operation::{Operation, Reply};
use gerrow_gateway_core::status_table::TimedStatus;
use gerrow_journal::inbox::Request;
use gerrow_journal::{CONFIRMED_CHANGES_KEY, JournalReader, JournalView};
use gerrow_record::{AircraftName, TailNumbers};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_uplink::AircraftStatus;
use tokio::sync::watch;
use tokio::time::timeout;

use super::{AircraftSlot, Gateway, Slots, acquire_lock};
use crate::changes::{ChangeCall, Input, ServiceHandle};

/// How long a request with a tail number waits for [`ServiceHandle::has_surveyed`] before it gets an error.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(5);

/// The names and states of the fleet's aircraft.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Roster {
    pub tail_numbers: TailNumbers,
    /// Otherwise they are from this machine's fleet file.
    has_stored_tail_numbers: bool,
    pub retired_aircraft: BTreeSet<u32>,
    /// See [`Inventory::unrecovered_aircraft`].
    unrecovered_aircraft: BTreeSet<u32>,
    /// See [`Inventory::gateway_indexes`].
    gateway_indexes: BTreeMap<u32, usize>,
    /// The journal's value from which it was decoded.
    inventory_json: Option<String>,
    /// Those with a [`Pause`] on this replica.
    pub paused_aircraft: BTreeSet<u32>,
}

/// While it exists, the aircraft takes only protective commands.
pub(crate) struct Pause {
    gateway: Gateway,
    aircraft: u32,
}

impl Drop for Pause {
    fn drop(&mut self) {
        self.gateway.edit_paused_aircraft(|paused| paused.remove(&self.aircraft));
    }
}

impl Roster {
    pub fn new(tail_numbers: TailNumbers) -> Self {
        Self { tail_numbers, ..Self::default() }
    }

    /// Returns the number for `name`. A number is returned unchecked.
    pub fn resolve_aircraft(&self, name: &AircraftName) -> Result<u32, ApiError> {
        match name {
            AircraftName::Number(number) => Ok(*number),
            AircraftName::TailNumber(tail_number) => (self.tail_numbers.find_aircraft(tail_number))
                .ok_or_else(|| ApiError::NotFound(format!("this gateway has no aircraft with the tail number {name}"))),
        }
    }
}

impl Gateway {
    /// A follower's is up to 250 ms behind its journal.
    pub(crate) fn get_roster(&self) -> Arc<Roster> {
        acquire_lock(&self.0.roster).clone()
    }

    fn read_roster(&self, view: &JournalView) -> anyhow::Result<Arc<Roster>> {
        let inventory_json = self.0.change_service.get().map(|service| view.find_value(&service.inventory_key));
        let (cached, inventory_json) = (self.get_roster(), inventory_json.transpose()?.flatten());
        if cached.inventory_json == inventory_json {
            return Ok(cached);
        }
        let inventory: Inventory = inventory_json.as_deref().map(serde_json::from_str).transpose()?.unwrap_or_default();
        let has_stored_tail_numbers = inventory.tail_numbers.is_some();
        let mut tail_numbers = inventory.tail_numbers.clone().unwrap_or_else(|| self.0.base_tail_numbers.clone());
        // The coordinator will store the same, and a request can arrive before that.
        if let Some(file) = self.0.change_service.get().map(|service| &service.file_tail_numbers) {
            if view.find_value(CONFIRMED_CHANGES_KEY)?.is_none() {
                tail_numbers = tail_numbers.select_undisputed(file);
            } else if !self.0.group.is_replicated() && inventory.file_tail_numbers != *file {
                tail_numbers = tail_numbers.select_undisputed(&inventory.select_unreplaced(file));
            }
        }
        let Inventory { retired_aircraft, unrecovered_aircraft, gateway_indexes, .. } = inventory;
        Ok(Arc::new(Roster {
            tail_numbers,
            has_stored_tail_numbers,
            retired_aircraft,
            unrecovered_aircraft,
            gateway_indexes,
            inventory_json,
            paused_aircraft: cached.paused_aircraft.clone(),
        }))
    }

    pub(crate) fn pause_aircraft(&self, aircraft: u32) -> Pause {
        self.edit_paused_aircraft(|paused| paused.insert(aircraft));
        Pause { gateway: self.clone(), aircraft }
    }

    fn edit_paused_aircraft(&self, edit: impl FnOnce(&mut BTreeSet<u32>) -> bool) {
        let _guard = acquire_lock(&self.0.roster_refresh);
        // The driver holds the roster that it follows, so that one is replaced and not changed.
        edit(&mut Arc::make_mut(&mut acquire_lock(&self.0.roster)).paused_aircraft);
    }

    pub(crate) fn refresh_roster(&self, reader: &JournalReader) -> anyhow::Result<()> {
        // No earlier read may replace a later one.
        let _guard = acquire_lock(&self.0.roster_refresh);
        let roster = self.read_roster(&reader.begin_read()?)?;
        let previous = std::mem::replace(&mut *acquire_lock(&self.0.roster), roster.clone());
        if (&previous.tail_numbers, &previous.retired_aircraft) != (&roster.tail_numbers, &roster.retired_aircraft) {
            let _ = self.0.updates.send(Update::Reload);
        }
        Ok(())
    }

    /// Returns a roster with every change that any replica has confirmed.
    pub(crate) async fn fetch_current_roster(&self) -> Result<Arc<Roster>, ApiError> {
        self.0.group.wait_until_current().await?;
        let gateway = self.clone();
        self.read_journal(&self.0.value_permits, move |view| gateway.read_roster(view)).await
    }

    /// Returns a roster that resolves `names` as every confirmed change requires. An older one could name another aircraft.
    pub(crate) async fn fetch_roster(
        &self,
        mut names: impl Iterator<Item = &AircraftName>,
    ) -> Result<Arc<Roster>, ApiError> {
        if names.all(|name| matches!(name, AircraftName::Number(_))) {
            return Ok(self.get_roster());
        }
        // A single gateway's disk may be stale.
        if let Some(service) = self.0.change_service.get().filter(|_| !self.0.group.is_replicated()) {
            let mut has_surveyed = service.has_surveyed.clone();
            if !timeout(SURVEY_TIMEOUT, has_surveyed.wait_for(|&has_surveyed| has_surveyed))
                .await
                .is_ok_and(|result| result.is_ok())
            {
                let message = "nothing was stored: the gateway is checking its tail numbers; retry, or use the number";
                return Err(ApiError::Unavailable(message.into()));
            }
        }
        let roster = self.fetch_current_roster().await?;
        let may_differ = self.0.group.is_replicated() && self.0.change_service.get().is_some();
        if may_differ && !roster.has_stored_tail_numbers && roster.tail_numbers != TailNumbers::default() {
            let message =
                "nothing was stored: the gateway's leader has no tail numbers yet; retry, or run `gerrow apply`";
            return Err(ApiError::Unavailable(message.into()));
        }
        Ok(roster)
    }

    pub(crate) fn get_base_tail_numbers(&self) -> &TailNumbers {
        &self.0.base_tail_numbers
    }

    /// As [`Roster::resolve_aircraft`].
    pub async fn resolve_aircraft(&self, name: &AircraftName) -> Result<u32, ApiError> {
        self.fetch_roster([name].into_iter()).await?.resolve_aircraft(name)
    }

    /// Returns the aircraft that this gateway serves, without the retired ones, in ascending order.
    pub(crate) fn list_active_aircraft(&self) -> Vec<u32> {
        let roster = self.get_roster();
        self.get_slots().keys().copied().filter(|aircraft| !roster.retired_aircraft.contains(aircraft)).collect()
    }

    /// Returns this gateway's aircraft by [`Self::fetch_current_roster`].
    pub(crate) async fn describe_roster(&self) -> Result<GatewayRoster, ApiError> {
        let (roster, slots) = (self.fetch_current_roster().await?, self.get_slots());
        let known = self.0.base_aircraft.clone().chain(roster.gateway_indexes.keys().chain(slots.keys()).copied());
        let own_index = self.0.group.membership.gateway_index;
        let (active_aircraft, transferred_aircraft) =
            known.filter(|aircraft| !roster.retired_aircraft.contains(aircraft)).partition(|&aircraft| {
                self.find_assigned_gateway(&roster, aircraft).is_none_or(|index| index == own_index)
            });
        Ok(GatewayRoster { active_aircraft, transferred_aircraft, retired_aircraft: roster.retired_aircraft.clone() })
    }

    /// The receiver is notified after each change of the served aircraft.
    pub(crate) fn subscribe_served_aircraft(&self) -> watch::Receiver<impl Send + Sync + use<>> {
        self.0.slots.subscribe()
    }

    /// Takes each aircraft with its first status, or with `None` if it is no longer served.
    pub(crate) fn update_served_aircraft(&self, updates: Vec<(u32, Option<AircraftStatus>)>) {
        let mut slots = Slots::clone(&self.get_slots());
        for (aircraft, status) in updates {
            let create_slot = |status| {
                AircraftSlot::new(
                    Some(TimedStatus { aircraft, status, time_ns: read_monotonic_ns() }),
                    self.0.law.envelope,
                )
            };
            slots.remove(&aircraft);
            slots.extend(status.map(|status| (aircraft, create_slot(status).into())));
        }
        self.0.slots.send_replace(slots.into());
        let _ = self.0.updates.send(Update::Reload);
    }

    /// Returns whether the aircraft is or was this gateway's.
    pub(crate) fn has_served(&self, aircraft: u32) -> bool {
        self.0.base_aircraft.contains(&aircraft) || self.get_roster().gateway_indexes.contains_key(&aircraft)
    }

    /// Returns whether requests for the aircraft belong here, also if it is retired or has yet to start.
    pub(crate) fn is_owner(&self, aircraft: u32) -> bool {
        self.0.slots.borrow().contains_key(&aircraft)
            || self.find_assigned_gateway(&self.get_roster(), aircraft) == Some(self.0.group.membership.gateway_index)
    }

    /// The supervisor, which decides on the slots, may know of a later or only of an earlier change than the journal.
    pub(crate) fn find_assigned_gateway(&self, roster: &Roster, aircraft: u32) -> Option<usize> {
        let base_index = self.0.base_aircraft.contains(&aircraft).then_some(self.0.group.membership.gateway_index);
        roster.gateway_indexes.get(&aircraft).copied().or(base_index)
    }

    /// Returns each aircraft for which [`Self::is_owner`] returns true.
    pub(crate) fn list_owned_aircraft(&self) -> BTreeSet<u32> {
        let (roster, slots) = (self.get_roster(), self.get_slots());
        let known = self.0.base_aircraft.clone().chain(roster.gateway_indexes.keys().chain(slots.keys()).copied());
        known.filter(|&aircraft| self.is_owner(aircraft)).collect()
    }

    /// Fails if `command` was open when its aircraft left, since only the new gateway learns its outcome.
    pub(crate) fn check_row_owner(&self, command: Command) -> Result<Command, ApiError> {
        let has_left = || self.has_served(command.aircraft) && !self.is_owner(command.aircraft);
        match self.describe_absence(command.aircraft) {
            Some(error) if !command.state.is_final() && has_left() => Err(error),
            _ => Ok(command),
        }
    }

    /// Returns why an aircraft that a change has concerned has no slot.
    pub(super) fn describe_absence(&self, aircraft: u32) -> Option<ApiError> {
        let roster = self.get_roster();
        if roster.retired_aircraft.contains(&aircraft) {
            return Some(ApiError::NotFound(format!("aircraft {aircraft} is retired")));
        }
        Some(match self.find_assigned_gateway(&roster, aircraft)? {
            index if index == self.0.group.membership.gateway_index => {
                ApiError::Unavailable(format!("the gateway does not serve aircraft {aircraft} at the moment; retry"))
            }
            index => ApiError::NotFound(format!("aircraft {aircraft} has moved to gateway {index}")),
        })
    }

    /// Returns the aircraft that take no new command because of a change, each with the reply.
    pub(crate) fn list_refusals(&self) -> BTreeMap<u32, ApiError> {
        let (roster, slots) = (self.get_roster(), self.get_slots());
        let find_refusal = |aircraft: u32| {
            let is_retired = roster.retired_aircraft.contains(&aircraft) && self.is_owner(aircraft);
            let is_own = self.find_assigned_gateway(&roster, aircraft) == Some(self.0.group.membership.gateway_index);
            let refusal = match self.describe_absence(aircraft)? {
                _ if is_retired && roster.unrecovered_aircraft.contains(&aircraft) => ApiError::Unavailable(format!(
                    "nothing was stored: aircraft {aircraft} is retired, and the journal may lack its last commands, so an \
                     earlier attempt with this ID may have executed; see the flight record"
                )),
                error if is_retired => ApiError::Invalid(error.to_string()),
                error if is_own => (!slots.contains_key(&aircraft)).then_some(error)?,
                // The ID may be stored at the other gateway, to which a retry is forwarded.
                _ => ApiError::Unavailable(format!(
                    "nothing was stored: aircraft {aircraft} is moving to another gateway; retry"
                )),
            };
            Some((aircraft, refusal))
        };
        let changed = roster.retired_aircraft.iter().chain(roster.gateway_indexes.keys()).copied();
        let absent = self.0.base_aircraft.clone().filter(|aircraft| !slots.contains_key(aircraft));
        changed.chain(absent).filter_map(find_refusal).collect()
    }

    /// Returns the aircraft of this gateway whose commands the journal may lack, and the leader can't fetch.
    pub(super) fn list_unrecovered_aircraft(&self) -> BTreeSet<u32> {
        let (roster, slots) = (self.get_roster(), self.get_slots());
        let own_index = self.0.group.membership.gateway_index;
        let is_unrecovered = |aircraft: &u32| match roster.retired_aircraft.contains(aircraft) {
            true => roster.unrecovered_aircraft.contains(aircraft),
            false => !slots.contains_key(aircraft),
        };
        let known = self.0.base_aircraft.clone().chain(roster.gateway_indexes.keys().copied());
        let own = known.filter(|&aircraft| self.find_assigned_gateway(&roster, aircraft) == Some(own_index));
        own.filter(is_unrecovered).collect()
    }

    /// Adds to the error for an absent ID that an unrecovered aircraft may have had it.
    pub(crate) fn qualify_absent_id(&self, error: ApiError) -> ApiError {
        match (error, self.list_unrecovered_aircraft().first()) {
            (ApiError::NotFound(message), Some(aircraft)) => ApiError::NotFound(format!(
                "{message}; it may have been used, because the journal may lack commands of aircraft {aircraft}"
            )),
            (error, _) => error,
        }
    }

    pub(crate) fn is_retired(&self, aircraft: u32) -> bool {
        acquire_lock(&self.0.roster).retired_aircraft.contains(&aircraft)
    }

    pub(crate) fn set_change_service(&self, service: ServiceHandle) {
        self.0.change_service.get_or_init(|| service);
    }

    /// Returns the leader's answer as JSON.
    pub(crate) async fn call_change_service(&self, call: &ChangeCall) -> Result<String, ApiError> {
        if self.0.change_service.get().is_none() {
            return Err(ApiError::Conflict(
                "the fleet's key files are from an earlier release; run `gerrow keygen` again, and restart every machine".into(),
            ));
        }
        match self.0.group.call_leader(Operation::Change(serde_json::json!(call).to_string())).await? {
            Reply::Change(json) => Ok(json),
            _ => unreachable!("a change is answered with JSON"),
        }
    }

    /// Returns `request`, unless it is for the change service.
    pub(crate) fn divert_request(&self, term: u64, request: Request) -> Option<Request> {
        let is_diverted = matches!(request.operation, Operation::Change(_));
        let Some(service) = self.0.change_service.get().filter(|_| is_diverted) else { return Some(request) };
        let _ = service.inputs.send(Input::Request { term, request: request.into(), added_hosts: None });
        None
    }

    /// Returns the latest status, however old it is.
    pub(crate) fn find_latest_status(&self, aircraft: u32) -> Option<Arc<TimedStatus>> {
        acquire_lock(&self.0.slots.borrow().get(&aircraft)?.status).clone()
    }
}

//! Turns the aircraft's observations and statuses into the events and alerts that the leader stores.

use gerrow_api::{AircraftEvent, Alert, ReplicaState};
use gerrow_protocol::message::Message;
use gerrow_protocol::node::Outbox;
use gerrow_record::{Process, Topology};
use gerrow_uplink::{AircraftStatus, Uplink};
use serde::de::DeserializeOwned;

use crate::events::{AlertLatch, Collector, ReplicaReporter};
use crate::journal::StoredValue;
use crate::leader::{Leader, Requester};
use crate::refresh::RefreshKind;
use crate::{MILLISECOND_NS, Time};

/// A longer interval between two refreshes means that the leader was paused. For as long afterwards, the statuses describe
/// the pause and not the aircraft.
pub const PAUSE_NS: i64 = 500 * MILLISECOND_NS;

pub struct EventReporter {
    /// By the aircraft's index.
    pub collectors: Vec<Collector>,
    replicas: ReplicaReporter,
    last_refresh_ns: i64,
    resumed_ns: i64,
}

fn format_state_key(aircraft: u32) -> String {
    format!("events/collector/{aircraft}")
}

fn decode_state<T: DeserializeOwned + Default>(json: Option<String>) -> serde_json::Result<T> {
    json.map_or_else(|| Ok(T::default()), |json| serde_json::from_str(&json))
}

/// What the leader must store after one aircraft's refresh.
#[derive(Default)]
pub struct RefreshWrites {
    pub(crate) events: Vec<AircraftEvent>,
    pub(crate) collector_state: Option<StoredValue>,
    pub(crate) alert: Option<Alert>,
}

impl Collector {
    /// Takes the events only in a full refresh, so that their transactions delay few commands. Unless the journal
    /// `is_writable`, the collector and `latch` keep what they observe.
    pub fn observe_refresh(
        &mut self,
        (aircraft, latch): (u32, &mut AlertLatch),
        now: Time,
        (status, kind): (&AircraftStatus, RefreshKind),
        is_writable: bool,
    ) -> RefreshWrites {
        self.observe_status(status, now.monotonic_ns);
        let writes = match is_writable && kind == RefreshKind::Full {
            true => self.take_writes((aircraft, latch), now, status),
            false => RefreshWrites::default(),
        };
        latch.observe_status(status, self.has_stable_contact(now.monotonic_ns), now.unix_us);
        RefreshWrites { alert: is_writable.then(|| latch.take_change()).flatten(), ..writes }
    }

    /// Takes the events of every pending observation, at an orderly stop of the gateway.
    pub fn take_final_writes(
        &mut self,
        (aircraft, latch): (u32, &mut AlertLatch),
        now: Time,
        (uplink, status): (&Uplink, &AircraftStatus),
    ) -> RefreshWrites {
        let is_stopped = |&process: &Process| uplink.get_heartbeat(process).is_some_and(|beat| beat.is_stopping);
        self.prepare_stop(status.processes.iter().map(|entry| entry.process).filter(is_stopped).collect());
        let writes = self.take_writes((aircraft, latch), now, status);
        RefreshWrites { alert: latch.take_change(), ..writes }
    }

    fn take_writes(
        &mut self,
        (aircraft, latch): (u32, &mut AlertLatch),
        now: Time,
        status: &AircraftStatus,
    ) -> RefreshWrites {
        let Some((events, state)) = self.take_events(status, now.monotonic_ns, now.unix_us) else {
            return RefreshWrites::default();
        };
        events.iter().for_each(|event| latch.observe_event(event));
        let collector_state = Some(StoredValue::encode_json(format_state_key(aircraft), state));
        RefreshWrites { events, collector_state, alert: None }
    }

    /// Reads the latest authenticated heartbeat of `process`. Reading one again has no effect but a repeated request.
    pub fn observe_heartbeat(&mut self, uplink: &Uplink, process: Process, now_ns: i64, outbox: &mut Outbox) {
        let Some(heartbeat) = uplink.get_heartbeat(process) else { return };
        self.set_stopping(process, heartbeat.is_stopping);
        if let Some(first_index) = self.handle_page(process, heartbeat.boot, &heartbeat.observations, now_ns) {
            uplink.send_request(process, &Message::ObservationRequest { boot: heartbeat.boot, first_index }, outbox);
        }
    }
}

impl EventReporter {
    /// Continues from the values that earlier leaders have stored.
    pub fn load_state<E: From<serde_json::Error>>(
        find_value: impl Fn(&str) -> Result<Option<String>, E>,
    ) -> Result<Self, E> {
        let mut replicas = ReplicaReporter::new(decode_state(find_value(ReplicaReporter::STATE_KEY)?)?);
        replicas.boots = Some(decode_state(find_value(ReplicaReporter::BOOTS_KEY)?)?);
        Ok(Self { collectors: Vec::new(), replicas, last_refresh_ns: 0, resumed_ns: 0 })
    }

    /// Follows [`Leader::add_aircraft`].
    pub fn add_aircraft<E: From<serde_json::Error>>(
        &mut self,
        index: usize,
        (aircraft, topology): (u32, Topology),
        find_value: impl Fn(&str) -> Result<Option<String>, E>,
    ) -> Result<(), E> {
        let state = decode_state(find_value(&format_state_key(aircraft))?)?;
        crate::put_element(&mut self.collectors, index, Collector::new(aircraft, topology, state));
        Ok(())
    }

    /// Returns whether the statuses at `now_ns` may be observed.
    pub fn begin_refresh(&mut self, now_ns: i64) -> bool {
        if now_ns - std::mem::replace(&mut self.last_refresh_ns, now_ns) > PAUSE_NS {
            self.resumed_ns = now_ns;
            self.collectors.iter_mut().for_each(Collector::reset_contact);
        }
        now_ns - self.resumed_ns >= PAUSE_NS
    }

    /// `boots` has each replica's boot ID, or `None` for one that is not heard.
    pub fn observe_replicas(
        &mut self,
        leader: &mut Leader<impl Requester>,
        now: Time,
        replicas: &[ReplicaState],
        boots: &[Option<u64>],
    ) {
        if leader.check_journal().is_err() {
            return;
        }
        let aircraft = leader.get_aircraft(0);
        let events = self.replicas.observe_replicas(replicas, aircraft, now.monotonic_ns, now.unix_us);
        if !events.is_empty() {
            leader.store_events(events);
            leader.put_value(ReplicaReporter::STATE_KEY.into(), &self.replicas.reported);
        }
        if let Some(events) = self.replicas.observe_boots(replicas, boots, aircraft, now.unix_us) {
            leader.store_events(events);
            leader.put_value(ReplicaReporter::BOOTS_KEY.into(), &self.replicas.boots);
        }
    }
}

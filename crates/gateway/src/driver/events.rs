//! Connects each aircraft's event collector and alert latch to its node and to the journal.

use anyhow::Result;
use gerrow_protocol::message::Message;
use gerrow_protocol::uplink::{AircraftStatus, Uplink};
use gerrow_record::Process;
use gerrow_runtime::clock::read_monotonic_ns;

use super::{Driver, STATUS_INTERVAL_NS, UplinkNode};
use crate::api::ApiError;
use crate::events::ReplicaReporter;
use crate::journal::{StoredValue, ValueEdit, read_unix_time_us};

/// Each status interval commits the events of one in this many aircraft, so that no transaction delays a command.
const COLLECTION_PERIOD: u64 = 4;
/// A longer gap between two statuses means that the driver was paused.
pub const PAUSE_NS: i64 = 5 * STATUS_INTERVAL_NS;
/// For this long after a pause, the statuses describe the pause and not the aircraft.
const PAUSE_RECOVERY_NS: i64 = 5 * STATUS_INTERVAL_NS;

#[derive(Default)]
pub struct CollectionTimer {
    tick_count: u64,
    last_tick_ns: i64,
    resumed_ns: i64,
}

pub fn format_state_key(aircraft: u32) -> String {
    format!("events/collector/{aircraft}")
}

impl<N: UplinkNode> Driver<'_, N> {
    /// Reads the latest authenticated heartbeat of `process`. Reading one again has no effect but a repeated request.
    pub(super) fn collect_observations(&mut self, index: usize, process: Process) {
        let slot = &mut self.slots[index];
        let Some(heartbeat) = slot.node.borrow().get_heartbeat(process) else { return };
        let boot = heartbeat.boot;
        if let Some(first_index) =
            slot.collector.handle_page(process, boot, &heartbeat.observations, read_monotonic_ns())
        {
            self.call_node(index, |node, _, outbox| {
                Uplink::send_request(
                    (*node).borrow(),
                    process,
                    &Message::ObservationRequest { boot, first_index },
                    outbox,
                )
            });
        }
    }

    pub(super) fn collect_events(&mut self, statuses: &[AircraftStatus], now_ns: i64) {
        let (timer, now_unix_us) = (&mut self.collection_timer, read_unix_time_us());
        timer.tick_count += 1;
        if now_ns - std::mem::replace(&mut timer.last_tick_ns, now_ns) > PAUSE_NS {
            timer.resumed_ns = now_ns;
            self.slots.iter_mut().for_each(|slot| slot.collector.reset_contact());
        }
        if now_ns - timer.resumed_ns < PAUSE_RECOVERY_NS {
            return;
        }
        // While the journal can't be written, the collectors and the latches keep what they observe.
        let is_writable = self.check_journal().is_ok();
        if is_writable {
            self.collect_replica_events(now_ns, now_unix_us);
        }
        for ((slot, status), aircraft) in self.slots.iter_mut().zip(statuses).zip(self.gateway.get_aircraft_range()) {
            slot.collector.observe_status(status, now_ns);
            if is_writable
                && (self.collection_timer.tick_count + u64::from(aircraft)).is_multiple_of(COLLECTION_PERIOD)
                && let Some((events, state)) = slot.collector.take_events(status, now_ns, now_unix_us)
            {
                events.iter().for_each(|event| slot.alert.observe_event(event));
                self.effects.committer.add_events(events, None);
                let state = StoredValue::encode_json(format_state_key(aircraft), state);
                self.effects.committer.add_edit(ValueEdit::Put(vec![state]), None);
            }
            slot.alert.observe_status(status, slot.collector.has_stable_contact(now_ns), now_unix_us);
            if is_writable {
                self.effects.committer.add_events(Vec::new(), slot.alert.take_change());
            }
        }
    }

    fn collect_replica_events(&mut self, now_ns: i64, now_unix_us: u64) {
        let (replicas, aircraft) = (self.effects.group.list_replicas(), self.gateway.get_aircraft_range().start);
        let events = self.replica_reporter.observe_replicas(&replicas, aircraft, now_ns, now_unix_us);
        if !events.is_empty() {
            self.effects.committer.add_events(events, None);
            let state = StoredValue::encode_json(ReplicaReporter::STATE_KEY.into(), &self.replica_reporter.reported);
            self.effects.committer.add_edit(ValueEdit::Put(vec![state]), None);
        }
        if self.replica_reporter.boots.is_none() {
            // The next call repeats a failed read.
            let boots = self.reader.begin_read().and_then(|view| view.decode_value(ReplicaReporter::BOOTS_KEY));
            self.replica_reporter.boots = boots.ok().map(Option::unwrap_or_default);
        }
        let boots = self.effects.group.view.borrow().boots.clone();
        if let Some(events) = self.replica_reporter.observe_boots(&replicas, &boots, aircraft, now_unix_us) {
            self.effects.committer.add_events(events, None);
            let state = StoredValue::encode_json(ReplicaReporter::BOOTS_KEY.into(), &self.replica_reporter.boots);
            self.effects.committer.add_edit(ValueEdit::Put(vec![state]), None);
        }
    }

    pub(super) fn acknowledge_alert(
        &mut self,
        aircraft: u32,
        time_unix_us: u64,
        operator: &str,
    ) -> Result<(), ApiError> {
        let index = self.get_index(aircraft);
        let latch = &mut self.slots[index].alert;
        let event = latch.acknowledge_alert(time_unix_us, operator, read_unix_time_us())?;
        self.effects.committer.add_events(event.into_iter().collect(), latch.take_change());
        Ok(())
    }

    pub(super) fn publish_stored_alerts(&self) -> Result<()> {
        let view = self.reader.begin_read()?;
        for aircraft in self.gateway.get_aircraft_range() {
            self.gateway.publish_alert(aircraft, view.find_alert(aircraft)?);
        }
        Ok(())
    }
}

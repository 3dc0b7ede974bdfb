//! Proposes the leader's transactions, and publishes what any replica has applied.

use anyhow::Result;
use gerrow_gateway_core::leader::{Context, UplinkNode};
use gerrow_journal::{Applied, Committed, Transaction};
use gerrow_runtime::print_warning;

use super::journal::LocalJournal;
use super::{Driver, Leadership, read_time};

impl<N: UplinkNode> Driver<'_, N> {
    pub(super) fn start_commit(&mut self) {
        if let Some(Leadership { term, leader, recorded_event_id, .. }) = &mut self.leadership
            && let Some(transaction) = leader.start_commit(read_time())
        {
            let transaction = Transaction { recorded_event_id: *recorded_event_id, ..transaction };
            self.gateway.get_group().propose_transaction(*term, &transaction);
        }
    }

    pub(super) fn handle_applied(&mut self, applied: Applied) {
        let (metrics, now) = (self.gateway.get_metrics(), read_time());
        if let Some(Leadership { leader, nodes, recorded_event_id, .. }) = &mut self.leadership
            && let Some(duration_ns) = leader.handle_commit(
                &mut Context { now, nodes, journal: &LocalJournal::new(&self.reader, self.gateway) },
                &applied,
            )
        {
            metrics.commit_seconds.observe(duration_ns as f64 / 1e9);
            for Committed { command, first_new_stage, .. } in &applied.commands {
                if self.indexes.contains_key(&command.aircraft) {
                    self.recorder.record_client_events(command, *first_new_stage);
                }
                *recorded_event_id = command.event_id;
            }
        }
        self.publish_changes(applied);
        self.perform_outputs(now.monotonic_ns);
    }

    fn publish_changes(&mut self, applied: Applied) {
        if !applied.edit_results.is_empty() {
            let journal_id = LocalJournal::new(&self.reader, self.gateway)
                .run_query(|view| view.find_journal_id())
                .unwrap_or_default();
            // No stream may label a change with an earlier journal ID.
            match std::mem::replace(&mut self.journal_id, journal_id) == journal_id {
                true => self.gateway.publish_value_change(),
                false => self.gateway.publish_reload(),
            }
        }
        let metrics = self.gateway.get_metrics();
        metrics.observe_latencies(&applied.commands);
        for Committed { command, is_current, .. } in applied.commands {
            if command.has_outcome() {
                self.ids_in_flight.remove(&command.id);
            } else {
                self.ids_in_flight.insert(command.id.clone());
            }
            // Any other row changes again when it is resumed or gets an outcome.
            let is_confirmed = match &self.leadership {
                Some(leadership) => leadership.leader.is_row_confirmed(&command),
                None => command.has_outcome() || is_current,
            };
            if is_confirmed {
                self.gateway.publish_command(command);
            }
        }
        metrics.commands_in_flight.set(self.ids_in_flight.len() as i64);
        applied.events.into_iter().for_each(|event| self.gateway.publish_event(event));
        applied.alerts.into_iter().for_each(|alert| self.gateway.publish_alert(alert.aircraft, Some(alert)));
    }

    /// Publishes what follows from a journal that has just been opened or replaced.
    pub(super) fn reload_journal(&mut self) -> Result<()> {
        let view = self.reader.begin_read()?;
        let commands = view.list_commands_in_flight()?.into_iter();
        let served = commands.filter(|command| self.find_index(command.aircraft).is_some());
        self.ids_in_flight = served.map(|command| command.id).collect();
        self.gateway.get_metrics().commands_in_flight.set(self.ids_in_flight.len() as i64);
        for &aircraft in self.indexes.keys() {
            self.gateway.publish_alert(aircraft, view.find_alert(aircraft)?);
        }
        self.journal_id = view.find_journal_id()?;
        self.gateway.publish_reload();
        Ok(())
    }

    pub(super) fn handle_write_failure(&mut self, failure: Option<String>) {
        self.gateway.get_metrics().journal_failing.set(failure.is_some().into());
        self.write_failure.clone_from(&failure);
        self.call_leader(|leader, _| leader.set_write_failure(failure.clone()));
        let Some(cause) = failure else { return print_warning!("gateway: the journal can be written again") };
        print_warning!("gateway: cannot write the journal ({cause}); free space or repair the disk");
        match self.gateway.get_group().is_replicated() {
            true => self.gateway.get_group().resign_leadership(),
            false => self.call_leader(|leader, context| leader.fail_parked_requests(context, &cause)),
        }
    }
}

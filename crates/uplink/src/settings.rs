//! The aircraft's current settings, and the check of a command against its `validate_settings` before that is signed.
//!
//! The channels check it again with the settings of its record's parent, since an earlier command may not execute.

use gerrow_law::definition::get_definition;
use gerrow_law::{Argument, SettingValues, SettingWords};

use crate::{CommandRecord, Uplink};

impl Uplink {
    /// Returns the value that setting `index` has in the aircraft, as far as the gateway knows.
    pub(crate) fn get_current_value(&self, index: usize, initial: &SettingWords) -> Argument {
        let summary = self.monitor.select_lane_report(self.time.get_now_ns()).and_then(|report| report.summary);
        let executed = self.setpoints.executed[index].as_ref();
        let sequence = executed.and_then(CommandRecord::get_sequence);
        // The lanes show a setpoint that a stale journal lacks, and an earlier law's initial value.
        let newer = summary.filter(|summary| Some(summary.history.sequences[index]) > sequence);
        let value = newer.map(|summary| summary.setpoints.get_value(index));
        value.or(executed.map(|record| record.spec.value)).unwrap_or_else(|| initial.get_value(index))
    }

    /// Returns the aircraft's settings with the tables that the journal has, or `None` until it has reported them.
    pub fn find_settings(&self) -> Option<SettingValues> {
        let (_, initial) = self.envelope?;
        self.monitor.select_lane_report(self.time.get_now_ns()).filter(|report| report.has_flown())?;
        let mut words = initial;
        (0..self.setpoints.executed.len())
            .for_each(|index| words.set_value(index, &self.get_current_value(index, &initial)));
        Some(self.resolve_tables(words, None))
    }

    fn resolve_tables(&self, words: SettingWords, record: Option<&CommandRecord>) -> SettingValues {
        let open_commands = self.queue.iter().chain(self.unresolved.iter_unclosed()).map(|open| &open.record);
        let records = record.into_iter().chain(self.setpoints.executed.iter().flatten()).chain(open_commands);
        let tables = records.flat_map(|record| &record.table);
        SettingValues::new(words, |digest| tables.clone().find(|table| table.get_digest() == digest))
    }

    /// Returns the error of `validate_settings` for `record`, if it follows the commands before `end_index` of the queue, and the
    /// settings that it has refused.
    pub(crate) fn find_settings_conflict(
        &self,
        record: &CommandRecord,
        end_index: usize,
    ) -> Option<(&'static str, SettingValues)> {
        record.spec.action.get_setpoint_index()?;
        let report = self.monitor.select_lane_report(self.time.get_now_ns())?;
        // A restoration follows what the surface has, and not what it should have.
        let reported = report.summary.filter(|_| record.restores.is_some());
        let mut words = reported.map(|summary| summary.setpoints).or_else(|| Some(self.find_settings()?.words))?;
        let earlier = self.queue.range(..end_index).filter(|open| !open.is_rejected()).map(|open| &open.record);
        earlier.chain([record]).for_each(|record| record.spec.apply_to(&mut words));
        let settings = self.resolve_tables(words, Some(record));
        Some((get_definition().find_conflict(&settings)?, settings))
    }
}

//! A channel's use of tables: it votes only with their rows, and records those for the checker.

use gerrow_law::definition::has_installed_tables;
use gerrow_record::{CommandAction, Digest, Epoch, Event, Process};

use super::parent::Parent;
use super::{CHECKPOINT_INTERVAL_FRAMES, Channel};
use crate::context::Context;
use crate::message::{FrameRecord, TableMessage};
use crate::tables::TableStore;

/// The tables that the flight record has for the latest vote's epoch and checkpoint interval.
#[derive(Clone, Default)]
pub struct RecordedTables {
    interval: (Epoch, u64),
    digests: Vec<Digest>,
}

impl RecordedTables {
    /// Precedes the event of a vote for `record`. A replay can begin at any reset or checkpoint.
    pub fn record_tables(&mut self, record: &FrameRecord, tables: &TableStore, context: &mut Context) {
        let interval = (record.epoch, record.frame.0 / CHECKPOINT_INTERVAL_FRAMES);
        if std::mem::replace(&mut self.interval, interval) != interval {
            self.digests.clear();
        }
        for (index, digest) in record.setpoints.iter_tables() {
            if !self.digests.contains(&digest)
                && let Some((action, content)) =
                    CommandAction::iter_settings().nth(index).zip(tables.find_table(digest))
            {
                context.record_event(Event::Table { action, content: content.clone() });
            }
        }
        self.digests.clear();
        self.digests.extend(record.setpoints.iter_table_digests());
    }
}

impl Channel {
    pub(super) fn handle_table_message(&mut self, sender: Process, message: TableMessage, context: &mut Context) {
        if self.parents.states.tables.handle_message(sender, message, context) {
            self.parents.states.recompute_pending(&*context.endpoint.law);
        }
    }

    pub(super) fn poll_tables(&mut self, context: &mut Context) {
        if has_installed_tables() {
            let commanded = self.commands.iter_open(self.frame).filter_map(|open| open.body.spec.get_table_digest());
            self.parents.states.tables.poll(self.parents.lanes.get_lock(), commanded, context);
        }
    }

    /// Returns whether this channel has the rows for a record on `parent`. Their absence is no failure of the law.
    pub(super) fn has_tables(&self, parent: Parent, context: &Context) -> bool {
        !has_installed_tables()
            || self.parents.get_base(parent).is_some_and(|base| {
                base.tables.has_tables(base.get_setpoints(&*context.endpoint.law).iter_table_digests())
            })
    }
}

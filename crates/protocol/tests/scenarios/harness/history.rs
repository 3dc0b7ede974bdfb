//! What has happened so far, checked against the safety clauses as it happens.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_law::Values;
use gerrow_protocol::uplink::{CommandRecord, JournalSummary};
use gerrow_record::{CommandId, CommandState, Digest, Event, FRAME_NS, Frame, Note, Process};

#[derive(Default)]
pub struct History {
    pub events: Vec<(Process, Event)>,
    pub applied_frames: BTreeSet<Frame>,
    /// The last frame that was applied or marked missed.
    pub last_recorded_frame: Option<Frame>,
    /// In the order of execution.
    pub executed_ids: Vec<CommandId>,
    /// In the order of acceptance.
    pub submitted_ids: Vec<CommandId>,
    /// The gateway's disk, in the order of acceptance.
    pub journal: Vec<CommandRecord>,
    pub discrete_actuation_count: usize,
    pub last_applied_digest: Digest,
    /// The position that `surfaces` holds.
    pub surfaces_output: Values,
    voted_outputs: BTreeMap<Digest, Values>,
    expiries: BTreeMap<CommandId, Frame>,
    /// The IDs reported as refused or lost.
    closed_ids: BTreeSet<CommandId>,
}

impl History {
    pub fn check_event(&mut self, process: Process, event: Event) {
        match &event {
            // Liars exist only in filters, so every recorded vote is a healthy computation.
            Event::Vote { digest, output, .. } => drop(self.voted_outputs.insert(*digest, output.clone())),
            Event::Recovered { digest, .. } => self.last_applied_digest = *digest,
            Event::Applied { frame, digest, parent, output, offset_us, .. } => {
                assert_eq!(self.voted_outputs.get(digest), Some(output), "P1: no channel computed frame {frame}");
                assert_eq!(*parent, self.last_applied_digest, "P1: frame {frame} forks the history");
                assert!(i64::from(*offset_us) * 1000 < FRAME_NS, "P4: frame {frame} applied at {offset_us} us");
                self.check_frame_order(*frame, 1);
                self.applied_frames.insert(*frame);
                self.last_applied_digest = *digest;
            }
            Event::Missed { frame, count } => self.check_frame_order(*frame, *count),
            Event::Signed { order, expiry, .. } => drop(self.expiries.insert(order.id.clone(), *expiry)),
            Event::Executed { id, frame, bound_frame } => self.check_execution(id, *frame, *bound_frame),
            _ => {}
        }
        self.events.push((process, event));
    }

    fn check_frame_order(&mut self, frame: Frame, frame_count: u64) {
        let previous = self.last_recorded_frame.replace(frame + frame_count - 1);
        assert!(previous < Some(frame), "P4: frame {frame} recorded after {previous:?}");
    }

    fn check_execution(&mut self, id: &CommandId, frame: Frame, bound_frame: Frame) {
        assert!(!self.executed_ids.contains(id), "P2: {id} executed twice");
        assert!(!self.closed_ids.contains(id), "P2: {id} executed after it was reported refused or lost");
        assert!(self.expiries.get(id) >= Some(&frame), "P2: {id} executed unsigned or expired, in frame {frame}");
        assert!(
            (bound_frame..=bound_frame + 5).contains(&frame),
            "P3: {id} bound to {bound_frame}, executed in {frame}"
        );
        let mut later_ids = self.submitted_ids.iter().skip_while(|&submitted| submitted != id);
        let overtaker = later_ids.find(|later| self.executed_ids.contains(later));
        assert_eq!(overtaker, None, "P3: a later command executed before {id}");
        self.executed_ids.push(id.clone());
    }

    pub fn store_record(&mut self, record: CommandRecord) {
        let id = &record.order.id;
        // The journal drops the records of another order with this ID, and of another signing of an executed order.
        let is_foreign = |stored: &CommandRecord| {
            let is_other_signing =
                stored.get_sequence().zip(record.get_sequence()).is_some_and(|(own, other)| own != other);
            stored.order != record.order || stored.state == CommandState::Executed && is_other_signing
        };
        if self.find_record(id.as_str()).is_some_and(is_foreign) {
            return;
        }
        assert!(
            record.signed.is_none() || self.expiries.contains_key(id),
            "P2: {id} journaled before its Signed event"
        );
        let is_executed = self.executed_ids.contains(id);
        match record.state {
            CommandState::Executed => assert!(is_executed, "P3: {id} acknowledged and not executed"),
            CommandState::Refused | CommandState::Lost => {
                assert!(!is_executed, "P2: {id} executed and reported {:?}", record.state);
                self.closed_ids.insert(id.clone());
            }
            _ => {}
        }
        match self.journal.iter_mut().find(|stored| stored.order.id == *id) {
            Some(stored) if record.supersedes(stored) => *stored = record,
            Some(_) => {}
            None => self.journal.push(record),
        }
    }

    pub fn summarize_journal(&self) -> JournalSummary {
        JournalSummary::from_records(self.journal.iter(), 0)
    }

    pub fn find_record(&self, id: &str) -> Option<&CommandRecord> {
        self.journal.iter().find(|record| record.order.id.as_str() == id)
    }

    pub fn get_state(&self, id: &str) -> Option<CommandState> {
        self.find_record(id).map(|record| record.state)
    }

    pub fn list_executed_ids(&self) -> Vec<&str> {
        self.executed_ids.iter().map(CommandId::as_str).collect()
    }

    pub fn count_events(&self, predicate: impl Fn(&Event) -> bool) -> usize {
        self.events.iter().filter(|(_, event)| predicate(event)).count()
    }

    pub fn count_notes(&self, expected: Note) -> usize {
        self.count_events(|event| matches!(event, Event::Note { note, .. } if *note == expected))
    }

    /// Returns whether `channel` voted for the last applied record.
    pub fn has_voted_for_applied(&self, channel: Process) -> bool {
        self.events.iter().rev().any(|(process, event)| {
            *process == channel && matches!(event, Event::Vote { digest, .. } if *digest == self.last_applied_digest)
        })
    }

    pub fn is_excluded_ever(&self, channel: Process) -> bool {
        self.count_events(|event| matches!(event, Event::Excluded { subject, .. } if *subject == channel)) > 0
    }

    /// Returns the frames from the first binding of `id` by two channels to its execution.
    pub fn count_frames_to_execution(&self, id: &str) -> Option<u64> {
        let mut binding_counts = BTreeMap::<Frame, usize>::new();
        for (_, event) in &self.events {
            match event {
                Event::Bound { id: bound, frame } if bound.as_str() == id => {
                    *binding_counts.entry(*frame).or_default() += 1
                }
                Event::Executed { id: executed, frame, .. } if executed.as_str() == id => {
                    let (first_frame, _) = binding_counts.into_iter().find(|&(_, count)| count >= 2)?;
                    return Some(frame.count_since(first_frame));
                }
                _ => {}
            }
        }
        None
    }
}

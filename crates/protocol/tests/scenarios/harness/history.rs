//! What has happened so far, for a test's own assertions.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_law::Values;
use gerrow_record::{CommandId, CommandState, Digest, Event, Frame, Note, Process};
use gerrow_uplink::CommandRecord;

#[derive(Default)]
pub struct History {
    pub events: Vec<(Process, Event)>,
    /// The frames whose output moved the surface.
    pub applied_frames: BTreeSet<Frame>,
    /// In the order of execution.
    pub executed_ids: Vec<CommandId>,
    /// In the order of acceptance.
    pub submitted_ids: Vec<CommandId>,
    /// The gateway's disk, in the order of acceptance.
    pub journal: Vec<CommandRecord>,
    pub discrete_actuation_count: usize,
    pub last_applied_digest: Digest,
    /// The position that the surface holds.
    pub surfaces_output: Values,
    /// Each output that a lane applied.
    outputs: BTreeMap<Digest, Values>,
}

impl History {
    pub(super) fn add_event(&mut self, process: Process, event: Event) {
        match &event {
            Event::Applied { digest, output, .. } => _ = self.outputs.insert(*digest, output.clone()),
            Event::SurfaceMoved { frame, digest, .. } => {
                self.applied_frames.insert(*frame);
                (self.last_applied_digest, self.surfaces_output) = (*digest, self.outputs[digest].clone());
            }
            Event::Effect { id, .. } => {
                self.discrete_actuation_count += 1;
                self.executed_ids.push(id.clone());
            }
            // Each lane records a setpoint's execution.
            Event::Executed { id, .. } if !self.executed_ids.contains(id) => {
                self.executed_ids.push(id.clone());
            }
            _ => {}
        }
        self.events.push((process, event));
    }

    pub(super) fn store_record(&mut self, record: CommandRecord) {
        match self.journal.iter_mut().find(|stored| stored.spec.id == record.spec.id) {
            Some(stored) => *stored = record,
            None => self.journal.push(record),
        }
    }

    pub fn find_record(&self, id: &str) -> Option<&CommandRecord> {
        self.journal.iter().find(|record| record.spec.id.as_str() == id)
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
                Event::Executed { id: executed, frame, .. } | Event::Effect { id: executed, frame, .. }
                    if executed.as_str() == id =>
                {
                    let (first_frame, _) = binding_counts.into_iter().find(|&(_, count)| count >= 2)?;
                    return Some(frame.count_since(first_frame));
                }
                _ => {}
            }
        }
        None
    }
}

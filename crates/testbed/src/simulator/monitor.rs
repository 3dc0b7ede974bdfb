//! Follows an aircraft's events, to know its active controller and whether it has recovered.

use std::collections::BTreeSet;

use gerrow_checker::Promise;
use gerrow_record::{CommandId, Digest, Event, Note, Process, ProcessSet, Role, Topology};
use gerrow_uplink::{AircraftStatus, Health};

#[derive(Default)]
pub(super) struct Monitor {
    pub active_controller: usize,
    last_applied: Option<Digest>,
    last_votes: [Option<Digest>; 3],
    /// Since [`Self::reset_progress`]: the lanes that have applied a record, and the channels that have voted for one.
    contributors: ProcessSet,
    is_surface_driven: bool,
    /// The probe commands that are not yet acknowledged.
    pub open_probe_ids: BTreeSet<CommandId>,
    /// The commands of which the client has seen a final state.
    pub final_ids: BTreeSet<CommandId>,
}

impl Monitor {
    pub fn observe_event(&mut self, process: Process, event: &Event) {
        match (event, process.get_role()) {
            (&Event::Vote { digest, .. }, Role::Channel(index)) => self.last_votes[index] = Some(digest),
            (&Event::Applied { digest, .. }, _) => {
                (self.last_applied, self.contributors) = (Some(digest), self.contributors | process);
            }
            (Event::SurfaceMoved { .. }, _) => self.is_surface_driven = true,
            (Event::EpochBegan { .. }, _) => self.is_surface_driven = false,
            (Event::Note { note: Note::BecameActive, .. }, Role::Controller(index)) => self.active_controller = index,
            (Event::Acknowledged { id, .. }, _) => {
                self.open_probe_ids.remove(id);
                self.final_ids.insert(id.clone());
            }
            (Event::Reported { id, state, .. }, _) if state.is_final() => _ = self.final_ids.insert(id.clone()),
            _ => return,
        }
        for (channel, last_vote) in Process::CHANNELS.into_iter().zip(self.last_votes) {
            if last_vote.is_some() && last_vote == self.last_applied {
                self.contributors = self.contributors | channel;
            }
        }
    }

    pub fn reset_progress(&mut self) {
        (self.last_applied, self.last_votes, self.contributors) = Default::default();
    }

    /// Returns the promise and the description of the first condition of full health that is not met. `status` is
    /// the gateway's, if it runs.
    pub fn find_defect(&self, topology: Topology, status: Option<AircraftStatus>) -> Option<(Promise, String)> {
        let is_absent = |process: &&Process| !self.contributors.has_any(**process);
        if let Some(lane) = topology.get_lanes().iter().find(is_absent) {
            return Some((Promise::P5, format!("{lane} has applied no record")));
        }
        if !self.is_surface_driven {
            return Some((Promise::P5, "the surface is at the safe output".to_owned()));
        }
        if let Some(channel) = Process::CHANNELS.iter().find(is_absent) {
            return Some((Promise::P5, format!("{channel} has voted for no applied record")));
        }
        let Some(status) = status else { return Some((Promise::P2, "the gateway has not started".to_owned())) };
        match status.processes.iter().find(|process| process.health != Health::Healthy) {
            Some(status) => {
                Some((Promise::P5, format!("the gateway reports {} as {:?}", status.process, status.health)))
            }
            None if !status.accepts_commands => Some((Promise::P2, "the gateway accepts no command".to_owned())),
            None => None,
        }
    }
}

//! Which record a channel builds on, and how it gets that record's state.
//!
//! The parent is the last record that `surfaces` applied. After an ordinary frame that is the channel's own vote, so
//! the channel assumes it. `surfaces` says so when the assumption costs an output, and the channel asks when a peer
//! names another parent. A wrong assumption costs a vote and never a wrong output.

use gerrow_law::Law;
use gerrow_record::{Digest, FRAME_NS, Frame, Note, Process};

use super::history::{HISTORY_FRAMES, History};
use super::transfer::Transfer;
use crate::context::Context;
use crate::message::{FrameRecord, LatestStatus, Message, StateChunk, Status};

/// In the safe state, a state that no peer has supplied for this long is given up.
const RESET_AFTER_FRAMES: u64 = 3;
/// After this long the peers have pruned the state that is being fetched, so a newer one is fetched.
const TRANSFER_TIMEOUT_FRAMES: u64 = HISTORY_FRAMES - 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Parent {
    Held(Digest),
    /// The last applied record, or the genesis, without its state.
    Reset,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct ParentTracker {
    pub history: History,
    pub status: LatestStatus,
    /// This channel's latest vote with all its inputs, and the one of the frame before.
    own_votes: [Option<(Frame, Digest)>; 2],
    /// The frame of each peer's latest exchange and the parent that it named; `None` if that could not be recomputed.
    peer_parents: [Option<(Frame, Option<Digest>)>; 3],
    transfer: Option<Box<Transfer>>,
    /// The frame of the latest status request, and whether it was sent in that frame's second half.
    last_request: Option<(Frame, bool)>,
}

impl ParentTracker {
    pub fn start_frame(&mut self, frame: Frame) {
        self.history.prune_records(frame, self.status.get_applied().map(|applied| &applied.record));
    }

    pub fn remember_vote(&mut self, frame: Frame, digest: Digest) {
        self.own_votes[frame.0 as usize % 2] = Some((frame, digest));
    }

    pub fn handle_status(&mut self, status: Status, law: &dyn Law, context: &mut Context) {
        if self.status.update_status(status, context.get_frame())
            && let Some(applied) =
                self.status.get_applied().filter(|applied| self.history.find_digest(&applied.record).is_none())
            && self.history.learn_record(History::SURFACES_SOURCE, &applied.record, law)
        {
            context.record_note(Note::ParentRecomputed);
        }
    }

    pub fn handle_peer_parent(
        &mut self,
        peer: usize,
        frame: Frame,
        parent: &FrameRecord,
        law: &dyn Law,
        context: &mut Context,
    ) {
        let is_recent = parent.frame < frame
            && (context.get_frame() - HISTORY_FRAMES..=context.get_frame()).contains(&parent.frame);
        let mut digest = self.history.find_digest(parent);
        if digest.is_none()
            && is_recent
            && context.admit_costly_operation(Process::CHANNELS[peer])
            && self.history.learn_record(peer, parent, law)
        {
            context.record_note(Note::ParentRecomputed);
            digest = self.history.find_digest(parent);
        }
        self.peer_parents[peer] = Some((frame, digest));
    }

    pub fn handle_chunk(&mut self, peer: usize, chunk: &StateChunk, law: &dyn Law, context: &mut Context) {
        if let Some(computed) = self.transfer.as_mut().and_then(|transfer| transfer.add_chunk(peer, chunk)) {
            context.record_note(Note::StateFetched);
            self.transfer = None;
            self.history.insert_computed(computed);
            self.history.recompute_pending(law);
        }
    }

    /// Returns the parent for `frame`, and does what is needed to learn it or to get its state.
    pub fn resolve_parent(&mut self, own_index: usize, frame: Frame, context: &mut Context) -> Option<Parent> {
        self.fetch_applied_state(own_index, frame, context);
        if let Some(status) = self
            .status
            .get_status()
            .filter(|status| status.frame >= frame || status.frame + 1 == frame && status.is_confirmation())
        {
            return self.get_stated_parent(status, frame);
        }
        let guess = self.guess_parent(frame);
        let is_late = guess.is_none() && context.wait_in_frame(frame, FRAME_NS / 2);
        let is_needed = is_late || self.status.get_status().is_none() || self.is_contradicted(guess, frame);
        if is_needed && self.last_request.replace((frame, is_late)) != Some((frame, is_late)) {
            context.send_message([Process::SURFACES], &Message::StatusRequest);
        }
        guess.map(Parent::Held)
    }

    fn get_stated_parent(&self, status: &Status, frame: Frame) -> Option<Parent> {
        let Some(applied) = &status.applied else { return Some(Parent::Reset) };
        let digest = if applied.record.frame == frame {
            Some(applied.record.parent)
        } else {
            self.history.find_digest(&applied.record)
        };
        let held =
            digest.and_then(|digest| self.history.get_computed(digest)).filter(|parent| parent.record.frame < frame);
        let is_state_lost = status.safe_state
            && self.transfer.as_ref().is_some_and(|transfer| frame >= transfer.started + RESET_AFTER_FRAMES);
        held.map(|parent| Parent::Held(parent.digest)).or(is_state_lost.then_some(Parent::Reset))
    }

    fn guess_parent(&self, frame: Frame) -> Option<Digest> {
        let previous = frame - 1;
        let own_vote =
            self.own_votes[previous.0 as usize % 2].filter(|&(voted, _)| voted == previous).map(|(_, digest)| digest);
        own_vote.or_else(|| {
            self.history.find_computed(|computed| computed.record.frame == previous).map(|computed| computed.digest)
        })
    }

    /// A peer's exchange may be read a frame late, and is then compared with the guess's own parent.
    fn is_contradicted(&self, guess: Option<Digest>, frame: Frame) -> bool {
        let grandparent = guess.and_then(|digest| self.history.get_computed(digest)).map(|parent| parent.record.parent);
        self.peer_parents.iter().flatten().any(|&(peer_frame, digest)| {
            peer_frame == frame && (digest.is_none() || digest != guess)
                || peer_frame + 1 == frame && guess.is_some() && digest != grandparent
        })
    }

    fn fetch_applied_state(&mut self, own_index: usize, frame: Frame, context: &mut Context) {
        let recent_status = self.status.get_status().filter(|status| frame <= status.frame + TRANSFER_TIMEOUT_FRAMES);
        let applied = recent_status.and_then(|status| status.applied.as_ref()).map(|applied| &applied.record);
        let Some(missing) = applied.filter(|record| self.history.find_digest(record).is_none()) else {
            self.transfer = None;
            return;
        };
        // The frames applied during a transfer are recomputed afterwards, so a newer one doesn't restart it.
        self.transfer.take_if(|transfer| {
            transfer.record != *missing
                && !(transfer.record.frame..transfer.record.frame + TRANSFER_TIMEOUT_FRAMES).contains(&frame)
        });
        self.transfer
            .get_or_insert_with(|| Box::new(Transfer::new(missing.clone(), frame)))
            .request_chunks(own_index, context);
    }
}

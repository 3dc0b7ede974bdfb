//! Which record a channel builds on, and how it gets that record's state.
//!
//! The parent is the lanes' lock. After an ordinary frame that is the channel's own vote, so the channel assumes it. The
//! lanes announce any other outcome, and a channel that has reason to doubt asks them. A wrong assumption costs a vote
//! and never a wrong output.

use std::ops::Range;

use gerrow_record::{Digest, Epoch, FRAME_NS, Frame, Note, Process};

use super::states::{Base, Computed, MAX_PARENT_AGE_FRAMES, StateCache};
use super::transfer::Transfer;
use crate::context::Context;
use crate::lane_view::LaneView;
use crate::message::{Derivation, FrameRecord, Lock, Message, Sample, StateChunk, Status};
use crate::rounds::LeakyBucket;

/// The delay after a failed transfer is below 2 to the power of this, in frames.
const MAX_BACKOFF_EXPONENT: u8 = 5;
/// A channel whose clock is ahead seems congested too, and only its status requests show that to a peer.
const CONGESTED_REQUEST_WEIGHT: i64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Parent {
    pub digest: Digest,
    /// The epoch of the record that is built on it.
    pub epoch: Epoch,
    /// Whether the safe state has come since, so that its state is not continued.
    pub needs_reset: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct ParentTracker {
    pub states: StateCache,
    /// This channel's ordinary vote in the current frame and the one before.
    own_votes: [Option<(Frame, Digest)>; 2],
    /// The frame of each peer's latest exchange and the parent that it named.
    peer_parents: [Option<(Frame, Digest)>; 3],
    peer_parent_frame: Frame,
    transfer: Option<Box<Transfer>>,
    /// How many transfers in a row have expired with a part of the state.
    transfer_failure_count: u8,
    /// The frames whose state is not fetched, after such a failure.
    backoff_frames: Range<Frame>,
    /// The frame of the latest status request.
    last_request: Option<Frame>,
    requests: LeakyBucket,
    pub lanes: LaneView,
}

impl ParentTracker {
    pub fn remember_vote(&mut self, frame: Frame, digest: Digest) {
        self.own_votes[frame.0 as usize % 2] = Some((frame, digest));
    }

    pub fn handle_status(&mut self, sender: Process, status: Status, context: &mut Context) {
        self.lanes.update_status(sender, status, context.get_frame(), context.get_topology());
        if let Some(Lock::Chosen(lock)) = self.lanes.get_lock()
            && self.states.get_computed(lock.digest).is_none()
        {
            self.states.insert_pending(StateCache::LANES_SOURCE, lock.record.create_derivation(lock.digest));
            self.recompute_pending(context);
        }
    }

    pub fn handle_peer_parent(&mut self, peer: usize, frame: Frame, parent: Derivation, context: &mut Context) {
        let is_recent = parent.frame < frame
            && (context.get_frame() - MAX_PARENT_AGE_FRAMES..=context.get_frame()).contains(&parent.frame);
        (self.peer_parents[peer], self.peer_parent_frame) = (Some((frame, parent.digest)), parent.frame);
        if self.states.get_computed(parent.digest).is_none()
            && is_recent
            && context.admit_costly_operation(Process::CHANNELS[peer])
        {
            self.states.insert_pending(peer, parent);
            self.recompute_pending(context);
        }
    }

    /// Keeps what `channel` has from `sensor`, since a record for which this channel has not voted may use it.
    pub fn handle_sample(&mut self, (sensor, channel): (usize, usize), sample: &Sample, context: &mut Context) {
        if (context.get_frame() - MAX_PARENT_AGE_FRAMES..=context.get_frame() + 1).contains(&sample.frame)
            && self.states.samples.insert_sample(sample.frame, (sensor, channel), &sample.values)
            && self.states.has_pending(sample.frame)
        {
            self.recompute_pending(context);
        }
    }

    fn recompute_pending(&mut self, context: &mut Context) {
        if self.states.recompute_pending(&*context.endpoint.law) {
            context.record_note(Note::ParentRecomputed);
        }
    }

    pub fn handle_chunk(&mut self, peer: usize, chunk: &StateChunk, context: &mut Context) {
        if let Some(computed) = self.transfer.as_mut().and_then(|transfer| transfer.add_chunk(peer, chunk)) {
            context.record_note(Note::StateFetched);
            (self.transfer, self.transfer_failure_count) = (None, 0);
            self.states.insert_computed(computed);
            self.states.recompute_pending(&*context.endpoint.law);
        }
    }

    pub fn get_base(&self, parent: Parent) -> Option<Base<'_>> {
        match self.lanes.get_lock() {
            Some(&Lock::Reported(epoch, summary)) if parent.needs_reset => {
                Some(Base { epoch, summary, continued: None, tables: &self.states.tables })
            }
            _ => self.states.get_computed(parent.digest).map(|parent| Base::continue_from(parent, &self.states.tables)),
        }
    }

    /// Returns the parent's record, unless its child is a reset.
    pub fn get_record(&self, parent: Parent) -> Option<&FrameRecord> {
        Some(&self.states.get_computed(parent.digest).filter(|_| !parent.needs_reset)?.record)
    }

    /// Returns the parent for `frame`. One lane of three may merely be behind, so it takes a majority to end the assumption.
    pub fn find_parent(&self, frame: Frame, context: &Context) -> Option<Parent> {
        let lock = self.lanes.get_lock()?;
        if lock.needs_reset() {
            let parent = Parent { digest: lock.get_digest(), epoch: lock.get_epoch(), needs_reset: true };
            return (lock.get_frame() < frame).then_some(parent);
        }
        let parent = match lock.get_record() {
            _ if !self.is_parent_stated(frame, context) => self.guess_parent(frame),
            Some(record) if record.frame == frame => self.states.get_computed(record.parent),
            _ => self.states.get_computed(lock.get_digest()).filter(|_| !lock.is_expired(frame)),
        };
        let Computed { digest, record, .. } = parent?;
        let is_valid = record.frame < frame && record.epoch >= lock.get_epoch();
        is_valid.then_some(Parent { digest: *digest, epoch: record.epoch, needs_reset: false })
    }

    fn is_parent_stated(&self, frame: Frame, context: &Context) -> bool {
        self.lanes.is_chosen(frame - 1) || self.lanes.count_miss_reports() >= context.get_topology().get_lane_majority()
    }

    fn get_own_vote(&self, frame: Frame) -> Option<&Computed> {
        let (_, digest) = self.own_votes[frame.0 as usize % 2].filter(|&(voted, _)| voted == frame)?;
        self.states.get_computed(digest)
    }

    /// The lanes announce every record but an ordinary one, so without news any other vote was not chosen.
    fn guess_parent(&self, frame: Frame) -> Option<&Computed> {
        let is_ordinary = |computed: &Computed| computed.record.frame == frame - 1 && computed.record.is_ordinary;
        self.get_own_vote(frame - 1).or_else(|| self.states.find_computed(is_ordinary))
    }

    /// Asks the lanes for their lock, if the parent of `frame` is in doubt.
    pub fn request_status(&mut self, frame: Frame, context: &mut Context) {
        let is_in_doubt = match self.get_own_vote(frame - 1) {
            // In a run of missed frames, only a peer can show that the news of its end was lost. An expired lock is
            // about to be replaced by a new epoch.
            _ if self.is_parent_stated(frame, context) => {
                !self.lanes.is_chosen(frame - 1) && self.peer_parent_frame + 1 == frame
                    || self.lanes.get_lock().is_some_and(|lock| lock.is_expired(frame))
            }
            Some(vote) => {
                self.is_contradicted(vote, frame)
                    || self.lanes.count_miss_reports() > 0 && self.lanes.get_repair_round(frame) > 0
            }
            None => true,
        };
        if is_in_doubt
            && self.last_request.replace(frame) != Some(frame)
            && self.requests.admit_requests(if context.is_congested() { CONGESTED_REQUEST_WEIGHT } else { 1 }, frame)
        {
            context.send_message(context.get_topology().get_lanes().iter().copied(), &Message::StatusRequest);
        }
    }

    /// A peer's exchange may be read a frame late, and is then compared with the vote's own parent.
    fn is_contradicted(&self, vote: &Computed, frame: Frame) -> bool {
        self.peer_parents.iter().flatten().any(|&(peer_frame, digest)| {
            peer_frame == frame && digest != vote.digest || peer_frame + 1 == frame && digest != vote.record.parent
        })
    }

    /// P5: fetches the state of a recent lock that can't be recomputed.
    pub fn fetch_state(&mut self, frame: Frame, context: &mut Context) {
        let is_recent = |record: &FrameRecord| (record.frame..=record.frame + MAX_PARENT_AGE_FRAMES).contains(&frame);
        // The frames chosen during a transfer are recomputed afterwards, so a newer one doesn't restart it.
        let expired = self.transfer.take_if(|transfer| !is_recent(&transfer.record));
        // Several aircraft's transfers may share a link that is fast enough only for some of them at a time.
        if let Some(record) = expired.filter(|transfer| transfer.has_partial_state()).map(|transfer| transfer.record) {
            self.transfer_failure_count = self.transfer_failure_count.wrapping_add(1);
            let exponent = self.transfer_failure_count.saturating_add(1).min(MAX_BACKOFF_EXPONENT);
            self.backoff_frames = record.frame..frame + u64::from(record.compute_digest().0[0]) % (1 << exponent);
        }
        let lock = self.lanes.get_lock().filter(|lock| self.states.get_computed(lock.get_digest()).is_none());
        let is_due = |record: &&FrameRecord| is_recent(record) && !self.backoff_frames.contains(&record.frame);
        let Some(missing) = lock.and_then(Lock::get_record).filter(is_due) else {
            self.transfer = None;
            return;
        };
        // Its samples may still be on their way.
        if self.states.get_computed(missing.parent).is_some() && !context.wait_in_frame(missing.frame, FRAME_NS / 2) {
            return;
        }
        let create_transfer = || Transfer::new(missing.clone()).with_failure_count(self.transfer_failure_count).into();
        self.transfer.get_or_insert_with(create_transfer).request_chunks(context);
    }
}

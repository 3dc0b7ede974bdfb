//! P1: how the lanes choose at most one record in each frame, with no leader and no timeout.
//!
//! Three channels can't agree by themselves when one lies while another pauses, so two records of one frame can each
//! get two votes. The lanes settle it:
//!
//! 1. A lane *accepts* at most one record in a frame, and only a child of its lock.
//! 2. A record is *chosen* when a majority of the lanes has accepted it.
//! 3. A lane's *lock* is the latest record that it knows to be chosen. It applies only its lock.
//!
//! The surface moves when a majority has applied a record. That majority holds it as their lock and shares a lane
//! with every majority that chooses later, so each output is an ancestor of all later ones.

use gerrow_record::{Digest, Frame, Refusal};

use crate::message::{CertifiedRecord, FrameRecord};

#[derive(Clone, Debug, Default, Hash)]
pub struct Agreement {
    /// The frame in which the latest known history began.
    history: Frame,
    lock: Option<CertifiedRecord>,
    /// The latest acceptance, while it is later than the lock.
    accepted: Option<CertifiedRecord>,
}

impl Agreement {
    pub fn get_history(&self) -> Frame {
        self.history
    }

    pub fn get_lock(&self) -> Option<&CertifiedRecord> {
        self.lock.as_ref()
    }

    pub fn get_lock_frame(&self) -> Frame {
        self.lock.as_ref().map_or(Frame(0), |lock| lock.record.frame)
    }

    pub fn get_accepted(&self) -> Option<&CertifiedRecord> {
        self.accepted.as_ref()
    }

    /// Returns the latest record that this lane has accepted or knows to be chosen.
    pub fn get_latest(&self) -> Option<&CertifiedRecord> {
        self.accepted.as_ref().or(self.lock.as_ref())
    }

    pub fn has_record_of(&self, frame: Frame) -> bool {
        self.get_latest().is_some_and(|latest| latest.record.frame >= frame)
    }

    /// Leaves every earlier history for good.
    pub fn join_history(&mut self, history: Frame) {
        self.history = self.history.max(history);
    }

    pub fn check_record(&self, record: &FrameRecord) -> Result<(), Refusal> {
        if self.has_record_of(record.frame) {
            return Err(Refusal::Late);
        }
        let parent = self.lock.as_ref().map_or(Digest::GENESIS, |lock| lock.digest);
        if record.parent != parent || record.history != self.history {
            return Err(Refusal::WrongParent);
        }
        Ok(())
    }

    pub fn accept_record(&mut self, candidate: CertifiedRecord, majority: usize) -> Result<(), Refusal> {
        self.check_record(&candidate.record)?;
        if majority == 1 {
            self.learn_chosen(candidate);
        } else {
            self.accepted = Some(candidate);
        }
        Ok(())
    }

    /// Counts another lane's acceptance. With this lane's own it is a majority of three.
    pub fn count_acceptance(&mut self, digest: Digest) {
        if let Some(chosen) = self.accepted.take_if(|accepted| accepted.digest == digest) {
            self.learn_chosen(chosen);
        }
    }

    pub fn learn_chosen(&mut self, chosen: CertifiedRecord) {
        if chosen.record.frame > self.get_lock_frame() {
            self.join_history(chosen.record.history);
            self.accepted.take_if(|accepted| accepted.record.frame <= chosen.record.frame);
            self.lock = Some(chosen);
        }
    }
}

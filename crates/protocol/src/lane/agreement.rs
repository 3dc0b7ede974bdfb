//! P1: how the lanes choose at most one record in each frame, with no leader and no timeout.
//!
//! Three channels can't agree by themselves when one lies while another pauses, so two records of one frame can each
//! get two votes. The lanes settle it:
//!
//! 1. A lane *accepts* at most one record in a frame, and only a child of its lock in its lock's epoch.
//! 2. A record is *chosen* when a majority of the lanes has accepted it.
//! 3. A lane's *lock* is the latest chosen record or report of the surface that it knows. It applies only its lock.
//!
//! The surface moves when a majority has applied a record. That majority holds it as their lock and shares a lane
//! with every majority that chooses later, so each output is an ancestor of all later ones.

use gerrow_record::{Digest, Frame, Refusal};

use crate::message::{CertifiedRecord, FrameRecord, Lock};

#[derive(Clone, Debug, Default, Hash)]
pub struct Agreement {
    lock: Lock,
    /// The latest acceptance, while it is later than the lock.
    accepted: Option<CertifiedRecord>,
    accepted_frame: Frame,
    /// The last lock that was a whole record, if a summary has replaced it.
    replaced: Option<Box<FrameRecord>>,
}

impl Agreement {
    pub fn get_lock(&self) -> &Lock {
        &self.lock
    }

    pub fn get_accepted(&self) -> Option<&CertifiedRecord> {
        self.accepted.as_ref()
    }

    pub fn get_last_chosen(&self) -> Option<&FrameRecord> {
        self.lock.get_record().or(self.replaced.as_deref())
    }

    /// Returns the latest record that this lane has accepted or knows to be chosen.
    pub fn get_latest(&self) -> Option<&FrameRecord> {
        self.accepted.as_ref().map(|accepted| &accepted.record).or(self.lock.get_record())
    }

    /// Returns the last frame in which this lane can accept no more.
    pub fn get_used_frame(&self) -> Frame {
        self.accepted_frame.max(self.lock.get_frame())
    }

    /// Returns the lock, if it is a record that this lane has not bypassed by a later acceptance.
    pub fn get_applicable(&self) -> Option<&CertifiedRecord> {
        let Lock::Chosen(chosen) = &self.lock else { return None };
        Some(chosen).filter(|chosen| chosen.record.frame >= self.accepted_frame)
    }

    pub fn accept_record(&mut self, candidate: CertifiedRecord, majority: usize) -> Result<(), Refusal> {
        let FrameRecord { epoch, frame, parent, .. } = candidate.record;
        if frame <= self.get_used_frame() {
            return Err(Refusal::Late);
        }
        if parent != self.lock.get_digest() || epoch != self.lock.get_epoch() {
            return Err(Refusal::WrongParent);
        }
        self.accepted_frame = frame;
        if majority == 1 {
            self.learn_lock(Lock::Chosen(candidate));
        } else {
            self.accepted = Some(candidate);
        }
        Ok(())
    }

    /// Counts another lane's acceptance. With this lane's own it is a majority of three.
    pub fn count_acceptance(&mut self, digest: Digest) {
        if let Some(chosen) = self.accepted.take_if(|accepted| accepted.digest == digest) {
            self.learn_lock(Lock::Chosen(chosen));
        }
    }

    pub fn learn_lock(&mut self, lock: Lock) {
        if lock.get_rank() > self.lock.get_rank() {
            self.accepted.take_if(|accepted| (accepted.record.epoch, accepted.record.frame, true) <= lock.get_rank());
            if let (Lock::Chosen(old), Lock::Reported(..)) = (&self.lock, &lock) {
                self.replaced = Some(Box::new(old.record.clone()));
            }
            self.lock = lock;
        }
    }
}

//! The votes of one frame, and the exclusion of a channel that they prove wrong.
//!
//! An exclusion only tells the operator. Two matching votes always count, since one of them is right.

use gerrow_record::{Event, Frame, Process};

use crate::message::{FrameRecord, MAX_VOTES_PER_FRAME, Proof, Vote};
use crate::node::Outbox;

/// An excluded channel is readmitted after this many frames in which its vote matched another's.
const READMISSION_FRAMES: u8 = 10;
const EVIDENCE_FRAMES: u64 = 40;

/// A record with the proof of each channel that voted for it.
#[derive(Clone, Debug, Hash)]
pub struct Candidate {
    pub record: FrameRecord,
    pub proofs: [Option<Proof>; 3],
    /// The repair round and the number of proofs of its last delivery.
    pub last_delivery: Option<(u8, usize)>,
    /// P4: whether one of its votes was read soon enough to show that the sender's clock is not ahead.
    pub is_lead_checked: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Tally {
    pub frame: Frame,
    pub candidates: Vec<Candidate>,
    /// The latest repair round that each channel has heard of.
    repair_rounds: [u8; 3],
}

impl Tally {
    pub fn start_frame(&mut self, frame: Frame) {
        (self.frame, self.repair_rounds) = (frame, [0; 3]);
        self.candidates.clear();
    }

    pub fn add_vote(&mut self, channel: usize, vote: Vote, is_lead_checked: bool) {
        self.repair_rounds[channel] = self.repair_rounds[channel].max(vote.repair_round);
        if let Some(candidate) = self.candidates.iter_mut().find(|candidate| candidate.record == vote.record) {
            candidate.proofs[channel].get_or_insert(vote.proof);
            candidate.is_lead_checked |= is_lead_checked;
        } else if self.iter_votes(channel).count() < MAX_VOTES_PER_FRAME {
            let proofs = std::array::from_fn(|index| (index == channel).then(|| vote.proof.clone()));
            self.candidates.push(Candidate { record: vote.record, proofs, last_delivery: None, is_lead_checked });
        }
    }

    /// Returns the repair round that at least two channels, and so one healthy channel, have heard of.
    pub fn get_repair_round(&self) -> u8 {
        let mut rounds = self.repair_rounds;
        rounds.sort_unstable();
        rounds[1]
    }

    /// Returns whether `record` has fewer samples than both `lock` and some other vote.
    pub fn is_partial(&self, record: &FrameRecord, lock: Option<&FrameRecord>) -> bool {
        let count_samples = |record: &FrameRecord| record.inputs.samples.count_samples();
        lock.is_none_or(|lock| count_samples(lock) > count_samples(record))
            && self.candidates.iter().any(|other| count_samples(&other.record) > count_samples(record))
    }

    fn iter_votes(&self, channel: usize) -> impl Iterator<Item = &Candidate> {
        self.candidates.iter().filter(move |candidate| candidate.proofs[channel].is_some())
    }

    /// Returns whether the other two channels computed another result from the same parent and inputs. Lateness,
    /// silence and different inputs are never evidence (F1, F3).
    fn proves_wrong(&self, channel: usize) -> bool {
        let agreed =
            || self.iter_votes((channel + 1) % 3).filter(|candidate| candidate.proofs[(channel + 2) % 3].is_some());
        self.candidates.len() > 1
            && self.iter_votes(channel).any(|Candidate { record: own, .. }| {
                agreed().any(|Candidate { record, .. }| {
                    (record.epoch, record.parent, &record.inputs) == (own.epoch, own.parent, &own.inputs)
                        && record != own
                })
            })
    }
}

/// For each channel, the frames that it must still match to be readmitted.
#[derive(Clone, Debug, Default, Hash)]
pub struct Exclusions {
    remaining_frames: [u8; 3],
    last_evidence: [Frame; 3],
    last_judged: Frame,
}

impl Exclusions {
    pub fn is_excluded(&self, channel: usize) -> bool {
        self.remaining_frames[channel] > 0
    }

    /// Judges a frame that is over.
    pub fn judge_frame(&mut self, tally: &Tally, outbox: &mut Outbox) {
        if tally.candidates.is_empty() {
            return;
        }
        self.last_judged = tally.frame;
        for channel in 0..3 {
            let has_matched =
                || tally.iter_votes(channel).any(|candidate| candidate.proofs.iter().flatten().count() >= 2);
            if tally.proves_wrong(channel) {
                self.last_evidence[channel] = tally.frame;
                self.set_remaining_frames(channel, READMISSION_FRAMES, tally.frame, outbox);
            } else if self.is_excluded(channel) && has_matched() {
                self.set_remaining_frames(channel, self.remaining_frames[channel] - 1, tally.frame, outbox);
            }
        }
    }

    /// Evidence expires when a recovery could not show: a standby gets no votes, and a channel that alone holds a command
    /// matches nobody.
    pub fn expire_evidence(&mut self, frame: Frame, outbox: &mut Outbox) {
        let is_idle = frame.0.abs_diff(self.last_judged.0) > u64::from(READMISSION_FRAMES);
        for channel in 0..3 {
            if is_idle || frame.0.abs_diff(self.last_evidence[channel].0) > EVIDENCE_FRAMES {
                self.set_remaining_frames(channel, 0, frame, outbox);
            }
        }
    }

    fn set_remaining_frames(&mut self, channel: usize, frame_count: u8, frame: Frame, outbox: &mut Outbox) {
        let subject = Process::CHANNELS[channel];
        match (self.is_excluded(channel), frame_count > 0) {
            (false, true) => outbox.record_event(Event::Excluded { frame, subject }),
            (true, false) => outbox.record_event(Event::Readmitted { frame, subject }),
            _ => {}
        }
        self.remaining_frames[channel] = frame_count;
    }
}

#[cfg(test)]
mod tests {
    use gerrow_record::Digest;

    use super::*;
    use crate::fixtures::create_record;
    use crate::keys::Tag;

    /// Returns a frame in which each channel computed its entry of `outputs` from the same parent and inputs.
    fn create_tally(frame: u64, outputs: [f32; 3]) -> Tally {
        let mut tally = Tally { frame: Frame(frame), ..Tally::default() };
        for (channel, output) in outputs.into_iter().enumerate() {
            let output = [output].into_iter().collect();
            let record = FrameRecord { output, ..create_record(Frame(frame), Digest::GENESIS) };
            tally.add_vote(channel, Vote { record, proof: Proof([Tag::default(); 3].into()), repair_round: 0 }, true);
        }
        tally
    }

    #[test]
    fn excluded_channel_is_readmitted_after_exactly_10_matching_frames() {
        let (mut exclusions, mut outbox) = (Exclusions::default(), Outbox::default());
        exclusions.judge_frame(&create_tally(0, [0.0, 0.0, 1.0]), &mut outbox);
        for frame in 1..=10 {
            assert!(exclusions.is_excluded(2), "readmitted before frame {frame}");
            exclusions.judge_frame(&create_tally(frame, [0.0; 3]), &mut outbox);
        }
        assert!(!exclusions.is_excluded(2));
    }
}

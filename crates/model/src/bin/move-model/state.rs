//! The state of the lanes and their surface.

use std::fmt;

/// The explored frames, and one after the faults have stopped.
pub const MAX_FRAME_COUNT: usize = 4;

/// Indexes of [`State::lanes`]. The lanes 0 and 1 stay on their hosts.
pub const OLD_LANE: u8 = 2;
pub const NEW_LANE: u8 = 3;

/// Of the aircraft's configuration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Version {
    #[default]
    Old,
    New,
}

/// The best evidence that a record is chosen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Proof {
    /// A message of the old version.
    #[default]
    OldMessage,
    /// Two acceptances without the old lane's. They convince a lane that has accepted the record, at any version.
    Acceptances,
    NewMessage,
}

impl From<Version> for Proof {
    fn from(version: Version) -> Self {
        if version == Version::New { Self::NewMessage } else { Self::OldMessage }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record {
    pub epoch: u8,
    /// Two bits for each frame: the content of the record or its ancestor there, or 0.
    chain: u8,
}

impl Record {
    pub const NONE: Self = Self { epoch: 0, chain: 0 };

    /// Frames count from 1.
    pub fn get_frame(self) -> u8 {
        (8 - self.chain.leading_zeros() as u8).div_ceil(2)
    }

    pub fn get_frame_index(self) -> usize {
        usize::from(self.get_frame() - 1)
    }

    pub fn get_rank(self) -> (u8, u8) {
        (self.epoch, self.get_frame())
    }

    pub fn create_child(self, frame: u8, content: u8) -> Self {
        Self { chain: self.chain | content << (2 * (frame - 1)), ..self }
    }

    pub fn create_next_epoch(self) -> Self {
        Self { epoch: self.epoch + 1, ..self }
    }

    pub fn is_descendant_of(self, ancestor: Self) -> bool {
        self.chain % (1 << (2 * ancestor.get_frame())) == ancestor.chain
    }
}

impl fmt::Debug for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let contents = (0..self.get_frame()).map(|index| ['-', 'a', 'b'][usize::from(self.chain >> (2 * index) & 3)]);
        write!(formatter, "e{}:{}", self.epoch, String::from_iter(contents))
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lane {
    /// What its host has, and so which keys it uses.
    pub configuration: Version,
    /// The version of the last grant that it has received. `None` before its first start.
    pub granted: Option<Version>,
    /// For the new lane, the epoch of the last report that has shown its token.
    pub granted_epoch: Option<u8>,
    /// The version of its token at the surface, unless that is void.
    pub token: Option<Version>,
    pub lock: Record,
    /// The latest acceptance, while it is later than the lock.
    pub accepted: Record,
    /// Whether it has actuated `accepted`, and has not fenced itself since.
    pub is_unresolved: bool,
    pub used_frame: u8,
    /// What any of its boots has sent in each frame, with what it can prove.
    pub acceptances: [(Record, Proof); MAX_FRAME_COUNT],
    /// Those that carry its valid token.
    pub actuations: [Record; MAX_FRAME_COUNT],
}

#[derive(Clone, Default, Hash)]
pub struct State {
    pub lanes: [Lane; 4],
    /// Every chosen record and every report, sorted.
    pub locks: Vec<(Record, Proof)>,
    pub surface: Record,
    /// The lowest version for which the surface grants a token.
    pub installed: Version,
    /// By frame, how many contents have been accepted. The contents are symmetric, so they are used in order.
    pub content_counts: [u8; MAX_FRAME_COUNT],
}

impl State {
    pub fn create_initial() -> Self {
        let running = Lane { granted: Some(Version::Old), token: Some(Version::Old), ..Lane::default() };
        Self {
            lanes: [running, running, running, Lane { configuration: Version::New, ..Lane::default() }],
            ..Self::default()
        }
    }

    pub fn publish_lock(&mut self, lock: Record, proof: Proof) {
        match self.locks.binary_search_by_key(&lock, |&(known, _)| known) {
            Ok(index) => self.locks[index].1 = self.locks[index].1.max(proof),
            Err(index) if lock != Record::NONE => self.locks.insert(index, (lock, proof)),
            Err(_) => {}
        }
    }

    /// Drops what can have no further effect.
    pub fn drop_obsolete_messages(&mut self) {
        let Self { lanes, surface, .. } = *self;
        self.locks.retain(|(lock, _)| lock.epoch == surface.epoch);
        for lane in &mut self.lanes {
            for (index, (acceptance, actuation)) in (0..).zip(lane.acceptances.iter_mut().zip(&mut lane.actuations)) {
                let is_proven = self.locks.iter().any(|&(lock, proof)| lock == acceptance.0 && proof >= acceptance.1);
                if is_proven || acceptance.0.epoch < surface.epoch || lanes.iter().all(|lane| lane.used_frame > index) {
                    *acceptance = Default::default();
                }
                if actuation.get_rank() <= surface.get_rank() {
                    *actuation = Record::NONE;
                }
            }
        }
    }
}

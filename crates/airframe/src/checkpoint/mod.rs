//! An airframe's persistent state.

mod file;
mod migration;
mod writer;

use gerrow_device_store::Snapshot;
use gerrow_law::surface::SurfaceMemory;
use gerrow_physics::StoredPhysics;
use serde::{Deserialize, Serialize};

pub(crate) use self::file::{CheckpointFile, FORMAT_VERSION, SLOT_BYTES};
pub use self::file::{CheckpointOwner, adopt_checkpoint, read_checkpoint_owner};
pub(crate) use self::writer::{CheckpointWrite, CheckpointWriter, get_write_phase};

/// Names one flight of an airframe, from a start on empty disks. Only the copies of one flight are merged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Session {
    /// A replica that may hold an earlier flight is still unread.
    Provisional(u32),
    Confirmed(u32),
}

impl Session {
    fn get_id(self) -> u32 {
        let (Self::Provisional(id) | Self::Confirmed(id)) = self;
        id
    }

    /// Called once every replica has been read.
    pub fn confirm(&mut self) {
        *self = Self::Confirmed(self.get_id());
    }
}

/// The bytes of a [`Snapshot`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub session: Session,
    /// Whether the airframe stopped in this state.
    pub is_final: bool,
    /// The Unix time minus the host's monotonic time, which holds until the host reboots.
    pub wall_clock_offset_us: i64,
    /// `None` until a surface has started on it.
    pub surface: Option<SurfaceMemory>,
    pub physics: StoredPhysics,
}

impl Checkpoint {
    /// Returns the state of a new aircraft.
    pub fn create_blank(session_id: u32) -> Self {
        let session = Session::Provisional(session_id);
        Self { session, is_final: true, wall_clock_offset_us: 0, surface: None, physics: StoredPhysics::default() }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("encoding to a vector can't fail")
    }

    pub fn decode(snapshot: &Snapshot) -> Option<Self> {
        postcard::from_bytes(&snapshot.bytes).ok()
    }

    /// Takes the effects and outcomes of `copy` that this checkpoint lacks, and its flight if this one began only because
    /// `copy` was unread. Returns whether it took anything.
    pub fn merge_copy(&mut self, copy: &Self) -> bool {
        let must_yield = match (self.session, copy.session) {
            (own, other) if own.get_id() == other.get_id() => false,
            (Session::Confirmed(_), Session::Confirmed(_)) => return false,
            (Session::Confirmed(_), Session::Provisional(_)) => false,
            (Session::Provisional(_), Session::Confirmed(_)) => true,
            (Session::Provisional(_), Session::Provisional(_)) => copy.physics.step > self.physics.step,
        };
        if must_yield {
            (self.session, self.physics.step, self.physics.model) =
                (copy.session, copy.physics.step, copy.physics.model.clone());
        }
        self.physics.merge_copy(&copy.physics) || must_yield
    }
}

#[cfg(test)]
pub(crate) mod tests;

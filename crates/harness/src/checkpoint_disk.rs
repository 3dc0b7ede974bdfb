//! The disk of the airframe's host, or of one of its replicas.

use std::hash::{Hash, Hasher};
use std::rc::Rc;
use std::sync::Arc;

use gerrow_device_store::{DiskWrite, Snapshot};

use crate::SurfaceRestart;

#[derive(Clone, Default)]
pub(super) struct CheckpointDisk {
    /// What a read returns.
    pub cached: Option<Arc<Snapshot>>,
    /// Every write that has been synced, oldest first.
    synced: Rc<Vec<Arc<Snapshot>>>,
    /// The write whose fsync is in progress.
    syncing: Option<Arc<Snapshot>>,
    /// The writes that wait for it, merged into one.
    queued: Option<DiskWrite>,
}

impl CheckpointDisk {
    pub fn queue_write(&mut self, write: DiskWrite) {
        let is_synced = write.is_synced || self.queued.as_ref().is_some_and(|queued| queued.is_synced);
        self.queued = Some(DiskWrite { is_synced, ..write });
    }

    /// Performs the queued write unless an fsync is in progress. Returns whether that begins one.
    pub fn start_write(&mut self) -> bool {
        let Some(DiskWrite { snapshot, is_synced }) = self.queued.take_if(|_| self.syncing.is_none()) else {
            return false;
        };
        (self.cached, self.syncing) = (Some(snapshot.clone()), is_synced.then_some(snapshot));
        is_synced
    }

    pub fn finish_fsync(&mut self) -> Option<Arc<Snapshot>> {
        let snapshot = self.syncing.take()?;
        Rc::make_mut(&mut self.synced).push(snapshot.clone());
        Some(snapshot)
    }

    /// Leaves what a start finds.
    pub fn apply_restart(&mut self, restart: SurfaceRestart) {
        let (queued, synced) = (self.queued.take(), Rc::make_mut(&mut self.synced));
        self.syncing = None;
        match restart {
            SurfaceRestart::Killed | SurfaceRestart::SupervisorKilled => return,
            SurfaceRestart::Stopped => synced.extend(queued.map(|write| write.snapshot).or(self.cached.take())),
            SurfaceRestart::PowerLost { lost_count } => synced.truncate(synced.len().saturating_sub(lost_count)),
            SurfaceRestart::Empty => synced.clear(),
        }
        self.cached = synced.last().cloned();
    }
}

/// It omits the versions, which count the writes and so would keep equal states apart.
impl Hash for CheckpointDisk {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let queued = self.queued.as_ref().map(|write| &write.snapshot);
        for snapshot in [self.cached.as_ref(), self.synced.last(), self.syncing.as_ref(), queued] {
            snapshot.map(|snapshot| &snapshot.bytes).hash(hasher);
        }
    }
}

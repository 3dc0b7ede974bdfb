//! The host's shared memory: one sparse file, which grows with each allocation and never reuses an offset.

use std::fs::File;
use std::io;
use std::sync::Arc;

use gerrow_runtime::{PAGE_BYTES, SharedMemory};
use rustix::fs::{FallocateFlags, fallocate};

use super::launch::Region;

pub struct Arena {
    pub file: Arc<File>,
    size_bytes: usize,
}

/// Dropping it frees its pages.
pub struct Allocation {
    file: Arc<File>,
    pub region: Region,
    pub memory: SharedMemory,
}

impl Arena {
    pub fn new() -> io::Result<Self> {
        Ok(Self { file: SharedMemory::create_file("gerrow", 0)?.into(), size_bytes: 0 })
    }

    /// Returns zeroed memory. A page costs nothing until it is used.
    pub fn allocate_region(&mut self, byte_count: usize) -> io::Result<Arc<Allocation>> {
        let region = self.size_bytes..self.size_bytes + byte_count.next_multiple_of(PAGE_BYTES);
        self.file.set_len(region.end as u64)?;
        self.size_bytes = region.end;
        let memory = SharedMemory::map_file_on_demand(&self.file, region.clone())?;
        Ok(Arc::new(Allocation { file: self.file.clone(), region, memory }))
    }
}

impl Allocation {
    /// `region` lies inside this allocation's.
    pub fn get_memory(&self, region: &Region) -> SharedMemory {
        self.memory.slice_words((region.start - self.region.start) / 8..(region.end - self.region.start) / 8)
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        // A failure only leaves the pages allocated.
        let _ = fallocate(&self.file, flags, self.region.start as u64, self.region.len() as u64);
    }
}

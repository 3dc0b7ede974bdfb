//! How a running process gets new keys and routes from its supervisor.
//!
//! The message is in a mailbox of its own. Its counter is in a cache line of the ring that each wake-up reads anyway.

use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::recorder::Ring;
use crate::{Mailbox, SharedMemory};

#[derive(Clone, Debug)]
pub struct UpdateChannel {
    ring: Ring,
    memory: SharedMemory,
}

impl UpdateChannel {
    /// `ring` is that of the receiving process.
    pub fn new(ring: Ring, memory: SharedMemory) -> Self {
        Self { ring, memory }
    }

    /// Replaces any update that the process has not taken.
    pub fn post_update(&self, update: &impl Serialize) -> io::Result<()> {
        Mailbox::new(self.memory.clone()).post_message(update)?;
        self.ring.get_update_counts()[0].fetch_add(1, Release);
        Ok(())
    }

    #[inline]
    pub fn has_update(&self) -> bool {
        let [posted_count, taken_count] = self.ring.get_update_counts();
        posted_count.load(Relaxed) != taken_count.load(Relaxed)
    }

    /// The process must not be running.
    pub fn discard_update(&self) {
        let [posted_count, taken_count] = self.ring.get_update_counts();
        taken_count.store(posted_count.load(Relaxed), Relaxed);
    }

    /// It can return the same update twice.
    #[inline]
    pub fn take_update<T: DeserializeOwned>(&self) -> Option<T> {
        if self.has_update() { self.read_update() } else { None }
    }

    #[cold]
    fn read_update<T: DeserializeOwned>(&self) -> Option<T> {
        let [posted_count, taken_count] = self.ring.get_update_counts();
        let count = posted_count.load(Acquire);
        Mailbox::new(self.memory.clone()).take_message().inspect(|_| taken_count.store(count, Release))
    }
}

//! The latest message from one process to another, in shared memory: a sequence lock on which nobody waits.

use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::fence;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::system::{SharedMemory, load_bytes, store_bytes};

/// Odd while a message is being written; 0 before the first.
const VERSION: usize = 0;
const BYTE_COUNT: usize = 1;
const PAYLOAD: usize = 2;

/// One end of a mailbox with a single writer. A new reader, such as a restarted process, gets the latest message.
#[derive(Clone, Debug)]
pub struct Mailbox {
    memory: SharedMemory,
    seen_version: u64,
}

impl Mailbox {
    pub fn new(memory: SharedMemory) -> Self {
        Self { memory, seen_version: 0 }
    }

    /// Replaces the message. Fails if its encoding does not fit.
    pub fn post_message(&self, message: &impl Serialize) -> io::Result<()> {
        let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
        let capacity_bytes = (self.memory.len() - PAYLOAD) * 8;
        if bytes.len() > capacity_bytes {
            return Err(io::Error::other(format!("the message has {} bytes; {capacity_bytes} fit", bytes.len())));
        }
        // A writer that was killed here has left the version odd.
        let version = self.memory[VERSION].fetch_or(1, Relaxed) | 1;
        fence(Release);
        self.memory[BYTE_COUNT].store(bytes.len() as u64, Relaxed);
        store_bytes(&self.memory[PAYLOAD..], &bytes);
        self.memory[VERSION].store(version + 1, Release);
        Ok(())
    }

    /// Returns the message if it is new to this reader; otherwise costs one atomic load. A message that is being
    /// written is returned by a later call.
    #[inline]
    pub fn take_message<T: DeserializeOwned>(&mut self) -> Option<T> {
        let version = self.memory[VERSION].load(Acquire);
        if version == self.seen_version || version % 2 == 1 { None } else { self.read_version(version) }
    }

    #[cold]
    fn read_version<T: DeserializeOwned>(&mut self, version: u64) -> Option<T> {
        let mut bytes = Vec::new();
        load_bytes(&self.memory[PAYLOAD..], self.memory[BYTE_COUNT].load(Relaxed) as usize, &mut bytes);
        fence(Acquire);
        if self.memory[VERSION].load(Relaxed) != version {
            return None;
        }
        self.seen_version = version;
        postcard::from_bytes(&bytes).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reader_gets_each_message_once_and_never_a_torn_one() {
        let mut reader = Mailbox::new(SharedMemory::create_private(512).unwrap());
        let writer = reader.clone();
        assert_eq!(reader.take_message::<Vec<u16>>(), None);
        assert!(writer.post_message(&vec![0u8; 600]).is_err());
        let thread = std::thread::spawn(move || (1..=9999u16).for_each(|n| writer.post_message(&vec![n; 99]).unwrap()));
        let mut last = 0;
        while last < 9999 {
            if let Some(message) = reader.take_message::<Vec<u16>>() {
                assert!(message[0] > last && message == vec![message[0]; 99]);
                last = message[0];
            }
        }
        thread.join().unwrap();
        assert_eq!(reader.take_message::<Vec<u16>>(), None);
    }
}

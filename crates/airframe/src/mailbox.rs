//! The latest value of one writer, in memory that other processes read.
//!
//! A plain sequence lock would let a writer that is stopped or killed mid-write block every reader. A [`Mailbox`] has
//! two slots instead. The writer fills the unpublished one and then increments the version, so an interrupted write
//! is invisible. Zeros are a valid, empty mailbox.

use std::sync::atomic::{AtomicU64, Ordering, fence};

use gerrow_runtime::{prefetch_value, store_bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A value in postcard, of at most `N` bytes, which is a multiple of 8. In shared memory it follows its length.
pub(crate) struct Encoding<const N: usize> {
    bytes: [u8; N],
    byte_count: usize,
}

impl<const N: usize> Encoding<N> {
    pub const WORD_COUNT: usize = 1 + N / 8;

    pub fn store_value(value: &impl Serialize, words: &[AtomicU64]) {
        let mut buffer = [0; N];
        let bytes = postcard::to_slice(value, &mut buffer).expect("N is the type's maximum size");
        words[0].store(bytes.len() as u64, Ordering::Relaxed);
        store_bytes(&words[1..], bytes);
    }

    pub fn decode_value<T: DeserializeOwned>(&self) -> Option<T> {
        postcard::from_bytes(&self.bytes[..self.byte_count]).ok()
    }

    /// The caller must find out whether a write overlapped.
    pub fn load_words(words: &[AtomicU64]) -> Self {
        let (mut bytes, byte_count) = ([0; N], N.min(words[0].load(Ordering::Relaxed) as usize));
        for (chunk, word) in bytes.as_chunks_mut().0.iter_mut().zip(&words[1..=byte_count.div_ceil(8)]) {
            *chunk = word.load(Ordering::Relaxed).to_le_bytes();
        }
        Self { bytes, byte_count }
    }
}

/// Starts loading the words that an [`Encoding`] of the reference law's values occupies.
pub(crate) fn prefetch_encoding(words: &[AtomicU64]) {
    prefetch_value(&words[..words.len().min(24)]);
}

/// The latest value of one writer, of at most `N` bytes: a version and two slots.
pub(crate) struct Mailbox<'a, const N: usize>(pub &'a [AtomicU64]);

impl<const N: usize> Mailbox<'_, N> {
    pub const WORD_COUNT: usize = 1 + 2 * Encoding::<N>::WORD_COUNT;
    /// A retry needs a complete write during the read, and writes come about once a frame.
    const READ_ATTEMPT_COUNT: usize = 4;

    fn get_slot(&self, version: u64) -> &[AtomicU64] {
        &self.0[1 + (version % 2) as usize * Encoding::<N>::WORD_COUNT..][..Encoding::<N>::WORD_COUNT]
    }

    /// Starts loading the version and the start of both slots into the cache.
    pub fn prefetch_words(&self) {
        prefetch_value(&self.0[0]);
        [0, 1].into_iter().for_each(|version| prefetch_encoding(self.get_slot(version)));
    }

    pub fn write_value(&self, value: &impl Serialize) {
        let version = self.0[0].load(Ordering::Relaxed).wrapping_add(1);
        // A reader that sees any of the new words must also see that the slot's old version is superseded.
        fence(Ordering::Release);
        Encoding::<N>::store_value(value, self.get_slot(version));
        self.0[0].store(version, Ordering::Release);
    }

    pub fn read_value<T: DeserializeOwned>(&self) -> Option<T> {
        self.take_value(&mut 0)
    }

    /// Returns the value if its version is not `seen_version`, which it updates. Otherwise it costs one load.
    pub fn take_value<T: DeserializeOwned>(&self, seen_version: &mut u64) -> Option<T> {
        for _ in 0..Self::READ_ATTEMPT_COUNT {
            let version = Some(self.0[0].load(Ordering::Acquire)).filter(|version| version != seen_version)?;
            let encoding = Encoding::<N>::load_words(self.get_slot(version));
            fence(Ordering::Acquire);
            if self.0[0].load(Ordering::Relaxed) == version {
                *seen_version = version;
                return encoding.decode_value();
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_words() -> [AtomicU64; Mailbox::<64>::WORD_COUNT] {
        std::array::from_fn(|_| AtomicU64::new(0))
    }

    #[test]
    fn interrupted_write_is_invisible_and_blocks_nobody() {
        let (words, mut seen_version) = (create_words(), 0);
        let mailbox = Mailbox::<64>(&words);
        assert_eq!(mailbox.read_value::<u8>(), None);
        mailbox.write_value(&[1u8; 20]);

        // The writer is killed before it increments the version.
        Encoding::<64>::store_value(&[2u8; 20], mailbox.get_slot(2));
        assert_eq!([(); 2].map(|()| mailbox.take_value(&mut seen_version)), [Some([1u8; 20]), None]);

        mailbox.write_value(&[3u8; 20]);
        assert_eq!(mailbox.take_value(&mut seen_version), Some([3u8; 20]));
    }

    #[test]
    fn concurrent_read_is_never_torn() {
        let words = create_words();
        let mailbox = Mailbox::<64>(&words);
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| (1..=1_000_000u32).for_each(|value| mailbox.write_value(&[value; 16])));
            while !writer.is_finished() {
                if let Some(values) = mailbox.read_value::<[u32; 16]>() {
                    assert_eq!(values, [values[0]; 16]);
                }
            }
        });
        assert_eq!(mailbox.read_value(), Some([1_000_000u32; 16]));
    }
}

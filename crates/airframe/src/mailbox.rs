//! The latest value of one writer, in memory that other processes read.
//!
//! A plain sequence lock would let a writer that is stopped or killed mid-write block every reader. A [`Mailbox`] has
//! two slots instead. The writer fills the unpublished one and then increments the version, so an interrupted write
//! is invisible. Zeros are a valid, empty mailbox.

use std::sync::atomic::{AtomicU64, Ordering, fence};

/// The latest `N` words of one writer: a version and two slots.
pub(crate) struct Mailbox<'a, const N: usize>(pub &'a [AtomicU64]);

impl<const N: usize> Mailbox<'_, N> {
    pub const WORD_COUNT: usize = 1 + 2 * N;
    /// A retry needs a complete write during the read, and writes come once a frame.
    const READ_ATTEMPT_COUNT: usize = 4;

    fn get_slot(&self, version: u64) -> &[AtomicU64] {
        &self.0[1 + (version % 2) as usize * N..][..N]
    }

    pub fn write_words(&self, words: impl IntoIterator<Item = u64>) {
        let version = self.0[0].load(Ordering::Relaxed).wrapping_add(1);
        // A reader that sees any of the new words must also see that the slot's old version is superseded.
        fence(Ordering::Release);
        self.get_slot(version).iter().zip(words).for_each(|(target, word)| target.store(word, Ordering::Relaxed));
        self.0[0].store(version, Ordering::Release);
    }

    pub fn read_words(&self) -> Option<[u64; N]> {
        (0..Self::READ_ATTEMPT_COUNT).find_map(|_| {
            let version = self.0[0].load(Ordering::Acquire);
            let slot = self.get_slot(version);
            let words = std::array::from_fn(|index| slot[index].load(Ordering::Relaxed));
            fence(Ordering::Acquire);
            (version != 0 && self.0[0].load(Ordering::Relaxed) == version).then_some(words)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_words() -> [AtomicU64; Mailbox::<8>::WORD_COUNT] {
        std::array::from_fn(|_| AtomicU64::new(0))
    }

    #[test]
    fn interrupted_write_is_invisible_and_blocks_nobody() {
        let words = create_words();
        let mailbox = Mailbox::<8>(&words);
        assert_eq!(mailbox.read_words(), None);
        mailbox.write_words([1; 8]);

        let interrupted_words = (0..8).map(|index| if index < 4 { 2 } else { panic!("the writer is killed") });
        assert!(std::panic::catch_unwind(|| mailbox.write_words(interrupted_words)).is_err());
        assert_eq!(mailbox.read_words(), Some([1; 8]));

        mailbox.write_words([3; 8]);
        assert_eq!(mailbox.read_words(), Some([3; 8]));
    }

    #[test]
    fn concurrent_read_is_never_torn() {
        let words = create_words();
        let mailbox = Mailbox::<8>(&words);
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| (1..=1_000_000).for_each(|value| mailbox.write_words([value; 8])));
            while !writer.is_finished() {
                if let Some(words) = mailbox.read_words() {
                    assert_eq!(words, [words[0]; 8]);
                }
            }
        });
        assert_eq!(mailbox.read_words(), Some([1_000_000; 8]));
    }
}

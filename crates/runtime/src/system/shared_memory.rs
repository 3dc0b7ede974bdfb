//! Memory that several processes map, seen as atomic words.

use std::fs::File;
use std::io;
use std::ops::{Deref, Range};
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

/// The unit in which shared regions are laid out.
pub const PAGE_BYTES: usize = 4096;

/// A shared mapping, or a part of one. It dereferences to `[AtomicU64]`; a clone is the same memory.
#[derive(Clone, Debug)]
pub struct SharedMemory {
    mapping: Arc<MmapRaw>,
    /// Inside `mapping`. A wake-up then reads nothing from the heap to find them.
    words: NonNull<[AtomicU64]>,
}

// SAFETY: `words` is used only as a `&[AtomicU64]`, which any thread may hold.
unsafe impl Send for SharedMemory {}
unsafe impl Sync for SharedMemory {}

impl SharedMemory {
    /// Returns a zeroed memory file of `byte_count` bytes. It can only grow, so no process can cause another's
    /// SIGBUS by truncating it.
    pub fn create_file(name: &str, byte_count: usize) -> io::Result<File> {
        let file = File::from(memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.set_len(byte_count as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::SEAL)?;
        Ok(file)
    }

    /// Maps the byte range `bytes` of `file`, and prefaults it. Both ends must be multiples of 8.
    pub fn map_file(file: &File, bytes: Range<usize>) -> io::Result<Self> {
        Self::map_with_options(file, bytes, MmapOptions::new().populate())
    }

    /// As [`Self::map_file`], for memory of which most is never used.
    pub fn map_file_on_demand(file: &File, bytes: Range<usize>) -> io::Result<Self> {
        Self::map_with_options(file, bytes, &mut MmapOptions::new())
    }

    fn map_with_options(file: &File, bytes: Range<usize>, options: &mut MmapOptions) -> io::Result<Self> {
        let is_aligned = bytes.start.is_multiple_of(8) && bytes.end.is_multiple_of(8);
        if !is_aligned || bytes.is_empty() || bytes.end as u64 > file.metadata()?.len() {
            return Err(io::Error::other(format!("byte range {bytes:?} is unaligned, empty or outside the file")));
        }
        let mapping = options.offset(bytes.start as u64).len(bytes.len()).map_raw(file)?;
        let start = NonNull::new(mapping.as_mut_ptr().cast()).expect("a mapping is not at address 0");
        Ok(Self { mapping: Arc::new(mapping), words: NonNull::slice_from_raw_parts(start, bytes.len() / 8) })
    }

    /// Returns `byte_count` zeroed bytes that only this process can reach.
    pub fn create_private(byte_count: usize) -> io::Result<Self> {
        Self::map_file(&Self::create_file("gerrow", byte_count)?, 0..byte_count)
    }

    /// Returns the word range `words` of this memory. Panics if it is out of bounds.
    pub fn slice_words(&self, words: Range<usize>) -> Self {
        Self { mapping: Arc::clone(&self.mapping), words: NonNull::from(&self[words]) }
    }
}

impl Deref for SharedMemory {
    type Target = [AtomicU64];

    #[inline]
    fn deref(&self) -> &[AtomicU64] {
        // SAFETY: `words` lies inside the mapping, which is 8-byte aligned and lives as long as `self`. Every bit
        // pattern is a valid atomic, and atomics may change under a shared reference.
        unsafe { self.words.as_ref() }
    }
}

/// Copies `bytes` into the first words of `words`, padding the last one with zeros.
pub fn store_bytes<'a>(words: impl IntoIterator<Item = &'a AtomicU64>, bytes: &[u8]) {
    let (chunks, remainder) = bytes.as_chunks();
    let last = remainder.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
    let values = chunks.iter().map(|&chunk| u64::from_le_bytes(chunk)).chain((!remainder.is_empty()).then_some(last));
    values.zip(words).for_each(|(value, word)| word.store(value, Ordering::Relaxed));
}

/// Appends the first `byte_count` bytes of `words` to `bytes`.
pub fn load_bytes<'a>(words: impl IntoIterator<Item = &'a AtomicU64>, byte_count: usize, bytes: &mut Vec<u8>) {
    let end = bytes.len() + byte_count;
    for word in words.into_iter().take(byte_count.div_ceil(8)) {
        bytes.extend_from_slice(&word.load(Ordering::Relaxed).to_le_bytes());
    }
    bytes.truncate(end);
}

//! A hint that shortens a wake-up with cold caches. It never changes what a program computes.

use std::ops::Range;

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading `value` into the cache. Its misses then overlap, instead of following one another.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let address = std::ptr::from_ref(value).addr();
    prefetch_range(address..address + size_of_val(value));
}

/// As [`prefetch_value`], for `addresses`, which need not be mapped.
#[inline(always)]
pub fn prefetch_range(addresses: Range<usize>) {
    #[cfg(target_arch = "x86_64")]
    for address in (addresses.start & !(CACHE_LINE_BYTES - 1)..addresses.end).step_by(CACHE_LINE_BYTES) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a prefetch has no visible effect and never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address)) };
    }
}

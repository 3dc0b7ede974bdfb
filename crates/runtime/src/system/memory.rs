//! A hint that shortens a wake-up with cold caches. It never changes what a program computes.

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading `value` into the cache. Its misses then overlap, instead of following one another.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a prefetch has no visible effect and never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset)) };
    }
}

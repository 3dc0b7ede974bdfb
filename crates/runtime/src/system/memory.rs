//! Hints that shorten a wake-up with cold caches. They never change what a program computes.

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

/// Calls `spawn`, whose child processes then all get the same addresses, if the kernel permits.
///
/// The branch predictors and the decoded-instruction cache are indexed by virtual address, so processes with the same
/// layout keep them warm for each other.
pub fn spawn_with_fixed_layout<T>(spawn: impl FnOnce() -> T) -> T {
    // SAFETY: the calls have no pointer arguments. They affect only what this thread executes in between.
    let previous = unsafe { libc::personality(0xffff_ffff) };
    unsafe { libc::personality((previous | libc::ADDR_NO_RANDOMIZE) as libc::c_ulong) };
    let result = spawn();
    unsafe { libc::personality(previous as libc::c_ulong) };
    result
}

//! The signal mask, which a process inherits from the one that starts it.

use std::mem::zeroed;
use std::ptr::null_mut;

/// Unblocks every signal for the calling thread, and for the threads and processes that it starts afterwards.
pub fn unblock_signals() {
    // SAFETY: `sigemptyset` initializes `mask`. Neither call can fail with these arguments.
    unsafe {
        let mut mask = zeroed::<libc::sigset_t>();
        libc::sigemptyset(&mut mask);
        libc::pthread_sigmask(libc::SIG_SETMASK, &mask, null_mut());
    }
}

//! The signals that report an error of the process itself, which another process can send too.

use std::ffi::c_void;
use std::io;
use std::mem::zeroed;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicU32, Ordering};

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};

const SIGNALS: [i32; 7] = [SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGSYS];

/// Bit N is set once another process has sent signal N.
static SENT_SIGNALS: AtomicU32 = AtomicU32::new(0);

extern "C" fn handle_signal(signal: i32, info: *mut libc::siginfo_t, _context: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`, which has a sender if its code is not positive. All calls are
    // async-signal-safe.
    unsafe {
        if (*info).si_code <= 0 && (*info).si_pid() != libc::getpid() {
            SENT_SIGNALS.fetch_or(1 << signal, Ordering::Relaxed);
        } else {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
}

/// From now on these signals end the process only if the kernel or the process itself raises them.
pub fn ignore_sent_fault_signals() -> io::Result<()> {
    // SAFETY: zero is a valid `sigaction`, and the handler has the signature that `SA_SIGINFO` requires.
    unsafe {
        let mut action = zeroed::<libc::sigaction>();
        action.sa_sigaction = handle_signal as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART | libc::SA_ONSTACK;
        match SIGNALS.iter().all(|&signal| libc::sigaction(signal, &action, null_mut()) == 0) {
            true => Ok(()),
            false => Err(io::Error::last_os_error()),
        }
    }
}

/// Returns the signals that have been ignored since the last call.
pub fn take_sent_fault_signals() -> impl Iterator<Item = i32> {
    let mask = SENT_SIGNALS.swap(0, Ordering::Relaxed);
    SIGNALS.into_iter().filter(move |signal| mask & 1 << signal != 0)
}

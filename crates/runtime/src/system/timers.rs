//! POSIX timers whose signal interrupts one thread.

use std::io;
use std::mem::zeroed;
use std::ptr::null_mut;

const SIGNAL: i32 = libc::SIGVTALRM;

/// It lasts as long as the process.
#[derive(Clone, Copy)]
pub struct SignalTimer(usize);

impl SignalTimer {
    /// Returns a stopped timer on `clock` that signals the calling thread.
    pub fn new(clock: libc::clockid_t) -> io::Result<Self> {
        // SAFETY: zero is a valid `sigevent`, and the call writes only to `timer`.
        unsafe {
            let (mut event, mut timer) = (zeroed::<libc::sigevent>(), null_mut());
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, SIGNAL);
            event.sigev_notify_thread_id = rustix::thread::gettid().as_raw_pid();
            match libc::timer_create(clock, &mut event, &mut timer) {
                0 => Ok(Self(timer as usize)),
                _ => Err(io::Error::last_os_error()),
            }
        }
    }

    /// Makes the timer expire once, after `delay_ns`, which is under a second. It is async-signal-safe.
    pub fn set_delay(self, delay_ns: i64) {
        // SAFETY: zero is a valid `itimerspec`, which the kernel only reads, and the timer is never deleted.
        unsafe {
            let mut setting = zeroed::<libc::itimerspec>();
            setting.it_value.tv_nsec = delay_ns;
            libc::timer_settime(self.0 as libc::timer_t, 0, &setting, null_mut());
        }
    }
}

/// Has the expiry of any [`SignalTimer`] call the watchdog.
pub fn register_watchdog_handler() -> io::Result<()> {
    // SAFETY: the handler uses only atomics and system calls: it takes no lock, allocates nothing and can't panic.
    unsafe { signal_hook::low_level::register(SIGNAL, crate::watchdog::handle_timer).map(drop) }
}

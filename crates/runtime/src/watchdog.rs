//! Contains a main thread that stops returning to its wait (journal/decisions/hung-processes.md).
//!
//! Under `SCHED_FIFO` an endless loop stops every process of its core. So the thread publishes when its current *work*
//! began, and a timer on its CPU time lowers its priority once one piece of work exceeds the budget. The supervisor
//! reads the same word, and restarts a process whose work doesn't end. A normal wake-up pays for two stores.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use gerrow_record::FRAME_NS;

use crate::clock::read_monotonic_ns;
use crate::recorder::Ring;
use crate::system::{SignalTimer, get_realtime_priority, register_watchdog_handler, set_scheduling_priority};

/// The time budget of a control law's step. The kernel checks a CPU timer only at its ticks, which adds up to one.
const BUDGET_NS: i64 = 2_000_000;
/// Work also looks long after a preemption, a pause or a stall of the machine. It then gets this long to end.
const GRACE_NS: i64 = 500_000;
/// Below every frame and above other programs, so that work which is merely long still ends soon.
pub const OVERRUN_PRIORITY: i32 = 2;

static RING: OnceLock<Ring> = OnceLock::new();
static LIMITER: OnceLock<Limiter> = OnceLock::new();

struct Limiter {
    priority: i32,
    cpu_timer: SignalTimer,
    grace_timer: SignalTimer,
    /// When the current work was first seen over its budget, or 0.
    overrun_ns: AtomicI64,
}

/// Makes [`begin_work`] and [`end_work`] visible to the supervisor, through the header of `ring`.
pub fn attach_ring(ring: Ring) {
    RING.get_or_init(|| ring);
}

/// Limits the work of the calling thread at its current real-time priority, if it has one.
pub fn limit_realtime_work() -> io::Result<()> {
    let Some(priority) = get_realtime_priority() else { return Ok(()) };
    let cpu_timer = SignalTimer::new(libc::CLOCK_THREAD_CPUTIME_ID)?;
    let grace_timer = SignalTimer::new(libc::CLOCK_BOOTTIME)?;
    LIMITER.get_or_init(|| Limiter { priority, cpu_timer, grace_timer, overrun_ns: AtomicI64::new(0) });
    register_watchdog_handler()?;
    cpu_timer.set_delay(BUDGET_NS);
    Ok(())
}

pub(crate) fn list_statics(set: &mut gerrow_protocol::WorkingSet) {
    set.add_value(&RING);
    set.add_value(&LIMITER);
}

/// The main thread calls this when it wakes.
pub fn begin_work(now_ns: i64) {
    if let Some(ring) = RING.get() {
        ring.set_work_start(Some(now_ns));
    }
}

/// The main thread calls this before it waits.
pub fn end_work() {
    if let Some(ring) = RING.get() {
        ring.set_work_start(None);
    }
    // The handler must not lower the priority after the check below.
    std::sync::atomic::compiler_fence(std::sync::atomic::Ordering::SeqCst);
    if let Some(limiter) = LIMITER.get().filter(|limiter| limiter.overrun_ns.load(Relaxed) != 0) {
        limiter.overrun_ns.store(0, Relaxed);
        let _ = set_scheduling_priority(Some(limiter.priority));
    }
}

/// Runs in a signal handler on the limited thread.
pub(crate) fn handle_timer() {
    let (Some(limiter), now_ns) = (LIMITER.get(), read_monotonic_ns()) else { return };
    limiter.cpu_timer.set_delay(BUDGET_NS);
    if RING.get().and_then(Ring::get_work_start_ns).is_none_or(|start_ns| now_ns - start_ns < BUDGET_NS) {
        return;
    }
    match limiter.overrun_ns.load(Relaxed) {
        0 => {
            limiter.overrun_ns.store(now_ns, Relaxed);
            limiter.grace_timer.set_delay(GRACE_NS);
        }
        overrun_ns if now_ns - overrun_ns < FRAME_NS => {
            // The CPU timer needs a tick that hits this thread, and a busy core's frames can cover every tick.
            limiter.grace_timer.set_delay(overrun_ns + FRAME_NS - now_ns);
            let _ = set_scheduling_priority(Some(OVERRUN_PRIORITY));
        }
        // After a frame it loses real-time priority, which would starve the supervisor and trigger the kernel's
        // real-time throttling.
        _ => _ = set_scheduling_priority(None),
    }
}

//! The watchdog's state is global, so its test has a process of its own.

use std::thread;
use std::time::{Duration, Instant};

use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::process::{get_realtime_priority, set_permitted_priority};
use gerrow_runtime::recorder::Ring;
use gerrow_runtime::{SharedMemory, watchdog};

const FRAME_PRIORITY: i32 = 11;
const TIMEOUT: Duration = Duration::from_secs(2);

/// Bug 1494: the kernel checks a CPU timer only at a tick that hits the thread. A thread that runs only between the frames
/// of a busy core can miss every tick, as a sleeping one does.
#[test]
fn overrun_loses_realtime_priority_without_a_further_expiry_of_the_cpu_timer() {
    set_permitted_priority(Some(FRAME_PRIORITY));
    let initial_priority = get_realtime_priority();
    watchdog::attach_ring(Ring::new(SharedMemory::create_private(Ring::compute_size_bytes(1)).unwrap()));
    watchdog::limit_realtime_work().unwrap();

    watchdog::begin_work(read_monotonic_ns());
    let start = Instant::now();
    while get_realtime_priority() == Some(FRAME_PRIORITY) && start.elapsed() < TIMEOUT {}
    let start = Instant::now();
    while get_realtime_priority().is_some() && start.elapsed() < TIMEOUT {
        thread::sleep(Duration::from_millis(200));
    }
    assert_eq!(get_realtime_priority(), None);

    watchdog::end_work();
    assert_eq!(get_realtime_priority(), initial_priority);
}

//! The runtime's only module with unsafe code: the kernel interfaces that no library wraps safely.

#![allow(unsafe_code)]

mod datagrams;
mod descriptors;
mod executable;
mod fault_signals;
mod memory;
mod name_lookup;
mod port_groups;
mod processes;
mod shared_memory;
mod signal_mask;
mod socket_drops;
mod timers;

pub use datagrams::{ReceiveBatch, enable_timestamps};
pub use descriptors::detach_descriptors;
pub use executable::{Executable, prefault_executable, spawn_with_fixed_layout};
pub use fault_signals::{ignore_sent_fault_signals, take_sent_fault_signals};
pub use memory::{prefetch_range, prefetch_value};
pub use name_lookup::restrict_name_lookup;
pub use port_groups::deliver_to_first_socket;
pub use processes::{
    ChildExit, disable_wakeup_preemption, get_realtime_priority, read_cpu_time_ns, reap_child,
    replace_realtime_priority, set_realtime_priority, set_scheduling_priority,
};
pub use shared_memory::{PAGE_BYTES, SharedMemory, load_bytes, store_bytes};
pub use signal_mask::unblock_signals;
pub use socket_drops::read_drop_count;
pub use timers::{SignalTimer, register_watchdog_handler};

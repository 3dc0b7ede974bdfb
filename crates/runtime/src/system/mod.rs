//! The only module with unsafe code: the kernel interfaces that no library wraps safely.

#![allow(unsafe_code)]

mod shared_memory;

pub use shared_memory::{PAGE_BYTES, SharedMemory, load_bytes, store_bytes};

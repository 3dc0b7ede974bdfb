//! Linux sockets, timers, disk and the recorder around one state machine.

pub mod clock;
mod mailbox;
pub mod recorder;
mod system;

pub use mailbox::Mailbox;
pub use system::{PAGE_BYTES, SharedMemory};

//! Linux sockets, timers, disk and the recorder around one state machine.

mod bus;
pub mod clock;
mod event_loop;
pub mod files;
pub mod host_aliases;
mod log_reader;
mod mailbox;
mod muting;
pub mod output;
pub mod process;
pub mod recorder;
pub mod relay;
mod router;
mod socket;
mod storage;
mod system;
mod updates;
pub mod watchdog;

pub use bus::{Bus, bind_socket};
pub use event_loop::{ActuatorDriver, EventLoop};
pub use mailbox::Mailbox;
pub use muting::{RateLimiter, get_source_index};
pub use router::{Endpoint, Peers, RelayAddresses, Router, Routes};
pub use socket::DatagramSocket;
pub use storage::Storage;
pub use system::{PAGE_BYTES, ReceiveBatch, SharedMemory, prefetch_value, store_bytes, unblock_signals};
pub use updates::UpdateChannel;

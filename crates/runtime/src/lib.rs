//! Linux sockets, timers, disk and the recorder around one state machine.

mod bus;
pub mod clock;
mod event_loop;
pub mod files;
mod log_reader;
mod mailbox;
mod muting;
pub mod output;
pub mod process;
pub mod recorder;
mod router;
mod socket;
mod storage;
mod system;
pub mod watchdog;

pub use bus::{Bus, bind_socket};
pub use event_loop::{ActuatorDriver, EventLoop};
pub use mailbox::Mailbox;
pub use muting::RateLimiter;
pub use router::{Endpoint, Peers, Router, Routes};
pub use socket::DatagramSocket;
pub use storage::Storage;
pub use system::{PAGE_BYTES, SharedMemory, store_bytes};

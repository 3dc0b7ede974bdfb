//! Scripted faults on the virtual-time harness, judged by the checker.
//!
//! Every message passes through the test's filters and is then authenticated with its sender's real keys. A filter
//! that drops or delays is a network fault, and one that rewrites or adds messages is a liar.

mod aircraft;
mod environment;
mod history;
pub mod mutation;

use std::sync::LazyLock;

pub use aircraft::{Aircraft, Disk};
use gerrow_protocol::keys::{KeyRing, derive_key_rings};
use gerrow_protocol::message::Message;
use gerrow_protocol::node::TrafficClass;
use gerrow_record::{Process, Topology};

pub const MILLISECOND_NS: i64 = 1_000_000;
pub const HOUR_NS: i64 = 3_600_000 * MILLISECOND_NS;
pub const HOP_NS: i64 = 100_000;
/// With hops this long, no repair fits the frame.
pub const SLOW_HOP_NS: i64 = 4 * MILLISECOND_NS;

pub const CHANNEL_A: Process = Process::CHANNELS[0];
pub const CHANNEL_B: Process = Process::CHANNELS[1];
pub const CHANNEL_C: Process = Process::CHANNELS[2];

/// Returns the keys of a process of an aircraft with one lane.
pub fn get_keys(process: Process) -> &'static KeyRing {
    get_topology_keys(Topology::ONE_LANE, process)
}

pub fn get_topology_keys(topology: Topology, process: Process) -> &'static KeyRing {
    static KEY_RINGS: LazyLock<[Vec<KeyRing>; 2]> = LazyLock::new(|| {
        [Topology::ONE_LANE, Topology::THREE_LANES].map(|topology| derive_key_rings(&[0; 32], 0, topology))
    });
    &KEY_RINGS[usize::from(topology == Topology::THREE_LANES)][process.get_index()]
}

/// Returns a pseudo-random number that depends only on `input`.
pub fn hash_integer(input: u64) -> u64 {
    u64::from_le_bytes(*blake3::hash(&input.to_le_bytes()).as_bytes().first_chunk().unwrap())
}

/// A message on its way from one process to another.
#[derive(Clone, Debug)]
pub struct Packet {
    pub sender: Process,
    pub receiver: Process,
    pub class: TrafficClass,
    /// The sender's frame time; 0 from the gateway, which has no frame clock.
    pub sent_ns: i64,
    pub delay_ns: i64,
    pub message: Message,
}

impl Packet {
    pub fn involves_process(&self, process: Process) -> bool {
        self.sender == process || self.receiver == process
    }
}

//! A bounded model check of the frame and uplink protocols together, over the real state machines.
//!
//! An aircraft has one default schedule, in which nothing fails. A *deviation* departs from it once: a datagram is
//! lost, a process restarts, a Byzantine computer sends a forgery. [`explore_scenario`] runs every schedule with up
//! to a given number of deviations, and has the checker judge each by the promises' safety clauses.
//! `docs/internals/verification.md` states the bounds.

#![forbid(unsafe_code)]

mod adversary;
mod deviation;
mod environment;
mod event_log;
pub mod exhaustive;
mod goals;
mod node;
mod scenario;
mod search;
mod state;
mod trace;

use std::hash::{Hash, Hasher};
use std::sync::LazyLock;

use gerrow_protocol::config::Fingerprint;
use gerrow_protocol::keys::derive_key_rings;
use gerrow_protocol::wire::Codec;
use gerrow_record::{Process, Topology};
pub use goals::Goal;
pub use scenario::{Scenario, list_scenarios};
pub use search::{Counterexample, Report, explore_scenario};

/// The default delay of every datagram and of every fsync.
const HOP_NS: i64 = 500_000;

fn get_codec(topology: Topology, process: Process) -> &'static Codec {
    static CODECS: LazyLock<[Vec<Codec>; 2]> = LazyLock::new(|| {
        let create_codec = |keys| Codec { keys, fingerprint: Fingerprint::default() };
        [Topology::ONE_LANE, Topology::THREE_LANES]
            .map(|topology| derive_key_rings(b"model", 0, topology).into_iter().map(create_codec).collect())
    });
    &CODECS[usize::from(topology == Topology::THREE_LANES)][process.get_index()]
}

/// Returns a hash that is wide enough to stand for `value`: 10^9 values collide with a probability below 10^-20.
fn compute_hash(value: &impl Hash) -> u128 {
    struct Buffer(Vec<u8>);

    impl Hasher for Buffer {
        fn write(&mut self, bytes: &[u8]) {
            self.0.extend_from_slice(bytes);
        }

        fn finish(&self) -> u64 {
            unreachable!("`Hash` implementations only write")
        }
    }

    let mut buffer = Buffer(Vec::with_capacity(1 << 16));
    value.hash(&mut buffer);
    u128::from_le_bytes(*blake3::hash(&buffer.0).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

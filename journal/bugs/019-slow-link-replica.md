# A replica on a slow or long link never caught up

**Found by** a model that tested the gateway, and by one that tested the product's use of the kernel and its libraries.

**How it showed.** On 5 Mbit/s, a follower that lacked 2 MB gained no entry in 96 s and 27 MB (`slow_link_replica_never_catches_up`). With round trips of 400 ms, which a tester had only
suspected, the replicas never connected (`long_round_trip_between_replicas`).

**Cause.** A frame of up to 1 MiB had to arrive whole within 1 s, and the Raft library repeats its first append for each answer to a heartbeat. On long links, the handshake's round trips shared 500 ms,
an election had to finish within 250 to 350 ms, and a leader's lease of 225 ms had ended before it was confirmed, so it published no status.

**Fix.** Timeouts count the time without a byte. An append has at most 64 KiB, unless one entry is larger, and repetitions are limited to 1 Mbit/s. The follower now catches up in 3.6 s and 2.2 MB.

Each step of the handshake has its own 1 s. That was first 500 ms, with which replicas 600 ms apart never connected (`--600-ms`). A second SYN still follows an unanswered one after 500 ms, so a partition ends as fast as before. Each replica measures its round trips, and above 100 ms it adds twice the excess to its election timeout, and three quarters of that to the lease.

**Rejected.** An empty first append needs no limit on repetitions, but the library ignores its acceptance if the follower's known index does not rise, and would stay in its probing state.

**Tests.** `crates/gateway/src/replication/tests/links.rs`.

**Cost.** A first append of 64 KiB that is lost is repeated after 0.5 s. Takeovers on long links are slower by design; on short ones nothing changes. A round trip above 1 s still fails the handshake.

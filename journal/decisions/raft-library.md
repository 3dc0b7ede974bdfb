# The Raft library

**Problem.** The journal needs Raft with no further server, in a static binary that builds with cargo and a C compiler.
A replica must also be able to withhold its vote after a start, which Raft doesn't provide for.

The first two were built as the only dependency of an empty program: once each, optimized, side by side on a busy machine.

| Crate | Crates added | CPU time of the build | |
|---|---|---|---|
| `raft` 0.7 | 39 | 195 s | A state machine without I/O. Every message passes through our code, so recovery is a filter in front of it, and a test runs three replicas under virtual time. Chosen. |
| `openraft` 0.10 | 76 | 267 s | Pure Rust and more recent. It owns its tasks and timers, and is generic, so more of it would compile with each change of the gateway (not measured). |
| `hiqlite` 0.15 | not built | | `openraft` with its own HTTP server, TLS and log. Judged by its list of dependencies only. |

**Costs.** `raft` needs no installed `protoc`, but its build script runs one that `protobuf-build` bundles for glibc on x86,
ARM64 and POWER. It depends on the old `protobuf` 2, which parses only messages whose MAC has been verified. It panics
when an assumption fails; the gateway then exits and is restarted. Its election timeouts come from the thread's random
generator, so a seed of our simulation fixes the faults but not the whole run.

**Not used.** Its snapshots are single messages, and a million commands take 430 MB. A follower instead streams the
leader's rows into one SQLite transaction, which readers see entirely or not at all. Replacing the file would need every
reader to reopen it. A million commands took 14.9 s within one process, in the dev profile on three shared cores.

**`prost-codec` removes no advisory.** `protobuf` 2.28 has RUSTSEC-2024-0437. In `raft` 0.7.0 and `raft-proto` 0.7.0 it is an unconditional dependency, and `raft` uses its `Message` trait under either codec.
In an empty crate, `cargo tree` shows `protobuf` 2.28.0 with both features, and 61 crates with `prost-codec` against 35. The other codec was therefore not built.

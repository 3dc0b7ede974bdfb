# A long batch at a follower deposes the leader

**Found by.** An independent test of the fix of [bug 1261](1261-rejections-delay-fuel-cut-of-a-batch.md), which caused it.

**Trigger.** A follower gets a batch with over 512 dated setpoints of one action ahead of a fuel cut, and its link to the leader has 10 Mbit/s.

**Effect.** With 1,023 setpoints the leader changed, and another aircraft's fuel cuts got 503 or took up to 3.8 s. With 700 they took 2.4 s. With 511 they are not delayed.
The earlier build kept its leader and took at most 0.7 s for them, but the batch's own cut expired.

**Cause.** `submit_queue` in `crates/gateway/src/http/batch.rs` copies up to 256 rejected IDs of the first sequence into each request of the next. With IDs of 40 bytes that is one message of 5 MB, which precedes the follower's other traffic to the leader.

**Fix.** A sequence names each failed request of the earlier ones once, and ends after 64 KiB of commands, which also bounds a batch of tables.

**Rejected.** Only the bound on bytes: a sequence would then have six commands, and the fuel cut would wait for a round trip after each.

**Test.** `system-tests/commands/test_long_batches.py`, which failed before the fix.

# The holds of a batch's commands add up

**Found by.** A tester.

**Trigger.** A batch has more commands for one aircraft than it has free slots, and their actuator does not respond.

**Effect.** Each surplus command waits 5 s in turn: 67 engine restarts took 15 s, and each further one adds 5 s. The reply also has the results of the batch's other aircraft. With `Prefer: wait=0`, 16 concurrent batches of 8,192 setpoints for one aircraft took 8 s to be refused, and 100 took 74 s, on two cores. Without the trigger: a single request gets its 429 after 5.0 s.

**Cause.** `submit_queue` in `crates/gateway/src/http/batch.rs` submits one command at a time after a failure, and `Request::new` in `crates/gateway-core/src/leader/admission.rs` starts a new deadline for each. Only a fuel cut behind them bounds the sum.

**Fix.** Every batch sends an aircraft's commands to the leader in one request, as [bug 1261](1261-rejections-delay-fuel-cut-of-a-batch.md) did up to a fuel cut, and the windows are gone. Only an acceptance restarts the hold of 5 s, and none lasts beyond 8 s after the batch's arrival.

**What failed.** One hold of 5 s for the whole batch. A command behind a rejected and an accepted one then got 429 at once, which the test of bug 1260 showed.

**Cost.** A batch whose commands find slots for more than 8 s gets 429 for the rest.

**Test.** `system-tests/commands/test_held_requests.py`, which failed before the fix.

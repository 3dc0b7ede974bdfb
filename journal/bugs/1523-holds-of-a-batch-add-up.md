# The holds of a batch's commands add up (open)

**Found by.** A tester.

**Trigger.** A batch has more commands for one aircraft than it has free slots, and their actuator does not respond.

**Effect.** Each surplus command waits 5 s in turn: 67 engine restarts took 15 s, and each further one adds 5 s. The reply also has the results of the batch's other aircraft. With `Prefer: wait=0`, 16 concurrent batches of 8,192 setpoints for one aircraft took 8 s to be refused, and 100 took 74 s, on two cores. Without the trigger: a single request gets its 429 after 5.0 s.

**Cause.** `submit_queue` in `crates/gateway/src/http/batch.rs` submits one command at a time after a failure, and `Request::new` in `crates/gateway-core/src/leader/admission.rs` starts a new deadline for each. Only a fuel cut behind them bounds the sum.

**Test.** `system-tests/commands/test_held_requests.py`.

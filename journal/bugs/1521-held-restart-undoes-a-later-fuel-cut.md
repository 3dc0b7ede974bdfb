# An engine restart that the gateway holds undoes a later fuel cut (open)

**Found by.** A tester.

**Trigger.** An engine restart without `issued_at_ms` is held, and a fuel cut arrives 0.5 s later. The hold is that of a client-chosen ID after a gateway's start, while another aircraft has a gap, or that for a slot.

**Effect.** The cut passes the hold and executes. The restart is accepted up to 5 s later, executes, and reopens the valve. Both are `executed`. With another aircraft's actuator paused, that happened in every run; after a plain restart of the gateway, in 1 of 5. Undated setpoints take the same path (not run). Without the trigger: a restart that is not held executes before the cut, and a held one with `issued_at_ms` is `refused`.

**Cause.** `is_superseded` in `crates/uplink/src/setpoints.rs` ignores an undated submission, although its `received_at_ms` precedes the cut's. The cut is exempt from both holds (`submit_command` in `crates/gateway-core/src/leader/submission.rs`).

**Test.** `system-tests/commands/test_held_requests.py`.

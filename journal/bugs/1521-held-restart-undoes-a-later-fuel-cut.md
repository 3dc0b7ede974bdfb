# An engine restart that the gateway holds undoes a later fuel cut

**Found by.** A tester.

**Trigger.** An engine restart without `issued_at_ms` is held, and a fuel cut arrives 0.5 s later. The hold is that of a client-chosen ID after a gateway's start, while another aircraft has a gap, or that for a slot.

**Effect.** The cut passes the hold and executes. The restart is accepted up to 5 s later, executes, and reopens the valve. Both are `executed`. With another aircraft's actuator paused, that happened in every run; after a plain restart of the gateway, in 1 of 5. Undated setpoints take the same path (not run). Without the trigger: a restart that is not held executes before the cut, and a held one with `issued_at_ms` is `refused`.

**Cause.** `is_superseded` in `crates/uplink/src/setpoints.rs` ignores an undated submission, although its `received_at_ms` precedes the cut's. The cut is exempt from both holds (`submit_command` in `crates/gateway-core/src/leader/submission.rs`).

**Fix.** The commit of a fuel cut stores the IDs of the undated restarts that arrived earlier and still wait, as it does for those that it overtakes in its batch. They are `refused`, also in a retry or at the next leader. Their order is that of arrival at the leader.

**Rejected.** Comparing `received_at_ms`: two replicas' clocks can differ by 100 ms, so a restart that follows a cut's reply could be refused.
Refusing undated setpoints too: a new one often passes those that wait for a slot, so a loaded aircraft would refuse most of its clients' setpoints.

**Limit.** Requests that wait for a leader during an election reach it in any order. There, and for setpoints, only `issued_at_ms` keeps the order.

**Cost.** The independent check now accepts this refusal of an undated restart during whose request a fuel cut began.

**Test.** `system-tests/commands/test_held_requests.py`, which failed before the fix.

# Readers within the connection limit delay a cancellation, or get it refused

**Found by.** A tester.

**Trigger.** 3,900 connections read in a loop: look-ups of a command, searches, statuses, telemetry and metrics. Or 4,000 each ask once for `/openapi.json`, which needs no token.

**Effect.** With the clients on other cores than the gateway's two, a healthy aircraft's cancellation took 1.1 s in the median, and 1 of 5 got 429. On shared cores fuel cuts took up to 1 s too. The burst for `/openapi.json` delayed a fuel cut by 1.1 s and a cancellation by 4.8 s. Without the trigger: a cancellation takes 4 ms, and at most 0.12 s with 1,000 readers.

**Cause.** `cancel_command` in `crates/gateway/src/handle/commands.rs` first waits for `lookup_permits`, in one queue with every client's look-up and with a timeout of 1 s. All requests but streams also share the two `api` threads in order of arrival, and `describe_api` in `crates/gateway/src/http/routes.rs` builds its reply there each time.

**Fix.** Reads start one at a time, each after the tasks that were ready before it, so the run queue stays short however many wait. Submissions and cancellations also have their own permits for the journal, which these figures lack.
With 3,900 readers on two cores, the slowest tenth of the cancellations began at 0.03 and 0.04 s in two runs, against 1.2 s; no reader got 429, against 45%.

**Cost.** Those readers got 25 to 30% fewer successful replies, and waited twice as long. The reads that `gerrow uplink` needs first are exempt, so a flood of those is not paced. Nor are the requests of other gateways.

**Test.** `system-tests/commands/test_combined_load.py`.

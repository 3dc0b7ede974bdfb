# A group setpoint that hangs the law gets fuel cuts refused

**Found by.** An independent test of b92710e, with 24 aircraft on two cores.

**Effect.** The setpoints were refused after 6 to 7 s, and 19 to 24 of the 24 fuel cuts behind them were `refused`.

**Cause.** A hang needs 0.1 s of the process's own CPU time, and 36 looping channels share a core. Meanwhile the gateway hears no second channel, and refuses unsigned commands after 1 s (P5).

**It is open.** The fix of [bug 1494](1494-spinning-channel-is-not-restarted.md) does not change it. Exempting the cut from the refusal contradicts P5.

**The attempt.** With a limit of 10 ms in place of 0.1 s, all cuts of 12 aircraft on one core executed, in three of three runs. It was not kept.
The limit applies to a whole wake-up, in which a healthy channel may recompute several frames of up to 2 ms each, and a kill counts as a failure of the law.
It also only moves the threshold: the loops and the restarts of three channels for each aircraft must all fit into one second of the core's idle time.

**To try.** A short limit only during the first call with a new setpoint, which the channel would have to publish in its ring.

**Test.** `test_fuel_cuts_execute_behind_setpoints_that_hang_the_law_on_one_core` in `system-tests/flight/test_dense_host.py` is an expected failure.

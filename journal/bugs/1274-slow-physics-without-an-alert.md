# External physics with a round trip of 60 to 68 ms loses fuel cuts without an alert (open)

**Found by.** An independent test of the fix of bug 1015.

**Effect.** At those delays a fuel cut took 3 to 7 s or was `lost`, while the aircraft showed `flying` and no alert. At 40 ms it executes, and at 70 ms there is a critical alert.

**Cause, by reading.** `adopt_model` renews the timeout of 1 s for any one reply with a lag of under 3 steps. In that band an occasional reply passes, while `is_ready` rarely holds when an actuator asks.

**Why it is open.** The timeout would have to depend on the share of ready frames, or on a stricter lag. Either silences the sensors for more servers, so it needs measurements with jitter, which were not made.

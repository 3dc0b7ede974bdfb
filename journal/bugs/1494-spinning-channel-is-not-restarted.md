# Bug 1494: a spinning channel on a single busy core is not restarted (open)

**Found by** an independent test. 8fe79262 has it too.

**How it showed.** `gerrow run` flew 30 aircraft of three lanes on one core, with a fault `spin` of one channel for 3 s. In two of three runs it had not ended after 20 s.

**Cause, not confirmed.** The channel probably keeps a real-time priority, and starves the supervisor's thread that should kill it.

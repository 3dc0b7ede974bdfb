# Bug 1493: another real-time program causes shedding (open)

**Found by** an independent test, before the fix of [bug 1402](1402-shedding-of-a-fleet-that-fits.md).

**How it showed.** A loop at real-time priority 5 ran for 2 s on a core with 30 aircraft. In two of three runs five were suspended, and about 370 frames were missed. 8fe79262 missed one.

**Cause.** The loop starves the thread that detects saturation, and the aircraft use over 60% of the core.

**To try.** Suspend on saturation only if the running lanes also miss frames. But such a loop starves the gateway too.

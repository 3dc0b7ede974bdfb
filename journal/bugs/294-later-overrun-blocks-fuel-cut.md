# Bug 294: a law that overran or crashed after a setpoint blocked fuel cuts

**Found by** a model that tested the clients and the laws. [Bug 287](287-later-overrun-is-not-corrected.md) has the cause, the fix and the tests for an overrun, and [bug 91](091-law-fails-in-later-frame.md) for a crash.

# Bug 380: mavlink fuel cut retry never succeeds

**Found by** a model that tested MAVLink. This bug is **open**, and has a fix left to try. Script: `mavlink_fuel_cut_retry_never_succeeds`.

**How it shows.** An unsigned MAVLink program runs once for each command, and its first replica restarts after a rejection. Its retries, also of a fuel cut, are rejected until it pauses for 6 s.

**Cause,** by reading. A regression of the fixes for bugs 305 to 308: each run's first frame is taken for the previous run's delayed one, which renews the window.

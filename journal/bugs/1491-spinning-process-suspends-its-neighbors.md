# Bug 1491: a spinning process suspended other aircraft

**Found by** an independent test of shedding on one host, before its release.

**How it showed.** With 30 aircraft of three lanes on a core, one channel's loop of 3 s suspended five other aircraft, in four of four runs.

**Cause.** The watchdog lowers such a process to priority 2, and the thread that detects saturation had priority 1.

**Fix.** That thread has priority 3, and a core whose frames fit [waits 0.8 s](1402-shedding-of-a-fleet-that-fits.md). One repeat suspended nothing, and ran into [bug 1494](1494-spinning-channel-is-not-restarted.md), which the suspension had hidden.

**Test.** `loop_that_the_watchdog_has_lowered_is_no_saturation` in `crates/fleet/src/supervisor/core_shedding.rs`.

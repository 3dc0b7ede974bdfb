# Bug 1493: another real-time program caused shedding

**Found by** an independent test, before the fix of [bug 1402](1402-shedding-of-a-fleet-that-fits.md).

**How it showed.** A loop at real-time priority 5 ran for 2 s on a core with 30 aircraft. In two of three runs five were suspended, and about 370 frames were missed. 8fe79262 missed one.

**Cause.** The loop starved the thread that detects saturation, at priority 3, and the aircraft used over 60% of the core. A suspension helps nobody then, since the loop takes the freed time.

**Fix.** Once an aircraft of the core has flown for half a second, that thread has priority 10, just below the frames. The measured costs cover the case in which frames and services together fill the core, within 1 s.
Before that no cost is known, so the thread keeps priority 3, and such a loop can still suspend aircraft during a start.

With 35 aircraft and that loop, the earlier build suspended aircraft in three of three runs, and missed 492, 718 and 1,496 frames. The fix missed 74, 45 and 321; only the last run had a suspension, before the loop.

**Cost.** If a host withholds so much time that frames and services fill a core which the costs say is not full, nothing is suspended until the frames alone fill it. That case was not measured.

**Test.** `loop_of_another_program_below_the_frames_is_no_saturation` in `crates/fleet/src/supervisor/core_shedding.rs`.

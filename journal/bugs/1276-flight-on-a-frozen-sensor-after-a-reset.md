# After a reset, an aircraft flies on a sensor that is known as frozen (open)

**Found by.** An independent test of the fix of bug 1005. It is no regression of that fix.

**Effect.** One sensor was stuck and flagged. The other two fell silent, returned for 100 ms, and fell silent again. The aircraft then flew on the stuck sample alone, for 245 frames until the run's end. After a return of 600 ms it did not.

**Cause, by reading.** A reset starts the sensor selection anew, and 100 ms has fewer than the 10 changes that flag a sensor again. `run_law` withholds a vote for flagged samples only in the reset's own frame.

**Why it is open.** The fix changes the onboard protocol, which needs a run of 5,000 seeds. It was not tried.

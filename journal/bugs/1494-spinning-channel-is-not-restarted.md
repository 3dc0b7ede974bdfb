# Bug 1494: a spinning channel on a single busy core was not restarted

**Found by** an independent test. 8fe79262 has it too.

**How it showed.** `gerrow run` flew 30 aircraft of three lanes on one core, with a fault `spin` of one channel for 3 s. In two of three runs it had not ended after 20 s.

**Cause.** The watchdog lowers a loop to priority 2, and was to take real-time priority from it a frame later, at an expiry of its CPU timer. The kernel checks that timer only at a tick that hits the thread.
Ticks of 4 ms and frames of 20 ms keep their phase, so on a busy core the same gaps between frames miss every tick. Ten seconds into the loop the channel still had priority 2, took all 9% that the frames left, and starved the supervisor's main thread.

**Fix.** With the first demotion the watchdog sets its precise timer for the second. Three runs then restarted the channel, suspended nothing and missed no frame. It costs nothing in a normal frame.

**Test.** `overrun_loses_realtime_priority_without_a_further_expiry_of_the_cpu_timer` in `crates/runtime/tests/watchdog.rs`.

# Bug 1036: a process that hung while it opened its driver was never restarted

**Found by** an independent test.

**How it showed.** A user's `open_discrete` blocked. After 15 s the fuel actuator was the same process, and a fuel cut was not sent.

**Cause.** The supervisor sees work only from the event loop's first turn on.

**Fix.** While a user's driver opens, a thread ends the process after 10 s. The supervisor's own limits, 3 s blocked and 0.1 s of CPU, would have stopped drivers with a slow handshake that work today.

**Test.** `check_restart_after_hang_in_open` in `tests/user_drivers.rs`.

**Cost.** A driver that needs over 10 s to open never starts.

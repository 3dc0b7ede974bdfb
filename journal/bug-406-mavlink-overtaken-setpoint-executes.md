# Bug 406: an overtaken unsigned setpoint undoes a later one

**Found by** a model that tested the MAVLink fixes. These are cases that the fix of bug 400 missed; all fail on e265c804 too, and none with signing. This bug is **open**, except for the first case.
Script: `mavlink_overtaken_setpoint_executes`.

**Fixed: two delayed setpoints.** The second was compared only with the first, which had been rejected. A rejected setpoint no longer hides the one that overtook it.
Test: `second_overtaken_setpoint_is_no_new_call`.

| Open case | The gateway receives the same frames from | What rejecting them caused |
|---|---|---|
| `--first-frame`: the delayed frame has number 0 | a next run, after the previous one lost its frame 0 | not attempted |
| `--loss`, `--new-link`: over 32 numbers are missing | a counter that many aircraft share | [bug 404](bug-404-mavlink-shared-counter-setpoint-rejected.md), in a similar case |
| a late duplicate precedes the delayed frame (no script) | a next run whose frame 0 is lost | [bug 405](bug-405-mavlink-next-run-setpoint-rejected.md) |

Two more cases may have a fix, which we had no time to attempt:

- `--equal-setpoint`: in 3300 m, 3200 m (delayed), 3300 m, the last frame joins the first call, and `is_successor_of` accepts only a call's first frame.
- `--other-command`: `is_successor_of` does not relate `DO_REPOSITION` to `DO_CHANGE_ALTITUDE`.

# Bug 48: the documented rolling restart entered the safe state

**Found by** a model that tested the operator's procedures. `gerrow status` showed the processes of a stopped machine as healthy, so the
next machine was restarted too soon.

**Cause.** A process that stopped in order told nobody, and was healthy until three heartbeats were missing.

**Fix.** Its last heartbeat says that it stops. The gateway shows it as silent, and publishes that within 10 ms. The protocol does not read
the flag.

The flag alone did not fix the script: the restart and the next `status` took 30 ms, and statuses were published every 100 ms.

**Test.** `process_that_stops_in_order_is_silent_at_once` and `p4_lane_records_its_last_missed_frames_at_its_shutdown`. Scripts:
`rolling_restart_enters_safe_state`.

# Bug 494: a host's restart reports a failing airframe disk as recovered (open)

**Found by** a model that attacked the fix of bug 573.

**How it shows.** The host restarts on a read-only directory. `recovered` is stored, and `disk_failed` follows again.

**Cause.** The flag is in the supervisor's memory, and is set only after 5 s without a successful write.

**Why it is open.** No fix was attempted, for lack of time. Starting with the flag set would raise a false alert at each start, so the lanes need a third state. The earlier lack of any alert was worse.

**Expected failure.** `host_restart_reports_failing_disk_as_recovered`.

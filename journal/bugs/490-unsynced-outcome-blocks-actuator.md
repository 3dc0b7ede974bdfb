# Bug 490: while the airframe's disk fails, each discrete actuator starts only one effect (open)

**Found by** a model that tested the core, with [bug 485](485-disk-fault-drops-fuel-cut.md).

**How it shows.** The airframe's file system is frozen. A fuel cut, an engine restart and a second cut follow at intervals of 3 s. The first two take effect and are `unknown`. The third never does, so the valve stays open. After a restart of the host on that disk, not even the first is sent, since the read of the device's mark waits for a sync; a model that attacked the fixes found that.

**Cause.** The device answers "in progress" until the outcome is synced, and an actuator has one request outstanding at a time. [Bug 150](150-two-hosts-wait-for-replica.md) has the same wait.

**Why it is open.** No fix was built. Reporting the outcome without the sync would acknowledge an effect that a power cut can undo. Otherwise the driver interface needs a status for "done, and not yet durable": an actuator can't tell that from a device
that is still moving.

**Expected failures.** `airframe_disk_fault_drops_fuel_cut --second-cut` and `restart_with_airframe_disk_fault_drops_fuel_cut`.

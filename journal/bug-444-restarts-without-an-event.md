# Bug 444: a restart of the device process or of the gateway has no `restarted` event

**Found by** a model that tested the core under faults. It stays **open**; `airframe_and_gateway_restarts_have_no_event` is expected to fail.

**Cause.** Only the processes on the bus are observed. The safe state after the device process's restart is blamed on the lanes and the controllers.

**What is left to try.** No fix was attempted. The surface's report would need its boot, for the lanes to observe, and the replicas would have to tell their leader theirs.

**A related lead did not repeat:** that 7 of 13 kills on one host gave no event. In four fleets on one host, each of 12 onboard processes was killed, 0 to 1 s apart. Three of them were then killed 26 times each, 0.3 and 1.2 s apart.
All 126 kills had their event.

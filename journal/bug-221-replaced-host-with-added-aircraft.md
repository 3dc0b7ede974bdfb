# Bug 221: every host waits after a machine is replaced and an aircraft added

**Found by** a model that tested the later fixes of the operator's tools. `keygen` reported no move; 3 of 3 runs. 829db40 flies, so the fix
of bug 39 caused it.

**Cause,** from reading. `layout/history.rs` begins a generation without reporting a move, and drops the layouts with fewer aircraft from
the surviving ones, so no host is ready.

**Open.** No fix was tried. Scripts: `replaced_host_with_added_aircraft_never_starts`.

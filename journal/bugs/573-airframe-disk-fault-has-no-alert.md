# Bug 573: a stalled or failing disk of the airframe raised no alert and no event

**Found by** a model that tested the core under disk faults.

**How it showed.** Outcomes waited for a frozen disk, or one that returned EIO. `alert` stayed `none`, and there was no `disk_failed` event.

**Cause.** The device process sends no heartbeat. It only printed a write error, and did not notice a stall.

**Fix.** It sets a flag once no write has succeeded for 5 s since one was queued, and clears it at the next success. The flag goes to the lanes with the surface's reports, and each lane reports it as its own storage condition.
It is in the supervisor's memory, so a restart of the process shows no recovery. A pause of the process doesn't count toward the 5 s. The invariant: no output or outcome depends on the flag.

**Rejected.** A field in `SurfaceReport` would break users' drivers, so `SurfacesDriver` has a method with a default.

**Tests.** `full_airframe_disk_raises_an_alert_and_an_event…` and `stalled_disk_is_reported_to_a_lane…`. The script `airframe_disk_fault_has_no_alert` fails without the fix.

**Cost.** One byte in a report and in a lane's heartbeat, and one atomic load when a lane wakes. Each lane stores its own event. A replica's write errors are still only logged by its host.

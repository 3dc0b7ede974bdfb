# A closed setpoint narrowed the envelope while the controllers' disks were full

**Found by** a model that tested the fixes of the commands. It came with [the wait for a controller's sync](250-confirmation-before-sync.md).

**How it showed.** An altitude of 9,000 m expired and the surface closed it, but no controller could store that. An airspeed that was valid at the flown altitude was then refused (`closed_setpoint_narrows_envelope`).

**Cause.** The envelope counted a rejected setpoint until its state was final.

**Fix.** It counts only until its device has closed it.

**Not changed.** A controller's failing disk is a stored event, and raises no alert.

**Test.** `closed_setpoint_that_no_controller_can_store_does_not_narrow_the_envelope`.

**Cost.** None.

# Bug 1481: an old controller with new channels missed frames

**Found by** an independent test of an upgrade from 8fe79262.

**How it showed.** With the other controller's host down, 1% loss and hops of 2 ms, the aircraft missed 31 to 35 of 1,500 frames. With either build alone it missed 4 to 9, and with hops under 0.5 ms none.

**Cause, by reading.** New channels sent two of the three votes [to the background socket](../decisions/triggers.md), for which an old controller does not wake.

**Fix.** While the lanes don't report deliveries of both controllers, every vote goes to the prompt socket.

**Test.** `only_controller_needs_no_background_datagram`. The upgrade from 8fe79262 was not flown again.

**Cost.** The only controller wakes for each vote.

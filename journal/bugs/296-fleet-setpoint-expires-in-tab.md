# Bug 296: a console setpoint for 400 aircraft expired in the tab

**Found by** a model that tested the console on three cores. Of 400 commands, 35 to 151 reached the gateway after their 10 s, with no fault. 829db40 was worse.

**Cause.** Each attempt and each reply wrote the whole list to the tab's storage, and each animation frame rendered it. Only three requests are in flight, and they waited for both.

**Fix.** A setpoint's outcome is stored at the next poll or when the page ends; a new command, a rejection and a non-repeatable command are still stored at once. The count of attempts needs no write, since a reloaded page
vouches for no ID. A rendering is followed by a pause of four times its length, up to 1 s.

**Test.** `test_setpoint_to_many_aircraft_is_not_stored_for_each_reply` (301 writes before). The pause has no test but the script, `fleet_setpoint_expires_in_tab`, which depends on the machine's speed.

**Cost.** A busy page shows an outcome up to 1 s later.

# Bug 465: a removed aircraft's alert stayed in the console

**Found by** a model that tested the clients.

**How it showed.** In an open page it could not be acknowledged, and it hid a later alert (`removed_aircraft_alert_hides_live_alert`).

**Cause.** The page deleted only the alerts of the aircraft that the gateway listed.

**Fix.** It keeps only the listed alerts.

**Test.** `test_alert_of_a_removed_aircraft_disappears`.

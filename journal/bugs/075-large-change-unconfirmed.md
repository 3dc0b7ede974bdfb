# Bug 75: a change of 1,800 m needed no confirmation

**Found by** a model that tested the console. From 3,000 m, 3,900 and then 2,100 were sent during a pause of the gateway.

**Cause.** The change was measured from the last polled setpoint alone.

**Fix.** It is measured from that and from the tab's open and just executed setpoints, and the largest counts.

**Test.** In `integrations/browser/test_retries.py`, `test_change_from_an_open_setpoint_is_confirmed`. Scripts: `large_change_unconfirmed`.

# Bug 77: an ended alert hid a live one

**Found by** a model that tested the console. The bar showed "now ended" while another aircraft was in the safe state.

**Cause.** The collapsed bar showed the oldest alert, so that no button would move.

**Fix.** It shows the oldest that has not ended. Acknowledge is ignored for 1 s after one alert has displaced another.

Holding the order under the pointer was rejected: the pointer rests there after each acknowledgement.

**Test.** `test_alert_that_has_ended_does_not_hide_a_live_one`. Scripts: `old_alert_on_top`.

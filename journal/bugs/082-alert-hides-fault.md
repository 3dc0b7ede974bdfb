# An alert hid a new fault, or lost an earlier one

**Found by** models that tested the console and the clients.

**How it showed.** After an acknowledgement, a second dead actuator raised no alert if a warning had ended meanwhile (`acknowledged_alert_hides_new_fault`). A second fault erased the
unacknowledged alert of a safe state (`alert_loses_safe_state`).

**Cause.** The latch compared the numbers of reasons, and a new alert overwrote the aircraft's only one.

**Fix.** It compares the reasons themselves. A critical reason that ends and returns under an acknowledged alert is new too, which a comparison with the alert's own reasons misses.
An alert that replaces an unacknowledged one takes over its other reasons, each once and with its time, up to 32. A list of alerts for each aircraft would say the same, but changes
the API, the stored value and the console, and needs one acknowledgement for each.

**Tests.** `acknowledged_alert_hides_no_fault_that_takes_the_place_of_another_or_returns` and `alert_keeps_the_reasons_and_the_time_of_the_unacknowledged_one_that_it_replaces`.

**Cost.** While an aircraft is critical, a warning with a new text raises the alert again, also one that replaces another warning.

# Bug 951: a browser test entered the safe state before its setpoint was stored

**Found by** repeats beside other load. It is a bug of the test, `test_past_restart_and_safe_state_are_found_after_a_gateway_restart`.

**How it showed.** The view of the past safe state showed "setpoint 90°", and the test expected 130°.

**Cause.** After its command, the test waited for 5 stored telemetry points. If the browser had taken 5 s to start, they existed already, and the safe state began before any point had the new setpoint.

**Fix.** It also waits until the last two points have the setpoint. With 7 s inserted after the page's load, the old test failed 2 of 2 times and the new one passed 2 of 2.

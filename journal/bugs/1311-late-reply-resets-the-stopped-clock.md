# Bug 1311: a late reply reset the clock that a browser test had stopped

**Found by** reading. It is a bug of the test, `test_reload_extends_only_setpoints_without_an_attempt`.

**How it showed.** No setpoint was extended, where the test expected 9: in 3 of 12 runs that delayed one reply of `/v1/gateway` by 0 to 132 ms.

**Cause.** `stop_clock` held only the later requests for the gateway's clock. After the reload one was still in flight, and its reply undid the test's advance of the clock.

**Fix.** `stop_clock` waits until it holds a request, which the page sends only after it has handled the previous reply. The same 12 runs then passed.

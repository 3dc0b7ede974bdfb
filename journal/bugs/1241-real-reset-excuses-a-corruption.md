# Bug 1241: a real safe state excused a corruption of the recorded flight

**Found by** pausing the tests' processes for 50 to 200 ms. It is a bug of promise_check/test_recorded_flight.py.

**How it showed.** `miss_frames` did not violate `P5.safe_state` in 4 of 7 such flights, and `restart_without_reset` in 1.

**Cause.** Both expect an output without a reset, at fixed indexes. A real safe state among those frames supplies one.
By reading, three more tests fail if the frame of the first setpoint, or the one before output 200, was missed.
`hold_safe_output` needs 25 requests in a row with no missed frame. It failed once with the pauses, and once on busy cores.

**Fix.** The first two clear the resets in their frames, and the others select frames that have outputs. The stored flights then passed.

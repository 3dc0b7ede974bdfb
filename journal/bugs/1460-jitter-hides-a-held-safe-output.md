# Bug 1460: jitter hid a corruption of the recorded flight

**Found by** repeating the tests on busy cores. It is a bug of promise_check/test_recorded_flight.py.

**How it showed.** `hold_safe_output` did not violate `P5.safe_output` in one flight, which had missed no frame.

**Cause.** The clause needs 25 requests in a row that each follow 8 outputs within 8 frames. The corruption kept the real requests' times.
They were 3.5 ms into the frame and the outputs 0.6 to 11 ms, so many windows held 7 outputs, and the longest run was 21. 8fe79262 has similar jitter.

**Fix.** The corruption puts each request directly after an output. The clause is unchanged. The stored flight and three others then each gave a run of 93.

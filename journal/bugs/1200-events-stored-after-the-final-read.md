# 1200: The promise check misses events that are stored after its final read

A race in the test. The product is unchanged.

- **Found by** repeats of `test_flight_without_faults_violates_no_clause` on busy cores: 1 of 8 failed with `api.events`. The campaigns use the same clause.
- **Cause.** A stall caused 0.45 s of safe output just before the final read of the events. An event is stored about 2 s after it happens, so the read had none. By reading, it could also fall between the two events of a safe state.
- **Fix.** The clause also counts the events that the streams deliver in the 3 s after that read, and ignores a safe output that begins after it.
  Two corruptions assumed that the flight had no real safe state or alert, and failed in 1 of 5 repeats with injected stalls. They now remove those first, and pass on that flight.
- **Test.** `test_safe_state_can_be_stored_after_the_final_read` fails with the old clause. The new corruption `leave_safe_state_open` shows that a missing end still counts.

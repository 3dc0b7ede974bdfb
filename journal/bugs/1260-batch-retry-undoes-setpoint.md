# The retry of a dated batch undoes a later setpoint of that batch

**Found by.** An independent test of the first fix of [bug 933](933-batch-retry-undoes-fuel-cut.md).

**Effect.** The headings 10, 20 and 361 got 429, 200 and 400. The retry of the batch executed 10 after 20.

**Cause.** A command named only the last later one that replaces it, and that one was not stored.

**Fix.** The overtaken IDs of bug 933 also cover setpoints with the same `issued_at_ms`. Naming every later replacement was rejected: a batch of 8,192 would need 33 million look-ups.

**Cost.** As for bug 933. Beyond 256 overtaken setpoints, only the last replacement protects.

**Tests.** `test_retry_of_a_batch_does_not_undo_a_setpoint_that_an_invalid_one_follows` and `command_names_the_earlier_failed_ones_that_it_replaces`.

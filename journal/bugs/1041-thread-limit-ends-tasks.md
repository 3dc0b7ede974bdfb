# A start near the limit of threads ended the telemetry for good

An independent test restarted a gateway under a rising `RLIMIT_NPROC`. With nine free threads it served requests, and stored no telemetry, also after the limit was lifted. The task that synchronizes the operators had panicked too.

**Cause.** When Tokio can't start a blocking thread, it queues the work if its pool has a thread, and otherwise panics.

**Fix.** The start creates one such thread, or fails and is repeated. The telemetry's work in each second keeps it from expiring.

**Cost.** None.

**Test.** `test_telemetry_is_stored_after_a_start_at_the_limit_of_threads`.

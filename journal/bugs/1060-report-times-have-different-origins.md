# Bug 1060: the report's times have different origins

**Found by** an independent test of b92710e: one pause was listed at 22.5 s and at 4.6 s.

**Cause.** Under `up` and `host`, each aircraft counted frames from its own first output, and the report showed them on one axis.

**Fix.** All count elapsed time from `start_time_unix_s`, which the report shows as "recorded from".

**Test.** `times_of_all_aircraft_of_a_service_count_from_the_start_of_the_record`.

# Bug 921: a suspension has no recorded end, and `check` reports a false P5

**Found by** repeating `test_stalled_disk_violates_only_the_record` on overloaded cores. One of 59 records had "the gateway signed a command while two channels were stopped", at the fleet's shutdown.

**Cause.** A supervisor resumes its suspended processes to stop them, and did not record that. We infer that their last heartbeats let the gateway sign. After a kill of the supervisor, a suspension likewise lasted to the end of the record.

**Wrong guess.** That the hosts were misaligned. The events were in their true order.

**Fix.** The supervisor records the ends before a stop, and the checker ends a suspension when its host goes down.

**Test.** `p5_suspension_ends_with_its_host`. The supervisor's part has none, since it needs an overloaded host.

# Bug 305: a MAVLink fuel cut was rejected at one replica and executed at another

**Found by** a model that tested the fix of [bug 210](210-copy-on-slower-link.md), which caused it. A re-armed cut on three links got `TEMPORARILY_REJECTED`
and then `ACCEPTED`.

**Cause.** The first replica rejected a frame that it should have taken as new ([bug 306](306-command-after-replica-change.md)). The replica
that had taken the re-arm then started a call for the copy, with no check for a duplicate.

**Fix.** That check is skipped only if a cut from before the re-arm has the frame's sequence number.

**Test.** `copy_of_a_rejected_fuel_cut_does_not_execute_and_its_retry_does`. Script: `mavlink_fuel_cut_rejected_but_executed`.

**Cost.** A new run that sends the very frame that one replica has just rejected must reach that replica, or wait for up to 5 s.

**Failed attempts.** Considering only the latest duplicate, or only the earlier cuts of the frame's own link, let rejected late copies of the
first cut block the next cut and its retry (simulation seeds 2831 and 10005). So a cut that repeats the first one's sequence number can still be
rejected at one replica and execute at the re-arm's.

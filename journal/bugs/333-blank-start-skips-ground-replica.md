# Bug 333: a start on an empty disk skipped the ground replica

**Found by** a model that tested the operator's tools. It was a regression of the attempt at [bug 150](150-two-hosts-wait-for-replica.md), and no release had it.

**How it showed.** As [bug 262](262-late-ground-replica.md), but the second onboard host started 12 s after the airframe's, and the gateway's 5 s later. The acknowledged release and fuel cut were undone, and then repeated.

**Cause.** The wait for the ground replicas applied only to a start that found a flight. This one began a new session, and yielded to the stale onboard replica as soon as that replied.

**Fix.** The ground replicas are [removed](331-ground-replica-is-skipped.md). That entry has the cost, and what is left for the unacknowledged effects.

**Test.** The script `blank_start_skips_ground_replica`, which fails without the fix.

# The archive deleted an incident on the other hosts

A tester found it on real processes. With five hosts and `--max-archive-mib`, the archive kept a lost command only on the gateway's host. `gerrow explain` showed neither its binding nor its delivery.

**Cause.** `has_incident` reads only the host's own segments, and only the gateway records the state `lost`.

**Fix.** None yet.

**Test.** `test_archive_keeps_the_timeline_of_a_lost_command` is an expected failure.

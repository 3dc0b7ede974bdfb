# The archive deleted an incident on the other hosts

A tester found it on real processes. With five hosts and `--max-archive-mib`, the archive kept a lost command only on the gateway's host. `gerrow explain` showed neither its binding nor its delivery.

**Cause.** `has_incident` reads only the host's own segments, and only the gateway records the state `lost`.

**Fix.** At each pass, a host reads its new blocks, and leaves an empty file in the archive for each second with an incident. That includes the current segment, since a gateway's can take days to fill.
A host keeps each part that covers such a time of any host, and the part before it.

**Cost.** With an archive, the supervisor decodes its whole record once; that was not timed. Hosts with separate archives still keep only their own incidents, and the manual says so.

**Test.** `test_archive_keeps_the_timeline_of_a_lost_command`, which failed before.

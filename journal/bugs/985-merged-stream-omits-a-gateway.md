# A merged stream omitted the commands of a gateway that was unreachable at its start

An independent test opened the stream during an outage of gateway 1, and resumed it after a release there. It got `ready` and no release.

**Cause.** An empty element of the merged ID meant both "start now" and "never reached".

**Fix.** A gateway that is unreachable at the start gets the position 0, so its part is replayed when it returns.

**Cost.** That replay has the gateway's whole history.

**Test.** `test_stream_that_starts_in_an_outage_misses_no_command`.

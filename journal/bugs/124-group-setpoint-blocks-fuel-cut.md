# Bug 124: a setpoint for the fleet held a fuel cut until it expired

**Found by** a model that tested the clients and connectors. It took 400 aircraft, or 60 on a slow link.

**Cause.** The cut waits behind its aircraft's setpoint, which waited among the 400 requests and their polls.

**Fix.** A free slot goes first to an aircraft with an open non-repeatable command, and to a submission before a poll.

**Test.** In `integrations/browser/test_retries.py`, `test_fuel_cut_does_not_wait_for_a_setpoint_to_the_whole_fleet`. Scripts:
`group_setpoint_blocks_fuel_cut`.

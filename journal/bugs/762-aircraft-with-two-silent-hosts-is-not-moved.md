# Bug 762: an aircraft with two silent hosts is not moved (open)

**Found by.** It was listed as a known issue, without its finder.

**How it shows.** Two hosts of an aircraft are overloaded, or one is lost while another is starved. The aircraft stays in the safe state although spare hosts exist.

**Cause.** A [move](../../docs/internals/move.md#invariants) needs every other process healthy, and every host that stays must report the current version. The balancer also skips suspended aircraft.

**The attempt.** Dropping the condition on the other processes' health for moves was not enough: with two silent hosts the aircraft still did not regain a channel. By the code, the step also waits for the silent host's report.
Dropping that too was not tried. A successor starts on an empty disk, so two such steps could replace both controllers and their logs. A fix needs a rule for which slots may move together, and a model check.

**Test.** `aircraft_leaves_one_of_two_silent_hosts` in `crates/changes/src/tests/balancing.rs` is an expected failure.

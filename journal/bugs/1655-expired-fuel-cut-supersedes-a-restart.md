# An expired fuel cut gets a held engine restart refused

**Found by.** An independent test of the fix of [bug 1521](1521-held-restart-undoes-a-later-fuel-cut.md), which caused it.

**Trigger.** The leader holds an undated engine restart, and a fuel cut arrives that was issued a minute earlier and has expired.

**Effect.** The cut is `refused`. So is the restart, with the false reason that a command which was issued later has replaced it.

**Cause.** `store_overtaken_ids` (`crates/gateway-core/src/leader/overtaken_ids.rs`) compares only the arrival times, also if the cut's `issued_at_ms` precedes the restart's arrival.

**Fix.** A fuel cut that arrives after its time to live supersedes no held request.

**Test.** `system-tests/commands/test_superseded_restarts.py`.

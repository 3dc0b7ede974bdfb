# A repeated ID in a batch gets another command refused

**Found by.** A tester.

**Trigger.** A batch has the headings A, B and A again, with the same ID for both A and one `issued_at_ms`.

**Effect.** B is `refused` as replaced by a later command, which does not exist. The aircraft flies A, which executed before B was submitted. Without the trigger: A and B both execute.

**Cause.** `link_successors` in `crates/gateway/src/http/batch.rs` takes the second A for B's replacement, and `is_replacement_stored` finds the row of the first.

**Fix.** Only the first command with an ID counts as a replacement.

**Test.** `system-tests/commands/test_held_requests.py`, which failed before the fix.

# An engine restart at the end of a long batch undoes a later fuel cut (open)

**Found by.** An independent test of the fix of [bug 1521](1521-held-restart-undoes-a-later-fuel-cut.md).

**Trigger.** A batch has more commands for one aircraft than one message to the leader carries, at most 512. An undated restart is behind those, one of them is held, and another client's fuel cut passes.

**Effect.** The restart executes after the cut. Behind 100 commands it is `refused`.

**Cause.** The rest of the batch waits in `submit_queue` (`crates/gateway/src/http/batch.rs`), where the leader's `iter_earlier_submissions` doesn't see it.

**Test.** `system-tests/commands/test_superseded_restarts.py`.

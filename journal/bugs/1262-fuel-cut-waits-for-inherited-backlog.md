# After a gateway's restart, a fuel cut waits for an inherited backlog

**Found by.** An independent test. b92710e does not have it: there the same cut executes in 0.13 s.

**Effect.** With both controllers paused, 4,500 non-repeatable commands are signed, expire and are closed by their devices. The gateway restarts, and the controllers resume. A new fuel cut stays `queued` for 10 s, and is `refused`.

**Cause, by reading.** A closure is not journaled, so each inherited command is unanswered again. `may_evict_outcome` forbids a signature until all but the actuator's last 64 are answered, and one inquiry is sent each 5 ms.

**Fix.** A rejected command with 64 signed successors counts as the next to be signed: the earlier boot had its answer, or would not have signed those. Its inquiry joins the queue of the answered ones.
On real processes, the same cut then executed in 0.06 s (one run).

**Limit and cost.** After 64 further commands of that actuator, a backlog that is still unanswered blocks it as before.

**Regression, open.** An independent test showed that one inherited command which executes, and 64 new ones, evict the backlog's closures: 218 of 1,290 setpoints, or 562 releases, stayed `unknown` for good. No effect was repeated.
Subtracting the inherited executable commands from the 64 signatures settled the releases and not the setpoints (one run), so it was not merged. The fix is kept, since a refused fuel cut is worse than an unknown outcome of an expired command.

Marking those commands as answered is not enough: 64 new executions would then evict their closures, and they would stay `unknown` for good, as in [bug 139](139-closure-backlog-leaves-unknown.md).

**Test.** `fuel_cut_does_not_wait_for_inherited_commands_that_were_closed_long_ago`, which failed before the fix.

The change passed the model check, the seeds 9200000 to 9204999 and the fixed seeds.

`inherited_backlog_blocks_no_number_of_new_commands` is the expected failure for the limit. A fix would journal each closure, which changes the stored rows; that was not tried.

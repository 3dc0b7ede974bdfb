# Bug 580: a restarted replica ignores `is_new_id` (open)

**Found by** the promise check's `overlapping` campaign on 9fb66d4, once in 54,434 IDs, as `api.gap`. A model traced it.

One replica restarted for its damaged journal while the other two ran. A fuel cut with `is_new_id` reached it 0.35 s later, waited for its copy of the journal, and got 503, since the valve had an older gap. Nothing was stored or executed.

**Cause.** `GroupView::change_leader` dates an epoch by the time at which this replica learns of it. After a restart it so takes the group's old epoch for a new one, and `may_have_forgotten` holds for every request that was issued before.
That rule is the same in 7030836.

**No fix was tried.** The leader would have to send its epoch's age. An age that is too high lets a delayed first attempt execute again (bug 25), and there was no time left to test such a change of the replicas' protocol.

**Expected failure.** `restarted_replica_keeps_is_new_id_in_the_epoch_of_its_peers`. It shows the rule alone; no script repeats the campaign's case.

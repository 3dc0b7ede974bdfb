# Bug 1645: an earlier build's leader can't read an implied task

**Found by** a tester, who tried to break the fix of bug 974, which caused it.

**Trigger.** A fleet that has ever removed a host is upgraded one replica at a time, while an aircraft is off. An upgraded replica leads, and then an earlier one.

**Effect.** While that one leads, changes of the fleet are suspended.

**Cause.** `add_implied_tasks` stores `FollowRevocations` without any submitted change, and the task stays while the aircraft is unreachable.

**Fix.** The journal never gets that task or its open step, since each coordinator derives them again. After a failover, a change can therefore complete before its revocations have reached the hosts.

**Test.** `journal_has_no_task_for_the_revocations`.

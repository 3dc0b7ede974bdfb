# Bug 1645: an earlier build's leader can't read an implied task (open)

**Found by** a tester, who tried to break the fix of bug 974, which caused it.

**Trigger.** A fleet that has ever removed a host is upgraded one replica at a time, while an aircraft is off. An upgraded replica leads, and then an earlier one.

**Effect.** While that one leads, changes of the fleet are suspended.

**Cause.** `add_implied_tasks` stores `FollowRevocations` without any submitted change, and the task stays while the aircraft is unreachable.

**Test.** None, since it needs a build with live changes from before that fix, which `system-tests/build-releases` does not provide.

# Two defects of the fix of bug 1018 (bugs 941 and 942)

An independent test read that fix, and found both.

**941.** A gateway that was stopped while it fetched an outage's observations stored six old safe states with a false cause. The stop also overrode the wait for the controllers' backlog. Now it does that only if a process of the aircraft has
announced its own stop; otherwise the next leader fetches everything. Test: `stop_during_the_fetch_of_a_backlog_leaves_the_observations_to_the_next_leader`.

**942.** When three replicas stopped together, the followers had exited before the leader proposed the events. They were lost if the former leader started last. A follower that has a leader now runs for another 0.4 s.
Test: `test_orderly_stop_stores_the_events_of_a_recent_safe_state[replicated]`.

**Cost.** Those 0.4 s. The events are still lost if both followers stop earlier than that, and the aircraft stops too.

# A restored inventory contradicts the current fleet (1290 to 1292)

An independent test found all three, after the restore of an earlier backup.

**1290.** A host that had been removed and renewed was listed twice. `gerrow drain` found the old entry, moved nothing, and exited with 0.
A host that the coordinator learns from a configuration now marks each earlier one of its name as removed. A renewed host that runs nothing is not learned that way.
Still open, by a second independent test: if the earlier index is learned last, from a retired aircraft's configuration, both stay active.
The test is `host_that_was_renewed_since_the_backup_replaces_its_earlier_entry`.

**1291.** Gateway 0 refused every fleet file, since gateway 1 had added and retired an aircraft beyond its count. A gateway other than the last now raises its count first.
The last one still refuses, because it would otherwise retire, unchecked, an aircraft that may fly. By reading, it is stuck in the same way if it had transferred that aircraft.
The test is `restored_gateway_accepts_the_retirement_of_an_aircraft_that_a_later_gateway_has_added`.

**1292, open.** If two replicas of another gateway have been replaced, every `apply` is refused, since a change replaces one at a time. Commands still work.
Only the owner needs that rule. But the other gateways would have to guess its replicas' order and version, which decide what the hosts accept, so they should fetch them from the owner.

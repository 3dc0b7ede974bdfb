# A restored inventory contradicts the current fleet (1290 to 1292)

An independent test found all three, after the restore of an earlier backup. The tests are in `crates/changes/src/tests/`.

**1290.** A host that had been removed and renewed was listed twice. `gerrow drain` found the old entry, moved nothing, and exited with 0.
The first fix marked the earlier entries of a name as removed when a configuration named a later one. It missed the other order, and a renewed host that runs nothing.
Now only the highest index of a name stays, in any order. An unused host that answers with a higher index of its own name is removed too, so `drain` refuses that name until `apply` has added it.
Tests: `host_that_was_renewed_since_the_backup_replaces_its_earlier_entry`, `earlier_index_of_a_renewed_host_is_removed_if_it_is_learned_last` and `unused_host_that_answers_with_a_renewed_key_file_is_removed`.

**1291.** Gateway 0 refused every fleet file, since gateway 1 had added and retired an aircraft beyond its count. A gateway other than the last now raises its count first.
The last one must not, because it would retire, unchecked, an aircraft that may fly. It stayed stuck if it had transferred that aircraft, since the hosts report only a gateway's own.
Its survey now also asks for the first number beyond its count, adopts what it gets, and repeats that with the next number. That costs one more exchange with each host for each such aircraft.
Tests: `restored_gateway_accepts_the_retirement_of_an_aircraft_that_a_later_gateway_has_added` and `last_gateway_accepts_the_retirement_of_aircraft_that_it_had_added_and_transferred`.

**1292.** If two replicas of another gateway had been replaced, every `apply` was refused, since a change replaces one at a time.
Now only the owner applies that rule, and `apply` changes nothing unless every gateway accepts the plan. The others take the fleet file's hosts without raising their version, so the owner's order of the replicas outranks theirs.
Test: `only_the_owner_refuses_the_replacement_of_two_replicas`.

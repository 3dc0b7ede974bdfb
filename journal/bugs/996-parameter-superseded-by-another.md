# A deferred `PARAM_SET` was refused because of another parameter's change

In an independent test, three stations each set a different parameter, 8 ms apart. In 5 of 10 rounds, one change was refused as replaced.

**Cause.** Since the fix of bug 986, deferred frames reach the leader in any order. Each became a command for the whole setting, with its arrival as the issue time, so a later frame superseded an earlier one for any field.

**Fix.** The leader remembers the field and the arrival of each change. If only changes of other fields have overtaken one, it gets the latest of their issue times. Its time to live shrinks by as much, so it expires no later.

**Rejected.** With the current time as the issue time, a delayed frame would overwrite a newer value of its own field.

**Limit.** A new leader does not know the fields of its predecessor's commands, so these still supersede an earlier frame. The README lists that as bug 995, and `change_of_another_field_at_the_previous_leader_does_not_supersede` is its expected failure.

**Tests.** `test_deferred_change_is_not_superseded_by_that_of_another_parameter`, and those in `parameter_order.rs`.

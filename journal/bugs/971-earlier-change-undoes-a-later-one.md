# A waiting change undoes a later one that has completed

An independent test found it. `gerrow park` waited for a host that was off, and `park --undo` then completed at once. When the host returned, the flying aircraft became parked, and `apply` retired it without `--in-flight`.

**Cause.** The planner compares a goal with the configuration, and not with the queued tasks. By reading, `drain --undo` and a deployment of the current release had the same defect.

**Fix.** Those three are refused while an opposed task is queued, with the ID to cancel. Dropping the task instead would silently cancel another operator's change.

The first fix refused a deployment only if it had nothing to do. A second independent test showed that two accepted ones redirect the aircraft in turn, 22 times a second and for good. Now any other release is refused.

**Cost.** One more command for the operator.

**Test.** `change_is_refused_while_an_earlier_one_waits_to_undo_it`, and its sibling for deployments.

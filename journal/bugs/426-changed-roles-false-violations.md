# Bug 426: `check` reported false violations after a change that kept the number of hosts, or returned to it

**Found by** a model that tested the fix of [bug 418](418-replaced-host-false-violations.md). No flight had a fault.

**Cause.** That fix told flights apart by their numbers of hosts alone, and assumed that a fleet only grows.

**Fix.** Flights are ordered by time. One ends when the placement changes, or when a host begins a new record. Each share of an earlier flight that no directory has is a gap until the next flight.

**Failed attempt.** A first version took a share for present if any record had its placement and index. It passed the script, and failed on two of four records of random changes.
In the one that was examined, a later flight had the same placement on other machines.

**Tests.** `retired_hosts_share_is_a_gap_if_another_host_takes_its_index_in_a_fleet_of_equal_size`. Script: `changed_roles_false_violations`, with `--regrow` and `--second-airframe`.
`--five-to-airframe` gave one P4 violation in 2 of 8 runs before the fix and in 0 of 3 after it. Its cause is not confirmed.

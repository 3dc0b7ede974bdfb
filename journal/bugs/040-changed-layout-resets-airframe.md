# Adding hosts refills the hold and reopens a cut valve

**Found by** a model that tested the operator's procedures.

**How it showed.** After a change from 6 to 12 hosts, or from `up` to five, some airframes had a new `session`, a full hold and an open valve.

**Cause.** A starting airframe asks only the hosts of the new placement. None of them had its checkpoint, so it started anew.

**Fix and cost.** Those of [the blank memories](039-changed-layout-starts-blank.md). A checkpoint survives a change only if a majority of its new
hosts had a copy. Otherwise `gerrow move-data` gives all of them the newest.

**Tests.** `host_that_has_flown_refuses_a_layout_that_strands_data`, and `reproductions/operations/documented_fleet_change.py`, which compares `session`,
`release_count` and `is_fuel_cut` at the physics, also with `--from-up`.

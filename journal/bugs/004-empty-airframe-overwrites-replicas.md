# Bug 4: an empty airframe that started first overwrote its replicas

**Found by** a model that tested flight. It started 12 s before the other hosts, began a new session, and replaced three intact replicas.

**Cause.** The recovery gave up after 10 s without any reply, and a replica took any checkpoint.

**Fix.** In [the replication](001-release-repeats-after-stale-replica.md), a start without local proof waits, with no timeout, until the hosts
that have replied could fly the aircraft. It then waits 1.5 s for the others, so a first start works with a host away. A replica is read before it is
replaced. A session that began on empty replies yields to a late replica's, and takes its hold and valve.

The airframe's host logs a warning then. It raises no alert at the gateway, to which the device process has no link.

**Test.** `empty_airframe_waits_for_replicas_that_start_late_or_yields_to_them`, `p2_late_replica_adds_its_effects_to_those_since_a_stale_start`,
`first_start_flies_with_any_one_host_away`. Script: `late_hosts_reset_airframe`.

**Cost.** Until a majority of the channels' and the lanes' hosts has answered, a single gateway shows a refusal as `unknown`, since it can't reach the
device.

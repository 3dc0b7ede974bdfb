# Bug 2: a restart from stale replicas undid acknowledged commands

**Found by** a model that checked the clients' history, and another that tested flight. After a cut and a lost disk the valve was open again, or an
older heading was flown, with no alert.

**Cause.** An effect was confirmed after the local sync alone. A majority of unacknowledged replicas made the surface claim every epoch, so it refused
the lanes' seed and the gateway restored nothing.

**Fix.** That of [the replication](001-release-repeats-after-stale-replica.md). An effect's outcome waits for a write quorum's sync. A setpoint's
doesn't, since a start without proof says which epochs it has forgotten and the gateway restores it.

**Test.** `p2_acknowledged_effects_survive_a_power_cut_of_every_host_and_the_loss_of_any_one_disk`,
`p2_effect_needs_the_replicas_of_the_channels_or_of_the_lanes`, and the table in `recovery.rs`. Scripts: `acknowledged_effect_undone`,
`stale_replica_loses_setpoint`.

**Cost.** An airframe that reaches no write quorum starts no effect.

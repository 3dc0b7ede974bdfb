# Bug 5: a power cut reopened an acknowledged fuel cut

**Found by** a model that tested flight. The power was cut 3 s after the acknowledgement.

**Cause.** The synced checkpoint had the effect as unconfirmed, and the confirmation was written without a sync. The next start sent the effect again
with a past deadline, a new model failed it, and the valve went back.

**Fix.** The one sync of an effect now follows its confirmation. Until then the device answers "in progress", also for outcomes that a start has
inherited.

A lead about a failed fsync was right too, by reading: the writer chose its slot from the page cache, so after a failure it overwrote the only synced
checkpoint, and it skipped the directory's sync. It now remembers both. A checkpoint without read permission is an error, and no longer renamed as
damaged.

**Test.** `p2_acknowledged_effects_survive_a_power_cut_of_every_host_and_the_loss_of_any_one_disk`,
`p2_confirmation_needs_the_physics_and_then_a_sync_also_after_a_kill`,
`write_after_a_failed_sync_spares_the_last_synced_slot_and_syncs_the_directory`. Script: `power_cut_undoes_fuel_cut`.

**Cost.** The sync no longer overlaps the round trip to external physics.

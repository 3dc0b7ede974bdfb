# Bug 372: a failed effect's number was reused

**Found by** a model that tested the airframe.

**How it showed.** The physics failed an effect, and the only onboard host lost power before its sync. The next release took place, and was `failed`.

**Cause.** The restarted airframe gave the next effect the same number, which the server still repeated in `failed_effect`. That needs no `applied_effects`, so adopting its `effect_count` alone would have left other servers affected.

**Fix.** A boot's first accepted reply raises `effect_count` to its `failed_effect`, unless an effect is in progress. No effect starts before that reply, so each has a higher number.
Raising it at every reply broke `p3_effect_starts_only_in_time…`, whose server names a failure in advance.

**Tests.** `p2_number_of_a_failed_effect_is_not_reused_after_a_power_cut`, with and without the key, and the seeded `p2_levels_keep_every_stored_effect…`. Script: `failed_effect_number_is_reused`.

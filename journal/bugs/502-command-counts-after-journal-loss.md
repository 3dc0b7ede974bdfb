# Bug 502: `commands_total` falls after a restore or the loss of the journal

**Found by** a model that tested the fixes, with [a load on one gateway](../measurements/single-gateway-load.md).

**How it shows.** After three replicas had started on stale disks, the count of `bound` fell from 223 to 136. The final states' counts return with the fetch, which Prometheus takes for new commands.

**Cause.** Only the journal has the counts, and a fetched command lacks [its intermediate stages](112-fetched-commands-lose-their-origin.md).

**Failed attempt.** Omitting the counts while an aircraft has a gap hid them after an ordinary restart with one paused process, which `safe_state_shows_current_values…` forbids. The count of `sent` still fell after the fetch.

**Fix.** No journal can know the counts that it has lost, so they start again at 0 with each new lineage, and carry that time. A fetched command's stages are not counted.
The cost is that an orderly restart of a single gateway, or a reboot, also resets them.

**Test.** `command_counts_start_at_0_after_the_loss_of_the_journal`.

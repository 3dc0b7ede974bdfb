# Bug 502: `commands_total` falls after a restore or the loss of the journal (open)

**Found by** a model that tested the fixes, with [a load on one gateway](single-gateway-load.md).

**How it shows.** After three replicas had started on stale disks, the count of `bound` fell from 223 to 136. The final states' counts return with the fetch, which Prometheus takes for new commands.

**Cause.** Only the journal has the counts, and a fetched command lacks [its intermediate stages](bug-112-fetched-commands-lose-their-origin.md).

**Failed attempt.** Omitting the counts while an aircraft has a gap hid them after an ordinary restart with one paused process, which `safe_state_shows_current_values…` forbids. The count of `sent` still fell after the fetch.

**Expected failure.** `command_counts_survive_the_loss_of_the_journal`.

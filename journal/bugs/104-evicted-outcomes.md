# A command stayed `unknown` once its device had executed many more (partly fixed)

**Found by** the project's own campaigns, and listed by a model that read the journal. This entry is the gateway's part.

**Cause.** A device remembers its last executions only, and the gateway went on signing while an outcome was unread. It also stopped asking the controllers.

**Fix.** [No setpoint is signed](139-closure-backlog-leaves-unknown.md) while it could evict an unread outcome, and [the controllers are asked](033-unknown-despite-receipt.md)
for as long as a command is `unknown`. Those entries have the tests and the costs.

**What stays.** A discrete actuator's commands are not held in this way. For its device to forget an outcome, the gateway and both controllers must miss the receipt, and every
inquiry must be lost while 16 more of its commands execute. Holding them would then refuse a fuel cut to protect an older one's report, which is the worse failure. A lost receipt
together with a lost device memory leaves no evidence at all, so `unknown` is the right answer.

**Why neither has a fix.** After a power cut of every host, a command that never reached its device leaves the same disks as one that executed after the last sync, or before a restore of those disks. A denial is wrong in
the second. And a device's memory is finite: with enough restarts and later executions, two histories that differ in one old command's outcome leave the same checkpoint. A larger one only raises the counts.

**Expected failures.** `p2_execution_without_a_receipt_outlives_three_more_restarts_and_64_executions`, `p2_command_in_flight_is_denied_after_a_power_cut_of_every_host`.

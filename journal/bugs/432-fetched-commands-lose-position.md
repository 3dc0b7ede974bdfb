# Bug 432: fetched commands lost their `position` (partly fixed)

**Found by** a model that tested the core.

**How it showed.** A fuel cut passed setpoints that waited for a slot. After a loss of the journal, some of those commands had no `position`, and the cut had moved in the history (`fetched_commands_lose_position`).

**Cause.** A fetched position was dropped if its order contradicted the times of arrival by over 100 ms. That rule is for two boots that have used the same positions, but a command can wait 5 s for a slot.

**Fix.** It is kept if the sequence numbers agree with the positions. A later boot's numbers are higher, so its lower position contradicts them too.

**Rejected.** A tolerance of 5 s exceeds a gateway's restart, so it would mix two boots' positions.

**Second fix.** The history had accepted commands in their order of acceptance, and fetched ones in that of their arrival. A command was accepted no earlier than its predecessor, so a fetch now raises the history's keys until they ascend with the
aircraft's positions (`fetched_commands_lose_position --order`). This entry used to say that this needs a new format.

**What stays.** No record orders two aircraft's commands but by their arrival, so one that waited can move past another aircraft's. The time of acceptance in the signed record would fix that. It changes the wire format, the controllers' logs and the journal,
and was not built. Storing it in place of the arrival would make each waiting setpoint supersede the next. A command that has waited and is then refused before the one that passed it is signed can still lose its position, or cost those of the commands that passed it.

**Tests.** `fetched_command_that_was_received_earlier_keeps_its_position…`, `command_that_passed_waiting_ones_keeps_its_index_in_the_history`.

**Expected failure.** `fetched_command_that_waited_follows_another_aircraft_s…`.

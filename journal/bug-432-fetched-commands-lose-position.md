# Bug 432: fetched commands lost their `position` (partly fixed)

**Found by** a model that tested the core.

**How it showed.** A fuel cut passed setpoints that waited for a slot. After a loss of the journal, some of those commands had no `position`, and the cut had moved in the history (`fetched_commands_lose_position`).

**Cause.** A fetched position was dropped if its order contradicted the times of arrival by over 100 ms. That rule is for two boots that have used the same positions, but a command can wait 5 s for a slot.

**Fix.** It is kept if the sequence numbers agree with the positions. A later boot's numbers are higher, so its lower position contradicts them too.

**Rejected.** A tolerance of 5 s exceeds a gateway's restart, so it would mix two boots' positions.

**What stays.** The history has accepted commands in their order of acceptance, and fetched ones in that of their arrival, which is the only time in their records. A fix needs the time of acceptance in the signed record,
which is a new wire and stored format, and has not been tried. A command that has waited and is then refused before the one that passed it is signed can still lose its position, or cost that one's.

**Test.** `fetched_command_that_was_received_earlier_keeps_its_position…`.

**Expected failure.** `fetched_commands_lose_position --order`.

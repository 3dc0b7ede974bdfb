# A restart dropped an open fuel cut after an unrelated refusal

**Found by** a model that tested clients' histories.

**How it showed.** A fuel cut waited for its paused actuator, an airspeed was refused, and the gateway restarted on its intact disk. The cut was `lost` with 53 s of its
time to live left (`restart_refuses_open_command`).

**Cause.** An inherited command is resumed only above every mark, since a higher mark may be a later command's execution. A refusal raises the mark too.

**Fix.** The gateway walks down from each mark past the records that its journal holds as refused or lost, and past merges, and compares with the first other record.
Ignoring only the marked record would have been wrong: an open setpoint below it may have executed.

**Test.** `command_is_resumed_below_a_refusal_unless_that_hides_a_later_command`.

**Cost.** Up to 1,024 look-ups for each chain at a start, only with open commands.

# An upgrade from 41f8a46 on a restored or empty journal releases twice

**Found by** a model that tested the operator's procedures.

**How it showed.** Under 41f8a46, a release was followed by 17,000 setpoints. The fleet was upgraded with an older backup, or with an empty gateway. There
was no gap, and the retry executed again. 41f8a46 itself, on the same disks, did not execute it.

**Cause.** The controllers of 41f8a46 kept only their last 4,096 commands. The discrete actuator's own log had the release, but actuators no longer store
anything, so nothing read it. Old records have no parents, so nothing showed one missing.

**Fix** (`supervisor/actuator_logs.rs`). A starting controller also reads the discrete actuators' old logs on its host, which is where 41f8a46 ran them. Each
such command is then a head that the gateway fetches, and a device without a mark makes it read both controllers. `move-data` keeps those logs beside a
controller.

| Option | Result |
|---|---|
| Give the device the mark of the last old execution | Not built: it shows one missing record. If a controller still has that one, the earlier ones stay unnoticed. |
| Have the actuator send its old entries | Not built: nothing would tell the gateway when it has them all. |
| Append them to the controller's file once | Not built: reading needs no write, and no note that it was done. |

**Test.** `controller_gets_the_commands_that_only_an_actuators_old_log_has`, and the script `upgrade_forgets_evicted_release`.

**Cost.** Three failed `open` calls at a controller's start, or a signature check for each old entry that its own log lacks.

# Commands are refused with both controllers up (open)

**Found by** the project's own campaigns, and listed by a model that read the journal. `double_restart_drops_open_command` shows the first case.

In each case the command's outcome is true, it is reported by ID, and a new ID executes. None is fixed. These are arguments, and no fix was built.

| Case | Cause | Why it stays |
|---|---|---|
| A single gateway and the command's actuator both restart. | An inherited command is not signed for a new boot. | The disks then equal a restored backup, after which the command may have executed under a boot that both have forgotten. The closure and both controllers' denials are proof enough for `lost`, where a receipt that both controllers missed gives a wrong state. Signing again on that proof would make it a second release. A fix is possible: the controllers would have to deny every other boot's version too, and all successors would wait for that. |
| Two channels restart while a setpoint is first in the queue. | That is also how a law that crashes on the setpoint shows. | Trying it once more costs a second safe state whenever the law is the cause, and passes the 2 s. P5 allows a refusal with one channel. |
| A gateway's pause ends a time to live up to 1.7 s early. | A last version is never renewed. | A renewal could execute long after the first binding, which P3 forbids. |
| After a restart of the whole fleet, one dead controller blocks typed IDs. | The device can't prove its mark current. | The same disks follow a restore, where only the dead controller knows the ID. Generated IDs work, and a waiver ends it. |

[A refusal's mark](bug-032-refusal-drops-open-command.md), which had the same effect with one restart, is fixed.

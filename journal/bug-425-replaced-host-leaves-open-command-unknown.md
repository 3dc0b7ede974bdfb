# Bug 425: a command that was open at an orderly stop stays `unknown` after its actuator's host is replaced (open)

**Found by** a model that tested the fixes of the operator's tools. Script: `replaced_host_leaves_open_command_unknown`.

**How it shows.** The fleet stops with a release open. The cargo actuator's host, one of five, is replaced, for which `keygen` requires no move. The release stays `unknown`. With `move-data` it gets its outcome.

**Cause, from the code.** Only that host's copy of the checkpoint has `stopped_actuators`, which proves that the actuator's boot ended with the final checkpoint.

**Left to try.** No fix was attempted. Without that proof, a denial could be wrong after a stale disk. Requiring a move for each replaced actuator's host would block the replacement of a dead machine.
The stopping host could send its proof to the airframe and the other replicas, which needs a new message and helps only while one of those still runs.

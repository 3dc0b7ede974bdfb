# Bug 210: the copy on a slower MAVLink link executes again

**Found by** a model that tested the later fixes of MAVLink and the console. A program that has just started sends to two replicas, and one
link is 0.8 s slower. Each script showed it in 2 of 2 runs, and on 829db40. The variant `--retransmission` passed on ba10c17, so the fix for
a next run reopened it.

**Cause,** from reading. `mavlink/port.rs` takes a link's first frame for the start of the program, so `calls.rs` takes the copy for a
command of a new run.

**Open.** No fix was tried. Scripts: `mavlink_slow_link_releases_twice`, `mavlink_slow_link_undoes_setpoint`.

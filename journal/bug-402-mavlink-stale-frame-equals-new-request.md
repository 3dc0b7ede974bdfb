# Bug 402: a stale unsigned MAVLink frame that equals a new request executes

**Found by** the model that fixed bugs 380 to 383, with the adapter's simulation. This bug is **open**. Script: `mavlink_previous_run_executes_twice --lost-heartbeats`.

**How it shows.** A program on a fixed port sends a `COMMAND_INT` release (sequence 4) and a retransmission (6), which the link delays. Its next run re-arms (5), and
the frames that would show the restart are lost. The cargo is released again.

**Why it has no fix.** The gateway receives release 4, re-arm 5, release 6 from one address, exactly as from one run that asks for two releases. Rejecting that for 5 s
is [bug 306](bug-306-command-after-replica-change.md) again. [The rules](mavlink-repeat-rules.md) list this case and the three others, U2 to U5.

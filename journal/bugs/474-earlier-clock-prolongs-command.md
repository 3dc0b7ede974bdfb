# Bug 474: a start on an earlier wall clock prolonged a command (open for small steps)

**Found by** a model that tested the operator's tools. A single gateway was restored or restarted on a clock that was 60 s behind. An open release executed 27 s after `issued_at_ms`, with `ttl_ms` 10,000.

**Cause.** A start took the age of each open command from the wall clock alone, and a negative age for 0.

**Fix.** An unsigned command whose time to live starts over 1 s in the future has none left. A signed one ends in frame time, `ttl_ms` and 1 s after its sequence number's frame or its last version's expiry,
whichever is earlier. Both rules only shorten a deadline. A first version had no tolerance, and an existing test showed that a leader whose clock was 40 ms behind dropped a fuel cut.
The second applied the first rule to signed commands too, and a model that tested it saw an unexpired fuel cut refused (`earlier_clock_refuses_unexpired_fuel_cut`).

**Test.** `p3_wall_clock_that_has_gone_back_does_not_resume_an_expired_command`. Script: `restore_on_earlier_clock_executes_expired_release`, also with `--restart` and `--small-step`.

**Cost.** Across a start or a failover, an unsigned command is refused if the gateway's clock goes back to before its acceptance, also a fuel cut. A signed one ends early if the frame time jumps forward.

**Open.** A command can still outlive `ttl_ms` by up to the step; an unsigned one only if that is not 1 s greater than its age.

- If it was never signed, as when the aircraft was out of contact, the journal has no time but the wall clock's. A long outage with a step then gives the same journal and clock as a short one without.
  Only resuming no such command would be safe, which would refuse a queued fuel cut at every failover.
- If it was signed, the excess is at most 1 s plus its wait for the first signature; within 20 s of a leader's start, its time until the last version's expiry. Storing the deadline as a frame
  would remove that, but needs a new version of the journal, and was not tried.

Expected failure: `p3_unsigned_command_expires_although_the_wall_clock_has_gone_back_by_less_than_its_age`, and the script with `--unsigned`.
A model that tested the fix showed the signed case with `earlier_clock_executes_expired_sent_release`: a request that arrived 8 s after `issued_at_ms` executed 7 s after its `ttl_ms`, as on 7030836.

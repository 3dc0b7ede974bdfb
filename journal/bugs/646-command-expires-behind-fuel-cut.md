# Bug 646: a command expires behind a fuel cut whose valve is down (a limit)

**Found by** the short `five-machines` campaign, once. Its directory was deleted before anyone read it.

**Cause.** In three more runs, the same release, with `ttl_ms` 6,000, waited 5.56, 5.94 and 5.99 s behind fuel cuts whose valve's machine was down. A fuel cut keeps its time to live, and later commands wait for it.
`p3_command_behind_a_fuel_cut_for_a_dead_valve_executes_only_if_it_outlives_the_cut` reproduces that under virtual time: the release is `refused`, and a command that outlives the cut executes.
That the lost run had this cause remains an inference.

**Why it has no fix.** Until the cut's time to live ends, a valve that is down looks like one that is about to return. If the later command executes first, the cut either breaks the order (P3) or is dropped,
although its valve may work within its time to live. If it executes after its own `ttl_ms`, it breaks the client's limit. So it is refused, and reported by its ID. An operator who prefers it cancels the cut.

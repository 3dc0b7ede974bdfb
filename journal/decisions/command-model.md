# A model of journal IDs, device memories and deadlines

**Problem.** The three designs came from reading and from small models that had no Byzantine channel, no failover and no clock error. The journal's design had no model at all.
They change one set of formats together, so a counterexample after the merge would be expensive.

## Options

| Option | Result |
|---|---|
| Only extend the check of the real state machines | It can't start before the code exists, and its bound of 2 or 3 deviations in a window of 3 frames never reaches an expiry 85 frames away together with a restore. It stays the check of the code. |
| A frame-level random simulation | It gives waiting times, and no proof. |
| An abstract exhaustive model, with a validity of 1 frame and a time to live of 3 | Chosen. It ran before the code was written, and its test takes seconds. |

Three abstractions keep it small:

- **Healthy channels have no state.** A restarted or partitioned channel knows only what the liar relays, and any memory only forbids bindings. So a certificate exists whenever one memoryless channel may bind.
- **Any deadline may be lowered at any time.** The policy for stalled actuators then needs no proof of safety, and can be tuned freely.
- **A complete chain is one step.** `models/journal_model.py` checks the fetch.

It checks no liveness, no setpoint and no witness of a journal that has forked. Both the gateway's reading of a device and its commit are atomic.

## What it found

With two restores, the first design refused an ID that had executed:

1. Back up the empty journal. Accept an ID as sequence 1, and back up again.
2. Restore the first backup. The retry is accepted as sequence 2, and executes.
3. Restore the second backup. The fetch brings sequence 2, and the device truthfully denies sequence 1, whose row becomes `refused`.

The repair is the rule `FetchedRecordReplacesRow`. The test's first bound, 3 frames, missed it, because each restore waits 2 frames. It now has 4.

Two rules that the design didn't state are needed too. A failover during the wait after an unproven start must go on waiting. An *unsigned* row of an unproven journal may
have been signed and executed since, so it is refused only on a complete chain.

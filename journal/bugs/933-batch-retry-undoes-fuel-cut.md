# The retry of a batch executes its engine restart after its fuel cut

**Found by.** An independent test.

**Effect.** A dated batch of an engine restart and a fuel cut got 503 and 200. Its retry executed the restart.

**Cause.** Only a later `issued_at_ms` supersedes a command, and a batch's commands have the same.

**Fix.** A command names the last later one of its batch that replaces it and has its issue time. It is refused if that is already stored.

**Cost.** One more look-up for such a command.

**Test.** `test_retry_of_a_batch_does_not_undo_its_fuel_cut`.

## An undated batch, or a retry of the restart alone

Both looked like a new request, and the restart executed.

**Fix.** A command names the earlier ones of its batch that got 429 or 503 and that it replaces. The leader stores their IDs in the same transaction, as a value of the aircraft, and refuses a later submission of one.

| Rejected | Why |
|---|---|
| Refuse an undated restart if a later cut of its batch is stored | A client may put a new restart beside the retry of an old cut, as the independent check does. |
| Let the cut win a tie of `issued_at_ms` | It would refuse a batch's deliberate restart after a cut, and not help an undated one. |

**Cost.** One more look-up for an engine restart or a dated setpoint. The journal keeps the last 256 IDs for each aircraft and action. An undated setpoint is not protected, as outside a batch.
The independent check now accepts the refusal of an undated restart that got no 200 in a batch in which a cut followed it.

**Tests.** `test_undated_or_single_retry_does_not_undo_the_fuel_cut_of_its_batch` and `retry_of_an_engine_restart_that_a_fuel_cut_has_overtaken_is_refused`.

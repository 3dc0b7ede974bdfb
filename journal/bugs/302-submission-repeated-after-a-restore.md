# `check` reported a false order after a restore

**Found by** a model that tested the operator's tools.

**How it showed.** The leader lost its disk, and a backup was restored. `gerrow check` said that the first command had executed before a later one "which was accepted earlier".

**Cause.** The restored gateway recorded the submission again, and the original event was lost. A lower position after a restart begins a new run of positions, so the command ranked last.

**Fix.** A command that was bound before the gateway's start belongs to the run of that binding, and begins none. Its order is still judged there.

**Test.** `p3_submission_that_a_restored_gateway_repeats_keeps_its_position_in_the_earlier_run`. Script: `restore_after_lost_replica_false_p3`.

**Cost.** None.

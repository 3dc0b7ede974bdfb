# Bug 515: a MAVLink engine restart in a paused replica undid a later fuel cut

**Found by** a model that tested the clients. The restart waited in a paused replica's socket. The client timed out and cut the fuel at another replica, and the restart then executed.

**Cause.** The adapter looked for a later cut only for a retransmission.

**Fix.** The gateway refuses a restart with the adapter's ID if its frame arrived before the start time of an accepted fuel cut, from any client. A new leader reads the cuts of the last 2 minutes.
Extending the adapter's search was rejected by reasoning: it races with the cut when both wait for an election.

**Tests.** `p3_fuel_cut_supersedes_a_mavlink_restart_that_arrived_before_it`. `summary_has_the_console_s_recent_fuel_cuts` now expects a program's cut too. Script: `mavlink_restart_at_paused_replica_undoes_fuel_cut`.

**Cost.** The refusal uses up the attempt, so the next restart needs a re-arm.

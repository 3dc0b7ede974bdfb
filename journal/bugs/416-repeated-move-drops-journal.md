# Bug 416: a move that was repeated after an interrupted installation dropped an aircraft's rows

**Found by** a model that tested the operator's tools. It exited with 0.

**Cause.** One gateway's new journal no longer had the aircraft, and the other's old one did not have it yet. `move-data` took the latest layout of any input for that of all.

**Fix.** It refuses an input in which only some hosts have installed an earlier move. The manual's commands copy to every machine before any replaces its directory, so a failed copy can simply be repeated.

**Test.** `move_refuses_hosts_of_which_only_some_have_installed_an_earlier_one`. Script: `repeated_move_drops_journal`.

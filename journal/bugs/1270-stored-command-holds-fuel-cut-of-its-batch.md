# After a reboot, a stored command holds the fuel cut of its batch

**Found by.** An independent test of the fix of [bug 932](932-fuel-cut-waits-for-holds-in-its-batch.md).

**Effect.** Of a release and a fuel cut, only the release was stored at a power cut of the gateway. The retried batch's cut was accepted 2 s later than a cut alone.

**Cause.** The limit on the holds ahead of a cut applied only to new commands, and not to the hold of an unconfirmed row.

**Fix.** The limit is applied first.

**Cost.** Such a row is shown as `unknown` sooner.

**Test.** `unconfirmed_row_ahead_of_a_fuel_cut_is_held_no_longer_than_a_new_command`.

# Bug 180: a retransmitted engine restart undid a later fuel cut

**Found by** a model that tested the fixes of the clients. The fix of bug 62 caused it. While commits waited, a fuel cut ended the restart
before it, and the restart's retransmission then executed after the cut.

**Cause.** A retransmission of a request that was never submitted took its place in the order by its own arrival.

**Fix.** A retransmitted restart gets `TEMPORARILY_REJECTED` if a fuel cut has been accepted since its first frame. A cut is never rejected
like that. A restart with `confirmation` 0 whose first frame the journal could not store still counts as new.

**Test.** `retransmitted_restart_does_not_undo_a_later_fuel_cut`. Script: `mavlink_restart_overtakes_fuel_cut`.

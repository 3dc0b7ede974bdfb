# Bug 150: with two hosts and one down, an effect is not reported until it returns

**Found by** a model that tested the airframe's fixes. The release and the fuel cut take effect on time, and are `unknown` meanwhile. 829db40 reported
them at once. It is **open**, as a cost of the fix for [bug 2](bug-002-acknowledged-effect-undone.md).

**Cause.** In [the replication](bug-001-release-repeats-after-stale-replica.md) an outcome is reported only once a second disk has it, and here there
is only one other host.

**Fix.** None exists that keeps both promises. The airframe can't tell a dead host from a cut link. If it reports `executed` from its own disk, a cut
and the loss of that one disk undo an acknowledged fuel cut, which is bug 2 and worse than this. A timeout would only choose when that happens.

So the effect itself waits for nothing, setpoints and the other actuators go on, and the outcome follows when the host, or its disk, returns. That
actuator's next command waits until then. With three hosts or more, any one may be down.

**Test.** `flight_goes_on_while_an_effect_has_no_quorum_or_the_only_replica_is_down`. The script `two_hosts_never_confirm_effect` shows it.

**Cost.** As above. One replica also proves nothing at a start, so a command in flight stays `unknown` when the airframe's host of two loses its
memory.

**The return.** Both commands became `executed` within 5 s of the second host's start, on a kept disk and on an empty one.
`p2_effect_is_reported_once_the_only_replica_returns` tests that.

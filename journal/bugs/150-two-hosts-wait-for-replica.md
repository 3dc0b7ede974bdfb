# Bug 150: with two hosts and one down, an effect is not reported until it returns

**Found by** a model that tested the airframe's fixes. The release and the fuel cut take effect on time, and are `sent` or `unknown` meanwhile. 829db40 reported
them at once. It is **open**, as a cost of the fix for [bug 2](002-acknowledged-effect-undone.md).

**Cause.** In [the replication](001-release-repeats-after-stale-replica.md) an outcome is reported only once a second disk has it, and here there
is only one other host.

**Why two machines have no fix.** Take two runs in which the second machine stops answering. In one it is dead for good. In the other only the link is cut, and the first
machine then loses its disk. The airframe sees the same in both until that loss. Reporting `executed` is right in the first, and in the second lets the restart reopen an acknowledged fuel cut, which is bug 2 and worse.
The physics' `applied_effects` is no second copy: it is volatile, and on the airframe's machine.

**Failed attempt.** Where the gateway has machines of its own, each kept a *ground replica*, and a majority of those could hold an outcome's second copy. The script passed. But an aircraft must start without its ground link, so
reads did not always meet those writes. Testers undid acknowledged effects in three ways: [262](262-late-ground-replica.md), [331](331-ground-replica-is-skipped.md) and [333](333-blank-start-skips-ground-replica.md).
A fourth had no remedy: a restored disk looks like one after a power cut, so it is safe only if no aircraft flies after a power cut until its gateway replies. The attempt was undone before any release.

**What happens now.** The effect waits for nothing, and setpoints and the other actuators go on. The outcome and that actuator's next command wait for the other host. Both commands became `executed` within 5 s of its start, on a
kept disk and on an empty one. With three hosts or more, any one may be down. One replica also proves nothing at a start, so a command in flight stays `unknown` when the airframe's host loses its memory.

**Tests.** `p2_effect_is_reported_once_the_only_replica_returns` and `flight_goes_on_while_an_effect_has_no_quorum_or_the_only_replica_is_down`.

**Expected failures.** `two_hosts_never_confirm_effect` and `p2_effect_is_reported_on_two_machines_with_one_down`.

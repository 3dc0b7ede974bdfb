# The schedule of uplinks and faults

## Problem

Several hosts run one scenario with no coordinator, and the simulator runs it too. They must agree on which aircraft
each fault hits, and at most 5% of any fault entry may be skipped.

## Options

| Option | Result |
|---|---|
| Decide at injection time, from the faults in progress | Needs a coordinator, since no host sees the whole fleet. Not built. |
| Precompute, in time order | A `trigger = "command"` occurrence needs a command on a free aircraft. With `zipf = 1.1`, a fifth of the commands go to one aircraft, and random faults that came first take those few aircraft away. Not built. |
| Precompute, the most constrained arrivals first | Chosen. |

The overlap rule is chronological, so placing out of order needs a check in both directions: a new occurrence must not
start inside an earlier one, nor cover the start of one already placed. Each aircraft keeps the union of its intervals
and the set of exclusive starts in two ordered maps.

`the_reference_schedule_keeps_the_overlap_rule_and_skips_under_five_percent` checks both properties for 200 seeds of
`reference.toml`.

## What can't be precomputed

- **Which controller is active.** It is resolved at injection time. The other random targets are drawn so that they don't
  depend on it, because a host without a controller of that aircraft can't know it.
- **The moment of a triggered fault.** The trigger is armed in one controller when the command is submitted. Arming
  both would kill the standby too, since it takes over within the same frame, before anything can disarm it. The
  trigger is removed after a timeout, and the schedule reserves that time, so a late command can't cause an overlap.

## Gateway faults

Killing a gateway hits all of its aircraft. If all of them had to be free, it would always be skipped under the
reference load, which keeps about 25 aircraft busy at any time. The overlap rule therefore considers only the chosen
aircraft.

## Hosts whose clocks differ

The first version resolved `controller:active` on each host at injection time: a host took its controller for the active
one if it had sent the last three frames. With five hosts whose clocks were up to 80 ms apart, two scheduled kills gave
three. The host that was ahead killed the active controller, the standby took over, and 80 ms later its host saw an
active controller and killed it too.

| Option | Result |
|---|---|
| Require a streak longer than any skew | After a recent switchover neither host claims the fault, and it is lost. Not built. |
| Keep the schedule on each aircraft's frame clock | The client's host has no such clock. Not built. |
| Each host decides 200 ms before the injection, and keeps the decision | Built, and wrong: a stall broke the streak, neither host claimed the fault, and nothing counted it. `hosts_with_offset_clocks_fly_one_fleet` failed 1 of 12 runs. |
| Report the scheduled count minus the injected one as skipped | Corrects the sum, but still loses the fault, and hides a double hit. Not built. |
| One host decides and announces | Chosen. |

Two observers of a changing value can't be made to agree without a message, so the host of `controller:0` is the only
observer. It samples whether its controller sent a recent frame, and takes the majority of the recent samples, which a stall
changes by one at most. The announcement is resent until it is acknowledged. It can be late, but every host acts on the same
answer, and only a target's host counts. The cost is one UDP port on each host, and that an aircraft gets no such fault
while the observer is down.

A trigger is armed 200 ms before its command is submitted, because the client's clock may be ahead. It stays in the announced
controller, whose host announces that it has fired. Before, other hosts struck when the command should have gone out, even if
it never did.

Five hosts on one machine, with clocks up to 80 ms apart, flew 16 aircraft for 60 s under the entries of `reference.toml` and
two more for `controller:active` and `controller:standby`. Each entry's counts equalled the simulator's: 245 injected, and 3
skipped by the schedule. By the recorded switchovers, all 186 faults that named a role hit the controller that had it.

A trigger that stays in one controller was a wrong guess in one respect. On four cores shared with other fleets and a compiler,
3 of 432 triggered kills of a channel were skipped, and `hosts_inject_or_skip_each_triggered_fault_once` failed 1 of 30 runs. In
each of the three, a stall had caused a switchover 70 to 135 ms before the command, and the trigger waited for a standby to send.
A controller that is no target now signals before logging, which both do: 0 of 432 were skipped, and 30 of 30 runs passed. A
trigger that waits for `controller:active` to send is still skipped after such a switchover. Handing it to the other host would
only shorten the interval in which that happens, so it was not built.

## Retries of the client

The runner's client recorded a submission once, before its retry loop. When a paused gateway held a resubmission and every
disk was then lost, the retry executed again, as P2 allows. The checker saw no submission after the loss, and reported 2 of
73 commands as executed twice. The client now records each attempt. That includes the retries of a first submission, since
the gateway may have accepted an attempt whose reply was lost.

## A host that rejoins with an empty disk

Its new record looked complete, so the checker blamed the protocol for the votes and executions that had been on the
lost disk: 13 and 94 violations in two runs of 6 aircraft. A host that starts after `--start-time` with no record now
writes an empty first session, dated before the launch. The reader reports the time between two sessions as a host
failure, and the same two runs then had no violation and about 550 unchecked frames each.

## Exact rules and limits

- The stall probe wakes every 15 ms, and every 2 ms for 200 ms after a stall, at the highest permitted real-time priority. Unless that is above 11, it also takes the fleet's own load for a stall. It runs on each core that has an `actuator:surfaces`, or with several hosts on every core, and records each wake-up that is 2 ms or more late. The report can then tell which missed frames overlap a stall of the actuator's machine. A stall of any other machine of the aircraft is recorded as `peer_stall`.
- The host of an aircraft's `controller:0` decides which controller is active, and announces it to the aircraft's other hosts. A trigger is armed in that controller 200 ms before its command and stays there; its host announces when it fires. Each occurrence is injected once or counted once as skipped. It is skipped if the announcement is over 800 ms late, or if its trigger waits for a target to send, and a switchover has made that controller the standby.
- The check uses the TCP port after the fleet's last one, and announcements the UDP port. Both are authenticated by the secret, and neither is encrypted. Announcements are resent until acknowledged, and not subject to `[bus]`.
- A host that is started again with the same command rejoins, on a kept or an empty disk. Its faults in progress end, and its CPU figures cover only the time since the restart. The uplinks and faults that it missed, including those that it would have announced, are left out of every count. What it did not record counts as `frames.unchecked`.
- An occurrence that finds no free aircraft is skipped, and the report counts it. Single occurrences choose first, then those on a host, then those with a trigger or fixed aircraft, then the rest.
- With `trigger = "command"`, an occurrence waits for the next non-repeatable command on a free aircraft. A controller signals itself before logging the command, before sending it or before its confirmation, at random; a standby, which doesn't send, always before logging. Any other target is hit within about a millisecond of that moment. If the command has not gone out about 400 ms after the ground link's longest delay, the occurrence is skipped.
- `host` is every onboard process of a random onboard host, and `host:INDEX` of that one. It needs several hosts, and leaves out a gateway, the devices and the airframes there. It hits every aircraft with a process on the host, all of which must be free, and counts once for each. A list in `aircraft` limits the choice to those aircraft's hosts. A partition leaves the host's processes connected to each other.
- Pausing or killing a gateway hits all of its aircraft, and counts once for each; the overlap rule considers only the chosen aircraft. With a trigger, it is hit when the command should go out. A partition or a clock fault of the gateway affects only the chosen aircraft.
- A file has at most 100 entries. `gerrow run` submits each through the API of every gateway that it concerns, and the report counts it once for each of those in `changes.requested` and `changes.completed`. A refused change never completes. `changes.moved_processes` includes the automatic moves. A process keeps its faults when it moves, and a host's fault hits whatever is on that host.

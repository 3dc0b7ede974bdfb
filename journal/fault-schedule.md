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
| Decide 200 ms before the injection, and keep the decision | Chosen. Only a switchover between the two hosts' decisions can still confuse them. |

For the same reason a trigger is armed up to 200 ms before its command is submitted.

## A host that rejoins with an empty disk

Its new record looked complete, so the checker blamed the protocol for the votes and executions that had been on the
lost disk: 13 and 94 violations in two runs of 6 aircraft. A host that starts after `--start-time` with no record now
writes an empty first session, dated before the launch. The reader reports the time between two sessions as a host
failure, and the same two runs then had no violation and about 550 unchecked frames each.

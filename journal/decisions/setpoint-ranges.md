# Refusing a value that the law will not fly

**Problem.** The protocol carried 0 to 15,000 m and 30 to 300 m/s, and the autopilot clamped to less. `set-altitude 3.5`
was `executed`, and the aircraft flew 100 m. The minimum airspeed also rises with altitude, from 90 to 165 m/s.

| Option | Consequence |
|---|---|
| One fixed range that holds at every altitude | Refuses the initial 150 m/s. |
| The channels refuse | Exact, but the refusal takes a time to live and carries no range. |
| The gateway calls a function of the law | General, but clients can't be given the range in advance. |
| The law declares an `Envelope`, and the gateway checks it | Chosen. The autopilot clamps with the same constant, so they can't drift apart. |

The first version checked only the airspeed, in the HTTP handler, against the last executed altitude. A later climb then
raised the minimum above an `executed` airspeed, and two commands in flight passed each other. The aircraft's queue now
checks each of the two against every value that the other may have: the executed one, and those of open commands. A conflict
is a `refused` command with the range, because the request is valid and only the state opposes it. A value that is never flown
still gets 400.

Told to fly 15,000 m, the built-in airframe stayed at 10,461 m: the law gives up 10 m/s for the climb, and there the drag at
that speed equals the thrust. The envelope now ends at 10,000 m, and a test flies its four corners. It assumes both engines.
By the same equation the ceiling with the fuel valve cut is near 5,200 m, and a fuel cut must never be refused for that.

Every client goes through `Gateway::submit_command`, and the command line leaves the range to it. Checking there first
printed the protocol's range for 999 m/s and the law's for 251.

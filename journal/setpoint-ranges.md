# Refusing a value that the law will not fly

**Problem.** The protocol carried 0 to 15,000 m and 30 to 300 m/s, and the autopilot clamped to less. `set-altitude 3.5`
was `executed`, and the aircraft flew 100 m. The minimum airspeed also rises with altitude, from 90 to 165 m/s.

| Option | Consequence |
|---|---|
| One fixed range that holds at every altitude | Refuses the initial 150 m/s. |
| The channels refuse | Exact, but the refusal takes a time to live and carries no range. |
| The gateway calls a function of the law | General, but clients can't be given the range in advance. |
| The law declares an `Envelope`, and the gateway checks it | Chosen. The autopilot clamps with the same constant, so they can't drift apart. |

The airspeed is checked against the altitude *setpoint*, where the aircraft will end up. The aircraft's report of it is up
to 0.5 s old, so the gateway also remembers the last executed altitude. An altitude is not refused for a low airspeed
setpoint: that altitude is flown, and a climb should not wait for a second command. The range can change between a
submission and its retry, so a value out of range is looked up in the journal before it is refused.

The envelope describes the law, not the thrust. Told to fly 15,000 m, the built-in airframe was at 10,461 m after 2,000 s.
That ceiling moves with the cargo, the fuel valve and the physics, so no constant of the law can state it.

Every client goes through `Gateway::submit_command`, and the command line leaves the range to it. Checking there first
printed the protocol's range for 999 m/s and the law's for 251.

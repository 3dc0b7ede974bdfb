# The reference autopilot's pitch loop and minimum airspeed

**Problem.** One set of gains should fly the built-in model and JSBSim's transports, from a sample of eight fields. Each
field is sent, relayed and recorded several times a frame, so a pitch rate field was not free.

**First attempt.** Proportional-integral loops only, on the guess that a transport's short-period mode is damped enough
by itself. It flew the built-in model, which has no such mode, but overshot a 300 m climb by more than 10 m. With the climb
rate gain raised from 0.3 to 0.5 against that, the B747 went into a limit cycle between 0.1 and 1.9 g and the MD11 between
-0.1 and 2.2 g. The guess was wrong, and only physics that we didn't write showed it.

**Second attempt.** Pitch rate estimated from pitch through a 0.1 s filter, for 5 bytes of state. A copy of the loops flew
a 300 m climb with a 60° turn on both models at 150 and 210 m/s, with four frames of extra delay. Worst of the four flights:

| Climb rate gains | Pitch gains | Pitch rate gain | Overshoot | Climb rate after 90 s | Load factor |
|---|---|---|---|---|---|
| 0.25, 0.05 | 0.08, 0.02 | 0.08 | 19.0 m | 0.09 m/s | 1.37 |
| 0.4, 0.08 | 0.08, 0.02 | 0.08 | 8.9 m | 0.03 m/s | 1.42 |
| 0.4, 0.08 | 0.08, 0.02 | 0.16 | 8.2 m | 0.04 m/s | 1.45 |
| 0.4, 0.08 | 0.15, 0.03 | 0.08 | 9.3 m | 0.03 m/s | 1.38 |
| 0.4, 0.08 | 0.15, 0.06 | 0.08 | 11.4 m | 7.04 m/s (limit cycle) | 1.95 |

**Choice.** The second row with a rate gain of 0.12, between two good points and far from the limit cycle.

**Minimum airspeed.** Six hours of random commands found an engine cut at 11 km that let the airspeed fall below 75 m/s,
against a minimum of 100. Allowing a steeper descent didn't help: at that altitude 100 m/s is far below the speed of
least drag, so slowing down increases drag. The minimum now rises with altitude, and the same test passes.

## Exact rules and limits

- **altitude, by climb rate and pitch, to elevator.** 100 to 10,000 m; 10 m/s of climb; 20° of pitch. With too little thrust it gives up altitude, not airspeed: on one engine, the loaded built-in airframe holds up to 5,000 m and 210 m/s, and a higher setpoint is not refused.

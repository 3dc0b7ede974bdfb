# Sensor selection with two samples

**Problem.** The median masks one wrong sensor only while all three samples are present. A lost or late sample leaves
two, of which one may be wrong, and the rule is then "the one nearer the prediction". What predicts?

| Option | Consequence |
|---|---|
| The last selection | One frame with only the biased sample captures it, and the biased sensor then wins every tie until three samples arrive. |
| Extrapolation of value and rate | Twice the state, and it amplifies one wrong selection. |
| A model of the aircraft, supplied by the law | The best prediction, but every user would have to write one. |
| A running average with gain 0.3 | After one wrong selection it is still nearer the healthy sensor. It lags a ramp by about three frames, so a bias below that lag can be selected; such a bias is harmless. |

We chose the running average, by this reasoning and not by a comparison of runs. With a stuck, biased or NaN sensor and
each sample absent in 5% of frames, a climbing turn stays within 3 m, 0.5° and 1 m/s of the fault-free one
(`faulty_sensor_does_not_upset_the_flight`).

**Frozen sensors.** A stuck sensor agrees with any prediction from the past, so it must be detected separately. "Unchanged
for N frames" would flag healthy sensors on a steady quantity. A sample therefore counts as repeated only while every other
sample changes, and a second constant sensor clears the count; without that, a steady sensor beside a noisy liar would be
flagged by the frames in which its steady peer's sample is lost. The state holds a 32-bit hash of each sensor's last
sample, 12 bytes in place of 96.

**Angles.** Sorting fails across north. The median is taken as the value outside the most distant pair, which is the same
on a line and also holds on a circle.

**Where it runs.** Inside the law's adapter, so its memory is part of the voted state: it is transferred on a rejoin and
recomputed by the checker with no further code.

## The prediction forgets in two frames

**Problem.** The gain of 0.3 survives one wrong selection, and a 30 ms pause is two: 1 - 0.7² is 51%. With one sensor dead
and one biased, a pause of the third left the simulated aircraft at 2,269 m for a setpoint of 3,000 m, with no flag.

| Option | Consequence |
|---|---|
| A lower gain | Moves the limit to a longer pause, and lags every ramp more. |
| Subtract the estimated bias from the remaining sensor | 64 more bytes of state, and it flies the inverse bias when that sensor recovers. |
| Produce no output while only the suspect delivers | Each lost sample costs a frame, and five reset the state that holds the verdict. |
| Latch which sensor left the prediction, and hold the prediction while only it delivers | Chosen: 2 bytes. It needs a tolerance for each field, which only the law's author knows. |

The hold ends after 25 frames, because constant inputs are worse than biased ones for longer than that; the figure is a
judgement, not a measurement. The first version failed its test of a 10 s outage: the prediction had followed the suspect,
so the healthy sensor became a suspect too in its second frame back. The prediction now restarts from the returning sensor.

In the simulator, the same faults now end within 2 m of the setpoint on each of 8 seeds. One healthy sensor alone, with 5%
loss, turns and a descent, became a suspect in none of 15,095 frames.

**Old records.** A record must replay bit for bit, so its manifest names the revision of the selection, and revision 0
skips the monitor. The monitor's bytes follow the law's state, and only while it holds a verdict, so old checkpoints decode
and a fault-free flight has the same digests in both revisions.

## Exact rules and limits

- Two constant sensors are taken as a constant quantity, unless one was flagged while the other changed. A reset counts anew, but a channel casts no vote for one on frozen samples alone. Sensors may update more slowly than 50 Hz, and in any phase. A flag other than `used` raises an alert for at least 1.5 s, and so does a sensor that the outputs of 1 s all lack.
- So one faulty sensor of three neither invents a value nor hides one. A group doesn't appear from two samples that differ by more than a tolerance. A sensor whose group is frozen or disagrees gets that flag, and its other fields stay in use. Feed a source that the aircraft has only once to at least two sensors.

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

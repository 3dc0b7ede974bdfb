# A fault that needs a repair in every frame

**Problem.** Requests fill a [leaky bucket](timing-layer.md), so that overload doesn't feed on its own repairs. Two pairs of faults that
only a request masks therefore cost most frames after the first second. Seeds 82365 and 97193 found them, as late commands.

| Faults | Missed before | Now |
|---|---|---|
| Channel 0 is down, and channel 1 never hears one sensor. The ring's exchange from channel 2 goes to channel 0. | 750 of 1,000 | 0 |
| Controller 0 and lane 1 can't send to the lanes. Controller 1 delivers only to lane 1, which it still hears. | 14 of 15 | at most 1 in 5 |

The simplest fix is to use every path for the 16 frames after any repair. On separate machines 2% of the frames have a repair in a good run, so
that would add 7 datagrams to a third of all frames, and more under load. This was reasoned, not measured. Each path now opens on narrower evidence:

- A channel sends its exchange to a peer unasked if that peer has asked within 16 frames, and a frame has had a repair in that time.
- A controller delivers to every lane for 16 frames after a missed frame.

## Against its parent

Together with the [attestations](disputed-samples.md#with-one-channel-down), 3 of the seeds `200000..205040` fail, as before. 96 aircraft on four sets of 12
four-core machines, development builds, alternating runs of 15 s, missed these frames per million. The figures of each set's first run were lost.

| | Runs | Mean |
|---|---|---|
| Parent | 42; 14; 2,111; 444; 2,597; 4,542 | 1,625 |
| This change | 1,236; 28; 97; 1,708; 2,389; 2,861 | 1,387 |

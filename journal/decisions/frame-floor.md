# Frame numbers after every clock and lane record is lost

**Problem.** A restarted surface knew only its stored frame, which is up to 1 s old after a kill and minutes after a power loss. A cold clock behind that frame jumped 2 s past it.
One that restarted between the stored frame and the last one used did not jump, and frames that had outputs came again.

The scenario is the drawn conditions with these keys, where the kill of the gateway keeps the simulator from taking the surface's disk:

```sh
gerrow sim --seeds 0..1600 --output-directory out --set hosts=3 --set surface_lanes=3 --set aircraft=1 --set duration_s=40 \
  --set uplinks.per_hour=360 --set devices.surface_restart_interval_s=1.5 --set 'fault=[
  {kind="kill",target="host",disk="empty",per_minute=120,duration_ms=2000,overlap=true},
  {kind="kill",target="gateway",disk="empty",at_s=1,duration_ms=10,overlap=true}]'
```

| Option | Failing seeds, if the surface keeps its disk | If it may lose it too |
|---|---|---|
| Before | 19 of 1,600 | 25 of 1,600 |
| A durable reservation of 30 to 150 s, which a lane without a record honours unless three computers have flown since their boot | not run | 208 of 300 |
| The surface stores frame time's offset from its wall clock, and uses the reservation only if that clock has gone back (chosen) | 0 of 1,600 | 24 of 1,600 |
| A reservation of a few seconds | Not built: 400 aircraft would sync about 100 times a second, and a full disk would outlast it. | |
| No output beyond the durable reservation | Not built: a full disk would stop the aircraft. | |

**The wrong guess** was that a jump forward is harmless. After a quick restart a right clock is behind the reservation too, so frame time ended up minutes ahead of every wall
clock. When the surface then lost its disk, time went back by those minutes, which also prolongs each signed expiry. With the offset, a right clock doesn't move, and the downtime
counts. The computers' word that they had flown was then unnecessary, and the lanes lost their margin: the surface raises its `clock_frame` for a lane without a record.

**Cost.** One sync every 60 to 120 s for each aircraft, on the checkpoint's thread, and one whenever frame time gains a frame on the wall clock. No output waits for either.

**What remains.** Of the 24, one showed no repeated output, and the others had an empty or a stale surface between the two uses of a frame. Wall clocks that differ by up to 10 s are then all that is left,
which is outside the bound on clock error. Each cold start now keeps the highest offset so far, so such a step back was longer: up to 821 frames, against 211. A wall clock that goes back by less than
the age of the last write goes unnoticed.

The checker allowed a lane without a record to repeat any frame after the surface's stored one. If the surface has kept its memory, it now allows only those after the surface's count.

**Seeds `0..5000`,** with the two [clock fixes](../measurements/remaining-seeds.md#followers-with-wrong-clocks): 0 fail against 1, and 5,989,603 frames are missed against 5,976,464. Of the 13,139 more, 10,319 are unavoidable
ones. On 265 pairs of seeds, 106 missed more and 114 fewer, with a standard deviation of 125, so the difference is 1.5 standard errors. "No more misses" is not shown, and neither is a loss.

# A busy core must not make itself busier

**Problem.** With the lean first attempt, three measurements went wrong at once: 800 aircraft never finished a run, 1,200
never started, and with channel 1 dead on all of 400 aircraft 19% of frames were missed, up to 399 in a row. The cores had
CPU to spare in each fault-free case, so the system had a second stable state.

**Four causes.**

1. *Staged priorities.* Sensors outranked channels, and channels controllers, so that each stage would run once. In a
   record in which one virtual core ran four times slower for 45 ms, all 13 aircraft on it sampled and voted on time and
   none delivered: each new frame's early stages starved the last stage of the one before. With one priority the same
   slowdown only builds a queue.
2. *A lower priority for the third channel.* It looked free, since two votes make the output, and it took about 0.05 ms
   off p50. With channel 1 dead the third channel is needed, the repairs that ask for it outrank it, and it never runs.
   This was the 19%.
3. *Repairs.* A round costs about twice a first attempt and there can be nine. Now a repair timer that fires late, which
   measures the core's queue, waits twice its lateness; if frames are already being missed and it is 1.5 ms late, the
   frame gets no repair. After 8 frames without an output only every fourth is repaired.
4. *Clock rounds.* Any wake-up 10 ms late looked like a clock step, so after a stall all 12 processes of every aircraft on
   the core probed at once: about 100 datagrams each aircraft, more than the stall had cost. The limit is now 80 ms.

**Result.** The causes were fixed together, so there is no figure for each. On 16 cores of a busy machine, 200 aircraft
with a dead channel missed 0 of 50,000 frames, and 400 aircraft (800 for 32 cores) 0 of 160,000. At 500 they missed 1.5 and
2.7%, for about 3 s at a time on some cores, and recovered by themselves. A babbler's 2 ms or more on a core that is 70% busy
would explain that; it was not confirmed.

**Rejected: packing onto fewer cores.** It was meant to keep caches warm. `udp-reference` took 299, 296 and 288 µs on 20,
10 and 8 cores; gerrow took 467 on 20 and 486 on 10, with 4,150 missed per million.

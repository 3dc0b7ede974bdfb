# Bug 1451: one command to every aircraft overloads a slow airframe host (open)

**Found by** the flight of [4,000 aircraft on 300 machines](../measurements/where-the-time-goes.md#the-hard-case), once.

**How it showed.** 276 commands were reported `lost`, and none executed twice. Of the first 60 IDs, 51 were cargo releases of aircraft that share one airframe host, which had 267 airframes. Its physical host withheld 2.2 of its 4 cores.
The fleet missed about 2,500 frames a second before the command, and about 11,000 from then to the end, 15 s later. The surface did not take 81,686 frames that the lanes had applied.

**Cause, inferred.** An actuator repeats its request to the device after 5, 10, 20 and 40 ms, and then every 80 ms. On a host that is already late, 267 of those at once probably keep its network queue full. The record was not kept, so that is not confirmed.

**To try.** Start the repeats from the measured round trip. Until then, give an airframe host at most 160 aircraft: with that many, 3,897 of 3,898 commands executed.

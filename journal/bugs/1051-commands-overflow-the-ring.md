# Bug 1051: commands below the rate limit overflow a controller's ring

**Found by** an independent test of b92710e, at 260 to 670 discrete commands a second with 64-byte IDs. `gerrow check` exited with 1 for `record`.

**Cause.** A controller records about 200 bytes for each such command. Its ring had 16 KiB, sized for the frames' events, and is drained every 200 ms.

**Fix.** The ring has 128 KiB. Draining a filling ring sooner would not cover the start of a burst, which fills 16 KiB in 120 ms.

**Cost.** 224 KiB of memory for each aircraft.

**Test.** `controller_ring_holds_four_drains_at_670_commands_a_second`.
On real processes the ring overflowed in two runs, at 335 and 355 commands a second. Three runs with the fix passed, but their client reached only 302 to 324.

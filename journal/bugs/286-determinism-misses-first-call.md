# Bug 286: `determinism` passed a law that stores its first input

**Found by** a model that tested the laws and their tools. A C law took a reference altitude at its first call, in a `static`. It passed, and in flight two restarts of a channel left the aircraft in the safe state.

**Cause.** Both processes began with frame 0, and the replay of [bug 94](094-determinism-misses-latch.md) ran in the first. No process began in the middle of the flight, as a restarted channel does.

**Fix.** A third process gets the first one's kept frames, and computes them in random order.

**Test.** `check_determinism_verdicts` in tests/failing_law.rs. Script: `determinism_misses_first_call`.

**Cost.** Up to 4,096 more steps of the law.

# `determinism` passed a law with a static latch

**Found by** a model that tested the laws and their tools.

**How it showed.** A C law kept a mode with hysteresis in a `static`. It passed, and in flight a restarted channel never rejoined (`determinism_misses_latch`).

**Cause.** Computing a frame twice leaves a latch, a minimum or a maximum as it is, and the threads flew only the first 500 frames.

**Fix.** The first run keeps the arguments of up to 1,024 frames from all over its flight, and computes them again in four random orders. A frame then follows frames that have set the hidden state
in every way that the flight did. The tester's proposal, a second flight in between, finds a latch only if that flight is beyond its threshold while the first is inside the band.
State that no frame of the flight changes is still not found; `--frames` and `--seed` choose other flights.

**Test.** `flight_stays_in_the_envelope_and_its_replay_exposes_only_a_latch`.

**Cost.** Up to 4,096 more steps of the law, and 128 MiB for a law with the largest state.

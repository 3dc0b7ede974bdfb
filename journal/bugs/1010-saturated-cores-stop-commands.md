# A machine with more aircraft than its cores can fly executes no commands

**Found by** an independent stress test of b92710e, with 119 aircraft on three cores. Commands took up to 15 s, or ended as `refused` or `unknown` with every process running.

**Cause.** Frames outrank the gateway, the recorder and the kernel's block worker, so a saturated core gives those nothing. The start accepted 40 aircraft for each core whatever they cost, and one host never suspended any.

**Fix.** Each core suspends the aircraft that don't fit, and their fuel cuts still execute: [core-shedding.md](../decisions/core-shedding.md), which also lists what is left.

**Tests.** `system-tests/flight/test_dense_host.py`. The former expected failure passes, with its workload and limits unchanged.

# On busy cores the device process spins, and all aircraft enter the safe state

**Found by** a run of 98 aircraft on two cores, at about their capacity.

**Effect.** The device process recorded a stall of 870 ms, and the sensors of every aircraft fell silent. Meanwhile the services' CPU time rose by about a core, and neither core had idle time.

**Cause.** The process has the host's highest frame priority, and polled its checkpoint threads' results with `try_recv` of `std::sync::mpsc`. A sender first claims a slot and then writes it, and the receiver spins in between.
The senders have normal priority, so one that is preempted there gets no core from the spinning receiver. This was inferred from the code and those figures; we have no stack of the stall.

**Fix.** The results are a vector under a mutex, which the device process only tries to lock.

**Test.** `reader_does_not_wait_for_a_preempted_writer_and_gets_its_result_later` holds the lock as a preempted thread would. It guards the rule, and not the original window of a few instructions. The stall did not recur in the later runs of [core-shedding.md](../decisions/core-shedding.md).

**The same kind elsewhere.** An onboard process polls its storage thread likewise, and its watchdog ends such a spin after a frame. The gateway's driver and the recorder's drain do so on a dense host, below all frames; they are unchanged.

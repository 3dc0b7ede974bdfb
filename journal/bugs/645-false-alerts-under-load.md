# Bug 645: an overloaded gateway blames the aircraft

**Found by** [a burst to 4,000 mocked aircraft](../decisions/gateway-core.md#bursts).

**How it shows.** Healthy aircraft latch critical alerts for silent processes, and the journal stores those silences as events. On 8 busy cores, 833 of 4,000 aircraft were critical 30 s after the start, and
the kernel had dropped 40% of the datagrams.

**Cause.** The gateway took a heartbeat that it had not read for one that was not sent. It discounted only its own pauses of over 0.5 s.

**Fix.** The driver reads its socket's drop count (`SO_MEMINFO`), and notes a backlog of over 100 ms. For 4 s after either, a status with a new silence is replaced by the previous one.

**Failed attempt.** Showing the silence after 10 s in any case, so that a flood can't hide a fault, still gave 263 aircraft a false alert in the same run. The alert after 10 s now names the gateway.

**Second cause, by reading.** With that fix, 2,361 of 4,000 aircraft still latched an alert during a gateway's start; the run did not record their reasons. A process that has never been heard is no *new*
silence, and becomes critical when its aircraft leaves `connecting`. The aircraft now stays `connecting` during the losses.

**Third and fourth causes.** The next start, on 8 cores at a load of 70, still latched 55 alerts for an unreachable aircraft and 27 for an incomplete history. A new leader that is behind with its own polls has not asked the
aircraft yet, though its socket is empty; overdue polls now count as a backlog. And a fetch whose replies the gateway drops looks stalled; that is now suppressed like a silence. In one further start, at a load of 65,
all 4,000 aircraft flew, and the only latched alerts were 1,110 that name the gateway's overload.

**Tests.** `silence_is_shown_only_once_the_gateway_s_losses_cannot_explain_it`, and the count of alerts in [the benchmark](../../benchmarks).

# What a frame costs, and what is left

**Problem.** The target is at most 0.8 times the CPU of `udp-reference`, which sends 28 datagrams and does nothing else.
The tag `baseline` took 2.1 times. docs/performance.md has the current figures; those here come from a 32-core virtual machine that
was doing other work, where `udp-reference` took 340 to 400 µs, so only side-by-side pairs mean much.

## Roofline

`benchmarks/wakeup-cost` passes datagrams along 400 chains of 11 processes, as cold as the fleet's. One run each:

| Wait and calls | µs a stage, 1 datagram | 3 datagrams |
|---|---|---|
| `ppoll`, one call for each datagram | 23.0 | 32.0 |
| `ppoll`, `recvmmsg`, `sendmmsg` | 22.9 | 32.2 |
| blocking `recvmmsg` | 20.5 | 30.2 |
| the same on connected sockets | 20.7 | 29.2 |
| `io_uring`, one call to send and wait | 25.0 | 57.5 |

So a wake-up costs 18 µs and a datagram 4.6, and system calls hardly count: the time is cache and TLB misses. The 57.5
coincided with a rise in the machine's load and was not repeated, but `io_uring` also lost with one datagram, so it was not
put into the runtime. A blocking receive would save 2.4 µs a wake-up, and has no timeout finer than 4 ms.

A frame needs 9 wake-ups (3 sensors, 3 channels, a controller, `surfaces`, the airframe) and now has 16 datagrams (6 samples,
3 exchanges, 3 votes, 2 deliveries, 2 confirmations): 9 × 18 + 16 × 4.6 = 236 µs, or **0.64 of the reference with no user
code at all**. The goal of 0.5 is below that floor while each process stays a process. The target of 0.8 leaves 7 µs for
each wake-up's own work.

## Changes

| Change | Before → after, µs | Kept |
|---|---|---|
| The lean first attempt (`repair-timer.md`) | 680 → 458 (quiet machine) | yes |
| The same addresses in every onboard process (`ADDR_NO_RANDOMIZE`) | 557 → 467 | yes |
| Prefetching the node and the ring after the wait | 489 → 457 | yes |
| Samples to two channels | 492 → 470 | yes |
| The third vote on the background lane, with one priority | 458 → 446 | yes |
| SipHash for MACs, no AVX-512 in BLAKE3, prefetching and no second receive in sensors, together | 583 → 557 | yes |
| No second receive in sensors and `surfaces`, alone | 491 → 489 | yes |
| Prefetching the stack; also one line of each heap page | 457 → 463; 492 → 466, within the noise | no |
| Asking for huge pages for the code | 466 → 449, within the noise, and it was not verified that the kernel granted them | no |
| A position-dependent executable | 454, 469 → 476, 466 | no |
| `opt-level = "s"` | 449 → 477 | no |
| No AVX-512 in the C library | 452 → 467 | no |
| Thin in place of fat LTO | 446 → 479 | no |

**The surprise** was address randomization. User code took 26 µs a wake-up against about 6 when warm, and prefetching data
barely helped. The likely reason is that branch predictors and the decoded-instruction cache are indexed by virtual address,
so 5,200 layouts make each wake-up run unknown code; the machine has no hardware counters to confirm it. `udp-reference`
forks and so shares one layout. The price is no randomization in processes that parse only authenticated datagrams in safe
Rust. The gateway keeps it.

SipHash also mattered to the simulator, where BLAKE3 was 45% of the time.

## A method that resolves 1%

The host's speed drifts by 20% within minutes and differs between virtual cores, so neither alternating runs nor runs side
by side on separate cores resolved the changes above to better than 4%. The next ones were measured inside one fleet: a
temporary patch gave each core's 12 aircraft different executables or settings, and each group's median CPU time was read
from `schedstat` over the same 4 s. Two identical groups differed by 1.6%, and most comparisons were run once.

| Change by itself | CPU | Kept |
|---|---|---|
| Code in huge pages; static; at a fixed address ([code-pages.md](../decisions/code-pages.md)) | −8%; −3%; −4% | yes |
| A blocking receive in place of `ppoll`, in channels and the active controller | −1.5% | yes |
| `channel:2` yields once, so that `surfaces` runs first | +1.2%, and p50 about −40 µs | yes |
| The airframe at a lower priority, after its first step | +1.3%, and p50 about −10 µs | yes |
| Each node lists its working set, heap included, for the prefetch | −1.2% against no prefetch at all | no |
| Prefetching the outbox; 4 KiB of stack | −0.5%; −0.5% | no |
| No `rseq` and no AVX in the C library | −0.7%, where runs on separate cores had shown −8% | no |
| The don't-fragment flag, which saves the shared IP identifier | +0.4% | no |
| Timers 30 µs early (below) | +1.2%, and p50 −7% | yes |
| The clock by system call, which leaves the vDSO's pages untouched | +0.8% | no |
| The stack and the shared regions beside the heap, under its page table | −0.9% | no |
| Both, so that a wake-up walks only one branch of the page tables | −2.9% | no: it needs a stack switch in assembly, and a law's stack would be small |

**Early timers.** An aircraft's first sensor ran 64 µs after the boundary at the median, and under 36 µs in 1% of frames: the time for an
idle virtual core to take an interrupt. Its timer is now set 30 µs early, and a process that wakes too soon polls until the boundary, so no
sample is early. A lead that each process learns would separate timers that now share one interrupt. On a machine that wakes faster the
polling costs up to 30 µs a frame.

**Wrong guess:** that user code is slow because its data is cold. Every prefetch only moved the wait. In the simulator, where
everything is warm, `callgrind` counts about 200,000 instructions of protocol in a frame, or 30 µs:

| Instructions | Where |
|---|---|
| 42,000 | MACs over 9 KB |
| 38,000; 22,000 | decoding; encoding |
| 23,000 | copying messages of up to 752 bytes |
| 11,000 | digests |

Each remaining idea was estimated from those counts at 1 to 1.6% of the total, and none was built: a digest in place of the parent
record in two of the three exchanges, not decoding the second copy of a delivery, reading tags as words, and fewer moves.
Together they would not reach the target, and each makes the protocol or the stored formats harder to read.

## What is left

A profile of 250 aircraft on 20 cores, with the code in huge pages and before the fixed address. `udp-reference` took about 430 µs there.

| µs per aircraft-frame | Where |
|---|---|
| 72 | context switches, wake-ups and timers |
| about 195 | the rest of the kernel: UDP send and receive, and the waits |
| about 55 | the first instructions after each wait, and the prefetch |
| about 130 | the protocol, postcard, MACs, the law and the recorder; `memmove` has 12, and no other function over 6 |
| 21 | leaving the idle state, which the profile doesn't sample and the first process is charged |

By process: the sensors 130, the channels about 190, the controllers 64, `surfaces` 48, the airframe 13, and the gateway, the runner,
the probe and the discrete actuators 20.

- **CPU.** The kernel's part and the returns from it are 0.8 of the reference by themselves, so the target leaves nothing for the protocol.
- **p50.** An aircraft's processes share a core, so the latency is the CPU time up to `surfaces`, about four fifths of the total.
- **Busy processes** cost frames only where the host also stalled a core: 84 of 86 in the one run that missed any.
- **p99.9** is a repaired frame: the timeout of about 0.8 ms, and a round.
- **Missed frames** at 400 aircraft are stalls of one virtual core, and the frame after them. One stall of 20 ms costs 12 frames, or
  1.1 per million in three runs, and nothing can stand in for the core of `surfaces`.
- **The largest fleet.** At 1,200 aircraft a core is about 70% busy, a babbler adds 18%, and the host's speed varies by 20%
  ([overload.md](../decisions/overload.md)).

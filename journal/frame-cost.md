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

## What is left

A profile of the onboard processes after these changes, as a share of their CPU:

| Share | Where |
|---|---|
| 17% | context switches, wake-ups and timers (`finish_task_switch`, interrupts held off) |
| about 43% | the rest of the kernel: UDP send, receive and `ppoll` |
| 10% | the first instructions after the wait, and the prefetch |
| 3% | `memmove` |
| 3% | MACs and digests |
| about 24% | the protocol, postcard, the law and the recorder, spread over 70 pages of code with no function above 1.4% |

The kernel's part alone is about 0.7 of the reference. Reaching 0.8 would need the user part four times smaller, which means
a frame path of a few pages with a fixed-layout wire format, written beside the general one. That was not tried.

# Prefetching a wake-up's working set

**Problem.** A frame should take 0.75 times the CPU time of b92710e, and 8fe79262 took 1.1 to 1.2 times. **The target is missed:** with the changes below, 400 aircraft took [1.09 times](#400-aircraft).

All figures are µs for an aircraft-frame of the reference scenario with one lane. Except for those of 400 aircraft, they are from four cores of an Intel Xeon virtual machine that was busy with other work. Builds are release builds without LTO, unless a row says otherwise.

## Where the time went

A profile of 8fe79262 with 50 aircraft:

| Processes | User space | Kernel |
|---|---|---|
| Channels | 132 | 76 |
| Sensors | 54 | 93 |
| Controllers | 30 | 31 |
| Lane | 30 | 22 |
| Gateway, relays, devices, discrete actuators | 31 | 15 |

A sensor's wake-up has 11,000 instructions and took 18 µs in user space. Single-stepping it showed what it touches:

| Memory | Cache lines | Pages |
|---|---|---|
| Stack, with the node | 141 | 7 |
| Heap | 56 | 8 |
| Offset table and vtables | 34 | 12 |
| Static and shared data | 14 | 5 |
| Constants | 25 | 13 |
| Code | 487 | 77 |

The other roles use 210 to 230 lines of the stack, mostly for messages and records. The earlier prefetch read all 14 KB of the node, of which a wake-up uses about 50 lines, and nothing of the stack below it.

## Roofline

112 processes on one core woke every 20 ms in groups of eight, and each followed a chain of pointers. Two runs:

| Chain | As misses, µs | After one batch of prefetches |
|---|---|---|
| 32 lines of one page | 5.4; 4.7 | 1.7; 1.8 |
| One line of 32 pages | 10.4; 10.3 | 2.8; 2.8 |
| The same in a huge page | 5.7; 5.3 | 1.7; 2.0 |
| 256 lines of 16 pages | 40.2; 38.2 | 3.2; 3.4 |
| The same, with only one line of each page prefetched | | 37.9; 34.3 |

So a cold line costs 150 ns, a page's translation another 150, and a prefetched line about 10. The list must be nearly complete, which may be why the earlier, partial ones gained nothing ([frame-cost.md](../measurements/frame-cost.md)).

## Changes

A temporary patch gave each core's 12 aircraft different executables or switches, in a new random order in each round. A figure is the CPU time of an aircraft's onboard processes. Identical groups differed by up to 2% in a round.

| Change by itself | CPU, in each round | Mean |
|---|---|---|
| Each process lists its next wake-up's memory before it waits, and prefetches it (`WorkingSet`) | −6.6; −12.9; −4.0; −8.2%, and −1.4% in a first run | **−7.9%** |
| The same with LTO, against an empty list | −7.3; −7.2; −7.3; −6.0; −3.0; −8.8% | **−6.6%** |
| The end of the code, the offset table and the vtables in huge pages ([code-pages.md](code-pages.md#the-last-small-pages)) | −4.2; −0.3; −4.8; +0.3%, and −7.1% in a first run | **−2.4%** |
| The same with LTO, in two series | | +0.2; 0.0% |

The list holds 10 KiB of stack, the role's state without the room for larger roles, the law, the receive slots and the outbox as far as the last wake-up used them, the ring's next words, and a channel's newest and oldest record.
It has no effect on any result and takes 0.8 KB: 200 seeds gave the same report. The median latency in the flights of [the layers](#what-each-layer-costs) fell from 356 to 330 µs. A process with warm caches pays for the prefetch instructions, an estimated 0.2 µs in each wake-up.

### Tried, and not kept

Each row is the mean of 3 to 6 rounds, on top of the prefetch.

| Change by itself | CPU | Remark |
|---|---|---|
| The stack and the node in a private huge page | −3.6% | 2 MiB for each process is 7 GB for the frame's processes of 400 aircraft. It also needs the next row. |
| The stack beside the heap, so that the kernel walks one branch of the page tables | −1.1% | It needs a stack switch in assembly. |
| The sampled functions ordered together | −2.0%; with LTO −1.7 and −0.4% | A list of symbols, which each change outdates. |
| The frame's crates in one huge page of code | −0.3%; with LTO +0.1% | |
| Sensors wait in `sigtimedwait` for `SIGIO`, and poll no descriptor | −0.7% | |
| No `rseq` and no AVX-512 in the C library | −0.4; +0.6% | Two single runs had shown −4 and −6%. |
| `Values` copied and compared as a fixed array, and a shortcut in `get_lock` for one lane | −0.5% | The channels gain 2.5%, and the sensors lose 1.5%. |
| 5 or 15 KiB of stack in the list | +0.4; +1.0% | |
| Also the vDSO's pages, thread-local storage and the C library's data | +1.6% | |
| One line of each range first | +3.5% | |
| Prefetching into the second-level cache; for writing | +2.7; +6.5% | |
| Prefetching 48 KB of heap without a list | +2.7%, one run | |

**Wrong guesses.** That the copies of large records are the cost: `memmove` has about 20 µs, but no caller has over 3. That timers cause costly exits to the hypervisor: arming and cancelling them takes 6 µs in all.
A single run of this method can be off by 5%, because the kernel's tick falls on the same aircraft in every frame. Hence the random order.

## What each layer costs

Dev builds flew side by side in `benchmarks/frame_cost.py`, with 12 aircraft on one core each, for eight rounds. So few aircraft overstate the shared processes of the last two rows. The commits between the columns were not built.

| Processes | 829db40 | b92710e | 8fe79262 | With both changes |
|---|---|---|---|---|
| Channels | 134 | 143 | 164 | 141 |
| Sensors | 119 | 124 | 130 | 119 |
| Controllers | 43 | 47 | 52 | 45 |
| Lane | 35 | 37 | 41 | 36 |
| **The frame's processes** | **331** | **349** | **387** | **341** |
| Their wake-ups | 8.3 | 8.4 | 8.4 | 8.3 |
| Relays | | | 14 | 13 |
| Gateway, devices, discrete actuators, runner | 49 | 56 | 72 | 67 |

No layer has added a wake-up to the frame. The 56 µs are spread over all roles, and over half are in the channels. [cheaper-frame.md](../measurements/cheaper-frame.md) attributes the second step to declared signals, live changes and sample digests.

## 400 aircraft

Commit 807c281e, which has both changes, alternated with b92710e on an otherwise idle virtual machine with 32 AMD EPYC cores. A cell has the seeds 9321001 to 9321004.

```sh
gerrow run scenarios/reference.toml --aircraft 400 --scale-rates --duration-s 20 --seed SEED --output-directory output
```

| Figure | b92710e | 807c281e |
|---|---|---|
| CPU for an aircraft-frame, µs | 452; 402; 403; 386 | 438; 454; 438; 429 |
| Median frame latency, µs | 390; 340; 340; 320 | 360; 380; 360; 350 |
| Mean PSS of a process, KiB | 350 | 550 |

No run missed a frame or violated a promise, and every command executed. The host withheld 188 core-seconds in the first run of b92710e, and the other three pairs differ by 9 to 13%.
The side-by-side flights above gave 1.04 times. 8fe79262 was not flown on this processor, so whether the prefetch gains anything there is unknown.

## What stands in the way

A profile with call graphs after both changes, of 435 µs in the frame's processes:

| µs | Where |
|---|---|
| 93 | `sendmmsg`, with the delivery and the wake-up of each receiver |
| 47 | `recvmmsg` |
| 42 | Context switches |
| 24; 13 | `ppoll`; its timers, and the rest of the kernel |
| about 55 | The first instructions after each wait, and the prefetch |
| about 160 | The protocol, the law, MACs, digests and the recorder |

The kernel's part is misses on its own structures for each socket and task, which a process can't prefetch. It is half of the frame, and with the returns from it about 0.65 of the cost of b92710e's frame processes.
The first channel of a frame also takes 22 µs more than the others for the same work, presumably because it loads their code. Reaching 0.75 needs fewer processes or datagrams in a frame.

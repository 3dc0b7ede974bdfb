# Outages that no probe saw

**Problem.** Three long runs on one machine lost 5 to 37 frames in a row on a few aircraft, and one executed a command
a frame late (P3). The stall probe saw nothing, and the seeds reproduced nothing. So the cores ran, and single processes
didn't.

**Wrong guesses:** a first-touch fault of a fresh page, and the start of the storage thread.

**Cause.** `/proc/vmstat` showed that the kernel's background compaction had moved 5.4 million pages on that machine. To
move a page, the kernel unmaps it from every process, in batches, and a process that touches it sleeps until the batch is
over. A page of the executable or of the C library was mapped by 5,200 processes, so one batch could take a tenth of a
second. The probe touches few pages, and so slept on none. The machine also reclaims file pages that have been idle for a
minute, which makes rarely run code, such as that of a command, wait for the disk; that was not reproduced.

Writing to `/proc/sys/vm/compact_memory` during a run of 275 aircraft reproduces it:

| Build | Pages moved | Missed frames | Of those, with no stall or fault |
|---|---|---|---|
| dynamic, from the file | 1,036,000 | 2,220 of 275,000, up to 6 in a row | 2,154 |
| the same | 26,000; 5,800 | 195; 0 of 123,750 | 194; 0 |
| static, from huge pages | 118,000; 6,900 | 0; 1 of 123,750 | 0; 1 |

The records of the original outages were gone, so this is the likely cause and not a proven one.

**Options.**

| Option | Verdict |
|---|---|
| `mlockall` | prevents reclaim but not compaction, unless root clears `vm.compact_unevictable_allowed`; the usual limit of 8 MiB is also too small |
| `MADV_COLLAPSE` on the executable's file | worked here, but depends on the kernel's configuration and the file system, and can still be reclaimed |
| a copy in a memory file, collapsed to huge pages | chosen: compaction skips huge pages, there is no disk behind it, and it needs no privilege |
| remapping the shared libraries onto such a copy in each process | more unsafe code, and a library upgrade between two starts would mismatch |
| static linking | chosen: no library is left |

**Linking.** `crt-static` in `RUSTFLAGS` breaks procedural macros unless a target is named, which moves the executable out
of `target/release`, and `cargo install --git` ignores `.cargo/config.toml`. So a build script does it (`crates/link`), which a
user's own law can call too.

**It is also faster,** because one TLB entry covers the code. The method is in [frame-cost.md](../measurements/frame-cost.md):

| Change by itself | CPU |
|---|---|
| huge pages | −8% |
| static | −3% |
| a fixed address in place of a position-independent executable | −2, −2, −4, −5% |
| position-independent, with code and data under one page table | +1, −1% |
| hot functions ordered together, without huge pages | −2%, within the noise of that method; not kept |

The fixed address also halves a process's memory (PSS 440 → 230 KiB), since nothing is relocated.

**The price.** The gateway's code is no longer at a random address; its stack and heap still are. It parses requests in safe
Rust, and passes text to SQLite only as bound parameters. Host names resolve through `/etc/hosts` and DNS, which are built
into the C library. A fix in the C library now needs a rebuild. `perf` needs `--symfs` to find the symbols.

## The last small pages

The kernel maps a huge page only if the segment covers all of it. So the last part of the code, with the C library, was in small pages, and so were the offset table and the vtables.
A linker script now pads the code to a multiple of 2 MiB, and gives those tables a huge page of their own. That saves 2.4% without LTO, where calls between crates pass through the offset table, and nothing with it
([working-set.md](working-set.md)). Cargo's default for a user's own law is no LTO. The executable grows by up to 4 MiB of zeros. The script is for LLD, so the build script first tries it on an empty program, and otherwise leaves it out.

## Page faults on the shared copy

**Problem.** In a 3 s run, a controller stopped for 99 ms between recording a command and sending it, while its core ran everything else.
It showed only because the test harness then killed both controllers (below).

**Wrong guess, again:** the start of the storage thread. 6,985 starts took 0.14 ms at the median and at most 1.3 ms. That is too much
for a frame, so the thread now starts before the first one, but it was not the cause.

**Cause.** A temporary log of every wake-up over 8 ms showed it in 5 of 10 runs of 400 aircraft: channels and sensors on different cores
stopped inside code with no system call, for up to 105 ms, and all continued in the same millisecond. That leaves page faults, and the
only pages that they share are the executable's. A fault locks the page, so all wait for one preempted holder; who held it was not
traced. Most such faults come in a process's first frames, but each rare path has its own, such as the first command, and in `surfaces`
one would cost five frames. The first wrong guess above was therefore half right.

**Fix.** Each process maps all of the executable with `MADV_POPULATE_READ`, and its data with `MADV_POPULATE_WRITE`, before it takes its
priority. Unlike `mlockall` that needs no limit raised. The same log then showed no such stop in 8 runs. Two of them still missed frames,
5 in a stall of 20 ms and 11 whose record was not kept.

**The harness's share.** The runner moves an armed trigger to whichever controller is active. The stopped controller had fired it and
not yet said so, the standby took over, and the late report then killed the standby too: 13 missed frames. The fault now goes to the
controller that reports it.

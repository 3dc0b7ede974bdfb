# A stopped supervisor blocked a law that prints

**Found by.** An independent test of b92710e.

**Effect.** After Ctrl-Z or SIGSTOP, the channels blocked, and the aircraft entered the safe state.

**Cause.** The children's standard error is one pipe, which only a thread of the supervisor read. The write needs a target that never blocks and never fails.

| Option | Assessment |
|---|---|
| A non-blocking pipe | `println!` panics on `EAGAIN`, so the law fails instead. |
| A UDP socket | It drops lines in a burst while the supervisor runs, such as the errors of a start, and rejects a write above 64 kB. |
| A memory file that the supervisor reads | It grows without a bound during the stop. |
| A reader thread in each channel | A crash loses its last lines, and each aircraft needs three more threads. |
| A `poll` for free space before each frame | Another channel can take the last free page first. |
| Ignoring SIGTSTP | SIGSTOP and a debugger remain. |
| A reader process | It needs supervision of its own, and must outlive the children. |
| The writers discard a backlog long before the pipe is full | Chosen. |

**Fix.** The pipe has 1 MiB. Each onboard process opens a read end of its own, and in every 16th wake-up empties a pipe that is over a quarter full. It leaves a warning in place of the dropped lines.

**Cost.** One descriptor, and one `poll` in 16 wake-ups, which was not measured. A host's processes can still block if they print over 256 KiB between two such checks, which are at most a few frames apart.

**Test.** `check_printing_with_stopped_supervisor` in `tests/failing_law.rs`.

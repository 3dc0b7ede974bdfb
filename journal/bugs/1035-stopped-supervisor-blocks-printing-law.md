# A stopped supervisor blocks a law that prints (open)

**Found by.** An independent test of b92710e.

**Effect.** After Ctrl-Z or SIGSTOP, the channels block, and the aircraft enter the safe state.

**Cause.** The children's standard error is one pipe, which only a thread of the supervisor reads. The write needs a target that never blocks and never fails. None of these was built:

| Option | Why not |
|---|---|
| A non-blocking pipe | `println!` panics on `EAGAIN`, so the law fails instead. |
| A UDP socket | It drops lines in a burst while the supervisor runs, such as the errors of a start, and rejects a write above 64 kB. |
| A memory file that the supervisor reads | It grows without a bound during the stop. |
| A reader thread in each channel | A crash loses its last lines, and each aircraft needs three more threads. |
| A `poll` before each frame | Another channel can take the last free page first. |
| Ignoring SIGTSTP | SIGSTOP and a debugger remain. |

A reader process in its own process group would do. It needs supervision of its own, and must outlive the children.

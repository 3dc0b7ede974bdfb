# A law with global state

**Problem.** A wrapper for generated C copies `State` into the globals, steps, and copies it back. That is a pure function
on one thread, so `determinism` passed it. The simulator and the checker call the law from every core, and reported false
violations of P1.

| Option | Consequence |
|---|---|
| A mutex around every law | Needs no declaration, but serializes the steps of pure laws too. |
| Thread-local globals | Parallel, but the generated source must be edited. |
| A copy of a shared library for each thread | The executable is linked statically. |
| A process for each thread | Two context switches for each step. |
| The law declares `HAS_GLOBAL_STATE`, and gets a mutex | Chosen. Selection and serialization stay outside it. |

A declaration can be forgotten, so `determinism` flies four aircraft in turn and then on four threads. It repeats them for
2 s and not for a number of frames, because on one core calls overlap only at a preemption.

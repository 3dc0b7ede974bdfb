# One harness and one checker

## Problem

The protocol's tests, the model check and the simulator each had their own processes, disks, journal and event loop, and their own
implementation of the promises. Each new effect of a state machine had to be written three times. They also differed where nobody had
chosen it. The model's sensors were scripts that imitated the real one. Only the simulator's gateway waited for its disk. None could
pause a process between a check and its action, which is how cargo came to drop 2.2 s after its expiry with every check passing.

## Options

| Question | Options | Choice and reason |
|---|---|---|
| What differs between the three | flags in one loop; a trait | The trait `Environment`. The world has the mechanisms and makes no choice. The environment is an argument of each step and not a field, so a test keeps its filters and the search clones its network without the world knowing of either. |
| Where it lives | a module of `testbed`; a crate | The crate `harness`. As a module, the protocol's tests and every mutant of the protocol would rebuild the gateway and the supervisor. |
| A pause between two actions | give each action a duration; leave the rest of the outbox with the process | The outbox. Durations would multiply the steps of every wake-up. Events are recorded at the poll, since the runtime stamps them with that time too. |
| When such a pause starts | at its scheduled time, shortened by the wait for the next wake-up; defer the injector | Defer the injector, by at most a frame. A 30 ms pause that waited 19 ms for its process would have been 11 ms long. |
| Sensors in a cloned world | scripted sensors; a driver for each clone; one slot that holds the airframe during a poll | The slot. The model check now runs the real sensor and the real physics. |
| The checker in a search | an incremental copy of its rules; clone it at each branch; replay the schedule's events at its end | Replay, from a checker that has judged the warm-up once. A state's hash includes the events against which later ones are judged. |

## Cost

A drawn seed took 0.62 core-seconds with one lane and the lean first attempt. It takes 1.3 now, with half of the seeds on three lanes
(thin LTO, a busy machine, 90 seeds). The profile is flat: postcard 18%, `memmove` 11%, SipHash 11%, Ed25519 9%, BLAKE3 4%, the checker
5%, and the harness with the fault wrappers 15%. Removing the harness's whole share would gain a sixth, so it was not tuned, and the
campaign is divided among machines. Link delays moved from the sender's wrapper to the environment, because a delayed datagram would
otherwise have left a process that was paused before sending it.

## What it found at once

- With one deviation, the model check excluded all three healthy channels. A new history that begins in mid-frame gives two records
  with one parent and the same inputs, which a controller took for evidence.
- A lane with no flight record marked its boot frame missed, although the previous boot had applied it. The scripted test of that case
  had passed, because it erased its own checker's memory together with the record.
- The planted bug `recovery-from-one-peer` could not have been caught: every restart of a lane named a base, and the checker let
  any base excuse a fork. Lanes now record their history.

## Wrong guesses

The scripted tests first declared the sender of every rewritten message Byzantine. Tests rewrite all three channels' messages to one
receiver in order to imitate loss, and the checker then saw no healthy vote. Only a forged sample, vote or binding now declares a liar.

The simulated surface timed out by the clock of the lane that applied last, and a lane 1 ms behind then completed the fifth frame after
the timeout. Delaying the timeout by half a frame hid that, and broke the test of P5's five frames. Real clocks differ too, so the
checker now accepts that order.

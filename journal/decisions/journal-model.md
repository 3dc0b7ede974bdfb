# The journal's exhaustive model

**Problem.** The first model of "an ID is new only by proof" assumed that a device and the journal never lose their memory together. A
single gateway on the devices' machine breaks that. It also left out the waiver, a refusal that three replicas show before the device has
closed it, and the first mark. [models/journal_model.py](../../models/journal_model.py) adds them.

## What a gateway does with a controller's newest record

| Option | Result |
|---|---|
| The chain continues from the mark, and a controller's newest record only blocks typed IDs | Fails, by reasoning. After the machine's loss, a generated ID forks from the stale mark and becomes the newest record. It hides the executed one from the next start. |
| The first answer of either controller is enough | Fails: a liar answers first, with nothing. |
| The chain continues from the highest record that anybody offers | Modelled. Executed after refused, in 511,437 states: a liar offers a fork that an empty journal signed, after a stale one has closed its sibling. |
| The same, and each boot first closes the head under a new sequence number | Modelled. That trace is gone. But every command then waits for the controllers and for one more closure, and the closure ends the inherited commands. |
| Forks are merged, and a controller reports all its heads | Chosen. No record is ever abandoned, so no order of boots is needed, and a generated ID waits only for the mark. |

## Counterexamples to the chosen design

| Trace | Rule |
|---|---|
| `a` and `b` are sent to two actuators, and the disk is copied. `a` is abandoned and `b` executes. The journal and the device of `b` go back. Nothing shows a loss, so `a` is resumed and executes after `b`. | Resuming needs the devices to remember every later record. |
| An old refusal of `a` is fetched while `a` is queued again. The disk is copied, `a` is refused, and the copy comes back. The row looks unsigned, so it is resumed. | An ID with a refusal on any fork is not resumed. |

The first fix of the second was to compare all of the ID's records with the marks. That failed once the device went back too.

## Results

No violation in 15 configurations of 4.2 million states in all, in 3 minutes on 4 cores. `g` is a generated ID, and "machine" is the
journal and a device together, with one intact controller.

| IDs | Restarts | Losses | Also | States |
|---|---|---|---|---|
| `a` | 3 | machine | | 118,810 |
| `a` | 2 | machine | an old record offered | 51,364 |
| `a` | 2 | machine | replicas' refusals, waiver | 160,938 |
| `a` | 1 | machine | all of these, first mark | 86,520 |
| `a` | 2 | machine | the intact controller unheard | 20,504 |
| `a`, `g` | 1 | machine | the intact controller unheard | 186,167 |
| `a`, `g` | 2 | journal | | 509,594 |
| `a`, `g` | 1 | machine | | 82,015 |
| `a`, `g` | 1 | journal or mark | an old record offered | 1,570,708 |
| `a`, `b` on two devices | 1 | machine | | 285,530 |
| `a`, `b` on two devices | 1 | journal | an old record offered, waiver | 967,564 |

Each of the 24 rules and assumptions has a counterexample when it is dropped. The first mark has none: a device that starts already
forgets its earlier boots.

## Limits

- The bounds are smaller than the first model's three restarts with two IDs, since forks multiply the states. Naming records by their
  order of signing took over 3 GB for one restart. Naming them by content, and discarding unreachable ones at a restart, took two IDs
  from 186,183 states to 14,746.
- A controller offers one old record, and a device goes back once.
- A receipt takes no time, and a change of leader within an epoch is no step at all. The simulator covers both.
- A waived ID, and a refusal that was lost before its closure, are exempt from the checks. Every other ID is still judged.

# One launcher, and one checker of histories

## The problem

At b92710e, 438 scripts in `reproductions/` each showed one bug, and CI ran 31 cases of them. Nothing protected a redesign. Their library had 21 files and several launchers (`Fleet`, `Deployment`, `Testbed`,
`RoutedFleet`, `LocalFleet`), and the promise check had its own. Three checkers judged clients' histories: the promise check, `reproductions/load`, and one with real power cuts that was not in the repository.
Each had its own version of "executes once", "in order" and "a final state stays".

## Isolation

| Option | Result |
|---|---|
| A process for each test, under `unshare` | It needs its own transport for pytest's reports. Kept only for the old scripts. |
| One namespace for each worker | Rules, mounts and routes would outlive their test. |
| `unshare(2)` in a fixture, and `setns(2)` back | Chosen. Ports and addresses are constants, and nothing needs cleaning up. |

A pid namespace can't be entered that way, since a thread that has unshared one can start no further thread. The supervisors get a parent-death signal instead.

Two wrong guesses:

- We expected partitions to work on loopback. The replicas' TCP connections have the source address 127.0.0.1, so an "isolated" leader went on leading. The launcher refuses that combination.
- After a power cut we mounted the image again at once, and one campaign in two got EIO. We took it for the dead machine's mount namespace, which can hold the old file system a little longer. The launcher now waits until the loop device is detached.

## One checker

The promise check was the base, since only it had a test for each clause. Its clauses are now of two kinds: those that need only the clients and the physics, and those that need a complete record.
The campaigns with power cuts use the first kind, and the nine earlier ones both, with their load and faults unchanged.

Physics protocol 2 names each effect's command. That deleted the matching of effects to commands, which all three checkers had done by times and actions, and the excuse for a fleet on one host that loses its disk.

These clauses of `reproductions/load` have no successor. None of them was judged in CI.

| Clause | Why |
|---|---|
| Positions count from 1; counters never decrease; a stream's IDs are numbers that increase | Groups G and R changed these promises. |
| The status's `frame` never decreases; a 30 ms pause raises no alert; another replica accepts within 1.5 s; one fault costs no frame | They need quiet cores or equal wall clocks. `P4.order`, `liveness.frames` and the tests in `tests/` cover them. |
| A discrete command executes within 40 ms of its cancellation | The manual promises that only if the cancellation arrives. The bound is now a signature's validity. |
| The status's setpoints stay in the envelope | This load never leaves it. |

## The scripts

All of them would have added 11.5 minutes to CI ([baseline](../measurements/scripts-at-b92710e.md)). A script went if a Rust test has its trigger or its mechanism is gone, and otherwise became a system test.
We matched scripts to tests by the journal's files and the tests' names, and did not plant each bug again. The files of `bugs/` still name the scripts, which are in commit b92710e.
Most of them [ran once more](../measurements/changed-checks-since-b92710e.md) on the redesigned build before they went.

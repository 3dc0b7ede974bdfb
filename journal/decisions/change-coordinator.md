# The coordinator of changes

**Problem.** A change of a flying fleet takes several steps on each of many aircraft. The gateway or any host can fail between two of them.

## Choices

The alternatives were weighed by reading, and none was built.

| Question | Alternative | Chosen, and why |
|---|---|---|
| What is stored? | a fixed list of steps | A goal for each aircraft. The next step follows from the current configuration, so a goal survives a dead target. |
| How many changes run? | one | Several, with one open step for each aircraft. A change that waits for a dead host must not block that host's drain. |
| Who may write? | any replica, through the leader | Only the leader of the coordinator's own term. A forwarded write could undo its successor's steps. |
| Versions after a restore | the stored version plus one | At least the Raft epoch, and each step first asks the aircraft's hosts for newer ones. The epoch follows the wall clock. |
| Port rows | one allocator for the fleet | Each gateway has its own rows, since gateways don't know each other's slots. |
| A lower `aircraft` | retires the last aircraft | An error. An outdated fleet file would stop flight control, so `retired_aircraft` names each one. |

**Wrong guesses**, both found by the tests of `crates/changes`:

- A key rotation waited for a process on a dead host, and so blocked that host's drain for good. A step no longer verifies processes on drained hosts.
- Moving a host's processes together put two computers on one machine when six hosts became five. A unit is now split where that keeps them apart.

## The service

- **Every gateway or none.** The first command line changed only the gateways in `--gateway`, and reported success. Each gateway now states its index and the fleet's count, and a missing one is an error before any change.
- **Tail numbers are read like any replicated value.** A follower's cached table was up to 250 ms old, and two quick changes could pass a name to another aircraft. A request with a tail number now waits for a read index. A request with a number pays nothing.
- **The first leader stores the fleet file's tail numbers.** Replicas used to refuse each other if their files differed. After an `apply`, one that restarted with the new file would have been locked out.
- **The records' keys name the authority.** New key files have other host identities, so the records of earlier ones must not count.
- **An added aircraft gets the next index of the running gateway.** A restart of the gateway for each one would have been less code, and would pause every aircraft's commands.
- **The core refuses a retired aircraft's commands.** A filter before the core let a held command through after the check for open ones.
- **A drain that leaves a process exits with 1.** With 0 and a warning, a script would shut down a host with airframes.

A test with an erased gateway found that the coordinator adopted an added aircraft from the hosts, and never gave it to its own supervisor. It now compares every changed aircraft with its own hosts each second.

## Times

The dev profile, on a shared machine with a load of 77 or more on 32 cores.

| Work | Time |
|---|---|
| Three plans for 4,000 aircraft on 200 hosts, with the test's set-up and without HTTP | 0.56, 0.56, 0.57 s |
| `gerrow drain` of one of 7 hosts of 16 aircraft: 34 and 31 processes. Loopback, 8 cores, three replicas. | 1.85, 1.86 s |
| `gerrow drain --undo` after each | 1.03, 2.15 s |
| The same drain with 112 aircraft: 224 processes, which is 16 aircraft's share. One run, with the load at 320. | 35.5 s |

The last fleet had about 1,570 processes on 8 cores. That probably explains its time, but no run on enough cores has shown the goal of 5 s.

## Later corrections

| Bug | Cause | Fix |
|---|---|---|
| 799: every deployment reversed itself once an aircraft had about 11,000 commands. | A restarted controller is `starting` while it checks its older segments, 10.5 s for one. The limit was 10 s. | A controller that is heard and `starting` has an hour. A faster check would run on its real-time thread. |
| 798: a replaced replica never started again. | Only its gateway's aircraft named it, and the last had been transferred. | That transfer is refused. Keeping the last such configuration on the host would not survive an empty disk. |
| 811: a rollback during the deployment reported success for no aircraft. | No aircraft had the release yet. | It is refused until the deployment has ended or is cancelled. |

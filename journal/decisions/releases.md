# New builds and laws in flight

**Problem.** A new build or law stopped every aircraft. A rolling restart of the hosts, which was unsupported, cost each aircraft 370 to 883 frames, since one differing byte of the executable was refused.

## Choices

The alternatives were weighed by reading, and none was built.

| Question | Chosen | Rejected |
|---|---|---|
| What is upgraded? | An aircraft's processes, to an executable that its configuration names | Whole hosts only. The law is compiled in, so one aircraft's law needs its own executable anyway, and an airframe's host can't restart in flight. |
| How does the file travel? | The operator copies it to one host, and the others download it by its hash. | A copy on every host by the operator: a host with an empty disk could not start its processes. An upload to the API: the journal would replicate it. |
| How does a process restart? | As a move to its own host, with new keys | A plain restart: a late heartbeat of the old process would pass for the new one's. |
| Where is the canary? | The command line submits two changes. | In the coordinator: each gateway has its own, and they don't wait for each other. |
| What does a rollback name? | The release to withdraw | Nothing: repeating the command after a timeout would deploy that release again. |
| How does a law change? | All processes restart together, through the safe state. | Both laws in one executable, switched by a command. It needs no safe state, but each build would have to carry its predecessor's law. |
| Who tells the checker the law? | The lanes | The channels, one of which may lie. |

The compatibility of two builds rests on `WIRE_VERSION` and `LAUNCH_VERSION`, which a developer must raise. Nothing detects a forgotten one but the canary.

## Frames lost to a rollout

One machine with other load, 8 cores at high priority, dev profile, a file of 45 MB; 16 aircraft on 7 onboard hosts. A rollout takes 8 to 11 s, which is about 7,500 frames. Each row has three runs in one fleet.

| Change | Missed in a deployment | In its rollback |
|---|---|---|
| first version | 10, 48, 37 | 1, 5, 3 |
| loads at the lowest priority; a successor starts 300 ms after its predecessor's stop | 0, 38, 47 | 0, 2, 2 |
| each host begins its load at a random time within 2 s | 3, 3, 4 | 0, 2, 3 |

The first guess was that a restarted sensor and channel reach only some peers until those have the new keys. The delay against that gained little, and the two changes of the second row were not measured apart.
A trace then put every missed frame of three rollouts in the first 0.65 s. Seven hosts on one machine copied the file into huge pages at once, which by inference stalled it. Separate machines would stall together too.
The cause of the remaining frames is unknown. With 2 aircraft, one run missed none.

## What ran

`test_releases.py` covers a rollout with a canary, a rollback, a release that can't start, an empty disk, and a law with another name. Two cases ran once with a build whose throttle is 1% lower:

- Under the reference's name and version, its first channel was excluded, and the deployment reversed itself. All 396 commands executed.
- Under another name, the change of the law cost its aircraft 6 frames and the other none. `replay` recomputed 234 outputs with the old build and the other 181 with the new.

No test runs builds of two commits together, and the simulator has no deployments.

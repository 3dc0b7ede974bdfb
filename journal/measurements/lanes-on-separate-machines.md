# Three lanes on separate machines

Goal: 400 aircraft on 50 four-core machines under 10 missed frames per million. **The goal is missed, and at that load three lanes miss more
frames than the one lane of commit 41f8a46.** The main cause turned out to be [real-time priority](../decisions/normal-priority.md).

All runs: the reference scenario on shared virtual machines joined by user-space tunnels, MTU 1500. Steal time was 0 to 200% of a core and changed
within minutes, and other jobs of this project ran on neighbouring machines during some series. Figures are missed frames per million.

## The roofline

A frame needs about 27 datagrams between machines, so a machine with the share of 8 aircraft sends 10,800 a second. The bare pattern strains
a four-core machine at 23,000. A send costs about 35 µs, and an aircraft-frame 1,750 to 2,000 µs of CPU against 820 with commit 41f8a46: 0.7 to 0.8 cores
before the tunnel's share. A repair round costs about as much as a first attempt, so a fleet that repairs every frame is at the limit.

## 200 aircraft on 25 four-core machines

One run of 8 to 30 s for each figure. Short runs include aircraft that started late.

| Step | Missed | Kept |
|---|---|---|
| First build; variants of its message pattern | 57,404; 71,025 to 81,070 | |
| The same on two of the four cores; with `hop_delay_us` 4,000; unpinned | 38,450; 19,630; 766,940 | |
| No clock probe for a late datagram, and votes on one parent only | 14,280 | yes |
| Channels wait only for sensors that were on time | 21,310; 1,925; 19,050 | yes |
| One phase for each placement and no ring exchange; also on one core; on two cores | 3,313; 24,538; 14,750 | |
| One phase, on three cores; on two cores with votes to the active controller only | 2,763; 1,963 | |
| Commit 41f8a46, between these | 260; 40 | |
| The bare pattern with 1% loss, between these | 158; 1,192; 100 | |

In the run of 19,050, nearly all misses came in fleet-wide bursts of 15 to 25 frames, every 2 to 5 s, and 85% with no host stalled. That fits a loop in which
requests for late input delay other aircraft until the leaky buckets are full. The next series ran at once on a quiet and a noisy set of machines:

| `hop_delay_us` | Bucket, leak | Other | Quiet | Noisy |
|---|---|---|---|---|
| 3,000 | 8, 1/32 | | 7,550 | 25,683 |
| 3,000 | 4, 1/8 | | 5,108 | 34,558 |
| 3,500 | 48, 1/256 | | 250 | 20,725 |
| 4,000 | 8, 1/32 | | 58 | 2,875 |
| 4,000 | 4, 1/16 | no ring exchange | 33 | 10,142 |
| 4,000 | 48, 1/256 | | 8 | 6,858 |
| 4,000 | 48, 1/256 | three cores | 433 | 1,408 |
| 4,000 | 48, 1/256 | no ring exchange | 67 | 4,450 |
| 4,000 | 48, 1/256 | no ring exchange, one phase for each placement | 0 | 1,942 |

So the default became 4,000, and aircraft with one placement got consecutive phases. In these runs the third lane never asked at 4,000. With a machine down that
cost 45 per million in the simulator, so it now asks as the others do, and a frame has three rounds. Neither that nor consecutive phases was timed by itself on real machines.

## 400 aircraft on 50 machines

| Machines, 60 s | Three lanes, commit 5afe843 | One lane | Commit 41f8a46 | Bare pattern, 1% loss |
|---|---|---|---|---|
| four cores | 7,303 | | 178 | 252 |
| two cores | 791,159 | 4,228 | 3,469 | 450 |

Commit 4a38d06, with a third repair round, then missed 27,600 on the same four-core machines, and commit 41f8a46 141 directly after it. No host was stalled in
78% of those misses. Whether the third round or the machines made it worse than 7,303 was not measured.

On the two-core machines, 200 aircraft missed 5,380, and 400 missed 426,193 with every request and the ring exchange off: there the first attempts alone are too much.

On four cores, in a noisier quarter of an hour, with runs of 12 s in which many aircraft started late:

| Switched off | Missed | Of them after the vote |
|---|---|---|
| Nothing | 36,071 | 34,300 |
| The lanes' rounds | 48,900 | 12,400 |
| The channels' requests and second exchanges | 14,238 | 13,500 |
| Those, and a lane's rounds within 4 frames of its last | 13,529 | 12,600 |
| A lane's rounds within 4 frames of its last, and the ring exchange | 24,150 | 22,800 |
| Every request (a third of the frames unchecked) | 76,225 | 8,800 |

A rule that asks only in every eighth frame once three in a row were late missed 17,055, 60,153 and 17,113, alternating with 33,008, 23,338 and 18,545 without it.
It was not kept. In these runs 57 to 92% of the misses had a stalled host, and p99 was 17 to 18 ms with or without requests.

## Lost machines

On 50 four-core machines, `gerrow host` also flew with 30,000 uplinks an hour and no injected loss. One onboard machine at a time lost power, was paused or
partitioned for 4 s, had its wall clock stepped, or returned with an empty disk. Then all 50 were restarted in turn, 2 to 2.5 s apart.

| Aircraft | Interval | Missed frames | Longest run | Frames in the safe state | Commands |
|---|---|---|---|---|---|
| 200 | the five faults, 48 s | 116 of 480,000 | 2 | 0 | all 1,250 of the flight executed once |
| | the rolling restart, 103 s | 152 of 1,030,000 | 4 | 0 | |
| | the fleet's start and shutdown | 373 | 9 | 11 | |
| 400 | the whole flight | 109,960 of 4,653,212 | | 25,778 | 1,576 executed once; 7 were lost or refused with their actuator |

## What is left

- **Cost.** The bare pattern holds on machines where the product does not, with as many first attempts. The product's CPU for a frame and the size of its
  datagrams are the differences; neither was profiled on these machines. One packet for several aircraft and segmentation offload are untried.
- **Feedback.** Requests multiplied the misses by about three in one series on noisy machines. A receiver can't tell a lost datagram from a late one.
- **Violations under overload.** Runs above reported late commands (P3), sensors left out of 50 outputs (P1), early samples (P4) and outages without a recorded
  safe state (P5). Channels now wait for a late sensor in every 16th frame, which did not end the P1 reports.

## The figures of release 829db40

The target of 10 missed frames per million is missed. **Allow at most eight aircraft for each four-core machine.** Two-core machines don't carry that load.
These figures are of commit 829db40. A cell has three runs of 60 s of `scenarios/reference.toml`, with three lanes, default settings and no LTO.

| Onboard machines | Aircraft | Missed per million | Frames in the safe state | Violations | Frame p99, ms | Uplink p99, ms |
|---|---|---|---|---|---|---|
| 50 with four cores | 400 | 168; 991; 784 | 0; 11; 0 | 0; 0; 0 | 11.9; 14.1; 14.5 | 93; 94; 85 |
| 12 with two cores | 96 | 833,632; 819,500; 807,764 | 104,099; 94,500; 90,227 | 10; 43; 18 | 20 | 2,720; 2,284; 4,066 |

The machines are shared virtual machines, joined by user-space tunnels with an MTU of 1500. Their speed varies tenfold between runs. A fifth more run the gateways
and airframes. The two-core row predates the surface's reports and `SCHED_BATCH`. On each machine:

```sh
gerrow run scenarios/reference.toml --aircraft 400 --scale-rates --duration-s 60 --set uplinks.ttl_ms=2000 \
  --hosts HOST,... --host-index I --start-time UNIX_S --secret-file secret --output-directory output
```

Processes that spin until their restart cost their neighbours up to 12 frames each, on machines that were also being starved. The loss of real machines was last
measured with an earlier build.

Missed frames per million in three alternating runs of `benchmarks/compare_hosts.py`: the reference scenario for 20 s, 192 aircraft on 24 shared four-core virtual machines, dev profile. Such machines vary from minute to minute.

| Release b92710e | `automatic_moves = false` | Default | `placement = "three_machines"` |
|---|---|---|---|
| 1,255; 1,656; 229 | 229; 57; 271 | 0; 708; 16 | 10; 479; 10 |

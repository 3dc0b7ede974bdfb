# Drawing conditions that catch the planted bugs

## Problem

A campaign without a violation means something only if the same campaign finds bugs that are there. Of 25 planted
bugs, the first drawn conditions caught 21 within 80 seeds. These had independent fault arrivals of at most 5 s.

| Survivor | Why | Change |
|---|---|---|
| uplink-with-one-channel | the checker allows the gateway 3 s to notice, and two channels were rarely down that long | a fifth of the entries last 3 to 20 s |
| refusal-without-proof | needs an execution, then silence until 2 s after the expiry | a command triggers a long partition of the gateway |
| deduplication-by-sequence-only | needs a gateway that loses its disk and is back within the 2 s before a resubmission | a command triggers a short kill of the gateway |
| window-not-checked-after-fsync | channels bind again in every frame, which renews the window during a slow fsync | a command triggers a pause of both controllers or two channels; more slow fsyncs |

The changes were made together, so their separate gains were not measured. Raising all fault rates was not tried: 4% of
the frames were already missed, and an aircraft that doesn't fly tests nothing.

The counts of rare paths showed one more gap: 4 restored setpoints in 300 seeds. Restarting `surfaces` together with
all five computers gave 905 in 250 seeds, and found an actuator that drops deliveries silently while its clock is ahead.
An intent that overruns its window is still rare: 5 times in 250 seeds.

## Result

All 25 were caught within 90 seeds, and within 168 after later fixes to the protocol. The seeds change with any change of
the protocol or the conditions.

One of those fixes made the evidence against a channel expire after 40 frames, and `no-readmission` then survived 400
seeds. The conditions were not at fault: its edit disabled only the readmission after 10 matching frames, so the channel
still came back. It now disables both. No promise separates 10 frames from 40, so the first edit alone is not caught.

| Mutation | First seed | After later protocol fixes |
|---|---|---|
| one-vote-accepted | 0 | 0 |
| votes-not-verified | 1 | 1 |
| no-parent-check | 1 | 1 |
| late-output-applied | 1 | 1 |
| missed-frames-unmarked | 2 | 1 |
| late-safe-state | 0 | 0 |
| seal-not-verified | 12 | 5 |
| relayed-sample-not-verified | 1 | 1 |
| reset-forgets-setpoints | 0 | 0 |
| no-state-transfer | 1 | 1 |
| no-readmission | 1 | 3 |
| no-deduplication | 1 | 1 |
| deduplication-by-sequence-only | 41 | 2 |
| no-boot-check | 23 | 2 |
| one-binding-accepted | 0 | 6 |
| acknowledgement-on-binding | 0 | 0 |
| window-not-checked-after-fsync | 52 | 37 |
| expiry-ignored | 46 | 79 |
| predecessor-ignored | 0 | 0 |
| signature-not-verified | 1 | 1 |
| standby-always-sends | 16 | 16 |
| confirmed-command-resent | 0 | 0 |
| refusal-without-proof | 32 | 84 |
| uplink-with-one-channel | 89 | 167 |
| exclusion-for-other-inputs | 0 | 0 |

The readmission after 10 matching frames has a unit test in `controller/tally.rs`, since the simulator doesn't catch its loss.

## Lanes, devices and one build

Each bug used to have its own build, and a build now takes minutes. Every edit is now a whole expression, which the script wraps in
a test of an environment variable. So 40 bugs cost one build, and the same binary with no bug enabled is the baseline.

Of the 40, drawn conditions caught 31 within 45 seeds. More seeds were not tried on the other nine, since each seed costs 1.3
core-seconds for every survivor. Four of them had been caught by drawn conditions before, at seeds 2 to 167; the new features dilute the
old ones, and devices and controllers' logs now mask more. Each of the nine got a scenario in `mutations/scenarios` that aims at it, and
was caught within 10 seeds. That shows that the checker sees them. It does not show that a drawn campaign reaches them.

The model check missed `seal-not-verified` at first: the edit no longer reached the seal's code, and the forged lock kept its old
digest. `lanes-two-certificates` caught `no-parent-check` with two deviations until the frame path changed; `reset` catches it with one.
`refusal-not-stored` survived its scenario once the discrete actuators stored refusals too, so that scenario now stops them as well.

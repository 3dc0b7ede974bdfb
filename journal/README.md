# Journal

The journal says why gerrow is as it is: each problem, the options with their numbers, and what failed. An entry describes the code of its time; the [manual](../docs/README.md) describes today's.

## Decisions

### The frame

- [What three channels can tolerate](decisions/three-channels.md)
- [Three lanes](decisions/three-lanes.md)
- [The surface decides the history](decisions/surface-history.md)
- [Actuation at acceptance, and digests instead of samples](decisions/actuation-at-acceptance.md)
- [A sensor that tells each channel something else](decisions/disputed-samples.md)
- [Sensor selection with two samples](decisions/sensor-selection.md)
- [One timer, and a first attempt with no spare datagrams](decisions/repair-timer.md)
- [One round timer](decisions/timing-layer.md)
- [A fault that needs a repair in every frame](decisions/lasting-repairs.md)
- [Requests for what is only late](decisions/late-requests.md)
- [One wake-up for each stage](decisions/triggers.md)
- [Congestion on separate machines](decisions/congestion.md)
- [A busy core must not make itself busier](decisions/overload.md)
- [A safe state that ends without a reset](decisions/reset-after-minority-output.md)
- [The surface on a starved machine](decisions/surface-stalls.md)
- [Settling setpoints across a single lane's restart](decisions/setpoint-intents.md) (replaced by [surface-history](decisions/surface-history.md))

### Time

- [Clock readings as intervals](decisions/clock-intervals.md)
- [Clock errors that no round showed](decisions/clock-errors.md)
- [Frame numbers after every clock and lane record is lost](decisions/frame-floor.md)

### Commands

- [Where a non-repeatable command is bound](decisions/binding-outside-records.md)
- [Short expiries and renewal](decisions/short-expiry.md)
- [One deadline for each command](decisions/command-deadlines.md)
- [A flood of setpoints in front of a fuel cut](decisions/command-slots.md)
- [Where a discrete command commits](decisions/discrete-device.md)
- [A command names its device's memory](decisions/device-memory.md)
- [Remembering an ID for good](decisions/id-memory.md)
- [An ID is new only by proof](decisions/command-chain.md)
- [A gateway that may have forgotten](decisions/gateway-restart.md) (replaced by [journal-ids](decisions/journal-ids.md))
- [Journal IDs, lineages and verdict records](decisions/journal-ids.md)
- [Gaps, waivers and generated IDs](decisions/gaps-and-waivers.md)
- [When one controller's answer is enough](decisions/unproven-marks.md)
- [Restarting a whole host](decisions/whole-host-restart.md)

### The gateway and its journal

- [A gateway core without I/O](decisions/gateway-core.md)
- [One driver thread and group commit](decisions/gateway-group-commit.md)
- [The gateway's throughput](decisions/gateway-throughput.md)
- [The ground path's cost](decisions/ground-path-cost.md)
- [Replicating the gateway's journal](decisions/gateway-replication.md)
- [The Raft library](decisions/raft-library.md)
- [The first election](decisions/first-election.md)
- [Replicas with failing disks, and who leads](decisions/replica-health.md)
- [Reaching the aircraft through a follower](decisions/gateway-relays.md)
- [The ground link](decisions/ground-link.md)
- [One API over all gateways](decisions/one-api.md)
- [History searches and the event stream](decisions/gateway-history-and-events.md)
- [The age of a status](decisions/status-age.md)
- [Stored events and telemetry](decisions/stored-events.md)
- [An event stores only what its source reported](decisions/reported-events.md)
- [Version 3 of the journal](decisions/journal-version-3.md)
- [Damage in the gateway's journal](decisions/journal-damage.md)
- [Page checksums, and a check in short transactions](decisions/journal-page-checksums.md)
- [The write-ahead log's limit, and backups](decisions/journal-bounds.md)
- [Sealed segments](decisions/sealed-segments.md)

### The console and MAVLink

- [How the console stays current](decisions/console-updates.md)
- [An alert on every view](decisions/console-alerts.md)
- [What the console accepts from the operator](decisions/console-input.md)
- [Keeping the operator's order](decisions/console-order.md)
- [The console's actions come from the dictionary](decisions/console-dictionary.md)
- [Telling a MAVLink retry from a new command](decisions/mavlink-retries.md) (replaced by [mavlink-tickets](decisions/mavlink-tickets.md))
- [The rules for MAVLink repeats, and what they can't decide](decisions/mavlink-repeat-rules.md) (replaced by [mavlink-tickets](decisions/mavlink-tickets.md))
- [MAVLink: tickets, and one interpreter](decisions/mavlink-tickets.md)
- [400 aircraft in 8-bit system IDs](decisions/mavlink-system-ids.md)

### The fleet

- [Placing three lanes](decisions/placement.md)
- [An aircraft on three machines](decisions/three-machines.md)
- [Which fleet stored data belongs to](decisions/fleet-identity.md)
- [Tokens on three replicas](decisions/replicated-tokens.md) (replaced by [fleet-record](decisions/fleet-record.md))
- [Whose token file is this?](decisions/token-file-ownership.md) (replaced by [fleet-record](decisions/fleet-record.md))
- [One list of operators](decisions/fleet-record.md)
- [Changing a fleet while it flies](decisions/live-changes.md)
- [The coordinator of changes](decisions/change-coordinator.md)
- [Addresses that change](decisions/changing-addresses.md)
- [Replacing a gateway's replica in flight](decisions/replica-replacement.md)
- [Moving an aircraft between gateways](decisions/aircraft-transfer.md)
- [New builds and laws in flight](decisions/releases.md)
- [Moving processes off slow and dead hosts](decisions/automatic-moves.md)
- [Shedding aircraft beyond a host's capacity](decisions/shedding.md)
- [Shedding on one host](decisions/core-shedding.md)
- [One way to change a fleet](decisions/fixed-base-layout.md)

### The runtime

- [The event loop and its scheduling](decisions/event-loop.md)
- [What turns a busy core into a late frame](decisions/deadline-order.md)
- [Normal priority on several hosts](decisions/normal-priority.md)
- [A process that loops under `SCHED_FIFO`](decisions/hung-processes.md)
- [Outages that no probe saw](decisions/code-pages.md)
- [A wake-up's working set](decisions/working-set.md)
- [Whom a flood is charged to](decisions/muting.md)
- [Sharing packets between machines](decisions/packet-sharing.md)

### Laws and physics

- [Typed signals in the same words](decisions/typed-signals.md)
- [Declared actions, settings and routes](decisions/declared-actions.md)
- [Retained state, the link's age and the map](decisions/retained-state.md)
- [48 words of input, and a whole aircraft](decisions/freighter.md)
- [The reference autopilot's pitch loop and minimum airspeed](decisions/autopilot.md)
- [Refusing a value that the law will not fly](decisions/setpoint-ranges.md)
- [A law that fails on one setpoint](decisions/failing-setpoints.md)
- [A law with global state](decisions/global-state.md)
- [Connecting the airframe to sensors and actuators](decisions/airframe-link.md)
- [Nothing late at the physics](decisions/physics-deadlines.md)
- [Whoever performs an effect remembers it](decisions/physics-is-the-device.md)

### The flight record

- [The flight recorder's ring](decisions/recorder-ring.md)
- [The record's file format](decisions/record-format.md)
- [Saying what was checked](decisions/record-coverage.md)
- [The flight record's archive](decisions/record-archive.md)
- [Judging a stream of events](decisions/checker-stages.md)
- [Judging by lanes and devices](decisions/checker-lanes.md)
- [Judging by the surface](decisions/checker-surface.md)
- [False violations around cold starts and stalls](decisions/checks-across-cold-starts.md)
- [One verdict for a run on several hosts](decisions/distributed-check.md)

### Verification

- [Faults as a wrapper around the state machine](decisions/fault-wrapper.md)
- [The schedule of uplinks and faults](decisions/fault-schedule.md)
- [One harness and one checker](decisions/one-harness.md)
- [The simulator's model and its cost](decisions/simulator-model.md)
- [Machines that stall as shared ones do](decisions/simulated-machines.md)
- [Fixes for the failing seeds of 7151f6f](decisions/seed-fixes.md)
- [Drawing conditions that catch the planted bugs](decisions/planted-bugs.md)
- [Bounding deviations in a model check of the real state machines](decisions/model-check.md)
- [A model of journal IDs, device memories and deadlines](decisions/command-model.md)
- [The journal's exhaustive model](decisions/journal-model.md)
- [Judging promises by physical effects](decisions/promise-check.md)
- [One launcher, and one checker of histories](decisions/system-tests.md)

## Measurements

Some entries name the parts of one redesign by letters: [G](decisions/journal-ids.md), [E](decisions/device-memory.md), [O](decisions/command-deadlines.md), [M](decisions/mavlink-tickets.md), [T](decisions/fleet-record.md) and [R](decisions/reported-events.md).

### Performance

- [Where the time goes](measurements/where-the-time-goes.md), and [on one machine](measurements/where-the-time-goes-on-one-machine.md)
- [The devices and the supervisor](measurements/devices-and-supervisor.md)
- [The offline interfaces](measurements/offline-interfaces.md)
- [A cheaper frame](measurements/cheaper-frame.md)
- [What the fixes since 829db40 cost](measurements/cost-of-the-fixes.md)
- [The fleet on separate machines, after moves and shedding](measurements/fleet-on-separate-machines.md)
- [What a frame costs, and what is left](measurements/frame-cost.md)
- [One gateway with 4,000 aircraft](measurements/gateway-at-4000-aircraft.md)
- [Three lanes on separate machines](measurements/lanes-on-separate-machines.md)
- [The series on one machine](measurements/one-machine-series.md)
- [What the device's authority costs the main job](measurements/redesign-timing.md)
- [The fleet on separate machines](measurements/separate-machines.md)
- [The test of each serious bug of b92710e](measurements/serious-bugs.md)
- [Lines, boolean fields and time constants around the explicit identities](measurements/size-of-the-redesign.md)
- [The surface on real processes](measurements/surface-on-real-processes.md)
- [The tail of the uplink latency](measurements/uplink-latency.md)

### Seeds and campaigns

- [The checks after the last fix](measurements/checks-after-the-last-fix.md)
- [Leads about the operator's tools that showed no bug](measurements/leads-without-a-bug.md)
- [The promise check during the redesign](measurements/promise-check-after-groups.md)
- [The independent promise check of the release](measurements/release-promise-check.md)
- [The seeds that still fail](measurements/remaining-seeds.md)
- [The release's seeds, model checks and planted bugs](measurements/release-verification.md)
- [An independent check of histories after the last fixes](measurements/history-check-after-fixes.md)
- [The reproduction scripts on b92710e](measurements/scripts-at-b92710e.md)
- [What the simulator and the model check found](measurements/simulator-findings.md)
- [A load on one gateway with stale and empty disks](measurements/single-gateway-load.md)

### Reviews of the tests

- [The full runs of CI](measurements/ci-runs.md)
- [Repeats of the real-process tests](measurements/repeated-tests.md)
- [The checks that the bug fixes changed](measurements/changed-checks-since-829db40.md)
- [Review of the tests that groups G, E, O, M, T and R changed](measurements/changed-checks-since-b92710e.md)
- [The checks that the redesign changed](measurements/changed-checks.md)
- [Mutation testing of the protocol](measurements/mutation-testing.md)
- [Second reading of the tests that changed after 70308360](measurements/second-reading-of-the-last-fixes.md)
- [Independent review of changed tests and checkers](measurements/test-review.md)

## Bugs

[bugs/](bugs) has one file for each bug, named by its number and its symptom. It says how the bug showed, its cause, its fix and its test.
The [known issues](../README.md#known-issues) list those that are open, and [flaky-tests.md](bugs/flaky-tests.md) has the causes of unreliable tests.

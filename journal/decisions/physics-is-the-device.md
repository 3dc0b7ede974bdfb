# Whoever performs an effect remembers it

**Problem.** The airframe recorded an effect and then told external physics its new *level*: the count of pallets, the state of the valve. So the record and
the effect were on two machines. A stale airframe sent old levels and undid effects (bugs 293, 391). To narrow that window, each effect waited for the
airframe's fsync and its replicas', so a stalled disk dropped a fuel cut (150, 490). And the simulator flew a second, simpler airframe, so no seed ran this code.

The rules are in docs/airframe.md and docs/physics-protocol.md. The options were compared by counterexample, and only the chosen ones were built.

## External physics

| Option | Consequence |
|---|---|
| Levels, with counters that only rise | A stale airframe undoes nothing, but it can't tell which command an effect belongs to. |
| The airframe keeps the device's memory, and mirrors the server's outcomes | Two memories that can disagree, with a recovery rule for each combination. |
| The server keeps the memory, and the airframe forwards requests | Chosen. A restart of the airframe, on any disk, loses nothing. Each server must implement four operations, so `integrations/physics_server.py` has them once. |

The server's `session` is the fleet's ID, and not a value in the checkpoint, since an empty disk must not replace a running model. A seed applies only to a blank
model, for the same reason.

## Built-in physics

Here the process that performs the effect is the one that can be lost with its disk. An effect is *prepared*, and shows once a write quorum of replicas has it in
memory. Only its final state waits for disks. Any disk may be a restored copy, so only a replica that has run since the write proves that a checkpoint is the last.

| Question | Choice |
|---|---|
| Two copies disagree about effects | They are merged: the log has a total and a last sequence number for each effect. Taking the newer copy would lose an effect that only the older one has. |
| When did a prepared effect execute? | In the frame of its preparation, which every copy knows. |
| What does `device-store` know? | Only bytes and their version. The barrier and the proof need no more. |

## One composition

`Airframe` has no I/O, and three phases: recovering, running, stopped. The device process and the simulator drive the same one, and the campaign kills the
airframe and its replicas, cuts their power, and restores stale and empty disks.

## What went wrong

- We took an effect in a proven checkpoint as shown. One replica may hold it only as prepared. A start showed it, and a later start from the other replicas
  denied it. Seed 129 of `p2_no_answer_is_wrong_under_any_faults` found that. An inherited effect now shows only after the start's own barrier.
- That fix still stored the inherited effect as applied. A start that had withdrawn it then merged it back from such a copy. Only seed 470 of 1,500 found that, and
  the tests run 60 by default. Until the barrier, every stored copy now has it in progress, and 3,000 seeds of each test pass.
- The first campaign with restarts of the airframe every 2 s failed in 1 of 400 seeds. The defect was in the channels ([device-memory.md](device-memory.md)).
- We expected fewer lines. The composition shrank, but the total grew, with the physics trait for users' models and the second implementation of a device.

| `scripts/count_complexity.py`, without tests | Lines | Boolean fields | Time constants |
|---|---|---|---|
| b92710e: `airframe` | 5,517 | 25 | 34 |
| `airframe`, `physics`, `device-store`, `devices` and `law/src/physics` | 6,324 | 15 | 30 |
| Of those, the composition | 1,302 to 762 | | |

# Declared actions, settings and routes

## Problem

`CommandAction` was an enum of six, a value was an `Option<f32>`, and the surface stored three floats. An aircraft could have no
mode, second valve, parameter or route. Signatures, chain digests and four releases' files cover those encodings.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How does a decoder know the actions? | One definition for each process, installed by `run_subcommand`. `CommandAction` is an index into it, and every format holds its name. A test of another declaration needs its own binary. | A context in each decoder: serde has none, and `Process` names need it too. Interning unknown names: a liar could fill the table. |
| A command's value | `Argument`, a list of up to 16 words. In postcard, 0 or 1 word has the bytes of `Option<f32>`, so old signatures need no migration. | An enum of scalar, inline and table: more cases for the same bytes. |
| Settings in records | `SettingWords` and the sequence numbers: three are bare, and any other count follows an escape value. The reference aircraft's datagrams don't grow. | A length prefix: it changes each stored summary, and a datagram had 15 bytes left. |
| The envelope | It applies to the roles `Altitude`, `Heading` and `Airspeed`. | Only `validate_settings`: signed refusals hold the envelope's two causes, and clients get ranges from it. |
| Parameters | One struct setting, which the surface stores. A command gives all its fields. | Partial commands: a restoration repeats only the last, and a merge at the gateway could execute a refused command's value. |
| Actuators | Declared names take the three existing process slots. | A fourth slot changes keys, ports, placement and the controller's log. A parachute beside cargo, engine and fuel needs it. |
| An undeclared actuator | An idle spare process in its slot. Appending an actuator then changes no key or port. | Leaving it out of `Topology`: key rings, the harness and the placement are lists by process index. It would save one to three idle processes for each aircraft. |
| A changed declaration | A host refuses a data directory whose manifest has an incompatible one. Stored settings also carry a hash of their fields and of their current variants, for a surface outside that directory. | The hash alone: the journal's rows would be restored under the new meaning. A hash of all variants: appending a mode would reset every setting. |
| `validate_settings` | In the gateway before the first signature, for its text. In the channels with the parent's settings, as a failure of the law. | Only the gateway: an earlier command can be refused after a later one is signed. |
| Totals of effects | One for each combination of enums, with the numbers of the last execution. | One for each distinct argument: a float makes them unbounded. |

## Tables

| Question | Chosen | Rejected |
|---|---|---|
| When do the rows travel? | Before the signature. | After it: a signed command would delay a fuel cut for its validity, 1.7 s, instead of 100 ms. |
| To whom? | One channel, which serves the others. 250 rows are 12 chunks on the link. | All three: three times the bytes on 22 kbit/s. |
| Pacing | Four chunks for each answer to an offer that followed them. No timer resends a chunk. | A timeout: the link's rate is unknown, so resends would fill its queue. A growing window: it finds the rate by overflowing the queue that a fuel cut needs. |
| Path | The background class, which the relays carry on one path. 200 rows take 5.0 s at 22 kbit/s and 600 ms. | The prompt class, on both paths: a batch would be 1.6 s of that link, whose queue holds 1 s. That is calculated, not measured. |
| Onboard copies | The memory of all five computers. | The controllers' disks: an fsync and a second stored format, for a restart of all five while the link is down. Channels only: a crash of the law restarts all three. |
| All copies lost | A reset marks the digest as lost, and keeps its first four bytes. | A constant marker: the revision would change, and the law would turn back to its first waypoint. |
| The checker's rows | A channel records them before a vote. The checker hashes them itself. | The gateway's record: it is on another host, and expires separately. |

The gateway does not fetch rows from the aircraft. After the loss of its journal it can't show or restore them; an alert says so if the aircraft loses them too.

## MAVLink

An upload is one command, and a `PARAM_SET` is a command for the whole struct. The leader merges it with the executed value, and only while no other such command is open.
A port sends one change at a time, since a ground station sends a file of parameters at once and retries only a few times.

The first version took a relative altitude as one above sea level, which is what `relative_alt` said. A plan for 100 m above a home at 500 m would have flown into terrain.
Home is now a parameter, and without one such a plan is refused.

## Results

- With the reference aircraft, 5,000 seeds had no failure after the change of types, and the commands' model none in 268,648 states.
- The scripted tests kill each of six groups of processes at 16 points of an upload. The certified records had only the old or the new route.
- On real processes, of 824 uploads under 22 random kills, 821 executed and were read back unchanged, and 3 were refused.
- Of 400 drawn seeds with an aircraft that has a route, modes and arguments, one failed, through the checker's error about moved lanes; it passes since that was fixed.
- With the wider signals, these changes raised the reference scenario's CPU time from 514 to 541 µs for each aircraft-frame, which misses the goal of 3%. The suspected cause is the
  copying of 32 words and 8 sequence numbers in each record and summary. No change was measured by itself.
- The tables have no exhaustive model: the commands' model has no values, and staging only delays a signature.

## What went wrong

The type change, the derives and the settings went into one commit of 200 files, which every other change had to be merged with. The handle alone could have been merged by itself.
The hash of the settings added five bytes to a summary, which overflowed four of the airframe's mailboxes; their test of the largest values found it.
The checker first skipped a record whose rows it lacked, and excused any refusal that involved such rows. A review found both. Missing rows are now a violation
without a gap, and the gateway records the rows of a refusal.

## Exact rules and limits

- **It sends four chunks to one channel, and the next four after that channel's answer.** The link carries the rows once, and its queue holds at most 2 KiB of them.
- **It takes another channel if that one is silent, is slow, or serves no peer.** It may lie.
- **A channel votes only with all rows of the record's tables, and asks the other four computers for those that it lacks.** The controllers keep the active tables, which then outlive all channels.
- **After 10 frames without them, a reset replaces the digest with its *lost* form.** The safe state must not last until the link returns. Two channels must vote for that record, and the gateway then repeats the command.

These are the times from submission to acknowledgement in `gerrow sim`, for ten routes with six words in each row:

| Ground link | Rows | Median | Longest |
|---|---|---|---|
| no delay | 250 | 44 ms | 44 ms |
| 600 ms round trip, 1% loss | 20 | 1.2 s | 1.2 s |
| the same | 200 | 3.1 s | 3.7 s |
| the same, at 22 kbit/s | 200 | 5.0 s | 5.3 s |
| 600 ms round trip, 10% loss | 200 | 3.1 s | 4.3 s |

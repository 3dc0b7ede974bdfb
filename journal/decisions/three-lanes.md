# Three lanes

**Problem.** One `actuator:surfaces` committed each frame, on the machine that also held all three sensors. That machine's stalls were
most of the missed frames on separate machines, and its loss left the aircraft with no output. The starting design gave five rules for
three lanes, checked in an abstract model, and left the points below open.

## The new history

| Option | Assessment |
|---|---|
| A view change, with a proposal and acknowledgements | A second agreement protocol, for an event that needs two faults. |
| Always a reset record | Forces the safe output after every restart of a single lane, though the surface may have missed only two frames. |
| A number in each record that only grows | Chosen. A lane that gives up on its second peer raises it to the current frame, every message carries it, and a lane accepts only records that have its own. |

Locks are compared by frame alone. A record of an old history can't be chosen after the first of a new one, since the two majorities share a lane.

Lanes need no disk for safety. A restarted lane is also recovered as soon as it sees a record that was chosen after its boot: the other two chose it, so it
descends from every output. That keeps a lane that can hear only one peer from starting a history for no reason.

A single lane continues its history if the lock that the computers return is the last frame that it applied. The recorder's ring outlives the
process and is written before the actuation. Without this, every crash of a single lane left the setpoints in flight `unknown`. For a restart of
its machine, see [setpoint-intents.md](setpoint-intents.md).

## Setpoints

The ledger in `surfaces` deduplicated IDs, closed commands and kept a fence. Three such ledgers would have had to agree.

| Option | Assessment |
|---|---|
| Cancellations and fences as inputs of the record | No record is chosen in the safe state, which is when they are needed. |
| Two lanes' receipts, matched by the gateway, both controllers and three channels | The same logic in three roles, and a stored receipt of twice the size. |
| One lane's receipt, signed once it knows that a majority applied | Chosen. Lanes don't lie, and a frame with a setpoint costs one more message from each lane. |

A lane now decides nothing about a setpoint. The channels check the signature, history, expiry and order, and every certificate has a healthy
channel's vote. A setpoint is cancelled by not renewing its short expiry, which takes up to 1.9 s where the ledger took one round trip. That is the price.

In the safe state there is no output after the expiry, so a setpoint is closed on the word of all three lanes that they hold the same lock and no open
acceptance. The first draft asked only that the peers' locks were not newer. That is wrong: two peers with an older lock that holds the setpoint can still
choose its child.

## Two certificates while the third lane is down

If lane 0 accepts A and lane 1 accepts B, each may have been chosen with lane 2, so neither can yield. Settling it takes a second phase, and so a hop in
every frame that has a partial record. It was made rare instead. All figures are from the simulator: 70 aircraft on 7 hosts, one host down,
1% loss, 0.7 to 2.2 ms a hop.

| Step | Missed per million | Frames with a second vote |
|---|---|---|
| A controller holds back a certificate that lacks a sample which another vote has | 7.6 (8 of 1,050,000) | 4.7% |
| Also: a channel asks its peers at the cutoff and votes on a pair one round later; a peer's missing sample is a dispute only from the second repair | 0.5 (1 of 2,100,000) | 0.08% |

The three misses that were examined after the first step were all splits. In two, a lost vote hid the whole record from one controller. In the third,
a repair made every channel vote for a pair, because one had lacked a sample 6 ms earlier. The two changes of the second step were not measured apart.
The starting design's "vote on the pair at the cutoff" was the wrong guess: the answer to the request comes one hop later and competes with it.

## Found by the tests

| Found by | Defect | Fix |
|---|---|---|
| scenario test | A dead lane had told the channels of a lock that no live lane knew, and they built on it for ever. | Only the lanes heard last count. |
| simulator, model check | When a history began in mid-frame, every channel voted twice on the same parent and inputs, and all three were excluded. | Evidence needs the same history. |
| reading | One lane that is merely behind could name an old parent and stop all channels. | All three lanes report a miss, and it takes a majority to end a channel's assumption. Voting on both parents, the first fix, added votes just when the network was slow. |
| simulator | A lane whose clock stepped back during a pause applied a frame 14.5 s late. | A lane applies only on a verified clock. |
| simulator | At a cold start, clocks that were set from different witnesses disagreed about the first frames. | A follower needs three computers, and the first record waits 15 frames. |
| promise check | After a cold start an hour behind, the clocks' jump made a stale lock look newer than the boot, so two lanes continued the old history. | A jump restarts the recovery. |

## Exact rules and limits

- **Vote.** A channel runs the law and votes once it holds a sample of each sensor that was on time in the last frame or that the parent used; in every 16th frame, of a late one until mid-frame. Votes go to both controllers; with one lane, normally to the active one.
- **Deliver.** A controller sends each certificate to the lane beside it, twice if no other delivery is expected; in a repair, for 16 frames after a miss or two repairs in a row, or if that lane is silent, to all. One that lacks a sample which another vote has waits for a repair.
- **Accept.** A lane accepts one record in a frame: the first from a controller or a lane that is certified, current, and a child of its *lock*. It applies that record at once, and tells the other lanes. The third lane tells them of an ordinary record only if one has been silent, or has asked within 16 frames.
- **Learn.** A record that a majority accepted is *chosen*. A lane's lock is the latest that it knows to be chosen, or that the surface has reported. A lane that has applied nothing in the frame applies its lock, or at the frame's end marks it missed.
- A channel assumes that its vote was chosen if it was *ordinary*: directly after its parent, with the same sensors and no command. The lanes announce every other record, every 16th frame, and the first of a run of missed frames, which takes a majority's word. A channel that is in doubt, or hears a peer name another parent, asks them, and takes the majority's lock if they differ. It recomputes a lock for which it didn't vote, from the samples of the last 8 frames, or fetches the state (up to 64 KiB) from a peer and checks its digest.
- A controller reports a channel as excluded when the other two computed another result from the same parent and inputs. Its votes still count. The report ends after 10 matching frames, 10 without votes, or 40 without new evidence.

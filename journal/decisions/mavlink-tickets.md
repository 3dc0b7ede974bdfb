# MAVLink: tickets, and one interpreter

This replaces the re-arming of [mavlink-retries.md](mavlink-retries.md) and all of [mavlink-repeat-rules.md](mavlink-repeat-rules.md).

## Problem

After a re-arm, a delayed copy of the last request equals the next request. Three replicas each guessed which it was, from 8-bit sequence numbers and arrival
times, and compared their guesses through a log of frames in the journal. That took 60 reproduction scripts and still left nine bugs: a second release (402), a fuel cut
rejected twice (520), an acknowledged cut undone (527). A router then broke the assumption of one counter for each address (611).

## Options

| Option | Result |
|---|---|
| Require signing | A retransmission is signed anew, so it still looks like a second release. |
| Re-arming, as before | The action's frame doesn't name the attempt. That is bug 402. |
| The attempt number in the frame | A lost journal counts from 1 again, and a copy executes. It also needs the chain's proof, so a gap blocks the fuel cut (105). |
| A random ticket in the frame | Chosen. Its command ID has the journal's prefix, so it needs no proof. A ticket of a lost journal equals the current one with probability 2⁻²⁴. |

| Where to interpret | Result |
|---|---|
| In each replica's task, with compare-and-swap on stored values | The check and the submission are two steps, and an HTTP cut can fall between them (515, 527). Each frame took two further commits. |
| In a task on the leader | Still two steps. Frames queue behind journal reads, which needs the 0.5 s timeout in front of a fuel cut. |
| In the gateway's core | Chosen. The decision and the acceptance are one step, and a held frame is decided again. The port's queue, its backlog limit and the leases are gone. |

| Which tickets survive a failover | Result |
|---|---|
| None | One fault drops a fuel cut that is on its way. |
| All | A repeated cut revokes the restart's ticket without a commit, so the next leader would accept it. The simulation catches that at seed 3. |
| Those of actions that nothing supersedes | Chosen. |

Used tickets are not stored: the command's ID has the ticket and its operator has the sender, and the aircraft keeps both.

## Differences from the first design

- Followers forward verified frames, not datagrams. Signing, telemetry and `PING` stay with the port, so they work without a leader.
- An HTTP command doesn't use up the ticketless request of its action. Otherwise an HTTP cut and restart would block a stock client's only fuel cut.
- With `--mavlink-unsigned-setpoints`, plain arrival order would have kept 611. The port keeps a 64-bit window for each sender, which can only reject a frame.
- A signed frame with `confirmation` 0 is compared only with its sender's latest setpoint, so that A, B, A within 5 s executes. Unsigned, it is rejected. We tried to allow that by sequence
  numbers; each rule had a counterexample with a duplicated frame or a shared counter.
- A cut's late retransmission revokes a restart ticket that was published after the cut (528). The restart is denied, which is the safe side.

## Checks

The simulation (`crates/mavlink/src/tests/simulation.rs`) runs the real ports and interpreter over a model of the journal. Seeds 0 to 9,999 pass: 796,579 calls, of which 432,039 were accepted, at up to 40% loss.
Seed 1,207 first failed with a setpoint that executed twice. Our reading: a frame waited in an isolated replica, and arrived over 5 s *before* the acceptance of its own retransmission. It passes since the window reaches back by the time to live.
The simulation doesn't judge which setpoint an acknowledgement belongs to (126); unit tests cover those rules.

| Planted bug | Simulation, 2,000 seeds | Unit test |
|---|---|---|
| An accepted cut revokes no ticket | seed 7 | caught |
| The engine's ticket survives a failover | seed 3 | missed |
| Signature timestamps are not stored | seed 5 | caught |
| A repeated cut revokes no ticket | missed | caught |
| A ticketless restart ignores the fuel valve's gap | missed | missed at first, since the model had one gap for all actuators |

| Without tests | Lines | Boolean fields | Time constants |
|---|---|---|---|
| b92710e, `gateway/src/mavlink` | 3,173 | 9 | 22 |
| `crates/mavlink`, `gateway/src/mavlink` and the core's `leader/mavlink.rs` | 2,676 | 2 | 10 |

## Exact rules and limits

- **`set-altitude`.** `DO_REPOSITION` — 7: meters above sea level; position NaN or `INT32_MAX`, since the law can't fly to one; flags 0 or 1; speed -1 or unset; radius and yaw unset
- **`set-airspeed`.** `DO_CHANGE_SPEED` — 1: 0 (airspeed); 2: m/s; throttle -1, -2 or unset. Ground speed, which MAVSDK's `set_current_speed` sends, is denied
- A client without tickets, such as MAVSDK's `Gripper`, can therefore use each action once. Its repeats get the first result, as for a used ticket, but `DENIED` from 60 s after an execution. It is also denied once a ticket has been used for the action, and a restart once any client has sent a fuel cut. During a gap it gets no acknowledgement, whereas a current ticket needs no waiver.
- All tickets change with the gateway's `id_prefix`, as at a single gateway's restart. A change of leader replaces only the engine's. A used ticket keeps its result while its command is among the last 500 of that action. Other clients get 400 for a new ID of the adapter's forms.
- A frame with the value of one of its sender's recent commands counts as a retransmission: for 5 s after that command's result, or 60 s with `confirmation` above 0. It gets that result, or `TEMPORARILY_REJECTED` if any client has set another value since. A signed frame with `confirmation` 0 is compared only with its sender's latest command.
- MAVSDK's Python API can't sign. For such clients, `--mavlink-unsigned-setpoints` (`mavlink_unsigned_setpoints = true` in the fleet file) accepts setpoints without a key, in their order of arrival. **Use it only on a link that doesn't reorder frames.** The port rejects a setpoint whose sequence number it has seen skipped, within 64 frames and 5 s of that sender's last setpoint. No gateway can tell every delayed unsigned frame from a new one.
- With signing, a message is valid for one aircraft only. So is a ticket. Without either, the gateway denies a command that one client sends to two aircraft of one ID within 5 s, and delays those aircraft's commands by 100 ms to see the copies. If a copy comes later than that, only the first executes. Separate gateways can't compare their commands, so a fleet of this size with several gateways requires signing.
- A row's altitude is above mean sea level. The parameters with the roles `Latitude`, `Longitude` and `Altitude` are the aircraft's *home*. A relative altitude, which is QGroundControl's default, is added to that of home at the upload, and is refused without one. A terrain frame is refused. A download has the frame of that port's last upload, and otherwise `MAV_FRAME_GLOBAL`. `MISSION_CLEAR_ALL` empties the route. An upload that gets no item for 3 s is cancelled. `MISSION_SET_CURRENT` and `MISSION_START` are not supported: set the mode.
- A `PARAM_SET` becomes a command for the whole setting, with the other fields as they are. It is answered after that command's outcome, with the value that the aircraft then has. While another client's command for the parameters is open, it gets only a `STATUSTEXT`, and its retry succeeds.
- With a key, everything that the port sends is signed, with its replica's index as the link ID, and it drops unsigned frames. It also drops a frame whose timestamp is more than 60 s old, precedes the gateway's start, or doesn't exceed the last one of its link, system and component ID, so give concurrent clients different IDs. A command frame's timestamp is committed with its command, so no other replica accepts the frame again. A frame with a stale timestamp gets a signed heartbeat, from which a client with a slow clock catches up.

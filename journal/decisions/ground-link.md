# The ground link

## Problem

An idle aircraft sends 97 kbit/s and gets 19, in 96 packets a second. No command passes at 88 kbit/s, or behind address translation, and nothing is encrypted.
The targets are 8 and 2 kbit/s in 6 packets, and working commands at 22 kbit/s, a round trip of 4 s and 5% loss.

## Design

The relays are a tunnel under the protocol. Datagrams keep their tags, heartbeat intervals and silence timeouts, so the link is only a network that loses, delays and duplicates.

| Part | Choice | Code |
|---|---|---|
| Process | `relay:0` and `relay:1` on each host serve the aircraft whose controller of that index is there, with its key ring. A host gets 6 more UDP ports, before the rows. | `runtime/src/relay.rs`, `supervisor/plan.rs` |
| Heartbeats | The relays take turns, by the Thue-Morse sequence, so either alone leaves gaps of at most 3 intervals. The gateway tells one to send all when the other falls behind. | `relay/src/relay.rs` |
| Compression | A heartbeat is a patch against an acknowledged packet, with 8 of its 12 tag bytes. Other datagrams use LZ4, with the gateway's recent packet as the dictionary. | `heartbeats.rs`, `messages.rs` |
| Encryption | ChaCha20-Poly1305, under a key from the controller's gateway key and a random sender ID | `packet.rs` |
| Routes | A path is one relay on one of `ground_interfaces`. The gateway follows the newest packet's source, and probes through every replica when a path stalls. It replaces `driver/routes.rs`. | `ground/path.rs` |
| Congestion | The gateway drops a repeated request until its answer is overdue. | `ground/congestion.rs` |
| Protocol | A heartbeat echoes `GroundProbe`. A challenge follows 2.25 intervals, not 1.5. Above the default round trip, the validity and the silence timeouts gain up to 1 s. | `onboard.rs`, `round_trip.rs`, `config.rs` |
| Rotation | A connection keeps its IDs and packet numbers, and derives its ciphers again. It accepts both keys of a rotation. | `packet.rs` |
| Outages | A relay keeps every second heartbeat of a lane until the gateway confirms a run of packets that covers it. | `history.rs` |
| Instruments | The gateway's end emulates both directions, with `rate_kbit_s`. In `sim`, one relay shares its controller's faults. | `faults/ground_link.rs`, `simulator/relays.rs` |

## QUIC

The trial joined two `quinn-proto` 0.11 endpoints in memory, with a round trip of 4 s and no loss. It sent 135 bytes every 0.4 s from the aircraft, and 55 every 2.5 s to it, for 100 s.
The rates are doubled for two relays, in IP bytes. Each row is one run at opt-level 2 on a busy machine.

| Configuration | kbit/s from and to the aircraft | Packets a second | First datagram | Server's packet handling until then |
|---|---|---|---|---|
| default | 7.98, 3.02 | 11.1 | 6.0 s | 1.27 ms |
| acknowledgement frequency extension | 7.72, 0.78 | 5.8 | 6.0 s | 1.25 ms |

Tuned QUIC meets the idle targets. The failover decides against it: 8,000 full handshakes are about 10 s of CPU time, and a new leader can't begin them. Session resumption was not tried.
The order was wrong: the trial first failed to compile, and the own transport was written before its result.

## Rejected by reasoning only

| Option | Why not |
|---|---|
| One summary a second from each relay | The validity of 1.7 s assumes a frame report of 0.2 s ago, and a channel is silent after 0.7 s. It would carry 28 tags a second instead of 35. |
| A relay inside each controller | With both controllers down, the ground would see neither the safe state nor a lost command. |
| One aggregate tag for a packet | One lying process would spoil every packet. |

## What each change gained

Each figure is one deterministic `gerrow sim` run, in IP bytes. The idle runs lasted 60 to 300 s, and the first ones include more of the start.

| Idle aircraft | kbit/s from and to it | Packets a second |
|---|---|---|
| the tunnel, without the record's digests | 10.1, 1.46 | 8.1 |
| the marks' replies share a packet; a batch of 18 ms; a probe every 1.9 s | 9.1, 0.98 | 6.2 |
| a record has one sample instead of three | 7.7, 0.87 | 6.0 |
| the same with three lanes | 9.0 to 9.2, 0.9 to 1.0 | 5.9 to 6.1 |
| the lanes report the same record; a second answer is dropped | 7.96, 1.03 | 6.0 |

The slow runs have 22 kbit/s, 5% loss, and 210 commands for 10 aircraft in 300 s. The configured maximum equals the round trip.

| Change | Round trip 2 s: refused; p50; p99 | 4 s | kbit/s to the aircraft, at 2 s |
|---|---|---|---|
| a window of repetitions that halves under congestion | 13; 2.40 s; 9.7 s | 4; 4.41 s; 9.4 s | 7.3 |
| no window: a repetition waits until its answer is overdue | 1; 2.33 s; 6.9 s | 0; 4.33 s; 5.9 s | 3.4 |
| the full second of allowance from 1.9 s on, and the smaller record | 0; 2.32 s; 3.8 s | not run | 3.2 |

## Cost on a local network

`gerrow run` with 30 aircraft for 12 s, 1% loss and 191 non-repeatable commands, alternately, at opt-level 2 on 8 cores of a machine with a load of 60 to 100.
The builds also differ in other commits. The reference scenario was not compared, nor was any on a quiet machine.

| Path | CPU time, µs for each aircraft-frame | Uplink p50, ms | p99, ms |
|---|---|---|---|
| direct | 639, 713, 667 | 6.3, 8.2, 7.0 | 10.8, 15.5, 13.0 |
| relays | 736, 760, 710 | 7.7, 8.2, 6.9 | 63.5, 13.6, 12.3 |

The relays cost 6 to 15% more CPU time here. Each process sends every datagram for the gateway twice, although one relay drops each periodic heartbeat.

## Wrong guesses

- The commands did not fill the slow link. A trace showed that the marks did: every 10 s, four requests were repeated every 160 ms for a whole round trip. The window opened again between two bursts, so it never helped.
- The lanes' reports were assumed to be equal. Each lane wrote its heartbeat at its first wake-up of a frame, before or after that frame's record was chosen.
- A relay is listed under aircraft 0. Two lookups of that aircraft's slots made the supervisor panic, but only after a move or a changed layout.

## Known weaknesses

- The gateway still handles 35 heartbeats a second for each aircraft, and computes each one's MAC twice.
- The idle rate has no margin with three lanes, and a larger declaration exceeds it. `LinkProbe` is prompt, so an aircraft that declares the link's age exceeds 6 packets.
- A command costs about 4 kB in each direction on a long link, since both relays carry everything. At 22 kbit/s, one command in 4 s is near the limit.
- Below the idle rate the offered traffic grows: 23 and 19 kbit/s on a link of 6, where half of the commands were refused.
- `[bus]` faults don't apply between a process and a relay, and `run` injects no relay fault.
- A relay's sockets have no kernel muting, so one babbler can affect the host's other aircraft. It has no real-time priority.
- Configurations reach a host on its TCP status port, which is outside the tunnel.
- The fuzz target compiles, and has never run.

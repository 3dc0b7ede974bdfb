# Placing three lanes

**Problem.** With one lane, the sensors, `controller:0` and the actuators share a machine, and its loss leaves the aircraft without
outputs ([separate-machines.md](../measurements/separate-machines.md)). Three lanes help only if no machine holds two of anything.

**Choice.** Six units, on hosts that are a sixth of the onboard hosts apart: a channel with a sensor, three times; a controller with a
lane, twice; the third lane. Consecutive aircraft start on consecutive hosts, so every host gets the same mix.

| Question | Options | Chosen, and why |
|---|---|---|
| What selects the placement? | the file's version; the number of lanes | The lanes. One lane is best served by the old placement anyway, so version 1 needs no code of its own. |
| Discrete actuators | with the lanes, which have the lightest machines; with the channels | With the channels. The controllers hold the other copies of an outcome, so one lost disk costs one copy. Rotation evens out the load either way. |
| Phases | groups of 8, as for the relays; the aircraft number | The number. With 400 aircraft on 50 hosts, a host's 48 aircraft are then 0.4 to 0.5 ms apart. |
| Airframe hosts | aircraft modulo hosts; by the set of onboard hosts | By set. An onboard host sends packets in each frame to each airframe host that it uses: at most 4 of 7, where the modulo gives all 7. |
| Default address of three unnamed replicas | each host's address; loopback | Loopback, since another address needs tokens and a minimal file should start. `hosts` or `port` selects the host's address. |

A table of placements in the fleet file would let one aircraft move alone. It was not built: arithmetic needs no coordinator and
keeps the file at a few lines, at the price that a change of `hosts` moves most processes.

## Exact rules and limits

- A machine receives on UDP ports from `base_port` upwards: one for each gateway, six for its two relays, 28 for each ⌈aircraft ÷ hosts⌉ (24 with one lane, and more after added or removed hosts), and two for its devices. Replicas and other gateways reach a gateway on its port over TCP. Each machine also has a TCP *status port*, which the other machines must reach: the last port but one, or the next lower that no API has. With the default, 4,000 aircraft on 11 or more hosts stay below port 16384. The bus is IPv4, without address translation between hosts, and its datagrams fit an MTU of 1500.
- With `placement = "three_machines"`, machines 1 to 3 also have the lanes and the controllers of machines 4 to 6, and the discrete actuators are on three others. It needs three lanes. If `hosts` is a multiple of three, the machines form disjoint groups. Fewer datagrams cross the network, but a lost machine weakens every stage of the frame at once, and a compromised one has both a channel and a controller.

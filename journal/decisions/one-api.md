# One API over all gateways

## Problem

Each gateway answered only for its own aircraft. A dispatcher needed one console for each, and could not see that one was missing.

## Options

| Option | Result |
|---|---|
| Redirect the client (307) | Rejected. Clients drop `Authorization` at another origin, a TLS proxy is bypassed, and lists still need merging. |
| Each client merges | The command line did. The console and every user's program would repeat it. |
| Forward to the other gateway's HTTP port | Rejected. That port can be on loopback, and the token would cross the network in clear text behind the operator's TLS proxy. |
| One framed request for each replica connection | Rejected on paper: three round trips and a descriptor for each request, and its own keep-alive and cancellation. |
| HTTP/2 (`hyper`) over the replicas' authenticated connection | Chosen. It multiplexes and has flow control. The connection below it detects a paused peer in 1.25 s (bug 992). |

## Details that matter

- The forwarder authenticates too, and sends its `Operator` with the token's hash. Without that, a gateway on loopback that requires no token would
  have given a viewer of an exposed gateway the rights `hazardous`.
- A client that closes its sending side withdraws a held submission. The forwarded request's stream therefore stays open after its body, and its end is the withdrawal.
- A page's cursor is opaque, and no item has it. A merged page is fetched twice where it is cut: first to choose how many items each gateway gives, then with that limit.
- Ownership comes from a probe every 250 ms, not from the fleet file, so it follows added and moved aircraft. An unknown aircraft causes a new probe, and is 404 only if every gateway replies.

## Not solved

One ID can still be accepted by two gateways (bug 140). A check of the others before each submission would make every gateway's commands depend on all of them.

## Exact rules and limits

- **An unreachable gateway.** A list or a page omits its part, and names it in `unreachable_gateways`. The stream has the event `gateway_unreachable`, and continues that gateway's part when it returns. A request that needs it gets 503, and so does a look-up of an ID that the others lack.
- **Cursors.** `next` and the stream's IDs are text, with a position in each gateway. `next` also has each aircraft's owner at the first page ([bug 1263](../bugs/1263-merged-history-omits-transferred-rows.md)). A stream that starts while a gateway is unreachable replays that part when it returns (bug 985).
- **Not merged.** `/metrics`, `replica_states` and MAVLink concern one gateway. Key files of version 1 permit no forwarding.
- Requests travel on the replicas' authenticated, unencrypted TCP connections, with the token's hash and never the token.

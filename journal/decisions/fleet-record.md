# One list of operators

**Problem.** Authority was the union of token files that named no fleet and no gateway. Replicas merged them, `move-data` copied them, and a start guessed from journals, markers, the flight record and a list of
used hashes whether a file was foreign. Over twenty bugs came from that guess, and five stayed open (147, 419, 427, 429, 470). Each gateway also had its own list, so after an added aircraft a token that was revoked at one
released cargo at another (600).

**Choice.** The operators are one value, the *fleet record*, in the first gateway's journal. The other gateways keep a copy in theirs. `crates/gateway/src/fleet_record/mod.rs` has the four rules.

| Question | Options | Chosen, and why |
|---|---|---|
| How does a restored first gateway outrank the copies? | an epoch from the wall clock; the backup's epoch plus one; an epoch that the holder of the fleet's secret signs; one above each copy's, when that gateway first joins the new record | The last. Two restores of one backup would both choose "plus one", and a lost disk has no backup to count from. A signature needs the secret at the worst moment, or a signing key on the machines that it would guard against. A stale first gateway can't raise its epoch, since its record shows that the other has joined. |
| What authenticates a record? | signatures; the keys that each pair of hosts has | The pair keys, on the replicas' TCP port. A record is never relayed, so a signature adds nothing, and no key file had to change. Aircraft configurations will be relayed, and [need signatures](live-changes.md). |
| What does an empty first gateway do with a copy? | take it; replace it at once; wait for an administrator | Wait. The copy may lack a revocation. Replacing it at once would let one lost disk lock every operator out of every gateway. |
| A stale first gateway is changed, and its version passes the copy's. | keep every version's digest, to find the fork; keep the revoked hashes | The hashes. They also make an import of an old export safe. An addition can be lost in such a fork, and a revocation never. |
| A single gateway rebuilds a damaged journal. | empty the list, as after a restore; keep the revocations in a second file | The file. Otherwise one flipped bit refuses every fuel cut until an administrator logs in. It grants nothing, so it needs no owner. |
| Gateways had different lists at the upgrade. | the union; the intersection; a limit to each gateway's aircraft | The limit. The union is bug 600, and the intersection is usually empty, since tokens were drawn for each gateway. A gateway checks the limit against its whole range, so that no route needs a filter. |
| When is an old file certain to be this gateway's? | infer it from `tokens.json.gateways` and the markers; only in the start that migrates the journal | That start. Replicas take the list from their journal instead. A crash in between costs one `token import`. |
| The local socket | a file in the data directory; an abstract socket | Abstract, with the peer's user checked at both ends. A socket file has a limit of 108 bytes, needs free space, and breaks `move-data` and other copies. |

**A wrong guess.** Deleting the value from the backup's table is not enough: its Raft log may hold the entry that wrote it, and empty replicas replay that log. The first start after a restore therefore applies the log,
deletes the value and takes a new log position, so that the others copy the rows.

**Costs.** `gerrow token` needs a running gateway, and an open gateway needs a restart before it takes a token. A starting replica checks no token for up to 1 s while another gateway is unreachable.

| Without tests | Lines | Boolean fields | Time constants |
|---|---|---|---|
| b92710e: `operators/`, `http/access.rs`, `token.rs`, `token_retirement.rs`, `relocation.rs`, and the marker and transfers of `layout/` | 2,523 | 12 | 5 |
| the same without `token_retirement.rs`, and with `fleet_record` and `http/operators.rs` | 2,331 | 9 | 4 |

The exchange between gateways, the HTTP routes, and export and import are new within those lines.

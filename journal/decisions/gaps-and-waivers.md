# Gaps, waivers and generated IDs

**Problem.** In 7151f6f an ID without proof was accepted, queued, and later shown as `unknown`. That took the ID for good, held up later
commands, and told no operator why. When the logs had lost a command, the actuator took no typed ID again, and nothing could end that.

## An ID without proof

| Option | Result |
|---|---|
| Store it, and never send it | The old design. |
| 503 at once | Every typed ID in the first 2 s of an ordinary restart fails, which breaks clients that don't retry. |
| Hold it until there is proof | A gap can last for ever, and the leader's call ends after 10 s with a message that blames the journal. |
| Hold it while any recovery progresses, for at most 5 s; then 503 with the cause | Chosen. The timeout proves nothing, and only chooses between waiting and an error. |

The hold covers the whole fleet, so that a retry which names another actuator or aircraft gets 409. The proof covers one actuator, so
that a dead one locks out no other. An unread mark elsewhere counts only in an epoch's first 5 s. Otherwise one unreachable aircraft would
delay every typed ID after each change of the leader.

A `GET` of an absent ID stays 404, with any gap in its text, since it names no actuator. MAVLink derives its IDs from attempt numbers, and
took 404 for "not yet attempted". A late fetch could then have answered a new release with an old execution, so its look-up needs the proof.

## An open row without proof

We had guarded only absent IDs. In a promise check a client saw `executed`, the gateway lost its last commit with a damaged disk, and a `GET`
3 ms after the start answered `sent`; the outcome was back 11 ms later. An inherited open row is no better evidence than an absent one.

| Option | Result |
|---|---|
| Store `unknown` at the start | It ends every client's wait after an ordinary restart, for commands that then go on. |
| Hold the request, then 503 | A dead actuator can keep a row unresumed for its whole time to live, and it could not be read meanwhile. |
| Hold the request as for an absent ID, then show `unknown` without storing it | Chosen. |

Only the leader knows whether it has resumed a command, so each look-up of a row without an outcome now goes to it. The history and the event
stream still list the rows, as they omit the absent IDs. `gerrow cancel` read the command first, and that read would now have ended only when
the command was on its way again, so it cancels first.

## The waiver

- Only missing records can be waived, and only once fetching has stalled. Without the mark nothing can be signed, so waiving it gains nothing.
- It is an API call with the `hazardous` rights, and is stored with an event that names the operator.
- The model showed that a waiver must not make the journal complete for what it inherits: a stale row was then refused although it had executed.
- Without a gap it succeeds and does nothing, so a client can repeat it after a failover.

## When `is_new_id` is true

The flag says that no earlier attempt exists. A first attempt can wait in a paused replica's socket while its retry executes and the other two
replicas lose their disks. The flag is then false when it is read.

| Option | Result |
|---|---|
| Clear it when a request is repeated at a new leader | The old rule. It misses a request that is first read after the loss, and makes a generated ID wait after a harmless failover. |
| Require `issued_at_ms` | Not built: it breaks every client that omits it. |
| The kernel's arrival time, from `TCP_INFO` | Not built: it needs unsafe code. |
| Clear it if the request may be older than the replica's knowledge of the epoch | Chosen. Its age is `issued_at_ms`, or else 1 s. Within an epoch the journal loses nothing, so a failover keeps the flag. |

A replica that has a leader within 2 s of its own start trusts every flag, since a fuel cut just after the loss of all journals must wait for no
fetch. That leaves one case: within those 2 s it is cut off, the retry executes, and both other replicas lose their disks.

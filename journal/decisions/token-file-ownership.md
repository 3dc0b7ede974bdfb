# Whose token file is this?

The [fleet record](fleet-record.md) has replaced this design.

**Problem.** Each of four changes to the retirement of operators (bugs 330, 419, 423, 424) either left a foreign operator in place or retired a valid one. They judged the *machine*, by its journals, its layout
marker or its flight record. A token file is replaced, restored and moved independently of all three.

**Invariant.** A token file belongs to the gateways that last used it on this host, or for which `move-data` wrote it. A file that none has used is the operator's choice for the next gateway.
Where a host has run a gateway and can't tell, the file counts as used: a 401 can be repaired, and a release can't.

| File | Says | Written by |
|---|---|---|
| `tokens.json.gateways`, version 2 | the owner: fleet, layout and gateway indexes | a start with a gateway, and `move-data` with each token file. A start without a gateway only empties the indexes. |
| `tokens.json.used` | which tokens those gateways have had | the same, and the gateway before it accepts or stores a new token. `token add` creates an empty one beside a new file. |
| `data/layout.toml`, version 3 | `token_origin`, until the next start | `restore`, and `move-data` where it writes no token file, since `data/` then says nothing about that file |

**Options that were rejected by reasoning.**

| Option | Why not |
|---|---|
| The owner inside `tokens.json` | The simplest rule. But a gateway would have to write a file that may be read-only, and two fleets that share or copy one file would retire each other's operators. |
| The supervisor lists the hashes when it stops | A machine usually leaves a gateway because it has died. |
| Retire only the used operators of a file | An operator who was added for the old gateway while it was stopped would command the new one. |
| Compare only operators, not revocations | The same, after all tokens were rotated on a stopped gateway. |

**Cost.** A gateway writes one more file when it first sees a token, and syncs it in the background. A single gateway now polls its token file five times a second, as replicas do.
The rule needs more code than the one it replaces, because directories of earlier releases have neither record.

A model that tested this rule found bugs 479 to 484, three of them regressions.

**Tests.** `crates/fleet/src/layout/token_tests.rs`, `tests/fleet/tokens.rs`, `token_is_recorded_as_used_before_it_is_accepted_or_stored`.

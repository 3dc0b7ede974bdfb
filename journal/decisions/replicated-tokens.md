# Tokens on three replicas

The [fleet record](fleet-record.md) has replaced this design.

**Problem.** A token file belongs to one machine. With replicas, a client that fails over would get 401, and a revoked token
would go on working at the other two.

| Option | Consequence |
|---|---|
| Manage tokens through the API | Needs an administrator's token to create the first token, and ends the documented `--token-file`. |
| The newest file wins | A file restored from a backup is the newest, and brings revoked tokens back. |
| The union of the three files | A token can be revoked only on the machine that added it, which may be the lost one. |
| A replicated set with a list of revocations, written back to each file | Chosen. Merges commute, so stale, empty and concurrently edited files all converge. |

A starting replica may hold a stale file or none. Until it has merged once, it accepts no command and rejects no token; it
waits 2 s and answers 503, on which clients move on. It does serve reads to the tokens in its file, because Prometheus must
be able to see a replica that has no majority. A single gateway keeps the file as its only authority.

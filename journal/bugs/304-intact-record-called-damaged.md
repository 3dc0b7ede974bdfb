# Bug 304: an intact record was called damaged

**Not reproduced.** Only the report's title is left: after an operator's ordinary procedure, a record tool called an intact record damaged.

A model ran 23 procedures once each on 92e76f5. Each flew two aircraft with a release, stopped, applied the procedure, flew again, and ran `check`, `replay` and `explain`.

| Procedure | Onboard machines |
|---|---|
| Upgrade from 41f8a46 | 1, 5 |
| Upgrade from 7151f6f; from 829db40; from f09077b | 5; 5; 2 |
| Backup and restore | 1, 5 |
| An added aircraft; a removed one; a replaced machine | 5 each |
| `move-data` to ten machines; the same after the new machines have started and waited | 1, 5 each |
| Five starts that are stopped after 20 to 500 ms | 1, 5 |
| Three machines started alone, in turn; the same as the first step of an upgrade from 7151f6f | 5 each |
| `move-data` in an upgrade from 7151f6f; from 829db40; from f09077b | 5; 5; 2 |
| A restore in an upgrade from 7151f6f; an added aircraft in one from 41f8a46 | 1; 5 |

No tool named damage, and after the last flight each exited with 0.

**One refusal.** While only three machines had started the new build after 7151f6f, all three tools exited with 2: "it is of another flight: version differs". They read the record once
every machine had been upgraded. We don't know whether the report meant that, and it is unchanged.

**Not tried.** Records at their size bound, a running fleet, a replaced disk, and a data directory that was copied during a flight.

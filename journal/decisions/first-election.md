# The first election

## Problem

In 7151f6f, two replicas that had not heard the third for 1 s elected a leader, whatever their journals held. An upgrade from a
single gateway starts exactly two empty replicas. With the old gateway's machine started last, on real processes:

- A retried `release-cargo` executed again, and the altitude setpoint went from 4,500 m back to 3,000 m. The new placement had
  moved the aircraft's logs, so the import from the aircraft found nothing.
- Where the logs had not moved, the imported commands had no times, and the old journal's events were gone. The late journal was
  replaced by the group's, and the merge adds only commands that the group lacks.

## Options

| Option | Result |
|---|---|
| Document the order of starts | Rejected: machines boot in any order, and two replaced disks have the same effect. |
| A longer wait for the third replica | Rejected: no timeout proves that a journal does not exist. |
| A complete merge, with times, events and outcomes | Rejected: the second release has happened before the merge. |
| An explicit initialization of every new group | Rejected: it adds a step to each first start, which three empty replicas prove by themselves. |
| An empty replica that sees only empty peers waits for all of them | Chosen. A first start needs all three machines, or an operator. |

One journal is enough: an empty replica beside a migrated one supports no log behind it, as any booting replica does. The rule also
applies when that peer disappears before the election. The empty replicas used to lower their requirement to the empty log then.

## The override

`gerrow bootstrap --without HOST` writes a file into the replica's directory, and holds a lock on it for at most 5 s.

- It is no API call, since the tokens may exist only in the absent journal.
- It is no option of `gerrow host`, since one left in a unit file would apply to the next loss of two disks.
- It applies only while exactly that replica is awaited. The second empty replica follows when it sees the first one's phase.

## Wrong guess

That every 503 came from the group's description of its outage. A `POST` failed earlier, after 2 s in the token check, with a
message that named no replica. The token check now reports the outage.

## What remains

A stale or partly copied journal counts as a journal. Two such replicas, or one and an empty one, still start an epoch without the
third. So do two empty ones after the override. Only a mark at the device can tell a stale journal from a current one. The
merge has since been [removed](journal-version-3.md#a-late-intact-journal).

## Going back

After the upgrade, `journal.sqlite.version-1` was put back and 41f8a46 was started. An ID that had executed under the new build
executed again in 3 of 3 runs, one of them with an unchanged fleet file of version 1. A migration back to version 1 was not
built, so the changelog says that there is no safe way back.

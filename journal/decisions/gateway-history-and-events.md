# History searches and the event stream

## Problem

A history request must take under 50 ms with a million commands, for any mix of filters. The event stream must resume
after a disconnect or a restart, without adding writes to a command's path.

## Searches

| Option | Result |
|---|---|
| One index for each filter, chosen by SQLite | Not built: two filters that each match many rows and together none scan all of those rows. |
| A trigram index for substrings of IDs | Not built: it adds work to every submission's commit. Searching by the start of the ID needs only the ID index. |
| A budget of 10,000 rows a request, on the index that reaches furthest back with it | Chosen. A page can be short before the end, and then carries a cursor. |

With a million commands (382 MB, in the page cache), a new connection for each query, pages of 500, and a busy machine:

| Query | Time |
|---|---|
| no filter, or one filter | 0.1 to 3.9 ms |
| two or three filters | 2.7 to 5.2 ms |
| five filters that each match many rows | 14.7 ms |
| the start-up summaries of 400 aircraft | 30 ms |

Status requests read memory only, so the journal's size does not affect them.

## Events

| Option | Result |
|---|---|
| A table of events | Not built: a second row for each change, and pruning, after which old IDs can't resume. |
| Each command's row holds the ID of its latest change | Chosen. Nothing expires, and `stages` keeps the states in between. |

A counter would reuse IDs after a stale or empty disk, and a resuming reader would then skip new changes. IDs therefore
start each transaction at the Unix time in microseconds, if that is higher. This fails only if the disk is lost and the
wall clock steps back at the same restart.

Aircraft changes are not stored, which would cost an fsync for each change of health. A reader gets the current state
of every aircraft when it connects.

## Through HTTP

With a million commands and the statuses of 400 aircraft, a new connection for each of 21 requests, the dev profile and a
busy machine: `/v1/aircraft` (480 KB) took 8 ms at the median, the slowest search 19 ms, and the slowest of all 378
requests 35 ms.

## Exact rules and limits

- Filters are `search` (the start of the ID), `aircraft`, `state`, `action`, `operator`, and `since_ms` and `until_ms` (Unix times, both included). `search` and `operator` ignore ASCII letter case and surrounding spaces, except leading ones with which an ID starts. `limit` is 1 to 500, by default 50. Pass `next` as `before` to get the following page, until `next` is null. A request examines at most 10,000 commands, so a page can be short or empty before the end, when each filter alone matches more than that. It also skips at most a million sealed commands. The time filters have no index. `incomplete_aircraft` lists the aircraft of which the journal may lack commands or outcomes. After the loss of a journal, only the commands of one aircraft keep their order.
- A client that closes its sending side while its submission is held gets 503, and nothing is stored.

# The flight record's archive

## Problem

The default size bound holds about an hour of 400 aircraft, and deleted whatever was oldest, also the record of an incident.

## Options

| Option | Verdict |
|---|---|
| The writer moves a segment when it expires | Rejected by reasoning. A move to another volume is a copy, and a stalled archive would stall the rings or need a second bound. |
| A thread copies each complete segment, and the writer knows nothing | Chosen. The archive has five eighths of the retention to catch up, and what it misses is counted. |
| The writer notes incidents | Rejected: it decodes only the first entries of a chunk. The archive decodes a segment when it is about to delete it. |

A host sees only its own processes' incidents, so a channel's reset stands for the safe state. Without `--archive-directory`, no incident is kept.
The thread's CPU time was not measured.

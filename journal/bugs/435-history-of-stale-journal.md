# Bug 435: the history and the event stream showed a stale journal's rows (partly fixed)

**Found by** a model that tested the fixes, with [a load on one gateway](../measurements/single-gateway-load.md). Commit e265c804 has it too.

**How it showed.** After a start on a stale disk, six commands that had been `executed` or `refused` were listed and streamed as `sent`, two of them then as `unknown`. Each got its outcome back. For up to 3.5 s after a start on
a stale or empty disk, pages also omitted commands that had not been fetched (`stale_journal_lists_executed_command_as_open`).

**Cause.** `get_command` asks the leader about a row without an outcome, and so waits for the fetch. The history and the stream only read the journal.

**Fix.** A search and a resumed stream now ask the leader first. They wait while a gap of their aircraft progresses, and until the fetched rows are committed. No reader shows an open row as open before this epoch has accepted or
resumed it: a search and a replay show `unknown`, as a lookup does, and a live stream omits that change. A waiting stream still has the `aircraft` events. The console [does not wait](504-held-history-blocks-console.md).

A final state needs a record in a controller's log. So a journal without open commands that has both controllers' heads is complete, and their heartbeats show that in one round trip. An ordinary restart therefore does not wait 1.8 s for the marks.

**Wrong guess.** This entry said that such a wait lets one unreachable aircraft hide the whole fleet. It ends when the recovery stalls.

**What has no fix.** An empty disk beside an aircraft that does not answer is also a new fleet before its first flight, and a stale disk beside one is also a current disk beside an aircraft that is switched off. The inputs are equal, and
the second of each pair must be served. So the history omits that aircraft's lost commands until it answers. Its status has the gap.

**Tests.** `history_and_replay_of_a_stale_or_empty_journal_have_every_outcome`, `open_command_of_an_unreachable_aircraft_is_unknown…`. Two scripts that must act in a gateway's first 1.8 s used the history to detect its start, and now use the stored events.

**Expected failure.** `history_of_an_empty_journal_has_the_commands_of_an_unreachable_aircraft`.

**Cost.** After a start, a search waits for a ground round trip, for about 2 s if a command was open or a controller is down, and for 5 s if an aircraft is unreachable. During a longer fetch it gets 503 after 10 s. While a record is
missing, it waits 3 s after each change of the leader. A search on a follower takes one more round trip to the leader. No command waits.

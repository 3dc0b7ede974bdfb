# Bug 435: the history and the event stream show a stale journal's rows (open)

**Found by** a model that tested the fixes, with [a load on one gateway](single-gateway-load.md). Commit e265c804 has it too.

**How it showed.** After a start on a stale disk, six commands that had been `executed` or `refused` were listed and streamed as `sent`, two of them then as `unknown`. Each got its outcome back. For up to 3.5 s after a start on
a stale or empty disk, pages also omitted commands that had not been fetched. A request for one ID showed no older state.

**Cause.** `get_command` asks the leader about a row without an outcome, and so waits for the fetch. The history and the stream only read the journal.

**Why it is open.** A single gateway can't tell a stale disk from a current one before the aircraft answers. Omitting an open row breaks API-8 on a current disk, and showing it as `unknown` still undoes a final state.
The remaining fix makes both wait for every aircraft after each start, so that one unreachable aircraft hides the whole fleet. It has not been tried.

**Expected failure.** `stale_journal_lists_executed_command_as_open`.

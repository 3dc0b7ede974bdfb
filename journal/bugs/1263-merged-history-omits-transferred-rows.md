# The merged history omits the rows of an aircraft that is transferred during a search (open)

**Found by.** An independent test.

**Effect.** After the first page of 10 commands, their aircraft was transferred. The later pages lacked the other 6, without a warning. A single page lacked rows just after a transfer too, in 3 searches of a randomized run.

**Cause.** `merge_pages` drops the old gateway's rows as copies, by the ownership after the fetch. The new gateway's cursor is already past the imported rows.

**Why it is open.** [Bug 993](993-merged-history-repeats-rows.md) has the same cause. The exact fix keeps the owners of the first page in the cursor, since the old gateway keeps its rows. That changes the cursor's form, which the console checks.
With only a digest of the owners, a mismatch must give 400 or keep every copy, also after a change that concerns other aircraft.

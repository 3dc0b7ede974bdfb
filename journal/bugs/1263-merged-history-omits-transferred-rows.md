# The merged history omitted the rows of an aircraft that was transferred during a search

**Found by.** An independent test.

**Effect.** After the first page of 10 commands, their aircraft was transferred. The later pages lacked the other 6, without a warning. A single page lacked rows just after a transfer too, in 3 searches of a randomized run.

**Cause.** `merge_pages` dropped the old gateway's rows as copies, by the ownership after the fetch. The new gateway's cursor was already past the imported rows. [Bug 993](993-merged-history-repeats-rows.md) is the opposite order.

**Fix.** The owners are read from every gateway before the first page, and travel in the cursor. A former owner keeps its rows, so it has every row that precedes the search.
A digest of the owners would be shorter, but a mismatch must then give 400 or keep every copy, also after a change that concerns other aircraft.

**Cost.** A first page takes one more round trip between the gateways. A later page shows a command that was open at the transfer in its state of that time. A cursor has some tens of characters more, and under 8,000 for 4,000 aircraft that are shuffled over 8 gateways.
While an upgrade is rolling, a cursor gets 400 from a replica of the other build.

**Test.** `test_transfer_between_two_pages_repeats_and_omits_no_command`. Each of its three cases failed before.

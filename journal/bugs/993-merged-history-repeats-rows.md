# The merged history repeats rows after a transfer (open)

An independent test saw each row of a transferred aircraft twice for under 1 s after the transfer. A cursor from before the transfer repeats a row later too.

**Cause.** Both gateways have the rows. The merge drops the copies by each peer's state of up to 250 ms ago, and the two cursors are at different times.

**Test.** `test_transfer_between_two_pages_repeats_no_command`, an expected failure.

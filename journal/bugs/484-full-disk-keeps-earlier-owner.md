# Bug 484: a full disk at a reused machine's first start retired its new operators at the second

**Found by** a model that tested the [new rule for token files](../decisions/token-file-ownership.md). The operator commanded in the first flight, and got 401 in the second.

**Cause.** The record could not be replaced, so it named the earlier fleet as the owner of the tokens that the new gateway had used.

**Fix.** The host then deletes the record, and tries again. Without one, the next start judges by the journal in `data/`.

**Test.** `start_that_cannot_record_its_gateways_leaves_no_record_of_another_fleet`. Script: `full_disk_at_first_start_retires_new_token_file`.

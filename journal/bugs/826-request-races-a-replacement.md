# A new machine reports another gateway's earlier refusal

`test_other_gateway_follows_a_replacement` failed once in CI. Its `transfer` came directly after the other gateway's replicas had logged the replacement, and got 503 with "nothing has changed".

**Wrong guess.** That those replicas log the replacement before they accept the new machine. The test was given a retry.

**Cause.** The other gateway refuses the new machine until it has that machine's key. The new machine tried again every 250 ms, and answered each request in between with its latest failure. Polling showed that 503 after the announcement in 3 of 3 runs, and in none of 3 with the fix.

**Fix.** After a refusal of its key, a request makes its own attempt to connect. The test has no retry.

**Limit.** `apply` returned up to 0.1 s before the other gateway had the key. A request in that time gets 503.

# `move-data` loses the tokens

**Found by** a model that tested the fixes of the operator's tools, in that for [changed layouts](039-changed-layout-starts-blank.md).

**How it showed.** On new machines, replicas on loopback needed no token, or accepted none.

**Cause.** I had relied on the journal's copy of the tokens. A single gateway stores none, and replicas take no operator from a journal of an earlier
epoch.

**Fix.** `move-data` gives each gateway's machines the union of its old machines' `tokens.json`, in which a revocation wins, and the manual's commands
carry that file. The script copied only `data/`, as the manual did, so its set-up now copies the whole directory; its check is unchanged.

**Test.** `move_carries_the_tokens_and_finds_a_retired_log`, and the script `move_data_loses_tokens`.

**Cost.** A `token_file` elsewhere must still be copied by hand.

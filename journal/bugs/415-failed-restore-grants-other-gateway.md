# Bug 415: a failed `restore` later gave one gateway another's operators

**Found by** a model that tested the operator's tools. After a move, gateway 1's operator released cargo through gateway 0.

**Cause.** The failed run left an empty `data/gateway-0` on gateway 1's machine, which `move-data` and `backup` took for a gateway that had run there.

**Fix.** An empty directory is no gateway's. That also covers those that earlier releases have left.

**Test.** `empty_gateway_directory_gives_that_gateway_no_tokens`. Script: `failed_restore_grants_other_gateway`.

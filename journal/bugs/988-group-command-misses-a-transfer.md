# A group command never reached an aircraft that was being transferred

An independent test sent fuel cuts to two aircraft while one moved between gateways. About 1 in 100 ended as `unknown`, and no gateway had it.

**Cause.** The client bound each aircraft to `/gateways/INDEX` once, so every retry went to the old gateway.

**Fix.** After an error it retries without that prefix, and the replica forwards the command. The two forms alternate, since only the first works while the forwarding gateway has no leader.

**Test.** `test_group_command_follows_a_transferred_aircraft`.

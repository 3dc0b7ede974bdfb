# Bug 129: `gerrow cancel` cancelled another command behind a proxy

**Found by** a model that tested the clients and connectors. It exited with 0 for a release that then executed.

**Cause.** That of [bug 71](071-cancel-hits-other-command.md), in the command line client.

**Fix.** The client uses `/v1/command?id=`.

**Test.** The script, and the gateway's side in the test of bug 71. Scripts: `cli_cancel_hits_other_command`.

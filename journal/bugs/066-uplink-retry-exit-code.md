# Bug 66: a retry said "not accepted" of an executed release

**Found by** a model that tested the clients. The advised retry with `--id` exited with 2 while the proxy was still down.

**Cause.** Each run assumed that no request had reached the gateway before it.

**Fix.** With `--id`, only 400 and 409 give exit code 2. A refused connection or a 429 is retried until the timeout, a 401 or 403 ends the
run at once, and all give 3.

**Test.** `retry_with_an_id_is_unknown_unless_the_gateway_judges_the_command`. Script: `uplink_retry_exit_code`.

**Cost.** A first run with `--id` and a wrong address or token also exits with 3, since the client can't know that it is the first.

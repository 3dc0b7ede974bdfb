# `uplink` and `cancel` exited at a transient `unknown`

**Found by** a model, as a lead. The model that fixed the command-line client reproduced it.

**How it showed.** While the onboard host restarted, both exited with 3 long before their `--timeout-ms` of 60 s, for a command that was refused seconds later (`client_exits_at_transient_unknown`).

**Cause.** The client stopped at the states that end the API's `wait_ms`, which include `unknown`. A rejected command has that state whenever its device or both controllers are away.

**Fix.** Both wait for a final state until the timeout, and print each new `reason` of `unknown` at once on standard error. From the first `unknown`, `uplink` polls with GET: a gateway
that had lost its journal would accept a resubmission as new, although the command may have been cancelled.

**Tests.** `unknown_command_is_followed_to_its_final_state`, `unknown_command_is_polled_without_a_resubmission`.

**Cost.** Exit code 3 for a command that stays `unknown` comes only at the timeout: by default 15 s for `uplink` and 10 s for `cancel`.

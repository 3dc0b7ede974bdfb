# `uplink` reported `unknown` for a command that it never sent

**Found by** a model that tested the clients.

**How it showed.** With the first replica paused and a mistyped token, `uplink` retried for 15 s and exited with 3, and `status` printed "no reply" (`uplink_reports_unsent_command_unknown`).

**Cause.** The client preferred one replica's timeout to the next one's 401, also for a GET, which has no effect. `uplink` then counted the unanswered query of the clock as a possible submission.

**Fix.** The rejection of a GET is returned. Until `uplink` has sent a generated ID, a 401 or 403 gives exit code 2, also after an outage of every replica.

**Tests.** `timeout_hides_a_later_rejection_only_if_the_request_has_an_effect`, `invalid_token_after_an_outage_is_unknown_only_if_the_command_was_sent`.

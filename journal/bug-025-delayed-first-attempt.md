# A delayed first attempt executed again after the journal's loss

**Found by** a model that tested the gateway.

**How it showed.** A first attempt with `is_new_id` waited in a proxy. Its retry executed, the gateway restarted on an empty disk, and the first attempt then released
the cargo again (`delayed_first_attempt_executes_twice`).

**Cause.** A process trusted every flag in its first epoch, on the argument that no request in its own sockets is older than it. A proxy's can be. The command was
signed as soon as the mark was read, just before its own record was fetched.

**Fix.** A request with `issued_at_ms` is compared with the start of the epoch in every epoch, and loses its flag if it is older. That also covers a replica that is cut
off in its first 2 s. A request without the field can't be dated, and the API promises to accept it during a gap. So it is accepted, and is neither signed nor refused
until its chain is complete, for at most 1 s and four ground round trips after the mark. Records are fetched newest first, so the retry's comes at once and gives the
command its outcome.

**Failed attempt.** The wait first applied to issue times up to 1 s after the start too, to cover a client's clock lead. That made every generated fuel cut just after
a start wait, and four scenario tests that forbid this failed. Leaving it out was [a bug too](bug-158-first-attempt-with-clock-lead.md).

**What has no fix.** An undated first attempt whose retry's record no controller supplies in that time is the same input as a new command, which must execute. Sending
`issued_at_ms`, as all of the project's clients do, removes the case.

**Tests.** `request_that_was_issued_before_the_first_epoch_may_have_been_forgotten` and `delayed_first_attempt_without_an_issue_time_gets_the_outcome_of_its_retry`.

**Cost.** Up to 1 s more for a generated ID without `issued_at_ms`, only during a gap and just after a start.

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
a start wait, and four scenario tests that forbid this failed. Leaving it out was [a bug too](158-first-attempt-with-clock-lead.md).

**Second fix.** That wait was a timeout, and a timeout proves nothing. With both controllers paused for 6 s, the attempt released the cargo again beside two intact logs
(`undated_first_attempt_with_paused_controllers`). Reading the code showed three more ways: a new leader did not wait at all, a long fetch outlasted the second, and an attempt
that expired before its mark was read could be `refused` although its retry had executed.

The invariant is now that such a command gets no signature and no final state while a controller may still supply a record of its chain. It holds up no other: when a later command could be
signed, it is given up after 1 s, stays `unknown`, and gets its retry's outcome or `refused` once the chain is complete. The gateway's own restorations no longer wait.

A fuel cut keeps the timeout. It now starts only once a controller has answered or a frame shows that one runs, since no cut can execute before that.

**What has no fix.** In these two histories the gateway and every process that it hears get the same inputs:

1. The journal is lost, one controller has an empty disk, and the other is paused. A client sends a new, undated command with `is_new_id`.
2. The same, but the request is a delayed first attempt, and the missing record is its retry.

The first must execute and the second must not. The device's mark names the missing record only by a digest that also covers its parent and its times. A device that kept its last IDs would only need more commands after the retry.
Waiting is right in the second, and is what every action but the fuel cut now does.
A fuel cut must not wait in the first, so it repeats in the second. The same holds for any action behind a waivable gap: no answer can end that wait, and `is_new_id` is the documented way to command then.
A stalled gap that an earlier boot has left [may be such a one](310-one-gap-blocks-the-fleet.md).
`issued_at_ms` tells the histories apart, unless it is within the permitted lead of the start. `gerrow uplink`, the console and the MAVLink adapter send it.

**Tests.** `request_that_was_issued_before_the_first_epoch_may_have_been_forgotten`, `delayed_first_attempt_without_an_issue_time_gets_the_outcome_of_its_retry`, and the tests named `undated_…`. The undated case of
`generated_id_waits_for_the_expiry…` expected a signature while no controller answers, which was this bug.

**Expected failure.** `undated_fuel_cut_gets_the_outcome_of_a_retry_that_only_an_unheard_controller_holds`.

**Cost.** While its actuator's records are being fetched, or a controller that may hold them is silent, a generated ID without `issued_at_ms` waits, and can expire. So does one that was issued in the first
second after the start, or before a change of the leader.

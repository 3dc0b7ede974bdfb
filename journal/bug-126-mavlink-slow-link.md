# Bug 126: MAVSDK on a slow link got the previous command's result

**Found by** a model that tested the connectors. With a round trip of 0.6 s, a denied altitude got `SUCCESS`.

**Cause.** MAVSDK retransmits after 0.5 s with `confirmation` 0. The retransmission crossed the acknowledgement, became a new command, and
its acknowledgement answered the next call.

**Fix.** The port measures each link with `PING`, which MAVSDK answers. A repeat that arrives within a round trip of the acknowledgement was
sent before the client saw it, and is ignored. A later one shows that the acknowledgement was lost. A retransmitted call also gets no
acknowledgement once the client has started another.

**Rejected by reasoning.** At first we took this for unfixable, since a crossing retransmission and one after a lost acknowledgement are the
same bytes at the same time. That holds for a client that answers no ping: acknowledging is wrong in one case, and never acknowledging a
repeat breaks the protocol in the other. Delaying the second acknowledgement only moves the interval in which the next call takes it.

**Test.** `retransmission_within_a_round_trip_of_the_acknowledgement_gets_no_other` and
`call_that_its_client_has_given_up_gets_no_acknowledgement`. Script: `mavlink_slow_link_wrong_ack`.

**Cost.** One `PING` a second for each client. An equal command directly after its acknowledgement is taken only at its retransmission.

**After a timeout.** We then ran MAVSDK for 60 s on one link with a round trip of 0.6 s and 10% loss, and paused or killed the gateway every
few seconds. 17 of 74 calls got a wrong result. An acknowledgement had crossed the client's timeout and answered the next call, whose own
answered the one after, and so on. Now a call that crosses another's acknowledgement gets none of its own, and is not executed if that one
reports a failure. An acknowledgement is also withheld if it would arrive after four of the client's retransmission intervals. The tests are
`next_call_finds_only_a_result_that_it_has_crossed` and `acknowledgement_that_would_arrive_after_the_senders_timeout_is_withheld`.

**What is left.** If a call's first frames are lost, the gateway takes the timeout for later than it is, and the call directly after a
timeout can still get the late result. The frames carry no count of the attempts, so a last attempt looks like a first one, which must be
answered. `mavlink_late_ack_after_timeout` shows it. The same load then gave 0 wrong results in 61 calls, and 0 in 149 without loss; two nearly
final versions gave 2 in 59 and 3 in 67.

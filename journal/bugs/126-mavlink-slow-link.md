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

The same load then gave 0 wrong results in 61 calls, and 0 in 149 without loss; two nearly final versions gave 2 in 59 and 3 in 67. These
rules caused bugs [212](212-command-after-denial-dropped.md) and [213](213-acknowledgement-withheld.md), and now apply only if four
transmissions can have been sent.

## What is left, and why it has no fix

A call can take the result of the previous one if that is still on the link when the client times out. A `COMMAND_ACK` has no field that
MAVSDK or pymavlink compare with a call, beyond the `MAV_CMD` and the IDs. So the gateway can only choose whether and when to send it.

1. **MAVSDK, with a round trip above its interval of 0.5 s.** Take one frame that arrives after three missing sequence numbers. In one history
   it is a first transmission, and the missing frames were other messages: a client of several aircraft sends those on other links all the
   time. In the other it is the fourth, and the first three were lost. The gateway sees the same bytes at the same times. In the second
   history any answer is late, and the next call takes it. Waiting for a further transmission leaves the same choice, since that can be the
   fourth too. A gateway that is never wrong therefore never answers such a client, and MAV-2 is broken either way.
2. **A link without a measurement,** because the client answers no ping or the first answer has not arrived. A retransmission that crosses
   the acknowledgement equals one after a lost acknowledgement, as above.
3. **A link that reorders frames by over 0.4 s.** The late frame equals one of a next run on a fixed port, which needs an answer.

`mavlink_late_ack_after_timeout` shows the first case.

**Rejected by reasoning.** Delaying the answer until a next call would have arrived makes that script pass, and only moves the interval in
which a call takes it. Trusting a gap on a link that had none before helps only after a single burst of loss, and is one more guess.

The client can avoid both: with a timeout above the command's duration and the round trip, or by waiting one round trip after a timeout. The
`STATUSTEXT` before each acknowledgement names the command's ID.

A second model checked the argument, and found no field or order that tells the histories apart. It traced seeds 42078 and 95095 of the simulation: both are the second case.

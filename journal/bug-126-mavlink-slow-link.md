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

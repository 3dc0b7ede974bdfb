# Bug 130: a client that half-closed got no reply

**Found by** a model that tested the connectors. Its release executed.

**Cause.** hyper drops a request at the end of the input.

**Fix.** At the end of the input the gateway sends the reply's first byte, which is always `H`. A closed socket answers with a reset, and
the request is dropped as before. Otherwise the rest of the reply follows (http/connection.rs).

**Rejected by reasoning.** hyper's `half_close` alone keeps the request of a client that has gone. If it is held for a gap or a slot, it is
then stored after the command that the client has sent in its place.

**Test.** `half_closed_client_gets_its_reply_and_the_request_of_a_closed_one_ends`. Script: `half_close_gets_no_reply`, whose copy here
reads the whole reply, since the first byte alone would satisfy it.

**Cost.** A client that has gone is noticed one round trip later.

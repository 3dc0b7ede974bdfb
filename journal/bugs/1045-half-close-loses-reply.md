# After a half-close, a pipelined command got no reply

An independent test sent three pipelined commands, or one with `Expect: 100-continue`, and closed its sending side. The last one executed without a reply.

**Cause.** The connection took any flush for the end of the last request, and then passed on the end of the input, at which the server drops its handler.

**Fix.** It knows whether a handler is running.

**Cost.** None.

**Test.** `half_closed_client_gets_the_replies_to_pipelined_requests_and_after_100_continue`.

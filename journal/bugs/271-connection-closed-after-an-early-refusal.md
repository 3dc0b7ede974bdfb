# A refusal closed the client's connection without saying so

**Found by** the promise check: 61 `api.reply` in `redundant`, and 13 in `overlapping`.

**How it showed.** While a replica answered 503, about one request in ten to it failed within a millisecond, with no reply. Some failed 2 s after it had recovered.

**Cause.** Since tokens are replicated, the check of the operator can answer 503 before the body has been read. If the body is in a later segment, as with Python's `http.client`, hyper then closes
the connection, and the reply has no `Connection: close`. The client's next request fails. A 401 or 403 always had the same effect.

**Wrong guess.** We first took the closed connections for those of a killed replica, and made the check's client test each connection before reuse. That would have hidden the bug, and is undone.

**Fix.** One layer receives the body before any other can reply. If the body is too long or too slow, its 400 has `Connection: close`.

**Test.** `connection_outlasts_a_request_that_is_refused_before_its_body_arrives`.

**Cost.** A request without a token can hold its connection for the body's 2 s, and gets 400 instead of 401 for a body over 4,096 bytes.

# Over 16 MAVLink clients caused a storm of `PING`

An independent test connected 24 clients to one port, and each got about 80 a second.

**Cause.** A new client evicts one and gets a `PING`. An evicted client's answer made it new again.

**Fix.** An answer to a `PING` gets no `PING`.

**Cost.** None.

**Test.** `answers_to_pings_cause_no_further_pings_above_the_client_limit`.

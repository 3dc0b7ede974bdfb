# Slow readers of the merged stream stalled every forwarded reply

In an independent test, six clients replayed another gateway's history at 50 kB/s. The reply to a forwarded fuel cut, which had executed in 0.02 s, took 3.4 s.

**Cause.** All forwarded requests share one HTTP/2 connection. With the default windows, 2 MB for a stream and 5 MB in all, three unread streams left no room for any other body.

**Fix.** The connection's window exceeds the sum of all streams' windows.

**Cost.** One reply moves at most 0.5 MB in a round trip, and each slow reader holds up to that much memory.

**Test.** `unread_replies_delay_no_other`.

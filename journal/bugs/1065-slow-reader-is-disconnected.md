# A steady slow reader is disconnected (open)

An independent test read a reply at 8 to 20 kB/s on loopback, and was reset after about 128 kB.

**Cause.** `TCP_USER_TIMEOUT` times the zero window. The client's kernel frees its buffer in whole 64 kB packets, so for over 5 s the gateway sees no difference from a blocked reader.

**Tried,** with a plain socket and the same timeout:

| The server | 8 kB/s | 20 kB/s |
|---|---|---|
| sets `TCP_MAXSEG` to 1,400 | reset | reset |
| writes 16 kB at a time with `MSG_EOR` | reset | reset |
| writes 4 kB so | reset | stays |
| writes 1,400 B so | stays | stays |

The last would cost every large reply up to 47 times the system calls, on the threads that take commands. A longer timeout would only lower the rate. Neither is merged. A stream's client can resume.

**Test.** `test_steady_slow_reader_stays_connected`, an expected failure.

# Three flaky tests whose cause was in the test

**A query that read its predecessor's reply (650).** The device process's tests sent a query, polled the socket once, and repeated that every 10 ms under a new ID. One unread reply made each poll return at once,
so each attempt saw only the previous attempt's reply. Idle cores made that last longer. The test took 32 to 36 s in 4 of 12 runs, and timed out in CI. It now waits for its own reply, and took 3.8 to 3.9 s in 20 of 20.

**A baseline before the steady state (648).** A controller's memory was compared after 500 and 2,500 commands, but its cache holds 512 records. One run's anonymous memory:

| Commands | 0 | 500 | 1,000 | 1,500 | 2,500 | 4,000 | 6,000 |
|---|---|---|---|---|---|---|---|
| KiB | 360 | 692 | 760 | 784 | 788 | 792 | 820 |

So half of the bound of 200 KiB went to the warm-up. The baseline is now after 1,600 commands, and the bound is 100 KiB for the same 2,000. The cause of the last 28 KiB was not sought.

**An aileron that was not steady.** `P2.setpoint` reads the heading from an aileron that stays in one band for 8 frames. A burst of headings on both sides of that band, after a gateway's restart, moved it up and down
at its rate limit inside the band, and the check reported a heading that nobody had sent. It now skips a window in which every movement is at the rate limit and towards a possible heading.

# Where the time goes

## The questions for separate machines

On one machine all hosts share their cores and stalls, and a datagram arrives within its sender's system call. So only separate machines can answer these:

1. Where does a frame's time go with 400 aircraft on 60 four-core machines, before and after the changes, and how far is that from the bare message pattern?
2. Does a four-core machine carry 16 aircraft?
3. Do 4,000 aircraft fly on 300 such machines, through one command to every aircraft and the loss of an onboard machine and of a gateway's leader? A tenth of that is the rehearsal.

# Over a narrow link between gateways, a replay makes forwarded commands fail (open)

**Found by.** An independent test of the fix of bug 992.

**Effect.** At 1 Mbit/s with a queue of 1 s, one client replayed about 3,000 commands of the other gateway. Of 10 forwarded fuel cuts, 1 to 4 got 503, and others took up to 3.1 s. A retry is safe, and the aircraft's own gateway is not affected.

**Cause, not traced.** The replay shares one connection with the commands and the probe, and may have 4 s of data in flight. Probably the probe's timeout ends the link.

**Why it is open.** A second connection would share the link's queue. The stream needs a window that follows the link's rate.

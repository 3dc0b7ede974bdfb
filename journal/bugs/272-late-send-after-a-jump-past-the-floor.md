# A controller sent a frame late in a cold start

**Found by** the promise check: 2 `P4.deadline` in `restarts-one-gateway`.

**How it showed.** Just after a restart of the whole fleet, a controller sent a record 6 ms and 11 ms after its deadline. The lanes refused it.

**Cause.** The computers had started on a wall clock an hour behind, and a lane told them its last frame. Each jumps past that floor by whole frames when it reads the message. The controller
read it a frame later than its peers, so its clock was 20 ms behind until its next round, 44 ms later. It took that clock for verified.

**Fix.** After such a jump the clock is suspect, and a controller counts no votes until a round has confirmed or corrected it. The wait ends after 10 frames, since a controller behind a one-way
cut hears votes and gets no readings.

**Test.** `p4_nothing_is_delivered_after_a_jump_past_a_floor_until_a_round_confirms_the_time`. No script shows it: it came once, in one aircraft, in all these campaigns.

**Cost.** After a jump past a floor, deliveries wait for the next round, which is due within three frames. The lanes skip two frames then anyway.

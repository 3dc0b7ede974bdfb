# Bug 6: restarted physics accepted an effect 3 s late

**Found by** a model that tested flight. The server restarted within 1 s, with a clock that counts from its start.

**Cause.** The airframe kept the clock reading with the highest offset until 1 s of silence, so deadlines stayed on the old clock.

**Fix.** An earlier reading stays only if the new reply agrees with it: a reply is written after its request was sent. Comparing the two clock values
alone would miss a server with a short uptime.

An unconfirmed effect's deadline was also repeated on the old clock through any silence. Once it has passed on the airframe's own clock, requests now
carry a time that is past on every clock. A request that was sent in time, and is delivered to a new server with a new clock, still can't be judged; a
clock such as `CLOCK_BOOTTIME` avoids that.

**Test.** `p3_p4_deadlines_ignore_a_reply_that_has_waited_and_follow_a_clock_that_has_restarted`,
`p3_unconfirmed_effect_is_late_on_any_clock_after_its_deadline_or_a_kill`. Script: `physics_restart_accepts_late_effect`.

**Cost.** None.

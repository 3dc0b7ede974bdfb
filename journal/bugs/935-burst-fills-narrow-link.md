# On a narrow ground link, a burst of setpoints makes a fuel cut expire

**Found by.** An independent test.

**Effect.** At a round trip of 0.6 s, a fuel cut was `refused` behind 8 setpoints at 22 kbit/s, and behind 60 at 88 kbit/s. Behind one command of a dead actuator it took 8 s at 22 kbit/s.

**Cause, by reading.** The signing window ignores the link's rate, and a protective command extends it over the whole queue. The relays limit the repetitions of each request, but not their sum,
so the link's queue uses up the validity. Each mark read during a stall also has a new nonce, and so counts as a new request.

**It is open.** Dropping repeated reads at the relay was rejected: the gateway counts unanswered reads, and would take a working device for dead. A fix needs a window that follows the measured rate.

**Test.** `test_cut_executes_behind_a_burst_of_setpoints`, an expected failure.

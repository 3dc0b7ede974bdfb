# Bug 460: a reset flew on a frozen sensor alone

**Found by** a model that tested the core under faults.

**How it showed.** One sensor was flagged as frozen, and the other two then gave no sample. After five missed frames the mode was `flying`, on the frozen sample, with a saturated elevator (`reset_readmits_frozen_sensor`).

**Cause.** A reset starts sensor selection anew, and a sole sensor is never flagged.

**Fix.** A channel remembers each flagged sample until that sensor changes, and casts no vote for a reset that uses only such samples. It loses that memory with its process, so two channels that restart
during the outage fly on the sample, like an aircraft that starts with one constant sensor.

| Rejected | Why |
|---|---|
| The surface keeps the flags | It changes the summary that users' surfaces store. |
| A channel leaves the sample out of every reset | A restarted channel would keep it, and two channels would never agree. |

**Test.** `reset_does_not_fly_on_a_frozen_sample_alone`.

**Cost.** Three comparisons for each computed record.

# Bug 503: a final refusal becomes `unknown` behind a gap (open)

**Found by** a model that ran `reproductions/load` on one gateway, which lost its disk every 5 to 10 s, with a ground round trip of 0.6 s. Commit 70308360 has it too.

**How it shows.** In five runs of 60 s, 62 to 242 final commands were later shown in another state. In the examples that were read, a `refused` one was fetched as `unknown`, and stayed so behind a waivable gap. Neither controller had the missing records,
which were signed just before a kill. Why their datagrams were lost was not traced.

**Cause.** A refusal is final once a controller has its record. Its outcome follows without a confirmation, and that of a fetched command only when a controller asks. The next gateway derives a missing outcome again, but only from a complete chain: a missing record
may have executed the same ID.

**Failed attempts.** Both made the final state wait for a copy of the outcome.

- With one more copy after the closure, the test still failed, since a confirmation does not say which copy it is for. A burst of refusals also took 318 datagrams, where its test permits 255.
- With controllers that confirm only outcomes, the test passed. `p2_refusal_is_not_final_while_only_one_disk_has_it` and `p2_refused_id_is_not_signed_after_a_power_loss…` then failed: each refusal takes a further round trip and sync. It also leaves out fetched
  commands, for which the journal may have another outcome than the state machine.

**Expected failure.** `p2_final_refusal_stays_behind_a_gap`.

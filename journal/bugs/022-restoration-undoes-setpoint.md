# A restoration undid an acknowledged setpoint

**Found by** a model that tested the gateway.

**How it showed.** The surface lost its memory during a link outage. The gateway restored heading 100, learned a moment later that heading 200 had executed,
acknowledged that, and the aircraft flew 100 for good (`restoration_undoes_acknowledged_setpoint`, `stale_journal_restores_old_setpoint`).

**Cause.** The latest setpoint was the executed row with the highest sequence number, and a restoration has a new, higher one. The restoration also started at the
moment of the link's return, before the controllers had answered for an unresolved setpoint or filled the gap.

**Fix.** A restoration's [origin](024-issue-time-forgotten.md) has the sequence number of the command that it restores, and that is its rank, in memory, in the
journal and in the controllers' logs. If the surface flies a restoration that a later original outranks, the gateway restores that original. A restoration also waits up
to 3 s while the surface's chain has a gap or a later setpoint is unresolved, so that the old value is normally not flown at all. Waiting for proof without a limit was
rejected: a setpoint can stay `unknown`, and the aircraft would keep its initial setpoints meanwhile.

**Test.** `restoration_waits_3_s_for_the_outcome_of_a_later_setpoint_and_then_has_the_rank_of_its_original`, for a running, a restarted and a refilled gateway.

**Cost.** In those two doubtful cases a restoration comes up to 3 s later.

# Adding an aircraft moves another to a different gateway

**Found by** a model that tested the operator's procedures.

**How it showed.** With two gateways, `aircraft` went from 4 to 5, which gave aircraft 2 to gateway 0. Its `refused` release, which only gateway 1's
journal held, executed on a retry. Its other commands lost their `position`.

**Cause.** The gateways' ranges follow from the number of aircraft, and nothing moved the rows or refused the start.

**Fix.** It is a change of [the layout](039-changed-layout-starts-blank.md). The hosts of both gateways refuse to start, and `gerrow move-data` builds
each journal from its aircraft's rows (`journal/merge.rs`).

I had planned to copy the journal with the most commands, and to let the other aircraft be fetched from their controllers. This find showed that wrong:
a refusal may be in no controller's log. The merge applies each source's unapplied log entries first, keeps each aircraft's order, makes event IDs and
times unique, and continues above every source's Raft term, so that no chain counts as verified.

Two gateways may have accepted one ID for different aircraft. The merged journal has both rows, and a submission finds that of its own aircraft.

**Tests.** `both_gateways_refuse_when_an_aircraft_changes_between_them`, `merged_journal_has_each_aircrafts_rows_from_its_own_source`, and
`reproductions/operations/documented_fleet_change.py --added-aircraft`.

A refusal without a link is now `unknown` until the aircraft holds it, so the finder's script accepts that state in its set-up. It still demands `refused` afterwards.

**Cost.** The merge holds one gateway's rows in memory. The plots' telemetry of a gateway whose range changes starts anew, as it did before.

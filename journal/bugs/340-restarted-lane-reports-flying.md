# Bug 340: a restarted lane reported an unreachable surface as flying

**Found by** a model that tested clients' histories under faults.

**How it showed.** The airframe's host was cut off or dead, and the mode was `safe_state`. After a lane's restart it was `flying`, and stayed so. Once every lane had restarted, there was no alert.

**Cause.** The new boot read the surface's last report from shared memory. A lane judged a report only from its first frame on, which needs a grant from the surface. The fix of
[bug 79](079-silent-surface-shown-flying.md) had missed that state.

**Fix.** A lane without a grant after 30 frames of requests reports the surface as silent. Before its first frame it also passes on a report's safe state. To cover those 30 frames,
the gateway keeps a lane's silent surface until the lane's next boot has started.

**Rejected by reasoning.** Judging the old report's age at once: an unsynchronized lane has no frame number to compare, and would raise a critical alert in an ordinary restart.

That left `flying` for about 1 s at a gateway that had not heard the earlier boot. So the report of a lane that has not started is no evidence of flight: any other lane's comes first, and the mode stays `flying` only for 1.4 s
after a started lane last said so. Then it is `unreachable`, or `connecting` at a new gateway.

**Tests.** `p5_lane_that_has_not_started_is_no_evidence_of_flight`, `p5_restarted_lane_reports_a_surface_that_never_fences_it_as_silent` and `p5_lane_reports_a_safe_surface_before_its_first_frame` failed without the fix.
`p5_stopped_surface_stays_silent_across_restarts_of_the_lanes` covers the gateway. The script `restarted_lane_reports_flying` had 80 of 80 statuses `flying` before,
and none in three runs each of its three variants and its control.

**Cost.** None. No format changed.

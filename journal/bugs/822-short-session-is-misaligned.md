# `gerrow check` trusts the alignment of a host that ran for two seconds

**Trigger.** All machines restart on other wall clocks, twice within 5 s. A gateway's host records only the provisional frame time, which is 5.3 s behind the one that the aircraft then adopts.

**Effect.** A false violation of P3: "acknowledged before it executed". The acknowledgement came 2.8 s after the effect.

**How it was found.** 1 of the first 32 runs of the variant of [820](820-inherited-submission-ranked-last.md), with 821 fixed.

**Options.** A better alignment has no evidence to use: the host's clock and its wall clock are both new, and that frame time occurs twice. So the reader now says when it can't know.

**Fix.** In a record with a step of frame time, a session under 5 s is ambiguous, and bounds no time on another host's clock. Clauses on one clock, and by frame number, still judge it.
Test: `only_a_short_session_in_a_record_with_a_step_is_ambiguous`.

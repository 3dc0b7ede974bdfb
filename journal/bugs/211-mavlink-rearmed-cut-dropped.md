# Bug 211: a re-armed MAVLink fuel cut was dropped

**Found by** a model that tested the fixes of the clients. The fix of bug 56 caused it: a second fuel cut got no reply if the client's
sequence number had wrapped or restarted within 5 s of its re-arm.

**Cause.** A sequence number just behind the re-arm's counted as proof of a delayed frame.

**Fix.** A fuel cut that arrives on the re-arm's own link, 0.4 s or more after it, is a new call whatever its sequence number. The other
actions keep the rule, since a dropped frame is repeated and a second release can't be undone.

**Test.** `rearmed_fuel_cut_is_new_whatever_its_sequence_number`. Script: `mavlink_fuel_cut_dropped_after_rearm`, with `--fixed-port`.

**Cost.** An unsigned cut that its own link delays by over 0.4 s past a re-arm counts as the new attempt, as in 829db40.

# A replica with another configuration led, and every command was refused

**Found by** a model that tested the operator's tools.

**How it showed.** One replica had another `tuning.hop_delay_us`. It was shown as healthy and was elected, and the aircraft ignored it (`replica_with_other_configuration_leads`).

**Cause.** The replicas' handshake covered the journal's version and the aircraft's range, but not the fingerprint that the aircraft compare.

**Fix.** After proving the key, both sides send the journal's version, the hashes of the law, the build and the configuration, and the range. A peer that differs is refused, and both logs name the first difference.

**Test.** `replica_with_another_configuration_is_refused_by_name_and_the_others_go_on`.

**Cost.** Replicas of different builds form no group, just as they can't command the same aircraft.

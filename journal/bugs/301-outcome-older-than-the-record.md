# `check` reported an acknowledgement that was older than the record

**Found by** a model that tested the operator's tools.

**How it showed.** After a restore on the new disk of a one-machine fleet, or after `record/` was removed, a command "was acknowledged but did not execute".

**Cause.** A starting gateway records the client's events of its journal's last commit again. With one host, no gap marks the time before the record. A `failed` command had the same fault.

**Fix.** In a service, a command without a binding precedes the record if its acknowledgement names a frame before the first applied one, or if it failed before the gateway signed anything.
An acknowledgement of any later frame still needs its effect.

**What stays.** If frame time has also gone back behind that frame, the false violation remains.

**Tests.** `p3_acknowledgement_from_an_older_journal_must_name_a_frame_before_the_record` and `p2_failure_from_an_older_journal_must_precede_the_first_signature`.
Script: `restore_on_new_disk_false_p3`.

**Cost.** None.

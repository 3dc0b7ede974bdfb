# Bug 443: observations that arrived late were stored twice, or never

**Found by** a model that tested the core under faults. With both controllers cut off from the gateway, 3 kills gave 6 `restarted` events, and 1 pause 2 `silent`. With one cut off, a short silence had no event.

**Cause.** The correlator remembered two boots of each process, and no silence that had ended.

**Fix.** Its stored state also has each aircraft's last 32 earlier boots and 32 ended silences. A late report of one of them adds nothing, or gives the silence its events if it is the second. A single observer's silence
matches only by its start, so a liar's long one hides no other.

**Rejected by reasoning.** Waiting for every observer would hold all events for as long as one host is away.

**What stays open.** A report that is later than 32 such occurrences is still taken as new. `late_observers_repeat_none_of_many_restarts` is expected to fail. Dropping every report that is older than the memory
would lose the events that only the late observers have.

**Tests.** `late_observers_repeat_no_restart`, `silence_is_stored_once_however_late_its_observers_report`, `liar_s_long_silence_hides_no_late_report`. Script: `late_observers_duplicate_events`.

**Cost.** The state that is committed with an aircraft's events grows by up to 5 KB. Earlier states lack the two keys, and earlier builds ignore them.

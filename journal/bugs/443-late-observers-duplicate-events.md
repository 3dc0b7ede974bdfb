# Bug 443: observations that arrived late were stored twice, or never

**Found by** a model that tested the core under faults. With both controllers cut off from the gateway, 3 kills gave 6 `restarted` events, and 1 pause 2 `silent`. With one cut off, a short silence had no event.

**Cause.** The correlator remembered two boots of each process, and no silence that had ended.

**Fix.** Its stored state also has each aircraft's last 32 boots and 32 ended silences. A late report of one of them adds nothing, or gives the silence its events if it is the second. A single observer's silence
matches only by its start, so a liar's long one hides no other.

A report that was later than 32 such occurrences was then still taken as new. Now the lists grow to 256 while a computer is unheard, which is what that computer retains. The state also has, for each process, the frame up to
which it has evicted them. An older report is dropped, with one `events_lost` for its observer. So no occurrence is stored twice, and a dropped report is never silent.

**Rejected by reasoning.** Waiting for every observer would hold all events for as long as one host is away.

**Tests.** `late_observers_repeat_no_restart`, `silence_is_stored_once_however_late_its_observers_report`, `liar_s_long_silence_hides_no_late_report`, and
`reports_of_evicted_occurrences_repeat_no_event_and_hide_no_later_one`, which also sets the aircraft's time back. `late_observers_repeat_none_of_many_restarts` was the expected failure; it now expects
`events_lost` if the late observers were never silent, and no event if they were. Script: `late_observers_duplicate_events`.

**Cost.** The state that is committed with an aircraft's events grows by up to 5 KB, and by about 40 KB while a computer is unheard. Earlier states lack the keys, and earlier builds ignore them.

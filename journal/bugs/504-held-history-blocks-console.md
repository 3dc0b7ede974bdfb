# Bug 504: a history that waited for the fetch blocked the console

**Found by** a model that tested the fixes. It is a regression of [bug 435's fix](435-history-of-stale-journal.md), and no release has it.

**How it showed.** Just after a restart, the release dialog did not name an executed release (`held_history_hides_earlier_release`). During a long fetch a new command had no Cancel button (`held_history_prevents_console_cancel`), and six windows'
searches took the browser's connections, so that a fuel cut waited up to 2.2 s (`held_history_delays_console_fuel_cut`).

**Cause.** The console reads all of these from searches, which the gateway held.

**Failed attempt.** A separate poll for the history kept only the aircraft's status current. It has been removed.

**Fix.** The console sends `Prefer: wait=0`, as it does with its commands. It gets the journal's rows at once, with unconfirmed ones as `unknown`, and `is_recovering` where another client would wait. The table and the dialog then say that commands may be missing.

**Test.** `test_history_of_a_recovering_gateway_is_shown_at_once_with_a_notice`.

# Bug 74: a retried release held a fuel cut in the tab

**Found by** a model that tested the console. The cut reached the gateway after 9.5 s.

**Cause.** The retry kept the aircraft's queue until the old command was final.

**Fix.** After 0.5 s it gives way to a waiting fuel cut, if the old command is expired or accepted and so can't be overtaken. The first attempt gave the
queue up at the first reply, for any command, which caused [bug 200](200-retried-fuel-cut-dropped.md).

**Test.** In `integrations/browser/test_retries.py`, `test_retried_release_does_not_hold_a_fuel_cut`. Scripts: `retry_holds_fuel_cut`.

**Cost.** A retry whose refusal comes after a later fuel cut ends as `refused`, with no successor. An unanswered first attempt still holds
later commands until it expires, since it could execute after them.

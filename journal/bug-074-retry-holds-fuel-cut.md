# Bug 74: a retried release held a fuel cut in the tab

**Found by** a model that tested the console. The cut reached the gateway after 9.5 s.

**Cause.** The retry kept the aircraft's queue until the old command was final.

**Fix.** It gives the queue up at the first reply, for which the gateway may wait 0.5 s. Without a reply it yields to a waiting fuel cut, if
the old command is expired or accepted and so can not be overtaken. A successor goes out afterwards only while no later command has been
sent.

**Test.** In `integrations/browser/test_retries.py`, `test_retried_release_does_not_hold_a_fuel_cut`. Scripts: `retry_holds_fuel_cut`.

**Cost.** A retry whose refusal comes after the next command ends as `refused`, with no successor. An unanswered first attempt still holds
later commands until it expires, since it could execute after them.

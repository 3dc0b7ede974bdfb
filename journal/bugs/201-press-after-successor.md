# Bug 201: a confirmed press was dropped if a successor had been refused meanwhile

**Found by** a model that tested the console's fixes. Its dialog was open while an earlier retry and its successor were refused.

**Cause.** The retry named the first command, whose successor already existed.

**Fix.** A retry moves on to the latest successor.

**Test.** In `integrations/browser/test_retries.py`, `test_confirmation_follows_a_successor_that_was_refused_while_its_dialog_was_open`.
Scripts: `press_after_successor_dropped`.

# Bug 78: a double click said "not sent" for an executed command

**Found by** a model that tested the console. The second click submitted the emptied field.

**Cause.** An empty field was always an error.

**Fix.** A field that a send has emptied is not submitted until it is edited.

**Test.** `test_double_click_sends_one_setpoint_and_shows_no_error`. Scripts: `double_click_says_not_sent`.

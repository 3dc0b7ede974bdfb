# The console overwrote a change that was made while its dialog was open

In an independent test, the dialog listed only a change of the mass. Another operator then changed the elevation, and **Send** reverted it. The route's dialog also gave no warning of a change during that time.

**Cause.** Both dialogs computed their text and their value once.

**Fix.** Both follow the aircraft. A field that the operator has not changed takes the current value, and a changed text clears the typed confirmation.

**Limit.** A command has all fields, so it still reverts a change that the console has not yet polled.

**Tests.** `integrations/browser/test_confirmations.py`.

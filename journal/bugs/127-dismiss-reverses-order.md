# Bug 127: a command overtook a dismissed one

**Found by** a model that tested the clients and connectors. After Dismiss on an unanswered fuel cut, a restart executed before it.

**Cause.** Dismiss removed the command from the queue while its request could still execute.

**Fix.** Dismiss hides it, and it leaves the queue once it is final or expired.

**Test.** In `integrations/browser/test_retries.py`, `test_p3_dismissed_command_keeps_its_position`. Scripts: `dismiss_reverses_order`.

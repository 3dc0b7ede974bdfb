# Bug 70: Retry on an `unknown` release sent a new ID

**Found by** a model that tested the console. A short loss of the downlink and one Retry released cargo twice.

**Cause.** `retryHazard` took the gateway's `unknown` after the expiry like a refusal.

**Fix.** A successor follows only `refused` or `lost`. After `unknown`, the separate button **New command** sends another, and its dialog
says that both can execute.

**Test.** In `integrations/browser/test_retries.py`, `test_p2_retry_of_an_unknown_release_repeats_only_its_id`. Scripts:
`retry_releases_twice`.

**Cost.** A fuel cut that stays `unknown` needs that button to be sent again.

# Bug 523: a fuel cut that was confirmed in a duplicated tab never executed

**Found by** a model that tested the clients. It is bug 201 across tabs: the first tab's cut and its successor were refused while the duplicate's dialog was open.

**Cause.** The duplicate derived the same successor ID, and took its old outcome for the answer.

**Fix.** If the gateway accepted the successor before the confirmation, the confirmation counts as a retry of the successor, as it does within one tab. A further command follows only `refused` or `lost`.

**Test.** `test_confirmation_retries_an_earlier_successor_from_a_duplicate_of_the_tab`. Script: `duplicated_tab_retry_reuses_successor`.

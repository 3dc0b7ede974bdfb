# Bug 290: the console showed an executed release as `rejected`

**Found by** a model that tested the console. The first attempt's body was late and got 400, after the operator had pressed Release cargo again. That retry executed, and the tab kept "Not sent". 829db40 released twice in the same steps.

**Cause.** A 4xx reply to the first attempt was final, although a retry of the ID was queued, or was being confirmed.

**Fix.** A retried command is never `rejected`, and a retry that is confirmed after the rejection opens it again.

**Test.** `test_p2_retry_of_a_rejected_attempt_shows_its_execution`, in both orders. Script: `rejected_release_executes`.

**Cost.** If the retry gets a 4xx too, the state is `unknown`.

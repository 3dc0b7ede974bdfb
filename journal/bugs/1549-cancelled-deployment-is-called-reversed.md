# A cancelled deployment was called reversed

A tester found it on real processes. A release that could not start was cancelled during its first restart. `gerrow changes` later said "reversed", and the processes stayed dead.

**Cause.** The cancellation drops the task that a failure would turn into a reversal, and the progress line prints "reversed" for any failure.

**Fix.** None yet.

**Test.** `test_cancelled_deployment_is_called_reversed_only_if_it_is` is an expected failure.

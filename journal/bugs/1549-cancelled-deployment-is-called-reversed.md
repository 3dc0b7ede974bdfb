# Bug 1549: a cancelled deployment was called reversed

**Found by** a tester, who cancelled a deployment while a channel didn't start. Ten seconds later `gerrow changes` said "reversed", and the broken release stayed.

**Cause.** The cancellation dropped the task of the open step, which a failure turns into the reversal.

**Fix.** A step that fails restores its task, unless another deployment is queued. Aircraft without an open step stay as the cancellation left them. It costs nothing.

**Test.** `test_cancelled_deployment_is_called_reversed_only_if_it_is`.

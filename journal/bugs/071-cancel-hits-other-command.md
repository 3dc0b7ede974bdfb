# Bug 71: Cancel hit another command behind a proxy

**Found by** a model that tested the console. Cancel on `/f8/drop` cancelled `f8/drop`, and `.` and `..` could not be cancelled.

**Cause.** The ID was in the path, which nginx and the browser normalize.

**Fix.** `GET` and `DELETE /v1/command?id=` take the ID in the query, and the console and the command line use only those. The old paths
stay for other clients. The history shows the spaces in an ID.

Refusing such IDs would have broken stored commands and the documented "any text".

**Test.** `test_cancellation_behind_a_proxy_names_the_chosen_id`. Scripts: `cancel_hits_other_command`, `dot_id_not_cancelled`.

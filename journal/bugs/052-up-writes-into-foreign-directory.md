# `up` writes into another fleet's directory

**Found by** a model that tested the operator's tools.

**How it showed.** `up` on a host's directory created `fleet.secret`, its copy and `fleet.id`, and then said that it had changed nothing.

**Cause.** The check of the owner needs keys, so the secret was created first.

**Fix.** `up` first checks the owner with the stored secret, or with a random one that it doesn't store.

**Test.** `host_refuses_foreign_data_and_keeps_its_own_under_a_new_secret`.

**Cost.** `up` derives its keys twice.

# `bootstrap` and `token add` by root write files that the service can't read

**Found by** a model that tested the operator's procedures.

**How it showed.** Under umask 077, `bootstrap` failed with a wrong reason. With the manual's `token_file` beside the fleet file, `token add` exited with 0,
and its token got 503.

**Cause.** The request file had the caller's umask. A new token file gets its directory's owner, and the manual put it in a directory of root's.

**Fix.** The request file has mode 0644. The manual no longer sets `token_file`, so the file is in the service's data directory, where a replica can also
rewrite it. `token add` can't know which user a gateway will have, and root is a valid one. So for a new file that belongs to root it can only say so.

**Test.** The script `root_tools_write_unreadable_files`, with `--token`. Both parts need root.

**Cost.** None.

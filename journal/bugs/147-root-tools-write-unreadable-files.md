# `bootstrap` and `token add` by root write files that the service can't read

**Found by** a model that tested the operator's procedures.

**How it showed.** Under umask 077, `bootstrap` failed with a wrong reason. With the manual's `token_file` beside the fleet file, `token add` exited with 0,
and its token got 503.

**Cause.** The request file had the caller's umask. A new token file gets its directory's owner, and the manual put it in a directory of root's.

**Fix.** The request file has mode 0644. The manual no longer sets `token_file`, so the file is in the service's data directory, where a replica can also
rewrite it. A new token file that would belong to root goes to the user `gerrow` of the systemd unit, if that account exists. A gateway that runs as root
still reads it.

**Still open: another account.** The file must have mode 0600, so exactly one user besides root can read it, and nothing tells `token add` which. It prints a
note, and the gateway's 503 names the file. I rejected asking a running gateway for its user, since any local user can answer on that abstract socket and
would be given the file. Mode 0644 would work, as the file holds only hashes, but gives up a documented guarantee.

**Test.** The script `root_tools_write_unreadable_files`, also with `--token` and `--service-account`. `--other-account` shows what is open. All need root.

**Cost.** None.

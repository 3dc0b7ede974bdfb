# Bug 420: after one I/O error, a tool exited with 0 and a wrong result

**Found by** a model that tested the operator's tools, as a lead: `move-data` omitted the only checkpoint. Failing each file system call in turn showed the other cases.

| Tool | Failed call | Result |
|---|---|---|
| `move-data` | listing `airframe/` | no checkpoint in the output |
| `move-data` | opening or reading its own copy of a journal | an intact journal was salvaged |
| `backup` | the lookup of the write-ahead log | the backup lacked that log's commits |
| `backup`, `restore` | reading `layout.toml` | the backup lacked its generation; the marker was overwritten |
| `restore` | the lookup of the write-ahead log, or of `replaced-1` | the old log was dropped or applied to the restored journal; an earlier kept journal was overwritten |
| `keygen` | the second read of `fleet.toml.id` | with a new secret, the fleet got another ID |

**Cause.** `exists()`, `is_dir()`, `ok()` and `unwrap_or_default()` took any error for an absent file. Several of those readers were written for a starting host, which must fly without an unreadable file.

**Fix.** In the tools only ENOENT and ENOTDIR prove absence (`ignore_absence`). That includes the readers of logs and checkpoints, and the resolution of a token file's link. A starting host is as lenient as before.
SQLite reports a failed read as a malformed file, so `move-data` copies the journals a second time after a salvage. Refusing a salvage would have blocked the move of a source that is damaged.

**Tests.** `unreadable_directory_or_marker_is_not_taken_for_an_absent_one`, `tool_fails_and_writes_no_output_if_a_source_is_unreadable`. Script: `tool_ignores_io_error`, with `--backup`, `--restore` and `--keygen`. It fails one call of the main thread in each run.

**Cost.** A source's log or checkpoint that stays unreadable stops `move-data` until it is moved away. A damaged journal is salvaged twice. Read errors in both copies still salvage an intact one, with a warning.

# Two more effects of stale changes (906, 907)

An independent test found both. Each has a test in `system-tests/operations/test_stale_changes.py`.

**906.** After a restore of a backup from before an aircraft's last commands and its retirement, those commands are absent with no gap, and a retry gets 400. A retired aircraft is not served, so the leader opens no gap for it.
The coordinator learns such a retirement from a host, which proves that the journal is incomplete; it now stores that, and each ID of that aircraft that the journal lacks gets 503 for good, with the cause.
Still open: the commands can't be fetched from stopped controllers, so a search omits them, and a look-up by ID gets 404.
A second independent test showed that a retry still gets 400 if `gerrow apply` retires the aircraft again before one of its hosts has answered.

**907, open.** After any live change, `gerrow up` refuses another `--aircraft` or `--surface-lanes`. It derives its authority from the layout, so it rejects its own `data/configurations`.

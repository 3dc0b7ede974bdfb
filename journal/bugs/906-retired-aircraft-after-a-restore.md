# Open: two more effects of stale changes (906, 907)

An independent test found both. No fix was attempted. Each has an expected failure in `system-tests/operations/test_stale_changes.py`.

**906.** After a restore of a backup from before an aircraft's last commands and its retirement, those commands are absent with no gap, and a retry gets 400. A retired aircraft is not served, so the leader opens no gap for it.
The coordinator learns such a retirement from a host, which proves that the journal is incomplete; it could store that, and the gateway answer 503.

**907.** After any live change, `gerrow up` refuses another `--aircraft` or `--surface-lanes`. It derives its authority from the layout, so it rejects its own `data/configurations`.
